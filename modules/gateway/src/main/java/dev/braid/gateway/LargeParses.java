package dev.braid.gateway;

import dev.braid.platform.Loop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory that large bodies take as they are parsed and saved, over all of a node's loops. Any thread may call it. */
final class LargeParses {
    private static final long MOST_EXPANDED_BYTES = 8 << 20;

    /** By how much the batches that await a receipt are larger than their bodies, which is all that the bodies' budget counts. */
    private final AtomicLong expandedBytes = new AtomicLong();

    /** Each loop's queue lets only a few get this far. */
    private final Queue<Runnable> waiting = new ArrayDeque<>();

    private long freePlaces;

    LargeParses(long places) {
        freePlaces = places;
    }

    /** Runs a task on its loop once there is a place, which the task must {@link #leave}. */
    synchronized void enter(Loop loop, Runnable task) {
        if (freePlaces == 0) waiting.add(() -> loop.execute(task));
        else {
            freePlaces--;
            loop.execute(task);
        }
    }

    synchronized void leave() {
        if (waiting.isEmpty()) freePlaces++;
        else waiting.remove().run();
    }

    void addExpansion(long bytes) {
        if (bytes != 0) expandedBytes.addAndGet(bytes);
    }

    boolean haveExpandedTooFar() {
        return expandedBytes.get() > MOST_EXPANDED_BYTES;
    }
}
