package dev.braid.sql.bind;

import dev.braid.frame.Type;
import dev.braid.operators.plan.Expr;
import dev.braid.sql.algebra.Exprs;
import dev.braid.sql.algebra.Rel;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** The {@code FROM} clause. */
final class FromBinder {
    private final Namespace names;

    FromBinder(Namespace names) {
        this.names = names;
    }

    /** One row with no named column. */
    static Scope nothing() {
        return new Scope(
                new Rel.Values(List.of(Type.BIGINT), List.of(List.of((Expr.Literal) Exprs.NOTHING))), List.of());
    }

    Scope bind(@Nullable SqlNode from) {
        return bind(from, false);
    }

    /** @param keepsOrder whether a single relation's order, and the columns that only it uses, are wanted */
    Scope bind(@Nullable SqlNode from, boolean keepsOrder) {
        if (from == null) return nothing();
        if (TextArray.isUnnest(from)) return TextArray.unnest(names, nothing(), from);
        if (from instanceof SqlJoin join && TextArray.isUnnest(join.getRight()))
            return TextArray.join(names, bind(join.getLeft()), join);
        if (from instanceof SqlJoin join)
            return new JoinBinder(names, join, bind(join.getLeft()), bind(join.getRight())).bind();
        if (!SqlNodes.is(from, SqlKind.AS))
            return scope(relation(from), from instanceof SqlIdentifier id ? id.names.getLast() : "", keepsOrder);
        List<SqlNode> parts = SqlNodes.parts(from);
        return scope(
                QueryBinder.renamed(relation(parts.getFirst()), parts.subList(2, parts.size())),
                ((SqlIdentifier) parts.get(1)).getSimple(),
                keepsOrder);
    }

    private static Scope scope(Relation relation, String table, boolean keepsOrder) {
        return Scope.of(keepsOrder && relation.sorted() instanceof Relation sorted ? sorted : relation, table);
    }

    private Relation relation(SqlNode node) {
        if (node instanceof SqlIdentifier id && names.relations().get(id.names.getLast()) instanceof Relation named)
            return named;
        if (SqlNodes.is(node, SqlKind.COLLECTION_TABLE))
            return new WindowBinder(names, (SqlCall) SqlNodes.first(node)).bind();
        if (SqlNodes.is(node, SqlKind.SNAPSHOT))
            throw SqlNodes.refuse(
                    node, "FOR SYSTEM_TIME is not needed: LATEST gives a table as it stood at each window");
        return QueryBinder.query(node, names).unordered();
    }
}
