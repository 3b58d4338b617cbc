package dev.braid.history.dialect;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A parsed question. Names are folded as PostgreSQL folds them. */
interface Tree {
    sealed interface Expression {}

    /** @param text null for NULL */
    record Text(@Nullable String text) implements Expression {}

    record Numeral(String text) implements Expression {}

    record Truth(boolean value) implements Expression {}

    record Parameter(int number) implements Expression {}

    record Name(@Nullable String table, String name) implements Expression {}

    record Star(@Nullable String table) implements Expression {}

    /** Those that are written as words have names such as {@code is null}. */
    record Operator(String name, List<Expression> operands) implements Expression {
        Operator(String name, Expression... operands) {
            this(name, List.of(operands));
        }
    }

    record Call(
            String name,
            List<Expression> arguments,
            boolean isDistinct,
            List<Order> order,
            boolean isWithinGroup,
            @Nullable Expression filter,
            @Nullable Window window)
            implements Expression {
        Call(String name, List<Expression> arguments) {
            this(name, arguments, false, List.of(), false, null, null);
        }
    }

    record Cast(Expression operand, String type, List<Integer> sizes, boolean isArray) implements Expression {}

    record Case(List<Expression> conditions, List<Expression> results, Expression otherwise) implements Expression {}

    record InList(Expression operand, List<Expression> items) implements Expression {}

    /** {@code ANY} or {@code ALL}, of an array or a subquery. */
    record Quantified(Expression operand, String operator, boolean isAll, Expression set) implements Expression {}

    record Subquery(Query query) implements Expression {}

    record Exists(Query query) implements Expression {}

    record Array(List<Expression> items) implements Expression {}

    record Row(List<Expression> items) implements Expression {}

    record Order(Expression term, boolean isDescending, boolean nullsFirst) {}

    record Window(
            @Nullable String base,
            List<Expression> partition,
            List<Order> order,
            @Nullable Frame frame) {}

    record Frame(String unit, Bound start, Bound end) {}

    record Bound(@Nullable Expression offset, String words) {}

    record NamedWindow(String name, Window window) {}

    record Query(
            List<With> with,
            Body body,
            List<Order> order,
            @Nullable Expression limit,
            @Nullable Expression offset) {
        Query(Body body) {
            this(List.of(), body, List.of(), null, null);
        }

        boolean isBare() {
            return with.isEmpty() && order.isEmpty() && limit == null && offset == null;
        }
    }

    record With(String name, List<String> columns, Query query, boolean mayRecur) {}

    sealed interface Body {}

    /** @param groups null without GROUP BY. ROLLUP, CUBE and GROUPING SETS are calls, and ALL is a star. */
    record Select(
            boolean isDistinct,
            List<Expression> distinctOn,
            List<Item> items,
            @Nullable From from,
            @Nullable Expression where,
            @Nullable List<Expression> groups,
            @Nullable Expression having,
            List<NamedWindow> windows,
            @Nullable Expression qualify)
            implements Body {}

    record Item(Expression expression, @Nullable String alias) {}

    record Values(List<List<Expression>> rows) implements Body {}

    record SetOperation(String operator, boolean isAll, Query left, Query right) implements Body {}

    sealed interface From {}

    record Alias(@Nullable String name, List<String> columns) {}

    record Relation(@Nullable String schema, String name, Alias alias) implements From {}

    record Derived(Query query, boolean isLateral, Alias alias) implements From {}

    record Series(String function, List<Expression> arguments, Alias alias) implements From {}

    record Join(
            String kind, From left, From right, @Nullable Expression on, List<String> using, boolean isNatural)
            implements From {}
}
