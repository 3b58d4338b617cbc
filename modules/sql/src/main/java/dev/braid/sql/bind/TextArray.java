package dev.braid.sql.bind;

import dev.braid.frame.Type;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.sql.algebra.Exprs;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.algebra.Rel;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/** {@code STRING_TO_ARRAY(text, separator)}. No column holds an array, so each use of one becomes work on its text. */
record TextArray(Expr text, String separator) {
    static final String FUNCTION = "STRING_TO_ARRAY";
    static final String CARDINALITY = "CARDINALITY";
    static final String USES = "an array can only go into UNNEST or CARDINALITY, or take an index as in [1]";

    static TextArray of(SqlNode node, ExprBinder exprs) {
        if (node instanceof SqlCall call
                && SqlNodes.name(call).equals(FUNCTION)
                && call.operandCount() == 2
                && exprs.bind(call.operand(1)) instanceof Expr.Literal(String separator, Type type)
                && type.equals(Type.VARCHAR)
                && separator != null
                && !separator.isEmpty())
            return new TextArray(Typing.to(Type.VARCHAR, exprs.bind(call.operand(0)), call), separator);
        throw SqlNodes.refuse(node, "write the array here as STRING_TO_ARRAY(text, 'separator')");
    }

    /** An empty text has no parts, as in PostgreSQL. */
    Expr cardinality() {
        Expr rest = Expr.call(Op.REPLACE, Type.VARCHAR, text, literal(separator), literal(""));
        Expr removed = Expr.call(Op.SUBTRACT, Type.BIGINT, length(text), length(rest));
        Expr separators = Expr.call(Op.DIVIDE, Type.BIGINT, removed, length(literal(separator)));
        return Expr.call(Op.ADD, Type.BIGINT, separators, Expr.call(Op.SIGN, Type.BIGINT, length(text)));
    }

    Expr element(Expr index) {
        Expr exists = Exprs.test(
                Op.AND, Exprs.test(Op.GREATER, index, Expr.of(0)), Exprs.test(Op.LESS_OR_EQUAL, index, cardinality()));
        Expr part = Expr.call(Op.SPLIT_PART, Type.VARCHAR, text, literal(separator), index);
        return Expr.call(Op.CASE, Type.VARCHAR, exists, part, new Expr.Literal(null, Type.VARCHAR));
    }

    static boolean isUnnest(SqlNode item) {
        return SqlNodes.is(item, SqlKind.UNNEST)
                || ((SqlNodes.is(item, SqlKind.AS) || SqlNodes.is(item, SqlKind.LATERAL))
                        && isUnnest(SqlNodes.first(item)));
    }

    /** The rows of a join whose right side {@link #isUnnest}. */
    static Scope join(Namespace names, Scope left, SqlJoin join) {
        if (!List.of(JoinType.COMMA, JoinType.CROSS, JoinType.INNER).contains(join.getJoinType())
                || join.isNatural()
                || join.getConditionType() == JoinConditionType.USING
                || AsOfBinder.conditionOf(join) != null)
            throw SqlNodes.refuse(join.getRight(), "UNNEST follows a comma, CROSS JOIN or JOIN … ON");
        Scope rows = unnest(names, left, join.getRight());
        rows.filter(Lists.map(SqlNodes.conjuncts(join.getCondition()), ExprBinder.plain(names, rows)::condition));
        return rows;
    }

    static Scope unnest(Namespace names, Scope left, SqlNode item) {
        List<SqlNode> alias = List.of();
        SqlNode node = item;
        for (; !SqlNodes.is(node, SqlKind.UNNEST); node = SqlNodes.first(node))
            if (SqlNodes.is(node, SqlKind.AS)) alias = SqlNodes.parts(node);
        if (alias.size() < 3 || SqlNodes.parts(node).size() > 1)
            throw SqlNodes.refuse(
                    node, "write UNNEST(array) AS t (part), or UNNEST(array) WITH ORDINALITY AS t (part, place)");
        TextArray array = of(SqlNodes.first(node), ExprBinder.plain(names, left));
        int column = left.rel().width();
        Rel withText = Rel.Calc.project(left.rel(), Lists.concat(left.rel().columnRefs(), List.of(array.text)));
        Rel rel = new Rel.Unnest(withText, column, array.separator);
        var added = new ArrayList<Scope.Name>();
        for (SqlNode name : alias.subList(2, alias.size()))
            added.add(new Scope.Name(
                    ((SqlIdentifier) alias.get(1)).getSimple(),
                    ((SqlIdentifier) name).getSimple(),
                    rel.columnRefs().get(++column)));
        return left.widened(rel, added);
    }

    private static Expr length(Expr text) {
        return Expr.call(Op.CHAR_LENGTH, Type.BIGINT, text);
    }

    private static Expr literal(String text) {
        return new Expr.Literal(text, Type.VARCHAR);
    }
}
