package dev.braid.operators;

import dev.braid.operators.codec.LateFrame;
import java.util.List;

/** Keeps the newest row of each key among a table's changes, deletions too. One thread at a time. */
public interface Compactor {
    /** Takes a frame of the table's site stage, or one that a compactor gave, in any order. */
    void add(byte[] frame);

    /** Takes what the site stage has made of late rows. */
    default void addLate(byte[] frame) {
        add(LateFrame.decode(frame).rows());
    }

    /** Drops the deletions of a table with a primary key that nothing can contest from a window on. It must have all earlier changes. */
    default void forgetDeletions(long window) {}

    /** The rows as canonical frames, divided by the hash of their keys. */
    List<byte[]> frames(int parts);

    /** About the most that it takes, which is while it gives its frames. */
    long heapBytes();
}
