package dev.braid.results;

import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What one node's history lacks, going by its files. The placer compares these to see who has the last copy of a window.
 *
 * @param results by query, for those with gaps. Null if the node keeps no results.
 * @param rows by trio and then by stream. It has nothing of the others.
 */
public record HistoryGaps(@Nullable SortedMap<String, Gaps> results, SortedMap<String, SortedMap<String, Gaps>> rows) {
    public static final HistoryGaps NO_HISTORY = new HistoryGaps(null, Collections.emptySortedMap());

    /** @param edges in order, the first window of each gap and the first after it */
    public record Gaps(List<Long> edges) {
        public static final Gaps NONE = new Gaps(List.of());
        public static final Gaps EVERYTHING = new Gaps(List.of(0L));

        public boolean include(long window) {
            int index = Collections.binarySearch(edges, window);
            return (index < 0 ? -index - 1 : index + 1) % 2 == 1;
        }
    }

    public Gaps ofQuery(String name) {
        return results == null ? Gaps.EVERYTHING : results.getOrDefault(name, Gaps.NONE);
    }

    public Gaps ofRows(String trio, String stream) {
        return rows.getOrDefault(trio, Collections.emptySortedMap()).getOrDefault(stream, Gaps.EVERYTHING);
    }
}
