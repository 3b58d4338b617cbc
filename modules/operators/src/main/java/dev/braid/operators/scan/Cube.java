package dev.braid.operators.scan;

import dev.braid.operators.aggregate.Aggregation;
import dev.braid.operators.aggregate.States;
import dev.braid.operators.expr.ExprAnalysis;
import dev.braid.operators.expr.RunContext;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Selector;
import dev.braid.operators.vector.Vector;
import dev.braid.operators.vector.WordTable;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Some measures of a table's groups. It has an entry for each group and {@linkplain Cells cell} that has rows, so that a
 * row is added once however many conditions it meets. With one condition there is one cell.
 */
final class Cube {
    private static final byte[] ALWAYS = {1};

    /** Arrays that all of a scan's cubes use in turn. */
    static final class Scratch {
        final int[] rows = new int[Chunk.ROWS];
        final int[] groups = new int[Chunk.ROWS];
        private final int[] ids = new int[Chunk.ROWS];
        private final long[][] words = new long[1][Chunk.ROWS];
        final long[] wanted = new long[Chunk.ROWS];
    }

    /** Once it is sorted, the entries' states in the order of their groups. A constant stands for a column of any length. */
    final Vector[] sorted;

    /** Unless it is direct, each sorted entry's cell, and the rank of its group. */
    int[] sortedCells = {};

    int[] sortedRanks = {};

    private final States states;
    private final @Nullable Cells cells;

    /** Each entry's group and cell, unless it is direct. */
    private final @Nullable WordTable entries;

    private final int cellBits;
    private final int test;

    /** The computed columns that it reads, and for each of its inputs which of those that is. */
    private final int[] columns;

    private final int[] inputs;
    private final Selector selector = new Selector();
    private long[] wanted = Vector.ONES;

    /** @param columnOf says where an expression is in the chunks of computed columns */
    Cube(Layout.CubePlan plan, ToIntFunction<Expr> columnOf, Map<Expr, Ranges> ranges, RunContext context) {
        var aggregation = Aggregation.of(plan.measures);
        states = States.sideBySide(aggregation);
        sorted = aggregation.blankStateColumns();
        List<Expr> tests = plan.conditions.stream().map(Demand::expr).toList();
        cells = tests.size() > 1 ? new Cells(tests, plan.cuts, ranges, context) : null;
        cellBits = cells == null ? 0 : cells.bits();
        test = cells == null ? columnOf.applyAsInt(ExprAnalysis.isTrue(tests.getFirst())) : -1;
        entries = plan.isDirect ? null : new WordTable(new long[1][0], 0);
        List<Expr> distinct = aggregation.inputs().stream().distinct().toList();
        columns = distinct.stream().mapToInt(columnOf).toArray();
        inputs = aggregation.inputs().stream().mapToInt(distinct::indexOf).toArray();
    }

    /** For each cell, 1 if a condition holds there. */
    byte[] holds(int condition) {
        return cells == null ? ALWAYS : cells.holds(condition);
    }

    /** Gives 1 for each row that the next {@link #add} will take. */
    long[] choose(Chunk scanned, Chunk computed) {
        wanted = cells == null ? computed.column(test).values() : cells.find(scanned);
        return wanted;
    }

    /** The scratch has the group of each chosen row, in that row's place. */
    void add(Chunk computed, Scratch scratch, int groupCount) {
        int count = Selector.rowsUnlessAll(wanted, computed.size(), scratch.rows);
        if (count == 0) return;
        Chunk values = computed.pick(columns);
        int[] ids = scratch.groups;
        int[] cell = cells == null ? null : cells.found;
        if (count < computed.size()) {
            values = selector.select(values, scratch.rows, count);
            ids = gather(ids, scratch.rows, count, scratch.ids);
            if (cell != null) gather(cell, scratch.rows, count, cell);
        }
        if (entries != null) {
            long[] words = scratch.words[0];
            for (int i = 0; i < count; i++) words[i] = (long) ids[i] << cellBits;
            if (cell != null) for (int i = 0; i < count; i++) words[i] |= cell[i];
            ids = scratch.ids;
            entries.insert(scratch.words, count, ids);
        }
        states.extendTo(size(groupCount));
        states.add(ids, values.pick(inputs), 0);
    }

    /** @param groups for each of the other's groups, the same one here */
    void absorb(Cube other, int[] groups, int groupCount, Scratch scratch, RunContext context) {
        int[] own = groups;
        if (entries != null && other.entries != null) {
            own = new int[other.entries.size()];
            long[] theirs = other.entries.keys()[0];
            int[] same = cells == null || other.cells == null ? new int[1] : cells.same(other.cells);
            for (int from = 0; from < own.length; from += Chunk.ROWS) {
                int count = Math.min(Chunk.ROWS, own.length - from);
                for (int i = 0; i < count; i++)
                    scratch.words[0][i] =
                            (long) groups[group(theirs[from + i])] << cellBits | same[cell(theirs[from + i])];
                entries.insert(scratch.words, count, scratch.ids);
                System.arraycopy(scratch.ids, 0, own, from, count);
            }
        }
        other.states.extendTo(own.length);
        states.extendTo(size(groupCount));
        states.absorb(other.states, own, _ -> context.progress());
    }

    /** @param groups all of the table's, in order */
    void sort(int[] groups, int[] ranks, Scratch scratch, RunContext context) {
        int[] order = entries == null ? groups : byRank(entries, ranks);
        states.extendTo(order.length);
        for (int c = 0; c < sorted.length; c++) {
            boolean isReused = !sorted[c].isConstant() && !sorted[c].isTally() && !sorted[c].isText();
            if (!isReused) sorted[c] = sorted[c].blank();
        }
        for (int from = 0; from < order.length; from += Chunk.ROWS) {
            int count = Math.min(Chunk.ROWS, order.length - from);
            System.arraycopy(order, from, scratch.ids, 0, count);
            Vector[] fetched = states.fetch(scratch.ids, count);
            for (int c = 0; c < sorted.length; c++)
                if (fetched[c].isConstant()) sorted[c] = fetched[c];
                else (from == 0 ? sorted[c].reset(order.length) : sorted[c]).append(from, fetched[c], count);
            context.progress();
        }
    }

    boolean isDirect() {
        return entries == null;
    }

    boolean needsRanks() {
        return entries != null && entries.size() > 0;
    }

    /** The first sorted entry whose group has this rank or a later one. */
    int firstEntryOf(int rank) {
        int low = 0;
        for (int high = sortedRanks.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (sortedRanks[middle] < rank) low = middle + 1;
            else high = middle;
        }
        return low;
    }

    /** The weight of the values that one use is sure to get from it. */
    long leastListedWeight() {
        return cells == null ? states.largestListWeight() : 0;
    }

    long weight() {
        return states.weight();
    }

    /** With its sorted copy. */
    long bytes() {
        long bytes = states.bytes() + states.weight() + (cells == null ? 0 : cells.bytes());
        return entries == null ? bytes : bytes + entries.bytes() + 3L * Integer.BYTES * entries.size();
    }

    void clear() {
        states.clear();
        if (entries != null) entries.clear();
    }

    private int size(int groupCount) {
        return entries == null ? groupCount : entries.size();
    }

    /** A counting sort. */
    private int[] byRank(WordTable table, int[] ranks) {
        int size = table.size();
        long[] words = table.keys()[0];
        var order = new int[size];
        sortedCells = new int[size];
        sortedRanks = new int[size];
        if (size == 0) return order;
        var starts = new int[ranks.length + 1];
        for (int entry = 0; entry < size; entry++) starts[ranks[group(words[entry])] + 1]++;
        for (int rank = 0; rank < ranks.length; rank++) starts[rank + 1] += starts[rank];
        for (int entry = 0; entry < size; entry++) {
            int rank = ranks[group(words[entry])];
            int at = starts[rank]++;
            order[at] = entry;
            sortedCells[at] = cell(words[entry]);
            sortedRanks[at] = rank;
        }
        return order;
    }

    private int group(long word) {
        return (int) (word >>> cellBits);
    }

    private int cell(long word) {
        return (int) word & ((1 << cellBits) - 1);
    }

    private static int[] gather(int[] source, int[] rows, int count, int[] target) {
        for (int i = 0; i < count; i++) target[i] = source[rows[i]];
        return target;
    }
}
