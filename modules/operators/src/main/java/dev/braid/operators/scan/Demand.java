package dev.braid.operators.scan;

import dev.braid.frame.Type;
import dev.braid.operators.aggregate.Aggregation;
import dev.braid.operators.aggregate.Aggregation.Kind;
import dev.braid.operators.aggregate.Aggregation.Measure;
import dev.braid.operators.expr.ExprAnalysis;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Use} at one site, in the terms that it may have in common with others: measures, each over the rows that meet
 * a condition. A condition is a set of tests that must all be true.
 *
 * @param needs one for each of the use's own measures, in their order
 */
record Demand(List<Expr> keys, Set<Expr> condition, List<Need> needs) {
    static final Set<Expr> NEVER = Set.of(new Expr.Literal("false", Type.BOOLEAN));

    /** How the use's own state follows from the measure's. */
    enum Form {
        SAME,
        SUM_OF_ONES,
        TALLY_OF_CONSTANT
    }

    record Need(
            Set<Expr> condition,
            Measure measure,
            Form form,
            @Nullable Expr constant) {}

    /** @param columns gives what each of the use's columns is in this scan */
    static Demand of(Use use, Function<Expr.Ref, Expr> columns) {
        Set<Expr> condition = all(Expr.withColumns(use.conditions(), columns));
        var needs = new ArrayList<Need>();
        for (Measure own : new Aggregation(use.calls()).measures().keySet())
            needs.add(need(condition, own.kind(), Expr.withColumns(own.inputs(), columns)));
        return new Demand(Expr.withColumns(use.keys(), columns), condition, needs);
    }

    /** The keys that can differ between rows. Leaving out the others changes no order. */
    List<Expr> varyingKeys() {
        return keys.stream().filter(key -> !ExprAnalysis.isConstant(key)).toList();
    }

    /** Says which groups it has. */
    Need presence() {
        return new Need(condition, Measure.ROWS, Form.SAME, null);
    }

    /** The same for rows that have passed some tests already. */
    Demand given(Set<Expr> passed) {
        return new Demand(
                keys,
                without(condition, passed),
                needs.stream()
                        .map(need -> new Need(without(need.condition, passed), need.measure, need.form, need.constant))
                        .toList());
    }

    static Expr expr(Set<Expr> condition) {
        if (condition.size() > 1) return new Expr.Call(Op.AND, List.copyOf(condition), Type.BOOLEAN);
        return condition.stream().findFirst().orElse(Aggregation.TRUE);
    }

    private static Set<Expr> without(Set<Expr> condition, Set<Expr> passed) {
        var rest = new LinkedHashSet<>(condition);
        rest.removeAll(passed);
        return rest;
    }

    private static Need need(Set<Expr> condition, Kind kind, List<Expr> inputs) {
        if (inputs.size() > 1) return new Need(condition, new Measure(kind, inputs), Form.SAME, null);
        var tests = new ArrayList<>(condition);
        Expr value = inputs.getFirst();
        while (value instanceof Expr.Call(Op op, List<Expr> args, Type type)
                && op == Op.CASE
                && args.size() == 3
                && args.get(1).type().equals(type)
                && (args.get(2).equals(new Expr.Literal(null, type))
                        || (kind == Kind.SUM && args.get(2).equals(Expr.of(0))))) {
            tests.add(args.get(0));
            value = args.get(1);
        }
        if (kind == Kind.COUNT) {
            tests.add(value);
            return new Need(all(tests), Measure.ROWS, Form.SAME, null);
        }
        if (kind == Kind.SUM && value.equals(Expr.of(1)))
            return new Need(all(tests), Measure.ROWS, Form.SUM_OF_ONES, null);
        if (kind == Kind.VALUES && ExprAnalysis.isConstant(value) && isNeverNull(value))
            return new Need(all(tests), Measure.ROWS, Form.TALLY_OF_CONSTANT, value);
        return new Need(all(tests), new Measure(kind, List.of(value)), Form.SAME, null);
    }

    private static Set<Expr> all(Collection<Expr> tests) {
        var condition = new LinkedHashSet<Expr>();
        for (Expr test : tests) {
            if (test instanceof Expr.Call call && call.op() == Op.AND) condition.addAll(all(call.args()));
            else if (test instanceof Expr.Call call
                    && call.op() == Op.IS_NULL
                    && isNeverNull(call.args().getFirst())) return NEVER;
            else if (!ExprAnalysis.isConstant(test)) condition.add(test);
            else if (ExprAnalysis.constant(test).values()[0] == 0) return NEVER;
        }
        return condition.containsAll(NEVER) ? NEVER : condition;
    }

    private static boolean isNeverNull(Expr value) {
        if (ExprAnalysis.isConstant(value)) return !ExprAnalysis.constant(value).isNull(0);
        return value instanceof Expr.Call(Op op, List<Expr> args, Type type)
                && op == Op.CASE
                && IntStream.range(0, args.size())
                        .filter(i -> i % 2 == 1 || i == args.size() - 1)
                        .allMatch(i -> args.get(i).type().equals(type) && isNeverNull(args.get(i)));
    }
}
