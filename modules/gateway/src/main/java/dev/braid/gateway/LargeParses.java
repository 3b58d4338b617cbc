package dev.braid.gateway;

import dev.braid.frame.BatchParser;
import dev.braid.frame.Column;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.platform.Loop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Bounds the memory that large bodies take as they are parsed and saved, over all of a node's loops. Any thread may call it. */
final class LargeParses {
    private static final long MOST_EXPANDED_BYTES = 8 << 20;

    /** In its column, and in the batch. */
    private static final long BYTES_PER_VALUE = 18;

    /** By how much the batches that await a receipt are larger than their bodies, which is all that the bodies' budget counts. */
    private final AtomicLong expandedBytes = new AtomicLong();

    /** Each loop's queue lets only a few get this far. */
    private final Queue<Runnable> waiting = new ArrayDeque<>();

    private long freePlaces;

    private final Heap.Room room;

    LargeParses(Heap heap) {
        freePlaces = BatchQueue.largePlaces(heap.bytes());
        room = heap.room(HeapUse.LARGE_PARSES);
    }

    /** Takes the room for a parse. It gives what returns that, or null if the heap has none. */
    @Nullable
    Runnable reserve(int bodyBytes, long claimedRows, int columns) {
        long rows = Math.min(claimedRows, BatchParser.MAX_VALUES / columns);
        long needed = 2L * bodyBytes + columns * (rows * BYTES_PER_VALUE + Column.wastedBytes(rows));
        long bytes = Math.min(needed, room.mostBytes() - MOST_EXPANDED_BYTES);
        room.add(bytes);
        if (room.heldBytes() <= room.briefLimitBytes()) return () -> room.add(-bytes);
        room.add(-bytes);
        return null;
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
        if (bytes == 0) return;
        expandedBytes.addAndGet(bytes);
        room.add(bytes);
    }

    boolean haveExpandedTooFar() {
        return expandedBytes.get() > MOST_EXPANDED_BYTES;
    }
}
