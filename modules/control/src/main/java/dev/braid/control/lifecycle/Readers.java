package dev.braid.control.lifecycle;

import dev.braid.catalog.Query;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Handover;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import dev.braid.operators.plan.QueryGraph;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Keeps the queries that read other queries' results right, as either side is created, replaced, stopped or dropped. See journal/results-as-input.md. */
public final class Readers {
    private final ClusterView view;
    private final ClusterState state;

    public Readers(ClusterView view, ClusterState state) {
        this.view = view;
        this.state = state;
    }

    /** Refuses a text whose inputs are not as it was planned on, or whose own readers could not go on. */
    void check(Draft draft, String name, QueryPlan plan) {
        if (problemWithSites(draft.topology, name, plan) instanceof String problem) throw new Refusal(422, problem);
        for (String input : plan.queriesRead()) {
            Query coming = coming(draft, input);
            if (coming == null || !coming.isOpen())
                throw new Refusal(
                        409,
                        name + " reads " + input + ", which "
                                + (coming != null && coming.stoppedBecause() != null
                                        ? "is stopped; mend that first"
                                        : "has been dropped"));
            if (QueryGraph.mismatch(name, plan, input, coming.plan()) != null)
                throw new Refusal(
                        409,
                        input
                                + (draft.queries.contains(coming)
                                        ? " has a text that " + name + " can't read as it stands"
                                        : " is being replaced by a text that " + name
                                                + " can't read as it stands; try again shortly"));
        }
        QueryGraph graph = state.queryGraph().add(name, plan);
        for (Query text : lasting(draft, _ -> false)) graph.add(text.name(), text.plan());
        if (graph.cycleThrough(name) instanceof String cycle) throw new Refusal(409, cycle);
        long soonest = Windows.of(view.millis()) + Handovers.LEAD_WINDOWS;
        for (Query reader :
                lasting(draft, ending -> ending.endWindow() + ending.plan().latenessWindows() > soonest))
            if (QueryGraph.mismatch(reader.name(), reader.plan(), name, plan) instanceof String reason)
                throw new Refusal(409, reason + untilWhen(reader));
    }

    /** Why a cluster with these sites can't run a plan, or null. */
    public static @Nullable String problemWithSites(Topology topology, String name, QueryPlan plan) {
        return plan.queriesRead().isEmpty() || topology.sites().stream().anyMatch(Site::consoles)
                ? null
                : name + " reads " + plan.queriesRead().getFirst() + ", and only sites with consoles keep results";
    }

    public void checkMayDrop(Draft draft, String name) {
        List<Query> readers =
                lasting(draft, ending -> Lag.nextResult(view, state.topology(), ending) < ending.endWindow()).stream()
                        .filter(reader -> reader.plan().queriesRead().contains(name))
                        .toList();
        if (!readers.isEmpty())
            throw new Refusal(
                    409,
                    name + " is read by "
                            + readers.stream().map(Query::name).distinct().collect(Collectors.joining(", "))
                            + "; drop or replace what reads it first" + untilWhen(readers.getLast()));
    }

    private static String untilWhen(Query reader) {
        return reader.isOpen() || reader.stoppedBecause() != null
                ? ""
                : ". The earlier text of " + reader.name() + " runs until window " + reader.endWindow();
    }

    /** The texts that run, are about to, or wait for a mend. One that has been replaced counts if it still has windows to give. */
    private List<Query> lasting(Draft draft, Predicate<Query> hasWindowsToGive) {
        var texts = new ArrayList<>(draft.toState().existingQueries());
        Set<Long> lineages =
                texts.stream().map(text -> text.lineage().firstVersion()).collect(Collectors.toSet());
        for (Query ending : state.running())
            if (!ending.isOpen()
                    && ending.stoppedBecause() == null
                    && lineages.contains(ending.lineage().firstVersion())
                    && hasWindowsToGive.test(ending)) texts.add(ending);
        for (Handover handover : draft.handovers) if (handover.successor() != null) texts.add(handover.successor());
        texts.removeIf(text -> QueryLife.of(draft, text.name()) == QueryLife.DROPPING);
        return texts;
    }

    /** The text that a name is about to have. Null if it has none, or is being dropped. */
    private static @Nullable Query coming(Draft draft, String name) {
        for (Handover handover : draft.handovers)
            if (handover.name().equals(name)
                    && handover.stoppedBecause() == null
                    && !(handover.purpose() instanceof Handover.Recount)) return handover.successor();
        return draft.toState().newest(name);
    }

    /** An input of a version that will give it no more windows, since it was stopped or dropped. Null if there is none. */
    public static @Nullable String endedInputOf(ClusterState state, Query version) {
        for (String input : version.plan().queriesRead())
            if (!(state.newest(input) instanceof Query newest)
                    || !newest.isOpen()
                    || newest.lineage().firstVersion() > version.id()) return input;
        return null;
    }
}
