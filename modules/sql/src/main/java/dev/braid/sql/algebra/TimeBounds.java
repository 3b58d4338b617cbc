package dev.braid.sql.algebra;

import dev.braid.frame.Type;
import dev.braid.operators.plan.AggregateCall;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.Succession;
import dev.braid.sql.algebra.RelativeTime.Moment;
import dev.braid.sql.script.Position;
import dev.braid.wire.Windows;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Refuses a comparison of times that asks for rows which its input doesn't have. A stream's name stands for one second,
 * so {@code ts > THIS_SECOND() - INTERVAL '5' MINUTE} would quietly count one second and not five minutes.
 */
public final class TimeBounds {
    private static final List<Op> COMPARISONS = List.of(
            Op.EQUAL, Op.NOT_EQUAL, Op.IN, Op.NOT_DISTINCT, Op.LESS, Op.LESS_OR_EQUAL, Op.GREATER, Op.GREATER_OR_EQUAL);

    /** For a query that may be run over any time, such as that of a file. */
    public static final long ANY_START = Long.MIN_VALUE / 2;

    /** Stands for the rows of one SESSION, whose bounds lie at most so many windows back. Each is equal only to itself. */
    private record EndingSessions(Object source, int historyWindows) {}

    private final Position query;
    private final long startMillis;

    private TimeBounds(Position query, long startMillis) {
        this.startMillis = startMillis;
        this.query = query;
    }

    /** Checks a query as it was written, with its views. */
    public static void check(Rel rel, Position at, long startMillis) {
        new TimeBounds(at, startMillis).columns(rel);
    }

    /** What is known of each column as a time. */
    private List<PossibleTimes> columns(Rel rel) {
        List<List<PossibleTimes>> inputs = Lists.map(rel.inputs(), this::columns);
        List<PossibleTimes> input = inputs.stream().flatMap(List::stream).toList();
        List<PossibleTimes> known = switch (rel) {
            case Rel.Scan _ -> List.of(PossibleTimes.of(RelativeTime.of(Moment.ofRows(new Object()))));
            case Rel.Values values -> Lists.map(Lists.upTo(rel.width()), column -> inFixedTable(values, column));
            case Rel.Calc calc -> {
                check(Lists.concat(calc.filters(), calc.columns()), input, isJoin(calc.input()));
                // Once it is a column, THIS_SECOND() is the time of these rows and of no others.
                Moment own = Moment.ofSecond(new Object());
                yield Lists.map(
                        calc.columns(),
                        column -> PossibleTimes.of(column, input).map(m -> m == Moment.NOW ? own : m));
            }
            case Rel.Span span -> each(input, moment -> moment.earlier(span.oldest(), span.newest()));
            case Rel.Latest _ -> each(input, moment -> moment.earlier(Integer.MAX_VALUE, 1));
            case Rel.Aggregate aggregate -> {
                check(Lists.concat(aggregate.keys(), Exprs.within(aggregate.calls())), input, false);
                yield Lists.concat(
                        Lists.map(aggregate.keys(), key -> PossibleTimes.of(key, input)),
                        Lists.map(aggregate.calls(), call -> picked(call, input)));
            }
            case Rel.Join join -> {
                check(Lists.concat(Exprs.conjuncts(join.match().condition()), Exprs.within(join.calls())), input, true);
                yield join.givesRightColumns()
                        ? input
                        : Lists.concat(inputs.getFirst(), Lists.map(join.calls(), call -> picked(call, input)));
            }
            case Rel.TopN _, Rel.Unnest _ -> input;
            case Rel.Sequence sequence -> inSequence(sequence, input);
            case Rel.Union _ ->
                Lists.map(
                        Lists.upTo(rel.width()),
                        c -> PossibleTimes.united(Lists.map(inputs, columns -> columns.get(c)), rel));
        };
        var all = new ArrayList<>(known);
        while (all.size() < rel.width()) all.add(PossibleTimes.UNKNOWN);
        return all;
    }

    /** A table's times are data, such as since when each row holds. Only those of a single row stand for a condition's own. */
    private static PossibleTimes inFixedTable(Rel.Values table, int column) {
        if (table.rows().size() > 1 && table.types().get(column).equals(Type.TIMESTAMP)) return PossibleTimes.UNKNOWN;
        return PossibleTimes.anyOf(Lists.map(table.rows(), row -> PossibleTimes.of(row.get(column), List.of())));
    }

    private static List<PossibleTimes> inSequence(Rel.Sequence sequence, List<PossibleTimes> input) {
        int history = sequence.succession().historyWindows();
        return switch (sequence.succession()) {
            // An ASOF JOIN has a table's rows pass here, which hold from their fixed times on.
            case Succession.Lag lag
            when input.get(lag.column()).isFixed() ->
                Lists.map(Lists.upTo(input.size()), c -> c == lag.column() ? PossibleTimes.UNKNOWN : input.get(c));
            case Succession.Lag lag ->
                Lists.concat(
                        input,
                        List.of(input.get(lag.column())
                                .map(_ -> Moment.ofRows(new Object())
                                        .earlier(history == 0 ? Integer.MAX_VALUE : history, 0))));
            // A table stands behind these rows.
            case Succession.Carry carry ->
                Lists.concat(
                        input,
                        each(input.subList(carry.from(), carry.to()), moment -> moment.earlier(Integer.MAX_VALUE, 0)));
            case Succession.Sessions _ -> {
                Moment bound = Moment.ofRows(new EndingSessions(new Object(), history));
                yield Lists.concat(
                        each(input, moment -> moment.earlier(history, 0)),
                        Lists.map(Lists.upTo(2), _ -> PossibleTimes.of(RelativeTime.of(bound.earlier(history, 0)))));
            }
        };
    }

    private static boolean isJoin(Rel rel) {
        return rel instanceof Rel.Join || (rel instanceof Rel.Calc calc && isJoin(calc.input()));
    }

    /** Changes each moment once, so that columns that shared one still do. */
    private static List<PossibleTimes> each(List<PossibleTimes> columns, UnaryOperator<Moment> change) {
        var changed = new HashMap<Moment, Moment>();
        return Lists.map(columns, column -> column.map(moment -> changed.computeIfAbsent(moment, change)));
    }

    private static PossibleTimes picked(AggregateCall call, List<PossibleTimes> input) {
        return switch (call.kind()) {
            case MIN, MAX, ARG_MIN, ARG_MAX, AVG, PERCENTILE_DISC, PERCENTILE_CONT ->
                PossibleTimes.of(call.args().getFirst(), input).map(moment -> moment.earlier(0, 0));
            default -> PossibleTimes.UNKNOWN;
        };
    }

    private void check(List<Expr> exprs, List<PossibleTimes> input, boolean joining) {
        for (Expr expr : exprs) {
            List<Expr> args = Exprs.args(expr);
            check(args, input, joining);
            if (!(expr instanceof Expr.Call call) || !COMPARISONS.contains(call.op())) continue;
            PossibleTimes left = PossibleTimes.of(args.getFirst(), input);
            for (Expr right : args.subList(1, args.size())) {
                List<RelativeTime> differences =
                        left.minus(PossibleTimes.of(right, input)).cases();
                for (RelativeTime difference : differences) check(call.op(), difference, joining);
                checkFixedTimes(differences);
            }
        }
    }

    /** Refuses a comparison with a time from before any row that the query will read. */
    private void checkFixedTimes(List<RelativeTime> differences) {
        // Beside another row's time, as in COALESCE(last.ts, '1970-01-01'), a fixed one only stands for "never".
        if (differences.stream().anyMatch(difference -> difference.factors().size() > 1)) return;
        for (RelativeTime difference : differences) {
            RelativeTime.FixedTime fixed = difference.fixedTime();
            if (fixed == null || fixed.time() == Moment.NOW) continue;
            if (fixed.millis() < Windows.startMillis(Windows.of(startMillis)) + fixed.time().earliest)
                throw query.refuse(
                        ("a condition here reaches back to %s, but the query starts later, and the rows that it "
                                        + "compares %s. Leave the condition out, or run the query over an export with braid run")
                                .formatted(Instant.ofEpochMilli(fixed.millis()), reachOf(fixed.time())));
        }
    }

    /** Checks the comparison of a difference with zero. */
    private void check(Op op, RelativeTime difference, boolean joining) {
        RelativeTime.Gap gap = difference.gap();
        if (gap == null && difference.relatesRowsOfThisSecond())
            throw query.refuse("it isn't known how far back a condition here reaches, and the rows that it compares "
                    + "are those of this second alone. Read as many earlier rows as it needs "
                    + "FROM HOP(TABLE t, DESCRIPTOR(ts), INTERVAL '1' SECOND, size)");
        if (gap == null) return;
        Moment first = gap.first();
        Moment second = gap.second();
        if (first.rows != second.rows && boundsAnEndingSession(first) && boundsAnEndingSession(second))
            throw query.refuse(
                            "a condition here compares the bounds of two sessions, but SESSION gives only the sessions that end in this second. "
                                    + "Give them THIS_SECOND() AS ts, and read the earlier ones FROM LATEST or LAGGED")
                    .askingForEarlierRows();
        if (gap.least() != gap.most() && (first.windowed || second.windowed)) {
            // A rounded time reaches both ways. A window must hold all of its reach, and other rows the least of it.
            long back = second.windowed ? gap.most() : gap.least();
            long ahead = first.windowed ? -gap.least() : -gap.most();
            if (back > 0) checkReach(first, second, back);
            if (ahead > 0) checkReach(second, first, ahead);
            return;
        }
        if (gap.least() == 0 && gap.most() == 0 && joining && asksForOtherSeconds(op, first, second))
            throw query.refuse(
                    "a condition here compares the times of two results of the same second, which are always equal; "
                            + "to pair a result with an earlier one, write b.window_end = a.window_start in ON, or use LAGGED");
        // Of a reach both ways, the one into the past has the more useful advice.
        if (gap.most() > 0 && second != Moment.NOW) checkReach(first, second, gap.most());
        if (gap.least() < 0) checkReach(second, first, -gap.least());
        if (gap.most() > 0 && second == Moment.NOW) checkReach(first, second, gap.most());
        if (gap.least() == 0 && gap.most() == 0 && (op == Op.LESS || op == Op.GREATER)) {
            Moment lesser = op == Op.LESS ? first : second;
            Moment greater = op == Op.LESS ? second : first;
            if (!lesser.windowed && lesser != Moment.NOW && lesser.earliest >= greater.latest)
                throw query.refuse("a condition here asks for rows from before this second, but a stream's name stands "
                                + "for this second alone; read them FROM LAGGED(TABLE t, DESCRIPTOR(ts), size)")
                        .askingForEarlierRows();
        }
    }

    private static boolean boundsAnEndingSession(Moment time) {
        return time.rows instanceof EndingSessions sessions
                && time.earliest == -Windows.startMillis(sessions.historyWindows());
    }

    private static boolean asksForOtherSeconds(Op op, Moment first, Moment second) {
        return (op == Op.NOT_EQUAL || op == Op.LESS_OR_EQUAL || op == Op.GREATER_OR_EQUAL)
                && first.rows != second.rows
                && Stream.of(first, second).allMatch(moment -> moment != Moment.NOW && moment.isStartOfThisSecond());
    }

    /** Refuses unless the earlier side has rows from so long before the later side's. */
    private void checkReach(Moment later, Moment earlier, long millis) {
        if (earlier.isStartOfThisSecond() && later.latest != later.earliest && millis <= Windows.LENGTH_MILLIS) return;
        // Each of this second's rows needs its partners, and some lie at the second's very start.
        boolean everyRow = !later.windowed && later.rows != earlier.rows;
        long needed = millis - (everyRow ? later.earliest : later.latest + (later.latest > later.earliest ? 1 : 0));
        if (-earlier.earliest >= needed) return;
        if (earlier == Moment.NOW)
            throw query.refuse("a condition here compares a row's time with one after this second, where no row is");
        long seconds = Math.ceilDiv(needed, Windows.LENGTH_MILLIS);
        throw query.refuse("a condition here reaches %d s back, but the rows that it compares %s. %s"
                        .formatted(seconds, reachOf(earlier), adviceFor(seconds)))
                .askingForEarlierRows();
    }

    private static String reachOf(Moment time) {
        return time.windowed
                ? "reach only " + Math.ceilDiv(-time.earliest, Windows.LENGTH_MILLIS) + " s back"
                : "are those of this second alone";
    }

    /** Only what {@link Costs} would accept. */
    private static String adviceFor(long seconds) {
        if (seconds > Costs.MAX_LONG_WINDOW_SECONDS)
            return "No window reaches back over 31 days, so keep the results of a shorter TUMBLE and combine them";
        if (seconds > Costs.MAX_WINDOW_SECONDS)
            return "In place of the condition, read the rows FROM HOP(TABLE t, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '%d' SECOND), and group them straight away"
                    .formatted(seconds);
        String windows = ("FROM HOP(TABLE t, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '%d' SECOND), "
                        + "or FROM LAGGED(TABLE t, DESCRIPTOR(ts), INTERVAL '%d' SECOND) to leave out this second")
                .formatted(Math.min(seconds + 1, Costs.MAX_WINDOW_SECONDS), seconds);
        if (seconds <= Costs.MAX_SECONDS_OF_ROWS) return "Read the earlier rows " + windows;
        return ("In place of the condition, read the earlier rows %s, and group them straight away. To keep the condition, "
                        + "let t be each second's totals, with THIS_SECOND() AS ts")
                .formatted(windows);
    }
}
