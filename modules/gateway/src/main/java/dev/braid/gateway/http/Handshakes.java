package dev.braid.gateway.http;

import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Runs the costly steps of TLS handshakes, and knows how long that keeps new connections from sending. Such time is no source's silence.
 * Any thread may use it.
 */
final class Handshakes {
    /** After a step, a client has so long for its next, or for its request. One that stalls then counts no more. */
    static final long REPLY_NANOS = 500_000_000;

    private record Delay(long nanos, long endedNanos) {}

    private final Executor thread;
    private final LongSupplier clock;

    /** When each step under way would have begun, if its connection's waits had been one. */
    private final PriorityQueue<Long> waitingSince = new PriorityQueue<>((one, other) -> Long.signum(one - other));

    /** Of the steps that have lately ended, those that no later one exceeds. */
    private final ArrayDeque<Delay> delays = new ArrayDeque<>();

    Handshakes(Executor thread, LongSupplier clock) {
        this.thread = thread;
        this.clock = clock;
    }

    /** A handshake has several steps, and each waits its turn. */
    Executor forConnection() {
        long[] waitedNanos = {0};
        return step -> {
            long sinceNanos = begin(waitedNanos);
            thread.execute(() -> {
                try {
                    step.run();
                } finally {
                    end(sinceNanos, waitedNanos);
                }
            });
        };
    }

    /** Requests that were sent after this moment may have been kept back here. */
    synchronized OptionalLong holdsUpSinceNanos() {
        long now = clock.getAsLong();
        forgetOldDelays(now);
        if (delays.isEmpty() && waitingSince.isEmpty()) return OptionalLong.empty();
        long longestNanos = delays.isEmpty() ? 0 : delays.getFirst().nanos;
        return OptionalLong.of(now - Math.max(longestNanos, waitingSince.isEmpty() ? 0 : now - waitingSince.peek()));
    }

    private synchronized long begin(long[] waitedNanos) {
        long sinceNanos = clock.getAsLong() - waitedNanos[0];
        waitingSince.add(sinceNanos);
        return sinceNanos;
    }

    private synchronized void end(long sinceNanos, long[] waitedNanos) {
        long now = clock.getAsLong();
        waitingSince.remove(sinceNanos);
        waitedNanos[0] = now - sinceNanos;
        forgetOldDelays(now);
        while (!delays.isEmpty() && delays.getLast().nanos <= waitedNanos[0]) delays.removeLast();
        delays.add(new Delay(waitedNanos[0], now));
    }

    private void forgetOldDelays(long now) {
        while (!delays.isEmpty() && now - delays.getFirst().endedNanos > REPLY_NANOS) delays.removeFirst();
    }
}
