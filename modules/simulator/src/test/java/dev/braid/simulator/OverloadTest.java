package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Api;
import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.frame.StreamDefinition;
import dev.braid.operators.plan.Planner;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.platform.Loop;
import dev.braid.replica.Failure;
import dev.braid.simulator.check.ResultCheck;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.client.Deliveries;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.simulator.client.Traffic;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.RememberingPlanner;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.testing.ExpectedToFail;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that pass a limit as they run. Nodes have tiny heaps, so that a few thousand rows a second are too many. */
class OverloadTest {
    private static final String STREAMS = """
CREATE STREAM measurements (ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT);
CREATE STREAM route_changes (ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, kind VARCHAR NOT NULL, origin_as BIGINT, as_path VARCHAR);
CREATE QUERY cheap AS SELECT region, COUNT(*) AS n FROM measurements GROUP BY region;
""";

    /** Its history grows with the number of targets, and can be split by them. */
    private static final String BY_TARGET = """
CREATE QUERY costly AS
SELECT target, COUNT(*) AS n, SUM(rtt_us) AS total FROM LAGGED(TABLE measurements, DESCRIPTOR(ts), INTERVAL '%d' SECOND)
GROUP BY target ORDER BY total DESC, target LIMIT 5;
""";

    /** It is of another family than the others, and so shares only the scan. */
    private static final String MODEST = """
CREATE QUERY modest AS
SELECT FAMILY(target) AS kind, MAX(rtt_us) AS most FROM LAGGED(TABLE measurements, DESCRIPTOR(ts), INTERVAL '2' SECOND)
WHERE rtt_us > 1000 GROUP BY FAMILY(target);
""";

    private static final String EVERY_ROW = "CREATE QUERY costly AS SELECT site, rtt_us FROM measurements;";

    /** Over 10,000 rows in a window pass the limit on pairs, and a full join can't be split. */
    private static final String EVERY_PAIR = """
CREATE QUERY costly AS
WITH keyed AS (SELECT CHAR_LENGTH(source) * 0 AS zero FROM measurements)
SELECT COUNT(*) AS n FROM keyed a FULL JOIN keyed b ON a.zero = b.zero;
""";

    private static final long HEAP_BYTES = 8 << 20;
    private static final Planner PLANNER = new RememberingPlanner();

    private final Deliveries deliveries = new Deliveries();
    private final List<SimulatedSource> sources = new ArrayList<>();
    private final List<Console> consoles = new ArrayList<>();
    private ClusterFile.Peak peak = ClusterFile.Peak.NONE;
    private SimulatedCluster cluster;
    private World world;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aQuickRiseOfLoadCostsTimeAndNotTheQuery(long seed) {
        start(seed, BY_TARGET.formatted(20));
        raiseLoad(600);
        await(() -> slices() > 1, 25);
        assertCarriesOn();
    }

    @Test
    void aDeclaredPeakIsMetWithNoSplitAndNoLateWindowThroughACrash() {
        peak = new ClusterFile.Peak(8_000_000, List.of("costly"));
        start(1, BY_TARGET.formatted(20));
        int declared = slices();
        long from = Windows.of(world.millis());
        raiseLoad(600);
        world.runFor(Duration.ofSeconds(5));
        cluster.catalog().replicas().stream()
                .filter(replica -> replica.partition().slices() > 1)
                .limit(1)
                .forEach(replica -> cluster.machine(replica.node()).kill());
        assertCarriesOn();
        assertThat(slices()).isEqualTo(declared);
        assertThat(deliveries.lateFrom(from)).isEmpty();
    }

    @Test
    void aStageThatPausesForALargeBatchIsNotSplit() {
        start(1, BY_TARGET.formatted(20), 2, 384 << 20);
        raiseLoad(200);
        world.runFor(Duration.ofSeconds(10));
        for (Node node : cluster.topology.nodes()) {
            Loop loop = cluster.running(node.id()).loop();
            Heap.Room parse = loop.heap().room(HeapUse.LARGE_PARSES, loop.heap().bytes());
            loop.schedule(0, () -> parse.takeFromQueries(parse.freeWithoutQueries() - 1000, _ -> parse.set(0)));
        }
        await(() -> String.valueOf(costly().pausedBecause()).contains(Failure.BESIDE_A_BATCH), 10);
        world.runFor(Duration.ofSeconds(30));
        assertThat(slices()).isOne();
        assertThat(consoles).noneMatch(Console::isLagging);
    }

    @Test
    void statusWarnsOfAGrowingStageBeforeItIsPaused() {
        // A full join can't be split.
        start(1, """
                CREATE QUERY costly AS
                WITH past AS (SELECT ts, target, COUNT(*) AS n FROM LAGGED(TABLE measurements, DESCRIPTOR(ts), INTERVAL '600' SECOND) GROUP BY ts, target)
                SELECT COUNT(*) AS n FROM measurements m FULL JOIN past p ON m.rtt_us = p.n;
                """, 2, HEAP_BYTES);
        raiseLoad(100);
        for (int seconds = 0; !status().contains("stage-near-limit"); seconds++) {
            assertThat(seconds).isLessThan(200);
            assertThat(consoles).noneMatch(Console::isLagging);
            world.runFor(Duration.ofSeconds(1));
        }
        assertThat(status()).contains("of the memory for them");
    }

    private String status() {
        return Requests.ok(cluster, new NodeId("s1-1"), "GET status", "").toString();
    }

    @Test
    void aStageThatIsTooBigWaitsForAPlacer() {
        start(1, BY_TARGET.formatted(20));
        List<Machine> voters =
                cluster.catalog().members().stream().map(cluster::machine).toList();
        voters.forEach(Machine::kill);
        raiseLoad(600);
        world.runFor(Duration.ofSeconds(30));
        assertThat(consoles).anyMatch(Console::isLagging);
        assertThat(slices()).isOne();
        voters.forEach(Machine::start);
        assertCarriesOn();
    }

    @Test
    void aQueryThatNoSplitMakesRoomForPausesAloneAndStopsBeforeItsInputWouldExpire() {
        start(1, BY_TARGET.formatted(600));
        send("PUT", "priorities/costly", "{\"priority\": \"normal\"}");
        send("PUT", "retention", "{\"retention_s\": 60}");
        raiseLoad(2000);
        await(() -> slices() > 1, 25);
        assertStopsAlone("MiB for all its queries");
    }

    @Test
    void aQueryThatIsPausedWhileItCatchesUpAfterALongOutageIsNotStoppedForItsLag() {
        start(1, BY_TARGET.formatted(600), 2, HEAP_BYTES);
        send("PUT", "priorities/costly", "{\"priority\": \"normal\"}");
        send("PUT", "retention", "{\"retention_s\": 160}");
        raiseLoad(600);
        world.runFor(Duration.ofSeconds(4));
        sources.forEach(SimulatedSource::stop);
        world.runFor(Duration.ofSeconds(2));
        world.machines().forEach(Machine::kill);
        world.runFor(Duration.ofSeconds(50));
        cluster.heapBytes = 200 << 10;
        world.machines().forEach(Machine::start);
        await(() -> costly().pausedBecause() != null, 30);
        world.runFor(Duration.ofSeconds(15));
        assertThat(costly().isOpen()).isTrue();
    }

    @Test
    void aProtectedQueryThatNoNodeHasRoomForGetsThroughInSlicesThatTakeTurns() {
        start(1, BY_TARGET.formatted(60), 2, HEAP_BYTES);
        raiseLoad(2500);
        await(() -> slices() > cluster.topology.nodes().size() / 2, 90);
        world.runFor(Duration.ofSeconds(5));
        sources.forEach(SimulatedSource::stop);
        await(() -> consoles.stream().noneMatch(Console::isLagging), 120);
        assertCarriesOn();
    }

    @Test
    void aSliceThatIsPausedOnBothItsNodesMovesToOneWithRoom() {
        start(1, BY_TARGET.formatted(20), 3, HEAP_BYTES);
        send("PUT", "priorities/costly", "{\"priority\": \"normal\"}");
        raiseLoad(900);
        await(() -> slices() == cluster.topology.nodes().size() / 2, 90);
        world.runFor(Duration.ofSeconds(10));
        assertThat(consoles).noneMatch(Console::isLagging);
        Supplier<List<Replica>> ofFirstSlice = () -> cluster.catalog().replicas().stream()
                .filter(replica -> replica.partition().equals(new Partition(costly().id(), 2, "", 0, slices())))
                .toList();
        // A move that is under way has a third.
        await(() -> ofFirstSlice.get().size() == 2, 30);
        assertThat(consoles).noneMatch(Console::isLagging);
        List<Replica> twins = ofFirstSlice.get();
        cluster.heapBytes = 1 << 20;
        for (Replica twin : twins) {
            cluster.machine(twin.node()).kill();
            cluster.machine(twin.node()).start();
        }
        await(() -> costly().pausedBecause() != null, 30);
        await(() -> consoles.stream().noneMatch(Console::isLagging), 60);
        assertCarriesOn();
    }

    @Test
    void aTableWhoseChangesOutgrowTheirRoomIsCheckpointedEarlyAndStaysRight() {
        start(1, """
                CREATE VIEW keyed AS SELECT ts, target, rtt_us FROM measurements;
                CREATE QUERY costly AS SELECT COUNT(*) AS n, SUM(rtt_us) AS total
                FROM LATEST(TABLE keyed, DESCRIPTOR(ts), DESCRIPTOR(target, rtt_us));
                """, 2, 2 * HEAP_BYTES);
        raiseLoad(600);
        world.runFor(Duration.ofSeconds(20));
        sources.forEach(SimulatedSource::stop);
        world.runFor(Duration.ofSeconds(25));
        assertThat(cluster.machine(new NodeId("s0-1")).disk().copy().keySet())
                .anyMatch(file -> file.startsWith("tables/") && Long.parseLong(file.split("/")[2]) % 60 != 0);
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(25));
        assertThat(consoles).noneMatch(Console::isLagging);
        new ResultCheck(cluster, sources, deliveries).run();
    }

    @Test
    void aNewQueryThatDoesNotFitIsPausedAndNotSplitAndCanBeMendedWithNoGap() {
        start(1, "");
        raiseLoad(600);
        send("POST", "queries", BY_TARGET.formatted(600));
        await(() -> cluster.catalog().queries().size() == 2, 5);
        follow(costly());
        cluster.onChange((_, _) -> assertThat(slices()).isLessThan(2));
        long from = Windows.of(world.millis());
        await(() -> costly().pausedBecause() != null, 120);
        assertThat(costly().pausedBecause()).contains("MiB for all its queries");
        send("POST", "queries", BY_TARGET.formatted(1).replace("CREATE", "CREATE OR REPLACE"));
        await(() -> consoles.stream().noneMatch(Console::isLagging), 30);
        assertThat(consoles).allMatch(console -> console.endedBecause() == null);
        assertThat(deliveries.lateFrom(from)).noneMatch(late -> late.contains("cheap"));
    }

    @Test
    void aResultOfTooManyRowsIsCutShortAndTheQueryGoesOn() {
        start(1, EVERY_ROW);
        raiseLoad(1500);
        world.runFor(Duration.ofSeconds(8));
        assertThat(costly().stoppedBecause()).isNull();
        assertThat(consoles).noneMatch(Console::isLagging);
        assertThat(deliveries.of("costly").values())
                .filteredOn(window -> window.moreRows() > 0)
                .hasSizeGreaterThan(2)
                .allSatisfy(window -> assertThat(new String(window.rowsJson(), StandardCharsets.UTF_8).split("site"))
                        .hasSize(10_001));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStoppedQueryTellsItsConsolesWhyAndKeepsItsWindows(boolean nodesInDoubt) {
        start(1, EVERY_PAIR);
        send("PUT", "priorities/costly", "{\"priority\": \"normal\"}");
        raiseLoad(1500);
        await(() -> cluster.catalog().queries().getLast().holdWindow() != Query.OPEN, 10);
        if (nodesInDoubt)
            for (Machine machine : world.machines()) {
                machine.kill();
                machine.start();
            }
        awaitStop("a join pairs over");
        long last = deliveries.of("costly").lastKey();
        assertThat(costly().endWindow()).isEqualTo(last + 1);

        world.runFor(Duration.ofSeconds(30));
        consoles.clear();
        follow(costly());
        awaitStop("a join pairs over");
        assertThat(consoles).allMatch(console -> console.nextWindow() == last + 1);
    }

    @Test
    @ExpectedToFail(
            because = "A site stage can't be split, and its tables can't be spilled",
            with = "this element did: costly")
    void aProtectedQueryGetsPastABurstThatItsSiteStageHasNoRoomFor() {
        burstPastASiteStagesRoom();
        world.runFor(Duration.ofSeconds(60));
        assertThat(consoles).noneMatch(Console::isLagging);
    }

    @Test
    void aLargerHeapGetsItPastThatBurstWithEveryWindowRight() {
        burstPastASiteStagesRoom();
        world.machines().forEach(Machine::kill);
        cluster.heapBytes = 64 << 20;
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(25));
        assertThat(consoles).noneMatch(Console::isLagging);
        new ResultCheck(cluster, sources, deliveries).run();
    }

    @Test
    @ExpectedToFail(
            because = "A node can't tell a cold start's overload from a lasting one",
            with = "paused after the restart")
    void anUnprotectedQueryGoesOnWhileItsNodesRestartOnFullCores() {
        start(1, BY_TARGET.formatted(1), 2, 384 << 20);
        send("PUT", "priorities/costly", "{\"priority\": \"normal\"}");
        world.runFor(Duration.ofSeconds(2));
        for (Machine machine : world.machines()) {
            machine.kill();
            machine.load = 1;
            machine.extraWorkNanos = 420_000_000;
        }
        world.machines().forEach(Machine::start);
        assertThat(world.runUntil(() -> costly().pausedBecause() != null, Duration.ofSeconds(30)))
                .as("paused after the restart")
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"normal", "protected"})
    void aSharedScanThatHasNoRoomPausesOnlyTheStageThatFilledIt(String modestsPriority) {
        start(1, MODEST + BY_TARGET.formatted(1), 2, 600 << 10);
        send("PUT", "priorities/modest", "{\"priority\": \"" + modestsPriority + "\"}");
        send("PUT", "priorities/costly", "{\"priority\": \"normal\"}");
        world.runFor(Duration.ofSeconds(3));
        assertThat(cluster.census.happened()).contains("metric: braid_site_windows_shared_total");
        long from = Windows.of(world.millis());
        raiseLoad(4000);
        await(() -> costly().pausedBecause() != null, 15);
        world.runFor(Duration.ofSeconds(5));
        assertThat(cluster.census.happened().contains("metric: braid_site_stages_set_apart_total failure"))
                .isEqualTo(modestsPriority.equals("normal"));
        assertThat(deliveries.lateFrom(from)).allMatch(late -> late.contains("costly"));
        assertThat(consoles).filteredOn(Console::isLagging).allMatch(console -> console.query.equals("costly"));
    }

    @Test
    void aSlowStageLeavesItsScanGroupAndNoWindowIsWrong() {
        start(1, MODEST + BY_TARGET.formatted(1), 2, 384 << 20);
        long usual = world.machines().getFirst().workNanos;
        for (Machine machine : world.machines()) machine.workNanos = 1_500_000_000;
        await(() -> cluster.census.happened().contains("metric: braid_site_stages_set_apart_total slow"), 30);
        for (Machine machine : world.machines()) machine.workNanos = usual;
        world.runFor(Duration.ofSeconds(20));
        assertThat(consoles).noneMatch(Console::isLagging);
        sources.forEach(SimulatedSource::stop);
        await(() -> sources.stream().allMatch(SimulatedSource::finished), 5);
        new ResultCheck(cluster, sources, deliveries).run();
    }

    private void burstPastASiteStagesRoom() {
        start(1, BY_TARGET.formatted(1), 2, 600 << 10);
        raiseLoad(4000);
        world.runFor(Duration.ofSeconds(3));
        sources.forEach(SimulatedSource::stop);
        await(
                () -> cluster.running(new NodeId("s0-1")).member().replicas().reports().stream()
                        .anyMatch(report -> report.partition().stage() == 0 && report.failure() != null),
                10);
    }

    private void send(String method, String path, String body) {
        var request =
                new Api.Request(method, List.of(path.split("/")), Map.of(), body.getBytes(StandardCharsets.UTF_8));
        var statuses = new ArrayList<Integer>();
        SimulatedCluster.Running node = cluster.running(new NodeId("s1-1"));
        node.loop().schedule(0, () -> node.member().api().handle(request, response -> statuses.add(response.status())));
        await(() -> !statuses.isEmpty(), 20);
        assertThat(statuses).containsExactly(200);
    }

    private void start(long seed, String costly) {
        start(seed, costly, 5, HEAP_BYTES);
    }

    private void start(long seed, String costly, int sites, long heapBytes) {
        world = new World(seed);
        var file = ClusterFile.of(DrawnGeography.draw(sites, world.forkRandom()), new byte[32], STREAMS + costly, peak);
        cluster = new SimulatedCluster(world, file, PLANNER, 150);
        cluster.heapBytes = heapBytes;
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(10));
        addSources(Traffic.USUAL);
        cluster.catalog().queries().forEach(this::follow);
        world.runFor(Duration.ofSeconds(10));
    }

    private void raiseLoad(int mostRowsInABatch) {
        addSources(new Traffic(250, mostRowsInABatch, 250));
    }

    private void addSources(Traffic traffic) {
        StreamDefinition stream = cluster.catalog().findStream(DrawnGeography.MEASUREMENTS);
        for (Site site : cluster.topology.sites()) {
            sources.add(new SimulatedSource(
                    cluster, site, stream, sources.size(), SimulatedSource.Manner.HEDGING, traffic));
            sources.getLast().start();
        }
    }

    private void follow(Query query) {
        for (Site site : cluster.topology.sites())
            if (site.consoles())
                consoles.add(new Console(cluster, site, 0, query.name(), query.firstWindow(), deliveries));
    }

    private void assertCarriesOn() {
        world.runFor(Duration.ofSeconds(25));
        assertThat(costly().stoppedBecause()).isNull();
        assertThat(slices()).isGreaterThan(1);
        assertThat(consoles).noneMatch(Console::isLagging);
        sources.forEach(SimulatedSource::stop);
        await(() -> sources.stream().allMatch(SimulatedSource::finished), 5);
        new ResultCheck(cluster, sources, deliveries).run();
    }

    private void assertStopsAlone(String reason) {
        long from = Windows.of(world.millis());
        awaitStop(reason);
        assertThat(deliveries.lateFrom(from)).noneMatch(late -> late.contains("cheap"));
        assertThat(consoles).noneMatch(Console::isLagging);
    }

    private void awaitStop(String reason) {
        List<Console> readers = consoles.stream()
                .filter(console -> console.query.equals("costly"))
                .toList();
        await(() -> readers.stream().allMatch(console -> console.endedBecause() != null), 120);
        assertThat(readers)
                .isNotEmpty()
                .allSatisfy(console -> assertThat(console.endedBecause()).contains(reason));
    }

    private Query costly() {
        return cluster.catalog().queries().getLast();
    }

    private int slices() {
        return cluster.catalog().replicas().stream()
                .filter(replica -> replica.serving())
                .mapToInt(replica -> replica.partition().slices())
                .max()
                .orElseThrow();
    }

    private void await(BooleanSupplier condition, int seconds) {
        for (int tenths = 10 * seconds; tenths > 0 && !condition.getAsBoolean(); tenths--)
            world.runFor(Duration.ofMillis(100));
        assertThat(condition.getAsBoolean())
                .as("%s%s", consoles, cluster.complaints())
                .isTrue();
    }
}
