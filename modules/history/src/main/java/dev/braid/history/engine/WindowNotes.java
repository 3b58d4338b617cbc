package dev.braid.history.engine;

import dev.braid.history.dialect.Dialect;
import dev.braid.history.job.Answer;
import dev.braid.history.job.Job;
import dev.braid.history.job.Unanswered;
import dev.braid.history.store.Span;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** Finds whether a question could read a window that was cut or partial, by its conditions on the time alone. */
record WindowNotes(Database database, List<Job.Relation> relations, Map<String, PartialWindows> partials) {
    private static final String CUT = Dialect.MORE_ROWS + " > 0";

    /** Call it while the files are within reach. */
    static WindowNotes read(Database database, List<Job.Relation> relations) throws SQLException, IOException {
        var partials = new HashMap<String, PartialWindows>();
        for (Job.Relation relation : relations)
            if (relation.kind() == Job.Kind.RESULTS)
                partials.put(relation.name(), PartialWindows.in(database, relation.files(), relation.span()));
        return new WindowNotes(database, relations, partials);
    }

    Answer.Remarks of(Translated question, Map<String, Long> stale) throws SQLException, IOException {
        Set<String> cut = new TreeSet<>(), partial = new TreeSet<>();
        for (Reading reading : Reading.allIn(question.syntax()))
            for (Job.Relation relation : relations) {
                if (relation.kind() != Job.Kind.RESULTS || !relation.name().equalsIgnoreCase(reading.name())) continue;
                if (reaches(reading, cutWindowsOf(relation))) cut.add(relation.name());
                if (readsPartialSpan(reading, relation)
                        || reaches(
                                reading,
                                Objects.requireNonNull(partials.get(relation.name()))
                                        .times(relation.span()))) partial.add(relation.name());
            }
        if (!cut.isEmpty() && question.translation().needsAllRows())
            throw new Unanswered(
                    Unanswered.Cause.TOO_COSTLY,
                    "some windows of " + String.join(" and ", cut)
                            + " were cut, so a sum or a count would lack their further rows. Rule them out by window_time, or"
                            + " allow for them by naming " + Dialect.MORE_ROWS + ", as in: WHERE " + Dialect.MORE_ROWS
                            + " = 0");
        return new Answer.Remarks(List.of(), List.copyOf(cut), List.copyOf(partial), stale);
    }

    /** The files of earlier releases don't list the partial windows that had no rows, but the catalog may know. */
    private boolean readsPartialSpan(Reading reading, Job.Relation relation) throws SQLException {
        for (Span span : relation.partial()) if (GapCheck.reaches(database, reading, span)) return true;
        return false;
    }

    private static String cutWindowsOf(Job.Relation relation) throws IOException {
        List<String> sources = relation.owner() == null
                ? Scans.ofNotes(relation.files(), relation.span())
                : List.of("FROM public." + Database.name(relation.name()));
        return Scans.union(sources.stream()
                .map(rows -> "SELECT " + Scans.TIME + " FROM (" + rows + ") WHERE " + CUT)
                .toList());
    }

    private boolean reaches(Reading reading, String windows) throws SQLException {
        return !windows.isEmpty() && GapCheck.admitsAny(database, reading, "(" + windows + ")");
    }
}
