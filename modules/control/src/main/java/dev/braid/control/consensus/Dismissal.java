package dev.braid.control.consensus;

import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;

/** Whether the cluster has gone on without this node. Its own catalog then stays old, so it must answer nothing from it. */
public final class Dismissal {
    /** Inquiries are answered every two seconds while the node is not listed. */
    private static final long DISPLACED_NANOS = Seconds.nanos(10);

    private final Loop loop;
    private final NodeId self;
    private final CatalogStore store;
    private Runnable listener = () -> {};
    private long unlistedInVersion;
    private long displacedUntilNanos = Long.MIN_VALUE;

    public Dismissal(Loop loop, NodeId self, CatalogStore store) {
        this.loop = loop;
        this.self = self;
        this.store = store;
    }

    /** It ends with a later version that lists the node again. */
    public boolean holds() {
        return store.encoded() != null
                && (unlistedInVersion > store.version()
                        || (unlistedInVersion == store.version() && isDisplaced())
                        || !store.state().topology().contains(self));
    }

    /** The new address may be another name for this machine. Its peers then aren't silent for long, and the answers end. */
    private boolean isDisplaced() {
        return loop.nanos() < displacedUntilNanos;
    }

    public String problem() {
        return "The cluster's catalog doesn't list " + self + " at this address";
    }

    public void unlistedIn(long version) {
        unlistedInVersion = Math.max(unlistedInVersion, version);
        displacedUntilNanos = loop.nanos() + DISPLACED_NANOS;
        if (holds()) listener.run();
    }

    /** Tells the one listener whenever another node's word leaves this one dismissed. */
    public void watch(Runnable listener) {
        this.listener = listener;
    }
}
