package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Api;
import dev.braid.catalog.Query;
import dev.braid.catalog.TrioInput;
import dev.braid.cluster.Location;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trios;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The site s2 is alone in its region. It is suspended and switched off, and if it is small it has borrowed nodes of s0. */
class RetiredSiteTest extends TableScenario {
    private static final NodeId ASKED = new NodeId("s1-1");
    private static final String COUNT = query("n", "measurements");

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void itsNeighboursCanBeRestartedAndReplaced(int nodes) {
        retire(nodes, COUNT);
        NodeId lender = site("s2").trios().getFirst().members().getLast();
        assertThat(Requests.ok(cluster, ASKED, "GET ok-to-stop?nodes=" + lender, "")
                        .path("reasons")
                        .toString())
                .as("until it is removed, the site may only be in an outage")
                .contains("would be left with one node", "braid site remove s2");
        Requests.ok(cluster, ASKED, "DELETE sites/s2?force=true", "");
        for (NodeId node : site("s0").trios().getFirst().members()) {
            keysAfter(10);
            assertThat(Requests.ok(cluster, ASKED, "GET ok-to-stop?nodes=" + node, "")
                            .path("reasons"))
                    .isEmpty();
            cluster.machine(node).kill();
            cluster.machine(node).start();
            world.runFor(Duration.ofSeconds(1));
            await(() -> cluster.running(node).member().ready(), 20);
        }
        Site grown = site("s0", "r0", 4, 0);
        cluster.startMachines(grown);
        Requests.ok(
                cluster, ASKED, "POST nodes", SiteRepairTest.json(grown.nodes().getLast()));
        world.runFor(Duration.ofSeconds(10));
        assertThat(ask("POST nodes/s0-1/replace", "{\"with\": \"s0-4\"}").status())
                .isEqualTo(409);
        var disk = cluster.machine(new NodeId("s0-2")).disk();
        long stuckNanos = Duration.ofSeconds(25).toNanos();
        disk.syncNanos += stuckNanos;
        world.runFor(Duration.ofSeconds(10));
        assertThat(ask("POST nodes/s0-1/replace?force=true", "{\"with\": \"s0-4\"}")
                        .status())
                .isEqualTo(409);
        disk.syncNanos -= stuckNanos;
        world.runFor(Duration.ofSeconds(30));
        Requests.ok(cluster, ASKED, "POST nodes/s0-1/replace?force=true", "{\"with\": \"s0-4\"}");
        keysAfter(10);
        assertThat(cluster.running(new NodeId("s0-4")).member().ready()).isTrue();
    }

    @Test
    void itsRowsAreGivenUpOnlyByForceAndUntilItIsResumed() {
        retire(3, COUNT);
        assertThat(ask("DELETE sites/s0?force=true", "").status()).isEqualTo(409);
        assertThat(ask("DELETE sites/s2", "").status()).isEqualTo(409);
        Requests.ok(cluster, ASKED, "DELETE sites/s2?force=true", "");
        keysAfter(5);
        assertThat(cluster.catalog().inputs())
                .filteredOn(TrioInput::removed)
                .map(TrioInput::trio)
                .containsExactly("s2");
        Requests.ok(cluster, ASKED, "POST sites/s2/resume", "");
        assertThat(cluster.catalog().inputs()).noneMatch(TrioInput::removed);
    }

    @Test
    void aNewSiteDoesNotBorrowItsNodes() {
        retire(3, COUNT);
        Api.Response refusal = add(1, "[]");
        assertThat(refusal.status()).isEqualTo(409);
        assertThat(Requests.json(refusal).toString()).contains("s2-1", "`ingest`");
    }

    @Test
    void aTrioThatHasNeverOpenedCanSwapItsDeadMembers() {
        form(3, COUNT);
        cluster.machine(new NodeId("s0-3")).kill();
        cluster.machine(new NodeId("s2-3")).kill();
        world.runFor(Duration.ofSeconds(15));
        assertThat(add(1, "[[\"s3-1\", \"s0-3\", \"s2-3\"]]").status()).isEqualTo(200);
        world.runFor(Duration.ofSeconds(10));
        assertThat(status()).contains("site-unopened");
        Requests.ok(cluster, ASKED, "POST nodes/s0-3/replace", "{\"with\": \"s1-2\"}");
        world.runFor(Duration.ofSeconds(3));
        Requests.ok(cluster, ASKED, "POST nodes/s2-3/replace", "{\"with\": \"s1-3\"}");
        await(() -> newest().trios().contains("s3"), 30);
    }

    @Test
    void aSiteThatIsOnlyCutOffKeepsItsFeedBesideANewSite() {
        form(3, COUNT.replace(" q AS", " q WITH (regional_feeds = 'always') AS"));
        keysAfter(15);
        Requests.ok(cluster, ASKED, "POST sites/s2/suspend", "");
        keysAfter(8);
        Predicate<Machine> inside = machine -> machine.name().startsWith("s2");
        Runnable heal = world.network().cut(inside, inside.negate());
        keysAfter(20);
        var feed = cluster.catalog().queries().stream()
                .filter(query -> query.isOpen() && query.trios().equals(List.of("s2")))
                .findFirst()
                .orElseThrow();
        assertThat(add(3, "[]").status()).isEqualTo(200);
        keysAfter(30);
        // Its consoles are reading it, and would not know that it lacks s3.
        assertThat(cluster.catalog().queries()).anyMatch(query -> query.id() == feed.id() && query.isOpen());
        assertThat(cluster.catalog().queries()).noneMatch(query -> query.trios().contains("s3"));
        heal.run();
        await(() -> newest().trios().contains("s3"), 60);
    }

    @Test
    void soItDoesOnceTheRestHaveEndedThatFeed() {
        form(3, COUNT.replace(" q AS", " q WITH (regional_feeds = 'always') AS"));
        Requests.ok(cluster, ASKED, "PUT retention", "{\"retention_s\": 60}");
        keysAfter(15);
        Requests.ok(cluster, ASKED, "POST sites/s2/suspend", "");
        keysAfter(8);
        Predicate<Machine> inside = machine -> machine.name().startsWith("s2");
        Runnable heal = world.network().cut(inside, inside.negate());
        var beyond = new Console(cluster, site("s2"), 0, "q.r2", Windows.of(world.millis()), deliveries);
        keysAfter(130);
        assertThat(cluster.catalog().queries()).noneMatch(feed -> feed.name().equals("q.r2") && feed.isOpen());

        assertThat(add(3, "[]").status()).isEqualTo(200);
        keysAfter(30);

        assertThat(beyond.nextWindow()).isGreaterThan(Windows.of(world.millis()) - 3);
        assertThat(cluster.catalog().isOpened("s3")).isFalse();
        assertThat(status()).contains("site-unopened", "q.r2");
        heal.run();
        await(() -> newest().trios().contains("s3"), 60);
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 130})
    void aQueryThatIsMadeAgainDuringItsCutGivesNoWindowOfItsFeedTwice(int cutSeconds) {
        String withFeeds = " q WITH (regional_feeds = 'always') AS";
        form(3, COUNT.replace(" q AS", withFeeds));
        Requests.ok(cluster, ASKED, "PUT retention", "{\"retention_s\": 60}");
        keysAfter(15);
        Requests.ok(cluster, ASKED, "POST sites/s2/suspend", "");
        keysAfter(8);
        Predicate<Machine> inside = machine -> machine.name().startsWith("s2");
        Runnable heal = world.network().cut(inside, inside.negate());
        var beyond = new Console(cluster, site("s2"), 0, "q.r2", Windows.of(world.millis()), deliveries);
        keysAfter(cutSeconds);

        Requests.ok(cluster, ASKED, "DELETE queries/q", "");
        world.runFor(Duration.ofSeconds(30));
        String other = query("m", "measurements").replace(" q AS", withFeeds);
        Requests.ok(cluster, ASKED, "POST queries", other);
        world.runFor(Duration.ofSeconds(20));
        long givenBefore = beyond.nextWindow();
        assertThat(givenBefore).isGreaterThan(Windows.of(world.millis()) - 3);
        long madeAgain = newest().id();
        heal.run();
        Requests.ok(cluster, ASKED, "POST sites/s2/resume", "");

        Predicate<Query> isNewFeed = feed -> feed.name().equals("q.r2") && feed.id() > madeAgain && feed.isOpen();
        await(() -> cluster.catalog().queries().stream().anyMatch(isNewFeed), 60);
        assertThat(cluster.catalog().queries().stream().filter(isNewFeed).map(Query::firstWindow))
                .allSatisfy(first -> assertThat(first).isGreaterThanOrEqualTo(givenBefore));
    }

    @Test
    void itsRegionsFeedKeepsANewSiteShutUntilItsConsolesAreGivenUp() {
        retire(3, COUNT.replace(" q AS", " q WITH (regional_feeds = 'always') AS"));
        assertThat(Requests.json(add(3, "[]")).toString()).contains("q.r2", "consoles");
        keysAfter(10);
        assertThat(newest().trios()).doesNotContain("s3");
        Requests.ok(cluster, ASKED, "POST sites?force=true", json(site("s2"), "[]"));
        await(() -> newest().trios().contains("s3"), 30);
        await(
                () -> cluster.catalog().queries().stream()
                        .anyMatch(feed -> feed.isOpen()
                                && feed.isRegionalFeed()
                                && feed.trios().contains("s3")),
                40);
        keysAfter(5);
        Query feed = cluster.catalog().queries().stream()
                .filter(query -> query.isOpen() && query.name().equals("q.r2"))
                .findFirst()
                .orElseThrow();
        var reader = new Console(cluster, site("s0"), 0, feed.name(), feed.firstWindow(), deliveries);
        assertThat(feed.trios()).containsExactly("s3");
        await(() -> reader.nextWindow() > Math.max(feed.firstWindow(), Windows.of(world.millis()) - 2), 10);
    }

    @Test
    void aQueryThatOnlyItFeedsKeepsANewSiteShutUntilItsConsolesAreGivenUp() {
        retire(3, COUNT + "; CREATE QUERY there AS SELECT COUNT(*) AS n FROM measurements WHERE region = 'r2'");
        assertThat(Requests.json(add(3, "[]")).toString()).contains("there", "consoles");
        world.runFor(Duration.ofSeconds(10));
        assertThat(status()).contains("site-unopened");
        Requests.ok(cluster, ASKED, "POST sites?force=true", json(site("s2"), "[]"));
        await(
                () -> cluster.catalog().queries().stream()
                        .allMatch(query -> !query.isOpen() || query.trios().contains("s3")),
                20);
    }

    @Test
    void aNewPlacerKnowsThatItHasLongBeenSilent() {
        var bare = new Topology(List.of(
                site("s0", "r0", 3, 0), site("s1", "r1", 3, -80), site("s2", "r2", 3, 5), site("s3", "r3", 3, 140)));
        startScript(COUNT, PLANNER, withTrios(bare));
        retire();
        keysAfter(60);
        String lost =
                cluster.catalog().topology().node(cluster.placers().getFirst()).site();
        Predicate<Machine> inside = machine -> machine.name().startsWith(lost);
        world.network().cut(inside, inside.negate());
        world.runFor(Duration.ofSeconds(20));
        var asked = new NodeId(lost.equals("s0") ? "s1-1" : "s0-1");
        assertThat(Requests.ok(cluster, asked, "POST sites/" + lost + "/suspend", "")
                        .toString())
                .contains("q leaves it out");
    }

    private void form(int nodes, String sql) {
        var bare = new Topology(List.of(site("s0", "r0", 3, 0), site("s1", "r1", 3, -80), site("s2", "r2", nodes, 5)));
        startScript(sql, PLANNER, withTrios(bare));
    }

    private static Topology withTrios(Topology bare) {
        return new Topology(bare.sites().stream()
                .map(site -> Trios.form(site, List.of(List.of()), bare))
                .toList());
    }

    private void retire(int nodes, String sql) {
        form(nodes, sql);
        retire();
    }

    private void retire() {
        Requests.ok(cluster, ASKED, "POST sites/s2/suspend", "");
        keysAfter(8);
        site("s2").nodes().forEach(node -> cluster.machine(node.id()).kill());
        keysAfter(20);
    }

    private Api.Response add(int nodes, String ingest) {
        Site site = site("s3", "r2", nodes, 6);
        cluster.startMachines(site);
        return ask("POST sites", json(site, ingest));
    }

    private static Site site(String name, String region, int nodes, int longitude) {
        return new Site(
                name,
                region,
                new Location(50, longitude),
                List.of(DrawnGeography.MEASUREMENTS),
                true,
                IntStream.rangeClosed(1, nodes)
                        .mapToObj(number -> DrawnGeography.node(name, number))
                        .toList(),
                List.of());
    }

    /** Without consoles. */
    private static String json(Site site, String ingest) {
        return "{\"name\": \"%s\", \"region\": \"%s\", \"location\": [50, %s], \"streams\": [\"measurements\"], \"nodes\": %s, \"ingest\": %s}"
                .formatted(
                        site.name(),
                        site.region(),
                        site.location().longitude(),
                        site.nodes().stream().map(SiteRepairTest::json).toList(),
                        ingest);
    }

    private Api.Response ask(String line, String body) {
        return Requests.send(cluster, ASKED, line, body);
    }

    private String status() {
        return Requests.ok(cluster, ASKED, "GET status", "").toString();
    }

    private void await(BooleanSupplier condition, int seconds) {
        for (int waited = 0; waited < seconds && !condition.getAsBoolean(); waited++)
            world.runFor(Duration.ofSeconds(1));
        assertThat(condition.getAsBoolean()).as(cluster::complaints).isTrue();
    }
}
