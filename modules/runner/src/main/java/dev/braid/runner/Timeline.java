package dev.braid.runner;

import dev.braid.frame.Batch;
import dev.braid.frame.JsonRows;
import dev.braid.frame.ParsedBatch;
import dev.braid.frame.RowOrder;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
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
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** All input, as the batches that count in each window. */
final class Timeline {
    /** One stream at one site. */
    record Feed(String stream, String region, String site) {}

    private record Seen(Feed feed, Digest batch) {}

    /** What the lists and maps around a batch take, roughly. */
    private static final int OVERHEAD_BYTES = 300;

    final LeftOutSites leftOut = new LeftOutSites();

    private final NavigableMap<Long, Map<Feed, List<Batch>>> byWindow = new TreeMap<>();
    private final Map<Seen, List<Batch>> parts = new HashMap<>();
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
     */
    void addOnce(Feed feed, Schema schema, ParsedBatch parsed) {
        for (Batch batch : parsed.batch().parts()) addOnce(feed, schema, parsed, batch);
    }

    private void addOnce(Feed feed, Schema schema, ParsedBatch parsed, Batch batch) {
        if (!overlaps(batch)) return;
        Digest whole = Objects.requireNonNullElseGet(parsed.partOf(), () -> RowOrder.identity(batch, schema));
        List<Batch> earlier = parts.computeIfAbsent(new Seen(feed, whole), _ -> new ArrayList<>(1));
        Batch rest = without(batch, earlier, schema);
        if (rest == null) return;
        earlier.add(rest);
        add(feed, rest, parsed.lateWindows());
    }

    /** Null if nothing is left. Equal rows of one batch are cut or kept together, so a row's values tell whether it has come. */
    private static @Nullable Batch without(Batch batch, List<Batch> earlier, Schema schema) {
        var known = new Rows(schema);
        for (Batch part : earlier) if (part.from() < batch.until() && batch.from() < part.until()) part.appendTo(known);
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

    void add(Feed feed, Batch batch, List<Long> lateWindows) {
        if (!overlaps(batch)) return;
        // Plans finish a site's groups and joins in its region.
        String region = regionBySite.computeIfAbsent(feed.site(), _ -> feed.region());
        if (!region.equals(feed.region()))
            throw new MalformedException("the site " + feed.site() + " is in both " + region + " and " + feed.region()
                    + "; give it one region, in its rows or in --input " + InputFile.SYNTAX);
        bytesLeft -= batch.bytes().length;
        long last = Math.min(to, Windows.of(batch.until() - 1));
        for (long window = Math.max(from, Windows.of(batch.from())); window <= last && bytesLeft >= 0; window++) {
            bytesLeft -= OVERHEAD_BYTES;
            Map<Feed, List<Batch>> feeds = byWindow.computeIfAbsent(window, _ -> new LinkedHashMap<>());
            if (countsLate || !lateWindows.contains(window))
                feeds.computeIfAbsent(feed, _ -> new ArrayList<>()).add(batch);
        }
        if (bytesLeft < 0)
            throw new MalformedException("the input doesn't fit in memory; take a part with --from and --to, "
                    + "or give Java more, as in BRAID_JAVA_OPTS=-Xmx16g");
    }

    private boolean overlaps(Batch batch) {
        return batch.until() > batch.from() && Windows.of(batch.from()) <= to && Windows.of(batch.until() - 1) >= from;
    }

    /** The windows that some batch covers. */
    NavigableSet<Long> windows() {
        return byWindow.navigableKeySet();
    }

    Set<String> regions() {
        return new TreeSet<>(regionBySite.values());
    }

    List<ReferenceRun.Input> inputs(long window) {
        var inputs = new ArrayList<ReferenceRun.Input>();
        byWindow.getOrDefault(window, Map.of())
                .forEach((feed, batches) ->
                        inputs.add(new ReferenceRun.Input(feed.site(), feed.region(), feed.stream(), batches)));
        return inputs;
    }
}
