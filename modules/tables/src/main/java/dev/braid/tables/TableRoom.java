package dev.braid.tables;

import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import java.util.List;

/** The heap that one reading of a table may take, for as long as it is open. */
public final class TableRoom implements AutoCloseable {
    /** Rows are copied on their way into a reply or a batch. Their frames are the first copy. */
    private static final int COPIES = 3;

    /** About how much larger rows are than their frames. */
    private static final int UNPACKING = 8;

    /** With less than this part of the most, a scan would take very many passes. Large readings take turns. */
    private static final int LEAST_SHARE = 12;

    private final Heap.Room room;
    private final Heap.Room fetched;
    private final long bytes;

    TableRoom(Heap heap, List<byte[]> frames) {
        this(heap, frames, 0);
    }

    private TableRoom(Heap heap, List<byte[]> frames, long uncountedBytes) {
        fetched = heap.room(HeapUse.FETCHED_TABLES);
        fetched.set(uncountedBytes);
        room = heap.room(HeapUse.TABLE_READS);
        long most = mostBytes(heap), frameBytes = bytesOf(frames);
        bytes = heap.canSpare(needFor(most, frameBytes))
                ? most
                : Math.max(room.limitBytes(), room.mostBytes() / LEAST_SHARE) / COPIES;
        room.add(needFor(Math.min(bytes, UNPACKING * frameBytes), frameBytes));
    }

    /** For frames that nothing else counts. */
    static TableRoom withFrames(Heap heap, List<byte[]> frames) {
        return new TableRoom(heap, frames, bytesOf(frames));
    }

    /** Beside the frames. */
    private static long needFor(long rowBytes, long frameBytes) {
        return COPIES * rowBytes - Math.min(rowBytes, frameBytes);
    }

    private static long bytesOf(List<byte[]> frames) {
        return frames.stream().mapToLong(frame -> frame.length).sum();
    }

    public static long mostBytes(Heap heap) {
        return heap.mostBytes(HeapUse.TABLE_READS) / COPIES;
    }

    long bytes() {
        return bytes;
    }

    @Override
    public void close() {
        room.set(0);
        fetched.set(0);
    }
}
