package dev.braid.replica.table;

import dev.braid.operators.Compactor;
import dev.braid.operators.plan.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Merges a checkpoint's parts in turn with the changes since, and halves or joins them as their weights require. One thread at a time. */
final class PartMerger {
    private static final long MOST_WEIGHT = 4 << 20;
    /** One key may weigh more than a part should. */
    private static final int MOST_PARTS = 1 << 16;

    private record Weighed(SharePart part, long weight) {
        KeyRange range() {
            return part.range();
        }
    }

    private final Supplier<Compactor> compactors;
    private final List<byte[]> changes;
    private final long window;
    private final LongConsumer meter;
    /** First halves, which may yet be joined with what follows. */
    private final List<Weighed> undecided = new ArrayList<>();

    /** {@code changes} has a frame for each of the widest ranges, in one round or more. */
    PartMerger(Supplier<Compactor> compactors, List<byte[]> changes, long window, LongConsumer meter) {
        this.compactors = compactors;
        this.changes = changes;
        this.window = window;
        this.meter = meter;
    }

    /** The next parts of the new share, if any are settled. An empty table has no {@code older} rows. */
    List<SharePart> merge(KeyRange range, List<byte[]> older) {
        Compactor compactor = compactors.get();
        older.forEach(compactor::add);
        int widest = range.slice() / (range.slices() / SharePart.LEAST_PARTS);
        for (int i = widest; i < changes.size(); i += SharePart.LEAST_PARTS)
            compactor.add(
                    range.slices() == SharePart.LEAST_PARTS
                            ? changes.get(i)
                            : compactor.divide(changes.get(i), List.of(range)).getFirst());
        compactor.forgetBefore(window);
        meter.accept(compactor.heapBytes());

        var settled = new ArrayList<SharePart>();
        place(new SharePart(range, compactor.frames(1).getFirst()), compactor, settled);
        return settled;
    }

    private void place(SharePart part, Compactor compactor, List<SharePart> settled) {
        var next = new Weighed(part, compactor.weigh(part.rows()));
        if (next.weight() > MOST_WEIGHT && part.range().slices() < MOST_PARTS) {
            List<KeyRange> halves = part.range().split(2);
            List<byte[]> rows = compactor.divide(part.rows(), halves);
            for (int half = 0; half < 2; half++)
                place(new SharePart(halves.get(half), rows.get(half)), compactor, settled);
            return;
        }

        while (!undecided.isEmpty() && fitTogether(undecided.getLast(), next))
            next = joined(undecided.removeLast(), next);
        undecided.add(next);
        if (next.range().slices() > SharePart.LEAST_PARTS && next.range().slice() % 2 == 0) return;
        undecided.forEach(each -> settled.add(each.part()));
        undecided.clear();
    }

    private static boolean fitTogether(Weighed first, Weighed second) {
        return first.range().slices() == second.range().slices() && first.weight() + second.weight() <= MOST_WEIGHT;
    }

    private Weighed joined(Weighed first, Weighed second) {
        Compactor both = compactors.get();
        both.add(first.part().rows());
        both.add(second.part().rows());
        var range = new KeyRange(first.range().slice() / 2, first.range().slices() / 2);
        return new Weighed(new SharePart(range, both.frames(1).getFirst()), first.weight() + second.weight());
    }
}
