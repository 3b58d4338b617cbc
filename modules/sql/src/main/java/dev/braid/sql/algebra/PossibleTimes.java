package dev.braid.sql.algebra;

import dev.braid.frame.Type;
import dev.braid.operators.expr.Casts;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.sql.algebra.RelativeTime.Moment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What an expression can be as a time: a case for each way that its choices can go, and none if it is always null. */
record PossibleTimes(List<RelativeTime> cases) {
    static final PossibleTimes UNKNOWN = of(RelativeTime.UNKNOWN);

    /** A sum of choices multiplies their cases. */
    private static final int MOST_CASES = 64;

    /** Of cases that differ only in their constants, the outermost two are enough. */
    PossibleTimes {
        var alike = new LinkedHashMap<Object, List<RelativeTime>>();
        for (RelativeTime time : cases)
            alike.computeIfAbsent(List.of(time.factors(), Double.isNaN(time.least())), _ -> new ArrayList<>())
                    .add(time);
        var kept = new ArrayList<RelativeTime>();
        for (List<RelativeTime> times : alike.values()) {
            times.stream().min(Comparator.comparingDouble(RelativeTime::least)).ifPresent(kept::add);
            times.stream().max(Comparator.comparingDouble(RelativeTime::most)).ifPresent(kept::add);
        }
        cases = kept.stream().distinct().toList();
        if (cases.size() > MOST_CASES) cases = List.of(RelativeTime.dependingOn(cases));
    }

    static PossibleTimes of(RelativeTime time) {
        return new PossibleTimes(List.of(time));
    }

    static PossibleTimes of(Expr expr, List<PossibleTimes> columns) {
        if (expr instanceof Expr.Ref ref) return columns.get(ref.column());
        if (expr instanceof Expr.Literal(String text, Type type)) {
            if (text == null) return new PossibleTimes(List.of());
            if (type.equals(Type.TIMESTAMP) && Casts.convert(text, Type.VARCHAR, type) instanceof Long millis)
                return of(RelativeTime.constant(millis.doubleValue()));
            return isNumber(type) ? of(RelativeTime.constant(Double.parseDouble(text))) : UNKNOWN;
        }
        if (expr.type().equals(Type.BOOLEAN)) return UNKNOWN;
        List<Expr> args = Exprs.args(expr);
        if (Exprs.is(expr, Op.SUBTRACT) && flooredTo(args.get(0), args.get(1)) instanceof Expr unit)
            return of(args.getFirst(), columns).with(of(unit, columns), (time, by) -> time.floored(by.most()));
        List<PossibleTimes> parts = Lists.map(args, arg -> of(arg, columns));
        return expr instanceof Expr.Call call ? of(call.op(), parts, call.type()) : dependingOn(parts);
    }

    private static PossibleTimes of(Op op, List<PossibleTimes> parts, Type type) {
        if (op == Op.WINDOW_START) return of(RelativeTime.of(Moment.NOW));
        if (!isNumber(type) && !type.equals(Type.TIMESTAMP)) return dependingOn(parts);
        PossibleTimes first = parts.getFirst();
        PossibleTimes last = parts.getLast();
        return switch (op) {
            case CASE -> {
                List<Integer> values = Lists.filter(Lists.upTo(parts.size()), i -> i % 2 == 1 || i == parts.size() - 1);
                yield anyOf(Lists.map(values, parts::get));
            }
            case COALESCE, GREATEST, LEAST -> anyOf(parts);
            case CAST -> first.as(type);
            case FLOOR, CEIL, ROUND, TRUNCATE -> parts.size() == 1 ? first.as(Type.BIGINT) : dependingOn(parts);
            case NEGATE -> first.negated();
            case ABS -> anyOf(List.of(first, first.negated()));
            case ADD -> first.minus(last.negated());
            case SUBTRACT -> first.minus(last);
            case MULTIPLY -> first.with(last, RelativeTime::times);
            case DIVIDE -> first.with(last, RelativeTime::over).as(type);
            default -> dependingOn(parts);
        };
    }

    static PossibleTimes anyOf(List<PossibleTimes> choices) {
        return new PossibleTimes(
                choices.stream().flatMap(choice -> choice.cases.stream()).toList());
    }

    /** A column of a union, whose rows come from all that its inputs' times span together. */
    static PossibleTimes united(List<PossibleTimes> inputs, Object rows) {
        List<RelativeTime> all = anyOf(inputs).cases;
        List<RelativeTime> plain = Lists.filter(all, RelativeTime::isShiftedMoment);
        List<RelativeTime> others = Lists.filter(all, time -> !time.isShiftedMoment());
        return new PossibleTimes(
                plain.isEmpty() ? others : Lists.concat(List.of(RelativeTime.spanning(plain, rows)), others));
    }

    PossibleTimes map(UnaryOperator<Moment> change) {
        return new PossibleTimes(Lists.map(cases, time -> time.map(change)));
    }

    boolean isFixed() {
        return cases.stream().allMatch(time -> time.factors().isEmpty());
    }

    PossibleTimes minus(PossibleTimes other) {
        return with(other, RelativeTime::minus);
    }

    private PossibleTimes negated() {
        return new PossibleTimes(Lists.map(cases, time -> time.times(-1)));
    }

    private PossibleTimes as(Type type) {
        return type.equals(Type.BIGINT) ? new PossibleTimes(Lists.map(cases, RelativeTime::rounded)) : this;
    }

    private PossibleTimes with(PossibleTimes other, BinaryOperator<RelativeTime> function) {
        return new PossibleTimes(cases.stream()
                .flatMap(own -> other.cases.stream().map(theirs -> function.apply(own, theirs)))
                .toList());
    }

    private static PossibleTimes dependingOn(List<PossibleTimes> parts) {
        return of(RelativeTime.dependingOn(anyOf(parts).cases));
    }

    /** The unit, if a time less this remainder is how {@code FLOOR(time TO unit)} was bound. */
    private static @Nullable Expr flooredTo(Expr time, Expr remainder) {
        if (!Exprs.is(remainder, Op.MOD)) return null;
        Expr unit = Exprs.args(remainder).getLast();
        Expr signed = Expr.call(Op.MOD, Type.BIGINT, time, unit);
        return Exprs.args(remainder).getFirst().equals(Expr.call(Op.ADD, Type.BIGINT, signed, unit)) ? unit : null;
    }

    private static boolean isNumber(Type type) {
        return type.equals(Type.BIGINT) || type.equals(Type.DOUBLE) || type.kind() == Type.Kind.DECIMAL;
    }
}
