package dev.braid.sql.bind;

import dev.braid.sql.algebra.Budget;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOperatorTable;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.util.SqlShuttle;
import org.apache.calcite.sql.validate.SelectScope;
import org.apache.calcite.sql.validate.SqlValidatorCatalogReader;
import org.apache.calcite.sql.validate.SqlValidatorImpl;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/**
 * Where a name is both a column and an alias in the select list, Calcite takes the alias, so that {@code SELECT n / 10 AS
 * n … GROUP BY n} would group differently than in standard SQL. This takes the column.
 */
final class ColumnsFirstValidator extends SqlValidatorImpl {
    private static final int STEPS_TO_TYPE = 50;

    ColumnsFirstValidator(
            SqlOperatorTable operators, SqlValidatorCatalogReader catalog, RelDataTypeFactory types, Config config) {
        super(operators, catalog, types, config);
    }

    /** Calcite can't rewrite one {@code ORDER BY} or {@code LIMIT} directly within another, so a SELECT goes between. */
    @Override
    protected @Nullable SqlNode performUnconditionalRewrites(@Nullable SqlNode node, boolean underFrom) {
        if (!(node instanceof SqlOrderBy outer && outer.query instanceof SqlOrderBy inner))
            return super.performUnconditionalRewrites(node, underFrom);
        SqlParserPos at = outer.getParserPosition();
        var all = new SqlSelect(
                at,
                null,
                SqlNodeList.of(SqlIdentifier.star(at)),
                inner,
                null,
                null,
                null,
                null,
                null,
                outer.orderList.isEmpty() ? null : outer.orderList,
                outer.offset,
                outer.fetch,
                null);
        return super.performUnconditionalRewrites(all, underFrom);
    }

    @Override
    protected void validateWhereClause(SqlSelect select) {
        super.validateWhereClause(select);
        SqlShuttle qualifier = new Qualifier(select);
        if (select.getGroup() != null)
            select.setGroupBy((SqlNodeList) select.getGroup().accept(qualifier));
        if (select.getHaving() != null) select.setHaving(select.getHaving().accept(qualifier));
        if (select.getQualify() != null) select.setQualify(select.getQualify().accept(qualifier));
    }

    /** Stars and aliases are written out while validating, and each of their terms passes here. */
    @Override
    public RelDataType deriveType(SqlValidatorScope scope, SqlNode node) {
        Budget.spend(STEPS_TO_TYPE);
        if (!isDifferenceOfTimes(scope, node)) return super.deriveType(scope, node);
        // It is a number, and an interval too.
        RelDataType any = typeFactory.createTypeWithNullability(typeFactory.createSqlType(SqlTypeName.ANY), true);
        setValidatedNodeType(node, any);
        return any;
    }

    private boolean isDifferenceOfTimes(SqlValidatorScope scope, SqlNode node) {
        return SqlNodes.is(node, SqlKind.MINUS)
                && getValidatedNodeTypeIfKnown(node) == null
                && SqlNodes.parts(node).reversed().stream()
                        .allMatch(part -> deriveType(scope, part).getSqlTypeName() == SqlTypeName.TIMESTAMP);
    }

    /** Each column of a star searches those before it for a name of its own. */
    @Override
    protected void addToSelectList(
            List<SqlNode> list,
            Set<String> aliases,
            List<Map.Entry<String, RelDataType>> fields,
            SqlNode item,
            SelectScope scope,
            boolean includeSystemVars) {
        Budget.spend(4L * list.size());
        super.addToSelectList(list, aliases, fields, item, scope, includeSystemVars);
    }

    /** Calcite refuses a bare NULL unless it may add casts of its own. {@link Typing} gives it a type later. */
    @Override
    protected void inferUnknownTypes(RelDataType inferred, SqlValidatorScope scope, SqlNode node) {
        if (inferred.equals(unknownType) && SqlUtil.isNullLiteral(node, false)) deriveType(scope, node);
        else super.inferUnknownTypes(inferred, scope, node);
    }

    /** Writes each column with its table, which no alias has. */
    private final class Qualifier extends SqlShuttle {
        private final SqlValidatorScope scope;

        private final SqlSelect select;

        Qualifier(SqlSelect select) {
            this.select = select;
            scope = getWhereScope(select);
        }

        @Override
        public @Nullable SqlNode visit(SqlCall call) {
            return SqlNodes.isQuery(call) ? call : super.visit(call);
        }

        @Override
        public SqlNode visit(SqlIdentifier id) {
            if (!id.isSimple()) return id;
            int tables = scope.findQualifyingTableNames(
                            id.getSimple(), id, getCatalogReader().nameMatcher())
                    .size();
            if (tables > 1 && select.getSelectList().stream().anyMatch(item -> hides(item, id.getSimple())))
                throw SqlNodes.refuse(
                        id,
                        id
                                + " is both a selected name and a column of several tables; write its table before it, or select it by another name");
            return tables == 1 ? scope.fullyQualify(id).identifier : id;
        }

        /** Whether an item of the select list has the name, and may differ from the tables' shared column. */
        private boolean hides(SqlNode item, String name) {
            if (!name.equalsIgnoreCase(SqlValidatorUtil.alias(item))) return false;
            return !(SqlUtil.stripAs(item) instanceof SqlIdentifier column)
                    || !name.equalsIgnoreCase(column.names.getLast())
                    || (!column.isSimple() && hasOuterUsing(select.getFrom()));
        }

        private static boolean hasOuterUsing(@Nullable SqlNode from) {
            return from instanceof SqlJoin join
                    && ((join.getConditionType() == JoinConditionType.USING && join.getJoinType() != JoinType.INNER)
                            || hasOuterUsing(join.getLeft())
                            || hasOuterUsing(join.getRight()));
        }
    }
}
