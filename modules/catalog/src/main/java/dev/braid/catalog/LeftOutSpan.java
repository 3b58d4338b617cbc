package dev.braid.catalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Windows of a query that left a site out. Kept results outlive their versions, and a window with no rows leaves no mark in their files. */
public record LeftOutSpan(String site, long firstWindow, long endWindow) {
    /** Stands for the sites of the oldest spans, once there are too many to tell apart. */
    public static final String UNKNOWN = "(unknown)";

    private static final int MOST_KEPT = 500;

    /** A version's own, and those that it has inherited. */
    public static List<LeftOutSpan> upTo(Query version) {
        var spans = new ArrayList<>(version.lineage().leftOut());
        if (version.firstWindow() < version.endWindow())
            for (String site : version.leftOutSites())
                spans.add(new LeftOutSpan(site, version.firstWindow(), version.endWindow()));
        return spans;
    }

    /** Gives a version the spans of an earlier one that leaves the catalog, as far as they reach the kept results. */
    public static Query bequeath(Query retired, Query heir, long keptFromWindow) {
        var spans = new ArrayList<>(upTo(retired));
        spans.addAll(heir.lineage().leftOut());
        spans.removeIf(span -> span.endWindow <= keptFromWindow);
        spans.sort(Comparator.comparingLong(LeftOutSpan::firstWindow));
        while (spans.size() > MOST_KEPT) {
            LeftOutSpan oldest = spans.removeFirst();
            spans.set(
                    0,
                    new LeftOutSpan(
                            UNKNOWN, oldest.firstWindow, Math.max(oldest.endWindow, spans.getFirst().endWindow)));
        }
        return heir.with(heir.lineage().withLeftOut(List.copyOf(spans)));
    }
}
