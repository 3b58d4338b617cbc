package dev.braid.results;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.wire.Windows;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Windows stay on time when both replicas of a stage die. */
class StandInDeadlineTest {
    private final Rig rig = new Rig(1);

    @Test
    @ExpectedToFail("It replays the history one window after another, and only a warm third replica would not")
    void aStandInMeetsTheDeadlineForAStageThatTakesSomeWork() {
        rig.start(60).run(80.3);
        rig.consoles.removeIf(console -> console.node.equals("a1-1"));
        for (String mate : List.of("a1-2", "a2-2")) rig.world.machine(mate).extraWorkNanos = 20_000_000;
        for (String node : List.of("a1-1", "a2-1")) rig.world.machine(node).pause();
        rig.run(15);
        assertThat(rig.worstDelayFrom(Rig.FIRST + 3)).isLessThan(Windows.DEADLINE_MILLIS);
    }
}
