package dev.braid.sql.stage;

import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.ResultInput;
import dev.braid.operators.plan.Stage;
import dev.braid.operators.plan.Stage.Scope;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An operator and where its rows are. Each row of a SITE or REGION step is in one partition. A GLOBAL step has all its
 * rows in whichever stage needs it. An {@link Operator.Input} is where a stage ends: its one input runs in the producer.
 *
 * @param operator with no meaning yet in its input indexes
 * @param width the number of columns, not counting an aggregate's states
 * @param origins the columns that say which partition a row is in
 * @param source what a scan reads
 */
record PlanStep(
        Operator operator,
        List<PlanStep> inputs,
        Scope scope,
        int width,
        Map<Integer, Origin> origins,
        @Nullable Source source) {
    /** Rows that agree on either of these are in the same region. */
    enum Origin {
        SITE,
        REGION
    }

    record Source(String stream, Stage.Reach reach) {}

    PlanStep input() {
        return inputs.getFirst();
    }

    boolean isEdge() {
        return operator instanceof Operator.Input;
    }

    /** Whether it only puts together rows that come straight from site stages. */
    boolean isUnionOfSites() {
        return operator instanceof Operator.Union
                && inputs.stream().allMatch(branch -> branch.comesFromSites() || branch.isUnionOfSites());
    }

    boolean comesFromSites() {
        return isEdge() && input().scope() == Scope.SITE && !input().readsResults();
    }

    private boolean readsResults() {
        return source == null
                ? inputs.stream().anyMatch(PlanStep::readsResults)
                : ResultInput.queryOf(source.stream()) != null;
    }

    /** Whether it reads no stream. */
    boolean isConstant() {
        return source == null && inputs.stream().allMatch(PlanStep::isConstant);
    }

    /** Adds an operator that keeps the columns as they are. */
    PlanStep then(Operator next) {
        return then(next, width);
    }

    /** Adds an operator that adds or drops columns at the end. */
    PlanStep then(Operator next, int newWidth) {
        return new PlanStep(next, List.of(this), scope, newWidth, origins, null);
    }

    /** Adds an operator that computes new columns. */
    PlanStep then(Operator next, List<Expr> columns) {
        var kept = new TreeMap<Integer, Origin>();
        for (int i = 0; i < columns.size(); i++)
            if (columns.get(i) instanceof Expr.Ref ref && origins.get(ref.column()) instanceof Origin origin)
                kept.put(i, origin);
        return new PlanStep(next, List.of(this), scope, columns.size(), kept, null);
    }

    /** The same rows, gathered in a wider scope unless they are there already. */
    PlanStep movedTo(Scope target) {
        if (scope.compareTo(target) >= 0) return this;
        Map<Integer, Origin> kept = target == Scope.GLOBAL ? Map.of() : origins;
        return new PlanStep(new Operator.Input(0), List.of(this), target, width, kept, null);
    }

    /** The narrowest scope in which all rows that agree on these columns meet. A site may have several trios. */
    Scope meetingPlace(List<Integer> keys) {
        return keys.stream().anyMatch(origins::containsKey) ? Scope.REGION : Scope.GLOBAL;
    }
}
