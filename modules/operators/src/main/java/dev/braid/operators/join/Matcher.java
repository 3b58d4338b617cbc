package dev.braid.operators.join;

import dev.braid.frame.Net;
import dev.braid.frame.Type;
import dev.braid.operators.expr.Evaluator;
import dev.braid.operators.expr.RunContext;
import dev.braid.operators.node.Shape;
import dev.braid.operators.plan.Match;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Limits;
import dev.braid.operators.vector.Selector;
import dev.braid.operators.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Finds the right rows that match a chunk of left rows. Containment takes a look for each prefix length in use. */
public final class Matcher {
    /** Takes matches, a chunk's worth at a time. */
    interface Pairs {
        /** @param joined the left's columns, then the right's */
        void accept(Chunk joined, int[] leftRows, int[] rightRows);
    }

    private final Lookup right;
    private final int[] keyColumns;
    private final int[] neverNullColumns;
    private final int prefixKey;
    private final boolean longestOnly;
    private final @Nullable Evaluator condition;
    private final PrefixFilter filter;
    private final Selector leftSelector;
    private final Selector keySelector = new Selector();
    private final Selector pairSelector = new Selector();
    private final Vector truncated = Vector.of(Type.CIDR);
    private final long[] matched = new long[Chunk.ROWS];
    private final long[] eligible = new long[Chunk.ROWS];
    private final int[] family = new int[Chunk.ROWS];
    private final int[] probes = new int[Chunk.ROWS];
    private final int[] ids = new int[Chunk.ROWS];
    private final int[] leftRows = new int[Chunk.ROWS];
    private final int[] rightRows = new int[Chunk.ROWS];
    private final int[] passing = new int[Chunk.ROWS];
    private int pending;
    private long pairsThisWindow;

    /**
     * @param keyOrder for each of the lookup's keys, its position among the match's {@link #columns}
     * @param needed the columns of the pairs that are read
     */
    public Matcher(Match match, Lookup right, int[] keyOrder, BitSet needed, RunContext scope) {
        this.right = right;
        int[] leftColumns = columns(match, true);
        keyColumns = new int[keyOrder.length];
        var neverNull = new ArrayList<Integer>();
        int prefix = -1;
        for (int k = 0; k < keyOrder.length; k++) {
            keyColumns[k] = leftColumns[keyOrder[k]];
            if (keyOrder[k] == match.keys().size()) prefix = k;
            if (prefix == k || !match.keys().get(keyOrder[k]).nullsEqual()) neverNull.add(keyColumns[k]);
        }
        neverNullColumns = Shape.array(neverNull);
        prefixKey = prefix;
        filter = new PrefixFilter(prefix);
        longestOnly = match.containment() != null && match.containment().longestOnly();
        condition = match.condition() == null ? null : Evaluator.ofCondition(match.condition(), scope);
        leftSelector = new Selector(needed);
    }

    /** One side's key columns, then its containment column. */
    public static int[] columns(Match match, boolean left) {
        var columns = new ArrayList<Integer>();
        for (Match.Key key : match.keys()) columns.add(left ? key.left() : key.right());
        Match.Containment containment = match.containment();
        if (containment != null) columns.add(left ? containment.left() : containment.right());
        return Shape.array(columns);
    }

    boolean ready() {
        return right.ready();
    }

    public void anticipate() {
        if (prefixKey >= 0) filter.update(right.keys());
    }

    public void advance() {
        pairsThisWindow = 0;
    }

    /** Counts another's pairs of this window as its own. */
    void absorb(Matcher other) {
        pairsThisWindow += other.pairsThisWindow;
        Limits.checkJoin(pairsThisWindow);
    }

    /** Gives 1 for each left row that has a match, and 0 for the others. */
    public long[] match(Chunk left, Pairs pairs) {
        int size = left.size();
        Arrays.fill(matched, 0, size, 0);
        Arrays.fill(eligible, 0, size, 1);
        for (int column : neverNullColumns)
            if (left.column(column).hasNulls()) exclude(left.column(column).nulls(), size);
        Chunk keys = left.pick(keyColumns);
        if (prefixKey >= 0) probePrefixes(left, keys, pairs);
        else {
            int count = Selector.rowsWhere(eligible, size, probes);
            probe(left, count == size ? keys : keySelector.select(keys, probes, count), pairs);
        }
        flush(left, pairs);
        return matched;
    }

    private void exclude(long[] flags, int size) {
        for (int i = 0; i < size; i++) eligible[i] &= ~flags[i];
    }

    private void probePrefixes(Chunk left, Chunk keys, Pairs pairs) {
        BitSet shapes = filter.update(right.keys());
        Vector prefixes = keys.column(prefixKey);
        int listed = -1;
        int members = 0;
        for (int shape = shapes.length() - 1; shape >= 0; shape = shapes.previousSetBit(shape - 1)) {
            if (listed != (shape & Net.V6)) {
                listed = shape & Net.V6;
                members = listFamily(prefixes.lane(Vector.SHAPE), listed, left.size());
            }
            int count = filter.candidates(prefixes, shape, family, members, eligible, probes);
            if (count == 0) continue;
            Chunk chosen = keySelector.select(keys, probes, count);
            chosen.columns()[prefixKey] = truncate(chosen.column(prefixKey), shape, count);
            probe(left, chosen, pairs);
            if (!longestOnly) continue;
            flush(left, pairs);
            exclude(matched, left.size());
        }
    }

    private int listFamily(long[] shapes, int wanted, int size) {
        int count = 0;
        for (int i = 0; i < size; i++) {
            family[count] = i;
            count += (int) ((((shapes[i] ^ wanted) & Net.V6) - 1) >>> 63);
        }
        return count;
    }

    private Vector truncate(Vector prefixes, int shape, int count) {
        int length = shape & (Net.V6 - 1);
        Arrays.fill(truncated.reset(count).lane(Vector.SHAPE), 0, count, shape);
        mask(prefixes.lane(Vector.HIGH), Net.mask(length), truncated.lane(Vector.HIGH), count);
        mask(prefixes.lane(Vector.LOW), Net.mask(length - Long.SIZE), truncated.lane(Vector.LOW), count);
        return truncated;
    }

    private static void mask(long[] bits, long mask, long[] result, int count) {
        for (int i = 0; i < count; i++) result[i] = bits[i] & mask;
    }

    /** Looks up the keys of the left rows listed in {@link #probes}. */
    private void probe(Chunk left, Chunk keys, Pairs pairs) {
        if (keys.size() == 0) return;
        right.keys().find(keys, ids);
        for (int i = 0; i < keys.size(); i++)
            for (int row = ids[i] < 0 ? -1 : right.first(ids[i]); row >= 0; row = right.next(row)) {
                leftRows[pending] = probes[i];
                rightRows[pending++] = row;
                if (pending == Chunk.ROWS) flush(left, pairs);
            }
    }

    private void flush(Chunk left, Pairs pairs) {
        int count = pending;
        if (count == 0) return;
        pending = 0;
        pairsThisWindow += count;
        Limits.checkJoin(pairsThisWindow);
        Chunk joined = leftSelector
                .select(left, leftRows, count)
                .with(right.fetch(rightRows, count).columns());
        long[] present = right.present();
        long[] allowed = condition == null ? Vector.ONES : condition.test(joined);
        int kept = 0;
        for (int i = 0; i < count; i++) {
            long passes = present[i] & allowed[i];
            matched[leftRows[i]] |= passes;
            passing[kept] = i;
            leftRows[kept] = leftRows[i];
            rightRows[kept] = rightRows[i];
            kept += (int) passes;
        }
        if (kept > 0)
            pairs.accept(kept == count ? joined : pairSelector.select(joined, passing, kept), leftRows, rightRows);
    }
}
