package dev.braid.replica.resources;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Priority;
import dev.braid.replica.flow.QueryCode;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadShedderTest {
    private final TestLoop loop = new TestLoop();
    private final LoadShedder shedder = new LoadShedder(loop);
    private final List<QueryCode> running = List.of(
            TestLoop.code(1, Priority.PROTECTED),
            TestLoop.code(2, Priority.LOW),
            TestLoop.code(3, Priority.NORMAL),
            TestLoop.code(4, Priority.NORMAL),
            TestLoop.code(5, Priority.NORMAL));

    @Test
    void theLeastImportantPauseFirstAndResumeLast() {
        run(2, 1.0, 900);
        assertThat(paused()).containsExactlyInAnyOrder(2L, 5L);
        run(10, 1.0, 900);
        assertThat(paused()).containsExactlyInAnyOrder(2L, 3L, 4L, 5L);
        run(5, 0.3, 50);
        assertThat(paused()).containsExactlyInAnyOrder(2L, 4L, 5L);
        run(10, 0.3, 50);
        assertThat(paused()).isEmpty();
    }

    @Test
    void aMachineThatOtherProgramsKeepBusyPausesNothingUnlessWorkIsSlow() {
        run(20, 1.0, 100);
        run(1, 1.0, 900);
        run(20, 0.5, 900);
        assertThat(paused()).isEmpty();
        run(2, 1.0, 900);
        run(60, 1.0, 100);
        assertThat(paused()).isEmpty();
    }

    private void run(int seconds, double load, long slowestMillis) {
        loop.load = load;
        for (int second = 0; second < seconds; second++) {
            var nanos = new HashMap<Long, Long>();
            for (QueryCode code : running)
                if (!shedder.paused().contains(code)) nanos.put(code.query().id(), 100_000_000L);
            shedder.review(new WorkMeter.Sample(nanos, slowestMillis * 1_000_000), 0, running);
        }
    }

    private List<Long> paused() {
        return shedder.paused().stream().map(code -> code.query().id()).toList();
    }
}
