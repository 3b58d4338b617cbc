package dev.braid.operators.aggregate;

import dev.braid.frame.Type;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Order;
import dev.braid.operators.vector.Vector;
import java.util.BitSet;

/** The least or greatest of values that are one long. Both are kept as a maximum, which needs no branch. */
final class Extreme extends Accumulator {
    private final Vector fetched;
    private final long flip;
    private final boolean masked;

    /** Applied to negative values, so that doubles order as longs. */
    private final long negativeFlip;

    /** Less the least long, so that a group with no value has zero. */
    private final Slots best;

    private final int place;

    /** The groups that have had a value which is kept as the least long, as a group with no value is. */
    private final BitSet hadLeast = new BitSet();

    private final Vector candidates = Vector.of(Type.BIGINT);

    /** Whether it is a greatest time, which keeps its row's input order for a LATEST. */
    private final boolean keepsOrder;

    /** For each group, that order. It has no room until a row brings one. */
    private final Vector orders = Vector.of(Type.TIMESTAMP);

    private int groupsWithRoom;

    /** If {@code masked}, each input is followed by a condition, and counts only where that is true. */
    Extreme(Type type, boolean greatest, boolean masked, Slots best) {
        this.best = best;
        place = best.claim();
        this.masked = masked;
        fetched = Vector.of(type);
        keepsOrder = greatest && type.equals(Type.TIMESTAMP);
        flip = greatest ? 0 : -1;
        negativeFlip = type.kind() == Type.Kind.DOUBLE ? Long.MAX_VALUE : 0;
    }

    @Override
    Vector[] stateColumns() {
        return new Vector[] {fetched.blank()};
    }

    @Override
    void grow(int groups) {
        best.grow(groups);
        groupsWithRoom = Math.max(groupsWithRoom, groups);
        if (orders.hasOrder()) orders.reserve(groups);
    }

    @Override
    void clear(int groups) {
        best.clear(place, groups);
        hadLeast.clear();
        orders.dropOrder();
    }

    @Override
    void add(int[] groups, Chunk rows, int at) {
        add(groups, rows.column(at), mask(rows, at), rows.size());
    }

    @Override
    void addToFirst(int[] zeros, Chunk rows, int at) {
        if (followsOrder(rows.column(at))) {
            add(zeros, rows, at);
            return;
        }
        if (best.words[place] != 0 && !hasBetter(rows.column(at), mask(rows, at), rows.size())) return;
        long[] given = candidates(zeros, rows.column(at), mask(rows, at), rows.size());
        best.words[place] = Math.max(best.words[place] ^ Long.MIN_VALUE, greatest(given, rows.size())) ^ Long.MIN_VALUE;
    }

    @Override
    void merge(int[] groups, Chunk states, int at) {
        add(groups, states.column(at), Vector.ONES, states.size());
    }

    private long[] mask(Chunk rows, int at) {
        return masked ? rows.column(at + 1).values() : Vector.ONES;
    }

    private void add(int[] groups, Vector column, long[] mask, int count) {
        long[] given = candidates(groups, column, mask, count);
        long[] kept = best.words;
        int step = best.stride, own = place;
        if (followsOrder(column)) addWithOrder(groups, column, given, count);
        for (int i = 0; i < count; i++) {
            int at = groups[i] * step + own;
            kept[at] = Math.max(kept[at] ^ Long.MIN_VALUE, given[i]) ^ Long.MIN_VALUE;
        }
    }

    private boolean followsOrder(Vector column) {
        return keepsOrder && (column.hasOrder() || orders.hasOrder());
    }

    /** Of the rows with the greatest time, the last in its input counts. */
    private void addWithOrder(int[] groups, Vector column, long[] given, int count) {
        orders.reserve(groupsWithRoom);
        long[] ownTimes = orders.writableOrder(Vector.OWN_TIME), places = orders.writableOrder(Vector.PLACE);
        for (int i = 0; i < count; i++) {
            int group = groups[i], at = group * best.stride + place;
            long held = best.words[at] ^ Long.MIN_VALUE;
            if (given[i] == Long.MIN_VALUE || given[i] < held) continue;
            orders.values()[group] = held;
            if (given[i] == held && Order.compareInInput(column, i, orders, group) <= 0) continue;
            best.words[at] = given[i] ^ Long.MIN_VALUE;
            ownTimes[group] = column.order(Vector.OWN_TIME)[i];
            places[group] = column.place(i);
        }
    }

    @Override
    long extraBytes() {
        return orders.hasOrder() ? (1L + Vector.ORDER_LANES) * Long.BYTES * groupsWithRoom : 0;
    }

    private long[] candidates(int[] groups, Vector column, long[] mask, int count) {
        long[] values = column.values();
        long[] nulls = column.nulls();
        long[] given = candidates.reset(count).values();
        for (int i = 0; i < count; i++) given[i] = candidate(values[i], mask[i] & ~nulls[i]);
        long least = ordered(Long.MIN_VALUE ^ flip);
        if (contains(values, least, count))
            for (int i = 0; i < count; i++) if (values[i] == least && mask[i] > nulls[i]) hadLeast.set(groups[i]);
        return given;
    }

    /** Few chunks have, and this takes one pass of vector instructions. */
    private boolean hasBetter(Vector column, long[] mask, int count) {
        long[] values = column.values();
        long[] nulls = column.nulls();
        long known = best.words[place] ^ Long.MIN_VALUE;
        long better = 0;
        for (int i = 0; i < count; i++) better |= Order.less(known, ordered(values[i]) ^ flip) & mask[i] & ~nulls[i];
        return better != 0;
    }

    private static long greatest(long[] values, int count) {
        long most = Long.MIN_VALUE;
        // This branch is seldom taken, and takes a third of the time of Math.max.
        for (int i = 0; i < count; i++) if (values[i] > most) most = values[i];
        return most;
    }

    private static boolean contains(long[] values, long value, int count) {
        long allDiffer = -1;
        for (int i = 0; i < count; i++) allDiffer &= (values[i] - value) | (value - values[i]);
        return allDiffer >= 0;
    }

    /** The least long, unless it counts. */
    private long candidate(long value, long counts) {
        return ((ordered(value) ^ flip ^ Long.MIN_VALUE) & -counts) ^ Long.MIN_VALUE;
    }

    @Override
    void fetch(int[] groups, int count, Vector[] states, int at) {
        states[at] = fetched.reset(count);
        long[] values = fetched.values();
        best.gather(place, groups, count, values);
        if (contains(values, 0, count)) markNulls(groups, count);
        for (int i = 0; i < count; i++) values[i] = ordered(values[i] ^ Long.MIN_VALUE ^ flip);
        fetched.zeroNulls(count);
        if (orders.hasOrder())
            for (int lane = 0; lane < Vector.ORDER_LANES; lane++)
                Vector.gather(orders.order(lane), groups, count, fetched.writableOrder(lane));
    }

    private void markNulls(int[] groups, int count) {
        long[] values = fetched.values();
        long[] nulls = fetched.writableNulls();
        for (int i = 0; i < count; i++) nulls[i] = ~(values[i] | -values[i]) >>> 63;
        if (!hadLeast.isEmpty()) for (int i = 0; i < count; i++) if (hadLeast.get(groups[i])) nulls[i] = 0;
    }

    /** Its own inverse. */
    private long ordered(long value) {
        return value ^ ((value >> 63) & negativeFlip);
    }
}
