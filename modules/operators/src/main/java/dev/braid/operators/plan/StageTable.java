package dev.braid.operators.plan;

import dev.braid.wire.Digest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A LATEST as its stage holds it. If the stage has unbounded history, its replicas' checkpoints are the table's only copies, and
 * the next version of the query takes the rows from there.
 *
 * @param id names the rows, the key and the order, whatever query reads them
 * @param deleted names the condition under which it drops a key, and is empty if it drops none
 * @param regional whether each region has just the keys of its own sites
 * @param depth how many other tables its rows have passed through
 */
public record StageTable(String id, String deleted, int stage, int operator, boolean regional, int depth) {
    /** Those that trios keep too. */
    public static List<StageTable> all(QueryPlan plan) {
        var tables = new ArrayList<StageTable>();
        for (int index = 0; index < plan.stages().size(); index++) {
            Stage stage = plan.stages().get(index);
            if (!LatestTable.mentionsLatest(stage)) continue;
            if (Program.isTooDeep(plan)) return List.of();
            List<Operator> operators = Program.decode(stage.program()).operators();
            if (operators.stream().noneMatch(Operator.Latest.class::isInstance)) continue;
            List<Lineage> lineages = Lineage.ofEach(plan, index, Lineage.Detail.EXACT);
            for (int operator = 0; operator < operators.size(); operator++) {
                if (!(operators.get(operator) instanceof Operator.Latest latest)) continue;
                Lineage rows = lineages.get(latest.input()).settled();
                String id = Digest.of(rows + " " + latest.keys() + " " + latest.order())
                        .toString();
                boolean regional = stage.scope() == Stage.Scope.REGION
                        && edgesBelow(stage, operators, operator).anyMatch(Stage.Edge::sameRegion);
                tables.add(
                        new StageTable(id, rows.text(latest.deleted()), index, operator, regional, rows.tableDepth()));
            }
        }
        return tables;
    }

    /** Whether only checkpoints have it. */
    public boolean isCheckpointed(QueryPlan plan) {
        return plan.stages().get(stage).historyWindows() == Stage.UNBOUNDED;
    }

    /** A table's columns and key, each as the formulas that fill it in the branches of any union. */
    public record Outline(List<Set<String>> columns, List<Set<String>> key) {
        /** Whether users would take it for the earlier table, with other rows reaching it, or more columns, or another order. */
        public boolean resembles(Outline earlier) {
            return key.size() == earlier.key.size() && areAmong(earlier.key, key) && areAmong(earlier.columns, columns);
        }

        private static boolean areAmong(List<Set<String>> some, List<Set<String>> others) {
            return some.stream().allMatch(one -> others.stream().anyMatch(other -> !Collections.disjoint(one, other)));
        }
    }

    public Outline outline(QueryPlan plan) {
        var latest = (Operator.Latest)
                Program.decode(plan.stages().get(stage).program()).operators().get(operator);
        List<Set<String>> columns = Lineage.ofEach(plan, stage, Lineage.Detail.OUTLINE).get(operator).columns().stream()
                .map(column -> Set.copyOf(List.of(column.split(Lineage.OR, -1))))
                .toList();
        return new Outline(columns, latest.keys().stream().map(columns::get).toList());
    }

    /** Whether it holds every row that the other would. */
    public boolean canFill(StageTable other) {
        return id.equals(other.id)
                && regional == other.regional
                && (deleted.isEmpty() || deleted.equals(other.deleted));
    }

    /** The site stages whose rows can reach it. */
    public List<Stage> sources(QueryPlan plan) {
        Stage own = plan.stages().get(stage);
        var feeding = new BitSet();
        edgesBelow(own, Program.decode(own.program()).operators(), operator).forEach(edge -> feeding.set(edge.from()));
        for (int index = stage - 1; index >= 0; index--)
            if (feeding.get(index))
                for (Stage.Edge edge : plan.stages().get(index).inputs()) feeding.set(edge.from());
        return feeding.stream()
                .mapToObj(plan.stages()::get)
                .filter(source -> source.scope() == Stage.Scope.SITE)
                .toList();
    }

    private static Stream<Stage.Edge> edgesBelow(Stage stage, List<Operator> operators, int index) {
        if (operators.get(index) instanceof Operator.Input(int edge))
            return Stream.of(stage.inputs().get(edge));
        var inputs = new ArrayList<Integer>();
        operators.get(index).withInputs(input -> {
            inputs.add(input);
            return input;
        });
        return inputs.stream().flatMap(input -> edgesBelow(stage, operators, input));
    }
}
