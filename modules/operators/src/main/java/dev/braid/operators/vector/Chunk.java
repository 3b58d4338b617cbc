package dev.braid.operators.vector;

import dev.braid.frame.Type;
import java.util.Arrays;
import java.util.List;

/**
 * Rows as columns. Those that pass between operators have at most {@link #ROWS} rows, and belong to their sender, who
 * overwrites them: a receiver copies what it keeps.
 */
public record Chunk(Vector[] columns, int size) {
    /** Enough to hide the cost of calls, and few enough that a pipeline's lanes stay in the processor's cache. */
    public static final int ROWS = 1024;

    public static final int STRING_BYTES = 40;

    public static final Chunk EMPTY = new Chunk(new Vector[0], 0);

    /** The row numbers from 0 up to {@code count}. */
    public static int[] everyRow(int count) {
        var rows = new int[count];
        for (int i = 0; i < count; i++) rows[i] = i;
        return rows;
    }

    public static Vector[] blankColumns(List<Type> types) {
        var columns = new Vector[types.size()];
        for (int c = 0; c < columns.length; c++) columns[c] = Vector.of(types.get(c));
        return columns;
    }

    public Vector column(int index) {
        return columns[index];
    }

    public int width() {
        return columns.length;
    }

    public Chunk pick(int[] indexes) {
        var picked = new Vector[indexes.length];
        for (int c = 0; c < picked.length; c++) picked[c] = columns[indexes[c]];
        return new Chunk(picked, size);
    }

    public Chunk range(int fromColumn, int toColumn) {
        return new Chunk(Arrays.copyOfRange(columns, fromColumn, toColumn), size);
    }

    /** These columns, then some more. */
    public Chunk with(Vector... more) {
        Vector[] all = Arrays.copyOf(columns, columns.length + more.length);
        System.arraycopy(more, 0, all, columns.length, more.length);
        return new Chunk(all, size);
    }

    public boolean hasOrder() {
        for (Vector column : columns) if (column.hasOrder()) return true;
        return false;
    }

    public long characters() {
        long total = 0;
        for (Vector column : columns) if (column.isText()) total += column.weight(0, size) - (long) Long.BYTES * size;
        return total;
    }

    /** See {@link Vector#weight}. */
    public long weight(int from, int to) {
        long bytes = 0;
        for (Vector column : columns) bytes += column.weight(from, to);
        return bytes;
    }

    /** About how much heap it takes, unless it shares some. It is quicker than {@link #weight}. */
    public long bytes() {
        long bytes = 0;
        for (Vector column : columns)
            bytes +=
                    column.isTally() ? 2L * Long.BYTES * size + column.entries().bytes() : column.weight(0, size);
        return bytes;
    }

    /** The heap that the texts of so many rows take beyond their characters, if none is shared. */
    public long textOverhead(int rows) {
        long bytes = 0;
        for (Vector column : columns) if (column.isText()) bytes += (long) STRING_BYTES * rows;
        return bytes;
    }
}
