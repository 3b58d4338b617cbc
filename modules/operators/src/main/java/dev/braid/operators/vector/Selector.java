package dev.braid.operators.vector;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Copies chosen rows into columns of its own, which each call overwrites. */
public final class Selector {
    /** Runs of this many rows are quicker to copy whole than a row at a time. */
    private static final int LONG_RUN = 32;

    private final @Nullable BitSet needed;
    private Vector[] scratch = {};

    public Selector() {
        needed = null;
    }

    /** Gives nulls in place of the columns that aren't needed. */
    public Selector(BitSet needed) {
        this.needed = needed;
    }

    /** Lists the rows whose flag is 1, and returns how many there are. */
    public static int rowsWhere(long[] flags, int count, int[] rows) {
        int found = 0;
        for (int i = 0; i < count; i++) {
            rows[found] = i;
            found += (int) flags[i];
        }
        return found;
    }

    /** The same, and quicker if they are few. If all flags are 1, it lists none. */
    public static int rowsUnlessAll(long[] flags, int count, int[] rows) {
        int found = flags == Vector.ONES ? count : (int) sum(flags, count);
        if (found == count) return count;
        if (found * LONG_RUN > count) return rowsWhere(flags, count, rows);
        for (int i = 0, from = 0; i < found; from = rows[i++] + 1)
            rows[i] = from + Arrays.mismatch(flags, from, count, Vector.ZEROS, from, count);
        return found;
    }

    /** Pushes any number of rows, in full chunks. */
    public void send(Chunk source, int[] rows, int count, Sink sink) {
        for (int from = 0; from < count; from += Chunk.ROWS) {
            int to = Math.min(count, from + Chunk.ROWS);
            sink.push(select(source, Arrays.copyOfRange(rows, from, to), to - from));
        }
    }

    /** The rows of a chunk whose flag is 1. It overwrites {@code rows}. */
    public Chunk where(Chunk source, long[] flags, int[] rows) {
        int size = source.size();
        int dropped = size - (int) sum(flags, size);
        if (dropped == 0) return source;
        if (dropped * LONG_RUN > size) return select(source, rows, rowsWhere(flags, size, rows));
        for (int i = 0, from = 0; i < dropped; from = rows[i++] + 1)
            rows[i] = from + Arrays.mismatch(flags, from, size, Vector.ONES, from, size);
        return copy(source, rows, size - dropped, true);
    }

    public Chunk select(Chunk source, int[] rows, int count) {
        return copy(source, rows, count, false);
    }

    private static long sum(long[] flags, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) sum += flags[i] & 1; // A bare sum gets no vector instructions.
        return sum;
    }

    /** @param omitting whether {@code rows} lists those to leave out */
    private Chunk copy(Chunk source, int[] rows, int count, boolean omitting) {
        if (scratch.length != source.width()) prepare(source);
        var columns = new Vector[scratch.length];
        for (int c = 0; c < columns.length; c++) {
            Vector column = source.column(c);
            if (scratch[c].isConstant()) columns[c] = scratch[c];
            else if (column.isConstant() && count <= Chunk.ROWS) columns[c] = column;
            else if (omitting) columns[c] = scratch[c].omit(column, source.size(), rows, source.size() - count);
            else columns[c] = scratch[c].gather(column, rows, count);
        }
        return new Chunk(columns, count);
    }

    private void prepare(Chunk source) {
        scratch = new Vector[source.width()];
        for (int c = 0; c < scratch.length; c++) {
            Vector column = source.column(c);
            boolean wanted = needed == null || needed.get(c) || column.isTally();
            scratch[c] = wanted ? column.blank() : Vector.constant(column.type(), null);
        }
    }
}
