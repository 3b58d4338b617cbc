package dev.braid.overlay.packet;

/** What a chunk yields to. The lanes are served in this order. */
public enum Lane {
    /** Control, messages and small frames, which are never paced. */
    URGENT,
    /** Large messages, and large frames that a receiver waits for. */
    BULK,
    /** What another sender should deliver too. It goes as bulk on a clear link, and as catch-up on a congested one. */
    SPARE,
    /** Tables and snapshots that somebody waits for. They go at a rate of their own, which keeps the queue short. */
    FETCH,
    /** Snapshots, and frames that the receiver's twin has passed. */
    CATCH_UP
}
