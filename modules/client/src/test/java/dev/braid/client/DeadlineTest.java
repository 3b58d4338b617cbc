package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The question whether a node has failed takes a whole timeout, and a batch with no hedge declares only 5 s. */
class DeadlineTest {
    @Test
    void noQuestionIsAskedThatWouldOutlastTheDeadline() {
        var asked = new CompletableFuture<Boolean>();
        try (var _ = new Deadline(Nodes.TIMEOUT_MILLIS + 500, () -> asked.complete(true))) {
            TimeUnit.MINUTES.sleep(1);
        } catch (InterruptedException _) {
            asked.complete(false);
        }
        assertThat(asked).isCompletedWithValue(false);
    }
}
