package dev.braid.catalog;

import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;

/**
 * Windows in which some queries did without a site that has since returned. Exports and questions name them.
 *
 * @param queries each by its {@linkplain Lineage#firstVersion first version}
 */
public record PastAbsence(LeftOutSpan span, List<Long> queries) {
    private static final int MOST_KEPT = 10_000;

    /** Adds a span of one query to a list that is in the order of its ends. */
    public static void add(List<PastAbsence> past, LeftOutSpan span, long query) {
        var added = new PastAbsence(span, List.of(query));
        int index = past.size() - 1;
        while (index >= 0 && !past.get(index).span.equals(span)) index--;
        if (index >= 0) past.set(index, past.get(index).joining(added, span));
        else past.add(added);
        past.sort(Comparator.comparingLong(absence -> absence.span.endWindow()));
        if (past.size() <= MOST_KEPT) return;
        PastAbsence oldest = past.removeFirst();
        past.set(0, oldest.joining(past.getFirst(), oldest.span.blurredWith(past.getFirst().span)));
    }

    private PastAbsence joining(PastAbsence other, LeftOutSpan both) {
        var all = new TreeSet<>(queries);
        all.addAll(other.queries);
        return new PastAbsence(both, List.copyOf(all));
    }
}
