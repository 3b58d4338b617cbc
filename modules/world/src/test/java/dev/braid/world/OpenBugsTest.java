package dev.braid.world;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.platform.Loop.Priority;
import dev.braid.platform.RunQueue;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each test asserts the right behaviour, and is reported once it passes. */
class OpenBugsTest {
    private static final long HOUR_NANOS = 3_600_000_000_000L;

    @Test
    @ExpectedToFail("A call that never returns keeps its thread, and a priority has two for each core")
    void functionsThatNeverReturnDoNotStopTheNodesOtherQueries() {
        var queue = new RunQueue<String>(1, 0);
        for (int hour = 0; hour < 2; hour++) {
            queue.add(Priority.QUERY, "a call that never returns");
            assertThat(queue.next(hour * HOUR_NANOS)).isNotNull();
        }
        queue.add(Priority.QUERY, "a sound query");
        assertThat(queue.next(2 * HOUR_NANOS)).as("the sound query's turn").isNotNull();
    }
}
