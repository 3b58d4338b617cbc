package dev.braid.results;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Partition;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.replica.Failure;
import dev.braid.replica.Replicas;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FullHeapTest {
    private static final Partition REGION = new Partition(1, ToyQuery.REGION_STAGE, "a", 0, 1);

    private final Rig rig = new Rig(1);

    @Test
    void aStageWhoseFramesOverfillTheHeapPausesAndLosesNothing() {
        rig.heapBytes = 4 << 20;
        rig.start(3).run(8);
        String node = regionNode();
        Heap.Room rest = rig.on(node).heap().room(HeapUse.UNCOUNTED);
        rest.set(1L << 30);
        rig.run(3);
        assertThat(isPaused(node)).isFalse();

        rig.knobs.forEach((name, knobs) -> knobs.extraSiteBytes = name.startsWith("a") ? 300_000 : 0);
        assertThat(rig.world.runUntil(() -> isPaused(node), Duration.ofSeconds(5)))
                .isTrue();
        rest.set(0);
        rig.run(15);
        assertThat(rig.report(node, REGION).caughtUp()).isTrue();
        rig.assertCurrent();
    }

    @Test
    void retainedFramesGiveWayAtOnce() {
        rig.knobs.forEach((name, knobs) -> knobs.extraSiteBytes = name.startsWith("a") ? 50_000 : 0);
        rig.start(60).run(30);
        Heap heap = rig.on("a1-1").heap();
        assertThat(heap.heldBytes(HeapUse.RETAINED_FRAMES)).isGreaterThan(1_000_000);
        heap.room(HeapUse.UNCOUNTED).set(heap.bytes() / 2);
        rig.run(0.001);
        assertThat(heap.heldBytes(HeapUse.RETAINED_FRAMES)).isLessThan(300_000);
    }

    private String regionNode() {
        return rig.replicas.stream()
                .filter(replica -> replica.partition().equals(REGION))
                .findFirst()
                .orElseThrow()
                .node()
                .name();
    }

    private boolean isPaused(String node) {
        return rig.report(node, REGION) instanceof Replicas.Report report
                && report.failure() instanceof Failure failure
                && failure.kind() == Failure.Kind.SHORT_OF_MEMORY;
    }
}
