package dev.braid.history.rows;

import dev.braid.frame.Batch;
import dev.braid.frame.LateRows;
import dev.braid.frame.OtherFields;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.TextColumn;
import dev.braid.history.rows.PieceCache.Index;
import dev.braid.history.store.RawColumns;
import dev.braid.history.store.Span;
import dev.braid.ingest.Absences;
import dev.braid.ingest.Absences.Stretch;
import dev.braid.ingest.SealedLog;
import dev.braid.wire.Windows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Puts one window together again, from the pieces in which its rows arrived. */
final class StoredWindow {
    private final PieceCache cache;
    private final Schema stream;
    private final long window;
    private final long lastArrival;
    private final List<Batch> batches = new ArrayList<>();
    private final List<LateRows> arrivals = new ArrayList<>();
    private final List<Stretch> gaps = new ArrayList<>();
    private final List<Stretch> filled = new ArrayList<>();

    StoredWindow(PieceCache cache, Schema stream, long window, long latenessWindows) {
        this.stream = stream;
        this.cache = cache;
        this.window = window;
        lastArrival = window + latenessWindows;
    }

    /** Oldest first. */
    void add(PieceCache.Opened piece) throws IOException {
        List<PieceNotes.Group> groups = piece.notes().groups;
        for (int group = 0; group < groups.size(); group++) {
            Span arrived = groups.get(group).arrivals();
            Span late = groups.get(group).late();
            if (has(arrived, window))
                batches.addAll(bySource(piece, cache.rows(piece, group, Index.ON_TIME, window), _ -> true));
            if (has(late, window)
                    && arrived.from() <= lastArrival
                    && cache.rows(piece, group, Index.LATE_BY_OWN_WINDOW, window) instanceof Rows rows)
                batches.addAll(bySource(
                        piece,
                        rows,
                        row -> Windows.of(rows.longs(rows.schema().size() - 1).get(row)) <= lastArrival));
            if (has(arrived, lastArrival)
                    && late.before(window).hasWindows()
                    && cache.rows(piece, group, Index.LATE_BY_ARRIVAL, lastArrival) instanceof Rows rows)
                addArrivals(piece, rows);
        }

        NavigableMap<Long, Absences> absences = piece.notes().absences;
        gaps.addAll(absences.getOrDefault(window, Absences.NONE).gaps());
        if (gaps.isEmpty()) return;
        for (Absences later : absences.subMap(window, false, lastArrival, true).values())
            for (Stretch stretch : later.filled())
                if (stretch.from() < Windows.endMillis(window) && stretch.until() > Windows.startMillis(window))
                    filled.add(stretch);
    }

    SealedLog.SealedWindow sealed() {
        var absences = new Absences(
                gaps.stream().flatMap(gap -> gap.without(filled).stream()).toList(), List.of());
        return new SealedLog.SealedWindow(
                window, batches, arrivals, absences.sources().size(), absences);
    }

    private void addArrivals(PieceCache.Opened piece, Rows rows) {
        List<Long> windows = Arrays.stream(rows.longs(0).values(), 0, rows.size())
                .map(Windows::of)
                .filter(own -> own < window)
                .distinct()
                .sorted()
                .boxed()
                .toList();
        for (Batch batch : bySource(piece, rows, row -> Windows.of(rows.longs(0).get(row)) < window))
            arrivals.add(new LateRows(batch, windows));
    }

    /** The stream had only its first columns when the row was stored. */
    private void copy(Rows stored, int row, PieceCache.Opened piece, Rows to) {
        int storedColumns = piece.stream().size();
        boolean hasOthers = piece.layout() == RawColumns.LAYOUT
                && !stored.column(storedColumns + 1).isNull(row);
        for (int c = 0; c < to.schema().size(); c++) {
            if (c < storedColumns && !stored.column(c).isNull(row)) to.column(c).addFrom(stored.column(c), row);
            else if (!hasOthers) to.column(c).addNull();
            else OtherFields.appendValue(stored.texts(storedColumns + 1).get(row), stream.field(c), to.column(c));
        }
        if (hasOthers) OtherFields.restoreOrder(stored.texts(storedColumns + 1).get(row), to);
    }

    private static boolean has(Span span, long one) {
        return span.from() <= one && one < span.to();
    }

    private List<Batch> bySource(PieceCache.Opened piece, @Nullable Rows stored, IntPredicate wanted) {
        if (stored == null) return List.of();
        TextColumn sources = stored.texts(piece.stream().size());
        boolean knowsAll = piece.layout() == RawColumns.LAYOUT || piece.stream().size() == stream.size();
        var divided = new LinkedHashMap<String, Rows>();
        for (int row = 0; row < stored.size(); row++)
            if (wanted.test(row))
                copy(
                        stored,
                        row,
                        piece,
                        divided.computeIfAbsent(sources.get(row), _ -> new Rows(knowsAll ? stream : piece.stream())));
        return divided.entrySet().stream()
                .map(each -> {
                    Batch batch = PieceCache.batchOf(each.getKey(), each.getValue());
                    return knowsAll
                            ? batch
                            : Batch.ofColumnsAlone(batch.source(), batch.from(), batch.until(), each.getValue());
                })
                .toList();
    }
}
