package dev.braid.ingest.store;

import java.util.ArrayDeque;
import java.util.Objects;

/** Keeps the newest batches' bytes in their entries, since the site stages and the peers are about to ask for them. */
final class ContentCache {
    private static final int MOST_BYTES = 16 << 20;

    private final ArrayDeque<Entry> entries = new ArrayDeque<>();
    private long bytes;

    void add(Entry entry, byte[] content) {
        entry.cached = content;
        entries.add(entry);
        bytes += content.length;
        while (bytes > MOST_BYTES) evictOldest();
    }

    void evictBefore(long window) {
        while (!entries.isEmpty() && entries.peek().label().lastWindow() < window) evictOldest();
    }

    private void evictOldest() {
        Entry entry = entries.remove();
        bytes -= Objects.requireNonNull(entry.cached).length;
        entry.cached = null;
    }
}
