package dev.braid.frame;

import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import java.util.Arrays;

/**
 * Where some rows stood in their sender's input: each one's own time, and its place. A sender that moves a row to another time gives
 * these, so that {@code LATEST} doesn't depend on the move. No query can read them. See journal/input-order.md.
 */
public final class InputOrder {
    /** The place of a row that has no order but its {@code ts}. Its own time is then 0 too. */
    public static final long NONE = 0;

    /** The name of a JSON batch's list of them. */
    public static final String FIELD = "input_order";

    private long[] ownMillis = {};
    private long[] places = {};

    /** The rows from here on have none. */
    private int end;

    /** Whether no row has one. */
    public boolean isEmpty() {
        for (int row = 0; row < end; row++) if (places[row] != NONE) return false;
        return true;
    }

    public long ownMillis(int row) {
        return row < end ? ownMillis[row] : 0;
    }

    /** Of two rows with one own time, the one with the greater place came later. */
    public long place(int row) {
        return row < end ? places[row] : NONE;
    }

    public void set(int row, long own, long place) {
        check(own, place);
        if (row >= end) {
            if (place == NONE) return;
            extendTo(row + 1);
        }
        ownMillis[row] = own;
        places[row] = place;
    }

    /** Decodes the order of so many rows, in place, since a batch may have a million. */
    void read(WireReader in, int first, int count) {
        extendTo(first + count);
        BatchColumns.readLongs(in, ownMillis, first, count);
        BatchColumns.readLongs(in, places, first, count);
        for (int row = first; row < first + count; row++) check(ownMillis[row], places[row]);
    }

    private static void check(long own, long place) {
        if (place < NONE || (place == NONE ? own != 0 : !RowSieve.isTime(own)))
            throw new MalformedException("a row's order must be a time and a place above 0");
    }

    private void extendTo(int rows) {
        if (rows <= end) return;
        if (rows > places.length) {
            ownMillis = Arrays.copyOf(ownMillis, Math.max(rows, 16 + end + end / 2));
            places = Arrays.copyOf(places, ownMillis.length);
        }
        Arrays.fill(ownMillis, end, rows, 0);
        Arrays.fill(places, end, rows, NONE);
        end = rows;
    }

    public void truncate(int rows) {
        end = Math.min(end, rows);
    }

    void copy(InputOrder source, int from, int to) {
        set(to, source.ownMillis(from), source.place(from));
    }

    /** These rows, in this order. */
    InputOrder select(int[] rows) {
        var selected = new InputOrder();
        for (int to = 0; to < rows.length && end > 0; to++) selected.copy(this, rows[to], to);
        return selected;
    }
}
