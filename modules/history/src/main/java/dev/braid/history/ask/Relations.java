package dev.braid.history.ask;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.KeyedTable;
import dev.braid.catalog.Query;
import dev.braid.catalog.TextColumnKind;
import dev.braid.frame.StreamDefinition;
import dev.braid.frame.Type;
import dev.braid.history.job.Effort;
import dev.braid.history.job.Job;
import dev.braid.history.job.QuestionInputs;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import dev.braid.history.job.ValueType;
import dev.braid.history.keep.LiveResults;
import dev.braid.history.keep.Past;
import dev.braid.history.keep.Spooler;
import dev.braid.history.store.Archive;
import dev.braid.history.store.Archives;
import dev.braid.history.store.Piece;
import dev.braid.history.store.RawColumns;
import dev.braid.history.store.Scratch;
import dev.braid.history.store.Span;
import dev.braid.history.store.SpoolWriter;
import dev.braid.history.store.StoredColumn;
import dev.braid.wire.Windows;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Turns the names in a question into rows. An engine can reach nothing but what this hands it, so rules on who may see
 * what belong here.
 *
 * @param saving is called before files are written for a query that has no retention, so that they will expire
 */
public record Relations(LiveResults live, Archives archives, Tables tables, Runnable saving) {
    /** Of windows that aren't in the archive: the newest, and any that found the disk full. */
    private static final long MOST_COPIED_BYTES = 256 << 20;

    /** What a question that came at some time wants. */
    record Wish(QuestionInputs outline, long nowMillis, Questions.Wanted wanted, Asker asker) {}

    Catalog requireReady() throws IOException, InterruptedException {
        return requireReady(live.view(_ -> false));
    }

    /**
     * Whether the question could read a window that has yet to come, and may well come soon. One that reaches the newest
     * window waits only until a console would call the query stale.
     */
    static boolean awaitsWindows(LiveResults.View view, Wish wish, long waitedMillis, Duration patience) {
        long nowMillis = wish.nowMillis;
        for (Past past : view.pasts().values()) {
            Span bounds = Objects.requireNonNull(wish.outline.find(past.name())).byWindowTime();
            Span needed = awaitedAt(nowMillis, past).within(bounds);
            long windowsToCome =
                    Math.max(needed.to(), past.awaited().to()) - past.awaited().from();
            boolean isStale = past.awaited().from()
                    < past.newest().plan().windowAt(nowMillis + waitedMillis - Windows.DEADLINE_MILLIS);
            if (isStale && needed.to() == past.awaited().to()) continue;
            if (!past.ended() && needed.hasWindows() && windowsToCome <= patience.toSeconds()) return true;
        }
        return false;
    }

    /** With the queries that the question reads. A busy loop takes 3 ms for each look, during which the question may hold an engine. */
    LiveResults.View look(Wish wish) throws IOException, InterruptedException {
        return live.view(
                query -> wish.outline.find(query.name()) != null && wish.asker.sees(query.tenantColumn()),
                wish.nowMillis);
    }

    /** Those that have not been dropped, as far as this node knows. */
    static List<Past> queriesIn(LiveResults.View view) {
        return view.pasts().values().stream().filter(past -> !past.isDropped()).toList();
    }

    static List<Job.LeftOut> leftOutIn(LiveResults.View view) {
        return view.pasts().values().stream()
                .map(past -> new Job.LeftOut(past.name(), past.leftOut()))
                .toList();
    }

    List<Job.Relation> gather(Wish wish, Scratch scratch, Effort effort) throws IOException, InterruptedException {
        QuestionInputs outline = wish.outline;
        Asker asker = wish.asker;
        LiveResults.View view = live.view(
                query -> (outline.listsAll() || outline.find(query.name()) != null) && asker.sees(query.tenantColumn()),
                wish.nowMillis);
        Catalog catalog = requireReady(view);
        List<Past> pasts = queriesIn(view);
        List<KeyedTable> keyed = catalog.keyedTables().stream()
                .filter(table -> asker.sees(table.tenantColumn()))
                .toList();
        List<StreamDefinition> streams = asker.isTenant() ? List.of() : catalog.streams();
        for (QuestionInputs.Read read : outline.reads()) {
            long matches = Stream.of(
                            pasts.stream().map(Past::name),
                            keyed.stream().map(KeyedTable::name),
                            streams.stream().map(StreamDefinition::name))
                    .flatMap(names -> names)
                    .filter(read.name()::equalsIgnoreCase)
                    .count();
            if (matches == 0) throw unknown(read.name(), asker);
            if (matches > 1) throw new Unanswered(Cause.UNSUPPORTED, "several relations are named " + read.name());
        }
        var relations = new ArrayList<Job.Relation>();
        for (Past past : pasts) {
            if (outline.find(past.name()) instanceof QuestionInputs.Read read)
                relations.add(withRows(past, view, wish, read.byWindowTime(), scratch.inner(relations.size()), effort));
            else relations.add(relation(past, wish, List.of(), past.kept(), List.of()));
        }
        for (KeyedTable table : keyed) {
            boolean named = outline.find(table.name()) != null;
            if (named && wish.wanted == Questions.Wanted.ROWS) {
                relations.add(tables.withRows(table, asker, scratch.inner(relations.size())));
                requireStillNamed(table);
            } else if (named || outline.listsAll()) relations.add(Tables.withoutRows(table, asker));
        }
        for (StreamDefinition stream : streams)
            if (outline.find(stream.name()) != null || outline.listsAll())
                relations.add(Job.Relation.ofStream(
                        stream.name(),
                        RawColumns.shown(stream.schema()),
                        List.of(),
                        Span.NEVER,
                        Job.Relation.addressesIn(RawColumns.withShownNames(stream.schema()))));
        // A list of all shows one of those that differ only in capitals.
        Set<String> seen = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        relations.removeIf(relation -> !seen.add(relation.name()));
        return relations;
    }

    /** Rows are fetched by name. No table gets its name back, so they were its own if it has that before and after. */
    private void requireStillNamed(KeyedTable table) throws IOException, InterruptedException {
        if (!(requireReady().findTable(table.name()) instanceof KeyedTable now
                && now.stream().equals(table.stream())))
            throw Tables.unavailable(table, "it was dropped meanwhile; ask again");
    }

    private Job.Relation withRows(
            Past past, LiveResults.View view, Wish wish, Span bounds, Scratch scratch, Effort effort)
            throws IOException, InterruptedException {
        var spooler = new Spooler(live, archives);
        if (!past.hasRetention()) {
            saving.run();
            // Release 0.5 could file a dropped query's rows under the versions of a new one with its name.
            if (Objects.requireNonNull(view.catalog()).queries().stream()
                    .anyMatch(other -> other.name().equals(past.name()) && other.id() < past.firstVersion()))
                archives.of(past.name()).emptyOnceFor(past.firstVersion());
            spooler.save(past, view.keepWindows());
        }
        Span kept = wish.asker.isTenant() ? past.keptForTenants() : past.kept();
        Span reach = wish.wanted == Questions.Wanted.ROWS ? kept.within(bounds) : Span.NEVER;
        Archive archive = archives.of(past.name());
        // One piece of each earlier shape, since those columns can be named whatever the time.
        var shapes =
                new HashSet<>(Set.of(SpoolWriter.shapeOf(past.newest().plan().output())));
        var pieces = new ArrayList<>(archive.linkInto(
                scratch.directory(),
                piece -> past.isValid(piece)
                        && piece.span().overlaps(kept)
                        && (shapes.add(piece.shape()) || piece.span().overlaps(reach))));
        long bytes = 0;
        for (Span lacking : gapsOf(reach, pieces).reversed())
            for (long from = Math.max(lacking.from(), past.readableFrom());
                    from < lacking.to() && bytes < MOST_COPIED_BYTES; ) {
                effort.stopIfCancelled();
                Piece piece = spooler.copy(past, new Span(from, lacking.to()), scratch);
                if (piece == null) break;
                pieces.add(piece);
                bytes += Files.size(scratch.file(piece.name()));
                from = piece.span().to();
            }
        pieces.sort(Comparator.comparingLong(piece -> piece.span().from()));
        List<String> files = pieces.stream()
                .map(piece -> scratch.file(piece.name()).toString())
                .toList();
        // A refusal names the whole of a gap.
        List<Span> lost = archive.lacking(past.onlyFromPeers());
        List<Span> gaps = gapsOf(reach, pieces).stream()
                .map(gap -> lost.stream().filter(gap::overlaps).reduce(gap, Span::around))
                .toList();
        return relation(past, wish, files, reach, gaps);
    }

    /** All that have ended, even if the query still waits for their late rows. No question's text shows that it doesn't mean those. */
    private static Span awaitedAt(long nowMillis, Past past) {
        return new Span(past.awaited().from(), Windows.of(nowMillis));
    }

    private static List<Span> gapsOf(Span kept, List<Piece> pieces) {
        return kept.without(pieces.stream().map(Piece::span).toList());
    }

    private static Job.Relation relation(Past past, Wish wish, List<String> files, Span span, List<Span> gaps) {
        return new Job.Relation(
                Job.Kind.RESULTS,
                past.name(),
                StoredColumn.of(past.newest().plan().output()),
                files,
                span,
                gaps,
                awaitedAt(wish.nowMillis, past),
                past.awaited().to(),
                wish.asker.asOwner(past.newest().tenantColumn()),
                addressesOf(past),
                past.versions().stream()
                        .map(version -> span.since(version.firstWindow())
                                .before(Math.min(version.wholeFromWindow(), version.endWindow())))
                        .filter(Span::hasWindows)
                        .toList(),
                Job.Constraints.NONE);
    }

    /** Files have texts, addresses and prefixes alike, so a column that has been several of those is text. */
    private static Map<String, ValueType> addressesOf(Past past) {
        var kinds = new TreeMap<String, Type.Kind>(String.CASE_INSENSITIVE_ORDER);
        for (Query version : past.versions().reversed())
            for (TextColumnKind then : TextColumnKind.upTo(version).reversed())
                kinds.merge(then.name(), then.kind(), (one, other) -> one == other ? one : Type.Kind.VARCHAR);
        var addresses = new HashMap<String, ValueType>();
        kinds.forEach((name, kind) -> {
            if (kind == Type.Kind.VARCHAR) return;
            // A column of another type now has the name.
            boolean isDisplaced = past.newest().plan().output().fields().stream()
                    .anyMatch(now ->
                            now.name().equalsIgnoreCase(name) && now.type().kind() != kind);
            addresses.put(
                    isDisplaced ? name + "_varchar" : name, kind == Type.Kind.INET ? ValueType.INET : ValueType.CIDR);
        });
        return addresses;
    }

    private static Unanswered unknown(String name, Asker asker) {
        if (asker.isTenant()) return new Unanswered(Cause.NOT_VISIBLE, "there is no query or table named " + name);
        return new Unanswered(
                Cause.UNKNOWN_NAME, "there is no query, stream or table with a primary key named " + name);
    }

    static Catalog requireReady(LiveResults.View view) {
        if (!view.hasConsoles())
            throw new Unanswered(
                    Cause.NO_CONSOLES, "this node's site has no consoles, so it keeps no results; ask at one that has");
        if (!view.current()) throw new Unanswered(Cause.UNAVAILABLE, "this node is not ready");
        return Objects.requireNonNull(view.catalog());
    }
}
