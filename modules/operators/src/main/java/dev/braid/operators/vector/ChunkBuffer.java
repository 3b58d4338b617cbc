package dev.braid.operators.vector;

import dev.braid.frame.Type;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes a chunk of pieces of others. A constant column stays one, and a tally brings only the entries of its rows. */
public final class ChunkBuffer {
    private final Vector[] own;
    private final Vector[] columns;
    private final @Nullable ChunkBuffer[] entries;
    private int size;

    /** Takes over blank columns. */
    public ChunkBuffer(Vector[] blank) {
        own = blank;
        columns = blank.clone();
        entries = new ChunkBuffer[blank.length];
    }

    public int size() {
        return size;
    }

    /** Good until it next changes. */
    public Chunk rows() {
        for (int c = 0; c < own.length; c++) if (entries[c] instanceof ChunkBuffer held) own[c].setEntries(held.rows());
        return new Chunk(columns, size);
    }

    public ChunkBuffer clear() {
        size = 0;
        for (int c = 0; c < own.length; c++) {
            own[c].reset(0);
            if (entries[c] instanceof ChunkBuffer held) held.clear();
        }
        return this;
    }

    @SuppressWarnings("ReferenceEquality")
    public ChunkBuffer append(Chunk source, int from, int count) {
        for (int c = 0; c < own.length && count > 0; c++) {
            Vector column = source.column(c);
            if (column.isConstant() && (size == 0 || columns[c] == column) && size + count <= Chunk.ROWS) {
                columns[c] = column;
                continue;
            }
            if (size > 0 && columns[c] != own[c]) own[c].reserve(size).copy(columns[c], 0, 0, size);
            columns[c] = own[c];
            own[c].reserve(size + count).copy(column, from, size, count);
            if (column.isTally()) appendEntries(c, column.entries(), count);
        }
        size += count;
        return this;
    }

    public long bytes() {
        return rows().bytes();
    }

    /** The new rows still have their places among the source's entries. */
    private void appendEntries(int c, Chunk listed, int count) {
        ChunkBuffer held = entries[c];
        if (held == null) entries[c] = held = new ChunkBuffer(Chunk.blankColumns(List.of(own[c].type(), Type.BIGINT)));
        long[] starts = own[c].lane(Vector.START);
        long[] ends = own[c].lane(Vector.END);
        int end = size + count;
        if (Arrays.equals(starts, size + 1, end, ends, size, end - 1)) {
            long moved = held.size - starts[size];
            held.append(listed, (int) starts[size], (int) (ends[end - 1] - starts[size]));
            for (int i = size; i < end; i++) starts[i] += moved;
            for (int i = size; i < end; i++) ends[i] += moved;
            return;
        }
        long total = 0;
        for (int i = size; i < end; i++) total += ends[i] - starts[i];
        var chosen = new int[(int) total];
        for (int i = size, found = 0; i < end; i++) {
            int first = found;
            for (int entry = (int) starts[i]; entry < ends[i]; entry++) chosen[found++] = entry;
            starts[i] = (long) held.size + first;
            ends[i] = (long) held.size + found;
        }
        held.append(new Selector().select(listed, chosen, chosen.length), 0, chosen.length);
    }
}
