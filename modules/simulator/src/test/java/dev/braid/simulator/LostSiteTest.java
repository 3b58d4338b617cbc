package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.catalog.Query;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.operators.plan.Planner;
import dev.braid.results.ResultWindow;
import dev.braid.simulator.check.ResultCheck;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.client.Deliveries;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.RememberingPlanner;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What each kind of query does while one site is cut off. Every delivered window is held against the reference. */
class LostSiteTest {
    private static final String SQL = """
            CREATE STREAM measurements (ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT);
            CREATE STREAM route_changes (ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, kind VARCHAR NOT NULL, origin_as BIGINT, as_path VARCHAR);
            CREATE QUERY everywhere WITH (regional_feeds = 'standby') AS
              SELECT region, COUNT(*) AS n,
                     (SELECT COUNT(*) FROM LAGGED(TABLE route_changes, DESCRIPTOR(ts), INTERVAL '10' SECOND)) AS changes
              FROM LAGGED(TABLE measurements, DESCRIPTOR(ts), INTERVAL '5' SECOND) GROUP BY region;
            CREATE QUERY impatient WITH (leave_out_after = '10 s') AS SELECT site, COUNT(*) AS n FROM measurements GROUP BY site;
            CREATE QUERY others AS SELECT site, COUNT(*) AS n FROM measurements WHERE site <> 's0' GROUP BY site;
            CREATE QUERY alone AS SELECT COUNT(*) AS n FROM measurements WHERE site = 's0';
            """;
    private static final Planner PLANNER = new RememberingPlanner();

    private final World world = new World(5);
    private final Topology topology = DrawnGeography.draw(5, world.forkRandom());
    private final SimulatedCluster cluster =
            new SimulatedCluster(world, ClusterFile.of(topology, new byte[32], SQL), PLANNER, 150);
    private final Deliveries deliveries = new Deliveries();
    private final List<SimulatedSource> sources = new ArrayList<>();
    private final Set<String> followed = new HashSet<>();
    private final Predicate<Machine> inside = machine -> machine.name().startsWith("s0-");

    @BeforeEach
    void start() {
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(10));
        for (Site site : topology.sites()) for (String stream : site.streams()) startSource(site, stream);
        run(10);
    }

    @AfterEach
    void checkEveryWindow() {
        sources.forEach(SimulatedSource::stop);
        assertThat(world.runUntil(() -> sources.stream().allMatch(SimulatedSource::finished), Duration.ofSeconds(30)))
                .isTrue();
        new ResultCheck(cluster, sources, deliveries).run();
    }

    @Test
    void wholeRegionsGetFeedsForAsLongAsTheCutHoldsTheirQueryUp() {
        assertThat(request("GET queries/everywhere", "").findValuesAsText("running"))
                .isNotEmpty()
                .containsOnly("false");
        Runnable heal = cut(12);
        assertThat(isLive("everywhere")).isFalse();
        for (JsonNode feed : request("GET queries/everywhere", "").path("regional_feeds")) {
            boolean whole = !feed.path("region").asText().equals("r0");
            assertThat(feed.path("running").asBoolean()).isEqualTo(whole);
            assertThat(isLive(feed.path("query").asText())).as("%s", feed).isEqualTo(whole);
        }
        assertThat(request("GET queries/everywhere.r1", "").path("priority").asText())
                .isEqualTo("protected");
        heal.run();
        run(75);
        assertThat(isLive("everywhere")).isTrue();
        assertThat(request("GET queries/everywhere", "").findValuesAsText("running"))
                .containsOnly("false");
    }

    /** A site's reports pass through its first node, which is replaced only if it stands still for longer. */
    @Test
    void aSiteWhoseReportsAreSlowStartsNoFeedWhileItsRowsFlow() {
        run(60);
        Machine head = world.machine("s0-1");
        for (int round = 0; round < 10; round++) {
            head.pause();
            world.runFor(Duration.ofMillis(2900));
            head.resume();
            world.runFor(Duration.ofMillis(3300));
            assertThat(cluster.catalog().queries()).noneMatch(Query::isRegionalFeed);
        }
    }

    @Test
    void feedsThatAlwaysRunFollowTheirQuery() {
        String sql =
                "CREATE OR REPLACE QUERY counts WITH (regional_feeds = 'always') AS SELECT COUNT(*) AS %s FROM measurements";
        request("POST queries", sql.formatted("first"));
        run(5);
        request("POST queries", sql.formatted("again"));
        run(10);
        assertThat(new String(newest("counts.r1").rowsJson(), StandardCharsets.UTF_8))
                .contains("again");
        assertThat(request("GET queries", "").path("queries").findValuesAsText("name"))
                .doesNotContain("counts.r1");
        request("DELETE queries/counts", "");
        run(8);
        assertThat(isLive("counts.r1")).isFalse();
    }

    @Test
    void anImpatientQueryLeavesTheSiteOutAndTakesItBack() {
        Runnable heal = cut(8);
        assertThat(isLive("impatient")).isFalse();
        run(8);
        assertThat(isLive("impatient")).isTrue();
        assertThat(newest("impatient").leftOutSites()).containsExactly("s0");
        assertThat(isLive("everywhere")).as("the default still waits").isFalse();
        heal.run();
        run(20);
        assertThat(isLive("impatient")).isTrue();
        assertThat(newest("impatient").leftOutSites()).isEmpty();
    }

    @Test
    void aQueryThatDoesNotReadTheSiteRunsOnAndCanBeReplaced() {
        Runnable heal = cut(10);
        assertThat(isLive("others")).isTrue();
        request(
                "POST queries",
                "CREATE OR REPLACE QUERY others AS SELECT COUNT(*) AS total FROM measurements WHERE site <> 's0'");
        run(8);
        assertThat(isLive("others")).isTrue();
        assertThat(new String(newest("others").rowsJson(), StandardCharsets.UTF_8))
                .contains("total");
        heal.run();
        run(15);
    }

    @Test
    void aSuspensionSaysWhatBecameOfEachQuery() {
        Runnable heal = cut(20);
        var lines = new TreeMap<String, JsonNode>();
        request("POST sites/s0/suspend", "")
                .path("queries")
                .forEach(line -> lines.put(line.path("name").asText(), line));
        run(8);
        assertThat(lines).containsOnlyKeys("everywhere", "alone");
        assertThat(lines.get("alone").path("waits_because").asText()).contains("no other site");
        long first = lines.get("everywhere").path("first_window").asLong();
        assertThat(deliveries.of("everywhere").get(first - 1).leftOutSites()).isEmpty();
        assertThat(deliveries.of("everywhere").get(first).leftOutSites()).containsExactly("s0");
        heal.run();
        run(15);
    }

    @Test
    void aStreamGainsAColumnAndASiteAStreamWithNoWindowLate() {
        long from = Windows.of(world.millis());
        request(
                "POST sql",
                "ALTER STREAM measurements ADD COLUMN hops BIGINT; CREATE QUERY hops AS SELECT SUM(hops) AS n FROM measurements");
        Site site = topology.site("s0");
        request("POST sites", """
                {"name": "s0", "region": "r0", "location": [%s, %s], "consoles": true, "streams": ["measurements", "route_changes"],
                 "nodes": [{"name": "s0-1", "peer": "s0:7001", "http": "s0:8001"}]}""".formatted(
                        site.location().latitude(), site.location().longitude()));
        run(1);
        assertThat(world.runUntil(
                        () -> cluster.catalog().topology().site("s0").streams().size() == 2, Duration.ofSeconds(30)))
                .isTrue();
        for (int i = 0; i < 10; i++) startSource(site, "route_changes");
        startSource(site, DrawnGeography.MEASUREMENTS);
        run(15);
        assertThat(new String(newest("hops").rowsJson(), StandardCharsets.UTF_8))
                .doesNotContain("null");
        assertThat(deliveries.lateFrom(from)).allMatch(late -> late.contains("hops"));
    }

    private void startSource(Site site, String stream) {
        var source = new SimulatedSource(
                cluster, site, cluster.catalog().findStream(stream), sources.size(), SimulatedSource.Manner.HEDGING);
        sources.add(source);
        source.start();
    }

    private Runnable cut(int seconds) {
        Runnable heal = world.network().cut(inside, inside.negate());
        run(seconds);
        return heal;
    }

    private void run(int seconds) {
        for (int second = 0; second < seconds; second++) {
            for (Query query : cluster.catalog().queries())
                if (followed.add(query.name()))
                    for (Site site : topology.sites())
                        if (site.consoles())
                            new Console(cluster, site, 0, query.name(), query.firstWindow(), deliveries);
            world.runFor(Duration.ofSeconds(1));
        }
    }

    private ResultWindow newest(String query) {
        return deliveries.of(query).lastEntry().getValue();
    }

    private boolean isLive(String query) {
        return !deliveries.of(query).isEmpty() && newest(query).window() > Windows.of(world.millis()) - 3;
    }

    private JsonNode request(String line, String body) {
        return Requests.ok(cluster, new NodeId("s1-1"), line, body);
    }
}
