package dev.braid.operators.aggregate;

import dev.braid.frame.Type;
import dev.braid.operators.aggregate.Aggregation.Kind;
import dev.braid.operators.aggregate.Aggregation.Part;
import dev.braid.operators.expr.Evaluator;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Foretells state columns from earlier ones. Most of many groups have one row or two, and then the extremes of a value are
 * its rows, from which any aggregate of any function of it follows. A wrong forecast costs only bytes, but sender and
 * receiver must make the same.
 */
public final class Forecast {
    private static final int MOST_BASES = 8;

    /** A value whose extremes, or else whose sum, are in the states. Each number is a state column, or -1. */
    private static final class Base {
        final Expr value;
        final List<Expr> functions = new ArrayList<>();
        int greatest = -1, least = -1, sum = -1, rows = -1, nulls = -1;

        @Nullable
        Outcomes outcomes;

        Base(Expr value) {
            this.value = value;
        }
    }

    /** A base's functions of each group's greatest value, of the least in those with several rows, and of null. */
    private static final class Outcomes {
        final Evaluator ofGreatest, ofLeast;
        final Vector means, leasts;
        final long[] ofNull;
        final long[] present = new long[Chunk.ROWS];
        Chunk highs = Chunk.EMPTY, lows = Chunk.EMPTY;
        long block = -1;

        Outcomes(Base base) {
            ofGreatest = new Evaluator(base.functions, () -> 0);
            ofLeast = new Evaluator(base.functions, () -> 0);
            means = Vector.of(base.value.type());
            leasts = means.blank();
            Chunk nothing = ofLeast.evaluate(new Chunk(new Vector[] {Vector.constant(base.value.type(), null)}, 1));
            ofNull = Arrays.stream(nothing.columns())
                    .mapToLong(column -> column.values()[0])
                    .toArray();
        }
    }

    /** The column is such an aggregate of one of the base's functions. */
    private record Rule(Base base, Kind kind, int function) {}

    private final @Nullable Rule[] rules;
    private final BitSet sums = new BitSet();
    private final int[] order;
    private final int rowsColumn;
    private long block;

    public Forecast(Aggregation aggregation) {
        rules = new Rule[aggregation.width()];
        rowsColumn = aggregation.recipes().stream()
                .filter(recipe -> recipe.rows() >= 0)
                .min(Comparator.comparing(recipe -> recipe.call().filter() != null))
                .map(Aggregation.Recipe::rows)
                .orElse(-1);
        List<Part> parts = aggregation.parts().stream()
                .filter(Forecast::isNumeric)
                .sorted(Comparator.comparing(part -> input(part).terms().size()))
                .toList();
        var first = new LinkedHashSet<>(List.of(rowsColumn));
        var bases = new ArrayList<Base>();
        for (Part part : parts)
            if (part.kind() != Kind.COUNT
                    && bases.size() < MOST_BASES
                    && bases.stream().allMatch(base -> inTermsOf(base.value, input(part)) == null)) {
                Base base = base(input(part), parts, aggregation);
                bases.add(base);
                first.addAll(List.of(base.rows, base.nulls, base.greatest, base.least, base.sum));
            }
        for (Part part : parts)
            for (Base base : bases)
                if (rules[part.stateAt()] == null
                        && (!first.contains(part.stateAt()) || (part.stateAt() == base.least && base.greatest >= 0))
                        && inTermsOf(base.value, input(part)) instanceof Expr function) {
                    rules[part.stateAt()] = new Rule(base, part.kind(), base.functions.size());
                    base.functions.add(function);
                }
        for (Part part : parts) sums.set(part.stateAt(), part.kind() == Kind.SUM);
        IntStream.range(0, rules.length).forEach(first::add);
        order = first.stream().mapToInt(column -> column).filter(c -> c >= 0).toArray();
    }

    /** The state column that counts a group's rows, or -1. It comes first. */
    public int rowsColumn() {
        return rowsColumn;
    }

    /** The state columns, each after those that foretell it. */
    public int[] order() {
        return order;
    }

    /** Whether the column is worth coding by the size of its groups. */
    public boolean dependsOnRows(int column) {
        return rules[column] != null || sums.get(column);
    }

    public boolean foretells(int column) {
        return rules[column] != null;
    }

    /** Other groups follow. */
    public void nextBlock() {
        block++;
    }

    /**
     * Fills {@code forecast} for one column, from those before it in the {@link #order}.
     *
     * @param several the first {@code severalCount} list the groups with more than one row
     */
    public void foretell(int column, Chunk states, int[] several, int severalCount, long[] forecast) {
        if (!(rules[column] instanceof Rule(Base base, Kind kind, int function))) throw new IllegalArgumentException();
        if (column == base.least) {
            System.arraycopy(states.column(base.greatest).values(), 0, forecast, 0, states.size());
            return;
        }
        Outcomes known = outcomes(base, states, several, severalCount);
        long[] lows = known.lows.column(function).values();
        System.arraycopy(known.highs.column(function).values(), 0, forecast, 0, states.size());
        if (kind == Kind.LEAST) for (int i = 0; i < severalCount; i++) forecast[several[i]] = lows[i];
        else if (kind != Kind.GREATEST) {
            long[] rows = lane(states, rowsColumn, Vector.ONES);
            long[] present = known.present;
            long ofNull = known.ofNull[function];
            for (int i = 0; i < severalCount; i++) {
                int row = several[i];
                forecast[row] = ((present[i] * (forecast[row] + lows[i])) >> 1) + (rows[row] - present[i]) * ofNull;
            }
        }
    }

    private Outcomes outcomes(Base base, Chunk states, int[] several, int severalCount) {
        Outcomes known = base.outcomes;
        if (known == null) base.outcomes = known = new Outcomes(base);
        if (known.block == block) return known;
        known.block = block;
        long[] rows = lane(states, base.rows >= 0 ? base.rows : rowsColumn, Vector.ONES);
        long[] nulls = lane(states, base.nulls, Vector.ZEROS);
        for (int i = 0; i < severalCount; i++) known.present[i] = rows[several[i]] - nulls[several[i]];
        Vector greatest = base.sum >= 0
                ? means(states.column(base.sum).values(), rows, nulls, states.size(), known.means)
                : states.column(base.greatest >= 0 ? base.greatest : base.least);
        known.leasts.gather(base.least >= 0 ? states.column(base.least) : greatest, several, severalCount);
        known.highs = known.ofGreatest.evaluate(new Chunk(new Vector[] {greatest}, states.size()));
        known.lows = severalCount == 0
                ? known.highs
                : known.ofLeast.evaluate(new Chunk(new Vector[] {known.leasts}, severalCount));
        return known;
    }

    private static Vector means(long[] sums, long[] rows, long[] nulls, int count, Vector means) {
        long[] values = means.reset(count).values();
        for (int i = 0; i < count; i++) {
            if (rows[i] - nulls[i] > 0) values[i] = sums[i] / (rows[i] - nulls[i]);
            else means.setNull(i);
        }
        return means;
    }

    private static long[] lane(Chunk states, int column, long[] otherwise) {
        return column < 0 ? otherwise : states.column(column).values();
    }

    private static Base base(Expr value, List<Part> parts, Aggregation aggregation) {
        var base = new Base(value);
        for (Part part : parts)
            if (input(part).equals(value))
                switch (part.kind()) {
                    case GREATEST -> base.greatest = part.stateAt();
                    case LEAST -> base.least = part.stateAt();
                    case SUM -> base.sum = part.stateAt();
                    default -> {}
                }
        for (Aggregation.Recipe recipe : aggregation.recipes())
            if (recipe.nulls() >= 0 && Aggregation.valueOf(recipe.call()).equals(value)) {
                base.rows = recipe.rows();
                base.nulls = recipe.nulls();
            }
        if (base.greatest >= 0 || base.least >= 0) base.sum = -1;
        return base;
    }

    private static boolean isNumeric(Part part) {
        return part.inputs().size() == 1
                && Vector.laneCount(input(part).type()) == 1
                && List.of(Kind.COUNT, Kind.SUM, Kind.LEAST, Kind.GREATEST).contains(part.kind());
    }

    private static Expr input(Part part) {
        return part.inputs().getFirst();
    }

    /** The same as a cheap function of column 0, which stands for the value, or null if it depends on more. */
    private static @Nullable Expr inTermsOf(Expr value, Expr expr) {
        if (expr.equals(value)) return new Expr.Ref(0, value.type());
        if (Vector.laneCount(expr.type()) != 1) return null;
        if (expr instanceof Expr.Literal) return expr;
        if (!(expr instanceof Expr.Call call) || call.op() == Op.WINDOW_START) return null;
        Type.Kind kind = call.type().kind();
        if (kind != Type.Kind.BIGINT && kind != Type.Kind.BOOLEAN && call.op() != Op.CASE) return null;
        var args = new ArrayList<Expr>();
        for (Expr arg : call.args()) {
            if (!(inTermsOf(value, arg) instanceof Expr function)) return null;
            args.add(function);
        }
        return new Expr.Call(call.op(), args, call.type());
    }
}
