package dev.braid.history.engine;

import dev.braid.history.dialect.Dialect;
import dev.braid.history.job.Answer;
import dev.braid.history.job.Job;
import dev.braid.history.job.Unanswered;
import dev.braid.history.store.Span;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Finds whether a question could read a window that was cut or partial, or left sites out, by its conditions on the time alone. */
record WindowNotes(Database database, List<Job.Relation> relations, Map<String, Notes> notes) {
    private static final String CUT = Dialect.MORE_ROWS + " > 0";

    /** Of all the windows in some files. */
    record Notes(boolean hasCuts, PartialWindows partial, List<LeftOutWindows> leftOut) {
        Notes and(Notes more) {
            return new Notes(
                    hasCuts || more.hasCuts,
                    partial.and(more.partial),
                    Stream.concat(leftOut.stream(), more.leftOut.stream()).toList());
        }
    }

    /** The notes of the lists of pieces that were last read. A piece never changes. */
    static final class Memory {
        private static final int MOST_CHARS = 1 << 20;

        private final Map<String, Notes> known = new HashMap<>();
        private long chars;

        /** The newest piece is another each second, and the others stay for a minute. */
        private Notes of(Database database, List<String> files) throws SQLException, IOException {
            int settled = Math.max(0, files.size() - 1);
            return ofAll(database, files.subList(0, settled))
                    .and(ofAll(database, files.subList(settled, files.size())));
        }

        private Notes ofAll(Database database, List<String> files) throws SQLException, IOException {
            if (files.isEmpty()) return new Notes(false, new PartialWindows(""), List.of());
            String names = files.stream()
                    .map(file -> Path.of(file).getFileName())
                    .toList()
                    .toString();
            if (known.get(names) instanceof Notes notes) return notes;
            var notes = new Notes(
                    database.value(cutIn(Scans.ofNotes(files, Span.ALWAYS)) + " LIMIT 1") != null,
                    PartialWindows.in(database, files, Span.ALWAYS),
                    LeftOutWindows.in(database, files, Span.ALWAYS));
            JobFiles.running().requireSound();
            if (chars > MOST_CHARS) {
                known.clear();
                chars = 0;
            }
            chars += names.length() + notes.toString().length();
            known.put(names, notes);
            return notes;
        }
    }

    /** Call it while the files are within reach. */
    static WindowNotes read(Database database, List<Job.Relation> relations, Memory memory)
            throws SQLException, IOException {
        var notes = new HashMap<String, Notes>();
        for (Job.Relation relation : relations)
            if (relation.kind() == Job.Kind.RESULTS) notes.put(relation.name(), memory.of(database, relation.files()));
        return new WindowNotes(database, relations, notes);
    }

    Answer.Remarks of(Translated question, Map<String, Long> stale) throws SQLException, IOException {
        Set<String> cut = new TreeSet<>(), partial = new TreeSet<>(), sites = new TreeSet<>();
        for (Reading reading : Reading.allIn(question.syntax()))
            for (Job.Relation relation : relations) {
                if (relation.kind() != Job.Kind.RESULTS || !relation.name().equalsIgnoreCase(reading.name())) continue;
                Notes its = Objects.requireNonNull(notes.get(relation.name()));
                for (LeftOutWindows some : its.leftOut)
                    if (reaches(reading, some.windows().times(relation.span()))) sites.addAll(some.sites());
                if (its.hasCuts && reaches(reading, cutWindowsOf(relation))) cut.add(relation.name());
                if (readsPartialSpan(reading, relation) || reaches(reading, its.partial.times(relation.span())))
                    partial.add(relation.name());
            }
        if (!cut.isEmpty() && question.translation().needsAllRows())
            throw new Unanswered(
                    Unanswered.Cause.TOO_COSTLY,
                    "some windows of " + String.join(" and ", cut)
                            + " were cut, so a sum or a count would lack their further rows. Rule them out by window_time, or"
                            + " allow for them by naming " + Dialect.MORE_ROWS + ", as in: WHERE " + Dialect.MORE_ROWS
                            + " = 0");
        return new Answer.Remarks(List.copyOf(sites), List.copyOf(cut), List.copyOf(partial), stale);
    }

    /** The files of earlier releases don't list the partial windows that had no rows, but the catalog may know. */
    private boolean readsPartialSpan(Reading reading, Job.Relation relation) throws SQLException {
        for (Span span : relation.partial()) if (GapCheck.reaches(database, reading, span)) return true;
        return false;
    }

    private static String cutWindowsOf(Job.Relation relation) throws SQLException, IOException {
        return cutIn(
                relation.owner() == null
                        ? Scans.ofNotes(relation.files(), relation.span())
                        : List.of("FROM public." + Database.name(relation.name())));
    }

    private static String cutIn(List<String> sources) {
        return Scans.union(sources.stream()
                .map(rows -> "SELECT " + Scans.TIME + " FROM (" + rows + ") WHERE " + CUT)
                .toList());
    }

    private boolean reaches(Reading reading, String windows) throws SQLException {
        return !windows.isEmpty() && GapCheck.admitsAny(database, reading, "(" + windows + ")");
    }
}
