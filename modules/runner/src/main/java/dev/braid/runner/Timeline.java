package dev.braid.runner;

import dev.braid.frame.Batch;
import dev.braid.frame.JsonRows;
import dev.braid.frame.LateRows;
import dev.braid.frame.ParsedBatch;
import dev.braid.frame.RowOrder;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.runner.SavedBatches.Part;
import dev.braid.runner.SavedBatches.Whole;
import dev.braid.sql.ReferenceRun;
import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** All input, as the batches that count in each window and the late rows that arrive in it. */
final class Timeline {
    /** One stream at one site. */
    record Feed(String stream, String region, String site) {}

    /** What the lists and maps around a batch take, roughly. */
    private static final int OVERHEAD_BYTES = 300;

    final LeftOutSites leftOut = new LeftOutSites();
    final Coverage coverage = new Coverage();

    private final NavigableSet<Long> windows = new TreeSet<>();
    private final Map<Long, List<Part>> byWindow = new HashMap<>();
    private final SortedMap<Long, List<Whole>> byArrival = new TreeMap<>();
    private final SavedBatches saved = new SavedBatches();
    private final Map<String, String> regionBySite = new HashMap<>();
    private final long from;
    private final long to;
    private final boolean countsLate;
    private long bytesLeft = Runtime.getRuntime().maxMemory() / 2;

    /** Keeps only what counts in the windows {@code from} to {@code to}. */
    Timeline(long from, long to, boolean countsLate) {
        this.countsLate = countsLate;
        this.from = from;
        this.to = to;
    }

    /**
     * A batch as a source sent it, or a part that an export cut from one. Its rows count once, however often and in whatever
     * order and parts they come.
     *
     * @param isExported whether the line is from {@code braid export} or from a node's own export
     */
    void addOnce(Feed feed, Schema schema, ParsedBatch parsed, ExportNotes notes, boolean isExported) {
        leftOut.note(notes, feed.site());
        coverage.note(feed, schema, notes, parsed.partOf() != null);
        if (notes.span() instanceof ExportNotes.Span span) cover(span.from(), span.to());
        for (Batch batch : parsed.batch().parts()) addOnce(feed, schema, parsed, notes, batch, isExported);
    }

    private void addOnce(
            Feed feed, Schema schema, ParsedBatch parsed, ExportNotes notes, Batch batch, boolean isExported) {
        if (!notes.beforeSpan()) cover(batch);
        boolean arrivesInSpan =
                notes.arrived() instanceof Long arrived && arrived >= from && Windows.of(batch.from()) <= to;
        if (batch.until() <= batch.from() || (!overlaps(batch) && !arrivesInSpan)) return;

        Digest content = Objects.requireNonNullElseGet(parsed.partOf(), () -> RowOrder.identity(batch, schema));
        Whole whole = saved.wholeOf(feed, batch, content, parsed.batch().kin().savedAs());
        List<Whole> same =
                isExported && batch.oneOff() == null ? saved.overlapping(feed, batch, whole) : List.of(whole);
        var earlier = new ArrayList<Part>();
        for (Whole each : same) {
            earlier.addAll(each.parts);
            if (notes.arrived() instanceof Long arrived && each.arrived == Long.MAX_VALUE) {
                each.arrived = arrived;
                byArrival.computeIfAbsent(arrived, _ -> new ArrayList<>()).add(each);
            }
        }
        if (without(batch, earlier, schema) instanceof Batch rest)
            add(new Part(feed, rest, parsed.lateWindows(), whole));
    }

    /** Null if nothing is left. Equal rows of one batch are cut or kept together, so a row's values tell whether it has come. */
    private static @Nullable Batch without(Batch batch, List<Part> earlier, Schema schema) {
        var known = new Rows(schema);
        for (Part part : earlier)
            if (part.batch().from() < batch.until()
                    && batch.from() < part.batch().until()) part.batch().appendTo(known);
        if (known.size() == 0) return batch;
        var texts = new HashSet<Digest>();
        for (int row = 0; row < known.size(); row++) texts.add(Digest.of(JsonRows.object(known, row)));
        var all = new Rows(schema);
        batch.appendTo(all);
        var rest = new Rows(schema);
        for (int row = 0; row < all.size(); row++)
            if (!texts.contains(Digest.of(JsonRows.object(all, row)))) rest.addFrom(all, row);
        return rest.size() == 0 ? null : Batch.of(batch.source(), batch.from(), batch.until(), batch.last(), rest);
    }

    /** Rows that came one by one. */
    void add(Feed feed, Batch batch) {
        cover(batch);
        if (overlaps(batch)) add(new Part(feed, batch, List.of(), new Whole()));
    }

    private void add(Part part) {
        Feed feed = part.feed();
        Batch batch = part.batch();
        part.whole().parts.add(part);
        // Plans finish a site's groups and joins in its region.
        String region = regionBySite.computeIfAbsent(feed.site(), _ -> feed.region());
        if (!region.equals(feed.region()))
            throw new MalformedException("the site " + feed.site() + " is in both " + region + " and " + feed.region()
                    + "; give it one region, in its rows or in --input " + InputFile.SYNTAX);
        bytesLeft -= batch.bytes().length;
        long last = Math.min(to, Windows.of(batch.until() - 1));
        for (long window = Math.max(from, Windows.of(batch.from())); window <= last && bytesLeft >= 0; window++) {
            bytesLeft -= OVERHEAD_BYTES;
            byWindow.computeIfAbsent(window, _ -> new ArrayList<>()).add(part);
        }
        if (bytesLeft < 0)
            throw new MalformedException("the input doesn't fit in memory; take a part with --from and --to, "
                    + "or give Java more, as in BRAID_JAVA_OPTS=-Xmx16g");
    }

    private void cover(Batch batch) {
        if (batch.until() <= batch.from()) return;
        long first = Windows.of(batch.from()), last = Windows.of(batch.until() - 1);
        coverage.noteRows(first, last);
        cover(first, last);
    }

    private void cover(long first, long last) {
        if (first > to || last < from) return;
        windows.add(Math.max(from, first));
        windows.add(Math.min(to, last));
    }

    private boolean overlaps(Batch batch) {
        return batch.until() > batch.from() && Windows.of(batch.from()) <= to && Windows.of(batch.until() - 1) >= from;
    }

    /** The windows in which some batch or export begins or ends. */
    NavigableSet<Long> windows() {
        return windows;
    }

    Set<String> regions() {
        return new TreeSet<>(regionBySite.values());
    }

    /**
     * What a query with an allowed lateness reads in a window.
     *
     * @param first the run's first window
     */
    List<ReferenceRun.Input> inputs(long window, long lateness, long first) {
        var inputs = new LinkedHashMap<Feed, ReferenceRun.Input>();
        for (Part part : byWindow.getOrDefault(window, List.of()))
            if (countsLate
                    || part.whole().arrived <= window + lateness
                    || !part.lateWindows().contains(window))
                inputs.computeIfAbsent(part.feed(), Timeline::empty).batches().add(part.batch());

        // The cluster's tables took the earliest arrivals in windows before the run's.
        long since = window == first ? first : window + lateness;
        for (Whole whole : byArrival.subMap(since, window + lateness + 1).values().stream()
                .flatMap(List::stream)
                .toList())
            for (Part part : whole.parts) {
                LateRows uncounted = new LateRows(part.batch(), part.lateWindows()).before(countsLate ? first : window);
                if (!uncounted.windows().isEmpty())
                    inputs.computeIfAbsent(part.feed(), Timeline::empty)
                            .arrivals()
                            .add(uncounted);
            }
        return List.copyOf(inputs.values());
    }

    private static ReferenceRun.Input empty(Feed feed) {
        return new ReferenceRun.Input(feed.site(), feed.region(), feed.stream(), new ArrayList<>(), new ArrayList<>());
    }
}
