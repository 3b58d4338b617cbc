package dev.braid.catalog;

import dev.braid.operators.plan.ResultInput;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Windows of a query that left a site out. Kept results outlive their versions, and a window with no rows leaves no mark in their files. */
public record LeftOutSpan(String site, long firstWindow, long endWindow) {
    /** Stands for the sites of the oldest spans, once there are too many to tell apart. */
    public static final String UNKNOWN = "(unknown)";

    private static final int MOST_KEPT = 500;

    /** A version's own, and those that it has inherited. */
    public static List<LeftOutSpan> upTo(Query version) {
        var spans = new ArrayList<>(version.lineage().leftOut());
        spans.addAll(of(version));
        return spans;
    }

    /** A version's own, less those that have become {@link PastAbsence}s. */
    public static List<LeftOutSpan> of(Query version) {
        Stream<LeftOutSpan> spans = version.timeline().equals(Timeline.NONE)
                ? version.leftOutSites().stream().map(site -> new LeftOutSpan(site, 0, Query.OPEN))
                : version.timeline().absences().stream()
                        .map(absence -> new LeftOutSpan(absence.site(), absence.firstWindow(), absence.endWindow()));
        return spans.map(span -> new LeftOutSpan(
                        span.site,
                        Math.max(span.firstWindow, version.firstWindow()),
                        Math.min(span.endWindow, version.endWindow())))
                .filter(span -> span.firstWindow < span.endWindow)
                .toList();
    }

    /** The windows of a reader that look back on this span of one of its inputs. */
    Optional<LeftOutSpan> seenBy(Query reader, ResultInput read) {
        if (endWindow <= reader.inputFromWindow()) return Optional.empty();
        long first = Math.max(Math.max(firstWindow, reader.inputFromWindow()) + read.newest(), reader.firstWindow());
        long end = Math.min(endWindow == Query.OPEN ? endWindow : endWindow + read.oldest(), reader.endWindow());
        return first < end ? Optional.of(new LeftOutSpan(site, first, end)) : Optional.empty();
    }

    LeftOutSpan blurredWith(LeftOutSpan other) {
        return new LeftOutSpan(UNKNOWN, Math.min(firstWindow, other.firstWindow), Math.max(endWindow, other.endWindow));
    }

    /** Gives a version the spans of an earlier one that leaves the catalog, as far as they reach the kept results. */
    public static Query bequeath(Query retired, Query heir, long keptFromWindow) {
        var spans = new ArrayList<>(upTo(retired));
        spans.addAll(heir.lineage().leftOut());
        spans.removeIf(span -> span.endWindow <= keptFromWindow);
        spans.sort(Comparator.comparingLong(LeftOutSpan::firstWindow));
        while (spans.size() > MOST_KEPT) {
            LeftOutSpan oldest = spans.removeFirst();
            spans.set(0, oldest.blurredWith(spans.getFirst()));
        }
        return heir.with(heir.lineage().withLeftOut(List.copyOf(spans)));
    }
}
