package dev.braid.gateway.inlet;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The connections that have left one loop, and have yet to be read by the next. Any thread may call it. */
public final class MovingConnections {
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
}
