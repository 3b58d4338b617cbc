package dev.braid.client;

import java.io.IOException;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Opens a {@link SharedConnection} to each node that takes many small batches. No batch waits for that: until one is open,
 * and wherever none can be, each batch is a request of its own.
 */
final class SharedConnections {
    /** A larger batch would hold up the other sources' on a narrow link, and gains little. */
    static final int MOST_BYTES = 32 << 10;

    /** Four probes' worth. */
    private static final int BATCHES_A_SECOND = 16;

    private static final long SECOND_NANOS = 1_000_000_000L, RETRY_NANOS = 30 * SECOND_NANOS;

    interface Opener {
        WebSocketClient open(URI node) throws IOException;
    }

    private static final class Way {
        @Nullable
        SharedConnection connection;

        long countingSinceNanos = System.nanoTime();
        int batches;
    }

    private final Opener opener;
    private final Map<URI, Way> ways = new HashMap<>();

    SharedConnections(Opener opener) {
        this.opener = opener;
    }

    synchronized @Nullable SharedConnection to(URI node) {
        Way way = ways.get(node);
        return way != null && way.connection != null && way.connection.isOpen() ? way.connection : null;
    }

    /** Counts a small batch that the node has saved by a request of its own. */
    synchronized void savedApart(URI node) {
        Way way = ways.computeIfAbsent(node, _ -> new Way());
        long now = System.nanoTime();
        if (to(node) != null || now - way.countingSinceNanos < 0) return;
        if (now - way.countingSinceNanos > SECOND_NANOS) {
            way.countingSinceNanos = now;
            way.batches = 0;
        }
        if (++way.batches < BATCHES_A_SECOND) return;
        way.countingSinceNanos = now + RETRY_NANOS;
        way.batches = 0;
        Thread.startVirtualThread(() -> open(node, way));
    }

    private void open(URI node, Way way) {
        try {
            SharedConnection opened = SharedConnection.over(opener.open(node));
            synchronized (this) {
                way.connection = opened;
                way.countingSinceNanos = System.nanoTime();
            }
        } catch (IOException _) {
            // A proxy may pass on no WebSocket. The requests that go on meanwhile report any real trouble.
        }
    }
}
