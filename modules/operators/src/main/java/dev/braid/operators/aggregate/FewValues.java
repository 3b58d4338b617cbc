package dev.braid.operators.aggregate;

import dev.braid.frame.Type;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.KeyTable;
import dev.braid.operators.vector.Order;
import dev.braid.operators.vector.Sorter;
import dev.braid.operators.vector.Vector;
import java.util.Arrays;
import java.util.List;

/**
 * A {@link Tally} while all its groups together have only a few different values, such as regions or the places of a sum's
 * digits. Each value has a column of weights, so no pair of group and value is hashed, and no group's values are sorted.
 */
final class FewValues {
    private static final int MOST = Byte.SIZE;

    /** Takes a chunk's worth of weights. */
    interface Entries {
        void add(Vector groups, Vector values, long[] weights, int count);
    }

    private final KeyTable values;
    private final int valueBytes;
    private final long[][] weights = new long[MOST][0];
    private final int[] ids = new int[Chunk.ROWS];
    private final Vector fetchedWeights = Vector.of(Type.BIGINT);

    /** For each group, a bit for each value that it has had, and {@link #MOST} higher for each that it has now. */
    private char[] touched = {};

    private int[] found = {};
    private int entries;
    private int live;

    FewValues(Type type) {
        values = new KeyTable(List.of(type));
        valueBytes = Long.BYTES * Math.max(1, Vector.laneCount(type));
    }

    void grow(int groups) {
        touched = Arrays.copyOf(touched, groups);
    }

    void clear(int groups) {
        for (long[] column : weights) Arrays.fill(column, 0, Math.min(groups, column.length), 0);
        Arrays.fill(touched, 0, groups, (char) 0);
        values.clear();
        entries = live = 0;
    }

    /** False, with nothing added, if the values have become too many. */
    boolean add(long[] groups, Vector given, long[] amounts, int count, int sign) {
        values.insert(new Chunk(new Vector[] {given}, given.isConstant() ? 1 : count), ids);
        if (given.isConstant()) Arrays.fill(ids, 1, count, ids[0]);
        if (values.size() > MOST) return false;
        for (int id = 0; id < values.size(); id++)
            if (weights[id].length < touched.length) weights[id] = Arrays.copyOf(weights[id], touched.length);
        if (given.isConstant() && given.isText() && sign > 0) {
            addOccurrences(groups, ids[0], amounts, count);
            return true;
        }
        int added = 0;
        int revived = 0;
        for (int i = 0; i < count; i++) {
            int group = (int) groups[i];
            int id = ids[i];
            long after = weights[id][group] += sign * amounts[i];
            int before = touched[group];
            int alive = (int) ((after | -after) >>> 63);
            added += (~before >> id) & 1;
            revived += alive - ((before >> (MOST + id)) & 1);
            touched[group] = (char) ((before & ~(1 << (MOST + id))) | (alive << MOST | 1) << id);
        }
        entries += added;
        live += revived;
        return true;
    }

    /** The same for one text, such as a site's region. Its weights are counts, so none comes to zero. */
    private void addOccurrences(long[] groups, int id, long[] amounts, int count) {
        long[] column = weights[id];
        char[] flags = touched;
        int bits = (1 << MOST | 1) << id;
        int had = 0;
        int has = 0;
        for (int i = 0; i < count; i++) {
            int group = (int) groups[i];
            column[group] += amounts[i];
            had += flags[group] & (1 << id);
            has += flags[group] & (1 << (MOST + id));
            flags[group] |= (char) bits;
        }
        entries += count - (had >> id);
        live += count - (has >> (MOST + id));
    }

    /** How many values each group has. */
    void count(int[] groups, long[] counts) {
        for (int i = 0; i < groups.length; i++) counts[i] = Integer.bitCount(touched[groups[i]] >> MOST);
    }

    /** The groups' values and their weights, which are so many in all. */
    Chunk list(int[] groups, int total) {
        int known = values.size();
        long[] foundWeights = fetchedWeights.reset(total + 1).values();
        if (known == 1 && total == groups.length) {
            Vector.gather(weights[0], groups, total, foundWeights);
            return values.fetch(new int[total], total).with(fetchedWeights);
        }
        int[] order = Sorter.sort(values.fetchRange(0, known), Order.total(List.of(), 1), known);
        if (found.length <= total) found = new int[total + 1];
        int listed = 0;
        for (int group : groups)
            for (int id : order) {
                long weight = group < weights[id].length ? weights[id][group] : 0;
                found[listed] = id;
                foundWeights[listed] = weight;
                listed += (int) ((weight | -weight) >>> 63);
            }
        return values.fetch(found, total).with(fetchedWeights);
    }

    /** Gives every pair that it has had, those whose weight is back at zero too. */
    void sendAll(Entries sink) {
        Vector groups = Vector.of(Type.BIGINT).reserve(Chunk.ROWS);
        var amounts = new long[Chunk.ROWS];
        int count = 0;
        for (int group = 0, left = entries; left > 0; group++)
            for (int bits = touched[group] & 0xff; bits != 0; bits &= bits - 1) {
                ids[count] = Integer.numberOfTrailingZeros(bits);
                groups.values()[count] = group;
                amounts[count] = weights[ids[count]][group];
                left--;
                if (++count < Chunk.ROWS && left > 0) continue;
                sink.add(groups, values.fetch(ids, count).column(0), amounts, count);
                count = 0;
            }
    }

    int liveEntries() {
        return live;
    }

    /** The same as for these entries in a tally's own table, since a limit must not depend on which holds them. */
    long weight() {
        long characters = values.weight() - (long) valueBytes * values.size();
        return (2L * Long.BYTES + valueBytes) * entries + characters;
    }

    long bytes() {
        long bytes = values.bytes() + (long) Character.BYTES * touched.length;
        for (long[] column : weights) bytes += (long) Long.BYTES * column.length;
        return bytes;
    }
}
