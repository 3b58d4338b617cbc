package dev.braid.replica.resources;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Priority;
import dev.braid.replica.flow.QueryCode;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadShedderTest {
    private final TestLoop loop = new TestLoop();
    private final LoadShedder shedder = new LoadShedder(loop);
    private List<QueryCode> running = List.of(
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

    @Test
    void aColdStartOnFullCoresIsSoonForgotten() {
        haveManyQueries();
        for (int bout = 0; bout < 5; bout++) {
            run(7, 1.0, 900);
            run(4, 1.0, 100);
        }
        assertThat(paused()).hasSizeGreaterThan(50);
        run(6, 1.0, 100);
        assertThat(paused()).isEmpty();
    }

    @Test
    void queriesWhoseReturnBringsTheOverloadBackAreSeldomTried() {
        haveManyQueries();
        run(60, 0.3, 50);
        int slowSeconds = 0;
        for (int second = 0; second < 1200; second++) {
            boolean fit = paused().size() >= 80;
            run(1, fit ? 0.8 : 1.0, fit ? 100 : 900);
            if (!fit && second >= 600) slowSeconds++;
        }
        assertThat(slowSeconds).isBetween(1, 15);
        run(240, 0.8, 100);
        assertThat(paused()).isEmpty();
    }

    @Test
    void queriesThatAreASmallPartOfAColdNodesWorkGoOn() {
        loop.ownCpuNanos = 4_000_000_000L;
        run(60, 1.0, 900);
        assertThat(paused()).isEmpty();
    }

    @Test
    void queriesComeBackThoughSomethingElseKeepsTheNodeSlow() {
        run(10, 1.0, 900);
        assertThat(paused()).hasSize(4);
        loop.ownCpuNanos = 4_000_000_000L;
        run(40, 1.0, 900);
        assertThat(paused()).isEmpty();
    }

    private void haveManyQueries() {
        running = IntStream.range(0, 100)
                .mapToObj(id -> TestLoop.code(id, Priority.NORMAL))
                .toList();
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
