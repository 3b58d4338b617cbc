package dev.braid.node.shell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.replica.SuspectFunction;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CallMarksTest {
    @TempDir
    Path data;

    @Test
    void theFunctionThatWasBeingCalledAtThreeDeathsInARowIsSuspected() {
        dieDuring("F.bystander", "F.crasher");
        dieDuring("F.crasher");
        dieDuring("F.bystander", "F.crasher");
        assertThat(new CallMarks(data).suspects()).containsExactly(new SuspectFunction("F.crasher", 3));
    }

    @Test
    void functionsThatCrashByTurnsAreAllSuspectedInTheEnd() {
        for (int round = 0; round < 3; round++) {
            new CallMarks(data).mark(List.of("F.one"));
            new CallMarks(data).mark(List.of("F.other"));
        }
        new CallMarks(data).mark(List.of("F.other"));
        assertThat(new CallMarks(data).suspects())
                .containsExactly(new SuspectFunction("F.one", 3), new SuspectFunction("F.other", 4));
    }

    @Test
    void aDeathOutsideItsCallsOrAnOrderlyEndClearsAFunction() {
        for (int round = 0; round < 2; round++) {
            dieDuring("F.busy");
            dieDuring("F.busy");
            CallMarks third = dieDuring("F.busy");
            if (round == 0) third.mark(List.of());
            else {
                third.close();
                third.mark(List.of("F.busy"));
            }
        }
        dieDuring("F.busy");
        assertThat(new CallMarks(data).suspects()).isEmpty();
    }

    private CallMarks dieDuring(String... functions) {
        var marks = new CallMarks(data);
        assertThat(marks.suspects()).isEmpty();
        marks.mark(List.of(functions));
        return marks;
    }
}
