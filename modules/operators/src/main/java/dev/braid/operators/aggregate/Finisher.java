package dev.braid.operators.aggregate;

import dev.braid.frame.Type;
import dev.braid.operators.expr.Casts;
import dev.braid.operators.plan.AggregateCall;
import dev.braid.operators.vector.Boxes;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Turns states into the values of their calls. */
public final class Finisher {
    /** Longs below this are exact as doubles. */
    private static final long EXACT_IN_DOUBLE = 1L << 53;

    private final List<Aggregation.Recipe> recipes;
    private final Vector[] results;
    private final long[] counts = new long[Chunk.ROWS];

    public Finisher(Aggregation aggregation) {
        this(aggregation, _ -> true);
    }

    /** Gives nulls for the calls that aren't needed. */
    public Finisher(Aggregation aggregation, IntPredicate isNeeded) {
        recipes = aggregation.recipes();
        results = Chunk.blankColumns(aggregation.resultTypes());
        for (int c = 0; c < results.length; c++)
            if (!isNeeded.test(c)) results[c] = Vector.constant(results[c].type(), null);
    }

    /** Good until the next call and while the states are. */
    public Vector[] finish(Chunk states) {
        var values = new Vector[results.length];
        for (int c = 0; c < values.length; c++)
            values[c] = results[c].isConstant()
                    ? results[c]
                    : finish(recipes.get(c), states, results[c].reset(states.size()));
        return values;
    }

    private Vector finish(Aggregation.Recipe recipe, Chunk states, Vector out) {
        int count = states.size();
        if (recipe.rows() >= 0) {
            boolean counting = recipe.value() < 0;
            long[] rows = states.column(recipe.rows()).values();
            long[] nulls = recipe.nulls() < 0
                    ? Vector.ZEROS
                    : states.column(recipe.nulls()).values();
            long[] target = counting ? out.values() : counts;
            for (int i = 0; i < count; i++) target[i] = rows[i] - nulls[i];
            if (!counting) fromSums(recipe, states, out);
            return out;
        }
        Vector state = states.column(recipe.value());
        if (!state.isTally() && state.type().equals(out.type())) return state;
        if (state.isTally() && recipe.call().kind() == AggregateCall.Kind.COUNT) {
            long[] starts = state.lane(Vector.START), ends = state.lane(Vector.END), values = out.values();
            for (int i = 0; i < count; i++) values[i] = ends[i] - starts[i];
            return out;
        }
        for (int i = 0; i < count; i++)
            Boxes.set(out, i, state.isTally() ? fromValues(recipe.call(), state, i) : converted(state, i, out.type()));
        return out;
    }

    private void fromSums(Aggregation.Recipe recipe, Chunk states, Vector out) {
        AggregateCall call = recipe.call();
        Vector sums = states.column(recipe.value());
        int scale = call.args().getFirst().type().scale();
        boolean mean = call.kind() == AggregateCall.Kind.AVG;
        boolean simple =
                !sums.isTally() && recipe.squares() < 0 && scale == out.type().scale();
        boolean toDouble = out.type().kind() == Type.Kind.DOUBLE;
        boolean toLong = simple && !toDouble && !(mean && out.type().kind() == Type.Kind.DECIMAL);
        long[] lows = sums.values();
        long[] carries =
                sums.isTally() ? Vector.ONES : states.column(recipe.value() + 1).values();
        long[] values = out.values();
        if (toLong && !mean && Vector.anyBits(carries, states.size()) == 0) {
            System.arraycopy(lows, 0, values, 0, states.size());
            for (int i = 0; i < states.size(); i++) if (counts[i] <= 0) out.setNull(i);
            return;
        }
        for (int i = 0; i < states.size(); i++) {
            if (counts[i] <= 0) out.setNull(i);
            else if (toLong && carries[i] == 0) values[i] = mean ? lows[i] / counts[i] : lows[i];
            else if (simple && toDouble && carries[i] == 0 && lows[i] > -EXACT_IN_DOUBLE && lows[i] < EXACT_IN_DOUBLE)
                Boxes.setDouble(out, i, (double) lows[i] / (double) (mean ? counts[i] : 1));
            else Boxes.set(out, i, exactly(recipe, states, i, scale));
        }
    }

    private @Nullable Object exactly(Aggregation.Recipe recipe, Chunk states, int row, int scale) {
        Vector sums = states.column(recipe.value());
        if ((sums.isTally() || recipe.squares() >= 0) && counts[row] >= ExactSum.MOST_TERMS) return null;
        Fraction sum = sums.isTally() ? ExactSum.total(sums, row) : wideSum(states, recipe.value(), row);
        Fraction squares = recipe.squares() < 0 ? Fraction.ZERO : ExactSum.total(states.column(recipe.squares()), row);
        return fromMoments(recipe.call(), counts[row], sum.scaled(scale), squares.scaled(2 * scale));
    }

    private static Fraction wideSum(Chunk states, int column, int row) {
        BigInteger carried =
                BigInteger.valueOf(states.column(column + 1).values()[row]).shiftLeft(Long.SIZE);
        return Fraction.of(carried.add(BigInteger.valueOf(states.column(column).values()[row])), 0);
    }

    private static @Nullable Object fromMoments(AggregateCall call, long count, Fraction sum, Fraction squares) {
        AggregateCall.Kind kind = call.kind();
        if (kind == AggregateCall.Kind.SUM) return sum.as(call.type());
        if (kind == AggregateCall.Kind.AVG) return sum.over(count).as(call.type());
        boolean sample = kind == AggregateCall.Kind.VAR_SAMP || kind == AggregateCall.Kind.STDDEV_SAMP;
        if (sample && count < 2) return null;
        Fraction variance = squares.minus(sum.times(sum).over(count)).over(sample ? count - 1 : count);
        boolean root = kind == AggregateCall.Kind.STDDEV_POP || kind == AggregateCall.Kind.STDDEV_SAMP;
        if (root && call.type().equals(Type.DOUBLE) && variance.quickSquareRoot() instanceof Double quick) return quick;
        return (root ? variance.squareRoot() : variance).as(call.type());
    }

    private static @Nullable Object fromValues(AggregateCall call, Vector tally, int row) {
        int start = (int) tally.lane(Vector.START)[row];
        int end = (int) tally.lane(Vector.END)[row];

        if (start == end) return null;
        if (call.fraction() != null)
            return percentile(call, new BigDecimal(call.fraction()), tally.entries(), start, end);
        Fraction sum = Fraction.ZERO;
        Fraction squares = Fraction.ZERO;
        for (int entry = start; entry < end; entry++) {
            Fraction value = Fraction.of(tally.entries().column(0), entry);
            sum = sum.plus(value);
            squares = squares.plus(value.times(value));
        }
        return fromMoments(call, end - start, sum, squares);
    }

    private static @Nullable Object percentile(
            AggregateCall call, BigDecimal fraction, Chunk entries, int start, int end) {
        Vector values = entries.column(0);
        long[] weights = entries.column(1).values();
        long count = 0;
        for (int entry = start; entry < end; entry++) count += call.distinct() ? 1 : weights[entry];
        boolean discrete = call.kind() == AggregateCall.Kind.PERCENTILE_DISC;
        BigDecimal position = fraction.multiply(BigDecimal.valueOf(discrete ? count : count - 1));
        BigDecimal whole = position.setScale(0, discrete ? RoundingMode.CEILING : RoundingMode.FLOOR);
        long rank = whole.longValue() + (discrete ? 0 : 1);
        int entry = start;
        long reached = call.distinct() ? 1 : weights[entry];
        while (reached < rank && ++entry < end) reached += call.distinct() ? 1 : weights[entry];
        entry = Math.min(entry, end - 1);
        if (discrete) return converted(values, entry, call.type());
        Fraction below = Fraction.of(values, entry);
        Fraction above = Fraction.of(values, reached > rank ? entry : Math.min(entry + 1, end - 1));
        return below.plus(above.minus(below).times(Fraction.of(position.subtract(whole))))
                .as(call.type());
    }

    private static @Nullable Object converted(Vector values, int row, Type type) {
        return values.isNull(row) ? null : Casts.convert(Boxes.getPresent(values, row), values.type(), type);
    }
}
