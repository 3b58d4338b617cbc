package dev.braid.operators;

import dev.braid.operators.codec.LateFrame;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.vector.Chunk;
import java.util.List;
import java.util.function.Consumer;

/** Gathers a table's changes: the newest row of each key, deletions too, or the sums of each pane. One thread at a time. */
public interface Compactor {
    /** Takes what a compactor gave, in any order. */
    void add(byte[] part);

    /** Takes the site stage's frame of a window. */
    default void add(long window, byte[] frame) {
        add(frame);
    }

    /** Takes what the site stage has made of late rows. */
    default void addLate(byte[] frame) {
        add(LateFrame.decode(frame).rows());
    }

    /** Drops what counts in no window from this one on: old panes, or a keyed table's settled deletions. It must have all earlier changes. */
    default void forgetBefore(long window) {}

    /** The rows as canonical frames, divided by the hash of their keys. */
    List<byte[]> frames(int parts);

    /** The rows of one such frame in each of some ranges of that hash. */
    List<byte[]> divide(byte[] frame, List<KeyRange> ranges);

    /**
     * Reads all the frames of a table with a primary key within about so much heap, and keeps nothing.
     *
     * @param live gets the rows of each range of keys, as a frame
     * @param deleted gets the deleted keys that the table must still keep in this window
     */
    default void scan(
            List<byte[]> frames, long window, long roomBytes, Consumer<byte[]> live, Consumer<Chunk> deleted) {
        throw new UnsupportedOperationException("it has no primary key");
    }

    /** About what such a frame's rows take unpacked. The weights of its ranges add up to it. */
    long weigh(byte[] frame);

    /** About the most that it takes, which is while it gives its frames. */
    long heapBytes();
}
