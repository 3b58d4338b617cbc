package dev.braid.history.engine;

import dev.braid.history.job.Job;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import dev.braid.history.store.Span;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Set;

/**
 * Refuses a question that could read a window of results which the node lacks. Wherever it reads such a relation, the
 * conditions that are on that relation's time alone are tried on each second of each gap.
 */
record GapCheck(Database database, List<Job.Relation> relations) {
    void check(Syntax syntax) throws SQLException {
        for (Reading reading : Reading.allIn(syntax))
            for (Job.Relation relation : relations) {
                if (!relation.name().equalsIgnoreCase(reading.name())) continue;
                for (Span gap : relation.gaps()) if (reaches(database, reading, gap)) throw lack(relation, gap);
                if (reaches(database, reading, relation.awaited())) throw behind(relation);
            }
    }

    static boolean reaches(Database database, Reading reading, Span gap) throws SQLException {
        if (!gap.hasWindows()) return false;
        Span near = gap.within(QuestionSpans.of(database, reading, Scans.TIME));
        String seconds =
                "(SELECT to_timestamp(range) AS " + Scans.TIME + " FROM range(" + near.from() + ", " + near.to() + "))";
        return near.hasWindows()
                && database.value(
                                "SELECT 1" + reading.filter(database, seconds, reading.conditionsOn(Set.of(Scans.TIME)))
                                        + " LIMIT 1")
                        != null;
    }

    private static Unanswered behind(Job.Relation relation) {
        Instant first = Instant.ofEpochSecond(relation.awaited().from());
        return new Unanswered(
                Cause.LACKS_A_SPAN,
                "this node has no results of " + relation.name() + " from " + first
                        + " on; unless it has an allowed_lateness, `braid why-stale` says why. To do without, add: window_time < '"
                        + first + "'");
    }

    private static Unanswered lack(Job.Relation relation, Span gap) {
        Instant first = Instant.ofEpochSecond(gap.from());
        Instant last = Instant.ofEpochSecond(gap.to() - 1);
        return new Unanswered(
                Cause.LACKS_A_SPAN,
                "this node lacks the results of " + relation.name() + " from " + first + " to " + last
                        + ". It fetches them if another node has them. To do without, add: window_time NOT BETWEEN '"
                        + first + "' AND '" + last + "'");
    }
}
