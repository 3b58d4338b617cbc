package dev.braid.runner;

import dev.braid.frame.Schema;
import dev.braid.wire.MalformedException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/** How much of a cluster's input the files have, as its exports tell. With no export among them, they are all that there is. */
final class Coverage {
    private final Set<String> givenStreams = new HashSet<>();
    private final Map<String, WindowSet> ofStreams = new HashMap<>();

    /** Those with no heading among their files have only their rows to show which windows they cover. */
    private final Set<String> headedStreams = new HashSet<>();

    private final Map<Timeline.Feed, WindowSet> exported = new HashMap<>();
    private final Map<Timeline.Feed, WindowSet> passedOver = new HashMap<>();
    private final Map<String, Set<Map<String, List<String>>>> filters = new HashMap<>();
    private final Map<String, Long> latestFrom = new HashMap<>();
    private final Map<String, Long> newestLatestFrom = new HashMap<>();
    private boolean hasExport;

    /** What the file under way has shown. */
    private boolean hasHeading;

    private long firstOfFile = Long.MAX_VALUE;
    private long lastOfFile = Long.MIN_VALUE;

    /** @param isCut whether {@code braid export} cut the line from a batch */
    void note(Timeline.Feed feed, Schema schema, ExportNotes notes, boolean isCut) {
        hasExport |= isCut || notes.span() != null || notes.leftOut() != null;
        if (notes.span() instanceof ExportNotes.Span(long from, long to)) {
            hasHeading = true;
            headedStreams.add(feed.stream());
            windowsOf(feed.stream(), ofStreams).add(from, to);
            windowsOf(feed, notes.withoutSite() ? passedOver : exported).add(from, to);
        }
        if (notes.only() instanceof Map<String, List<String>> only) noteFilter(feed.stream(), schema, only);
        if (notes.latestFrom() instanceof Map<String, Long> starts)
            starts.forEach((query, from) -> latestFrom.merge(query, from, Math::min));
        if (notes.newestLatestFrom() instanceof Map<String, Long> starts)
            starts.forEach((query, from) -> newestLatestFrom.merge(query, from, Math::max));
    }

    /** The rows that two exports have of one batch are told apart by the run's columns. */
    private void noteFilter(String stream, Schema schema, Map<String, List<String>> only) {
        Set<Map<String, List<String>>> all = filters.computeIfAbsent(stream, _ -> new HashSet<>());
        if (!all.add(only) || all.size() == 1) return;
        for (Map<String, List<String>> filter : all)
            for (String column : filter.keySet())
                if (schema.indexOf(column) < 0)
                    throw new MalformedException("the exports of " + stream
                            + " differ in their --only, so the script must declare the column " + column);
    }

    void noteRows(long first, long last) {
        firstOfFile = Math.min(firstOfFile, first);
        lastOfFile = Math.max(lastOfFile, last);
    }

    void endFile(String stream) {
        givenStreams.add(stream);
        if (!hasHeading && firstOfFile <= lastOfFile)
            windowsOf(stream, ofStreams).add(firstOfFile, lastOfFile);
        hasHeading = false;
        firstOfFile = Long.MAX_VALUE;
        lastOfFile = Long.MIN_VALUE;
    }

    boolean hasExport() {
        return hasExport;
    }

    /** The one window in which all of a query's LATEST tables began, if the exports show that. */
    OptionalLong startOfTables(String query, int tables) {
        if (!(latestFrom.get(query) instanceof Long oldest)) return OptionalLong.empty();
        boolean isOfAll = newestLatestFrom.get(query) instanceof Long newest ? newest.equals(oldest) : tables == 1;
        return isOfAll ? OptionalLong.of(oldest) : OptionalLong.empty();
    }

    boolean lacksWindows(String stream, long first, long last) {
        if (headedStreams.contains(stream)) return !windowsOf(stream, ofStreams).containsAll(first, last);
        return hasExport && !givenStreams.contains(stream);
    }

    /** Those that an export did without in one of these windows, and that no other has there. */
    List<Timeline.Feed> lackedFeeds(long first, long last) {
        return passedOver.entrySet().stream()
                .filter(feed -> feed.getValue().exceeds(windowsOf(feed.getKey(), exported), first, last))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static <K> WindowSet windowsOf(K key, Map<K, WindowSet> sets) {
        return sets.computeIfAbsent(key, _ -> new WindowSet());
    }
}
