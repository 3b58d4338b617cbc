package dev.braid.client;

import java.util.function.BooleanSupplier;

/**
 * Ends a virtual thread's request, by an interrupt, which closes its socket. A socket's own timeouts don't cover writing, and
 * after a cut TCP may not try again for minutes.
 */
final class Deadline implements AutoCloseable {
    /** The answer takes a timeout more, and must come within the longest failover time that a batch can declare. */
    private static final int FIRST_QUESTION_MILLIS = 1000;

    private final Thread requester = Thread.currentThread();
    private final Thread timer;
    private boolean closed;
    private boolean passed;

    /** @param hopeless is asked now and then about a request that has much longer than usual, and ends it early */
    Deadline(int millis, BooleanSupplier hopeless) {
        long endNanos = System.nanoTime() + millis * 1_000_000L;
        timer = Thread.startVirtualThread(() -> {
            try {
                Thread.sleep(
                        millis > FIRST_QUESTION_MILLIS + Nodes.TIMEOUT_MILLIS ? FIRST_QUESTION_MILLIS : millis + 1);
                while (endNanos - System.nanoTime() > 0 && !hopeless.getAsBoolean())
                    Thread.sleep(Math.clamp((endNanos - System.nanoTime()) / 1_000_000 + 1, 0, Nodes.TIMEOUT_MILLIS));
                pass();
            } catch (InterruptedException _) {
                // The request has ended.
            }
        });
    }

    private synchronized void pass() {
        if (closed) return;
        passed = true;
        requester.interrupt();
    }

    synchronized boolean hasPassed() {
        return passed;
    }

    @Override
    public synchronized void close() {
        closed = true;
        timer.interrupt();
        if (passed) Thread.interrupted();
    }
}
