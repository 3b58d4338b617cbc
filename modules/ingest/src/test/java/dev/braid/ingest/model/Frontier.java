package dev.braid.ingest.model;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;

/** The packed states that a search has reached, and those of them that it has yet to leave. */
final class Frontier {
    private final LongOpenHashSet seen = new LongOpenHashSet();
    private final LongArrayFIFOQueue queue = new LongArrayFIFOQueue();
    private final boolean depthFirst;

    /** Either order reaches every state. Which meets a broken promise sooner depends on the model. */
    Frontier(boolean depthFirst) {
        this.depthFirst = depthFirst;
    }

    /** False if the state has been reached before. */
    boolean add(long state) {
        if (!seen.add(state)) return false;
        if (depthFirst) queue.enqueueFirst(state);
        else queue.enqueue(state);
        return true;
    }

    boolean isEmpty() {
        return queue.isEmpty();
    }

    long next() {
        return queue.dequeueLong();
    }
}
