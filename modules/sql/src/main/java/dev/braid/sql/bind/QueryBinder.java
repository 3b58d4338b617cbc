package dev.braid.sql.bind;

import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.operators.expr.Casts;
import dev.braid.operators.plan.Expr;
import dev.braid.sql.algebra.Costs;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.algebra.Rel;
import dev.braid.sql.algebra.Rel.Calc;
import dev.braid.sql.script.Statement;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSetOperator;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;

/** Turns the text of a query into a relation. */
public final class QueryBinder {
    private QueryBinder() {}

    public static Relation bind(Statement.Select select, Namespace names) {
        return query(CalciteFront.validate(CalciteFront.parse(select), names), names);
    }

    /** The rows of a {@code VALUES}, as a table's columns. */
    public static Relation table(Schema schema, Statement.Select values) {
        SqlNode parsed = CalciteFront.parse(values);
        if (!SqlNodes.is(parsed, SqlKind.VALUES))
            throw values.at().refuse("a table's rows are written as VALUES; to name a SELECT, use CREATE VIEW");
        List<List<Expr>> rows = rows(parsed);
        List<SqlNode> nodes = SqlNodes.parts(parsed);
        for (int row = 0; row < rows.size(); row++) {
            SqlNode where = nodes.get(row);
            if (rows.get(row).size() != schema.size())
                throw SqlNodes.refuse(where, "the table has " + schema.size() + " columns");
            for (int column = 0; column < schema.size(); column++)
                if (!schema.field(column).nullable()
                        && Typing.isNull(rows.get(row).get(column)))
                    throw SqlNodes.refuse(where, schema.field(column).name() + " is NOT NULL");
        }
        return new Relation(
                values(parsed, rows, Lists.map(schema.fields(), Field::type)), Lists.map(schema.fields(), Field::name));
    }

    static Relation query(SqlNode node, Namespace names) {
        Relation relation = switch (node.getKind()) {
            case SELECT -> new SelectBinder(names, (SqlSelect) node).bind();
            case WITH -> with((SqlWith) node, names);
            case UNION -> union((SqlCall) node, names);
            case VALUES -> values(node);
            case SCALAR_QUERY -> query(SqlNodes.first(node), names);
            case EXCEPT, INTERSECT ->
                throw SqlNodes.refuse(node, node.getKind() + " is not supported; use NOT EXISTS or EXISTS");
            default -> throw SqlNodes.unsupported(node);
        };
        Costs.checkSize(relation.rel());
        return relation;
    }

    private static Relation with(SqlWith with, Namespace outer) {
        Namespace names = outer;
        for (SqlNode node : with.withList) {
            var item = (SqlWithItem) node;
            if (item.recursive.booleanValue()) throw SqlNodes.refuse(item.name, "WITH RECURSIVE is not supported");
            names = names.with(
                    item.name.getSimple(),
                    renamed(query(item.query, names).unordered(), SqlNodes.parts(item.columnList)));
        }
        return query(with.body, names);
    }

    static Relation renamed(Relation relation, List<SqlNode> columns) {
        return columns.isEmpty()
                ? relation
                : relation.renamed(Lists.map(columns, column -> ((SqlIdentifier) column).getSimple()));
    }

    private static Relation union(SqlCall union, Namespace names) {
        List<Relation> parts =
                Lists.map(SqlNodes.parts(union), part -> query(part, names).unordered());
        List<Calc> calcs = Lists.map(parts, part -> Calc.of(part.rel()));
        List<Type> types = commonTypes(Lists.map(calcs, Calc::columns), union);
        var inputs = new ArrayList<Rel>();
        for (Calc calc : calcs) {
            List<Expr> columns = Lists.map(
                    Lists.upTo(types.size()),
                    i -> Typing.to(types.get(i), calc.columns().get(i), union));
            Rel input = new Calc(calc.input(), calc.filters(), columns).orInput();
            inputs.addAll(input instanceof Rel.Union nested ? nested.inputs() : List.of(input));
        }
        Rel all = new Rel.Union(List.copyOf(inputs));
        boolean keepsRepeats = ((SqlSetOperator) union.getOperator()).isAll();
        return new Relation(
                keepsRepeats ? all : new Rel.Aggregate(all, all.columnRefs(), List.of()),
                parts.getFirst().names());
    }

    private static Relation values(SqlNode values) {
        List<List<Expr>> rows = rows(values);
        List<Type> types = commonTypes(rows, values);
        return new Relation(
                values(values, rows, types), Lists.map(Lists.upTo(types.size()), SqlUtil::deriveAliasFromOrdinal));
    }

    private static List<List<Expr>> rows(SqlNode values) {
        var exprs = ExprBinder.plain(new Namespace(), FromBinder.nothing());
        return Lists.map(SqlNodes.parts(values), row -> Lists.map(SqlNodes.parts(row), exprs::bind));
    }

    private static List<Type> commonTypes(List<List<Expr>> rows, SqlNode where) {
        return Lists.map(
                Lists.upTo(rows.getFirst().size()), i -> Typing.common(Lists.map(rows, row -> row.get(i)), where));
    }

    private static Rel values(SqlNode values, List<List<Expr>> rows, List<Type> types) {
        List<SqlNode> nodes = SqlNodes.parts(values);
        return new Rel.Values(
                types,
                Lists.map(
                        Lists.upTo(rows.size()),
                        row -> Lists.map(
                                Lists.upTo(types.size()),
                                i -> constant(
                                        types.get(i),
                                        rows.get(row).get(i),
                                        SqlNodes.parts(nodes.get(row)).get(i)))));
    }

    private static Expr.Literal constant(Type type, Expr value, SqlNode where) {
        Expr typed = Typing.to(type, value, where);
        if (typed instanceof Expr.Literal literal) return literal;
        if (!(value instanceof Expr.Literal number && number.text() instanceof String digits && Typing.isNumber(type)))
            throw SqlNodes.refuse(where, "VALUES takes only constants");
        if (Casts.convert(new BigDecimal(digits), type, type) == null)
            throw SqlNodes.refuse(where, digits + " doesn't fit in " + type);
        return new Expr.Literal(digits, type);
    }
}
