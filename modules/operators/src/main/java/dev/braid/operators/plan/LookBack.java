package dev.braid.operators.plan;

import dev.braid.wire.MalformedException;
import java.util.List;

/** How far back a query's text reads. Stages may keep somewhat more, since each keeps one history for all its inputs. */
public final class LookBack {
    private LookBack() {}

    /**
     * The result of window W depends on input from W minus this on. A table is whole from wherever it began, so its own age doesn't
     * count. The programs are decoded only if some stage keeps a past.
     */
    public static long of(QueryPlan plan) {
        if (plan.stages().stream().noneMatch(LookBack::keepsAPast)) return 0;
        long[] ofStages = new long[plan.stages().size()];
        try {
            for (int index = 0; index < ofStages.length; index++)
                ofStages[index] = of(plan.stages().get(index), ofStages);
        } catch (MalformedException _) {
            // Such a plan gives no window: its replicas stop it, and say why.
            return 0;
        }
        return ofStages[ofStages.length - 1];
    }

    private static boolean keepsAPast(Stage stage) {
        return stage.historyWindows() > 0 || stage.inputs().stream().anyMatch(edge -> edge.lagWindows() > 0);
    }

    private static long of(Stage stage, long[] ofStages) {
        if (stage.scope() == Stage.Scope.SITE) return 0;
        List<Operator> operators = Program.decode(stage.program()).operators();
        long[] windows = new long[operators.size()];
        for (int index = 0; index < windows.length; index++) {
            Operator operator = operators.get(index);
            long below = operator.reads().stream()
                    .mapToLong(input -> windows[input])
                    .max()
                    .orElse(0);
            if (operator instanceof Operator.Input(int input)) {
                Stage.Edge edge = stage.inputs().get(input);
                windows[index] = ofStages[edge.from()] + edge.lagWindows();
            }
            // It takes its changes a window late, which is no look-back.
            else if (operator instanceof Operator.Latest) windows[index] = Math.max(0, below - 1);
            else windows[index] = below + operator.historyWindows();
        }
        return windows[windows.length - 1];
    }
}
