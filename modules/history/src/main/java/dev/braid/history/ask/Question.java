package dev.braid.history.ask;

import dev.braid.history.job.Answer;
import dev.braid.history.job.Effort;
import dev.braid.history.job.Unanswered;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** A question that is under way. Any thread may use it. */
public final class Question {
    /** It fails only with {@link Unanswered}. */
    public final CompletableFuture<Answer> answer = new CompletableFuture<>();

    final Effort effort = new Effort();

    /** Does nothing once it is answered. */
    public void cancel() {
        refuse(Effort.cancelled());
    }

    /** The same, with a reason. */
    public void refuse(Unanswered reason) {
        if (answer.completeExceptionally(reason)) effort.cancel();
    }

    Answer await() throws InterruptedException {
        try {
            return answer.get();
        } catch (ExecutionException _) {
            throw (Unanswered) answer.exceptionNow();
        }
    }

    /** How long this node's engines have worked on it. */
    public long workNanos() {
        return effort.workNanos();
    }

    /** The share of the work that is done, from 0 to 1. It never falls. */
    public double progress() {
        return effort.progress();
    }
}
