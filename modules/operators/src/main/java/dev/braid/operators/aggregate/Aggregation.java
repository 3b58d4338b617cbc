package dev.braid.operators.aggregate;

import dev.braid.frame.Type;
import dev.braid.operators.expr.ExprAnalysis;
import dev.braid.operators.plan.AggregateCall;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.operators.vector.Vector;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.IntStream;

/**
 * How some aggregate calls keep their state. Calls share parts: a mean, a sum and a count of one column need three
 * between them. Immutable.
 */
public final class Aggregation {
    /** A value in a tally: it, its group and its weight. */
    static final int LISTED_VALUE_BYTES = 3 * Long.BYTES;

    public static final Expr TRUE = new Expr.Literal("true", Type.BOOLEAN);

    /** The kinds of {@link Accumulator}. */
    public enum Kind {
        COUNT,
        SUM,
        LEAST,
        GREATEST,
        VALUES,
        DOUBLE_SUM,
        SQUARES
    }

    /** What one accumulator keeps. A row whose first input is null changes nothing, and a count's input is a condition. */
    public record Measure(Kind kind, List<Expr> inputs) {
        public static final Measure ROWS = new Measure(Kind.COUNT, List.of(TRUE));

        /** Whether its state is a list, whose length depends on the values. */
        public boolean isTally() {
            return kind == Kind.VALUES || kind == Kind.DOUBLE_SUM || kind == Kind.SQUARES;
        }
    }

    /** An accumulator, with where its inputs start among all inputs, and its columns among all state columns. */
    record Part(Kind kind, List<Expr> inputs, int inputAt, int stateAt) {
        /** Whether its input is a value and the condition under which that counts, so that no CASE is worked out. */
        boolean isMasked() {
            return inputs.size() == 1
                    && inputs.getFirst() instanceof Expr.Call(Op op, List<Expr> args, Type type)
                    && op == Op.CASE
                    && args.size() == 3
                    && args.get(1).type().equals(type)
                    && args.get(2).equals(new Expr.Literal(null, type))
                    && (kind == Kind.COUNT || kind == Kind.SUM || kind == Kind.LEAST || kind == Kind.GREATEST)
                    && Vector.laneCount(type) == 1;
        }

        /** What is computed for it from each row. */
        List<Expr> computed() {
            if (!isMasked()) return kind == Kind.COUNT ? List.of(ExprAnalysis.isTrue(inputs.getFirst())) : inputs;
            List<Expr> choice = ((Expr.Call) inputs.getFirst()).args();
            return List.of(choice.get(1), ExprAnalysis.isTrue(choice.get(0)));
        }

        Accumulator newAccumulator(Slots slots) {
            Type type = inputs.getFirst().type();
            return switch (kind) {
                case COUNT, SUM -> new Sum(kind == Kind.SUM, isMasked(), slots);
                case LEAST, GREATEST ->
                    inputs.size() == 1 && Vector.laneCount(type) == 1
                            ? new Extreme(type, kind == Kind.GREATEST, isMasked(), slots)
                            : new Best(ExprAnalysis.types(inputs), kind == Kind.GREATEST);
                case VALUES -> new Tally(type);
                case DOUBLE_SUM, SQUARES -> new ExactSum(type, kind == Kind.SQUARES);
            };
        }
    }

    /**
     * The state columns that a call's value comes from, or -1. Its count is {@code rows} less {@code nulls}: most
     * groups have no nulls, and a column of zeros takes no room in a frame.
     */
    record Recipe(AggregateCall call, int rows, int nulls, int value, int squares) {
        List<Integer> columns() {
            return List.of(rows, nulls, value, squares);
        }
    }

    private final List<Part> parts = new ArrayList<>();
    private final List<Recipe> recipes = new ArrayList<>();
    private final List<Expr> inputs = new ArrayList<>();
    private final List<Vector> stateColumns = new ArrayList<>();

    public Aggregation(List<AggregateCall> calls) {
        for (AggregateCall call : calls) recipes.add(recipe(call));
    }

    /** One with no calls, for the states alone. */
    public static Aggregation of(Collection<Measure> measures) {
        var aggregation = new Aggregation(List.of());
        for (Measure it : measures) aggregation.part(it.kind(), it.inputs().toArray(Expr[]::new));
        return aggregation;
    }

    /** In the order of the state columns, each with its own. */
    public SequencedMap<Measure, List<Integer>> measures() {
        var measures = new LinkedHashMap<Measure, List<Integer>>();
        for (int p = 0; p < parts.size(); p++) {
            Part part = parts.get(p);
            int end = p + 1 < parts.size() ? parts.get(p + 1).stateAt() : stateColumns.size();
            measures.put(
                    new Measure(part.kind(), part.inputs()),
                    IntStream.range(part.stateAt(), end).boxed().toList());
        }
        return measures;
    }

    /** What {@link States#add} takes. */
    public List<Expr> inputs() {
        return inputs;
    }

    /** How many state columns it has. */
    public int width() {
        return stateColumns.size();
    }

    public Vector[] blankStateColumns() {
        var columns = new Vector[stateColumns.size()];
        for (int c = 0; c < columns.length; c++)
            columns[c] = stateColumns.get(c).blank();
        return columns;
    }

    public List<Type> resultTypes() {
        var types = new ArrayList<Type>();
        for (Recipe recipe : recipes) types.add(recipe.call().type());
        return types;
    }

    /** How much one more row can add to a group's state. */
    public long growthPerRow() {
        long bytes = 0;
        for (Part part : parts) if (part.kind() == Kind.VALUES) bytes += LISTED_VALUE_BYTES;
        return bytes;
    }

    /** Whether the other's states can be merged with these. */
    public boolean matches(Aggregation other) {
        return signature().equals(other.signature());
    }

    /**
     * For each of these state columns, the one that holds the same in an aggregation with more calls.
     *
     * @param sources for each of these calls, its position among the other's
     */
    public int[] columnsIn(Aggregation shared, List<Integer> sources) {
        var columns = new int[stateColumns.size()];
        for (int call = 0; call < recipes.size(); call++) {
            List<Integer> own = recipes.get(call).columns();
            List<Integer> theirs = shared.recipes.get(sources.get(call)).columns();
            for (int i = 0; i < own.size(); i++) {
                if (own.get(i) < 0) continue;
                Part part = partWith(own.get(i));
                int first = shared.partWith(theirs.get(i)).stateAt();
                for (int c = part.stateAt(); c < columns.length && partWith(c).equals(part); c++)
                    columns[c] = first + c - part.stateAt();
            }
        }
        return columns;
    }

    /** The state column of a call that counts rows. */
    public int countColumn(int call) {
        return recipes.get(call).rows();
    }

    private Part partWith(int column) {
        return parts.reversed().stream()
                .filter(part -> part.stateAt() <= column)
                .findFirst()
                .orElseThrow();
    }

    List<Part> parts() {
        return parts;
    }

    List<Recipe> recipes() {
        return recipes;
    }

    private List<Object> signature() {
        var signature = new ArrayList<Object>();
        for (Part part : parts) signature.add(List.of(part.kind(), ExprAnalysis.types(part.inputs())));
        for (Recipe it : recipes)
            signature.add(List.of(it.call().kind(), it.rows(), it.nulls(), it.value(), it.squares()));
        return signature;
    }

    private Recipe recipe(AggregateCall call) {
        Expr filter = call.filter() == null ? TRUE : call.filter();
        if (call.args().isEmpty()) return new Recipe(call, part(Kind.COUNT, filter), -1, -1, -1);
        Expr first = call.args().getFirst();
        Expr value = valueOf(call);
        return switch (call.kind()) {
            case MIN -> direct(call, part(Kind.LEAST, value));
            case MAX -> direct(call, part(Kind.GREATEST, value));
            case ARG_MIN, ARG_MAX -> {
                Expr present = Expr.call(Op.NOT, Type.BOOLEAN, isNull(value));
                Kind kind = call.kind() == AggregateCall.Kind.ARG_MIN ? Kind.LEAST : Kind.GREATEST;
                yield direct(call, part(kind, onlyIf(present, call.args().get(1)), first) + 1);
            }
            case PERCENTILE_DISC, PERCENTILE_CONT -> direct(call, part(Kind.VALUES, value));
            case COUNT, SUM, AVG, VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP ->
                call.distinct() ? direct(call, part(Kind.VALUES, value)) : moments(call, filter, first);
        };
    }

    private Recipe moments(AggregateCall call, Expr filter, Expr argument) {
        int rows = part(Kind.COUNT, filter);
        int nulls = part(Kind.COUNT, onlyIf(filter, isNull(argument)));
        if (call.kind() == AggregateCall.Kind.COUNT) return new Recipe(call, rows, nulls, -1, -1);
        Expr value = onlyIf(filter, argument);
        int sum = part(value.type().kind() == Type.Kind.DOUBLE ? Kind.DOUBLE_SUM : Kind.SUM, value);
        boolean spread = call.kind() != AggregateCall.Kind.SUM && call.kind() != AggregateCall.Kind.AVG;
        return new Recipe(call, rows, nulls, sum, spread ? part(Kind.SQUARES, value) : -1);
    }

    /** What a call with an argument aggregates. */
    static Expr valueOf(AggregateCall call) {
        return onlyIf(call.filter() == null ? TRUE : call.filter(), call.args().getFirst());
    }

    private static Recipe direct(AggregateCall call, int column) {
        return new Recipe(call, -1, -1, column, -1);
    }

    /** The first state column of such a part, which is added unless there is one. */
    private int part(Kind kind, Expr... given) {
        List<Expr> exprs = List.of(given);
        for (Part part : parts) if (part.kind() == kind && part.inputs().equals(exprs)) return part.stateAt();
        var part = new Part(kind, exprs, inputs.size(), stateColumns.size());
        parts.add(part);
        inputs.addAll(part.computed());
        Collections.addAll(stateColumns, part.newAccumulator(new Slots()).stateColumns());
        return part.stateAt();
    }

    private static Expr isNull(Expr value) {
        return Expr.call(Op.IS_NULL, Type.BOOLEAN, value);
    }

    private static Expr onlyIf(Expr condition, Expr value) {
        if (condition.equals(TRUE)) return value;
        return Expr.call(Op.CASE, value.type(), condition, value, new Expr.Literal(null, value.type()));
    }
}
