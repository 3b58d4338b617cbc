package dev.braid.sql.stage;

import dev.braid.frame.Schema;
import dev.braid.operators.plan.Program;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.SliceKey;
import dev.braid.operators.plan.SortKey;
import dev.braid.operators.plan.Stage;
import dev.braid.operators.plan.Stage.Scope;
import dev.braid.sql.algebra.Budget;
import dev.braid.sql.algebra.Rel;
import dev.braid.sql.algebra.TooLargeException;
import dev.braid.sql.script.RankingMode;
import dev.braid.wire.Formats;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Cuts a query into stages, producers first. Work that several parts of the query need is done once. */
public final class Stager {
    /** Each costs replicas, and a hop's share of the deadline. */
    private static final int MAX_STAGES = 16;

    private record Output(PlanStep last, SliceKey sliceKey) {}

    private final List<Stage> stages = new ArrayList<>();
    private final Map<Output, Integer> indexes = new HashMap<>();

    private Stager() {}

    /** The relation's columns are those of {@code output}, and then any that only {@code order} uses. */
    public static QueryPlan plan(Rel optimized, Schema output, List<SortKey> order, RankingMode rankingMode) {
        var stager = new Stager();
        stager.add(Distributor.distribute(optimized, rankingMode), Scope.FINAL, SliceKey.NONE, order);
        return new QueryPlan(Formats.ENCODING, output, List.copyOf(stager.stages));
    }

    private int producer(PlanStep last, SliceKey sliceKey) {
        var output = new Output(last, sliceKey);
        Integer index = indexes.get(output);
        if (index == null) {
            index = add(last, last.scope(), sliceKey, List.of());
            indexes.put(output, index);
        }
        return index;
    }

    private int add(PlanStep last, Scope scope, SliceKey sliceKey, List<SortKey> order) {
        var program = new ProgramWriter(last);
        Map<PlanStep, SliceKey> sliced = scope == Scope.FINAL ? Map.of() : Slicing.of(last);
        var edges = new ArrayList<Stage.Edge>();
        for (PlanStep edge : program.edges())
            edges.add(new Stage.Edge(
                    producer(edge.input(), sliced.getOrDefault(edge, SliceKey.NONE)),
                    edge.scope() == Scope.REGION,
                    sliced.containsKey(edge),
                    program.lagWindows(edge)));
        PlanStep.Source source = program.source();
        if (stages.size() == MAX_STAGES)
            throw new TooLargeException("this needs over " + MAX_STAGES + " stages; divide it into several queries");
        stages.add(new Stage(
                scope,
                source == null ? null : source.stream(),
                source == null ? reach(edges) : source.reach(),
                List.copyOf(edges),
                program.historyWindows(),
                !sliced.isEmpty(),
                new Program(program.operators(), sliceKey, order).encode(Budget::spendPlanBytes)));
        return stages.size() - 1;
    }

    /** A region stage makes rows only in regions whose own sites send it some. */
    private Stage.Reach reach(List<Stage.Edge> edges) {
        return edges.stream()
                .filter(Stage.Edge::sameRegion)
                .map(edge -> stages.get(edge.from()).reach())
                .reduce(Reaches::union)
                .orElse(Stage.Reach.EVERYWHERE);
    }
}
