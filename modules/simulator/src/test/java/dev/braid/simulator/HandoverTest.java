package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.api.Api;
import dev.braid.catalog.Query;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.operators.plan.Planner;
import dev.braid.results.ResultWindow;
import dev.braid.simulator.check.ResultCheck;
import dev.braid.simulator.check.TextCheck;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.client.Deliveries;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.simulator.client.Traffic;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.RememberingPlanner;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of one query that overlap, so that several of its versions have windows left to give. */
class HandoverTest {
    private static final String STREAMS = """
CREATE STREAM measurements (ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT);
CREATE STREAM route_changes (ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, kind VARCHAR NOT NULL, origin_as BIGINT, as_path VARCHAR);
""";

    /** Over 10,000 rows in a window pass the limit on pairs, and a full join can't be split. */
    private static final String EVERY_PAIR = """
            CREATE OR REPLACE QUERY q AS
            WITH keyed AS (SELECT CHAR_LENGTH(source) * 0 AS zero FROM measurements)
            SELECT COUNT(*) AS pairs FROM keyed a FULL JOIN keyed b ON a.zero = b.zero""";

    private static final String CHECKPOINTED = """
            CREATE OR REPLACE QUERY q AS
            WITH counts AS (SELECT MAX(ts) AS ts, target, COUNT(*) AS n FROM measurements GROUP BY target)
            SELECT COUNT(*) AS %s FROM LATEST(TABLE counts, DESCRIPTOR(ts), DESCRIPTOR(target))""";

    private static final String SCRIPT = """
            CREATE OR REPLACE VIEW slow AS SELECT * FROM measurements WHERE rtt_us > 50000;
            CREATE OR REPLACE QUERY q AS SELECT COUNT(*) AS second_text FROM slow;
            CREATE QUERY other AS SELECT MAX(rtt_us) AS most FROM slow;
            """;

    /** It has no consoles, so a query that it holds up can be replaced. */
    private static final String LOST = "s4";

    private static final String ELSEWHERE = "WHERE site <> 's4'";
    private static final Planner PLANNER = new RememberingPlanner();

    private final World world = new World(5);
    private final Topology topology = DrawnGeography.draw(5, world.forkRandom());
    private final SimulatedCluster cluster =
            new SimulatedCluster(world, ClusterFile.of(topology, new byte[32], STREAMS), PLANNER, 150);
    private final Deliveries deliveries = new Deliveries();
    private final List<SimulatedSource> sources = new ArrayList<>();
    private final List<Console> consoles = new ArrayList<>();
    private final Predicate<Machine> inside = machine -> machine.name().startsWith(LOST + "-");
    private Runnable heal = () -> {};
    private TextCheck texts;

    @BeforeEach
    void start() {
        world.machines().forEach(Machine::start);
        run(10);
        texts = new TextCheck(cluster);
        for (Site site : topology.sites()) startSource(site, Traffic.USUAL);
    }

    @Test
    void aReplacementHasItsWholePastFromItsFirstWindow() {
        long created = submit(lagged("brief", 3));
        follow(created);
        run(45);
        long first = submit(lagged("longer", 40));
        run(12);
        assertLive();
        assertThat(deliveries.lateFrom(created + 5)).isEmpty();
        assertThat(rows(deliveries.of("q").get(first))).contains("longer");
        assertThat(partialWindows()).containsExactly(created, created + 1, created + 2);
        checkEveryWindow();
    }

    @Test
    void aReplacementThatLooksBackBeforeItsQueryBeganSaysSo() {
        long created = submit(lagged("brief", 1));
        follow(created);
        run(5);
        submit(lagged("middle", 2));
        run(5);
        long first = submit(lagged("longer", 20));
        run(18);
        assertThat(partialWindows())
                .containsExactlyElementsOf(
                        LongStream.concat(LongStream.of(created), LongStream.range(first, created + 20))
                                .boxed()
                                .toList());
        checkEveryWindow();
    }

    @Test
    void aReplacementWhosePastHasExpiredTakesWhatIsKeptAndSaysSo() {
        request("PUT retention", "{\"retention_s\": 60}");
        create(lagged("brief", 1));
        run(90);
        long first = submit(lagged("longer", 90));
        run(15);
        assertLive();
        assertThat(newest().inputFromWindow()).isBetween(first - 89, first - 30);
        assertThat(partialWindows()).contains(first);
    }

    @Test
    void aReplacementWaitsForThePastOfASiteThatIsCutOff() {
        create(lagged("brief", 1));
        run(20);
        loseSite();
        long first = submit(lagged("longer", 25));
        run(10);
        assertThat(deliveries.of("q").lastKey()).isLessThan(first);
        heal.run();
        run(10);
        assertLive();
        assertThat(partialWindows()).hasSize(1);
        checkEveryWindow();
    }

    @Test
    void aReplacementOfALargeQueryBeginsWithItsSlicesAndGathersMuchOfItsPastLive() {
        String text =
                "CREATE OR REPLACE QUERY q AS SELECT target, SUM(rtt_us) AS total, COUNT(DISTINCT rtt_us) AS kinds"
                        + " FROM LAGGED(TABLE measurements, DESCRIPTOR(ts), INTERVAL '20' SECOND) GROUP BY target ORDER BY total DESC LIMIT ";
        create(text + 1);
        int stage = newest().finalStage() - 1;
        request("PUT slices/q", "{\"stage\": " + stage + ", \"slices\": 2}");
        run(10);
        request("PUT slices/q", "{\"stage\": " + stage + ", \"slices\": 1}");
        for (Site site : topology.sites()) startSource(site, new Traffic(250, 2500, 250));
        run(8);
        long asked = Windows.of(world.millis());
        assertThat(submit(text + 2)).isBetween(asked + 7, asked + 24);
        assertThat(cluster.catalog().placement().ofZone(newest().id(), stage, ""))
                .isNotEmpty()
                .allMatch(replica -> replica.partition().slices() == 2);
    }

    @Test
    void aMendedQueryHasItsPast() {
        create(EVERY_PAIR);
        burst();
        assertThat(world.runUntil(() -> !newest().isOpen(), Duration.ofSeconds(20)))
                .isTrue();
        run(3);
        long first = submit(lagged("light", 6));
        consoles.clear();
        follow(first);
        run(8);
        assertLive();
        assertThat(newest().inputFromWindow()).isEqualTo(first - 6);
        assertThat(partialWindows()).isEmpty();
    }

    @Test
    void aFeedSaysWhichRowsOfOtherRegionsItLacks() {
        String text = "CREATE OR REPLACE QUERY q WITH (regional_feeds = 'standby') AS ";
        String regional = "SELECT region, COUNT(*) AS n FROM measurements GROUP BY region";
        assertThat(lacksOf(text + regional + " ORDER BY n LIMIT 3")).isEmpty();
        assertThat(lacksOf(text + "SELECT target, COUNT(*) AS n FROM measurements GROUP BY target"))
                .containsExactly("measurements");
        assertThat(lacksOf(text + "SELECT COUNT(*) AS n FROM measurements")).containsExactly("measurements");
        assertThat(lacksOf(text + """
                        SELECT m.region, COUNT(*) AS n FROM measurements m
                        JOIN LAGGED(TABLE route_changes, DESCRIPTOR(ts), INTERVAL '5' SECOND) r ON r.prefix CONTAINS m.target
                        GROUP BY m.region""")).containsExactly("route_changes");
    }

    /** The streams that any feed of a script's query lacks. */
    private List<String> lacksOf(String script) {
        var streams = new TreeSet<String>();
        for (JsonNode feed :
                request("POST queries", script).path("queries").path(0).path("regional_feeds"))
            for (JsonNode lack : feed.path("lacks")) {
                streams.add(lack.path("stream").asText());
                assertThat(lack.path("sites"))
                        .isNotEmpty()
                        .noneMatch(site -> sitesOf(feed.path("region").asText()).contains(site.asText()));
            }
        return List.copyOf(streams);
    }

    private static String lagged(String column, int seconds) {
        return ("CREATE OR REPLACE QUERY q AS SELECT COUNT(*) AS %s"
                        + " FROM LAGGED(TABLE measurements, DESCRIPTOR(ts), INTERVAL '%d' SECOND)")
                .formatted(column, seconds);
    }

    private List<Long> partialWindows() {
        return deliveries.of("q").values().stream()
                .filter(ResultWindow::partial)
                .map(ResultWindow::window)
                .toList();
    }

    @Test
    void aSoundSiteThatStopsAfterItsSuspensionHoldsNothingUp() {
        create(count("n", "", ""));
        request("POST sites/s4/suspend", "");
        loseSite();
        run(20);
        assertLive();
        assertThat(newestWindow().leftOutSites()).containsExactly(LOST);
        checkEveryWindow();
    }

    @Test
    void aSuspensionFreesTheVersionBeforeOneThatAvoidsTheSite() {
        create(count("n", "", ""));
        loseSite();
        submit(count("avoiding", "", ELSEWHERE));
        run(8);
        long held = consoles.getFirst().nextWindow();
        JsonNode line = request("POST sites/s4/suspend", "").path("queries").path(0);
        assertThat(line.path("first_window").asLong()).isEqualTo(held);
        run(5);
        assertLive();
        assertThat(deliveries.of("q").get(held).leftOutSites()).containsExactly(LOST);
        checkEveryWindow();
    }

    @Test
    void aDropEndsAtTheWindowThatIsHeldUp() {
        create(count("n", "", ""));
        loseSite();
        submit(count("avoiding", "", ELSEWHERE));
        run(8);
        request("DELETE queries/q", "");
        run(3);
        assertThat(consoles).allMatch(console -> console.endedBecause() != null);
        checkEveryWindow();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSuspensionLeavesEachTextItsWindowsAndHistory(boolean placerDies) {
        create(count("first_text", "", ""));
        loseSite();
        submit(count("second_text", "", ""));
        run(4);
        submit(count("third_text", "", ""));
        run(6);
        if (placerDies) world.after(Duration.ZERO, this::restartThePlacerAtAHold);
        request("POST sites/s4/suspend", "");
        run(placerDies ? 25 : 6);
        assertLive();
        assertThat(allRows()).contains("first_text", "second_text", "third_text");
        checkEveryWindow();
    }

    @Test
    void aSuspensionLeavesEachTextItsCheckpointedTable() {
        create(CHECKPOINTED.formatted("first_text"));
        loseSite();
        submit(CHECKPOINTED.formatted("second_text"));
        run(8);
        request("POST sites/s4/suspend", "");
        run(8);
        assertLive();
        checkEveryWindow();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ELSEWHERE})
    void aVersionLeavesASiteOutByItsOwnOptionThoughItHasBeenReplaced(String filter) {
        String option = "WITH (leave_out_after = '12 s')";
        create(count("first_text", option, ""));
        loseSite();
        submit(count("second_text", option, filter));
        run(18);
        assertLive();
        checkEveryWindow();
    }

    @Test
    void theOptionOfALaterTextDoesNotReachBack() {
        create(count("patient", "", ""));
        loseSite();
        long first = submit(count("impatient", "WITH (leave_out_after = '5 s')", ""));
        run(15);
        heal.run();
        run(15);
        assertLive();
        assertThat(deliveries.of("q").headMap(first).values())
                .allMatch(window -> window.leftOutSites().isEmpty());
        checkEveryWindow();
    }

    /** Whatever came before, a site that is suspended and never returns holds nothing up. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void everyTextKeepsItsWindowsThroughChangesInAnyOrder(long seed) {
        var random = new SplittableRandom(seed);
        boolean withTable = random.nextInt(3) == 0;
        IntFunction<String> text = number -> withTable
                ? CHECKPOINTED.formatted("text" + number)
                : count(
                        "text" + number,
                        random.nextBoolean() ? "" : "WITH (leave_out_after = '6 s', regional_feeds = 'always')",
                        random.nextInt(3) == 0 ? ELSEWHERE : "");
        create(text.apply(0));
        int lostAt = random.nextInt(6);
        for (int step = 1; step <= 8; step++) {
            if (step == lostAt + 1) heal = world.network().cut(inside, inside.negate());
            switch (random.nextInt(6)) {
                case 0 -> send("POST sites/s4/suspend", "");
                case 1 -> send("POST sites/s3/" + (random.nextBoolean() ? "suspend" : "resume"), "");
                case 2 -> send("POST sites/s4/resume", "");
                default -> {
                    String sql = text.apply(step);
                    Consumer<JsonNode> acknowledged = texts.sent(sql);
                    Api.Response response = Requests.send(cluster, new NodeId("s1-1"), "POST queries", sql);
                    if (response.status() == 200) acknowledged.accept(Requests.json(response));
                }
            }
            world.runFor(Duration.ofMillis(random.nextInt(3000)));
        }
        run(6);
        request("POST sites/s4/suspend", "");
        run(15);
        assertLive();
        checkEveryWindow();
    }

    @Test
    void aReplacementTakesOverWhereTheTextBeforeItFails() {
        create(EVERY_PAIR);
        loseSite();
        burst();
        long first = submit(count("light", "", ""));
        run(4);
        heal.run();
        run(20);
        assertLive();
        assertThat(newest().sql()).contains("light");
        assertThat(newest().inputFromWindow()).isEqualTo(first - 5);
        assertThat(rows(deliveries.of("q").get(first - 1))).contains("light");
        assertThat(deliveries.of("q").values()).noneMatch(ResultWindow::partial);
    }

    @Test
    void aLaterTextThatFailsLeavesTheOneBeforeItsWindows() {
        create(count("light", "", ""));
        loseSite();
        long first = submit(EVERY_PAIR.replace("FROM measurements", "FROM measurements " + ELSEWHERE));
        run(5);
        burst();
        run(8);
        heal.run();
        run(20);
        assertThat(newest().stoppedBecause()).contains("a join pairs over");
        assertThat(rows(deliveries.of("q").get(first - 1))).contains("light");
        assertThat(cluster.catalog().queries().getFirst().stoppedBecause()).isNull();
    }

    @Test
    void aQueryThatIsMendedAtOnceIsNotStoppedAgain() {
        create(EVERY_PAIR);
        burst();
        assertThat(world.runUntil(() -> !newest().isOpen(), Duration.ofSeconds(20)))
                .isTrue();
        long first = submit(count("light", "", ""));
        run(15);
        assertThat(newest().isOpen()).isTrue();
        consoles.clear();
        follow(first);
        run(3);
        assertLive();
    }

    @Test
    void aFeedSwitchesWithItsQueryAndStartsItsTableThere() {
        create(table(100_000));
        for (int tenth = 0; tenth < 10; tenth++) {
            world.runFor(Duration.ofMillis(5000 - world.millis() % 1000 + 100 * tenth));
            long first = submit("POST queries?force=true", table(tenth));
            run(2);
            assertThat(feeds()).isNotEmpty().allSatisfy(feed -> {
                assertThat(feed.firstWindow()).isEqualTo(first);
                assertThat(feed.inputFromWindow()).isEqualTo(first);
            });
        }
    }

    @Test
    void aFeedGoesWithItsQueryThoughTheNameIsUsedAgainAtOnce() {
        create(table(0));
        for (int tenth = 0; tenth < 10; tenth++) {
            world.runFor(Duration.ofMillis(5000 - world.millis() % 1000 + 100 * tenth));
            List<Long> old = feeds().stream().map(Query::id).toList();
            request("DELETE queries/q", "");
            long asked = Windows.of(world.millis());
            long first = submit(table(0));
            run(4);
            assertThat(feeds()).hasSameSizeAs(old).allSatisfy(feed -> {
                assertThat(feed.id()).isNotIn(old);
                assertThat(feed.inputFromWindow()).isEqualTo(first);
                assertThat(feed.tables())
                        .isEqualTo(cluster.catalog().queries().stream()
                                .filter(query -> query.name().equals("q") && query.isOpen())
                                .findFirst()
                                .orElseThrow()
                                .tables())
                        .extracting(use -> use.table().firstWindow())
                        .singleElement()
                        .isIn(asked, first);
            });
        }
    }

    @Test
    void aQueryIsNotReplacedBehindTheBackOfAFeedThatIsCutOff() {
        create(table(0));
        String region = topology.site("s0").region();
        List<String> sites = sitesOf(region);
        Predicate<Machine> away =
                machine -> sites.contains(cluster.siteOf(machine).name());
        String feed = "q." + region;
        new Console(cluster, topology.site("s0"), 0, feed, Windows.of(world.millis()), deliveries);
        request("POST sites/" + String.join(",", sites) + "/suspend", "");
        run(5);
        Runnable rejoin = world.network().cut(away, away.negate());
        run(12);
        String renamed = table(0).replace("total", "renamed");
        assertThat(send("POST queries", renamed)).isEqualTo(503);
        run(5);
        assertThat(deliveries.of(feed).lastKey())
                .as("the feed goes on meanwhile")
                .isGreaterThan(Windows.of(world.millis()) - 3);
        rejoin.run();
        run(10);
        long first = submit(renamed);
        run(8);
        assertThat(deliveries.of(feed).tailMap(first).values())
                .extracting(window -> new String(window.rowsJson(), StandardCharsets.UTF_8))
                .isNotEmpty()
                .allMatch(rows -> rows.contains("renamed"));
    }

    @Test
    void aFeedThatMissedAReplacementTakesItsQuerysInputAndTables() {
        create(table(0));
        String region = topology.site("s0").region();
        List<String> sites = sitesOf(region);
        Predicate<Machine> away =
                machine -> sites.contains(cluster.siteOf(machine).name());
        request("POST sites/" + String.join(",", sites) + "/suspend", "");
        run(5);
        Runnable rejoin = world.network().cut(away, away.negate());
        run(12);
        submit(table(0).replace("always", "off"));
        run(5);
        long sent = Windows.of(world.millis());
        long first = submit("POST queries?force=true", table(1));
        long begun = cluster.catalog().queries().reversed().stream()
                .filter(version -> version.name().equals("q"))
                .findFirst()
                .orElseThrow()
                .tables()
                .getFirst()
                .table()
                .firstWindow();
        assertThat(begun).isBetween(sent, Windows.of(world.millis()));
        run(5);
        rejoin.run();
        request("POST sites/" + String.join(",", sites) + "/resume", "");
        run(20);
        assertThat(feeds()).anyMatch(feed -> feed.name().equals("q." + region));
        assertThat(feeds()).allSatisfy(feed -> {
            assertThat(feed.inputFromWindow()).isEqualTo(first);
            assertThat(feed.tables())
                    .extracting(use -> use.table().firstWindow())
                    .containsOnly(begun);
        });
    }

    @Test
    void theFeedOfASuspendedRegionThatIsSoundSwitchesWithItsQuery() {
        create(table(0));
        List<String> sites = sitesOf(topology.site(LOST).region());
        for (String site : sites) {
            request("POST sites/" + site + "/suspend", "");
            run(6);
        }
        long first = submit(table(0).replace("total", "renamed"));
        assertThat(feeds()).hasSameSizeAs(topology.regions()).allMatch(feed -> feed.firstWindow() == first);
        for (Query feed : feeds())
            consoles.add(new Console(cluster, topology.site("s1"), 0, feed.name(), first, deliveries));
        run(8);
        assertLive();
        checkEveryWindow();
    }

    @Test
    void theFeedOfARetiredRegionHoldsNoInput() {
        request("PUT retention", "{\"retention_s\": 60}");
        create(table(0));
        List<String> sites = sitesOf(topology.site(LOST).region());
        request("POST sites/" + String.join(",", sites) + "/suspend", "");
        run(6);
        long retired = Windows.of(world.millis());
        for (String site : sites)
            topology.site(site)
                    .nodes()
                    .forEach(node -> cluster.machine(node.id()).kill());
        String name = "q." + topology.site(LOST).region();
        run(20);
        assertThat(feeds()).anyMatch(feed -> feed.name().equals(name));
        run(25);
        assertThat(feeds()).noneMatch(feed -> feed.name().equals(name));
        assertThat(world.runUntil(() -> cluster.catalog().safeBeforeWindow() > retired + 10, Duration.ofSeconds(55)))
                .isTrue();
    }

    @Test
    void aNameWhoseQueryWasToStartLaterCanBeUsedNow() {
        request("POST queries?from=" + (Windows.of(world.millis()) + 3000), table(0));
        run(3);
        request("DELETE queries/q", "");
        long now = Windows.of(world.millis());
        assertThat(submit(table(0))).isBetween(now, now + 2);
        run(5);
        assertThat(feeds()).isNotEmpty().allMatch(feed -> feed.firstWindow() < now + 5);
    }

    @Test
    void aScriptThatAConsoleSiteMissesChangesNothing() {
        create(count("first_text", "", ""));
        Predicate<Machine> away = machine -> machine.name().startsWith("s0-");
        Runnable rejoin = world.network().cut(away, away.negate());
        assertThat(send("POST queries", SCRIPT)).isEqualTo(503);
        rejoin.run();
        run(15);
        assertScriptTookEffect(false);
        submit(SCRIPT);
        assertScriptTookEffect(true);
        run(6);
        assertLive();
        checkEveryWindow();
    }

    @Test
    void aScriptIsWholeOrAbsentThoughThePlacerDies() {
        create(count("first_text", "", ""));
        world.after(Duration.ZERO, this::restartThePlacerAtAHold);
        int status = send("POST queries", SCRIPT);
        run(20);
        boolean replaced = cluster.catalog().queries().stream()
                .anyMatch(query -> query.sql().contains("second_text"));
        assertThat(replaced || status != 200).isTrue();
        assertScriptTookEffect(replaced);
        assertLive();
    }

    @Test
    void aNewPlacerFinishesTheScriptThatTheLastOneBegan() {
        create(count("first_text", "", ""));
        world.after(Duration.ZERO, this::restartThePlacerAtAHold);
        send("POST queries", SCRIPT);
        run(20);
        assertScriptTookEffect(true);
        assertLive();
    }

    private void assertScriptTookEffect(boolean expected) {
        List<Query> open =
                cluster.catalog().queries().stream().filter(Query::isOpen).toList();
        assertThat(open.stream().anyMatch(query -> query.sql().contains("second_text")))
                .isEqualTo(expected);
        assertThat(open.stream().anyMatch(query -> query.name().equals("other")))
                .isEqualTo(expected);
        assertThat(send("POST explain", "CREATE QUERY probe AS SELECT COUNT(*) AS n FROM slow") == 200)
                .isEqualTo(expected);
    }

    private int send(String line, String body) {
        return Requests.send(cluster, new NodeId("s1-1"), line, body).status();
    }

    /** Its table is another for each number. */
    private static String table(int least) {
        return """
                CREATE OR REPLACE QUERY q WITH (regional_feeds = 'always') AS
                WITH times AS (SELECT ts, target, rtt_us + %d AS more FROM measurements)
                SELECT SUM(more) AS total FROM LATEST(TABLE times, DESCRIPTOR(ts), DESCRIPTOR(target))""".formatted(least);
    }

    private List<Query> feeds() {
        return cluster.catalog().queries().stream()
                .filter(query -> query.isRegionalFeed() && query.isOpen())
                .toList();
    }

    private List<String> sitesOf(String region) {
        return topology.sites().stream()
                .filter(site -> site.region().equals(region))
                .map(Site::name)
                .toList();
    }

    private static String count(String column, String options, String filter) {
        return ("CREATE OR REPLACE QUERY q %s AS SELECT COUNT(*) AS %s"
                        + " FROM LAGGED(TABLE measurements, DESCRIPTOR(ts), INTERVAL '5' SECOND) %s")
                .formatted(options, column, filter);
    }

    private void create(String sql) {
        follow(submit(sql));
        run(8);
    }

    /** Returns the first window of the script's first query. */
    private long submit(String script) {
        return submit("POST queries", script);
    }

    private long submit(String line, String script) {
        Consumer<JsonNode> acknowledged = texts.sent(script);
        JsonNode answer = request(line, script);
        acknowledged.accept(answer);
        return answer.path("queries").path(0).path("first_window").asLong();
    }

    private void follow(long from) {
        for (Site site : topology.sites())
            if (site.consoles()) consoles.add(new Console(cluster, site, 0, "q", from, deliveries));
    }

    private void loseSite() {
        heal = world.network().cut(inside, inside.negate());
        run(6);
    }

    private void restartThePlacerAtAHold() {
        if (newest().holdWindow() == Query.OPEN) {
            world.after(Duration.ofMillis(10), this::restartThePlacerAtAHold);
            return;
        }
        for (NodeId placer : cluster.placers()) {
            cluster.machine(placer).kill();
            cluster.machine(placer).start();
        }
    }

    private SimulatedSource startSource(Site site, Traffic traffic) {
        var source = new SimulatedSource(
                cluster,
                site,
                cluster.catalog().findStream(DrawnGeography.MEASUREMENTS),
                sources.size(),
                SimulatedSource.Manner.HEDGING,
                traffic);
        sources.add(source);
        source.start();
        return source;
    }

    private void burst() {
        List<SimulatedSource> heavy = topology.sites().stream()
                .filter(site -> !site.name().equals(LOST))
                .map(site -> startSource(site, new Traffic(250, 2500, 250)))
                .toList();
        run(2);
        heavy.forEach(SimulatedSource::stop);
    }

    private void assertLive() {
        assertThat(consoles).allSatisfy(console -> {
            assertThat(console.endedBecause()).isNull();
            assertThat(console.nextWindow()).as("%s", console).isGreaterThan(Windows.of(world.millis()) - 3);
        });
    }

    /** The site returns only now, since the reference needs the receipts of its batches. */
    private void checkEveryWindow() {
        texts.run(deliveries);
        heal.run();
        sources.forEach(SimulatedSource::stop);
        assertThat(world.runUntil(() -> sources.stream().allMatch(SimulatedSource::finished), Duration.ofSeconds(30)))
                .isTrue();
        new ResultCheck(cluster, sources, deliveries).run();
    }

    private Query newest() {
        return cluster.catalog().queries().getLast();
    }

    private ResultWindow newestWindow() {
        return deliveries.of("q").lastEntry().getValue();
    }

    private String allRows() {
        return deliveries.of("q").values().stream()
                .map(HandoverTest::rows)
                .toList()
                .toString();
    }

    private static String rows(ResultWindow window) {
        return new String(window.rowsJson(), StandardCharsets.UTF_8);
    }

    private void run(int seconds) {
        world.runFor(Duration.ofSeconds(seconds));
    }

    private JsonNode request(String line, String body) {
        return Requests.ok(cluster, new NodeId("s1-1"), line, body);
    }
}
