package dev.braid.history.engine;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.history.job.Job;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import dev.braid.history.store.Span;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Refuses a question that could read a window of results which the node lacks. Wherever it reads such a relation, the
 * conditions that are on that relation's time alone are tried on each second of each gap.
 */
record GapCheck(Database database, List<Job.Relation> relations) {
    private static final long MICROS = 1_000_000;

    /** A question up to the present does without the windows that are overdue. Gives the first of those, by query. */
    Map<String, Long> check(Syntax syntax) throws SQLException {
        var stale = new TreeMap<String, Long>();
        for (Reading reading : Reading.allIn(syntax))
            for (Job.Relation relation : relations) {
                if (!relation.name().equalsIgnoreCase(reading.name())) continue;
                for (Span gap : relation.gaps()) if (reaches(database, reading, gap)) throw lack(relation, gap);
                if (!reaches(database, reading, relation.awaited())) continue;
                long due = relation.dueBefore();
                if (reaches(database, reading, relation.awaited().since(due)) || !isUpToThePresent(reading, due))
                    throw behind(relation);
                if (mayEndSooner(syntax, reading, relation)) throw boundedElsewhere(relation);
                stale.put(relation.name(), relation.awaited().from());
            }
        return stale;
    }

    /** Whether a test of the time elsewhere in the question may end its span among the windows that are overdue. */
    private boolean mayEndSooner(Syntax syntax, Reading reading, Job.Relation relation) {
        Set<String> aliases = Reading.allIn(syntax).stream()
                .filter(each -> relations.stream()
                        .anyMatch(read -> read.kind() == Job.Kind.RESULTS
                                && read.awaited().from() <= relation.awaited().from()
                                && read.name().equalsIgnoreCase(each.name())))
                .map(Reading::alias)
                .collect(Collectors.toSet());
        var tests = new TimeTests(syntax, aliases);
        if (tests.hasUnknownBound) return true;
        try {
            for (JsonNode filter : tests.filters)
                if (endsEarly(reading, filter, relation, tests.linksTimes)) return true;
            for (JsonNode outcome : tests.outcomes) if (endsEarly(reading, outcome, relation, false)) return true;
            return false;
        } catch (SQLException _) {
            // It tests an aggregate of the times.
            return true;
        }
    }

    /** @param atAnyTime false if an end before the overdue windows does no harm */
    private boolean endsEarly(Reading reading, JsonNode condition, Job.Relation relation, boolean atAnyTime)
            throws SQLException {
        var bounded = new Reading(reading.table(), null, List.of(condition));
        return !isUpToThePresent(bounded, relation.dueBefore())
                && (atAnyTime || reaches(database, bounded, relation.awaited()));
    }

    /** A dashboard's present may have been in the second before. A report on the hour that has just ended takes all of that second. */
    private boolean isUpToThePresent(Reading reading, long due) throws SQLException {
        return admits(reading, due * MICROS)
                || (admits(reading, (due - 1) * MICROS) && !admits(reading, due * MICROS - 1));
    }

    private boolean admits(Reading reading, long micros) throws SQLException {
        return admitsAny(database, reading, "(SELECT make_timestamptz(" + micros + ") AS " + Scans.TIME + ")");
    }

    static boolean reaches(Database database, Reading reading, Span gap) throws SQLException {
        if (!gap.hasWindows()) return false;
        Span near = gap.within(QuestionSpans.of(database, reading, Scans.TIME));
        String seconds =
                "(SELECT to_timestamp(range) AS " + Scans.TIME + " FROM range(" + near.from() + ", " + near.to() + "))";
        return near.hasWindows() && admitsAny(database, reading, seconds);
    }

    /** Whether some of these rows pass the conditions that are on the time alone. */
    static boolean admitsAny(Database database, Reading reading, String rows) throws SQLException {
        String passing = reading.filter(database, rows, reading.conditionsOn(Set.of(Scans.TIME)));
        return database.value("SELECT 1" + passing + " LIMIT 1") != null;
    }

    private static Unanswered behind(Job.Relation relation) {
        Instant first = Instant.ofEpochSecond(relation.awaited().from());
        return new Unanswered(
                Cause.LACKS_A_SPAN,
                "this node has no results of " + relation.name() + " from " + first
                        + " on; unless it has an allowed_lateness, `braid why-stale` says why. To do without, add: window_time < '"
                        + first + "'");
    }

    private static Unanswered boundedElsewhere(Job.Relation relation) {
        return new Unanswered(
                Cause.LACKS_A_SPAN,
                behind(relation).getMessage()
                        + ", in the SELECT whose FROM names it. The question tests that time elsewhere, so it may not run up to the present");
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
