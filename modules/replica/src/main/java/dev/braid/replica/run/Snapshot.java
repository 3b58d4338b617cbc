package dev.braid.replica.run;

import org.jspecify.annotations.Nullable;

/** A runner's state before {@code window}. With no bytes, it is the empty state. */
public record Snapshot(long window, byte @Nullable [] bytes) {
    static Snapshot empty(long window) {
        return new Snapshot(window, null);
    }
}
