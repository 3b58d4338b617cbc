package dev.braid.sql.algebra;

import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Match;
import dev.braid.operators.plan.Operator.JoinKind;
import dev.braid.operators.plan.Operator.Ranking;
import dev.braid.operators.plan.Rollup;
import java.util.List;

/**
 * Refuses what can be seen to be too costly without knowing the data. What depends on the data, such as the number of
 * groups, is limited while the query runs.
 */
public final class Costs {
    /** A replica with no twin replays this much before it can answer. */
    public static final int MAX_WINDOW_SECONDS = 3600;

    /** A window that reaches back further than that is rolled up into at most so many panes. */
    public static final int MAX_PANES = 3600;

    public static final int MAX_LONG_WINDOW_SECONDS = 31 * 24 * 3600;

    static final int MAX_SECONDS_OF_ROWS = 60;
    private static final int MAX_OPERATORS = 300;

    /** How many rows each row may be paired with in a join without a key. */
    private static final int FEW_ROWS = 100;

    private Costs() {}

    /** Views that each use the one before twice double at every step, and so would the time to plan them. */
    public static void checkSize(Rel rel) {
        if (operatorsLeft(rel, MAX_OPERATORS) < 0)
            throw new TooLargeException("with its views written out, this has over " + MAX_OPERATORS + " steps");
    }

    private static int operatorsLeft(Rel rel, int budget) {
        int left = budget - 1;
        for (Rel input : rel.inputs()) if (left >= 0) left = operatorsLeft(input, left);
        return left;
    }

    /** Checks an optimized relation, and returns how many seconds a replica of it replays. */
    public static int check(Rel rel) {
        int seconds = rel.inputs().stream().mapToInt(Costs::check).max().orElse(0);
        if (rel instanceof Rel.Join join) checkJoin(join);
        if (rel instanceof Rel.Aggregate aggregate) {
            if (aggregate.isLong()) checkPanes(aggregate.bounds());
            else seconds += aggregate.oldest();
        }
        if (rel instanceof Rel.Sequence sequence)
            seconds += sequence.succession().historyWindows();
        if (rel instanceof Rel.Span span) {
            if (span.isLong())
                throw span.at()
                        .refuse(
                                "a window of over an hour keeps only sums, so GROUP BY its rows straight away. Join or rank them before or after that, and compare them with THIS_SECOND() or the window's bounds in HAVING");
            seconds += span.oldest();
            if (span.oldest() > MAX_SECONDS_OF_ROWS && !hasFewRows(span.input()))
                throw span.at()
                        .refuse("this window keeps every row, which is allowed for " + MAX_SECONDS_OF_ROWS
                                + " seconds; for a longer one, GROUP BY its rows before joining or ranking them");
        }
        if (seconds > MAX_WINDOW_SECONDS)
            throw new TooLargeException(
                    "together, the windows here reach back over " + MAX_WINDOW_SECONDS + " seconds");
        return seconds;
    }

    private static void checkPanes(Rollup rollup) {
        if (rollup.oldest() >= 2 * MAX_LONG_WINDOW_SECONDS)
            throw new TooLargeException("with its delay, a window here reaches back over 62 days");
        if (rollup.oldest() / rollup.paneWindows() > 2 * MAX_PANES)
            throw new TooLargeException("with its delay, a window here has over " + 2 * MAX_PANES
                    + " steps to keep; give it a longer slide");
    }

    private static void checkJoin(Rel.Join join) {
        Match match = join.match();
        boolean stopsAtFirstMatch = join.kind() == JoinKind.SEMI || join.kind() == JoinKind.ANTI;
        if (match.containment() != null || (stopsAtFirstMatch && match.condition() == null)) return;
        if (hasFewRows(join.left()) || hasFewRows(join.right())) return;
        if (match.keys().isEmpty())
            throw join.at()
                    .refuse("this join pairs every row with every other; it needs an equality between its sides, "
                            + "or a prefix on its right that CONTAINS an address on its left, "
                            + "or a side with at most " + FEW_ROWS + " rows");
        List<Expr> left = join.left().columnRefs();
        if (match.keys().stream().allMatch(key -> RelLineage.isCoarse(join.left(), left.get(key.left()))))
            throw join.at()
                    .refuse("this join's keys take only a few values, so it pairs nearly every row with every other; "
                            + "add a key, or GROUP BY those keys on one side first");
    }

    /** Whether it has about as many rows as there are sites at most, however many rows come in. */
    static boolean hasFewRows(Rel rel) {
        return switch (rel) {
            case Rel.Scan _, Rel.Span _, Rel.Unnest _ -> false;
            case Rel.Sequence sequence -> !sequence.holdsRowsBack() && hasFewRows(sequence.input());
            case Rel.Values values -> values.rows().size() <= FEW_ROWS;
            case Rel.Calc calc -> hasFewRows(calc.input());
            case Rel.Aggregate aggregate ->
                (aggregate.oldest() == aggregate.newest() && hasFewRows(aggregate.input()))
                        || areCoarse(aggregate.input(), aggregate.keys());
            case Rel.Latest latest -> areCoarse(rel, Lists.map(latest.keys(), rel.columnRefs()::get));
            case Rel.TopN top ->
                hasFewRows(top.input())
                        || (top.limit() <= FEW_ROWS
                                && (top.ranking() == Ranking.NONE || top.ranking() == Ranking.ROW_NUMBER)
                                && areCoarse(rel, Lists.map(top.groups(), rel.columnRefs()::get)));
            case Rel.Join join ->
                hasFewRows(join.left())
                        && (!join.givesRightColumns()
                                || (hasFewRows(join.right())
                                        && !join.match().keys().isEmpty()));
            case Rel.Union union -> union.inputs().stream().allMatch(Costs::hasFewRows);
        };
    }

    public static boolean hasLargeGroups(Rel rel, List<Expr> keys) {
        return areCoarse(rel, keys) && !hasFewRows(rel);
    }

    private static boolean areCoarse(Rel rel, List<Expr> keys) {
        return keys.stream().allMatch(key -> RelLineage.isCoarse(rel, key));
    }
}
