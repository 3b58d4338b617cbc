package dev.braid.sql.bind;

import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Operator.JoinKind;
import dev.braid.operators.plan.SortKey;
import dev.braid.sql.algebra.Exprs;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.algebra.Rel;
import dev.braid.sql.algebra.Rel.Calc;
import dev.braid.sql.script.Position;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.sql.SqlIdentifier;

/** The rows that a clause works on, and the names of their columns. Subqueries and ranks add columns at the end. */
final class Scope {
    /** A name for an expression over the rows. */
    record Name(String table, String column, Expr value) {}

    private final List<Name> names;

    /** What Calcite writes for a column of {@code USING}, and the plain column that equals it. */
    private final Map<Expr, Expr> simpler = new HashMap<>();

    /** Columns that a {@code USING} has made one with another, which their bare name then means. */
    private final Set<Expr> merged = new HashSet<>();

    private Rel rel;
    private List<SortKey> order = List.of();

    Scope(Rel rel, List<Name> names) {
        this.rel = rel;
        this.names = names;
    }

    static Scope of(Relation relation, String table) {
        List<Expr> refs = relation.rel().columnRefs();
        var scope = new Scope(
                relation.rel(),
                Lists.map(
                        Lists.upTo(relation.names().size()),
                        i -> new Name(table, relation.names().get(i), refs.get(i))));
        scope.order = relation.order();
        return scope;
    }

    /** The names of both sides, over the left's columns and then the right's. The right's hide the left's. */
    static Scope pair(Scope left, Scope right, Position at) {
        int width = left.rel.width();
        List<Name> shifted =
                Lists.map(right.names, name -> new Name(name.table(), name.column(), Exprs.shift(name.value(), width)));
        var both = new Scope(
                Rel.Join.on(JoinKind.INNER, left.rel, right.rel, List.of(), at), Lists.concat(left.names, shifted));
        both.simpler.putAll(left.simpler);
        right.simpler.forEach((from, to) -> both.simpler.put(Exprs.shift(from, width), Exprs.shift(to, width)));
        both.merged.addAll(left.merged);
        right.merged.forEach(column -> both.merged.add(Exprs.shift(column, width)));
        return both;
    }

    /** With rows that have the same columns and more, and names for those. */
    Scope widened(Rel wider, List<Name> added) {
        var scope = new Scope(wider, Lists.concat(names, added));
        scope.simpler.putAll(simpler);
        scope.merged.addAll(merged);
        return scope;
    }

    Rel rel() {
        return rel;
    }

    /** That of a relation which has kept its own. */
    List<SortKey> order() {
        return order;
    }

    List<Name> names() {
        return names;
    }

    /** Goes on with rows that have the same columns, and perhaps more. */
    void become(Rel next) {
        rel = next;
    }

    void filter(List<Expr> conditions) {
        rel = Calc.filter(rel, conditions).orInput();
    }

    void equate(Expr written, Expr plain) {
        simpler.put(written, plain);
    }

    void merge(Expr column) {
        merged.add(column);
    }

    /** The columns that a name without a table may mean. */
    List<Expr> candidates(String column) {
        return names.stream()
                .filter(name -> name.column().equalsIgnoreCase(column) && !merged.contains(name.value()))
                .map(Name::value)
                .toList();
    }

    Expr simplest(Expr expr) {
        return simpler.isEmpty() ? expr : simpler.getOrDefault(expr, expr);
    }

    Expr resolve(SqlIdentifier id) {
        for (Name name : names.reversed())
            if (name.column().equalsIgnoreCase(id.names.getLast())
                    && (id.isSimple()
                            ? !merged.contains(name.value())
                            : name.table().equalsIgnoreCase(id.names.getFirst()))) return name.value();
        Functions.checkDeterministic(id.names.getLast().toUpperCase(Locale.ROOT), id);
        throw SqlNodes.refuse(
                id,
                id + " can't be used here; a subquery may use the columns of the query directly around it, "
                        + "in its WHERE, if it has no GROUP BY, LIMIT or UNION");
    }
}
