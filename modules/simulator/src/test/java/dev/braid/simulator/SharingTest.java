package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Api;
import dev.braid.catalog.Query;
import dev.braid.catalog.SharedJob;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.frame.StreamDefinition;
import dev.braid.operators.plan.Planner;
import dev.braid.simulator.check.ResultCheck;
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
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries of one family, as they come and go. */
class SharingTest {
    private static final String STREAMS = """
CREATE STREAM measurements (ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT);
CREATE STREAM route_changes (ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, kind VARCHAR NOT NULL, origin_as BIGINT, as_path VARCHAR);
""";

    private static final String NOW = "measurements";
    private static final String PAST = "LAGGED(TABLE measurements, DESCRIPTOR(ts), INTERVAL '5' SECOND)";
    private static final Planner PLANNER = new RememberingPlanner();

    private final Deliveries deliveries = new Deliveries();
    private final List<SimulatedSource> sources = new ArrayList<>();
    private final List<Console> consoles = new ArrayList<>();
    private SimulatedCluster cluster;
    private World world;
    private long steadyFrom;

    @ParameterizedTest
    @ValueSource(strings = {NOW, PAST})
    void addingReplacingAndDroppingAQueryMakesNoOtherLate(String rows) {
        start("");
        submit(query("a", "COUNT(*)", rows) + query("b", "MAX(rtt_us)", rows));
        assertShared("a", "b");
        follow("a");
        follow("b");
        world.runFor(Duration.ofSeconds(5));
        steadyFrom = Windows.of(world.millis());

        submit(query("c", "SUM(rtt_us)", rows));
        follow("c");
        awaitShared("a", "b", "c");
        assertThat(request("GET", List.of("queries", "c", "explain"), ""))
                .contains("\"adds_key_tables\":0,\"adds_state_columns\":3,\"adds_sliding_windows\":"
                        + (rows.equals(PAST) ? 1 : 0) + ",\"with\":[\"a\",\"b\"]");
        submit(query("b", "MIN(rtt_us)", rows));
        awaitShared("a", "c", "b");
        request("DELETE", List.of("queries", "c"), "");
        awaitShared("a", "b");
        request("DELETE", List.of("queries", "b"), "");
        awaitShared("a");

        assertThat(deliveries.lateFrom(steadyFrom)).noneMatch(late -> late.matches(".*\\b[ab]\\b.*"));
        checkResults();
    }

    @Test
    void aJobsReplicasAreRepairedLikeAnyOthers() {
        start(query("a", "COUNT(*)", PAST) + query("b", "MAX(rtt_us)", PAST));
        long job = cluster.catalog().sharedJobs().getFirst().id();
        NodeId victim = cluster.catalog().replicas().stream()
                .filter(replica -> replica.partition().query() == job)
                .toList()
                .getLast()
                .node();
        cluster.machine(victim).kill();
        await(() -> cluster.catalog().replicas().stream()
                .noneMatch(replica ->
                        replica.partition().query() == job && replica.node().equals(victim)));
        assertShared("a", "b");
        assertThat(deliveries.lateFrom(steadyFrom)).isEmpty();
        checkResults();
    }

    @Test
    void statusNamesAJobThatIsBehindOnce() {
        start(query("a", "COUNT(*)", PAST) + query("b", "MAX(rtt_us)", PAST));
        follow("a");
        follow("b");
        world.runFor(Duration.ofSeconds(5));
        for (Machine machine : world.machines()) machine.extraWorkNanos = 1_500_000_000L;
        String status = "";
        for (int second = 0; second < 40 && !status.contains("stage-behind"); second++) {
            world.runFor(Duration.ofSeconds(1));
            status = request("GET", List.of("status"), "");
        }
        assertThat(status).containsOnlyOnce("stage-behind").contains("\"holds_up\":[\"a\",\"b\"]");
    }

    @Test
    void aJobThatNobodyReadsYetStartsAgainAfterAPowerCut() {
        start("");
        submit(query("a", "COUNT(*)", PAST) + query("b", "MAX(rtt_us)", PAST));
        follow("a");
        submit(query("c", "SUM(rtt_us)", PAST));
        await(() -> cluster.catalog().sharedJobs().size() == 2);
        world.runFor(Duration.ofSeconds(1));
        world.machines().forEach(Machine::losePower);
        world.runFor(Duration.ofSeconds(15));
        world.machines().forEach(Machine::start);
        awaitShared("a", "b", "c");
        checkResults();
    }

    /** The join passes the limit on pairs once a window has 10,000 rows, and a full join can't be split. */
    @Test
    void aMemberThatPassesALimitStopsAlone() {
        String join = """
                CREATE QUERY %s AS WITH keyed AS (SELECT CHAR_LENGTH(source) * 0 AS zero FROM measurements %s)
                SELECT COUNT(*) AS n FROM keyed a FULL JOIN keyed b ON a.zero = b.zero;
                """;
        start("");
        submit(join.formatted("a", "WHERE rtt_us IS NULL AND FAMILY(target) = 6") + join.formatted("b", ""));
        assertShared("a", "b");
        follow("a");
        addSources(new Traffic(250, 1500, 250));
        await(() -> newest("b").stoppedBecause() != null);
        world.runFor(Duration.ofSeconds(10));
        assertThat(newest("b").stoppedBecause()).contains("a join pairs over");
        assertThat(newest("a").isOpen()).isTrue();
        assertThat(consoles).filteredOn(console -> console.query.equals("a")).noneMatch(Console::isLagging);
    }

    private static String query(String name, String score, String rows) {
        return ("CREATE OR REPLACE QUERY %s AS SELECT PREFIX(target, 24, 48) AS prefix, %s AS score FROM %s"
                        + " GROUP BY 1 ORDER BY score DESC LIMIT 5;")
                .formatted(name, score, rows);
    }

    private void start(String queries) {
        world = new World(1);
        var file = ClusterFile.of(DrawnGeography.draw(5, world.forkRandom()), new byte[32], STREAMS + queries);
        cluster = new SimulatedCluster(world, file, PLANNER, 150);
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(10));
        addSources(Traffic.USUAL);
        cluster.catalog().queries().forEach(query -> follow(query.name()));
        world.runFor(Duration.ofSeconds(10));
        steadyFrom = Windows.of(world.millis());
    }

    private void addSources(Traffic traffic) {
        StreamDefinition stream = cluster.catalog().findStream(DrawnGeography.MEASUREMENTS);
        for (Site site : cluster.topology.sites()) {
            sources.add(new SimulatedSource(
                    cluster, site, stream, sources.size(), SimulatedSource.Manner.HEDGING, traffic));
            sources.getLast().start();
        }
    }

    private void follow(String name) {
        await(() -> cluster.catalog().queries().stream()
                .anyMatch(query -> query.name().equals(name)));
        for (Site site : cluster.topology.sites())
            if (site.consoles())
                consoles.add(new Console(cluster, site, 0, name, newest(name).firstWindow(), deliveries));
    }

    private void submit(String sql) {
        request("POST", List.of("queries"), sql);
    }

    private String request(String method, List<String> path, String body) {
        var request = new Api.Request(method, path, Map.of(), body.getBytes(StandardCharsets.UTF_8));
        SimulatedCluster.Running node = cluster.running(new NodeId("s1-1"));
        var answer = new AtomicReference<String>();
        node.loop()
                .schedule(
                        0,
                        () -> node.member()
                                .api()
                                .handle(
                                        request,
                                        reply -> answer.set(new String(reply.json(), StandardCharsets.UTF_8))));
        await(() -> answer.get() != null);
        return answer.get();
    }

    private Query newest(String name) {
        return cluster.catalog().queries().reversed().stream()
                .filter(query -> query.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private List<Long> ids(String... names) {
        return Stream.of(names).map(name -> newest(name).id()).toList();
    }

    private void awaitShared(String... names) {
        await(() -> cluster.catalog().sharedJobs().size() == 1
                && cluster.catalog().sharedJobs().getFirst().members().equals(ids(names))
                && !cluster.catalog().sharedJobs().getFirst().served().isEmpty());
        world.runFor(Duration.ofSeconds(4));
        assertShared(names);
    }

    private void assertShared(String... names) {
        assertThat(cluster.catalog().sharedJobs())
                .singleElement()
                .extracting(SharedJob::served)
                .isEqualTo(ids(names));
        for (String name : names)
            assertThat(cluster.catalog().replicas())
                    .filteredOn(replica ->
                            replica.partition().query() == newest(name).id())
                    .isNotEmpty()
                    .allMatch(replica -> replica.partition().equals(newest(name).finalPartition()));
    }

    private void checkResults() {
        assertThat(consoles).filteredOn(console -> console.query.equals("a")).noneMatch(Console::isLagging);
        sources.forEach(SimulatedSource::stop);
        await(() -> sources.stream().allMatch(SimulatedSource::finished));
        new ResultCheck(cluster, sources, deliveries).run();
    }

    private void await(BooleanSupplier condition) {
        for (int tenths = 900; tenths > 0 && !condition.getAsBoolean(); tenths--) world.runFor(Duration.ofMillis(100));
        assertThat(condition.getAsBoolean())
                .as("%s%s", consoles, cluster.complaints())
                .isTrue();
    }
}
