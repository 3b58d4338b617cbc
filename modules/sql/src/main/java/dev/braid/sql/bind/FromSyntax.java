package dev.braid.sql.bind;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.jspecify.annotations.Nullable;

/** Mends each parsed {@code FROM} where Calcite would read it differently than standard SQL. */
final class FromSyntax {
    private FromSyntax() {}

    static void mend(SqlNode query) {
        mend(query, Map.of());
    }

    private static void mend(SqlNode node, Map<String, String> withNames) {
        if (node instanceof SqlWith with) {
            var names = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
            names.putAll(withNames);
            for (SqlNode part : with.withList) {
                var item = (SqlWithItem) part;
                mend(item.query, names);
                names.put(item.name.getSimple(), item.name.getSimple());
            }
            mend(with.body, names);
            return;
        }
        if (node instanceof SqlSelect select && select.getFrom() instanceof SqlNode from) {
            select.setFrom(regrouped(from));
            respell(select.getFrom(), withNames);
        }
        if (SqlNodes.is(node, SqlKind.EXPLICIT_TABLE)) respell(SqlNodes.first(node), withNames);
        for (SqlNode part : SqlNodes.parts(node)) mend(part, withNames);
    }

    /** Calcite finds an item of {@code WITH} only in its own case. */
    private static void respell(@Nullable SqlNode table, Map<String, String> withNames) {
        if (table instanceof SqlIdentifier id && id.isSimple() && withNames.get(id.getSimple()) instanceof String name)
            id.setNames(List.of(name), null);
        if (table instanceof SqlJoin join) {
            respell(join.getLeft(), withNames);
            respell(join.getRight(), withNames);
        } else if (table != null && SqlNodes.is(table, SqlKind.AS)) respell(SqlNodes.first(table), withNames);
    }

    /**
     * {@code x, a JOIN b} is {@code x, (a JOIN b)}, but is parsed from left to right. Only a join that pads its left side
     * gives other rows for that, so the others keep their plans.
     */
    private static SqlNode regrouped(SqlNode from) {
        if (!(from instanceof SqlJoin join)) return from;
        join.setLeft(regrouped(join.getLeft()));
        if (join.getJoinType() != JoinType.RIGHT && join.getJoinType() != JoinType.FULL) return join;
        SqlJoin above = join;
        while (above.getLeft() instanceof SqlJoin below) {
            if (below.getJoinType() == JoinType.COMMA) {
                above.setLeft(below.getRight());
                below.setRight(join);
                return below;
            }
            above = below;
        }
        return join;
    }
}
