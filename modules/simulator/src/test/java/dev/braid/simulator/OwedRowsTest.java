package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.TrioInput;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trios;
import dev.braid.frame.Batch;
import dev.braid.frame.BatchParser;
import dev.braid.ingest.Declaration;
import dev.braid.results.ResultWindow;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table over sums gets all of a left-out site's rows at its return, unless an operator has given them up. Logs keep a minute here. */
class OwedRowsTest extends TableScenario {
    private static final NodeId ASKED = new NodeId("s0-1");
    private static final String LEAVES = "WITH (leave_out_after = '5 s')";

    private int fillers;

    @ParameterizedTest
    @CsvSource({"s3, false, false", "s3, true, false", "s2, true, false", "s2, false, true"})
    void logsThatFillRefuseBatchesAndLetNoneGo(String away, boolean byOption, boolean byRegion) {
        begin(4, byOption ? LEAVES : "", byRegion ? REGIONAL_TABLE : DERIVED_TABLE);
        fillAndExpire();
        sendFrom(away);
        Runnable heal = byOption ? cutOff(away) : () -> order(away + "/resume");
        if (!byOption) order(away + "/suspend");
        keysAfter(20);
        sendFrom(away);
        long sent = Windows.of(world.millis());

        fillS2();
        String problems = problems();
        heal.run();
        world.runFor(Duration.ofSeconds(30));
        assertThat(lastWindow().leftOutSites()).containsExactly(away);

        for (NodeId member : membersOfS2()) cluster.machine(member).disk().capacityBytes *= 10;
        world.runFor(Duration.ofSeconds(30));
        sources.forEach(SimulatedSource::stop);
        assertWhole();
        assertThat(problems).contains("input-held");
        await(() -> oldestKept() > sent && cluster.catalog().inputs().stream().noneMatch(TrioInput::isHeld));
    }

    @ParameterizedTest
    @CsvSource({"s3, false, false", "s3, true, false", "s3, false, true"})
    void theReturnAloneMakesRoom(String away, boolean byOption, boolean byRegion) {
        begin(4, byOption ? LEAVES : "", byRegion ? REGIONAL_TABLE : DERIVED_TABLE);
        fillAndExpire();
        sendFrom(away);
        Runnable heal = byOption ? cutOff(away) : () -> order(away + "/resume");
        if (!byOption) order(away + "/suspend");
        keysAfter(20);
        sendFrom(away);
        long sent = Windows.of(world.millis());
        fillS2(6);
        heal.run();

        assertThat(world.runUntil(() -> oldestKept() > sent && !isS2Full(), Duration.ofMinutes(3)))
                .as(this::problems)
                .isTrue();
        world.runFor(Duration.ofSeconds(30));
        sources.forEach(SimulatedSource::stop);
        assertWhole();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 10})
    void aForcedSuspensionMakesRoomEvenOnceAReturnHasBegun(int seconds) {
        begin(4, "", DERIVED_TABLE);
        fillAndExpire();
        order("s3/suspend");
        keysAfter(10);
        sendFrom("s3");
        long sent = Windows.of(world.millis());
        fillS2();
        order("s3/resume");
        world.runFor(Duration.ofSeconds(seconds));
        order("s3/suspend?force=true");
        await(() -> !isS2Full() && oldestKept() > sent);
    }

    @Test
    void aForcedSuspensionMakesRoomAndOnlyThatAbsenceIsLost() {
        begin(4, "", DERIVED_TABLE);
        fillAndExpire();
        order("s3/suspend");
        keysAfter(10);
        sendFrom("s3");
        long sent = Windows.of(world.millis());
        fillS2();
        order("s3/suspend?force=true");
        await(() -> !isS2Full() && oldestKept() > sent);
        sources.forEach(SimulatedSource::stop);
        order("s3/resume");
        long kept = keysAfter(90);
        long lost = keysFromAllInput() - kept;
        assertThat(lost).isPositive();

        order("s3/suspend");
        keysAfter(10);
        sendFrom("s3");
        keysAfter(200);
        order("s3/resume");
        assertThat(keysFromAllInput() - keysAfter(40)).isBetween(1L, lost);
        assertThat(lastWindow().partial()).isTrue();
    }

    @Test
    void aVersionThatConsolesHaveNotReachedKeepsItsBaseline() {
        begin(3, "", DERIVED_TABLE);
        feed("s0");
        keysAfter(5);
        Requests.ok(
                cluster,
                ASKED,
                "POST queries?force=true",
                "CREATE OR REPLACE QUERY q AS WITH own AS (SELECT MAX(ts) AS ts, target FROM measurements WHERE site = 's0' GROUP BY target) SELECT COUNT(*) AS n FROM LATEST(TABLE own, DESCRIPTOR(ts), DESCRIPTOR(target))");
        Runnable heal = cutOff("s2");
        world.runFor(Duration.ofSeconds(90));
        assertThat(console.nextWindow()).isLessThan(newest().firstWindow());
        assertThat(baseline().rightFromWindow()).isLessThanOrEqualTo(newest().firstWindow());
        heal.run();
        await(() -> baseline().rightFromWindow() > newest().firstWindow());
    }

    @Test
    void aDeadConsoleNodeCostsALeftOutSiteNoEarlierRows() {
        operatorsNode = ASKED;
        List<Site> sites =
                new ArrayList<>(DrawnGeography.ofSize(12, world.forkRandom()).sites());
        sites.replaceAll(site -> new Site(
                site.name(), site.region(), site.location(), site.streams(), false, site.nodes(), site.trios()));
        sites.add(new Site(
                "c",
                sites.getFirst().region(),
                sites.getFirst().location(),
                List.of(),
                true,
                List.of(DrawnGeography.node("c", 1), DrawnGeography.node("c", 2)),
                List.of()));
        startScript(query("n", DERIVED_TABLE), PLANNER, new Topology(sites));
        world.machine("c-2").losePower();
        keysAfter(20);
        sendFrom("s2");
        long keys = keysAfter(120);
        order("s2/suspend");
        assertThat(keysAfter(30)).isPositive().isEqualTo(keys);
        assertThat(lastWindow().leftOutSites()).containsExactly("s2");
    }

    @Test
    void aTableWithNoCheckpointYetWaitsAsLong() {
        begin(3, LEAVES, DERIVED_TABLE);
        Requests.ok(cluster, ASKED, "PUT retention", "{\"retention_s\": 60}");
        feed("s2");
        world.runFor(Duration.ofSeconds(3));
        assertThat(baseline().isBeginning()).isTrue();
        Runnable heal = cutOff("s2");
        world.runFor(Duration.ofSeconds(5));
        sources.forEach(SimulatedSource::stop);
        world.runFor(Duration.ofSeconds(250));
        assertThat(lastWindow().leftOutSites()).containsExactly("s2");
        heal.run();
        await(() -> lastWindow().leftOutSites().isEmpty());
        assertThat(numberIn(lastWindow())).isEqualTo(keysFromAllInput()).isPositive();
    }

    @Test
    void aReaderThatBeganMeanwhileOutlivesTheOneThatSawTheSiteGo() {
        begin(3, "", DERIVED_TABLE);
        fillAndExpire();
        order("s2/suspend");
        sendFrom("s2");
        keysAfter(130);
        Requests.ok(cluster, ASKED, "POST queries", query("n", DERIVED_TABLE).replace(" q AS", " later AS"));
        Requests.ok(cluster, ASKED, "DELETE queries/q", "");
        world.runFor(Duration.ofSeconds(100));
        Requests.ok(cluster, ASKED, "POST queries", query("n", DERIVED_TABLE));
        follow();
        order("s2/resume");
        assertWhole();
    }

    @Test
    void twoSitesOfARegionThatWentTogetherReturnApart() {
        begin(7, "", REGIONAL_TABLE);
        fillAndExpire();
        order("s1,s6/suspend");
        sendFrom("s1");
        sendFrom("s6");
        expire();
        expire();
        order("s6/resume");
        keysAfter(200);
        order("s1/resume");
        assertWhole();
    }

    @Test
    void aNewSiteTakesTheRegionOfOneThatIsOut() {
        begin(3, "", REGIONAL_TABLE);
        fillAndExpire();
        order("s2/suspend");
        sendFrom("s2");
        expire();
        expire();
        Site old = site("s2");
        List<Node> nodes = IntStream.rangeClosed(1, 3)
                .mapToObj(n -> DrawnGeography.node("s3", n))
                .toList();
        Site added = Trios.form(
                new Site("s3", old.region(), old.location(), List.of("measurements"), false, nodes, List.of()),
                List.of(List.of()),
                cluster.topology);
        cluster.startMachines(added);
        Requests.ok(cluster, ASKED, "POST sites", SiteRepairTest.json(added, "\"measurements\""));
        keysAfter(200);
        assertThat(newest().trios()).contains("s3");
        order("s2/resume");
        assertWhole();
    }

    private void begin(int sites, String options, String table) {
        operatorsNode = ASKED;
        startScript(
                query("n", table).replace(" q AS", " q " + options + " AS"),
                PLANNER,
                DrawnGeography.ofSize(4 * sites, world.forkRandom()));
    }

    private List<NodeId> membersOfS2() {
        return cluster.ingestNodes(site("s2"));
    }

    private void fillS2() {
        fillS2(1);
    }

    /** It sends a filler every so many seconds. */
    private void fillS2(int seconds) {
        for (NodeId member : membersOfS2())
            cluster.machine(member).disk().capacityBytes =
                    cluster.machine(member).disk().usedBytes() + (12 << 20);
        feed("s2", sources.size());
        for (int sent = 0; sent < 200 && !isS2Full(); sent++) {
            sendFiller();
            world.runFor(Duration.ofSeconds(seconds - 1));
        }
        world.runFor(Duration.ofSeconds(20));
    }

    private boolean isS2Full() {
        return membersOfS2().stream()
                .allMatch(member -> cluster.running(member).member().ingest().warnings().stream()
                        .anyMatch(warning -> warning.code().equals("ingest-disk-full")));
    }

    /** A second's rows of a stream that the query doesn't read. They differ, since the log would keep equal pieces only once. */
    private void sendFiller() {
        String text = String.valueOf(1000 + ++fillers).repeat(250);
        String rows = IntStream.range(0, 100)
                .mapToObj(row -> "{\"prefix\":\"10.0.0.0/8\",\"kind\":\"" + text + row + "\"}")
                .collect(Collectors.joining(","));
        byte[] body = ("{\"source\":\"filler\",\"rows\":[" + rows + "]}").getBytes(StandardCharsets.UTF_8);
        Batch batch = new BatchParser(
                        cluster.catalog().findStream("route_changes").schema())
                .request(body, null, new Digest(1, fillers))
                .batch();
        var node = cluster.running(membersOfS2().get(fillers % 3));
        node.loop()
                .schedule(
                        0, () -> node.member().ingest().save("s2", "route_changes", batch, Declaration.NONE, _ -> {}));
        world.runFor(Duration.ofSeconds(1));
    }

    private void sendFrom(String site) {
        feed(site, sources.size());
        world.runFor(Duration.ofSeconds(3));
        sources.forEach(SimulatedSource::stop);
        keysAfter(3);
    }

    private Runnable cutOff(String site) {
        Predicate<Machine> inside = machine -> machine.name().startsWith(site + "-");
        return world.network().cut(inside, inside.negate());
    }

    private void order(String siteAndVerb) {
        Requests.ok(cluster, ASKED, "POST sites/" + siteAndVerb, "");
    }

    private String problems() {
        return Requests.ok(cluster, ASKED, "GET status", "").get("problems").toString();
    }

    private void assertWhole() {
        assertThat(keysAfter(40)).isEqualTo(keysFromAllInput());
        assertThat(lastWindow().leftOutSites()).isEmpty();
        assertThat(lastWindow().partial()).isFalse();
    }

    private ResultWindow lastWindow() {
        return deliveries.of("q").lastEntry().getValue();
    }

    private void await(BooleanSupplier condition) {
        assertThat(world.runUntil(condition, Duration.ofMinutes(10)))
                .as(this::problems)
                .isTrue();
    }
}
