package dev.braid.frame;

import java.util.Arrays;

/** A growing vector of values. Hot loops use the arrays, which are valid up to {@link #size()}. A null's value is zero. */
public abstract sealed class Column permits LongColumn, TextColumn, NetColumn {
    /** A longer column grows in small steps, since the spare room of a wide batch would take tens of megabytes. */
    private static final int DOUBLING_ROWS = 8192;

    private static final long REGION_BYTES = 1 << 20;

    /** What a text takes beyond its characters. */
    static final int TEXT_BYTES = 40;

    int size;
    boolean[] nulls = new boolean[0];
    boolean hasNulls;

    public static Column of(Type type) {
        return switch (type.kind()) {
            case BOOLEAN, BIGINT, DOUBLE, DECIMAL, TIMESTAMP -> new LongColumn();
            case VARCHAR -> new TextColumn();
            case INET, CIDR -> new NetColumn();
        };
    }

    /** About how much heap a column with room for so many rows takes, without its texts. */
    static long heapBytes(Type type, long rows) {
        return arrayBytes(rows)
                + switch (type.kind()) {
                    case BOOLEAN, BIGINT, DOUBLE, DECIMAL, TIMESTAMP -> arrayBytes(8 * rows);
                    case VARCHAR -> arrayBytes(4 * rows);
                    case INET, CIDR -> 2 * arrayBytes(8 * rows) + arrayBytes(2 * rows);
                };
    }

    /** The collector gives whole regions to an array that is over half of one. */
    private static long arrayBytes(long bytes) {
        return bytes < REGION_BYTES / 2 ? bytes : (bytes / REGION_BYTES + 1) * REGION_BYTES;
    }

    /** The room that it has after so many rows were added one at a time. */
    static int grownCapacity(long rows) {
        int capacity = 0;
        while (capacity < rows) capacity = nextCapacity(capacity);
        return capacity;
    }

    private static int nextCapacity(int size) {
        return Math.max(16, size + Math.min(size, Math.max(DOUBLING_ROWS, size / 8)));
    }

    public final int size() {
        return size;
    }

    public final boolean[] nulls() {
        return nulls;
    }

    public final boolean isNull(int row) {
        return nulls[row];
    }

    /** False only if no row is null. */
    public final boolean mayHaveNulls() {
        return hasNulls;
    }

    public final void addNull() {
        setNull(extend(1));
    }

    public final void setNull(int row) {
        zero(row);
        nulls[row] = true;
        hasNulls = true;
    }

    /** Adds rows that are not null, for the caller to fill in, and returns the first one's index. */
    public final int extend(int rows) {
        if (rows > nulls.length - size) grow(rows);
        size += rows;
        return size - rows;
    }

    public final void truncate(int rows) {
        if (hasNulls) Arrays.fill(nulls, rows, size, false);
        hasNulls &= rows > 0;
        size = rows;
    }

    /** Appends a row of a column of the same class. */
    public final void addFrom(Column source, int row) {
        if (source.nulls[row]) addNull();
        else copy(source, row, extend(1));
    }

    /** These rows, in this order. */
    final Column select(Type type, int[] rows) {
        Column selected = of(type);
        selected.grow(rows.length);
        for (int row : rows) selected.addFrom(this, row);
        return selected;
    }

    private void grow(int rows) {
        int capacity = Math.max(size + rows, nextCapacity(size));
        nulls = Arrays.copyOf(nulls, capacity);
        resize(capacity);
    }

    abstract void resize(int capacity);

    abstract void zero(int row);

    abstract void copy(Column source, int from, int to);
}
