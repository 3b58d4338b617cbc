package dev.braid.sql.bind;

import dev.braid.operators.plan.SqlException;
import dev.braid.sql.algebra.Budget;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.script.Position;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/** Reads Calcite's syntax trees. */
final class SqlNodes {
    private SqlNodes() {}

    /** Where a node starts. Calcite adds nodes of its own, which are where their first part is. */
    static Position at(SqlNode node) {
        SqlParserPos pos = node.getParserPosition();
        if (pos.getLineNum() > 0) return new Position(pos.getLineNum(), pos.getColumnNum());
        return parts(node).stream()
                .map(SqlNodes::at)
                .filter(part -> part.line() > 0)
                .findFirst()
                .orElse(new Position(0, 0));
    }

    static SqlException refuse(SqlNode node, String reason) {
        return at(node).refuse(reason);
    }

    static SqlException unsupported(SqlNode node) {
        String what = node instanceof SqlCall call
                ? call.getOperator().getName()
                : node.getKind().name();
        return refuse(node, what + " is not supported");
    }

    static List<SqlNode> parts(@Nullable SqlNode node) {
        Budget.spend(2);
        if (node instanceof SqlCall call) return Lists.filter(call.getOperandList(), Objects::nonNull);
        return node instanceof SqlNodeList list ? Lists.filter(list, Objects::nonNull) : List.of();
    }

    static boolean is(SqlNode node, SqlKind kind) {
        return node.getKind() == kind;
    }

    static SqlNode first(SqlNode call) {
        return parts(call).getFirst();
    }

    static String name(SqlCall call) {
        return call.getOperator().getName().toUpperCase(Locale.ROOT);
    }

    static List<SqlNode> conjuncts(@Nullable SqlNode condition) {
        if (condition == null) return List.of();
        if (!is(condition, SqlKind.AND)) return List.of(condition);
        return parts(condition).stream()
                .flatMap(part -> conjuncts(part).stream())
                .toList();
    }

    static boolean isQuery(SqlNode node) {
        return node.isA(SqlKind.QUERY) || is(node, SqlKind.SCALAR_QUERY);
    }

    static boolean hasSubquery(SqlNode node) {
        return isQuery(node) || parts(node).stream().anyMatch(SqlNodes::hasSubquery);
    }
}
