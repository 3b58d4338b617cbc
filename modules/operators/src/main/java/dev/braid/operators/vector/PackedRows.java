package dev.braid.operators.vector;

import dev.braid.frame.Type;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/** Numbered rows that can be overwritten, each in as few words as its columns need. A route takes 16 or 24 bytes. */
public final class PackedRows {
    /** Times only rise, and each carry into a new bit would have all rows packed again. These last until 2109. */
    private static final long TIME_BITS = (1L << 42) - 1;

    private static final long SLACK_BYTES = 1 << 18;

    private final List<Type> types;
    private final int orderedColumn;
    private Packer packer;
    private long[][] stored = new long[1][0];
    private int size;
    private long tidyDictionaryBytes;

    /** @param orderedColumn the one whose input order is kept too, or -1 */
    public PackedRows(List<Type> types, int orderedColumn) {
        this.types = types;
        this.orderedColumn = orderedColumn;
        packer = new Packer(types, orderedColumn);
        for (int c = 0; c < types.size(); c++)
            if (types.get(c).equals(Type.TIMESTAMP)) packer.reserveBits(c, TIME_BITS);
    }

    public int size() {
        return size;
    }

    public long bytes() {
        return wordBytes() + packer.dictionaryBytes();
    }

    /** Stores a chunk's rows under these numbers. New numbers must leave no gap. */
    public void set(int[] ids, Chunk rows) {
        KeyLayout before = packer.layout();
        packer.admit(rows);
        if (!before.equals(packer.layout())) stored = packer.repacked(stored, size, before);
        for (int i = 0; i < rows.size(); i++) size = Math.max(size, ids[i] + 1);
        long[][] words = packer.pack(rows.size());
        for (int w = 0; w < stored.length; w++) {
            if (size > stored[w].length) stored[w] = Arrays.copyOf(stored[w], size + size / 4);
            for (int i = 0; i < rows.size(); i++) stored[w][ids[i]] = words[w][i];
        }
    }

    /** Good until the next fetch. */
    public Chunk fetch(int[] ids, int count) {
        return packer.unpack(stored, ids, count);
    }

    /** Pushes the chosen rows, in full chunks. */
    public void send(BitSet chosen, Sink sink) {
        new IdBatch((ids, count) -> sink.push(fetch(ids, count))).handAll(chosen);
    }

    /** A copy of the chosen rows, which any threads may have pushed to them later. */
    public Consumer<Sink> frozen(BitSet chosen) {
        int[] ids = chosen.stream().toArray();
        var copy = new long[stored.length][ids.length];
        for (int w = 0; w < copy.length; w++) Vector.gather(stored[w], ids, ids.length, copy[w]);
        Packer frozen = packer.reader();
        return sink -> {
            Packer reader = frozen.reader();
            for (int from = 0; from < ids.length; from += Chunk.ROWS)
                sink.push(reader.unpackRange(copy, from, Math.min(Chunk.ROWS, ids.length - from)));
        };
    }

    /** Lets go of the texts of overwritten rows, if they may have become a good part of its size. */
    public void tidy() {
        if (packer.dictionaryBytes() <= 2 * tidyDictionaryBytes + wordBytes() / 2 + SLACK_BYTES) return;
        var fresh = new PackedRows(types, orderedColumn);
        var ids = new int[Chunk.ROWS];
        for (int from = 0; from < size; from += Chunk.ROWS) {
            int count = Math.min(Chunk.ROWS, size - from);
            for (int i = 0; i < count; i++) ids[i] = from + i;
            fresh.set(ids, packer.unpackRange(stored, from, count));
        }
        packer = fresh.packer;
        stored = fresh.stored;
        tidyDictionaryBytes = packer.dictionaryBytes();
    }

    private long wordBytes() {
        return (long) Long.BYTES * stored.length * stored[0].length;
    }
}
