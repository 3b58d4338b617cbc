package dev.braid.sql.algebra;

import dev.braid.frame.Type;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.wire.Windows;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A number as multiples of some rows' times, plus a constant that lies between two bounds. */
record RelativeTime(Map<Moment, Double> factors, double least, double most) {
    static final RelativeTime UNKNOWN = new RelativeTime(Map.of(), Double.NaN, Double.NaN);

    /** A time column, with how far from the start of this second it can lie, in milliseconds. Each is equal only to itself. */
    static final class Moment {
        static final Moment NOW = ofSecond(new Object());

        /** The same object for times that come from the same rows. */
        final Object rows;

        final long earliest;
        final long latest;

        /** Whether a window function chose its rows. */
        final boolean windowed;

        private Moment(Object rows, long earliest, long latest, boolean windowed) {
            this.rows = rows;
            this.earliest = earliest;
            this.latest = latest;
            this.windowed = windowed;
        }

        static Moment ofRows(Object rows) {
            return new Moment(rows, 0, Windows.LENGTH_MILLIS - 1, false);
        }

        static Moment ofSecond(Object rows) {
            return new Moment(rows, 0, 0, false);
        }

        boolean isStartOfThisSecond() {
            return earliest == 0 && latest == 0;
        }

        /** This time in the rows of the windows from {@code oldest} to {@code newest} before this one. */
        Moment earlier(int oldest, int newest) {
            return new Moment(
                    rows,
                    earliest - Windows.startMillis(oldest),
                    latest - Windows.startMillis(newest),
                    windowed || oldest > 0);
        }

        private Moment floored() {
            return new Moment(rows, earliest, Windows.startMillis(Windows.of(latest)), windowed);
        }
    }

    /** Where a difference is zero, the first time is after the second by between these many milliseconds. */
    record Gap(Moment first, Moment second, long least, long most) {}

    static RelativeTime of(Moment moment) {
        return new RelativeTime(Map.of(moment, 1.0), 0, 0);
    }

    static RelativeTime of(Expr expr, List<RelativeTime> columns) {
        if (expr instanceof Expr.Ref ref) return columns.get(ref.column());
        if (expr instanceof Expr.Literal(String text, Type type))
            return text == null || !isNumber(type) ? UNKNOWN : constant(Double.parseDouble(text));
        if (!(expr instanceof Expr.Call(Op op, List<Expr> args, Type type))
                || !(isNumber(type) || type.equals(Type.TIMESTAMP))) return UNKNOWN;
        if (op == Op.SUBTRACT && flooredTo(args.get(0), args.get(1)) instanceof Expr unit)
            return of(args.getFirst(), columns).floored(of(unit, columns).most());
        List<RelativeTime> parts = Lists.map(args, arg -> of(arg, columns));
        return switch (op) {
            case WINDOW_START -> of(Moment.NOW);
            case CAST -> parts.getFirst();
            case NEGATE -> parts.getFirst().times(-1);
            case ADD -> parts.getFirst().minus(parts.getLast().times(-1));
            case SUBTRACT -> parts.getFirst().minus(parts.getLast());
            case MULTIPLY ->
                parts.getFirst().factors.isEmpty()
                        ? parts.getLast().times(parts.getFirst().value())
                        : parts.getFirst().times(parts.getLast().value());
            case DIVIDE -> parts.getFirst().times(1 / parts.getLast().value());
            default -> UNKNOWN;
        };
    }

    /** A column of a union. */
    static RelativeTime anyOf(List<RelativeTime> times) {
        long earliest = Long.MAX_VALUE;
        long latest = Long.MIN_VALUE;
        boolean windowed = false;
        for (RelativeTime time : times) {
            if (!List.copyOf(time.factors.values()).equals(List.of(1.0)) || Double.isNaN(time.least)) return UNKNOWN;
            Moment moment = time.factors.keySet().iterator().next();
            earliest = Math.min(earliest, moment.earliest + (long) time.least);
            latest = Math.max(latest, moment.latest + (long) time.most);
            windowed |= moment.windowed;
        }
        return of(new Moment(new Object(), earliest, latest, windowed));
    }

    RelativeTime map(UnaryOperator<Moment> change) {
        var changed = new LinkedHashMap<Moment, Double>();
        factors.forEach((moment, factor) -> changed.put(change.apply(moment), factor));
        return new RelativeTime(changed, least, most);
    }

    RelativeTime times(double number) {
        var scaled = new LinkedHashMap<>(factors);
        scaled.replaceAll((_, factor) -> factor * number);
        return new RelativeTime(
                scaled, Math.min(least * number, most * number), Math.max(least * number, most * number));
    }

    RelativeTime minus(RelativeTime other) {
        var left = new LinkedHashMap<>(factors);
        other.factors.forEach((moment, factor) -> left.merge(moment, -factor, (a, b) -> a + b == 0 ? null : a + b));
        return new RelativeTime(left, least - other.most, most - other.least);
    }

    /** Null unless this is a multiple of one time less another, plus a constant. */
    @Nullable
    Gap gap() {
        List<Map.Entry<Moment, Double>> terms = List.copyOf(factors.entrySet());
        if (terms.size() != 2 || !Double.isFinite(least + most)) return null;
        if (terms.getFirst().getValue() < 0) terms = terms.reversed();
        double factor = terms.getFirst().getValue();
        if (factor == 0 || factor != -terms.getLast().getValue()) return null;
        return new Gap(
                terms.getFirst().getKey(), terms.getLast().getKey(), millis(-most / factor), millis(-least / factor));
    }

    /** Bounded, so that no sum of them overflows. */
    private static long millis(double exact) {
        return Math.clamp(Math.round(exact), -1L << 48, 1L << 48);
    }

    /** The unit, if a time less this remainder is how {@code FLOOR(time TO unit)} was bound. */
    private static @Nullable Expr flooredTo(Expr time, Expr remainder) {
        if (!Exprs.is(remainder, Op.MOD)) return null;
        Expr unit = Exprs.args(remainder).getLast();
        Expr signed = Expr.call(Op.MOD, Type.BIGINT, time, unit);
        return Exprs.args(remainder).getFirst().equals(Expr.call(Op.ADD, Type.BIGINT, signed, unit)) ? unit : null;
    }

    private RelativeTime floored(double unitMillis) {
        RelativeTime seconds = map(Moment::floored);
        return new RelativeTime(seconds.factors, least - (unitMillis - Windows.LENGTH_MILLIS), most);
    }

    private double value() {
        return factors.isEmpty() && least == most ? least : Double.NaN;
    }

    private static RelativeTime constant(double value) {
        return new RelativeTime(Map.of(), value, value);
    }

    private static boolean isNumber(Type type) {
        return type.equals(Type.BIGINT) || type.equals(Type.DOUBLE) || type.kind() == Type.Kind.DECIMAL;
    }
}
