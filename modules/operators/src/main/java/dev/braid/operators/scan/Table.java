package dev.braid.operators.scan;

import dev.braid.operators.expr.ExprAnalysis;
import dev.braid.operators.expr.RunContext;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.KeyTable;
import dev.braid.operators.vector.Limits;
import dev.braid.operators.vector.Selector;
import dev.braid.operators.vector.Vector;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/** The groups of all uses with the same keys, which are looked up and sorted once for them all. */
final class Table {
    /** For each group, two words and two numbers. */
    private static final int SORTING_BYTES = 24;

    final List<Cube> cubes;

    /** Once it is sorted. A group's place here is its <i>rank</i>. */
    Chunk sortedKeys = Chunk.EMPTY;

    private final KeyTable keys;
    private final int[] keyColumns;
    private final Selector selector = new Selector();

    /** The most state columns of a use that has all of the groups, or -1 if none is sure to. */
    private final int widestWhole;

    Table(Layout.TablePlan plan, ToIntFunction<Expr> columnOf, Map<Expr, Ranges> ranges, RunContext context) {
        keys = new KeyTable(ExprAnalysis.types(plan.keys));
        keyColumns = plan.keys.stream().mapToInt(columnOf).toArray();
        cubes = plan.cubes.stream()
                .map(cube -> new Cube(cube, columnOf, ranges, context))
                .toList();
        widestWhole = plan.demands.stream()
                .filter(demand -> demand.condition().isEmpty())
                .mapToInt(demand -> demand.needs().size())
                .max()
                .orElse(-1);
    }

    void add(Chunk scanned, Chunk computed, Cube.Scratch scratch) {
        long[] wanted = Vector.ZEROS;
        for (Cube cube : cubes) wanted = either(wanted, cube.choose(scanned, computed), scanned.size(), scratch.wanted);
        int count = Selector.rowsUnlessAll(wanted, scanned.size(), scratch.rows);
        if (count == 0) return;
        int[] groups = scratch.groups;
        if (count == scanned.size()) keys.insert(computed.pick(keyColumns), groups);
        else {
            keys.insert(selector.select(computed.pick(keyColumns), scratch.rows, count), groups);
            for (int i = count - 1; i >= 0; i--) groups[scratch.rows[i]] = groups[i];
        }
        for (Cube cube : cubes) cube.add(computed, scratch, keys.size());
        checkWeight();
    }

    void absorb(Table other, Cube.Scratch scratch, RunContext context) {
        var own = new int[other.keys.size()];
        for (int from = 0; from < own.length; from += Chunk.ROWS) {
            int count = Math.min(Chunk.ROWS, own.length - from);
            keys.insert(other.keys.fetchRange(from, count), scratch.groups);
            System.arraycopy(scratch.groups, 0, own, from, count);
            context.progress();
        }
        for (int c = 0; c < cubes.size(); c++)
            cubes.get(c).absorb(other.cubes.get(c), own, keys.size(), scratch, context);
        checkWeight();
    }

    void sort(Cube.Scratch scratch, RunContext context) {
        int size = keys.size();
        sortedKeys = Chunk.EMPTY;
        if (size == 0) return;
        int[] order = keys.sorted();
        var ranks = new int[cubes.stream().anyMatch(Cube::needsRanks) ? size : 0];
        for (int rank = 0; rank < ranks.length; rank++) ranks[order[rank]] = rank;
        for (Cube cube : cubes) cube.sort(order, ranks, scratch, context);
        sortedKeys = keys.fetch(order, size);
    }

    long weight() {
        return keys.weight() + cubes.stream().mapToLong(Cube::weight).sum();
    }

    /** With the room for sorting it, which is taken only later. */
    long bytes() {
        long bytes = keys.bytes() + keys.weight() + (long) SORTING_BYTES * keys.size();
        for (Cube cube : cubes) bytes += cube.bytes();
        return bytes;
    }

    void clear() {
        keys.clear();
        cubes.forEach(Cube::clear);
    }

    /** Stops early what {@link ScannedGroups} is sure to stop, whichever uses share the table. */
    private void checkWeight() {
        long least = widestWhole < 0 ? 0 : keys.weight() + (long) Long.BYTES * widestWhole * keys.size();
        for (Cube cube : cubes) least = Math.max(least, cube.leastListedWeight());
        Limits.checkTable(least, ScannedGroups.WHAT);
    }

    private static long[] either(long[] a, long[] b, int count, long[] result) {
        if (a == Vector.ONES || b == Vector.ZEROS) return a;
        if (b == Vector.ONES || a == Vector.ZEROS) return b;
        for (int i = 0; i < count; i++) result[i] = a[i] | b[i];
        return result;
    }
}
