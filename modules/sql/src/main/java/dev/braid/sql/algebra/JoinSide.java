package dev.braid.sql.algebra;

import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.TableDefinition;
import java.util.List;

/**
 * One side of a join, cut down to what is read of it.
 *
 * @param kept the columns of the side as it was written that {@code rows} gives
 * @param offset where the side's columns started in the join as it was written
 */
record JoinSide(Rel.Calc rows, List<Integer> kept, int offset) {
    boolean has(int joinColumn) {
        return kept.contains(joinColumn - offset);
    }

    /** A column of the join as it was written, in terms of the input of {@link #rows()}. */
    Expr definition(int joinColumn) {
        return rows.columns().get(kept.indexOf(joinColumn - offset));
    }

    Expr define(Expr expr) {
        return Exprs.mapRefs(expr, ref -> definition(ref.column()));
    }

    /** Least first. */
    enum Size {
        FEW_ROWS,
        KEPT_BY_HAND,
        FILLED_BY_A_STREAM
    }

    Size likelySize() {
        if (Costs.hasFewRows(rows)) return Size.FEW_ROWS;
        return RelLineage.streams(rows).stream().allMatch(stream -> TableDefinition.tableOf(stream) != null)
                ? Size.KEPT_BY_HAND
                : Size.FILLED_BY_A_STREAM;
    }

    boolean isTable() {
        return rows.input() instanceof Rel.Latest;
    }

    /** Whether the rows lie in state that a join can look into, with no index to build. */
    boolean isState() {
        return isTable() || (rows.input() instanceof Rel.Aggregate aggregate && aggregate.oldest() > 0);
    }
}
