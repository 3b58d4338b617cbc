package dev.braid.operators;

import dev.braid.frame.Type;
import dev.braid.operators.PlanBuilder.Rel;
import dev.braid.operators.expr.Casts;
import dev.braid.operators.plan.AggregateCall;
import dev.braid.operators.plan.AggregateCall.Kind;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Match;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Rollup;
import dev.braid.operators.plan.SortKey;
import dev.braid.operators.plan.Stage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Draws plans that use every operator: two site stages, a stage that may be sliced, and a final one. */
final class RandomPlans {
    private final SplittableRandom random;
    private final boolean withJoins;
    private final PlanBuilder plan = new PlanBuilder();
    private int history;

    private RandomPlans(SplittableRandom random, boolean withJoins) {
        this.random = random;
        this.withJoins = withJoins;
    }

    /** Joins are left out for large inputs, on which the reference would be slow. */
    static QueryPlan draw(SplittableRandom random, boolean withJoins) {
        return new RandomPlans(random, withJoins).draw();
    }

    /** An aggregate of the scanned rows that pass some filters. */
    record Summary(List<Expr> filters, List<Expr> keys, List<AggregateCall> calls) {
        /** With a projection after the scan, its site stage can't share, and adds each row to a table of its own. */
        QueryPlan plan(boolean withProjection) {
            var plan = new PlanBuilder();
            Rel rows = plan.scan(TestRows.SCHEMA);
            if (withProjection)
                rows = plan.project(rows, rows.columns().stream().map(rows::ref).toList());
            for (Expr filter : filters) rows = plan.filter(rows, filter);
            Rel partial = plan.aggregate(rows, keys, calls);
            Rel all = plan.input(plan.endStage(partial, 0, partial.columns()), false, 0);
            return plan.endPlan(plan.finish(plan.merge(all, all.columns())), 0, List.of());
        }
    }

    /** They take their keys, calls and tested values from a few, so that they have much in common. */
    static List<Summary> drawSummaries(SplittableRandom random, int count) {
        return new RandomPlans(random, false).summaries(count);
    }

    private List<Summary> summaries(int count) {
        Rel scan = plan.scan(TestRows.SCHEMA);
        List<List<Expr>> keys = Stream.generate(() -> exprs(scan, 0, 3))
                .limit(random.nextInt(1, 4))
                .toList();
        List<AggregateCall> calls = Stream.generate(() -> calls(scan, 1))
                .limit(3)
                .flatMap(List::stream)
                .toList();
        List<Expr> tested = exprs(scan, 1, 6);
        List<Expr> common = random.nextBoolean() ? List.of() : List.of(test(tested, 1));
        var summaries = new ArrayList<Summary>();
        while (summaries.size() < count) {
            var filters = new ArrayList<>(common);
            for (int n = random.nextInt(3); n > 0; n--) filters.add(test(tested, random.nextInt(3)));
            var own = new ArrayList<AggregateCall>();
            for (int n = random.nextInt(1, 5); n > 0; n--) {
                Expr ones = Expr.call(Op.CASE, Type.BIGINT, test(tested, 0), Expr.of(random.nextInt(1, 3)), Expr.of(0));
                AggregateCall call =
                        random.nextInt(8) == 0 ? AggregateCall.of(Kind.SUM, Type.BIGINT, ones) : any(calls);
                own.add(random.nextInt(3) == 0 ? call.where(test(tested, 0)) : call);
            }
            summaries.add(new Summary(filters, any(keys), own));
        }
        return summaries;
    }

    private Expr test(List<Expr> tested, int depth) {
        if (depth > 0) {
            Op op = any(List.of(Op.AND, Op.OR, Op.OR, Op.NOT, Op.IS_TRUE));
            Expr first = test(tested, depth - 1);
            return op == Op.AND || op == Op.OR
                    ? Expr.call(op, Type.BOOLEAN, first, test(tested, depth - 1))
                    : Expr.call(op, Type.BOOLEAN, first);
        }
        Expr value = any(tested);
        Op op = any(List.copyOf(EnumSet.range(Op.IS_NULL, Op.IN)));
        if (op == Op.IS_NULL || op == Op.IS_TRUE) return Expr.call(Op.IS_NULL, Type.BOOLEAN, value);
        if (op == Op.IN) return Expr.call(op, Type.BOOLEAN, value, comparable(value), comparable(value));
        return random.nextBoolean()
                ? Expr.call(op, Type.BOOLEAN, value, comparable(value))
                : Expr.call(op, Type.BOOLEAN, comparable(value), value);
    }

    private Expr comparable(Expr value) {
        List<Type> numbers = List.of(Type.BIGINT, Type.DOUBLE, TestRows.MONEY, Type.decimal(1), Type.decimal(4));
        if (!numbers.contains(value.type()) || random.nextBoolean()) return literal(value.type());
        return random.nextBoolean() ? Expr.of(random.nextInt(-1, 5)) : literal(any(numbers));
    }

    private QueryPlan draw() {
        Rel scan = maybeFiltered(plan.scan(TestRows.SCHEMA));
        Rel partial = aggregate(scan);
        int partials = plan.endStage(partial, 0, partial.columns());
        scan = maybeFiltered(plan.scan(TestRows.SCHEMA));
        int raw = plan.endStage(
                plan.project(
                        scan, PlanBuilder.concat(List.of(scan.ref(7), scan.ref(6), scan.ref(1)), exprs(scan, 1, 3))),
                0,
                List.of());

        Rel share = plan.input(partials, !partial.types().isEmpty(), 0);
        Rel merged = overTime(plan.merge(share, share.columns()));
        int middle = plan.endStage(random.nextBoolean() ? merged : plan.finish(merged), history, List.of());

        history = 0;
        Rel first = plan.input(middle, false, 0);
        var pool = new ArrayList<Rel>(List.of(finished(first), plan.input(raw, false, random.nextInt(2))));
        for (int n = random.nextInt(5); n > 0; n--)
            pool.add(step(random.nextBoolean() ? pool.getLast() : any(pool), pool));
        Rel last = pool.size() == 2 ? pool.getFirst() : pool.getLast();
        var most = new Operator.TopN(last.index(), List.of(), List.of(), 0, 9000, Operator.Ranking.NONE);
        if (!withJoins) last = plan.add(most, last.types(), null);
        Rel output = plan.project(
                last, some(last.columns(), 1, 12).stream().map(last::ref).toList());
        return plan.endPlan(output, history, sortKeys(output));
    }

    private Rel step(Rel in, List<Rel> pool) {
        return switch (random.nextInt(withJoins ? 10 : 6)) {
            case 0 -> plan.filter(in, condition(in, 2));
            case 1 -> plan.project(in, exprs(in, 1, 5));
            case 2 -> plan.finish(overTime(aggregate(in)));
            case 3 -> random.nextBoolean() ? latest(in, some(in.columns(), 0, 2)) : overTime(in);
            case 4 -> top(in);
            case 5 ->
                plan.add(
                        new Operator.Union(List.of(in.index(), maybeFiltered(in).index())), in.types(), null);
            default -> join(in, any(pool));
        };
    }

    private Rel finished(Rel in) {
        if (in.calls() == null) return in;
        return plan.finish(plan.merge(in.types().isEmpty() ? in : maybeFiltered(in), some(in.columns(), 0, 3)));
    }

    private Rel overTime(Rel in) {
        int choice = random.nextInt(4);
        if (choice == 0) return in;
        int newest = random.nextInt(3);
        int oldest = newest + (choice == 1 ? 0 : random.nextInt(3));
        if (choice == 3 && in.calls() != null) return panes(in);
        if (history != Stage.UNBOUNDED) history += oldest;
        return plan.slide(in, oldest, newest);
    }

    private Rel panes(Rel in) {
        history = Stage.UNBOUNDED;
        int newest = random.nextInt(4);
        var rollup = new Rollup(
                newest + random.nextInt(4), newest, random.nextInt(1, 4), random.nextInt(1, 4), random.nextInt(3));
        return plan.add(new Operator.Panes(in.index(), rollup), in.types(), in.calls());
    }

    private Rel latest(Rel in, List<Integer> keys) {
        history = Stage.UNBOUNDED;
        Expr deleted = random.nextBoolean() ? null : condition(in, 0);
        return plan.add(new Operator.Latest(in.index(), keys, sortKeys(in), deleted), in.types(), null);
    }

    private Rel top(Rel in) {
        Operator.Ranking ranking = any(List.of(Operator.Ranking.values()));
        var top = new Operator.TopN(
                in.index(), some(in.columns(), 0, 1), sortKeys(in), random.nextInt(2), random.nextInt(9), ranking);
        return plan.add(
                top,
                PlanBuilder.concat(in.types(), ranking == Operator.Ranking.NONE ? List.of() : List.of(Type.BIGINT)),
                null);
    }

    private Rel join(Rel given, Rel source) {
        Rel left = plan.add(
                new Operator.TopN(given.index(), List.of(), sortKeys(given), 0, 40, Operator.Ranking.NONE),
                given.types(),
                null);
        var keys = new ArrayList<Match.Key>();
        var rightKeys = new ArrayList<Integer>();
        for (int column : some(source.columns(), 0, 2)) {
            int partner = columnOf(left, source.types().get(column));
            if (partner < 0) continue;
            keys.add(new Match.Key(partner, column, random.nextBoolean()));
            rightKeys.add(column);
        }
        int outer = columnOf(source, Type.CIDR);
        int inner = columnOf(left, random.nextBoolean() ? Type.CIDR : Type.INET);
        boolean contains = outer >= 0 && inner >= 0 && !rightKeys.contains(outer) && random.nextBoolean();
        if (contains) rightKeys.add(outer);
        List<Integer> stateKeys = some(rightKeys, rightKeys.size(), rightKeys.size());
        int form = random.nextInt(5);
        Rel right = switch (form) {
            case 0 ->
                plan.finish(overTime(plan.aggregate(
                        source, stateKeys.stream().map(source::ref).toList(), calls(source, 1))));
            case 1 -> latest(source, stateKeys);
            case 2 -> values(source.types());
            default ->
                plan.add(
                        new Operator.TopN(source.index(), List.of(), List.of(), 0, 40, Operator.Ranking.NONE),
                        source.types(),
                        null);
        };
        right = maybeFiltered(right);
        List<Integer> shuffled =
                some(right.columns(), right.types().size(), right.types().size());
        right = plan.project(right, shuffled.stream().map(right::ref).toList());
        UnaryOperator<Integer> moved =
                column -> shuffled.indexOf(form == 0 ? (Integer) stateKeys.indexOf(column) : column);
        keys.replaceAll(key -> new Match.Key(key.left(), moved.apply(key.right()), key.nullsEqual()));
        var pairs = new Rel(-1, PlanBuilder.concat(left.types(), right.types()), null);
        var match = new Match(
                keys,
                contains ? new Match.Containment(inner, moved.apply(outer), random.nextBoolean()) : null,
                random.nextBoolean() ? null : condition(pairs, 1));
        if (random.nextInt(4) == 0) return plan.joinAggregate(left, right, match, calls(pairs, 1));
        Rel joined = plan.join(any(List.of(Operator.JoinKind.values())), left, right, match);
        return random.nextInt(4) == 0
                ? plan.joinAggregate(
                        joined,
                        right,
                        new Match(keys, match.containment(), null),
                        List.of(AggregateCall.of(Kind.COUNT, Type.BIGINT)))
                : joined;
    }

    private Rel values(List<Type> types) {
        var rows = new ArrayList<List<Expr.Literal>>();
        for (int n = random.nextInt(12); n > 0; n--)
            rows.add(types.stream().map(this::literal).toList());
        return plan.add(new Operator.Values(types, rows), types, null);
    }

    private Rel aggregate(Rel in) {
        List<Expr> keys = exprs(in, 0, 3);
        return plan.aggregate(
                in, keys, calls(in, keys.isEmpty() ? 1 : 0).stream().toList());
    }

    private List<AggregateCall> calls(Rel in, int least) {
        var calls = new ArrayList<AggregateCall>();
        for (int n = random.nextInt(Math.max(1, least), 5); n > 0; n--) {
            Kind kind = any(List.of(Kind.values()));
            Expr value = expr(in);
            Expr number = expr(in, any(List.of(Type.BIGINT, Type.DOUBLE, TestRows.MONEY)), 0);
            List<Expr> args = switch (kind) {
                case COUNT -> random.nextBoolean() ? List.of() : List.of(value);
                case MIN, MAX, PERCENTILE_DISC -> List.of(value);
                case ARG_MIN, ARG_MAX -> List.of(value, expr(in));
                default -> List.of(number);
            };
            Type type = switch (kind) {
                case COUNT -> Type.BIGINT;
                case MIN, MAX, PERCENTILE_DISC, ARG_MIN, ARG_MAX, SUM ->
                    args.getFirst().type();
                case AVG -> any(List.of(number.type(), Type.DOUBLE, Type.decimal(4)));
                default -> Type.DOUBLE;
            };
            boolean percentile = kind == Kind.PERCENTILE_DISC || kind == Kind.PERCENTILE_CONT;
            calls.add(new AggregateCall(
                    kind,
                    args,
                    args.size() == 1 && random.nextInt(4) == 0,
                    random.nextInt(3) == 0 ? condition(in, 0) : null,
                    percentile ? any(List.of("0", "0.25", "0.5", "0.99", "1")) : null,
                    type));
        }
        return calls;
    }

    private Rel maybeFiltered(Rel in) {
        return random.nextInt(3) > 0
                ? in
                : plan.filter(in, Expr.call(Op.OR, Type.BOOLEAN, condition(in, 1), condition(in, 0)));
    }

    private List<SortKey> sortKeys(Rel in) {
        return some(in.columns(), 0, 2).stream()
                .map(c -> new SortKey(c, random.nextBoolean(), random.nextBoolean()))
                .toList();
    }

    private List<Expr> exprs(Rel in, int least, int most) {
        return Stream.generate(() -> expr(in))
                .limit(random.nextInt(least, most + 1))
                .toList();
    }

    private Expr expr(Rel in) {
        return expr(in, any(in.types()), random.nextInt(4) == 0 ? 2 : 0);
    }

    private Expr expr(Rel in, Type type, int depth) {
        int column = columnOf(in, type);
        if (depth == 0) return column < 0 || random.nextInt(12) == 0 ? literal(type) : in.ref(column);
        Expr a = expr(in, type, depth - 1);
        Expr b = expr(in, type, random.nextInt(depth));
        if (random.nextInt(4) == 0) return Expr.call(Op.CASE, type, condition(in, 0), a, b);
        if (random.nextInt(3) == 0) return Expr.call(any(List.of(Op.COALESCE, Op.GREATEST, Op.LEAST)), type, a, b);
        return switch (type.kind()) {
            case BIGINT, DOUBLE, DECIMAL ->
                Expr.call(any(List.of(Op.ADD, Op.SUBTRACT, Op.MULTIPLY, Op.DIVIDE, Op.MOD)), type, a, b);
            case BOOLEAN -> condition(in, depth - 1);
            case VARCHAR -> Expr.call(Op.CONCAT, type, a, b);
            case CIDR -> Expr.call(Op.PREFIX, type, a, Expr.of(8), Expr.of(48));
            case INET, TIMESTAMP -> a;
        };
    }

    private Expr condition(Rel in, int depth) {
        if (depth > 0 && random.nextBoolean())
            return Expr.call(
                    random.nextBoolean() ? Op.AND : Op.OR,
                    Type.BOOLEAN,
                    condition(in, depth - 1),
                    condition(in, depth - 1));
        Expr left = expr(in, any(in.types()), depth);
        if (random.nextInt(8) == 0) return Expr.call(Op.IS_NULL, Type.BOOLEAN, left);
        Op op = any(
                List.of(Op.NOT_EQUAL, Op.NOT_EQUAL, Op.LESS, Op.GREATER_OR_EQUAL, Op.LESS_OR_EQUAL, Op.NOT_DISTINCT));
        return Expr.call(
                op, Type.BOOLEAN, left, random.nextBoolean() ? literal(left.type()) : expr(in, left.type(), 0));
    }

    private Expr.Literal literal(Type type) {
        Object value = TestRows.value(type, random);
        return new Expr.Literal(
                value instanceof Long || value == null
                        ? Objects.toString(value, null)
                        : (String) Casts.convert(value, type, Type.VARCHAR),
                type);
    }

    private int columnOf(Rel in, Type type) {
        List<Integer> fitting = in.columns().stream()
                .filter(c -> in.types().get(c).equals(type))
                .toList();
        return fitting.isEmpty() ? -1 : any(fitting);
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private List<Integer> some(List<Integer> choices, int least, int most) {
        var shuffled = new ArrayList<>(choices);
        Collections.shuffle(shuffled, random);
        return List.copyOf(shuffled.subList(0, Math.min(shuffled.size(), random.nextInt(least, most + 1))));
    }
}
