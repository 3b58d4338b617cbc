package dev.braid.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.control.ControlParts;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.health.NodeReport;
import dev.braid.operators.plan.Stage;
import dev.braid.replica.Replicas;
import dev.braid.replica.flow.Dataflow;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Says whether some nodes can stop together with no window late or out of reach and no batch refused, going by fresh reports. */
final class StopCheck {
    static final int MOST_NODES = 50;

    /** From here on, a replica may take itself for overdue while it keeps up. */
    private static final long FAST_CLOCK_MILLIS = 500;

    private final ControlParts context;

    StopCheck(ControlParts context) {
        this.context = context;
    }

    void check(Call call) {
        String names = call.parameter("nodes");
        if (names == null || names.isEmpty()) throw new Refusal(400, "give the nodes as ?nodes=a,b");
        ClusterState state = context.state();
        List<NodeId> stopping = Stream.of(names.split(","))
                .map(name -> Call.node(state.topology(), name))
                .toList();
        if (stopping.size() > MOST_NODES) throw new Refusal(400, "ask about " + MOST_NODES + " nodes at most");
        call.refresh(nodesToAsk(state, stopping), answered -> {
            List<String> reasons = new Case(state, stopping, answered).objections();
            ObjectNode page = ApiJson.object().put("ok", reasons.isEmpty());
            ApiJson.putTexts(page, "reasons", reasons);
            call.answer(page);
        });
    }

    /** Goes on with as many of the candidates as can stop together, up to a limit, and with the objections to the others. */
    void choose(Call call, List<NodeId> candidates, int most, BiConsumer<List<NodeId>, Set<String>> then) {
        var asked = new LinkedHashSet<>(candidates);
        asked.addAll(nodesToAsk(context.state(), candidates));
        call.refresh(asked, answered -> {
            var chosen = new ArrayList<NodeId>();
            var objections = new LinkedHashSet<String>();
            for (NodeId node : candidates) {
                if (chosen.size() == most || !context.state().topology().contains(node)) continue;
                chosen.add(node);
                List<String> against = new Case(context.state(), chosen, answered).objections();
                if (!against.isEmpty()) chosen.removeLast();
                objections.addAll(against);
            }
            then.accept(chosen, objections);
        });
    }

    private Set<NodeId> nodesToAsk(ClusterState state, List<NodeId> stopping) {
        Set<NodeId> nodes = Inventory.otherHolders(context, stopping);
        for (NodeId node : stopping) {
            for (Replica replica : state.replicasOn(node))
                for (Query query : state.servedBy(replica))
                    for (Replica other : state.catalog().replicasFor(query))
                        if (other.partition().equals(replica.partition())
                                || other.partition().equals(query.finalPartition())
                                || query.feedsFinalStage(other.partition().of(query.id()))) nodes.add(other.node());
            if (state.catalog().members().contains(node))
                nodes.addAll(state.catalog().members());
        }
        for (Replica reader : readersFedBy(state, stopping)) {
            for (Replica twin : state.replicasOf(reader.partition())) nodes.add(twin.node());
            nodes.addAll(resultSendersOf(state, reader));
        }
        stopping.forEach(nodes::remove);
        return nodes;
    }

    /** The replicas that may take other queries' results from some of these nodes. */
    private static List<Replica> readersFedBy(ClusterState state, List<NodeId> nodes) {
        return state.running().stream()
                .filter(query -> state.inputsOf(query).resultSites().stream()
                        .anyMatch(site ->
                                nodes.stream().map(state.topology()::siteOf).anyMatch(site::equals)))
                .flatMap(query -> state.catalog().placement().ofQuery(query.id()).stream())
                .filter(replica ->
                        replica.serving() && !resultSendersOf(state, replica).isEmpty())
                .toList();
    }

    /** Empty unless it reads results. */
    private static List<NodeId> resultSendersOf(ClusterState state, Replica replica) {
        if (!(state.findQuery(replica.partition().query()) instanceof Query query)) return List.of();
        List<Stage> stages = query.plan().stages();
        return stages.get(replica.partition().stage()).inputs().stream()
                        .anyMatch(edge -> stages.get(edge.from()).queryRead() != null)
                ? Dataflow.resultSenders(state.catalog(), query.id(), replica.node())
                : List.of();
    }

    private final class Case {
        private final ClusterState state;
        private final List<NodeId> stopping;
        private final Inventory inventory;
        private final Set<String> objections = new LinkedHashSet<>();

        Case(ClusterState state, List<NodeId> stopping, Predicate<NodeId> answered) {
            this.state = state;
            this.stopping = stopping;
            inventory = new Inventory(context, node -> answered.test(node) && !stopping.contains(node));
        }

        List<String> objections() {
            for (NodeId node : stopping) {
                Inventory.seatsOf(state, node).forEach(trio -> checkTrio(trio, node));
                for (Replica replica : state.replicasOn(node))
                    if (replica.serving() && !state.servedBy(replica).isEmpty()) {
                        checkTwins(replica.partition());
                        state.servedBy(replica).forEach(this::checkLastHop);
                    }
                if (state.catalog().members().contains(node)) checkMembers(node);
                Site site = state.topology().siteOf(node);
                if (site.consoles()
                        && site.nodes().stream()
                                .map(mate -> inventory.staying(mate.id()))
                                .noneMatch(report -> report != null && report.ready()))
                    objections.add("no other node is ready to serve the consoles at " + site.name());
            }
            for (Replica reader : readersFedBy(state, stopping)) checkResults(reader.partition());
            objections.addAll(inventory.lastCopiesOn(stopping));
            return List.copyOf(objections);
        }

        private void checkTrio(Trio trio, NodeId node) {
            List<NodeId> retired = retiredMembers(trio);
            if (retired.size() > 1) return;
            List<NodeId> left = trio.members().stream()
                    .filter(member -> inventory.staying(member) != null)
                    .toList();
            if (state.catalog().spansMachines()
                    && left.size() > 1
                    && context.view().machinesOf(left) == 1
                    && context.view().machinesOf(trio.members()) > 1)
                objections.add("the trio " + trio.name() + " would be left on one machine, and could save nothing");
            for (NodeId member : trio.members()) {
                if (member.equals(node) || retired.contains(member)) continue;
                NodeReport report = inventory.staying(member);
                if (report == null)
                    objections.add("the trio " + trio.name() + " would be left with one node, since " + member
                            + (stopping.contains(member) ? " would stop too" : " does not answer") + adviceOn(member));
                else if (inventory.doubtAbout(member, trio) instanceof String doubt) objections.add(doubt);
                else if (!report.fenced().containsAll(retired))
                    objections.add(member + " has yet to fence off " + retired.getFirst());
            }
        }

        /** The members at retired sites, if the trio's own site is one. A site that is only suspended and silent is in an outage, and will be back. */
        private List<NodeId> retiredMembers(Trio trio) {
            if (!state.isRemoved(trio.site())) return List.of();
            return trio.members().stream()
                    .filter(member ->
                            state.isRemoved(state.topology().node(member).site()))
                    .toList();
        }

        private String adviceOn(NodeId member) {
            String site = state.topology().node(member).site();
            return state.suspendedSites().contains(site) && !stopping.contains(member)
                    ? "; if " + site + " is gone for good, run `braid site remove " + site + " --force`"
                    : "";
        }

        private void checkTwins(Partition partition) {
            if (state.replicasOf(partition).stream().noneMatch(this::goesOn))
                objections.add(state.describe(partition) + " has no other replica that has caught up");
        }

        /** No replica reads results at its own node, so a console node that stays is not always enough. */
        private void checkResults(Partition partition) {
            List<Replica> staying = state.replicasOf(partition).stream()
                    .filter(replica -> replica.serving() && inventory.staying(replica.node()) != null)
                    .toList();
            if (!staying.isEmpty() && staying.stream().noneMatch(this::hasItsResults))
                objections.add(state.describe(partition) + " would have no console node left to read results from");
        }

        private boolean hasItsResults(Replica replica) {
            List<NodeId> senders = resultSendersOf(state, replica);
            return senders.isEmpty()
                    || senders.stream().map(inventory::staying).anyMatch(report -> report != null && report.ready());
        }

        /** A final replica may not read a producer at its own site, so a live twin is not always enough. */
        private void checkLastHop(Query query) {
            for (Replica end : state.replicasOf(query.finalPartition()))
                if (goesOn(end)
                        && state.inputsOfFinal(query, end.node()).stream()
                                .allMatch(twins -> twins.stream().anyMatch(this::goesOn))) return;
            objections.add("no final replica of " + query.name() + " would have all its input; drain the node first");
        }

        private boolean goesOn(Replica replica) {
            NodeReport node = inventory.staying(replica.node());
            Replicas.Report report = node == null ? null : node.replica(replica.partition());
            return replica.serving()
                    && hasItsResults(replica)
                    && report != null
                    && (report.caughtUp() || isLateOnlyByItsClock(replica, report));
        }

        private boolean isLateOnlyByItsClock(Replica replica, Replicas.Report report) {
            return context.view().clockErrorMillis(replica.node()) > FAST_CLOCK_MILLIS
                    && report.failure() == null
                    && report.outputBytesPerWindow() > 0
                    && context.view().windowsBehind(ReplicaId.of(replica), report.nextWindow()) <= 1;
        }

        /** A member that comes back needs to hear from more than half of the others. */
        private void checkMembers(NodeId node) {
            List<NodeId> members = state.catalog().members();
            if (members.stream()
                            .filter(member -> inventory.staying(member) != null)
                            .count()
                    <= members.size() / 2) objections.add("the catalog would lose its majority without " + node);
        }
    }
}
