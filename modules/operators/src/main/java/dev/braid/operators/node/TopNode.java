package dev.braid.operators.node;

import dev.braid.frame.Type;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.SortKey;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Limits;
import dev.braid.operators.vector.Order;
import dev.braid.operators.vector.RowStore;
import dev.braid.operators.vector.Selector;
import dev.braid.operators.vector.Sorter;
import dev.braid.operators.vector.Vector;
import java.util.ArrayList;
import java.util.List;

/** Emits the rows of each group that have some ranks, in order. */
public final class TopNode extends OperatorNode {
    private static final int LEAST_ROWS_TO_PRUNE = Chunk.ROWS / 2;

    private final Shape shape;
    private final List<SortKey> groups = new ArrayList<>();
    private final List<SortKey> order;
    private final List<SortKey> totalOrder;
    private final Operator.Ranking ranking;
    private final long offset;
    private final long lastRank;
    private final boolean ranksCanTie;
    private final Selector selector = new Selector();
    private final int[] chosen = new int[Chunk.ROWS];
    private RowStore rows;
    private int keptByPruning;
    private long weightKeptByPruning;
    /** Rows that come after this much weight in their group are of no use. */
    private long usefulWeight = Long.MAX_VALUE;

    public TopNode(Shape shape, Operator.TopN top) {
        this.shape = shape;
        for (int column : top.groups()) groups.add(new SortKey(column, false, false));
        order = top.order();
        var keys = new ArrayList<>(groups);
        keys.addAll(order);
        totalOrder = Order.total(keys, shape.types().size());
        ranking = top.ranking();
        offset = top.offset();
        lastRank = offset + Math.min(top.limit(), Long.MAX_VALUE - offset);
        ranksCanTie = ranking == Operator.Ranking.RANK || ranking == Operator.Ranking.DENSE_RANK;
        rows = new RowStore(shape.types());
    }

    public static TopNode sorting(Shape shape, List<SortKey> order) {
        return first(Long.MAX_VALUE, shape, order);
    }

    public static TopNode first(long rows, Shape shape, List<SortKey> order) {
        return new TopNode(shape, new Operator.TopN(0, List.of(), order, 0, rows, Operator.Ranking.NONE));
    }

    /** The rows that a {@link ResultLimit} may pass on of each group, and perhaps some more. */
    public static TopNode ofResult(Shape shape, List<Integer> groups, List<SortKey> order, int shownColumns) {
        var top = new TopNode(shape, new Operator.TopN(0, groups, order, 0, Limits.RESULT_ROWS, Operator.Ranking.NONE));
        top.usefulWeight = shownColumns == 0 ? Limits.RESULT_BYTES : Limits.SORTED_RESULT_BYTES;
        return top;
    }

    @Override
    public void push(Chunk chunk) {
        rows.append(groups.isEmpty() && lastRank > 0 && keptByPruning == lastRank ? contenders(chunk) : chunk);
        // How many tied rows survive pruning depends on their order, and whether a limit is reached must not.
        if (ranksCanTie || lastRank > Integer.MAX_VALUE) Limits.checkTable(rows.weight(), "the rows to sort");
        else if (rows.size() >= Math.max(LEAST_ROWS_TO_PRUNE, 2 * keptByPruning)
                || rows.weight() / 2 > Math.max(usefulWeight, weightKeptByPruning)) prune();
    }

    @Override
    public void absorb(OperatorNode same) {
        var other = (TopNode) same;
        other.selector.send(other.rows.rows(), Chunk.everyRow(other.rows.size()), other.rows.size(), chunk -> {
            push(chunk);
            emitted.accept(chunk.size());
        });
    }

    @Override
    public long workingBytes() {
        return rows.bytes();
    }

    @Override
    public void finish() {
        Ranked ranked = rank();
        Vector ranks = Vector.of(Type.BIGINT);

        for (int next = 0; next < ranked.count(); ) {
            int count = 0;
            long[] numbers = ranks.reset(Math.min(Chunk.ROWS, ranked.count())).values();
            for (; next < ranked.count() && count < Chunk.ROWS; next++)
                if (ranked.ranks()[next] > offset) {
                    numbers[count] = ranked.ranks()[next];
                    chosen[count++] = ranked.rows()[next];
                }
            Chunk chunk = selector.select(rows.rows(), chosen, count);
            emit(ranking == Operator.Ranking.NONE ? chunk : chunk.with(ranks));
        }
    }

    @Override
    public void advance() {
        rows.clear();
        keptByPruning = 0;
        weightKeptByPruning = 0;
    }

    /** The rows that beat the last of a full ranking. Soon that is hardly any. */
    private Chunk contenders(Chunk chunk) {
        Chunk kept = rows.rows();
        int possible = listPossible(chunk, kept);
        int count = 0;
        // Equal rows may still differ in their input order, by which sorting decides.
        int losing = chunk.hasOrder() ? 1 : 0;
        for (int i = 0; i < possible; i++)
            if (Order.compareRows(totalOrder, chunk, chosen[i], kept, keptByPruning - 1) < losing)
                chosen[count++] = chosen[i];
        return selector.select(chunk, chosen, count);
    }

    /** Lists the rows in {@link #chosen}, less those that lose on the first key if that is a plain number. */
    private int listPossible(Chunk chunk, Chunk kept) {
        if (totalOrder.isEmpty()) return 0;
        SortKey key = totalOrder.getFirst();
        Vector column = chunk.column(key.column());
        Vector last = kept.column(key.column());
        if (column.laneCount() != 1 || column.type().kind() == Type.Kind.DOUBLE || last.isNull(keptByPruning - 1))
            return Selector.rowsWhere(Vector.ONES, chunk.size(), chosen);
        long flip = key.descending() ? -1 : 0;
        long bound = last.values()[keptByPruning - 1] ^ flip;
        long[] values = column.values();
        long[] nulls = column.nulls();
        int count = 0;
        for (int row = 0; row < chunk.size(); row++)
            if ((values[row] ^ flip) <= bound || nulls[row] != 0) chosen[count++] = row;
        return count;
    }

    private void prune() {
        Ranked ranked = rank();
        var kept = new RowStore(shape.types());
        selector.send(rows.rows(), ranked.rows(), useful(ranked), kept::append);
        rows = kept;
        keptByPruning = kept.size();
        weightKeptByPruning = kept.weight();
    }

    /** Later input can only put more weight before a row, so the result doesn't depend on when rows are pruned. */
    private int useful(Ranked ranked) {
        if (rows.weight() <= usefulWeight) return ranked.count();
        Chunk all = rows.rows();
        int count = 0;
        long before = 0;
        for (int i = 0, previous = 0; i < ranked.count(); i++) {
            int row = ranked.rows()[i];
            if (Order.compareRows(groups, all, row, all, previous) != 0) before = 0;
            if (before <= usefulWeight) ranked.rows()[count++] = row;
            before += all.weight(row, row + 1);
            previous = row;
        }
        return count;
    }

    /** The rows up to the last rank of each group. */
    private record Ranked(int[] rows, int[] ranks, int count) {}

    private Ranked rank() {
        Chunk all = rows.rows();
        boolean prefixOnly = groups.isEmpty() && !ranksCanTie;
        int[] sorted = Sorter.sort(all, totalOrder, prefixOnly ? lastRank : all.size());
        int considered = prefixOnly ? (int) Math.min(lastRank, all.size()) : all.size();
        var ranks = new int[considered];
        int count = 0;
        for (int i = 0, previous = 0, position = 0, rank = 0; i < considered; i++) {
            int row = sorted[i];
            if (i == 0 || Order.compareRows(groups, all, row, all, previous) != 0) position = rank = 0;
            position++;
            if (!ranksCanTie || position == 1) rank = position;
            else if (Order.compareRows(order, all, row, all, previous) != 0)
                rank = ranking == Operator.Ranking.RANK ? position : rank + 1;
            previous = row;
            if (rank > lastRank) continue;
            sorted[count] = row;
            ranks[count++] = rank;
        }
        Limits.checkTable((long) Long.BYTES * all.width() * count, "the top rows");
        return new Ranked(sorted, ranks, count);
    }
}
