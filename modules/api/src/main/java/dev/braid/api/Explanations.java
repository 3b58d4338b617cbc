package dev.braid.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.SharedJob;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Topology;
import dev.braid.control.ControlParts;
import dev.braid.control.catalog.CatalogSize;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.lifecycle.ScriptEditor;
import dev.braid.control.placement.Families;
import dev.braid.control.placement.PlacementInput;
import dev.braid.control.placement.WorkingPlacement;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.PlanText;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.Stage;
import dev.braid.operators.share.SharedPlan;
import dev.braid.platform.Loop;
import dev.braid.replica.Replicas;
import dev.braid.replica.flow.Horizons;
import dev.braid.wire.MalformedException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Shows a query's stages, where they run or would run, and the traffic between them. */
final class Explanations {
    private record Trial(
            Query query,
            List<Replica> replicas,
            double delayMillis,
            @Nullable Shared shared) {}

    /** The other queries of its family, and what it adds to their work. */
    private record Shared(List<String> with, SharedPlan.Addition adds) {}

    /** Each compares all queries. They stay out of the scripts' queue, so that readers can't crowd out changes. */
    private static final int MOST_UNDER_WAY = 8;

    private final ControlParts context;
    private final PlanningQueue scripts;
    private int underWay;

    Explanations(ControlParts context, PlanningQueue scripts) {
        this.context = context;
        this.scripts = scripts;
    }

    /** Plans a script and changes nothing. */
    void ofScript(Call call) {
        scripts.plan(call, OptionalLong.empty(), script -> explain(call, script.declarations()));
    }

    void explain(Call call, List<Planner.Declaration> declarations) {
        var draft = new Draft(context.state());
        var added = new ArrayList<Query>();
        for (Planner.Declaration declaration : declarations) {
            if (!(declaration instanceof Planner.DeclaredQuery query)) continue;
            ScriptEditor.checkSources(draft, query);
            added.add(draft.newVersion(query.name(), query.sql(), query.plan(), context.window(), context.window()));
        }
        PlacementInput facts = context.placer().facts();
        scripts.run(call, () -> tryOut(facts, added), trials -> {
            ObjectNode page = ApiJson.object();
            ArrayNode queries = page.putArray("queries");
            for (Trial trial : trials) queries.add(explain(facts.state(), trial));
            ApiJson.putTexts(
                    page,
                    "definitions",
                    declarations.stream()
                            .filter(declaration -> !(declaration instanceof Planner.DeclaredQuery))
                            .map(Planner.Declaration::name)
                            .toList());
            call.answer(page);
        });
    }

    void ofRunning(Call call) {
        ClusterState state = context.state();
        Query query = Call.query(state, call.name());
        if (underWay >= MOST_UNDER_WAY)
            throw new Refusal(429, "too many queries are being explained; try again shortly");
        PlacementInput facts = context.placer().isInCharge() ? context.placer().facts() : PlacementInput.guess(state);
        List<Replica> replicas = state.catalog().replicasFor(query);
        underWay++;
        context.placer()
                .faults()
                .offload(
                        Loop.Priority.QUERY,
                        "explaining " + query.name(),
                        () -> new Trial(
                                query,
                                replicas,
                                replicas.isEmpty() ? 0 : new WorkingPlacement(facts).worstDelayMillis(query),
                                shared(query, Families.of(open(state, List.of())))),
                        trial -> {
                            underWay--;
                            call.answer(explain(state, trial));
                        },
                        refusal -> {
                            underWay--;
                            call.refuse(refusal);
                        });
    }

    private static List<Trial> tryOut(PlacementInput facts, List<Query> queries) {
        var layout = new WorkingPlacement(facts);
        var trials = new ArrayList<Trial>();
        List<Families.Family> families = Families.of(open(facts.state(), queries));
        for (Query query : queries)
            trials.add(new Trial(
                    query, layout.place(List.of(query)), layout.worstDelayMillis(query), shared(query, families)));
        return trials;
    }

    /** The open versions, once these have been added or have replaced those of their names. */
    private static List<Query> open(ClusterState state, List<Query> added) {
        var open = new LinkedHashMap<String, Query>();
        for (Query query : state.catalog().queries()) if (query.isOpen()) open.put(query.name(), query);
        for (Query query : added) open.merge(query.name(), query, (old, next) -> next.with(old.priority()));
        return List.copyOf(open.values());
    }

    private static @Nullable Shared shared(Query query, List<Families.Family> families) {
        for (Families.Family family : families) {
            int index = family.ids().indexOf(query.id());
            if (index < 0 || family.ids().size() == 1) continue;
            List<String> others = family.queries().stream()
                    .filter(other -> other.id() != query.id())
                    .map(Query::name)
                    .toList();
            return SharedPlan.addedBy(index, family.candidates(), CatalogSize.MOST_JOB_BYTES)
                            instanceof SharedPlan.Addition adds
                    ? new Shared(others, adds)
                    : null;
        }
        return null;
    }

    private ObjectNode explain(ClusterState state, Trial trial) {
        Query query = trial.query();
        ObjectNode page = ApiJson.object().put("name", query.name());
        CatalogPages.putColumns(page, query.plan().output());
        page.put("network_delay_ms", Math.round(trial.delayMillis()))
                .put("look_back_windows", Horizons.lookBack(query.plan()));
        if (trial.shared() instanceof Shared(List<String> with, SharedPlan.Addition adds)) {
            ObjectNode sharing = page.putObject("sharing")
                    .put(
                            "job",
                            state.catalog().jobServing(query.id()) instanceof SharedJob job
                                    ? job.query().name()
                                    : null)
                    .put("adds_key_tables", adds.keyTables())
                    .put("adds_state_columns", adds.stateColumns())
                    .put("adds_sliding_windows", adds.slidingWindows());
            ApiJson.putTexts(sharing, "with", with);
        }
        ArrayNode stages = page.putArray("stages");
        for (int index = 0; index < query.plan().stages().size(); index++)
            stages.add(explainStage(state, trial, index));
        return page;
    }

    private ObjectNode explainStage(ClusterState state, Trial trial, int index) {
        Query query = trial.query();
        Stage stage = query.plan().stages().get(index);
        ObjectNode page = ApiJson.object()
                .put("stage", index)
                .put("scope", ApiJson.word(stage.scope()))
                .put("stream", stage.stream())
                .put("shared", state.catalog().runnerOf(query, index).id() != query.id());
        ApiJson.putTexts(page, "operators", operators(stage));
        page.put("zones", Zones.of(state.topology(), query, index).size()).put("splittable", stage.splittable());
        ApiJson.putOptional(
                page,
                "history_windows",
                stage.historyWindows() == Stage.UNBOUNDED
                        ? OptionalLong.empty()
                        : OptionalLong.of(stage.historyWindows()));
        ArrayNode inputs = page.putArray("inputs");
        for (Stage.Edge edge : stage.inputs())
            inputs.addObject()
                    .put("stage", edge.from())
                    .put("same_region", edge.sameRegion())
                    .put("lag_windows", edge.lagWindows());
        var traffic = new Traffic();
        ArrayNode replicas = page.putArray("replicas");
        for (Replica replica : trial.replicas()) {
            if (replica.partition().stage() != index) continue;
            Replicas.Report report = context.view().report(ReplicaId.of(replica));
            ObjectNode line = NetworkPages.describe(replica, replicas.addObject());
            if (report != null)
                line.put("work_ms", (double) Math.round((double) report.workNanosPerWindow() / 1e5) / 10)
                        .put("caught_up", report.caughtUp())
                        .put("state_bytes", report.stateBytes())
                        .put("input_bytes_per_s", report.inputBytesPerWindow())
                        .put("output_bytes_per_s", report.outputBytesPerWindow());
            traffic.add(state.topology(), trial, replica);
        }
        return page.put("frames_per_s", traffic.frames).put("frames_between_regions_per_s", traffic.betweenRegions);
    }

    private static List<String> operators(Stage stage) {
        try {
            return PlanText.operators(stage);
        } catch (MalformedException _) {
            // Another release planned it; the rest of the explanation still holds.
            return List.of();
        }
    }

    /** The frames that a stage's replicas take in each second. */
    private static final class Traffic {
        int frames;
        int betweenRegions;

        void add(Topology topology, Trial trial, Replica consumer) {
            Query query = trial.query();
            String region = topology.siteOf(consumer.node()).region();
            for (Stage.Edge edge :
                    query.plan().stages().get(consumer.partition().stage()).inputs())
                for (String zone : Zones.feeding(
                        topology, query, edge, consumer.partition().zone())) {
                    var near = new HashMap<KeyRange, Boolean>();
                    if (query.plan().stages().get(edge.from()).scope() == Stage.Scope.SITE)
                        near.put(
                                KeyRange.ALL,
                                zone.equals(Zones.RESULTS)
                                        ? topology.sites().stream()
                                                .anyMatch(site -> site.consoles()
                                                        && site.region().equals(region))
                                        : topology.placeOf(zone).region().equals(region));
                    for (Replica producer : trial.replicas())
                        if (producer.serving()
                                && producer.partition().stage() == edge.from()
                                && producer.partition().zone().equals(zone))
                            near.merge(
                                    producer.partition().range(),
                                    topology.siteOf(producer.node()).region().equals(region),
                                    Boolean::logicalAnd);
                    frames += near.size();
                    betweenRegions += Collections.frequency(near.values(), false);
                }
        }
    }
}
