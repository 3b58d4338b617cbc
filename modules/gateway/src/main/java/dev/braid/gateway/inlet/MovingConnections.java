package dev.braid.gateway.inlet;

import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** The connections that have left one loop, and have yet to be read by the next. Any thread may call it. */
public final class MovingConnections {
    private volatile OptionalLong newOnesWaitSinceNanos = OptionalLong.empty();
    private volatile Supplier<OptionalLong> handshakesWaitSinceNanos = OptionalLong::empty;
    private final Map<Long, CompletableFuture<Void>> underWay = new ConcurrentHashMap<>();
    private final AtomicLong begun = new AtomicLong();
    private final AtomicLong ended = new AtomicLong();

    /** Returns what ends the move. */
    public Runnable begin() {
        var move = new CompletableFuture<Void>();
        long number = begun.incrementAndGet();
        underWay.put(number, move);
        return () -> {
            ended.incrementAndGet();
            underWay.remove(number);
            move.complete(null);
        };
    }

    long ended() {
        return ended.get();
    }

    CompletableFuture<Void> underWay() {
        return CompletableFuture.allOf(underWay.values().toArray(CompletableFuture<?>[]::new));
    }

    /** Says since when connections may be waiting for their first loop, if any are. */
    public void newOnesWait(OptionalLong sinceNanos) {
        newOnesWaitSinceNanos = sinceNanos;
    }

    /** The same for those that wait for this node's part in their handshakes. */
    public void handshakesWait(Supplier<OptionalLong> sinceNanos) {
        handshakesWaitSinceNanos = sinceNanos;
    }

    OptionalLong newOnesWaitSinceNanos() {
        return LongStream.concat(newOnesWaitSinceNanos.stream(), handshakesWaitSinceNanos.get().stream())
                .reduce((one, other) -> one - other < 0 ? one : other);
    }
}
