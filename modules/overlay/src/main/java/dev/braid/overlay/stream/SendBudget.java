package dev.braid.overlay.stream;

import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;

/**
 * The frames that all of a node's streams hold for their subscribers. A subscriber allows windows before it knows their
 * size, so only the sender can bound their bytes.
 */
final class SendBudget {
    /** What a subscriber gets however much is held, so that none waits for another. */
    static final int ASSURED_WINDOWS = 2;

    /** A stream of small frames acknowledges them lazily, and needs all the windows that it allows. */
    private static final long ASSURED_BYTES = 128 << 10;

    private final Heap.Room room;

    SendBudget(Heap heap) {
        room = heap.room(HeapUse.SENT_FRAMES);
    }

    void add(long bytes) {
        room.add(bytes);
    }

    /** Whether a stream that holds this much may take in more than its assured windows. */
    boolean hasRoom(long streamBytes) {
        return !room.isOver() || streamBytes < ASSURED_BYTES;
    }
}
