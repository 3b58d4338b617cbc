package dev.braid.results;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.replica.Failure;
import dev.braid.replica.Replicas;
import dev.braid.replica.Suspects;
import dev.braid.world.Machine;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** The bystander is at work whenever it may run, and the culprit ends the node as soon as it does. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aQueryThatKeepsEndingItsNodeIsStoppedAndNoBystanderIs(boolean culpritIsOlder) {
        rig.start(3).run(3);
        Query older = rig.create("older", ToyQuery.plan(3, 1), Rig.FIRST + 8),
                newer = rig.create("newer", ToyQuery.plan(3, 1), Rig.FIRST + 8);
        Query culprit = culpritIsOlder ? older : newer, bystander = culpritIsOlder ? newer : older;
        rig.run(10);
        Machine machine = rig.world.machine("a1-1");
        var notes = new ByteArrayOutputStream();
        int deaths = 0;
        for (int second = 0; second < 200; second++, rig.run(1)) {
            if (failureOf(culprit) != null) continue;
            notes.writeBytes(
                    Suspects.noteOf(failureOf(bystander) == null ? List.of(culprit, bystander) : List.of(culprit)));
            deaths++;
            machine.kill();
            Map<String, byte[]> files = machine.disk().copy();
            files.put(Suspects.FILE, notes.toByteArray());
            machine.disk().restore(files);
            machine.start();
        }

        assertThat(deaths).isEqualTo(3);
        assertThat(failureOf(culprit).kind()).isEqualTo(Failure.Kind.BROKEN);
        assertThat(failureOf(bystander)).isNull();
    }

    private Failure failureOf(Query query) {
        return rig.on("a1-1").replicas().reports().stream()
                .filter(report -> report.partition().query() == query.id() && report.failure() != null)
                .map(Replicas.Report::failure)
                .findFirst()
                .orElse(null);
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
