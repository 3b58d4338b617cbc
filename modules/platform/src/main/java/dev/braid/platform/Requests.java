package dev.braid.platform;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's requests that await an answer from another node. It numbers them, sends them again, and gives them up.
 *
 * @param <T> what the caller needs to handle an answer
 */
public final class Requests<T> {
    /** A timer that is later than this ran after a stall, and the answer may be waiting in the socket. */
    private static final long STALL_NANOS = 200_000_000;

    private final Loop loop;
    private final Map<Long, Open> open = new HashMap<>();

    public Requests(Loop loop) {
        this.loop = loop;
    }

    /**
     * Calls {@code send} with the request's id up to {@code tries} times, and waits {@code waitNanos} after each. If
     * {@link #finish} hasn't been called by then, it runs {@code unanswered}.
     */
    public void start(T handler, int tries, long waitNanos, LongConsumer send, Runnable unanswered) {
        var request = new Open(handler, tries, waitNanos, send, unanswered);
        open.put(request.id, request);
        request.step();
    }

    /** The handler of a request, if it is still open. */
    public @Nullable T peek(long id) {
        Open request = open.get(id);
        return request == null ? null : request.handler;
    }

    /** Closes a request that has been answered, and gives its handler if it was still open. */
    public @Nullable T finish(long id) {
        Open request = open.remove(id);
        if (request == null) return null;
        if (request.timer != null) request.timer.cancel();
        return request.handler;
    }

    public int size() {
        return open.size();
    }

    private final class Open {
        final long id = loop.random().nextLong();
        final T handler;
        final long waitNanos;
        final LongConsumer send;
        final Runnable unanswered;
        int triesLeft;
        Loop.@Nullable Timer timer;

        Open(T handler, int tries, long waitNanos, LongConsumer send, Runnable unanswered) {
            this.handler = handler;
            this.waitNanos = waitNanos;
            this.send = send;
            this.unanswered = unanswered;
            triesLeft = tries;
        }

        void step() {
            if (triesLeft-- == 0) {
                open.remove(id);
                unanswered.run();
                return;
            }
            long dueNanos = loop.nanos() + waitNanos;
            timer = loop.schedule(waitNanos, () -> {
                if (loop.nanos() - dueNanos > STALL_NANOS) timer = loop.schedule(STALL_NANOS, this::step);
                else step();
            });
            send.accept(id);
        }
    }
}
