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

    /** For each group, a bit for each value that it has had. */
    private byte[] touched = {};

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
        Arrays.fill(touched, 0, groups, (byte) 0);
        values.clear();
        entries = live = 0;
    }

    /** False, with nothing added, if the values have become too many. */
    boolean add(long[] groups, Vector given, long[] amounts, int count, int sign) {
        values.insert(new Chunk(new Vector[] {given}, count), ids);
        if (values.size() > MOST) return false;
        for (int id = 0; id < values.size(); id++)
            if (weights[id].length < touched.length) weights[id] = Arrays.copyOf(weights[id], touched.length);
        int added = 0;
        long revived = 0;
        for (int i = 0; i < count; i++) {
            int group = (int) groups[i];
            long[] column = weights[ids[i]];
            long before = column[group];
            long after = before + sign * amounts[i];
            column[group] = after;
            revived += ((after | -after) >>> 63) - ((before | -before) >>> 63);
            added += (~touched[group] >> ids[i]) & 1;
            touched[group] |= (byte) (1 << ids[i]);
        }
        entries += added;
        live += (int) revived;
        return true;
    }

    /** Makes a tally column of the groups' values. */
    void fetch(int[] groups, int count, Vector tally) {
        int known = values.size();
        int[] order = Sorter.sort(values.fetch(Chunk.everyRow(known), known), Order.total(List.of(), 1), known);
        if (found.length <= count * known) found = new int[count * known + 1];
        long[] foundWeights = fetchedWeights.reset(found.length).values();
        long[] starts = tally.reset(count).lane(Vector.START);
        long[] ends = tally.lane(Vector.END);
        int total = 0;
        for (int i = 0; i < count; i++) {
            starts[i] = total;
            for (int id : order) {
                long weight = groups[i] < weights[id].length ? weights[id][groups[i]] : 0;
                found[total] = id;
                foundWeights[total] = weight;
                total += (int) ((weight | -weight) >>> 63);
            }
            ends[i] = total;
        }
        tally.setEntries(new Chunk(new Vector[] {values.fetch(found, total).column(0), fetchedWeights}, total));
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
        long bytes = values.bytes() + touched.length;
        for (long[] column : weights) bytes += (long) Long.BYTES * column.length;
        return bytes;
    }
}
