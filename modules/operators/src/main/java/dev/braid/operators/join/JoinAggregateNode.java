package dev.braid.operators.join;

import dev.braid.operators.aggregate.Aggregation;
import dev.braid.operators.aggregate.Finisher;
import dev.braid.operators.aggregate.States;
import dev.braid.operators.expr.Evaluator;
import dev.braid.operators.expr.RunContext;
import dev.braid.operators.node.Shape;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Limits;

/** Emits each left row with aggregates over its matches. A row's place in its chunk is its group, so no key is hashed. */
public final class JoinAggregateNode extends ProbeNode implements Matcher.Pairs {
    private final Evaluator inputs;
    private final States states;
    private final Finisher finisher;
    private final long growthPerRow;
    private long growthThisWindow;

    public JoinAggregateNode(Shape left, Matcher matcher, Aggregation aggregation, RunContext scope) {
        super(left, matcher);
        inputs = new Evaluator(aggregation.inputs(), scope);
        states = new States(aggregation);
        finisher = new Finisher(aggregation);
        growthPerRow = aggregation.growthPerRow();
    }

    @Override
    void probe(Chunk left) {
        states.extendTo(left.size());
        matcher.match(left, this);
        emit(left.with(finisher.finish(new Chunk(states.fetchRange(0, left.size()), left.size()))));
        states.clear();
    }

    @Override
    public void accept(Chunk joined, int[] leftRows, int[] rightRows) {
        states.add(leftRows, inputs.evaluate(joined), 0);
        // What one chunk holds depends on the order of rows, so the limit is on the whole window.
        growthThisWindow += growthPerRow * joined.size();
        Limits.checkTable(growthThisWindow, "an aggregate over a join");
    }

    @Override
    public void advance() {
        super.advance();
        growthThisWindow = 0;
    }

    @Override
    public long workingBytes() {
        return super.workingBytes() + states.bytes();
    }
}
