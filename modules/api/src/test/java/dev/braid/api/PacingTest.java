package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Replica;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trios;
import dev.braid.control.catalog.StageZone;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The placer must not make a busy or troubled cluster worse. */
class PacingTest {
    private static final Partition EUROPE = new Partition(1, 1, "europe", 0, 1);

    private final Rig rig = Rig.formed(1, Maps.topology(15, 3, 6));

    private void heatEveryRegion() {
        rig.workNanos = (partition, _) ->
                partition.query() == 1 && partition.stage() == 1 ? 250_000_000 / partition.slices() : 5_000_000;
    }

    private List<String> zonesWithNewSlices(boolean serving) {
        return rig.catalog().replicas().stream()
                .filter(replica ->
                        replica.serving() == serving && replica.partition().slices() > 1)
                .map(replica -> StageZone.of(replica.partition()))
                .distinct()
                .map(StageZone::zone)
                .toList();
    }

    private void loadAll(double load) {
        rig.world.machines().forEach(machine -> machine.load = load);
    }

    private void stutter(Machine machine, int stoppedMillis, int runningMillis) {
        machine.pause();
        rig.world.after(Duration.ofMillis(stoppedMillis), machine::resume);
        rig.world.after(
                Duration.ofMillis(stoppedMillis + runningMillis), () -> stutter(machine, stoppedMillis, runningMillis));
    }

    @ParameterizedTest
    @CsvSource({"200, 2", "600, 8"})
    void splitsNoFurtherWhenASplitHasGainedNothing(long workMillis, int slices) {
        rig.inputBytes = partition -> 1_000_000 / partition.slices();
        rig.workNanos = (partition, _) -> inEurope(partition) ? workMillis * 1_000_000 : 5_000_000;
        rig.run(240);
        assertThat(slicesInEurope()).isEqualTo(slices);
        assertThat(rig.catalog().replicas()).allMatch(replica -> replica.serving());
    }

    @Test
    void butDoesWhenTheInputHasGrownAsMuchAsTheSplitGained() {
        rig.inputBytes = _ -> 1_000_000;
        rig.workNanos = (partition, _) -> inEurope(partition) ? 200_000_000 : 5_000_000;
        rig.await("a second split", 120, () -> slicesInEurope() == 4);
    }

    private static boolean inEurope(Partition partition) {
        return StageZone.of(partition).equals(StageZone.of(EUROPE));
    }

    private int slicesInEurope() {
        return rig.catalog().replicas().stream()
                .filter(replica -> replica.serving() && inEurope(replica.partition()))
                .findFirst()
                .orElseThrow()
                .partition()
                .slices();
    }

    @Test
    void movesNothingForAGainOrForSlownessWhileMostQueriesAreLate() {
        NodeId busy = rig.serving(EUROPE).getFirst();
        NodeId slow = rig.serving(new Partition(1, 1, "asia", 0, 1)).getFirst();
        rig.isolatedSince.put("africa3", Windows.of(rig.world.millis()));
        rig.machine(busy).load = 0.85;
        rig.workNanos = (_, node) -> node.equals(slow) ? 400_000_000 : 5_000_000;
        List<Replica> before = rig.catalog().placement().ofQuery(1);
        rig.run(120);
        assertThat(rig.catalog().placement().ofQuery(1)).isEqualTo(before);
        rig.isolatedSince.clear();
        rig.await(
                "both moves",
                120,
                () -> !rig.hosts(slow) && !rig.serving(EUROPE).contains(busy));
    }

    @Test
    void splitsOneStageOfARegionAtATime() {
        rig.ok("POST", "queries", "regional:other");
        rig.workNanos = (partition, _) -> Set.of(1L, 4L).contains(partition.query()) && partition.stage() == 1
                ? 200_000_000 / partition.slices()
                : 5_000_000;
        rig.await("ten splits", 200, () -> {
            assertThat(zonesWithNewSlices(false)).doesNotHaveDuplicates();
            return zonesWithNewSlices(true).size() == 10;
        });
    }

    @Test
    void splitsStagesWithNoHistoryTogetherAndAsFarAsTheyNeed() {
        rig.workNanos = (partition, _) ->
                partition.query() == 2 && partition.stage() == 1 ? 500_000_000 / partition.slices() : 5_000_000;
        rig.await("five splits", 70, () -> zonesWithNewSlices(true).size() == 5);
        rig.run(120);
        assertThat(rig.catalog().replicas())
                .filteredOn(replica ->
                        replica.partition().query() == 2 && replica.partition().stage() == 1)
                .allMatch(replica -> replica.partition().slices() == 8);
    }

    @Test
    void callsOffASplitOnlyWhenASliceHasLostBothItsNodesAndTriesAgainOnOthers() {
        rig.workNanos = (partition, _) -> partition.equals(EUROPE) ? 250_000_000 : 5_000_000;
        rig.catchUpMillis = _ -> 20_000;
        rig.await("a split to begin", 60, () -> !zonesWithNewSlices(false).isEmpty());
        List<NodeId> twins = rig.catalog().replicas().stream()
                .filter(replica -> replica.partition().equals(new Partition(1, 1, "europe", 0, 4)))
                .map(Replica::node)
                .toList();
        rig.machine(twins.getFirst()).kill();
        rig.run(7);
        assertThat(zonesWithNewSlices(false)).containsExactly("europe");
        rig.machine(twins.getLast()).kill();
        rig.await("it to be called off", 8, () -> zonesWithNewSlices(false).isEmpty());
        assertThat(zonesWithNewSlices(true)).isEmpty();
        rig.await("another try", 40, () -> zonesWithNewSlices(true).contains("europe"));
    }

    @Test
    void splitsForMemoryOnlyAtASixthOfTheHeap() {
        var roomy = new Rig(1, Maps.topology(15, 3, 6), Plans.LANTERNET);
        roomy.heapBytes = 2L << 30;
        roomy.stateBytes = 140 << 20;
        roomy.world.machines().forEach(Machine::start);
        roomy.run(120);
        assertThat(roomy.catalog().replicas())
                .allMatch(replica -> replica.partition().slices() == 1);
        rig.stateBytes = 140 << 20;
        rig.await("a split", 60, () -> !zonesWithNewSlices(true).isEmpty());
    }

    /** A stage is split at 64 MiB here. */
    @ParameterizedTest
    @CsvSource({"40, 1", "46, 2"})
    void mergesSlicesWhoseStateCouldStillGrowByHalf(int mebibytes, int slices) {
        rig.stateBytes = 70 << 20;
        rig.await("a split", 60, () -> slicesInEurope() == 2);
        rig.stateBytes = mebibytes << 20;
        rig.run(400);
        assertThat(slicesInEurope()).isEqualTo(slices);
    }

    @Test
    void splitsForMemoryHoweverBusyTheNodesAre() {
        loadAll(0.9);
        rig.run(20);
        rig.stateBytes = 100 << 20;
        rig.await("a split", 60, () -> !zonesWithNewSlices(true).isEmpty());
    }

    @Test
    void movesNothingWhenNoNodeHasRoom() {
        loadAll(0.75);
        rig.run(20);
        long version = rig.catalog().version();
        NodeId swamped = rig.serving(EUROPE).getFirst();
        rig.machine(swamped).load = 1;
        rig.workNanos = (partition, node) ->
                node.equals(swamped) ? 400_000_000 : partition.zone().equals("asia") ? 350_000_000 : 5_000_000;
        rig.run(300);
        assertThat(rig.catalog().version()).isEqualTo(version);

        loadAll(0.2);
        rig.await("relief once there is room", 60, () -> !rig.hosts(swamped));
    }

    @Test
    void anOverloadedNodeShedsWorkOnlyToOneWithRoom() {
        loadAll(0.7);
        NodeId swamped = rig.serving(EUROPE).getFirst();
        NodeId idle = rig.catalog().topology().siteOf(swamped).nodes().stream()
                .map(Node::id)
                .filter(node -> !node.equals(swamped)
                        && !rig.serving(new Partition(1, 2, "", 0, 1)).contains(node))
                .findFirst()
                .orElseThrow();
        rig.machine(swamped).load = 0.97;
        rig.machine(idle).load = 0.2;
        rig.workNanos = (partition, _) -> partition.equals(EUROPE) ? 140_000_000 : 1_000_000;
        rig.await("a move", 90, () -> rig.serving(EUROPE).contains(idle));
        assertThat(rig.serving(EUROPE)).doesNotContain(swamped);
        assertThat(rig.get("status").findValuesAsText("code")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"600, 300, 0.05", "620, 330, 0.05", "667, 333, 0.05", "600, 300, 0.9"})
    void emptiesAMachineThatStalls(int stoppedMillis, int runningMillis, double everyLoad) {
        loadAll(everyLoad);
        NodeId limper = rig.serving(EUROPE).getFirst();
        stutter(rig.machine(limper), stoppedMillis, runningMillis);
        rig.await("an empty machine", 60, () -> !rig.hosts(limper));
    }

    @Test
    void movesNothingWhenEveryMachineStalls() {
        List<Replica> before = rig.catalog().replicas();
        heatEveryRegion();
        for (Machine machine : rig.world.machines())
            stutter(machine, rig.random.nextInt(200, 1300), rig.random.nextInt(300, 1500));
        rig.run(300);
        assertThat(rig.catalog().replicas()).isEqualTo(before);
    }

    @Test
    void butSplitsASliceThatCannotKeepUp() {
        rig.workNanos = (partition, _) -> partition.equals(EUROPE) ? 900_000_000 : 1_000_000;
        for (Machine machine : rig.world.machines())
            stutter(machine, rig.random.nextInt(200, 1300), rig.random.nextInt(300, 1500));
        rig.await(
                "a split",
                120,
                () -> rig.catalog().replicas().stream()
                        .anyMatch(replica ->
                                replica.serving() && replica.partition().slices() > 1));
    }

    @Test
    void aPauseOfEveryMachineChangesNothing() {
        rig.run(120);
        long version = rig.catalog().version();
        for (int round = 0; round < 10; round++) {
            rig.world.machines().forEach(Machine::pause);
            rig.run(60);
            for (Machine machine : rig.world.machines())
                rig.world.after(Duration.ofMillis(rig.random.nextInt(1500)), machine::resume);
            rig.run(90);
        }
        assertThat(rig.catalog().version()).isEqualTo(version);
    }

    @Test
    void aDrainCatchesUpOneReplicaOfARegionAtATime() {
        for (int i = 0; i < 12; i++) rig.ok("POST", "queries", "regional:extra" + i);
        NodeId drained = rig.serving(EUROPE).getFirst();
        rig.ok("POST", "nodes/" + drained + "/drain", "");
        rig.await("an empty machine", 60, () -> {
            assertThat(rig.catalog().replicas())
                    .filteredOn(replica -> !replica.serving()
                            && replica.partition().zone().equals("europe")
                            && rig.catalog().queries().stream()
                                    .anyMatch(query ->
                                            query.id() == replica.partition().query()
                                                    && query.sql().startsWith("regional")))
                    .hasSizeLessThan(2);
            return !rig.hosts(drained);
        });
    }

    @Test
    void stagesLeaveNodesThatAreHotFromIngestBeforeThoseAreOverloaded() {
        Site hot = rig.catalog().topology().siteOf(rig.serving(EUROPE).getFirst());
        hot.nodes().forEach(node -> rig.machine(node.id()).load = 0.62);
        rig.workNanos = (partition, _) -> partition.equals(EUROPE) ? 100_000_000 : 1_000_000;
        rig.await(
                "a move",
                150,
                () -> rig.serving(EUROPE).stream().noneMatch(node -> node.name().startsWith(hot.name())));
    }

    @Test
    void theFirstPlacementKeepsOffASiteWithSeveralTrios() {
        Topology even = Maps.topology(15, 6, 6);
        Site site = even.siteOf(Rig.formed(1, even).serving(EUROPE).getFirst());
        List<NodeId> second = site.nodes().stream().skip(3).map(Node::id).toList();
        var skewed = Rig.formed(1, even.with(Trios.form(site, List.of(List.of(), second), even)));
        assertThat(skewed.serving(EUROPE))
                .hasSize(2)
                .noneMatch(node -> node.name().startsWith(site.name()));
    }
}
