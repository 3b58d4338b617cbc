package dev.braid.history.ask;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.KeyedTable;
import dev.braid.history.job.Job;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import dev.braid.history.keep.LiveResults;
import dev.braid.history.keep.Past;
import dev.braid.history.keep.Spooler;
import dev.braid.history.store.Archives;
import dev.braid.history.store.Piece;
import dev.braid.history.store.Scratch;
import dev.braid.history.store.Span;
import dev.braid.history.store.StoredColumn;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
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

    void requireReady() throws IOException, InterruptedException {
        requireReady(live.view(_ -> false));
    }

    List<Job.Relation> gather(List<String> names, Questions.Wanted wanted, Scratch scratch, Question question)
            throws IOException, InterruptedException {
        Set<String> named = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        named.addAll(names);
        boolean listsAll = named.remove(Job.Check.EVERY_NAME);
        LiveResults.View view = live.view(query -> listsAll || named.contains(query.name()));
        requireReady(view);
        List<Past> pasts =
                view.pasts().values().stream().filter(past -> !past.isDropped()).toList();
        Catalog catalog = Objects.requireNonNull(view.catalog());
        for (String name : named) {
            long matches = Stream.concat(
                            pasts.stream().map(Past::name),
                            catalog.keyedTables().stream().map(KeyedTable::name))
                    .filter(name::equalsIgnoreCase)
                    .count();
            if (matches == 0) throw unknown(name, catalog);
            if (matches > 1) throw new Unanswered(Cause.UNSUPPORTED, "several queries or tables are named " + name);
        }
        var relations = new ArrayList<Job.Relation>();
        for (Past past : pasts) {
            if (!named.contains(past.name())) relations.add(relation(past, List.of(), past.kept(), List.of()));
            else {
                var own = new Scratch(Files.createDirectory(scratch.file(Integer.toString(relations.size()))));
                relations.add(withRows(past, view, wanted, own, question));
            }
        }
        for (KeyedTable table : catalog.keyedTables()) {
            if (named.contains(table.name()) && wanted == Questions.Wanted.ROWS)
                relations.add(tables.withRows(
                        table, new Scratch(Files.createDirectory(scratch.file(Integer.toString(relations.size()))))));
            else if (named.contains(table.name()) || listsAll) relations.add(Tables.withoutRows(table));
        }
        // A list of all shows one of those that differ only in capitals.
        Set<String> seen = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        relations.removeIf(relation -> !seen.add(relation.name()));
        return relations;
    }

    private Job.Relation withRows(
            Past past, LiveResults.View view, Questions.Wanted wanted, Scratch scratch, Question question)
            throws IOException, InterruptedException {
        var spooler = new Spooler(live, archives);
        if (!past.hasRetention()) {
            saving.run();
            spooler.save(past, view.keepWindows());
        }
        var pieces = new ArrayList<>(archives.of(past.name())
                .linkInto(
                        scratch.directory(),
                        piece -> past.isValid(piece) && piece.span().overlaps(past.kept())));
        long bytes = 0;
        if (wanted == Questions.Wanted.ROWS)
            for (Span lacking : gapsOf(past.kept(), pieces).reversed())
                for (long from = Math.max(lacking.from(), past.readableFrom());
                        from < lacking.to() && bytes < MOST_COPIED_BYTES; ) {
                    question.stopIfCancelled();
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
        var gaps = new ArrayList<>(gapsOf(past.kept(), pieces));
        if (past.overdue().hasWindows()) gaps.add(past.overdue());
        return relation(past, files, past.kept(), gaps);
    }

    private static List<Span> gapsOf(Span kept, List<Piece> pieces) {
        return kept.without(pieces.stream().map(Piece::span).toList());
    }

    private static Job.Relation relation(Past past, List<String> files, Span span, List<Span> gaps) {
        return new Job.Relation(
                Job.Kind.RESULTS,
                past.name(),
                StoredColumn.of(past.newest().plan().output()),
                files,
                span,
                gaps);
    }

    private static Unanswered unknown(String name, Catalog catalog) {
        return catalog.streams().stream().anyMatch(stream -> stream.name().equalsIgnoreCase(name))
                ? new Unanswered(
                        Cause.UNSUPPORTED,
                        name + " is a stream, which can't be read here; `braid export` gives its rows")
                : new Unanswered(
                        Cause.UNKNOWN_NAME, "there is no query, and no table with a primary key, named " + name);
    }

    private static void requireReady(LiveResults.View view) {
        if (!view.hasConsoles())
            throw new Unanswered(
                    Cause.NO_CONSOLES, "this node's site has no consoles, so it keeps no results; ask at one that has");
        if (!view.current()) throw new Unanswered(Cause.UNAVAILABLE, "this node is not ready");
    }
}
