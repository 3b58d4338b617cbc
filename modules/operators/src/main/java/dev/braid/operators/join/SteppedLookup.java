package dev.braid.operators.join;

import dev.braid.operators.node.RowStep;
import dev.braid.operators.vector.Chunk;

/** Applies a step to only the rows that a join asks for. */
public final class SteppedLookup extends LookupView {
    private final RowStep step;
    private final long[] passed = new long[Chunk.ROWS];

    public SteppedLookup(Lookup source, RowStep step) {
        super(source);
        this.step = step;
    }

    @Override
    public Chunk fetch(int[] rows, int count) {
        Chunk fetched = source.fetch(rows, count);
        if (!(step instanceof RowStep.Filter filter)) return step.apply(fetched);
        long[] before = source.present();
        long[] kept = filter.test(fetched);
        for (int i = 0; i < count; i++) passed[i] = before[i] & kept[i];
        return fetched;
    }

    @Override
    public long[] present() {
        return step instanceof RowStep.Filter ? passed : source.present();
    }
}
