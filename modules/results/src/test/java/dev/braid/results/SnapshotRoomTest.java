package dev.braid.results;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Partition;
import dev.braid.replica.Replicas;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A snapshot of 3 MiB is cheaper than a replay, but a heap of 4 MiB has no room for it. */
class SnapshotRoomTest {
    private static final Partition REGION = new Partition(1, ToyQuery.REGION_STAGE, "a", 0, 1);
    private static final long SMALL_HEAP = 4 << 20;

    private final Rig rig = new Rig(1);

    @Test
    void aDonorWithNoRoomLetsTheJoinerReplay() {
        start(SMALL_HEAP);
        assertThat(join(384 << 20)).isZero();
    }

    @Test
    void soDoesAJoinerWithNoRoom() {
        start(384 << 20);
        assertThat(join(SMALL_HEAP)).isZero();
    }

    @Test
    void theRoomOfOneSnapshotServesManyInTurn() {
        start(6 << 20);
        for (int turn = 0; turn < 3; turn++) {
            assertThat(join(10 << 20)).isOne();
            rig.replicas.removeIf(replica -> replica.node().name().equals("a2-3"));
            rig.publish();
            rig.run(9);
        }
    }

    private void start(long heapBytes) {
        rig.heapBytes = heapBytes;
        rig.knobs.forEach((node, knobs) -> {
            knobs.stateBytes = 3 << 20;
            if (node.startsWith("a")) knobs.frameBytes = 60_000;
        });
        rig.start(60).run(62);
    }

    /** Returns how many snapshots it took. */
    private long join(long heapBytes) {
        ToyQuery.Knobs joiner = rig.knobs.get("a2-3");
        if (rig.heapBytes != heapBytes) {
            rig.heapBytes = heapBytes;
            rig.world.machine("a2-3").kill();
            rig.world.machine("a2-3").start();
            rig.run(3);
        }
        joiner.restores = 0;
        rig.place(REGION, "a2-3", false);
        rig.publish();
        assertThat(rig.world.runUntil(
                        () -> rig.report("a2-3", REGION) instanceof Replicas.Report report && report.caughtUp(),
                        Duration.ofSeconds(40)))
                .isTrue();
        rig.assertCurrent();
        return joiner.restores;
    }
}
