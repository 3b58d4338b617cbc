package dev.braid.operators.plan;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Works out how far back a plan, or one stage, must run in order to be right from some window on. */
public final class ReplayStart {
    /** Says where tables start. It is asked about a table before any that feeds that one. */
    public interface Tables {
        /** The first window in which a table must take changes, if its rows are to be right from {@code window} on. */
        long changesFrom(int stage, int operator, long window);
    }

    private final QueryPlan plan;
    private final Map<Integer, List<Operator>> programs = new HashMap<>();

    public ReplayStart(QueryPlan plan) {
        this.plan = plan;
    }

    /** The oldest window of input that the results from a window on depend on. */
    public long ofInput(long window, Tables tables) {
        var needed = new long[plan.stages().size()];
        Arrays.fill(needed, window);
        long oldest = window;
        for (int stage = needed.length - 1; stage >= 0; stage--) {
            long start = ofStage(stage, needed[stage], tables);
            oldest = Math.min(oldest, start);
            for (Stage.Edge edge : plan.stages().get(stage).inputs())
                needed[edge.from()] = Math.min(needed[edge.from()], start - edge.lagWindows());
        }
        return oldest;
    }

    /** Where a runner with no state must start. */
    public long ofStage(int stage, long window, Tables tables) {
        Stage spec = plan.stages().get(stage);
        if (spec.historyWindows() != Stage.UNBOUNDED) return window - spec.historyWindows();
        if (!TableBranch.mentionsTable(spec) || (programs.isEmpty() && Program.isTooDeep(plan))) return 0;
        List<Operator> operators = programs.computeIfAbsent(
                stage, _ -> Program.decode(spec.program()).operators());
        var needed = new long[operators.size()];
        Arrays.fill(needed, window);
        for (int index = needed.length - 1; index >= 0; index--) {
            long below = switch (operators.get(index)) {
                case Operator.Latest _, Operator.Panes _ -> tables.changesFrom(stage, index, needed[index]);
                case Operator other -> needed[index] - other.historyWindows();
            };
            for (int input : operators.get(index).reads()) needed[input] = Math.min(needed[input], below);
        }
        return Arrays.stream(needed).min().orElseThrow();
    }
}
