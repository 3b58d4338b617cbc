package dev.braid.operators.plan;

import dev.braid.wire.Digest;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A LATEST whose changes come straight from a site stage, or one branch of a union of such. Each trio can keep its own newest row for each key, and late rows can reach it.
 *
 * @param stage the stage that reads it
 * @param operator the index of the {@link Operator.Latest} in that stage's program
 * @param branch its place in the union, or 0
 * @param edge the input of that stage that brings its changes
 * @param siteStage the stage that makes those
 */
public record LatestTable(
        int stage, int operator, int branch, int edge, int siteStage, List<Integer> keys, List<SortKey> order) {

    public static List<LatestTable> of(QueryPlan plan) {
        var tables = new ArrayList<LatestTable>();
        for (int index = 0; index < plan.stages().size(); index++) {
            Stage stage = plan.stages().get(index);
            if (!mentionsLatest(stage)) continue;
            if (Program.isTooDeep(plan)) return List.of();
            List<Operator> operators = Program.decode(stage.program()).operators();
            for (int operator = 0; operator < operators.size(); operator++)
                tables.addAll(find(plan, index, operators, operator));
        }
        return List.copyOf(tables);
    }

    /** The branches of one LATEST. None if its changes don't come straight from site stages. */
    public static List<LatestTable> at(QueryPlan plan, int stage, int operator) {
        return find(
                plan, stage, Program.decode(plan.stages().get(stage).program()).operators(), operator);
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

    private static List<LatestTable> find(QueryPlan plan, int stage, List<Operator> operators, int operator) {
        if (!(operators.get(operator) instanceof Operator.Latest latest)) return List.of();
        int changes = operators.get(latest.input()) instanceof Operator.Slide slide ? slide.input() : latest.input();

        var branches = new ArrayList<LatestTable>();
        for (Operator source : branchesOf(operators, changes).toList()) {
            if (!(source instanceof Operator.Input(int edge))) return List.of();
            int from = plan.stages().get(stage).inputs().get(edge).from();
            if (plan.stages().get(from).scope() != Stage.Scope.SITE) return List.of();
            branches.add(new LatestTable(stage, operator, branches.size(), edge, from, latest.keys(), latest.order()));
        }
        return branches;
    }

    private static Stream<Operator> branchesOf(List<Operator> operators, int index) {
        return operators.get(index) instanceof Operator.Union(List<Integer> inputs)
                ? inputs.stream().flatMap(input -> branchesOf(operators, input))
                : Stream.of(operators.get(index));
    }
}
