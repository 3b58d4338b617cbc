package dev.braid.sql.bind;

import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Operator.Ranking;
import dev.braid.operators.plan.SortKey;
import dev.braid.operators.plan.SqlException;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.algebra.Rel;
import dev.braid.sql.algebra.Rel.Calc;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/** One {@code SELECT}, clause by clause in the order in which they take effect. */
final class SelectBinder {
    /** Every row of a result goes to every console every second. */
    private static final int MAX_LIMIT = 10_000;

    private static final int MAX_COLUMNS = 128;

    private final Namespace names;
    private final SqlSelect select;
    private final List<SqlNode> items;
    private final List<String> columnNames;
    private final List<Ordering> order;
    private final List<SqlNode> uses;
    private final boolean grouped;
    private final OverBinder overs = new OverBinder();
    private @Nullable AggregateBinder groups;
    private final Scope input;
    private Scope scope;

    SelectBinder(Namespace names, SqlSelect select) {
        this.names = names;
        this.select = select;
        items = SqlNodes.parts(select.getSelectList());
        if (items.size() > MAX_COLUMNS)
            throw SqlNodes.refuse(select, "at most " + MAX_COLUMNS + " columns are allowed");
        columnNames = Lists.map(Lists.upTo(items.size()), i -> SqlValidatorUtil.alias(items.get(i), i));
        order = Lists.map(SqlNodes.parts(select.getOrderList()), Ordering::of);
        uses = Stream.concat(
                        Stream.of(select.getSelectList(), select.getHaving(), select.getQualify()),
                        order.stream().map(Ordering::value))
                .filter(Objects::nonNull)
                .toList();
        grouped = select.getGroup() != null
                || select.getHaving() != null
                || uses.stream()
                        .anyMatch(use -> !AggregateBinder.aggregatesIn(use).isEmpty());
        scope = input = new FromBinder(names).bind(select.getFrom(), limitsInItsInputsOrder());
    }

    /** Release 0.3 took the least rows instead. */
    private boolean limitsInItsInputsOrder() {
        return (select.getFetch() != null || select.getOffset() != null)
                && order.isEmpty()
                && !grouped
                && !select.isDistinct()
                && !names.ofEarlierRelease();
    }

    Relation bind() {
        new Subqueries(names, scope).where(SqlNodes.conjuncts(select.getWhere()), exprs());
        if (grouped) {
            groups = new AggregateBinder(names, scope, SqlNodes.parts(select.getGroup()), uses);
            scope = groups.grouped();
            new Subqueries(names, scope).where(SqlNodes.conjuncts(select.getHaving()), exprs());
        }
        ExprBinder exprs = exprs();
        var columns = new ArrayList<>(Lists.map(items, exprs::bind));
        List<SortKey> sortKeys = order.isEmpty()
                ? Lists.map(inputsOrder(), key -> inherited(key, columns))
                : Lists.map(order, item -> item.by(sortColumn(item.value(), columns)));
        if (select.isDistinct() && columns.size() > items.size())
            throw SqlNodes.refuse(
                    order.getFirst().value(), "with DISTINCT, ORDER BY takes only selected columns; name them");
        List<Expr> qualify = Lists.map(SqlNodes.conjuncts(select.getQualify()), exprs::condition);
        Rel rel = overs.apply(new Calc(scope.rel(), qualify, List.copyOf(columns)));
        if (select.isDistinct()) rel = new Rel.Aggregate(rel, rel.columnRefs(), List.of());
        return new Relation(limit(rel, sortKeys), columnNames, sortKeys);
    }

    /** With its ties broken by its own columns, since those selected here may be others, or in another order. */
    private List<SortKey> inputsOrder() {
        var keys = new ArrayList<>(input.order());
        if (keys.isEmpty()) return keys;
        for (int column : Lists.upTo(input.names().size()))
            if (keys.stream().noneMatch(key -> key.column() == column)) keys.add(new SortKey(column, false, false));
        return keys;
    }

    private SortKey inherited(SortKey key, List<Expr> columns) {
        int column = Lists.intern(columns, input.rel().columnRefs().get(key.column()));
        return new SortKey(column, key.descending(), key.nullsFirst());
    }

    private ExprBinder exprs() {
        return new ExprBinder(names, scope, this::special);
    }

    private @Nullable Expr special(SqlNode node) {
        if (SqlNodes.is(node, SqlKind.OVER)) return overs.placeholder((SqlCall) node, exprs(), scope.rel());
        if (SqlNodes.isQuery(node)) return new Subqueries(names, scope).value(node);
        if (SqlNodes.is(node, SqlKind.EXISTS)) return new Subqueries(names, scope).exists(SqlNodes.first(node));
        return groups == null ? null : groups.column(node);
    }

    /** A position or a name in the select list, or else an expression, which is added to the columns. */
    private int sortColumn(SqlNode value, List<Expr> columns) {
        if (value instanceof SqlNumericLiteral position && position.isInteger()) {
            // Calcite checks neither a negative position nor one that has NULLS FIRST or LAST.
            BigDecimal number = position.getValueAs(BigDecimal.class);
            if (number.signum() <= 0 || number.compareTo(BigDecimal.valueOf(items.size())) > 0)
                throw SqlNodes.refuse(value, "a position in ORDER BY must be from 1 to " + items.size());
            return number.intValue() - 1;
        }
        if (columnNamed(value) >= 0) return columnNamed(value);
        checkUnambiguous(value, false);
        Expr key;
        try {
            key = sortKey(
                    value, columns, name -> input.candidates(name.toString()).size() == 1 ? -1 : columnNamed(name));
        } catch (SqlException _) {
            // Standard SQL has no answer, as when the input's column isn't grouped, so the selected one is meant.
            key = sortKey(value, columns, this::columnNamed);
        }
        if (names.ofEarlierRelease() && hasAnotherReading(value, key, columns))
            throw SqlNodes.refuse(
                    value,
                    "this meant the selected column, and would now mean the input's; give the selected one another name");
        return Lists.intern(columns, key);
    }

    /** Standard SQL means the input's column, and release 0.3 meant the selected one. */
    private boolean hasAnotherReading(SqlNode value, Expr key, List<Expr> columns) {
        if (!mentionsAlias(value, this::columnNamed)) return false;
        try {
            return !sortKey(value, columns, this::columnNamed).equals(key);
        } catch (SqlException _) {
            return false;
        }
    }

    /** @param selected gives the selected column that a name stands for, or -1 */
    private Expr sortKey(SqlNode value, List<Expr> columns, ToIntFunction<SqlIdentifier> selected) {
        return new ExprBinder(names, scope, node -> {
                    if (!mentionsAlias(node, selected)) return special(node);
                    return node instanceof SqlIdentifier name ? columns.get(selected.applyAsInt(name)) : null;
                })
                .bind(value);
    }

    private static boolean mentionsAlias(SqlNode node, ToIntFunction<SqlIdentifier> selected) {
        if (node instanceof SqlIdentifier name) return selected.applyAsInt(name) >= 0;
        return !AggregateBinder.isAggregate(node)
                && !SqlNodes.isQuery(node)
                && !SqlNodes.is(node, SqlKind.OVER)
                && SqlNodes.parts(node).stream().anyMatch(part -> mentionsAlias(part, selected));
    }

    /** Calcite takes such a name for the selected column, but an aggregate or a rank reads the input's. */
    private void checkUnambiguous(SqlNode node, boolean ofInput) {
        if (ofInput
                && node instanceof SqlIdentifier id
                && id.isSimple()
                && input.candidates(id.getSimple()).size() > 1)
            throw SqlNodes.refuse(id, "several tables have a column " + id + "; write its table before it");
        if (SqlNodes.isQuery(node)) return;
        for (SqlNode part : SqlNodes.parts(node))
            checkUnambiguous(part, ofInput || AggregateBinder.isAggregate(node) || SqlNodes.is(node, SqlKind.OVER));
    }

    private int columnNamed(SqlNode node) {
        if (node instanceof SqlIdentifier id && id.isSimple())
            for (int i = 0; i < columnNames.size(); i++)
                if (columnNames.get(i).equalsIgnoreCase(id.getSimple())) return i;
        return -1;
    }

    private Rel limit(Rel rel, List<SortKey> sortKeys) {
        long offset = select.getOffset() == null ? 0 : Literals.count(select.getOffset(), MAX_LIMIT, "OFFSET");
        if (select.getFetch() == null && offset == 0) return rel;
        long limit =
                select.getFetch() == null ? Rel.TopN.NO_LIMIT : Literals.count(select.getFetch(), MAX_LIMIT, "LIMIT");
        return new Rel.TopN(rel, List.of(), sortKeys, offset, limit, Ranking.NONE);
    }
}
