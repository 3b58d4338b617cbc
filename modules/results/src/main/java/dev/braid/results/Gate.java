package dev.braid.results;

import dev.braid.catalog.Partition;

/** Keeps a node from passing on a window that the cluster could not find out about if the node died. */
public interface Gate {
    /** Whether this node may pass on a partition's window now. If not, {@code retry} runs once, when it is worth asking again. */
    boolean opens(Partition partition, long window, Runnable retry);
}
