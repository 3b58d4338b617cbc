package dev.braid.operators.node;

import dev.braid.operators.vector.Chunk;

/** Applies a {@link RowStep} to what passes. */
public final class StepNode extends OperatorNode {
    private final RowStep step;
    private final Chunk fallback;
    private boolean sawRows;

    /** @param fallback stands in for the input of a window in which there is none */
    public StepNode(RowStep step, Chunk fallback) {
        this.step = step;
        this.fallback = fallback;
    }

    @Override
    public void push(Chunk chunk) {
        sawRows = true;
        emit(step.apply(chunk));
    }

    @Override
    public void finish() {
        if (!sawRows && fallback.size() > 0) push(fallback);
    }

    @Override
    public void advance() {
        sawRows = false;
    }
}
