package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Replica;
import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.Draft;
import java.util.List;
import java.util.function.ToLongBiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Europe has two sites, and more work than they like, while the rest of the world is idle. */
class CrowdedRegionTest {
    private static final Partition EUROPE = new Partition(1, 1, "europe", 0, 1);

    private final Rig rig = Rig.formed(1, Maps.topology(10, 3, 6));

    private void work(long millis) {
        rig.workNanos = (slice, _) -> Draft.sameZone(slice, EUROPE) ? millis * 1_000_000 / slice.slices() : 5_000_000;
    }

    private void load(String names, double load) {
        for (var machine : rig.world.machines()) if (machine.name().startsWith(names)) machine.load = load;
    }

    private List<Replica> replicas() {
        return rig.catalog().placement().ofZone(1, 1, "europe");
    }

    private static boolean isAtHome(Replica replica) {
        return replica.node().name().startsWith("europe");
    }

    @ParameterizedTest
    @CsvSource({"0.2, 900, 4", "0.7, 300, 1", "0.55, 600, 4"})
    void itsStageStaysAtHomeInNoMoreSlicesThanItHasCoresFor(double load, long workMillis, int slices) {
        load("europe", load);
        work(workMillis);
        rig.run(120);
        assertThat(replicas()).hasSize(2 * slices).allMatch(CrowdedRegionTest::isAtHome);
    }

    @Test
    void oneTwinLeavesNodesThatAreFullButNeverBoth() {
        load("europe", 1);
        work(90);
        rig.run(180);
        assertThat(replicas())
                .hasSize(2)
                .filteredOn(CrowdedRegionTest::isAtHome)
                .hasSize(1);
        load("europe", 0.3);
        rig.await("its return", 400, () -> replicas().stream().allMatch(CrowdedRegionTest::isAtHome));
    }

    @Test
    void theOldTwinsServeUntilEveryNewSliceHasTwo() {
        List<NodeId> old = rig.serving(EUROPE);
        rig.catchUpMillis = _ -> 10_000;
        work(150);
        rig.await("a split to begin", 60, () -> replicas().size() > 2);
        NodeId slow = replicas().stream()
                .map(Replica::node)
                .filter(node -> !old.contains(node))
                .findFirst()
                .orElseThrow();
        rig.catchUpMillis = node -> node.equals(slow) ? 50_000 : 10_000;
        rig.run(45);
        assertThat(rig.serving(EUROPE)).isEqualTo(old);
        rig.await("the split", 15, () -> rig.serving(EUROPE).isEmpty());
    }

    @Test
    void noSplitBeginsOrEndsWhileALaterStageStillNeedsTheOldTwinsFrames() {
        ToLongBiFunction<Partition, NodeId> lateFinals = (slice, _) -> slice.stage() > EUROPE.stage() ? 20 : 0;
        rig.catchUpMillis = _ -> 10_000;
        rig.run(12);
        rig.lagWindows = lateFinals;
        work(150);
        rig.run(45);
        assertThat(replicas()).hasSize(2);
        rig.lagWindows = (_, _) -> 0;
        rig.await("a split to begin", 10, () -> replicas().size() > 2);
        rig.lagWindows = lateFinals;
        rig.run(30);
        assertThat(rig.serving(EUROPE)).hasSize(2);
        rig.lagWindows = (_, _) -> 0;
        rig.await("the split", 10, () -> rig.serving(EUROPE).isEmpty());
    }

    @ParameterizedTest
    @CsvSource({"europe, 0.88, 90, nodes in no trio", "europe1, 1, 5, further trios of europe1"})
    void statusSaysWhichNodesToAddOnlyWhileAQueryIsLate(String full, double load, long workMillis, String advice) {
        load(full, load);
        rig.workNanos = (_, _) -> workMillis * 1_000_000;
        rig.run(30);
        assertThat(rig.get("status").findValuesAsText("code")).isEmpty();
        rig.lagWindows = (slice, _) -> slice.equals(EUROPE) ? 5 : 0;
        rig.run(5);
        assertThat(rig.get("status").findValuesAsText("code")).containsExactly("nodes-full", "stage-behind");
        assertThat(rig.get("status").findValuesAsText("advice").getFirst()).contains(advice);
    }
}
