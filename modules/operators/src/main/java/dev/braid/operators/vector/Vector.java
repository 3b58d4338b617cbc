package dev.braid.operators.vector;

import dev.braid.frame.Type;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One column's values, in parallel lanes of longs so that a few loops serve every type. A null is zero in every lane, or
 * empty text. A double is finite and never minus zero, so equal values have equal bits.
 *
 * <p>A <i>tally</i> column holds a list of weighted values in each row: its lanes bound a range of {@link #entries()}.
 *
 * <p>A stream's {@code ts} on its way to a table may bring its rows' {@link dev.braid.frame.InputOrder}, in two further lanes. They go
 * wherever whole rows are copied, and are no part of the value: keys, computed columns, weights, and aggregates but {@code MAX} leave them out.
 */
public final class Vector {
    public static final int SHAPE = 0;
    public static final int HIGH = 1;
    public static final int LOW = 2;
    public static final int START = 0;
    public static final int END = 1;

    /** The lanes of the input order. */
    public static final int OWN_TIME = 0, PLACE = 1, ORDER_LANES = 2;

    /** A chunk's worth, never written to. */
    @SuppressWarnings("MutablePublicArray") // Loops need a bare array.
    public static final long[] ZEROS = new long[Chunk.ROWS];

    /** A chunk's worth, never written to. */
    public static final long[] ONES = ones();

    private static final long[] NO_LONGS = {};
    private static final long[][] NO_ORDER = {};
    private static final String[] NO_TEXTS = {};

    private final Type type;
    private final boolean tally;
    private final long[][] lanes;
    private String[] texts = NO_TEXTS;
    private long[] nulls = NO_LONGS;
    private Supplier<Chunk> entries = () -> Chunk.EMPTY;
    private long[][] order = NO_ORDER;
    private boolean hasNulls;
    private boolean hasOrder;
    private boolean constant;
    private int capacity;

    private Vector(Type type, boolean tally) {
        this.type = type;
        this.tally = tally;
        lanes = new long[tally ? 2 : laneCount(type)][];
        Arrays.fill(lanes, NO_LONGS);
    }

    /** With no room yet. */
    public static Vector of(Type type) {
        return new Vector(type, false);
    }

    public static Vector tallyOf(Type type) {
        return new Vector(type, true);
    }

    /** A chunk's worth of one {@link Boxes boxed} value. */
    public static Vector constant(Type type, @Nullable Object value) {
        Vector vector = of(type).reserve(1);
        Boxes.set(vector, 0, value);
        for (int i = 0; i < vector.lanes.length; i++) vector.lanes[i] = repeated(vector.lanes[i][0]);
        if (vector.isText()) {
            String text = vector.texts[0];
            vector.texts = new String[Chunk.ROWS];
            Arrays.fill(vector.texts, text);
        }
        vector.nulls = ONES;
        vector.capacity = Chunk.ROWS;
        vector.constant = true;
        return vector;
    }

    public static int laneCount(Type type) {
        return switch (type.kind()) {
            case BOOLEAN, BIGINT, DOUBLE, DECIMAL, TIMESTAMP -> 1;
            case INET, CIDR -> 3;
            case VARCHAR -> 0;
        };
    }

    /** Another of this kind, with no room yet. */
    public Vector blank() {
        return new Vector(type, tally);
    }

    public Type type() {
        return type;
    }

    public boolean isText() {
        return lanes.length == 0;
    }

    public boolean isTally() {
        return tally;
    }

    /** Whether it came from {@link #constant}, and so suits a chunk of any size. */
    public boolean isConstant() {
        return constant;
    }

    public int laneCount() {
        return lanes.length;
    }

    public long[] lane(int index) {
        return lanes[index];
    }

    public long[] values() {
        return lanes[0];
    }

    public String[] texts() {
        return texts;
    }

    /** A tally's values and their weights. Each row's are in ascending order. */
    public Chunk entries() {
        return entries.get();
    }

    /** How many entries a tally's first rows have, which lists none. */
    public long entryCount(int count) {
        long[] starts = lanes[START], ends = lanes[END];
        long total = 0;
        for (int i = 0; i < count; i++) total += ends[i] - starts[i];
        return total;
    }

    public void setEntries(Chunk given) {
        entries = () -> given;
    }

    /** Lists the entries only if they are read, which a distinct count doesn't do. */
    public void setEntriesLazily(Supplier<Chunk> lister) {
        entries = new Supplier<>() {
            private @Nullable Chunk listed;

            @Override
            public Chunk get() {
                if (listed == null) listed = lister.get();
                return listed;
            }
        };
    }

    /** False only if no row is null. */
    public boolean hasNulls() {
        return hasNulls;
    }

    public boolean isNull(int row) {
        return hasNulls && nulls[row] != 0;
    }

    /** 1 for a null and 0 otherwise, to read, for a chunk's worth of rows. */
    public long[] nulls() {
        return hasNulls ? nulls : ZEROS;
    }

    /** The null lane, to write. Follow with {@link #zeroNulls}. */
    public long[] writableNulls() {
        if (!hasNulls) {
            if (nulls.length < capacity) nulls = new long[capacity];
            else Arrays.fill(nulls, 0);
            hasNulls = true;
        }
        return nulls;
    }

    /** False only if no row has an input order. */
    public boolean hasOrder() {
        return hasOrder;
    }

    /** A lane of the input order, to read, for a chunk's worth of rows. */
    public long[] order(int lane) {
        return hasOrder ? order[lane] : ZEROS;
    }

    /** The same, to write. */
    public long[] writableOrder(int lane) {
        if (!hasOrder) {
            if (order.length == 0 || order[0].length < capacity) order = new long[ORDER_LANES][capacity];
            else for (long[] each : order) Arrays.fill(each, 0);
            hasOrder = true;
        }
        return order[lane];
    }

    public void dropOrder() {
        hasOrder = false;
    }

    /** A row's place in its input, or 0. */
    public long place(int row) {
        return hasOrder ? order[PLACE][row] : 0;
    }

    /** The time that a row had in its input. */
    public long ownTime(int row) {
        return place(row) == 0 ? lanes[0][row] : order[OWN_TIME][row];
    }

    public void zeroNulls(int count) {
        if (!hasNulls) return;
        long[] flags = nulls;
        for (long[] lane : lanes) for (int i = 0; i < count; i++) lane[i] &= flags[i] - 1;
        if (isText()) for (int i = 0; i < count; i++) if (flags[i] != 0) texts[i] = "";
    }

    public void setNull(int row) {
        writableNulls()[row] = 1;
        for (long[] lane : lanes) lane[row] = 0;
        if (isText()) texts[row] = "";
    }

    /** Makes room for this many rows, keeping those that it has. */
    public Vector reserve(int rows) {
        if (rows <= capacity) return this;
        capacity = Math.max(rows, capacity + capacity / 2);
        for (int i = 0; i < lanes.length; i++) lanes[i] = Arrays.copyOf(lanes[i], capacity);
        if (isText()) texts = Arrays.copyOf(texts, capacity);
        if (hasNulls) nulls = Arrays.copyOf(nulls, capacity);
        if (hasOrder) for (int i = 0; i < ORDER_LANES; i++) order[i] = Arrays.copyOf(order[i], capacity);
        return this;
    }

    /** Makes room for this many rows, none null, for the caller to fill in. */
    public Vector reset(int rows) {
        hasNulls = hasOrder = false;
        return reserve(rows);
    }

    /** Becomes the given rows of another. */
    public Vector gather(Vector source, int[] rows, int count) {
        reset(count);
        for (int i = 0; i < lanes.length; i++) gather(source.lanes[i], rows, count, lanes[i]);
        if (source.hasNulls) gather(source.nulls, rows, count, writableNulls());
        if (source.hasOrder)
            for (int i = 0; i < ORDER_LANES; i++) gather(source.order[i], rows, count, writableOrder(i));
        if (isText()) for (int i = 0; i < count; i++) texts[i] = source.texts[rows[i]];
        entries = source.entries;
        return this;
    }

    /** The same for rows that ascend. A tally then has only their entries. */
    public Vector gatherInOrder(Vector source, int[] rows, int count) {
        if (rows[count - 1] - rows[0] >= count) gather(source, rows, count);
        else {
            reset(count).copy(source, rows[0], 0, count);
            entries = source.entries;
        }
        if (tally) trimEntries(count);
        return this;
    }

    private void trimEntries(int count) {
        long[] starts = lanes[START], ends = lanes[END];
        int total = 0;
        for (int i = 0; i < count; i++) total += (int) (ends[i] - starts[i]);
        if (total == entries().size()) return;
        var kept = new int[total];
        for (int i = 0, next = 0; i < count; i++) {
            int first = next;
            for (int entry = (int) starts[i]; entry < ends[i]; entry++) kept[next++] = entry;
            starts[i] = first;
            ends[i] = next;
        }
        setEntries(new Selector().select(entries(), kept, total));
    }

    /** Becomes all of another's first rows but some, which are listed in order. */
    Vector omit(Vector source, int size, int[] rows, int count) {
        reset(size - count);
        for (int i = 0; i < lanes.length; i++) omit(source.lanes[i], size, rows, count, lanes[i]);
        if (source.hasNulls) omit(source.nulls, size, rows, count, writableNulls());
        if (source.hasOrder)
            for (int i = 0; i < ORDER_LANES; i++) omit(source.order[i], size, rows, count, writableOrder(i));
        if (isText()) omit(source.texts, size, rows, count, texts);
        entries = source.entries;
        return this;
    }

    private static void omit(Object source, int size, int[] rows, int count, Object target) {
        for (int i = 0, from = 0; i <= count; i++) {
            int to = i < count ? rows[i] : size;
            System.arraycopy(source, from, target, from - i, to - from);
            from = to + 1;
        }
    }

    public static void gather(long[] source, int[] rows, int count, long[] target) {
        for (int i = 0; i < count; i++) target[i] = source[rows[i]];
    }

    /** The bits that are not the same in all values. Unlike their least and greatest, this takes vector instructions. */
    public static long varyingBits(long[] values, int count) {
        if (values == ZEROS) return 0;
        long first = values[0];
        long varying = 0;
        for (int i = 0; i < count; i++) varying |= values[i] ^ first;
        return varying;
    }

    /** The bits that any value has. The compiler gives a bare OR no vector instructions, and that takes four times as long. */
    public static long anyBits(long[] values, int count) {
        return count == 0 ? 0 : values[0] | varyingBits(values, count);
    }

    /** Copies another's first rows to the end of the {@code size} rows that it has. */
    public void append(int size, Vector source, int count) {
        reserve(size + count).copy(source, 0, size, count);
        if (tally) appendEntries(size, source.entries(), count);
    }

    /** Any consecutive rows, without a tally's entries. */
    void copy(Vector source, int from, int to, int count) {
        for (int i = 0; i < lanes.length; i++) System.arraycopy(source.lanes[i], from, lanes[i], to, count);
        if (isText()) System.arraycopy(source.texts, from, texts, to, count);
        if (source.hasNulls) System.arraycopy(source.nulls, from, writableNulls(), to, count);
        else if (hasNulls) Arrays.fill(nulls, to, to + count, 0);
        if (source.hasOrder)
            for (int i = 0; i < ORDER_LANES; i++) System.arraycopy(source.order[i], from, writableOrder(i), to, count);
        else if (hasOrder) for (long[] lane : order) Arrays.fill(lane, to, to + count, 0);
    }

    private void appendEntries(int size, Chunk more, int count) {
        int held = entries().size();
        Vector[] kept = held > 0 ? entries().columns() : Chunk.blankColumns(List.of(type, Type.BIGINT));
        for (int c = 0; c < kept.length; c++) kept[c].append(held, more.column(c), more.size());
        setEntries(new Chunk(kept, held + more.size()));
        for (long[] lane : lanes) for (int i = size; i < size + count; i++) lane[i] += held;
    }

    /** Just the value. */
    public void copy(int row, Vector source, int sourceRow) {
        for (int i = 0; i < lanes.length; i++) lanes[i][row] = source.lanes[i][sourceRow];
        if (isText()) texts[row] = source.texts[sourceRow];
        if (source.isNull(sourceRow)) writableNulls()[row] = 1;
        else if (hasNulls) nulls[row] = 0;
    }

    /** A size in bytes that depends on the values alone, for limits on which replicas must agree. */
    public long weight(int from, int to) {
        long bytes = (long) Long.BYTES * Math.max(1, lanes.length) * (to - from);
        if (isText() && constant) bytes += (long) texts[0].length() * (to - from);
        else if (isText()) for (int i = from; i < to; i++) bytes += texts[i].length();
        if (tally)
            for (int i = from; i < to; i++) bytes += entries().weight((int) lanes[START][i], (int) lanes[END][i]);
        return bytes;
    }

    private static long[] repeated(long value) {
        if (value == 0) return ZEROS;
        if (value == 1) return ONES;
        var lane = new long[Chunk.ROWS];
        Arrays.fill(lane, value);
        return lane;
    }

    private static long[] ones() {
        var lane = new long[Chunk.ROWS];
        Arrays.fill(lane, 1);
        return lane;
    }
}
