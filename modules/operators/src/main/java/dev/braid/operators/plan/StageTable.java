package dev.braid.operators.plan;

import dev.braid.wire.Digest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A LATEST, or the panes of a long window, as its stage holds them.
 *
 * @param id names the rows, the key and the order, whatever query reads them
 * @param regional whether each region has just the keys of its own sites
 * @param sums for panes, what they sum, with any lateness
 * @param fills the ids of the plan's other LATEST tables that its rows reach
 */
public record StageTable(String id, int stage, int operator, boolean regional, String sums, Set<String> fills) {

    private static final String PANES = "panes-";

    /** The placer compares every running version's tables on its loop, and finding them decodes a whole plan. */
    private static final Map<QueryPlan, List<StageTable>> FOUND = Collections.synchronizedMap(new WeakHashMap<>());

    public static List<StageTable> all(QueryPlan plan) {
        List<StageTable> tables = FOUND.get(plan);
        if (tables == null) {
            tables = find(plan);
            FOUND.put(plan, tables);
        }
        return tables;
    }

    private static List<StageTable> find(QueryPlan plan) {
        var tables = new ArrayList<StageTable>();
        for (int index = 0; index < plan.stages().size(); index++) {
            Stage stage = plan.stages().get(index);
            if (!TableBranch.mentionsTable(stage)) continue;
            if (Program.isTooDeep(plan)) return List.of();
            List<Operator> operators = Program.decode(stage.program()).operators();
            if (operators.stream().noneMatch(Operator::keepsTable)) continue;
            List<Provenance> lineages = Provenance.ofEach(plan, index, Provenance.Detail.EXACT);
            for (int operator = 0; operator < operators.size(); operator++) {
                if (!operators.get(operator).keepsTable()) continue;
                boolean regional = stage.scope() == Stage.Scope.REGION
                        && edgesBelow(stage, operators, operator).anyMatch(Stage.Edge::sameRegion);
                if (!(operators.get(operator) instanceof Operator.Latest latest)) {
                    String id = PANES + Digest.of(lineages.get(operator) + " " + plan.latenessWindows());
                    tables.add(new StageTable(
                            id,
                            index,
                            operator,
                            regional,
                            lineages.get(operator).toString(),
                            Set.of()));
                    continue;
                }
                QueryPlan lifted = PlaceFilters.liftedFrom(plan, TableBranch.at(plan, index, operator));
                tables.add(new StageTable(idOf(lifted, index, latest), index, operator, regional, "", Set.of()));
            }
        }
        return tables.stream().map(table -> table.withFills(plan, tables)).toList();
    }

    private StageTable withFills(QueryPlan plan, List<StageTable> tables) {
        if (equals(tables.getLast())) return this;
        var reached = new ArrayList<BitSet>();
        var reachedOutputs = new BitSet();
        for (Stage each : plan.stages()) {
            List<Operator> operators = Program.decode(each.program()).operators();
            var here = new BitSet();
            if (reached.size() == stage) here.set(operator);
            for (int index = 0; index < operators.size(); index++)
                if (operators.get(index) instanceof Operator.Input(int edge)
                        ? reachedOutputs.get(each.inputs().get(edge).from())
                        : operators.get(index).reads().stream().anyMatch(here::get)) here.set(index);
            reachedOutputs.set(reached.size(), here.get(operators.size() - 1));
            reached.add(here);
        }
        Set<String> filled = tables.stream()
                .filter(table -> !table.isOfPanes()
                        && !table.equals(this)
                        && reached.get(table.stage).get(table.operator))
                .map(StageTable::id)
                .collect(Collectors.toUnmodifiableSet());
        return new StageTable(id, stage, operator, regional, sums, filled);
    }

    public static boolean namesPanes(String id) {
        return id.startsWith(PANES);
    }

    public boolean isOfPanes() {
        return namesPanes(id);
    }

    private static String idOf(QueryPlan plan, int stage, Operator.Latest latest) {
        Provenance rows = Provenance.ofEach(plan, stage, Provenance.Detail.EXACT)
                .get(latest.input())
                .settled();

        return Digest.of(rows + " " + latest.choice()).toString();
    }

    /** What its columns are computed from, and how it keeps them. Tables that agree in that can read each other's checkpoints. */
    public String shape(QueryPlan plan) {
        Operator kept =
                Program.decode(plan.stages().get(stage).program()).operators().get(operator);
        return Provenance.ofEach(plan, stage, Provenance.Detail.OUTLINE)
                        .get(operator)
                        .columns() + " "
                + (kept instanceof Operator.Latest latest
                        ? latest.keys() + " " + latest.order()
                        : ((Operator.Panes) kept).rollup());
    }

    /** Whether users could take it for another LATEST: their keys share a stream's column. With no such key, or after a join, their streams decide. */
    public boolean resembles(QueryPlan plan, StageTable other, QueryPlan othersPlan) {
        Set<String> key = keySources(plan), othersKey = other.keySources(othersPlan);
        Set<String> common = new HashSet<>(streams(plan));
        common.retainAll(other.streams(othersPlan));
        return common.size() > (key.isEmpty() || othersKey.isEmpty() ? 0 : 1) || !Collections.disjoint(key, othersKey);
    }

    private Set<String> streams(QueryPlan plan) {
        return sources(plan, stage, operator).stream()
                .map(source -> Objects.requireNonNull(source.stream()))
                .collect(Collectors.toSet());
    }

    /** The streams' columns that a LATEST's key is computed from. */
    public Set<String> keySources(QueryPlan plan) {
        var latest = (Operator.Latest)
                Program.decode(plan.stages().get(stage).program()).operators().get(operator);
        List<String> columns = Provenance.ofEach(plan, stage, Provenance.Detail.OUTLINE)
                .get(operator)
                .columns();
        return latest.keys().stream()
                .flatMap(key -> Stream.of(columns.get(key).split(Provenance.OR, -1)))
                .filter(name -> !name.isEmpty())
                .collect(Collectors.toUnmodifiableSet());
    }

    /** The site stages whose rows can reach a table. */
    public static List<Stage> sources(QueryPlan plan, int stage, int operator) {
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
        return operators.get(index).reads().stream().flatMap(input -> edgesBelow(stage, operators, input));
    }
}
