package dev.braid.operators.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** The streams whose rows from one region can change the values in another region's result rows. A regional feed lacks those. */
public final class CrossRegionStreams {
    private CrossRegionStreams() {}

    /** Empty if the result only gathers and ranks rows that each region makes from its own input. */
    public static SortedSet<String> of(QueryPlan plan) {
        var crossing = new TreeSet<String>();
        var readByStage = new ArrayList<Set<String>>();
        for (Stage stage : plan.stages()) {
            var read = new TreeSet<String>();
            if (stage.stream() instanceof String stream) read.add(stream);
            for (Stage.Edge edge : stage.inputs()) {
                read.addAll(readByStage.get(edge.from()));
                if (mixesRegions(plan, stage, edge)) crossing.addAll(readByStage.get(edge.from()));
            }
            readByStage.add(read);
        }
        return crossing;
    }

    private static boolean mixesRegions(QueryPlan plan, Stage stage, Stage.Edge edge) {
        if (stage.scope() == Stage.Scope.REGION) return !edge.sameRegion();
        List<Operator> operators = Program.isTooDeep(plan)
                ? List.of()
                : Program.decode(stage.program()).operators();
        return !operators.stream().allMatch(CrossRegionStreams::keepsRowsApart);
    }

    private static boolean keepsRowsApart(Operator operator) {
        return switch (operator) {
            case Operator.Input _, Operator.Union _, Operator.Filter _, Operator.Project _, Operator.Unnest _ -> true;
            case Operator.TopN top -> top.ranking() == Operator.Ranking.NONE;
            default -> false;
        };
    }
}
