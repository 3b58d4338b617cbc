package dev.braid.operators.node;

import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Limits;

/**
 * Passes on the first of a result's sorted rows, up to the one that reaches the limit on bytes, and counts the rest. That
 * last row is kept so that cutting each producer's rows first gives the same result.
 */
public final class ResultLimitNode extends OperatorNode {
    private long total;
    private long passed;
    private long weight;

    /** Counts rows of the result, whether or not they come this far. */
    public void count(long rows) {
        total += rows;
    }

    public long moreRows() {
        return total - passed;
    }

    @Override
    public void push(Chunk chunk) {
        int count = 0;
        for (; count < chunk.size() && weight <= Limits.RESULT_BYTES; count++) weight += chunk.weight(count, count + 1);
        passed += count;
        emit(new Chunk(chunk.columns(), count));
    }

    @Override
    public void advance() {
        total = passed = weight = 0;
    }
}
