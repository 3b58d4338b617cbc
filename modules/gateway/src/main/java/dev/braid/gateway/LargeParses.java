package dev.braid.gateway;

import dev.braid.frame.Batch;
import dev.braid.frame.ParsedBatch;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.platform.Loop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Bounds the memory that large bodies take as they are parsed and saved, over all of a node's loops. Any thread may call it. */
final class LargeParses {
    private static final long MOST_EXPANDED_BYTES = 8 << 20;

    /** Other brief tasks get half a second to end, before queries are paused. */
    private static final int RETRIES = 10;

    private static final long RETRY_NANOS = 50_000_000;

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

    /** Takes the room for a parse, from the queries if need be. It gives what returns that, or null if other buffers fill the heap. */
    void reserve(Loop loop, long neededBytes, Consumer<@Nullable Runnable> then) {
        reserve(loop, neededBytes, RETRIES, then);
    }

    private void reserve(Loop loop, long neededBytes, int retries, Consumer<@Nullable Runnable> then) {
        // The need is an upper bound, and may be more than an idle node has. Such a parse gets nearly all that there
        // is.
        long free = room.freeWithoutQueries();
        long bytes = Math.min(neededBytes, Math.max(free, loop.heap().bytes() / 2) - MOST_EXPANDED_BYTES);
        Runnable giveBack = () -> room.add(-bytes);
        if (expandedBytes.get() > MOST_EXPANDED_BYTES || bytes > free) then.accept(null);
        else if (room.heldBytes() + bytes <= room.limitBytes() && room.tryTake(bytes)) then.accept(giveBack);
        else if (retries > 0) loop.schedule(RETRY_NANOS, () -> reserve(loop, bytes, retries - 1, then));
        else room.takeFromQueries(bytes, isTaken -> loop.execute(() -> then.accept(isTaken ? giveBack : null)));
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

    /** Counts a request's batches until the result is run. A trio stamps a copy of the rows that have no time. */
    Runnable hold(ParsedBatch parsed, int bodyBytes) {
        long expansion = Math.max(0, parsed.storedBytes() - bodyBytes);
        Batch last = parsed.untimed() instanceof Batch untimed ? untimed : parsed.batch();
        long bytes = expansion + (last.isStamped() ? last.size() : 0);
        if (bytes == 0) return () -> {};
        expandedBytes.addAndGet(expansion);
        room.add(bytes);
        return () -> {
            expandedBytes.addAndGet(-expansion);
            room.add(-bytes);
        };
    }
}
