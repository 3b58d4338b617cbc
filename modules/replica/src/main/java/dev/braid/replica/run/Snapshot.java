package dev.braid.replica.run;

import java.util.List;

/** A runner's state before {@code window}, in parts that have different keys. With none, it is the empty state. */
public record Snapshot(long window, List<byte[]> parts) {
    static Snapshot empty(long window) {
        return new Snapshot(window, List.of());
    }

    boolean isEmpty() {
        return parts.isEmpty();
    }
}
