package dev.braid.operators.node;

import dev.braid.operators.expr.Evaluator;
import dev.braid.operators.expr.RunContext;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Limits;
import dev.braid.operators.vector.Sink;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Aggregates rows, or merges partial rows, and emits one partial row for each key. */
public sealed class GroupNode extends OperatorNode permits MergeNode {
    static final String LIMITED = "one window's groups";

    private final Shape shape;
    private final @Nullable Evaluator inputs;
    private final int[] keyColumns;
    private final int statesAt;
    private final int[] ids = new int[Chunk.ROWS];
    private Groups groups;
    private long peakWeight;
    private boolean sorted;
    private boolean stale;

    GroupNode(Shape shape, @Nullable Evaluator inputs, int[] keyColumns, int statesAt) {
        this.shape = shape;
        this.inputs = inputs;
        this.keyColumns = keyColumns;
        this.statesAt = statesAt;
        groups = new Groups(shape);
    }

    public static GroupNode aggregating(Shape shape, List<Expr> keys, RunContext scope) {
        var exprs = new ArrayList<>(keys);
        exprs.addAll(shape.partial().inputs());
        return new GroupNode(shape, new Evaluator(exprs, scope), Chunk.everyRow(keys.size()), keys.size());
    }

    /** Merges by some of the input's {@code inputKeys} keys. */
    public static GroupNode merging(Shape shape, int[] keyColumns, int inputKeys) {
        return new GroupNode(shape, null, keyColumns, inputKeys);
    }

    public static GroupNode merging(Shape shape) {
        return merging(
                shape, Chunk.everyRow(shape.types().size()), shape.types().size());
    }

    /** Makes it emit in the order of its keys. */
    public GroupNode sorted() {
        sorted = true;
        return this;
    }

    @Override
    public void push(Chunk chunk) {
        if (stale) refresh();
        Chunk rows = inputs == null ? chunk : inputs.evaluate(chunk);
        groups.locate(rows.pick(keyColumns), ids);
        if (inputs == null) groups.states.merge(ids, rows, statesAt);
        else groups.states.add(ids, rows, statesAt);
        checkWeight();
    }

    @Override
    public void absorb(OperatorNode same) {
        var other = (GroupNode) same;
        if (other.size() == 0) return;
        if (stale) refresh();
        groups.absorb(other.groups, emitted);
        checkWeight();
    }

    @Override
    public void finish() {
        if (stale) refresh();
        if (!hasConsumers()) return;
        if (sorted) groups.send(groups.sorted(), groups.keys.size(), this::emit);
        else groups.sendAll(this::emit);
    }

    /** How many groups the window has so far. */
    private int size() {
        return stale ? 0 : groups.keys.size();
    }

    /** Gives the window's rows once more, in any order. It has them until the next window's first rows come. */
    public void sendAgain(Sink sink) {
        groups.sendAll(sink);
    }

    @Override
    public void advance() {
        stale = true;
    }

    @Override
    public long workingBytes() {
        return groups.bytes();
    }

    private void checkWeight() {
        Limits.checkTable(groups.weight(), LIMITED);
    }

    /** Keeps the last window's memory, unless a burst has passed. Clearing it only now brings it into the cache. */
    final void refresh() {
        stale = false;
        long weight = groups.weight();
        peakWeight = Math.max(peakWeight, weight);
        if (peakWeight > 4 * weight + (1 << 20)) {
            groups = new Groups(shape);
            peakWeight = 0;
        } else groups.clear();
    }
}
