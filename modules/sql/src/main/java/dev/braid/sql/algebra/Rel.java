package dev.braid.sql.algebra;

import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.operators.plan.AggregateCall;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Match;
import dev.braid.operators.plan.Operator.JoinKind;
import dev.braid.operators.plan.Operator.Ranking;
import dev.braid.operators.plan.ResultInput;
import dev.braid.operators.plan.Rollup;
import dev.braid.operators.plan.SortKey;
import dev.braid.operators.plan.Succession;
import dev.braid.sql.script.Position;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A bag of rows in each window. Equal relations have equal rows. */
public sealed interface Rel {
    List<Type> types();

    List<Rel> inputs();

    default int width() {
        return types().size();
    }

    /** A reference to each column. */
    default List<Expr> columnRefs() {
        return Exprs.refs(types());
    }

    /** The same step over other inputs with the same columns. */
    default Rel withInputs(UnaryOperator<Rel> change) {
        return switch (this) {
            case Scan _, Values _ -> this;
            case Calc(Rel input, var filters, var columns) -> new Calc(change.apply(input), filters, columns);
            case Unnest(Rel input, int column, var separator) -> new Unnest(change.apply(input), column, separator);
            case Span(Rel input, var bounds, var at) -> new Span(change.apply(input), bounds, at);
            case Aggregate(Rel input, var keys, var calls, var bounds) ->
                new Aggregate(change.apply(input), keys, calls, bounds);
            case Join(var kind, Rel left, Rel right, var match, var calls, var at) ->
                new Join(kind, change.apply(left), change.apply(right), match, calls, at);
            case Latest(Rel input, var keys, int time, var deleted, boolean lateLookUps) ->
                new Latest(change.apply(input), keys, time, deleted, lateLookUps);
            case TopN(Rel input, var groups, var order, long offset, long limit, var ranking) ->
                new TopN(change.apply(input), groups, order, offset, limit, ranking);
            case Sequence(Rel input, var groups, var order, var succession) ->
                new Sequence(change.apply(input), groups, order, succession);
            case Union(List<Rel> inputs) -> new Union(Lists.map(inputs, change));
        };
    }

    /** The window's rows of a stream: its own columns, then source, site and region. */
    record Scan(String stream, Schema schema) implements Rel {
        @Override
        public List<Type> types() {
            return Lists.concat(
                    Lists.map(schema.fields(), Field::type), List.of(Type.VARCHAR, Type.VARCHAR, Type.VARCHAR));
        }

        @Override
        public List<Rel> inputs() {
            return List.of();
        }

        /** Whether the stream is a query's results, which belong to no source, site or region. */
        public boolean readsResults() {
            return ResultInput.queryOf(stream) != null;
        }

        public int siteColumn() {
            return schema.size() + 1;
        }

        public int regionColumn() {
            return schema.size() + 2;
        }
    }

    /** The same rows in every window. */
    record Values(List<Type> types, List<List<Expr.Literal>> rows) implements Rel {
        @Override
        public List<Rel> inputs() {
            return List.of();
        }
    }

    /** Computes columns from the rows that pass every filter. */
    record Calc(Rel input, List<Expr> filters, List<Expr> columns) implements Rel {
        public static Calc project(Rel input, List<Expr> columns) {
            return new Calc(input, List.of(), columns);
        }

        public static Calc filter(Rel input, List<Expr> filters) {
            return new Calc(input, filters, input.columnRefs());
        }

        /** The relation itself, or one that changes nothing in it. */
        public static Calc of(Rel rel) {
            return rel instanceof Calc calc ? calc : filter(rel, List.of());
        }

        /** This, or its input if it changes nothing. */
        public Rel orInput() {
            return filters.isEmpty() && columns.equals(input.columnRefs()) ? input : this;
        }

        @Override
        public List<Type> types() {
            return Lists.map(columns, Expr::type);
        }

        @Override
        public List<Rel> inputs() {
            return List.of(input);
        }
    }

    /** As {@link Operator.Unnest}. */
    record Unnest(Rel input, int column, String separator) implements Rel {
        @Override
        public List<Type> types() {
            return Lists.concat(input.types(), List.of(Type.VARCHAR, Type.BIGINT));
        }

        @Override
        public List<Rel> inputs() {
            return List.of(input);
        }
    }

    /** All of the input's rows of some windows. */
    record Span(Rel input, Rollup bounds, Position at) implements Rel {
        public int oldest() {
            return bounds.oldest();
        }

        public int newest() {
            return bounds.newest();
        }

        /** Whether it must be rolled up into panes. A shorter one is kept second by second, and is never rounded. */
        public boolean isLong() {
            return oldest() > Costs.MAX_WINDOW_SECONDS;
        }

        @Override
        public List<Type> types() {
            return input.types();
        }

        @Override
        public List<Rel> inputs() {
            return List.of(input);
        }
    }

    /** The keys and then the calls, over the input's rows of some windows. */
    record Aggregate(Rel input, List<Expr> keys, List<AggregateCall> calls, Rollup bounds) implements Rel {
        public Aggregate(Rel input, List<Expr> keys, List<AggregateCall> calls) {
            this(input, keys, calls, Rollup.bySeconds(0, 0));
        }

        public int oldest() {
            return bounds.oldest();
        }

        public int newest() {
            return bounds.newest();
        }

        /** As {@link Span#isLong}. */
        public boolean isLong() {
            return oldest() > Costs.MAX_WINDOW_SECONDS;
        }

        @Override
        public List<Type> types() {
            return Lists.concat(Lists.map(keys, Expr::type), Lists.map(calls, AggregateCall::type));
        }

        @Override
        public List<Rel> inputs() {
            return List.of(input);
        }
    }

    /** A join. One with calls is LEFT, and gives each left row once, followed by the calls over its matches. */
    record Join(JoinKind kind, Rel left, Rel right, Match match, List<AggregateCall> calls, Position at)
            implements Rel {
        public static Join on(JoinKind kind, Rel left, Rel right, List<Expr> conditions, Position at) {
            return new Join(kind, left, right, new Match(List.of(), null, Exprs.and(conditions)), List.of(), at);
        }

        public boolean givesRightColumns() {
            return calls.isEmpty() && kind != JoinKind.SEMI && kind != JoinKind.ANTI;
        }

        @Override
        public List<Type> types() {
            List<Type> types = Lists.concat(
                    left.types(), givesRightColumns() ? right.types() : Lists.map(calls, AggregateCall::type));
            Budget.spend(1 + types.size() / 8);
            return types;
        }

        @Override
        public List<Rel> inputs() {
            return List.of(left, right);
        }
    }

    /** Each key's newest row from before this window, unless that row is {@code deleted}. See {@link Operator.Latest}. */
    record Latest(
            Rel input,
            List<Integer> keys,
            int timeColumn,
            @Nullable Expr deleted,
            boolean lateLookUps) implements Rel {
        public Latest(Rel input, List<Integer> keys, int timeColumn, @Nullable Expr deleted) {
            this(input, keys, timeColumn, deleted, false);
        }

        @Override
        public List<Type> types() {
            return input.types();
        }

        @Override
        public List<Rel> inputs() {
            return List.of(input);
        }
    }

    /** As {@link Operator.TopN}. */
    record TopN(Rel input, List<Integer> groups, List<SortKey> order, long offset, long limit, Ranking ranking)
            implements Rel {
        public static final long NO_LIMIT = Integer.MAX_VALUE;

        @Override
        public List<Type> types() {
            return ranking == Ranking.NONE ? input.types() : Lists.concat(input.types(), List.of(Type.BIGINT));
        }

        @Override
        public List<Rel> inputs() {
            return List.of(input);
        }
    }

    /** As {@link Operator.Sequence}. */
    record Sequence(Rel input, List<Integer> groups, List<SortKey> order, Succession succession) implements Rel {
        @Override
        public List<Type> types() {
            List<Type> own = input.types();
            return Lists.concat(own, succession.added(own));
        }

        @Override
        public List<Rel> inputs() {
            return List.of(input);
        }

        /** Whether it gives rows in later windows than their own. */
        public boolean holdsRowsBack() {
            return succession instanceof Succession.Sessions;
        }
    }

    /** All rows of inputs with the same types. */
    record Union(List<Rel> inputs) implements Rel {
        @Override
        public List<Type> types() {
            return inputs.getFirst().types();
        }
    }
}
