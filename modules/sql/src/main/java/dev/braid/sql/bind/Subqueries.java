package dev.braid.sql.bind;

import dev.braid.frame.Type;
import dev.braid.operators.plan.AggregateCall;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Match;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.Operator.JoinKind;
import dev.braid.sql.algebra.Exprs;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.algebra.Rel;
import dev.braid.sql.algebra.Rel.Calc;
import dev.braid.sql.script.Position;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.jspecify.annotations.Nullable;

/** Turns subqueries into joins with the rows of the query around them. */
final class Subqueries {
    private static final AggregateCall COUNT = AggregateCall.of(AggregateCall.Kind.COUNT, Type.BIGINT);

    /**
     * A subquery's rows, and what ties them to an outer row.
     *
     * @param both names the outer columns and then those of {@code rows}
     * @param select null if {@code rows} is the whole subquery, which then knows nothing of the outer row
     */
    private record Inner(
            Rel rows,
            Scope both,
            List<Expr> conditions,
            @Nullable SqlSelect select,
            Position at) {}

    private final Namespace names;
    private final Scope outer;

    Subqueries(Namespace names, Scope outer) {
        this.names = names;
        this.outer = outer;
    }

    /** Keeps the rows that pass every condition. */
    void where(List<SqlNode> conditions, ExprBinder exprs) {
        for (SqlNode condition : conditions) {
            boolean negated = SqlNodes.is(condition, SqlKind.NOT);
            SqlNode test = negated ? SqlNodes.first(condition) : condition;
            boolean in = SqlNodes.is(test, SqlKind.IN) || SqlNodes.is(test, SqlKind.NOT_IN);
            if (SqlNodes.is(test, SqlKind.EXISTS)) {
                Inner inner = open(SqlNodes.first(test), false);
                keep(negated ? JoinKind.ANTI : JoinKind.SEMI, inner, List.of());
            } else if (in && SqlNodes.isQuery(SqlNodes.parts(test).getLast()))
                in(
                        exprs.bind(SqlNodes.first(test)),
                        SqlNodes.parts(test).getLast(),
                        negated != SqlNodes.is(test, SqlKind.NOT_IN));
            else outer.filter(List.of(exprs.condition(condition)));
        }
    }

    /** NOT IN holds for no row if a candidate is null, and for a null only if there is no candidate. */
    private void in(Expr value, SqlNode query, boolean negated) {
        Inner inner = open(query, false);
        Expr candidate = inner.select() == null
                ? inner.both().names().getLast().value()
                : ExprBinder.plain(names, inner.both())
                        .bind(SqlNodes.first(inner.select().getSelectList()));
        Expr equal = ExprBinder.compare(Op.EQUAL, List.of(value, candidate), query);
        keep(negated ? JoinKind.ANTI : JoinKind.SEMI, inner, List.of(equal));
        if (!negated) return;
        int width = outer.rel().width();
        if (!inner.conditions().stream().allMatch(condition -> Exprs.readsOnly(condition, column -> column >= width)))
            throw SqlNodes.refuse(query, "a NOT IN subquery can't use the outer row; use NOT EXISTS");
        List<Expr> counts =
                aggregate(inner, List.of(COUNT, AggregateCall.of(AggregateCall.Kind.COUNT, Type.BIGINT, candidate)));
        Expr noNulls = Exprs.test(
                Op.AND, Exprs.test(Op.EQUAL, counts.get(0), counts.get(1)), Exprs.not(Exprs.test(Op.IS_NULL, value)));
        outer.filter(List.of(Exprs.test(Op.OR, Exprs.test(Op.EQUAL, counts.get(0), Expr.of(0)), noNulls)));
    }

    private void keep(JoinKind kind, Inner inner, List<Expr> more) {
        outer.become(Rel.Join.on(kind, outer.rel(), inner.rows(), Lists.concat(inner.conditions(), more), inner.at()));
    }

    Expr exists(SqlNode query) {
        return Exprs.test(
                Op.GREATER, aggregate(open(query, false), List.of(COUNT)).getFirst(), Expr.of(0));
    }

    /** The value of a subquery that gives at most one row. */
    Expr value(SqlNode query) {
        Inner inner = open(query, true);
        if (inner.select() == null) {
            if (!hasAtMostOneRow(inner.rows()))
                throw SqlNodes.refuse(query, "a subquery that stands for a value needs an aggregate, or LIMIT 1");
            outer.become(Rel.Join.on(JoinKind.LEFT, outer.rel(), inner.rows(), List.of(), inner.at()));
            return outer.rel().columnRefs().getLast();
        }
        SqlNode item = SqlNodes.first(inner.select().getSelectList());
        var groups = new AggregateBinder(names, inner.both(), List.of(), List.of(item));
        int width = outer.rel().width();
        for (AggregateCall call : groups.calls()) {
            List<Integer> read = Exprs.used(Exprs.within(List.of(call)));
            // In standard SQL such a call aggregates the outer query's rows.
            if (!read.isEmpty() && read.getLast() < width)
                throw SqlNodes.refuse(item, "an aggregate here reads only the outer row; move it out of the subquery");
        }
        Expr ofCalls = new ExprBinder(names, groups.grouped(), groups::column).bind(item);
        return Exprs.inline(ofCalls, aggregate(inner, groups.calls()));
    }

    private static boolean hasAtMostOneRow(Rel rel) {
        return (rel instanceof Calc calc && hasAtMostOneRow(calc.input()))
                || (rel instanceof Rel.Aggregate aggregate && aggregate.keys().isEmpty())
                || (rel instanceof Rel.Values values && values.rows().size() == 1)
                || (rel instanceof Rel.TopN top && top.limit() <= 1);
    }

    /** Adds the calls over each outer row's matches as columns. */
    private List<Expr> aggregate(Inner inner, List<AggregateCall> calls) {
        int width = outer.rel().width();
        Predicate<Expr> ofInner = expr -> Exprs.readsOnly(expr, column -> column >= width);
        if (Lists.concat(inner.conditions(), Exprs.within(calls)).stream().allMatch(ofInner)) {
            UnaryOperator<Expr> alone = expr -> Exprs.shift(expr, -width);
            Rel rows = Calc.filter(inner.rows(), Lists.map(inner.conditions(), alone));
            Rel totals = new Rel.Aggregate(rows, List.of(), Lists.map(calls, call -> Exprs.map(call, alone)));
            outer.become(Rel.Join.on(JoinKind.INNER, outer.rel(), totals, List.of(), inner.at()));
        } else {
            var match = new Match(List.of(), null, Exprs.and(inner.conditions()));
            outer.become(new Rel.Join(JoinKind.LEFT, outer.rel(), inner.rows(), match, calls, inner.at()));
        }
        return outer.rel().columnRefs().subList(width, width + calls.size());
    }

    /** Takes apart a plain subquery that has aggregates just if {@code aggregated}, and binds any other by itself. */
    private Inner open(SqlNode wrapped, boolean aggregated) {
        SqlNode query = SqlNodes.is(wrapped, SqlKind.SCALAR_QUERY) ? SqlNodes.first(wrapped) : wrapped;
        Position at = SqlNodes.at(query);
        if (!(query instanceof SqlSelect select)
                || Stream.of(
                                select.getGroup(),
                                select.getHaving(),
                                select.getQualify(),
                                select.getFetch(),
                                select.getOffset())
                        .anyMatch(Objects::nonNull)
                || SqlNodes.hasSubquery(select.getSelectList())
                || AggregateBinder.aggregatesIn(select.getSelectList()).isEmpty() == aggregated) {
            Scope whole = Scope.of(QueryBinder.query(query, names).unordered(), "");
            return new Inner(whole.rel(), Scope.pair(outer, whole, at), List.of(), null, at);
        }
        Scope rows = new FromBinder(names).bind(select.getFrom());
        List<SqlNode> conditions = SqlNodes.conjuncts(select.getWhere());
        var nested = new Subqueries(names, rows);
        nested.where(
                Lists.filter(conditions, SqlNodes::hasSubquery),
                new ExprBinder(names, rows, node -> SqlNodes.isQuery(node) ? nested.value(node) : null));
        Scope both = Scope.pair(outer, rows, at);
        List<SqlNode> plain = Lists.filter(conditions, condition -> !SqlNodes.hasSubquery(condition));
        return new Inner(rows.rel(), both, Lists.map(plain, ExprBinder.plain(names, both)::condition), select, at);
    }
}
