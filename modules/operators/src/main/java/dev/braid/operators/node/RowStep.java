package dev.braid.operators.node;

import dev.braid.operators.aggregate.Finisher;
import dev.braid.operators.expr.Evaluator;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Selector;
import java.util.BitSet;
import java.util.function.Function;

/** Work on each chunk that keeps nothing: a filter, a projection, or the finishing of states. */
public sealed interface RowStep {
    /** May have no rows. Good until the next call. */
    Chunk apply(Chunk chunk);

    /** Keeps the rows for which a condition is true. */
    final class Filter implements RowStep {
        private final Evaluator condition;
        private final Selector selector;
        private final int[] rows = new int[Chunk.ROWS];

        public Filter(Evaluator condition, BitSet needed) {
            this.condition = condition;
            selector = new Selector(needed);
        }

        public long[] test(Chunk chunk) {
            return condition.test(chunk);
        }

        @Override
        public Chunk apply(Chunk chunk) {
            return selector.where(chunk, test(chunk), rows);
        }
    }

    /** Keeps the groups for which a condition on their results is true, before the other results are worked out. */
    final class Having implements RowStep {
        private final Function<Chunk, long[]> test;
        private final BitSet needed = new BitSet();
        private final Selector selector = new Selector(needed);
        private final int[] rows = new int[Chunk.ROWS];

        public Having(Function<Chunk, long[]> test) {
            this.test = test;
        }

        /** Before its first rows. */
        public void keep(int[] columns) {
            for (int column : columns) needed.set(column);
        }

        @Override
        public Chunk apply(Chunk chunk) {
            return selector.where(chunk, test.apply(chunk), rows);
        }
    }

    record Project(Evaluator columns) implements RowStep {
        @Override
        public Chunk apply(Chunk chunk) {
            return columns.evaluate(chunk);
        }
    }

    record Pick(int[] columns) implements RowStep {
        @Override
        public Chunk apply(Chunk chunk) {
            return chunk.pick(columns);
        }
    }

    record Finish(int keys, Finisher finisher) implements RowStep {
        @Override
        public Chunk apply(Chunk chunk) {
            return chunk.range(0, keys).with(finisher.finish(chunk.range(keys, chunk.width())));
        }
    }
}
