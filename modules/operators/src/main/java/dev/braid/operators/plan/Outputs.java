package dev.braid.operators.plan;

import java.util.List;
import java.util.function.IntFunction;

/** What the stages of a query that runs by itself send. */
public final class Outputs {
    private Outputs() {}

    /** If the final stage only sorts a stage's rows, those past a result's limit need not travel. */
    public static Operator.Output of(QueryPlan plan, int stage, IntFunction<Program> programs) {
        List<Stage.Edge> edges = plan.stages().getLast().inputs();
        List<SortKey> resultOrder = null;
        int shownColumns = 0;
        Integer tenantColumn = null;
        if (edges.size() == 1 && edges.getFirst().from() == stage) {
            Program last = programs.apply(plan.stages().size() - 1);
            if (last.operators().size() == 1) {
                resultOrder = last.order();
                shownColumns = last.shownColumns();
                if (plan.tenantIndex().isPresent())
                    tenantColumn = plan.tenantIndex().getAsInt();
            }
        }
        Program program = programs.apply(stage);
        return new Operator.Output(
                program.operators().size() - 1, program.sliceKeys(), resultOrder, shownColumns, tenantColumn);
    }
}
