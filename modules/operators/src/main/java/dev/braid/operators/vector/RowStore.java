package dev.braid.operators.vector;

import dev.braid.frame.Type;
import java.util.List;

/** Rows that are kept, of any number. */
public final class RowStore {
    private final Vector[] columns;
    private int size;
    private long weight;

    public RowStore(List<Type> types) {
        this(Chunk.blankColumns(types));
    }

    /** Takes over blank columns. */
    public RowStore(Vector[] columns) {
        this.columns = columns;
    }

    public void append(Chunk chunk) {
        for (int c = 0; c < columns.length; c++) columns[c].append(size, chunk.column(c), chunk.size());
        size += chunk.size();
        weight += Math.max(chunk.size(), chunk.weight(0, chunk.size()));
    }

    public Chunk rows() {
        return new Chunk(columns, size);
    }

    public int size() {
        return size;
    }

    /** See {@link Vector#weight}. */
    public long weight() {
        return weight;
    }

    /** About how much heap it takes. */
    public long bytes() {
        long orderBytes = rows().hasOrder() ? (long) Vector.ORDER_LANES * Long.BYTES * size : 0;
        return weight + rows().textOverhead(size) + orderBytes;
    }

    /** Makes room for this many rows. */
    public RowStore reserve(int rows) {
        for (Vector column : columns) column.reserve(rows);
        return this;
    }

    /** Lets go of the memory too, so that one burst isn't paid for ever after. */
    public void clear() {
        for (int c = 0; c < columns.length; c++) columns[c] = columns[c].blank();
        size = 0;
        weight = 0;
    }
}
