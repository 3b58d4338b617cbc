package dev.braid.history.engine;

import dev.braid.history.dialect.Dialect;
import dev.braid.history.job.Answer;
import dev.braid.history.job.Job;
import dev.braid.history.job.Unanswered;
import dev.braid.history.store.Span;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Finds whether a question could read a window that was cut or partial, by its conditions on the time alone. */
record WindowNotes(Database database, List<Job.Relation> relations) {
    private static final String CUT = Dialect.MORE_ROWS + " > 0";
    private static final String PARTIAL = "window_partial";

    Answer.Remarks of(Translated question, Map<String, Long> stale) throws SQLException, IOException {
        Set<String> cut = new TreeSet<>(), partial = new TreeSet<>();
        for (Reading reading : Reading.allIn(question.syntax()))
            for (Job.Relation relation : relations) {
                if (relation.kind() != Job.Kind.RESULTS || !relation.name().equalsIgnoreCase(reading.name())) continue;
                if (reads(reading, relation, CUT)) cut.add(relation.name());
                if (readsPartialSpan(reading, relation) || reads(reading, relation, PARTIAL))
                    partial.add(relation.name());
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

    /** A window with no rows has no line in a Parquet file, but the catalog knows. */
    private boolean readsPartialSpan(Reading reading, Job.Relation relation) throws SQLException {
        for (Span span : relation.partial()) if (GapCheck.reaches(database, reading, span)) return true;
        return false;
    }

    private boolean reads(Reading reading, Job.Relation relation, String note) throws SQLException, IOException {
        List<String> sources = relation.owner() == null
                ? Scans.ofNotes(relation.files(), relation.span())
                : List.of("FROM public." + Database.name(relation.name()));
        var windows = new ArrayList<String>();
        for (String rows : sources) windows.add("SELECT " + Scans.TIME + " FROM (" + rows + ") WHERE " + note);
        return !windows.isEmpty() && GapCheck.admitsAny(database, reading, "(" + Scans.union(windows) + ")");
    }
}
