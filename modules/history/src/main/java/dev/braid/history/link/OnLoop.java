package dev.braid.history.link;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** Waits for something that only the loop may do. */
public final class OnLoop {
    private static final long WAIT_SECONDS = 15;

    /** The loop is busy, which says nothing about what was asked. */
    public static final class BusyException extends IOException {
        private static final long serialVersionUID = 1;

        public BusyException() {
            super("the node gave no reply in " + WAIT_SECONDS + " s");
        }
    }

    private OnLoop() {}

    public static <T> T await(Executor loop, Consumer<CompletableFuture<T>> task)
            throws IOException, InterruptedException {
        var reply = new CompletableFuture<T>();
        loop.execute(() -> task.accept(reply));
        return await(reply);
    }

    public static <T> T await(CompletableFuture<T> reply) throws IOException, InterruptedException {
        try {
            return reply.get(WAIT_SECONDS, TimeUnit.SECONDS);
        } catch (ExecutionException e) {
            throw new IOException(e.getCause());
        } catch (TimeoutException _) {
            throw new BusyException();
        }
    }
}
