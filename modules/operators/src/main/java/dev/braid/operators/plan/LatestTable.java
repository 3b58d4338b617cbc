package dev.braid.operators.plan;

import dev.braid.wire.Digest;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A LATEST whose rows come straight from a site stage. Each trio keeps its own newest row for each key, and a runner is
 * seeded from those, so the stage needs no unbounded history.
 *
 * @param id names the rows, the key and the order, whatever query reads them
 * @param formerId what 0.3 called it, which other tables may share
 * @param stage the stage that reads it
 * @param operator the index of the {@link Operator.Latest} in that stage's program
 * @param edge the input of that stage that brings its changes
 * @param siteStage the stage that makes those
 */
public record LatestTable(
        String id,
        String formerId,
        int stage,
        int operator,
        int edge,
        int siteStage,
        List<Integer> keys,
        List<SortKey> order) {
    /** A stage with unbounded history has none: it keeps checkpoints of its whole state instead. */
    public static List<LatestTable> of(QueryPlan plan) {
        var tables = new ArrayList<LatestTable>();
        for (int index = 0; index < plan.stages().size(); index++) {
            Stage stage = plan.stages().get(index);
            if (stage.historyWindows() == Stage.UNBOUNDED || !mentionsLatest(stage)) continue;
            if (Program.isTooDeep(plan)) return List.of();
            List<Operator> operators = Program.decode(stage.program()).operators();
            for (int operator = 0; operator < operators.size(); operator++)
                if (find(plan, index, operators, operator) instanceof LatestTable table) tables.add(table);
        }
        return List.copyOf(tables);
    }

    /** Nodes ask on their loop, so most programs must not be decoded. */
    public static boolean mentionsLatest(Stage stage) {
        return new String(stage.program(), StandardCharsets.ISO_8859_1).contains(Operator.Latest.class.getSimpleName());
    }

    private static @Nullable LatestTable find(QueryPlan plan, int stage, List<Operator> operators, int operator) {
        if (!(operators.get(operator) instanceof Operator.Latest latest)) return null;
        Operator below = operators.get(latest.input());
        if (below instanceof Operator.Slide slide) below = operators.get(slide.input());
        if (!(below instanceof Operator.Input(int edge))) return null;
        int siteStage = plan.stages().get(stage).inputs().get(edge).from();
        Stage source = plan.stages().get(siteStage);

        List<Integer> order = latest.order().stream().map(SortKey::column).toList();
        Function<Lineage.Detail, String> id = detail -> Digest.of(source.stream() + " "
                        + Lineage.ofOutput(plan, siteStage, detail) + " " + latest.keys() + " " + order)
                .toString();
        return new LatestTable(
                id.apply(Lineage.Detail.EXACT),
                id.apply(Lineage.Detail.FORMER),
                stage,
                operator,
                edge,
                siteStage,
                latest.keys(),
                latest.order());
    }
}
