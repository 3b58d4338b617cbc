package dev.braid.history;

import dev.braid.catalog.Catalog;
import dev.braid.frame.StreamDefinition;
import dev.braid.history.keep.Chores;
import dev.braid.history.keep.Holding;
import dev.braid.history.keep.LiveResults;
import dev.braid.history.keep.Past;
import dev.braid.history.rows.LiveLogs;
import dev.braid.history.rows.RowPast;
import dev.braid.history.store.Archives;
import dev.braid.history.store.Shelf;
import dev.braid.history.store.Span;
import dev.braid.results.HistoryGaps;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out from the files what this node lacks, for its warnings and its reports. It has its own thread, so no long copy hides a gap. */
final class Survey {
    private final LiveResults live;
    private final LiveLogs logs;
    private final Archives archives;
    private volatile @Nullable HistoryGaps gaps = HistoryGaps.NO_HISTORY;
    private boolean started;

    Survey(LiveResults live, LiveLogs logs, Archives archives) {
        this.live = live;
        this.logs = logs;
        this.archives = archives;
    }

    /** Call on the loop, once something has a retention. Later calls do nothing. */
    void start(Chores chores, Duration pause) {
        if (started) return;
        started = true;
        gaps = null;
        chores.begin("history-survey", Chores.Trouble.INCOMPLETE, pause, () -> {
            var warnings = new HashMap<Shelf, Chores.Task>();
            HistoryGaps found = null;
            try {
                found = look(warnings);
            } finally {
                gaps = found;
            }
            return warnings;
        });
    }

    /** Null while the node doesn't know. */
    @Nullable
    HistoryGaps gaps() {
        return gaps;
    }

    private @Nullable HistoryGaps look(Map<Shelf, Chores.Task> warnings) throws IOException, InterruptedException {
        LiveResults.View view = live.view(query -> query.plan().options().retentionWindows() > 0);
        if (!view.current() || !(view.catalog() instanceof Catalog catalog)) return null;
        var results = new TreeMap<String, HistoryGaps.Gaps>();
        for (Past past : view.pasts().values())
            if (past.isKept()) results.put(past.name(), gapsOf(past, true, warnings));
        results.values().removeIf(HistoryGaps.Gaps.NONE::equals);

        var shelves = new HashMap<Shelf, HistoryGaps.Gaps>();
        for (Shelf shelf : archives.rowShelves())
            if (catalog.findStream(shelf.name()) instanceof StreamDefinition stream
                    && stream.retentionWindows() > 0
                    && !archives.of(shelf).pieces().isEmpty())
                shelves.put(shelf, edgesOf(archives.of(shelf).lacking(Span.ALWAYS), 0));
        for (RowPast past : logs.pasts().values())
            if (past.hasRetention()) shelves.put(past.shelf(), gapsOf(past, past.isKeeper(), warnings));
        var rows = new TreeMap<String, SortedMap<String, HistoryGaps.Gaps>>();
        shelves.forEach((shelf, its) -> rows.computeIfAbsent(Objects.requireNonNull(shelf.trio()), _ -> new TreeMap<>())
                .put(shelf.name(), its));
        return new HistoryGaps(view.hasConsoles() ? results : null, rows);
    }

    private HistoryGaps.Gaps gapsOf(Holding holding, boolean shouldBeWhole, Map<Shelf, Chores.Task> warnings)
            throws IOException {
        List<Span> lacking = archives.of(holding.shelf()).lacking(holding.onlyFromPeers());
        if (shouldBeWhole && !lacking.isEmpty())
            warnings.put(
                    holding.shelf(),
                    () -> "it has gaps "
                            + lacking.getFirst().around(lacking.getLast()).inWords());
        return edgesOf(lacking, holding.onlyFromPeers().from());
    }

    /** Nodes look at different moments, so a gap at the oldest kept window takes in all that has expired. */
    private static HistoryGaps.Gaps edgesOf(List<Span> lacking, long oldestKept) {
        return new HistoryGaps.Gaps(lacking.stream()
                .flatMap(gap -> Stream.of(gap.from() == oldestKept ? 0 : gap.from(), gap.to()))
                .toList());
    }
}
