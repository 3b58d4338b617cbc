package dev.braid.results;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Partition;
import dev.braid.world.CappedLink;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A joiner's snapshot is long in coming, and some of its input crosses oceans that have queued once, a while ago. */
class SlowSnapshotTest {
    private static final List<String> DONORS = List.of("a1-1", "a2-1");

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void newSlicesAreLevelSoonAfterTheirSnapshots(long seed) {
        join(seed, Map.of("a1-3", slice(0, 2), "a2-3", slice(1, 2)));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void andSoIsAReplacement(long seed) {
        join(seed, Map.of("a2-3", slice(0, 1)));
    }

    @Test
    void aNewSliceWhoseDonorDiesTakesTheOthersStateAndReplaysNothing() {
        var rig = new Rig(1);
        rig.knobs.values().forEach(knobs -> knobs.stateBytes = 30 << 20);
        rig.world
                .network()
                .change(
                        machine -> DONORS.contains(machine.name()),
                        machine -> machine.name().equals("a2-3"),
                        path -> path.delayNanos = 140_000_000);
        rig.start(60).run(70);
        rig.place(slice(0, 2), "a2-3", false);
        rig.publish();
        rig.run(3);
        assertThat(rig.knobs.get("a2-3").restores).isZero();
        rig.world.machine("a2-1").kill();
        rig.run(40);
        assertThat(rig.knobs.get("a2-3").freshStarts).isZero();
        assertThat(rig.report("a2-3", slice(0, 2)).caughtUp()).isTrue();
    }

    private void join(long seed, Map<String, Partition> joiners) {
        var rig = new Rig(seed);
        rig.knobs.values().forEach(knobs -> {
            knobs.stateBytes = 30 << 20;
            knobs.frameBytes = 40_000;
        });
        Predicate<Machine> joining = machine -> joiners.containsKey(machine.name());
        rig.world
                .network()
                .change(machine -> DONORS.contains(machine.name()), joining, path -> path.delayNanos = 140_000_000);
        rig.start(60).run(62);
        var cable = new CappedLink(0.5, Duration.ofMillis(250));
        rig.world.network().change(Rig.in("a").negate(), Rig.in("a"), path -> path.bottleneck = cable);
        rig.run(2);
        rig.world.network().change(path -> path.bottleneck = null);
        rig.run(20);

        long from = rig.now();
        new TreeMap<>(joiners).forEach((node, partition) -> rig.place(partition, node, false));
        rig.publish();
        rig.world.runUntil(
                () -> joiners.keySet().stream().allMatch(node -> rig.knobs.get(node).restores > 0),
                Duration.ofSeconds(30));
        assertThat(rig.now() - from).as("seconds for the snapshots").isBetween(7L, 20L);
        rig.run(4);
        joiners.forEach((node, partition) -> {
            assertThat(rig.report(node, partition).caughtUp()).as(node).isTrue();
            assertThat(rig.knobs.get(node).restores).isOne();
            assertThat(rig.knobs.get(node).freshStarts).isZero();
        });
        assertThat(rig.worstDelayFrom(from)).isLessThan(1000);
    }

    private static Partition slice(int slice, int slices) {
        return new Partition(1, ToyQuery.REGION_STAGE, "a", slice, slices);
    }
}
