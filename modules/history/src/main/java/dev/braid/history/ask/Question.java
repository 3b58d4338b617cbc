package dev.braid.history.ask;

import dev.braid.history.job.Answer;
import dev.braid.history.job.Engine;
import dev.braid.history.job.Unanswered;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A question that is under way. Any thread may use it. */
public final class Question {
    /** It fails only with {@link Unanswered}. */
    public final CompletableFuture<Answer> answer = new CompletableFuture<>();

    private @Nullable Engine engine;

    /** Does nothing once it is answered. */
    public void cancel() {
        var cause = new Unanswered(Unanswered.Cause.CANCELLED, "the question was cancelled");
        if (!answer.completeExceptionally(cause)) return;
        synchronized (this) {
            if (engine != null) engine.kill(cause);
        }
    }

    synchronized void runsOn(@Nullable Engine busy) {
        engine = busy;
    }

    void stopIfCancelled() {
        if (answer.isDone()) throw new Unanswered(Unanswered.Cause.CANCELLED, "the question was cancelled");
    }
}
