package dev.braid.control.messaging;

import dev.braid.platform.Loop;

/**
 * Says whose catalog a node with an empty disk may take. A mate that was started on another cluster's data finds nobody to vouch for it.
 * Nor does a lone survivor, so such a catalog will do once no other has been heard of for a while.
 */
final class ClusterChoice {
    private static final long PATIENCE_NANOS = Seconds.nanos(4);

    private final Loop loop;
    private long candidate;
    private long unrivalledSinceNanos;

    ClusterChoice(Loop loop) {
        this.loop = loop;
    }

    boolean admits(long clusterId, boolean isVouchedFor) {
        if (clusterId != candidate) unrivalledSinceNanos = loop.nanos();
        candidate = clusterId;
        return isVouchedFor || loop.nanos() - unrivalledSinceNanos >= PATIENCE_NANOS;
    }
}
