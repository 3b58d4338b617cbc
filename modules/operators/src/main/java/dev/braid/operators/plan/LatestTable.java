package dev.braid.operators.plan;

import dev.braid.wire.Digest;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A LATEST whose changes come straight from a site stage. Each trio can keep its own newest row for each key, and late rows can reach it.
 *
 * @param stage the stage that reads it
 * @param operator the index of the {@link Operator.Latest} in that stage's program
 * @param edge the input of that stage that brings its changes
 * @param siteStage the stage that makes those
 */
public record LatestTable(int stage, int operator, int edge, int siteStage, List<Integer> keys, List<SortKey> order) {
    public static List<LatestTable> of(QueryPlan plan) {
        var tables = new ArrayList<LatestTable>();
        for (int index = 0; index < plan.stages().size(); index++) {
            Stage stage = plan.stages().get(index);
            if (!mentionsLatest(stage)) continue;
            if (Program.isTooDeep(plan)) return List.of();
            List<Operator> operators = Program.decode(stage.program()).operators();
            for (int operator = 0; operator < operators.size(); operator++)
                if (find(plan, index, operators, operator) instanceof LatestTable table) tables.add(table);
        }
        return List.copyOf(tables);
    }

    /** Null if its changes don't come straight from a site stage. */
    public static @Nullable LatestTable at(QueryPlan plan, StageTable table) {
        return find(
                plan,
                table.stage(),
                Program.decode(plan.stages().get(table.stage()).program()).operators(),
                table.operator());
    }

    /** Nodes ask on their loop, so most programs must not be decoded. */
    public static boolean mentionsLatest(Stage stage) {
        return new String(stage.program(), StandardCharsets.ISO_8859_1).contains(Operator.Latest.class.getSimpleName());
    }

    /** What 0.4 called its shares. */
    public String nameIn04(QueryPlan plan) {
        return name(plan, Lineage.Detail.EXACT);
    }

    /** What 0.3 called them, as it may have called another table's. */
    public String nameIn03(QueryPlan plan) {
        return name(plan, Lineage.Detail.FORMER);
    }

    private String name(QueryPlan plan, Lineage.Detail detail) {
        return Digest.of(plan.stages().get(siteStage).stream() + " " + Lineage.ofOutput(plan, siteStage, detail) + " "
                        + keys + " " + order.stream().map(SortKey::column).toList())
                .toString();
    }

    private static @Nullable LatestTable find(QueryPlan plan, int stage, List<Operator> operators, int operator) {
        if (!(operators.get(operator) instanceof Operator.Latest latest)) return null;
        Operator below = operators.get(latest.input());
        if (below instanceof Operator.Slide slide) below = operators.get(slide.input());
        if (!(below instanceof Operator.Input(int edge))) return null;
        int from = plan.stages().get(stage).inputs().get(edge).from();
        return plan.stages().get(from).scope() == Stage.Scope.SITE
                ? new LatestTable(stage, operator, edge, from, latest.keys(), latest.order())
                : null;
    }
}
