package dev.braid.client;

import java.util.function.BooleanSupplier;

/**
 * Ends a virtual thread's request, by an interrupt, which closes its socket. A socket's own timeouts don't cover writing, and
 * after a cut TCP may not try again for minutes.
 */
final class Deadline implements AutoCloseable {
    private final Thread requester = Thread.currentThread();
    private final Thread timer;
    private boolean closed;
    private boolean passed;

    /** @param hopeless is asked each time that the usual timeout has gone by, and ends the request early */
    Deadline(int millis, BooleanSupplier hopeless) {
        long endNanos = System.nanoTime() + millis * 1_000_000L;
        timer = Thread.startVirtualThread(() -> {
            try {
                do Thread.sleep(Math.clamp((endNanos - System.nanoTime()) / 1_000_000 + 1, 0, Nodes.TIMEOUT_MILLIS));
                while (endNanos - System.nanoTime() > 0 && !hopeless.getAsBoolean());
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
