package dev.braid.sql.bind;

import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Operator.Ranking;
import dev.braid.operators.plan.SortKey;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.algebra.Rel;
import dev.braid.sql.algebra.Rel.Calc;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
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
    private final RankBinder ranks = new RankBinder();
    private @Nullable AggregateBinder groups;
    private Scope scope;

    SelectBinder(Namespace names, SqlSelect select) {
        this.names = names;
        this.select = select;
        items = SqlNodes.parts(select.getSelectList());
        if (items.size() > MAX_COLUMNS)
            throw SqlNodes.refuse(select, "at most " + MAX_COLUMNS + " columns are allowed");
        columnNames = Lists.map(Lists.upTo(items.size()), i -> SqlValidatorUtil.alias(items.get(i), i));
        order = Lists.map(SqlNodes.parts(select.getOrderList()), Ordering::of);
        scope = new FromBinder(names).bind(select.getFrom());
    }

    Relation bind() {
        new Subqueries(names, scope).where(SqlNodes.conjuncts(select.getWhere()), exprs());
        List<SqlNode> uses = Stream.concat(
                        Stream.of(select.getSelectList(), select.getHaving(), select.getQualify()),
                        order.stream().map(Ordering::value))
                .filter(Objects::nonNull)
                .toList();
        if (select.getGroup() != null
                || select.getHaving() != null
                || uses.stream()
                        .anyMatch(use -> !AggregateBinder.aggregatesIn(use).isEmpty())) {
            groups = new AggregateBinder(names, scope, SqlNodes.parts(select.getGroup()), uses);
            scope = groups.grouped();
            new Subqueries(names, scope).where(SqlNodes.conjuncts(select.getHaving()), exprs());
        }
        ExprBinder exprs = exprs();
        var columns = new ArrayList<>(Lists.map(items, exprs::bind));
        List<SortKey> sortKeys = Lists.map(order, item -> item.by(sortColumn(item.value(), columns)));
        List<Expr> qualify = Lists.map(SqlNodes.conjuncts(select.getQualify()), exprs::condition);
        Rel rel = ranks.apply(new Calc(scope.rel(), qualify, List.copyOf(columns)));
        if (select.isDistinct()) rel = new Rel.Aggregate(rel, rel.columnRefs(), List.of());
        return new Relation(limit(rel, sortKeys), columnNames, sortKeys);
    }

    private ExprBinder exprs() {
        return new ExprBinder(names, scope, this::special);
    }

    private @Nullable Expr special(SqlNode node) {
        if (SqlNodes.is(node, SqlKind.OVER)) return ranks.placeholder((SqlCall) node, exprs());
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
        IntFunction<@Nullable Expr> selected = column -> column < 0 ? null : columns.get(column);
        var exprs = new ExprBinder(names, scope, node -> {
            Expr named = selected.apply(columnNamed(node));
            return named != null || mentionsAlias(node) ? named : special(node);
        });
        return columnNamed(value) >= 0 ? columnNamed(value) : Lists.intern(columns, exprs.bind(value));
    }

    private boolean mentionsAlias(SqlNode node) {
        return AggregateBinder.aggregatesIn(node).isEmpty()
                && !SqlNodes.isQuery(node)
                && !SqlNodes.is(node, SqlKind.OVER)
                && (columnNamed(node) >= 0 || SqlNodes.parts(node).stream().anyMatch(this::mentionsAlias));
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
