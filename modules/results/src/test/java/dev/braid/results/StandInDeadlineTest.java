package dev.braid.results;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.testing.ExpectedToFail;
import dev.braid.wire.Windows;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Windows stay on time when both replicas of a stage die. */
class StandInDeadlineTest {
    private final Rig rig = new Rig(1);

    @Test
    void aStandInMeetsTheDeadlineForAStageThatTakesSomeWork() {
        freezeBothReplicas(20_000_000);
    }

    @Test
    @ExpectedToFail(because = "One node can't replay that much history before the deadline", with = "less than: 2000L")
    void andForOneThatTakesMuch() {
        freezeBothReplicas(80_000_000);
    }

    private void freezeBothReplicas(long workNanos) {
        rig.start(60).run(80.3);
        rig.consoles.removeIf(console -> console.node.equals("a1-1"));
        for (String mate : List.of("a1-2", "a2-2")) rig.world.machine(mate).extraWorkNanos = workNanos;
        for (String node : List.of("a1-1", "a2-1")) rig.world.machine(node).pause();
        rig.run(15);
        assertThat(rig.worstDelayFrom(Rig.FIRST + 3)).isLessThan(Windows.DEADLINE_MILLIS);
    }

    /** Its callers are an ocean away, and had an answer from the replicas a moment before, since a seal was late. */
    @Test
    void soDoesOneThatIsCalledFromAfarJustAfterALateWindow() {
        rig.start(60);
        rig.replicas.removeIf(replica -> replica.partition().stage() == ToyQuery.FINAL_STAGE
                && replica.node().name().startsWith("a"));
        rig.consoles.removeIf(console -> console.node.startsWith("a"));
        rig.publish();
        rig.run(79.9);
        rig.world.machine("a1-1").extraWorkNanos = rig.world.machine("a2-1").extraWorkNanos = 600_000_000;
        rig.run(1);
        for (String mate : List.of("a1-2", "a2-2")) rig.world.machine(mate).extraWorkNanos = 10_000_000;
        for (String node : List.of("a1-1", "a2-1")) rig.world.machine(node).pause();
        rig.run(15);
        assertThat(rig.worstDelayFrom(Rig.FIRST + 3)).isLessThan(Windows.DEADLINE_MILLIS);
    }
}
