package dev.braid.operators.aggregate;

import dev.braid.frame.Type;
import dev.braid.operators.plan.SortKey;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.KeyTable;
import dev.braid.operators.vector.Selector;
import dev.braid.operators.vector.Sorter;
import dev.braid.operators.vector.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** A weight for each value in each group. Counting values gives exact distinct counts and percentiles. */
final class Tally extends Accumulator {
    private static final List<SortKey> BY_VALUE = List.of(new SortKey(0, false, false));

    private final KeyTable entries;
    private final Vector fetched;
    private final Selector sorted = new Selector();
    private final Selector values = new Selector();
    private final Selector merged = new Selector();
    private final Vector foundWeights = Vector.of(Type.BIGINT);
    private final Vector owners = Vector.of(Type.BIGINT);
    private final int[] rows = new int[Chunk.ROWS];
    private final int[] ids = new int[Chunk.ROWS];
    private final int[] firstRows = new int[Chunk.ROWS];
    private long[] weights = {};
    private int capacity;

    /** Each group's entries are a chain. Links are an entry's number plus one, and 0 ends it. */
    private int[] firsts = {};

    private int[] nexts = {};

    /** The entries whose weight isn't zero. */
    private int live;

    private int[] liveInGroup = {};

    /** Whether all its weights are counts of rows, so that none is zero. */
    private boolean onlyCounts = true;

    /** Holds everything in the place of the entries, until the values become too many. */
    private @Nullable FewValues few;

    Tally(Type type) {
        entries = new KeyTable(List.of(Type.BIGINT, type));
        fetched = Vector.tallyOf(type);
        few = new FewValues(type);
    }

    @Override
    Vector[] stateColumns() {
        return new Vector[] {fetched.blank()};
    }

    @Override
    void grow(int groups) {
        capacity = groups;
        if (few != null) few.grow(groups);
        else {
            firsts = Arrays.copyOf(firsts, groups);
            liveInGroup = Arrays.copyOf(liveInGroup, groups);
        }
    }

    @Override
    void clear(int groups) {
        if (few != null) few.clear(groups);
        else {
            Arrays.fill(firsts, 0, groups, 0);
            Arrays.fill(liveInGroup, 0, groups, 0);
        }
        Arrays.fill(weights, 0, entries.size(), 0);
        entries.clear();
        live = 0;
        onlyCounts = true;
    }

    @Override
    void add(int[] groups, Chunk input, int at) {
        Chunk column = input.range(at, at + 1);
        long[] owner = owners.reset(input.size()).values();
        long[] nulls = column.column(0).nulls();
        int count = 0;
        if (!column.column(0).hasNulls()) for (; count < input.size(); count++) owner[count] = groups[count];
        else
            for (int i = 0; i < input.size(); i++) {
                rows[count] = i;
                owner[count] = groups[i];
                count += 1 - (int) nulls[i];
            }
        if (count == 0) return;
        Vector present = (count == input.size() ? column : values.select(column, rows, count)).column(0);
        weigh(owners, present, Vector.ONES, count, 1);
    }

    @Override
    void merge(int[] groups, Chunk states, int at) {
        mergeLists(groups, states.column(at), states.size(), 1);
    }

    /** Entries whose weights have cancelled out come along, since they count against the limit on a table's size. */
    @Override
    void absorb(Accumulator same, int[] groups, IntConsumer progress) {
        ((Tally) same).sendAll((theirs, value, weight, count) -> {
            long[] owner = owners.reset(count).values(), their = theirs.values();
            for (int i = 0; i < count; i++) owner[i] = groups[(int) their[i]];
            weigh(owners, value, weight, count, 1);
            progress.accept(count);
        });
    }

    private void sendAll(FewValues.Entries sink) {
        if (few != null) few.sendAll(sink);
        for (int from = 0; from < entries.size(); from += Chunk.ROWS) {
            int count = Math.min(Chunk.ROWS, entries.size() - from);
            Chunk pairs = entries.fetchRange(from, count);
            sink.add(pairs.column(0), pairs.column(1), Arrays.copyOfRange(weights, from, from + count), count);
        }
    }

    @Override
    boolean invertible() {
        return true;
    }

    @Override
    void subtract(int[] groups, Chunk states, int at) {
        mergeLists(groups, states.column(at), states.size(), -1);
    }

    @Override
    void fetch(int[] groups, int count, Vector[] states, int at) {
        states[at] = fetched;
        long[] starts = fetched.reset(count).lane(Vector.START);
        long[] ends = fetched.lane(Vector.END);
        int[] chosen = Arrays.copyOf(groups, count);
        if (few != null) few.count(chosen, ends);
        else for (int i = 0; i < count; i++) ends[i] = liveInGroup[chosen[i]];
        long sum = 0;
        for (int i = 0; i < count; i++) {
            starts[i] = sum;
            ends[i] = sum += ends[i];
        }
        int total = (int) sum;
        fetched.setEntriesLazily(() -> few != null ? few.list(chosen, total) : list(chosen, total));
    }

    /** Sorts all the groups' entries by value at once, and then deals them out to their groups. */
    private Chunk list(int[] groups, int total) {
        var found = new int[total];
        var places = new int[total];
        var next = new int[groups.length];
        for (int i = 0, entry = 0; i < groups.length; i++) {
            next[i] = entry;
            for (int link = firsts[groups[i]]; link != 0; link = nexts[link - 1]) {
                if (weights[link - 1] == 0) continue;
                places[entry] = i;
                found[entry++] = link - 1;
            }
        }
        Vector.gather(weights, found, total, foundWeights.reset(total).values());
        var unsorted = new Chunk(new Vector[] {entries.fetch(found, total).column(1), foundWeights}, total);
        for (int entry : Sorter.sort(unsorted, BY_VALUE, total)) found[next[places[entry]]++] = entry;
        return sorted.select(unsorted, found, total);
    }

    @Override
    long extraWeight(int groups) {
        return few != null ? few.weight() : entries.weight() + (long) Long.BYTES * entries.size();
    }

    @Override
    long extraBytes() {
        if (few != null) return few.bytes();
        long held = entries.bytes() + (long) Long.BYTES * weights.length + (long) Integer.BYTES * nexts.length;
        // A fetch lists a chunk of groups' entries, and copies them twice to sort them. With few groups that is all of
        // them.
        return held + 2 * held * Chunk.ROWS / Math.max(Chunk.ROWS, firsts.length);
    }

    int liveEntries() {
        return few != null ? few.liveEntries() : live;
    }

    /** Adds to the weight of each value in its owner's group. */
    void weigh(Vector groups, Vector given, long[] amounts, int count, int sign) {
        if (few instanceof FewValues full) {
            if (full.add(groups.values(), given, amounts, count, sign)) return;
            few = null;
            grow(capacity);
            full.sendAll((owner, value, weight, size) -> weigh(owner, value, weight, size, 1));
        }
        int known = entries.size();
        entries.insert(new Chunk(new Vector[] {groups, given}, count), ids);
        if (entries.size() > weights.length) {
            weights = Arrays.copyOf(weights, entries.size() * 3 / 2);
            nexts = Arrays.copyOf(nexts, weights.length);
        }
        long[] owner = groups.values();
        onlyCounts &= amounts == Vector.ONES && sign > 0;
        if (onlyCounts) {
            countRows(owner, count, known);
            return;
        }
        for (int i = 0; i < count; i++) {
            long before = weights[ids[i]];
            long after = before + sign * amounts[i];
            weights[ids[i]] = after;
            int revived = (int) (((after | -after) >>> 63) - ((before | -before) >>> 63));
            live += revived;
            liveInGroup[(int) owner[i]] += revived;
            if (ids[i] != known) continue;
            nexts[known++] = firsts[(int) owner[i]];
            firsts[(int) owner[i]] = known;
        }
    }

    /** Only the entries from {@code known} on come to life. They are numbered in the order of their first rows. */
    private void countRows(long[] owner, int count, int known) {
        long[] counts = weights;
        for (int i = 0; i < count; i++) counts[ids[i]]++;
        int added = entries.size() - known;
        for (int i = 0, found = 0; found < added; i++) {
            firstRows[found] = i;
            found += (known + found - 1 - ids[i]) >>> 31;
        }
        for (int i = 0; i < added; i++) {
            int group = (int) owner[firstRows[i]];
            liveInGroup[group]++;
            nexts[known + i] = firsts[group];
            firsts[group] = known + i + 1;
        }
        live += added;
    }

    private void mergeLists(int[] groups, Vector lists, int size, int sign) {
        long[] owner = owners.reset(Chunk.ROWS).values();
        Chunk listed = lists.entries();
        long[] starts = lists.lane(Vector.START);
        long[] ends = lists.lane(Vector.END);
        if (listed.size() == size && hasOneEach(starts, ends, size)) {
            for (int i = 0; i < size; i++) owner[i] = groups[i];
            weigh(listed, sign);
            return;
        }
        int count = 0;
        for (int i = 0; i < size; i++)
            for (int entry = (int) starts[i]; entry < ends[i]; entry++) {
                owner[count] = groups[i];
                rows[count++] = entry;
                if (count < Chunk.ROWS) continue;
                weigh(merged.select(listed, rows, count), sign);
                count = 0;
            }
        if (count > 0) weigh(merged.select(listed, rows, count), sign);
    }

    private static boolean hasOneEach(long[] starts, long[] ends, int size) {
        long odd = 0;
        for (int i = 0; i < size; i++) odd |= (starts[i] - i) | (ends[i] - i - 1);
        return odd == 0;
    }

    private void weigh(Chunk listed, int sign) {
        weigh(owners, listed.column(0), listed.column(1).values(), listed.size(), sign);
    }
}
