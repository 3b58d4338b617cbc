package dev.braid.node.shell;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CallMarksTest {
    @TempDir
    Path data;

    @Test
    void theVersionThatWasInAFunctionAtThreeDeathsInARowIsBlamed() {
        dieDuring("1-bystander", "2-crasher");
        dieDuring("2-crasher");
        dieDuring("1-bystander", "2-crasher");
        assertThat(new CallMarks(data).blame().version()).isEqualTo("2-crasher");
    }

    @Test
    void aDeathOutsideItsCallsOrAnOrderlyEndClearsAVersion() {
        for (int round = 0; round < 2; round++) {
            dieDuring("1-busy");
            dieDuring("1-busy");
            CallMarks third = dieDuring("1-busy");
            if (round == 0) third.mark(List.of());
            else {
                third.close();
                third.mark(List.of("1-busy"));
            }
        }
        dieDuring("1-busy");
        assertThat(new CallMarks(data).blame()).isNull();
    }

    private CallMarks dieDuring(String... versions) {
        var marks = new CallMarks(data);
        assertThat(marks.blame()).isNull();
        marks.mark(List.of(versions));
        return marks;
    }
}
