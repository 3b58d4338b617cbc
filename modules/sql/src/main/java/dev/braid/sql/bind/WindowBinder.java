package dev.braid.sql.bind;

import dev.braid.frame.Type;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.Rollup;
import dev.braid.operators.plan.SortKey;
import dev.braid.operators.plan.Succession;
import dev.braid.sql.algebra.Costs;
import dev.braid.sql.algebra.Exprs;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.algebra.Nullability;
import dev.braid.sql.algebra.Rel;
import dev.braid.sql.algebra.Rel.Calc;
import dev.braid.sql.algebra.RelLineage;
import dev.braid.sql.script.Position;
import dev.braid.wire.Windows;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/** The table functions that reach beyond the current second. */
final class WindowBinder {
    /** The names by which arguments may be given, of which the first few are required. */
    record Parameters(List<String> names, int required, String usage) {}

    static final String LATEST = "LATEST";
    private static final String SESSION = "SESSION";
    static final List<String> BOUNDS = List.of("window_start", "window_end");
    static final Map<String, Parameters> PARAMETERS = Map.of(
            "TUMBLE",
            new Parameters(
                    List.of("DATA", "TIMECOL", "SIZE", "OFFSET"), 3, "(TABLE t, DESCRIPTOR(ts), size [, offset])"),
            "HOP",
            new Parameters(
                    List.of("DATA", "TIMECOL", "SLIDE", "SIZE", "OFFSET"),
                    4,
                    "(TABLE t, DESCRIPTOR(ts), slide, size [, offset])"),
            "LAGGED",
            new Parameters(List.of("DATA", "TIMECOL", "SIZE", "DELAY"), 3, "(TABLE t, DESCRIPTOR(ts), size [, delay])"),
            SESSION,
            new Parameters(
                    List.of("DATA", "TIMECOL", "KEY", "GAP", "LONGEST"),
                    3,
                    "(TABLE t, DESCRIPTOR(ts), [DESCRIPTOR(key, ...),] gap, greatest length)"),
            LATEST,
            new Parameters(List.of("DATA", "TIMECOL", "KEY"), 3, "(TABLE t, DESCRIPTOR(ts), DESCRIPTOR(key, ...))"));

    /** In seconds, by how far back a window reaches at most. */
    private static final NavigableMap<Integer, Integer> ROUNDED_PANES =
            new TreeMap<>(Map.of(2 * 3600, 60, 24 * 3600, 15 * 60, Integer.MAX_VALUE, 3600));

    private final SqlCall call;
    private final String usage;
    private final Map<String, SqlNode> arguments = new HashMap<>();
    private final Relation input;

    WindowBinder(Namespace names, SqlCall call) {
        this.call = call;
        Parameters parameters = PARAMETERS.get(SqlNodes.name(call));
        if (parameters == null) throw SqlNodes.unsupported(call);
        usage = "write " + SqlNodes.name(call) + parameters.usage();
        List<SqlNode> given = SqlNodes.parts(call);
        boolean keyless = SqlNodes.name(call).equals(SESSION) && !SqlNodes.is(given.get(2), SqlKind.DESCRIPTOR);
        List<String> places = Lists.filter(parameters.names(), name -> !(keyless && name.equals("KEY")));
        for (int i = 0; i < given.size(); i++)
            if (SqlNodes.is(given.get(i), SqlKind.ARGUMENT_ASSIGNMENT)) {
                List<SqlNode> valueAndName = SqlNodes.parts(given.get(i));
                arguments.put(valueAndName.get(1).toString().toUpperCase(Locale.ROOT), valueAndName.get(0));
            } else if (i < places.size()) arguments.put(places.get(i), given.get(i));
            else throw SqlNodes.refuse(call, usage);
        input = QueryBinder.query(argument("DATA"), names).unordered();
    }

    Relation bind() {
        List<Integer> time = columns("TIMECOL");
        if (time.size() != 1
                || !RelLineage.isRowTime(input.rel(), input.rel().columnRefs().get(time.getFirst())))
            throw SqlNodes.refuse(
                    argument("TIMECOL"),
                    "a window goes by a stream's own ts, a query's window_time, or by a column that holds THIS_SECOND()");
        if (SqlNodes.name(call).equals(LATEST))
            return new Relation(new Rel.Latest(input.rel(), columns("KEY"), time.getFirst(), null), input.names());
        for (String name : input.names())
            if (BOUNDS.contains(name.toLowerCase(Locale.ROOT)))
                throw SqlNodes.refuse(call, "these rows already have a column " + name + "; give it another name");
        if (SqlNodes.name(call).equals(SESSION)) return sessions(time.getFirst());
        int size = length("SIZE");
        if (SqlNodes.name(call).equals("LAGGED"))
            return window(size, arguments.containsKey("DELAY") ? length("DELAY") : 1, 1);
        return window(size, 0, SqlNodes.name(call).equals("HOP") ? length("SLIDE") : size);
    }

    private Relation sessions(int time) {
        var sessions = new Succession.Sessions(length("GAP"), length("LONGEST"));
        if (sessions.longestWindows() <= sessions.gapWindows())
            throw SqlNodes.refuse(argument("LONGEST"), "a session's greatest length must be more than its gap");
        if (sessions.historyWindows() > Costs.MAX_WINDOW_SECONDS)
            throw SqlNodes.refuse(
                    argument("LONGEST"),
                    "sessions look back twice their greatest length and a gap, which may be " + Costs.MAX_WINDOW_SECONDS
                            + " seconds at most");
        Nullability.checkTime(input.rel(), input.rel().columnRefs().get(time), SqlNodes.at(argument("TIMECOL")));
        List<Integer> keys = arguments.containsKey("KEY") ? columns("KEY") : List.of();
        return new Relation(
                new Rel.Sequence(input.rel(), keys, List.of(new SortKey(time, false, false)), sessions),
                Lists.concat(input.names(), BOUNDS));
    }

    /** The {@code size} seconds that end {@code delay} before this one does, if such a window ends then. */
    private Relation window(int size, int delay, int slide) {
        long offset = arguments.containsKey("OFFSET") ? Literals.intervalMillis(argument("OFFSET")) : 0;
        if (offset % Windows.LENGTH_MILLIS != 0) throw SqlNodes.refuse(call, "the offset must be whole seconds");
        var bounds = new Rollup(
                size + delay - 1,
                delay,
                paneWindows(size, delay, slide),
                slide,
                Math.floorMod(offset / Windows.LENGTH_MILLIS, slide));
        Rel rows = size + delay == 1 ? input.rel() : new Rel.Span(input.rel(), bounds, SqlNodes.at(call));
        Expr start = secondsFromNow(1 - delay - size);
        Expr end = secondsFromNow(1 - delay);
        List<Expr> gates =
                slide == 1 ? List.of() : List.of(Exprs.test(Op.EQUAL, phase(start, offset, slide), Expr.of(0)));
        if (bounds.rounds()) {
            start = rounded(start, bounds);
            if (!bounds.countsOpenPane()) end = rounded(end, bounds);
        }
        List<Expr> columns = Lists.concat(rows.columnRefs(), List.of(start, end));
        return new Relation(new Calc(rows, gates, columns), Lists.concat(input.names(), BOUNDS));
    }

    /** The longest pane that no bound lies within, unless that would make too many. */
    private int paneWindows(int size, int delay, int slide) {
        int oldest = size + delay - 1;
        int exact = BigInteger.valueOf(size).gcd(BigInteger.valueOf(slide)).intValue();
        if (oldest / exact <= Costs.MAX_PANES) return exact;
        int pane = Objects.requireNonNull(ROUNDED_PANES.ceilingEntry(oldest)).getValue();
        if (delay > 1 && size % pane != 0)
            throw SqlNodes.refuse(
                    call,
                    "a window that lies so far back moves in steps of " + pane
                            + " s, so its size must be a multiple of that");
        return pane;
    }

    private static Expr rounded(Expr time, Rollup bounds) {
        return Expr.call(
                Op.SUBTRACT,
                Type.TIMESTAMP,
                time,
                phase(time, Windows.startMillis(bounds.offset()), bounds.paneWindows()));
    }

    private static Expr phase(Expr time, long offsetMillis, int periodWindows) {
        Expr sinceOffset = Expr.call(Op.SUBTRACT, Type.BIGINT, time, Expr.of(offsetMillis));
        return Expr.call(Op.MOD, Type.BIGINT, sinceOffset, Expr.of(Windows.startMillis(periodWindows)));
    }

    private static Expr secondsFromNow(int seconds) {
        return seconds == 0
                ? Exprs.WINDOW_START
                : Expr.call(Op.ADD, Type.TIMESTAMP, Exprs.WINDOW_START, Expr.of(Windows.startMillis(seconds)));
    }

    private int length(String parameter) {
        SqlNode interval = argument(parameter);
        return seconds(Literals.intervalMillis(interval), input.rel(), SqlNodes.at(interval));
    }

    /** Checks that a relation can be kept for so long. */
    static int seconds(long millis, Rel kept, Position at) {
        if (RelLineage.streams(kept).isEmpty()) throw at.refuse("a window needs the rows of a stream");
        if (millis <= 0 || millis % Windows.LENGTH_MILLIS != 0 || Windows.of(millis) > Costs.MAX_LONG_WINDOW_SECONDS)
            throw at.refuse("windows are measured in whole seconds, from 1 second to 31 days");
        return (int) Windows.of(millis);
    }

    private List<Integer> columns(String parameter) {
        SqlNode descriptor = argument(parameter);
        if (!SqlNodes.is(descriptor, SqlKind.DESCRIPTOR)) throw SqlNodes.refuse(descriptor, usage);
        List<String> folded = Lists.map(input.names(), name -> name.toLowerCase(Locale.ROOT));
        return SqlNodes.parts(descriptor).stream()
                .map(column -> {
                    String name = column instanceof SqlIdentifier id ? id.names.getLast() : column.toString();
                    int index = folded.indexOf(name.toLowerCase(Locale.ROOT));
                    if (index < 0) throw SqlNodes.refuse(column, "these rows have no column " + name);
                    return index;
                })
                .distinct()
                .toList();
    }

    private SqlNode argument(String parameter) {
        SqlNode node = arguments.get(parameter);
        if (node == null) throw SqlNodes.refuse(call, usage);
        return node;
    }
}
