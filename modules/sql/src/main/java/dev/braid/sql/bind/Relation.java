package dev.braid.sql.bind;

import dev.braid.operators.plan.SortKey;
import dev.braid.sql.algebra.Rel;
import dev.braid.sql.algebra.Rel.Calc;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a {@code SELECT} or a name in {@code FROM} gives.
 *
 * @param rel the named columns, and then any that only {@code order} uses
 * @param sorted what this was before it lost its order, which a {@code LIMIT} directly over it still follows
 */
public record Relation(
        Rel rel,
        List<String> names,
        List<SortKey> order,
        @Nullable Relation sorted) {
    public Relation(Rel rel, List<String> names, List<SortKey> order) {
        this(rel, names, order, null);
    }

    public Relation(Rel rel, List<String> names) {
        this(rel, names, List.of());
    }

    /** As another query sees it. */
    public Relation unordered() {
        return new Relation(
                Calc.project(rel, rel.columnRefs().subList(0, names.size())).orInput(),
                names,
                List.of(),
                order.isEmpty() ? null : this);
    }

    Relation renamed(List<String> newNames) {
        return new Relation(rel, newNames, order, sorted == null ? null : sorted.renamed(newNames));
    }
}
