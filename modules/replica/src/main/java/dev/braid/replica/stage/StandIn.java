package dev.braid.replica.stage;

import dev.braid.cluster.NodeId;
import dev.braid.platform.Loop;
import dev.braid.replica.recovery.TwinStatus;
import java.util.Collections;
import java.util.List;

/** The terms of a replica that consumers have called, because those in the catalog are silent. */
final class StandIn {
    /** How often one that has not started looks at its twins. A site mate that is well has answered by then. */
    static final long REVIEW_NANOS = 25_000_000;

    /** The trios keep no older frames. */
    static final int MOST_WINDOWS_FOR_A_TABLE = 300;

    private static final long CALL_NANOS = 5_000_000_000L;

    /** A replica that is merely starved must not be given a rival, whose replay would starve the machines further. */
    private static final long SILENCE_NANOS = 700_000_000;

    /** If this node is as slow as this, others' silence proves nothing. */
    private static final long STALL_NANOS = 300_000_000;

    /** A round trip to far input, and the way to far consoles. */
    private static final long TRAVEL_NANOS = 700_000_000;

    private final Loop loop;

    private List<NodeId> silent;
    private long calledNanos;
    private long askedNanos;
    private long silentSinceNanos;
    private boolean started;

    StandIn(Loop loop, List<NodeId> silent) {
        this.silent = silent;
        this.loop = loop;

        calledNanos = askedNanos = silentSinceNanos = loop.nanos();
    }

    /** A consumer that may read fewer of the replicas is in greater need. */
    void renew(List<NodeId> named) {
        if (named.size() <= silent.size()) silent = named;
        calledNanos = loop.nanos();
    }

    boolean isFor(NodeId replica) {
        return silent.contains(replica);
    }

    boolean isCalled() {
        return loop.nanos() - calledNanos < CALL_NANOS;
    }

    /** Whether its site mate would have answered by now, if that were well. */
    boolean mayPrepare() {
        return started || askedNanos - silentSinceNanos >= REVIEW_NANOS;
    }

    /** A replay that would end too late for the deadline doesn't wait for the twins. An answer from one still ends it. */
    boolean holdsBack(long replayNanos, long nanosToDeadline) {
        return !started && replayNanos + TRAVEL_NANOS < nanosToDeadline;
    }

    boolean hasStarted() {
        return started;
    }

    /** It takes no consumer's word, since that one may be the one that is cut off. */
    void observe(TwinStatus twins) {
        long now = loop.nanos();
        if (!Collections.disjoint(twins.answering(), silent) || now - askedNanos > STALL_NANOS) silentSinceNanos = now;
        askedNanos = now;
        started |= now - silentSinceNanos >= SILENCE_NANOS;
    }
}
