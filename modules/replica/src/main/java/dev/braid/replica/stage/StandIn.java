package dev.braid.replica.stage;

import dev.braid.platform.Loop;
import dev.braid.replica.recovery.TwinStatus;

/** The terms of a replica that consumers have called, because those in the catalog are silent. */
final class StandIn {
    /** How often one that has not started looks at its twins. A site mate that is well has answered by then. */
    static final long REVIEW_NANOS = 50_000_000;

    private static final long CALL_NANOS = 5_000_000_000L;

    /** A replica that is merely starved must not be given a rival, whose replay would starve the machines further. */
    private static final long SILENCE_NANOS = 600_000_000;

    /** If this node is as slow as this, others' silence proves nothing. */
    private static final long STALL_NANOS = 300_000_000;

    private final Loop loop;
    private long calledNanos;
    private long askedNanos;
    private long silentSinceNanos;
    private boolean started;

    StandIn(Loop loop) {
        this.loop = loop;
        calledNanos = askedNanos = silentSinceNanos = loop.nanos();
    }

    void renew() {
        calledNanos = loop.nanos();
    }

    boolean isCalled() {
        return loop.nanos() - calledNanos < CALL_NANOS;
    }

    /** Whether its site mate would have answered by now, if that were well. */
    boolean mayPrepare() {
        return started || askedNanos - silentSinceNanos >= REVIEW_NANOS;
    }

    boolean hasStarted() {
        return started;
    }

    /** It takes no consumer's word, since that one may be the one that is cut off. */
    void observe(TwinStatus twins) {
        long now = loop.nanos();
        if (!twins.answering().isEmpty() || now - askedNanos > STALL_NANOS) silentSinceNanos = now;
        askedNanos = now;
        started |= now - silentSinceNanos >= SILENCE_NANOS;
    }
}
