package dev.braid.world;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.platform.Loop.Priority;
import dev.braid.platform.RunQueue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RunQueueTest {
    private static final long MILLI = 1_000_000;
    private static final long HOUR_NANOS = 3_600_000_000_000L;

    private final RunQueue<String> queue = new RunQueue<>(1, 0);

    @Test
    void tasksRunByPriorityAndThenInOrder() {
        queue.add(Priority.BACKGROUND, "replay");
        queue.add(Priority.QUERY, "first");
        queue.add(Priority.QUERY, "second");
        queue.add(Priority.PROTECTED_QUERY, "anomalies");
        queue.add(Priority.INGEST, "parse");
        var order = new ArrayList<String>();
        for (RunQueue.Running<String> turn; (turn = queue.next(0)) != null; queue.finished(turn, 0)) {
            assertThat(queue.next(0)).isNull();
            order.add(turn.task());
        }
        assertThat(order).containsExactly("parse", "anomalies", "first", "second", "replay");
    }

    @Test
    void aTaskNeverWaitsForALessUrgentOneWhichStepsAside() {
        queue.add(Priority.QUERY, "costly");
        queue.next(0);
        assertThat(queue.isOutranked(Priority.QUERY, 0)).isFalse();
        queue.add(Priority.PROTECTED_QUERY, "anomalies");
        assertThat(queue.next(0).task()).isEqualTo("anomalies");
        assertThat(queue.isOutranked(Priority.QUERY, 0)).isTrue();
    }

    @Test
    void aLongTaskHoldsUpItsEqualsOnlyForAQuantum() {
        queue.add(Priority.QUERY, "costly");
        queue.add(Priority.QUERY, "cheap");
        queue.next(0);
        assertThat(queue.next(RunQueue.QUANTUM_NANOS - 1)).isNull();
        assertThat(queue.next(RunQueue.QUANTUM_NANOS).task()).isEqualTo("cheap");
    }

    @Test
    void functionsThatNeverReturnDoNotStopTheNodesOtherQueries() {
        for (int hour = 0; hour < 2; hour++) {
            queue.add(Priority.QUERY, "a call that never returns");
            assertThat(queue.next(hour * HOUR_NANOS)).isNotNull();
        }
        queue.add(Priority.QUERY, "a sound query");
        assertThat(queue.next(2 * HOUR_NANOS)).as("the sound query's turn").isNotNull();
    }

    @Test
    void longWorkOutranksOthersOnlyWhileItShowsLife() {
        queue.add(Priority.PROTECTED_QUERY, "long");
        queue.next(0).alive(HOUR_NANOS);
        assertThat(queue.isOutranked(Priority.QUERY, HOUR_NANOS)).isTrue();
        assertThat(queue.isOutranked(Priority.QUERY, 2 * HOUR_NANOS)).isFalse();
    }

    @Test
    void backgroundWorkGetsWhatIsLeftButNeverNothing() {
        assertThat(backgroundShare(0.1)).isBetween(0.7, 0.8);
        assertThat(backgroundShare(0.4)).isBetween(0.4, 0.5);
        assertThat(backgroundShare(1)).isBetween(0.22, 0.28);
    }

    @Test
    void anExportDoesNotQueueBehindCatchUpsNorStarveThem() {
        assertThat(stepsInTenSeconds(Priority.BACKGROUND).get("export"))
                .as("in the background's queue")
                .isNull();
        Map<String, Integer> steps = stepsInTenSeconds(Priority.EXPORT);
        assertThat(steps.get("export")).isBetween(80, 140);
        assertThat(steps.get("catch-up")).isBetween(10, 18);
    }

    /** An export's steps of 10 ms and 200 catch-ups' of 100 ms, on a full machine. Each asks for its next as one ends. */
    private static Map<String, Integer> stepsInTenSeconds(Priority export) {
        var queue = new RunQueue<String>(1, 0);
        queue.measured(1, 0);
        for (int i = 0; i < 200; i++) queue.add(Priority.BACKGROUND, "catch-up");
        queue.add(export, "export");
        var steps = new HashMap<String, Integer>();
        for (long now = 0; now < 10_000 * MILLI; now += MILLI) {
            RunQueue.Running<String> turn = queue.next(now);
            if (turn == null) continue;
            long nanos = (turn.task().equals("export") ? 10 : 100) * MILLI;
            now += nanos;
            queue.finished(turn, nanos);
            queue.add(turn.priority(), turn.task());
            steps.merge(turn.task(), 1, Integer::sum);
        }
        return steps;
    }

    /** Runs tasks of 10 ms for ten seconds, beside other work, and returns their share of the last second. */
    private static double backgroundShare(double otherLoad) {
        var queue = new RunQueue<String>(1, 0);
        for (int i = 0; i < 1000; i++) queue.add(Priority.BACKGROUND, "replay");
        double share = 0;
        for (long second = 0; second < 10; second++) {
            share = 0;
            for (long millis = 1000 * second; millis < 1000 * (second + 1); millis += 10) {
                RunQueue.Running<String> turn = queue.next(millis * MILLI);
                if (turn == null) continue;
                queue.finished(turn, 10 * MILLI);
                share += 0.01;
            }
            queue.measured(Math.min(1, otherLoad + share), 1000 * (second + 1) * MILLI);
        }
        return share;
    }
}
