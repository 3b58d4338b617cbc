package dev.braid.control.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.health.Health;
import dev.braid.control.health.NodeReport;
import dev.braid.replica.Replicas;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Says whether some nodes can stop together with no window late or out of reach and no batch refused, going by fresh reports. */
final class StopCheck {
    private static final int MOST_NODES = 50;

    private final ApiContext context;

    StopCheck(ApiContext context) {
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
        context.refresh(call, nodesToAsk(state, stopping), answered -> {
            List<String> reasons = new Case(state, stopping, answered).objections();
            ObjectNode page = ApiJson.object().put("ok", reasons.isEmpty());
            ApiJson.putTexts(page, "reasons", reasons);
            call.answer(page);
        });
    }

    private static SortedSet<NodeId> nodesToAsk(ClusterState state, List<NodeId> stopping) {
        var nodes = new TreeSet<NodeId>();
        for (NodeId node : stopping) {
            for (Trio trio : state.triosOf(node)) nodes.addAll(trio.members());
            for (Replica replica : state.replicasOn(node))
                for (Query query : state.servedBy(replica))
                    for (Replica other : state.catalog().replicasFor(query))
                        if (other.partition().equals(replica.partition())
                                || other.partition().equals(query.finalPartition())
                                || query.feedsFinalStage(other.partition().of(query.id()))) nodes.add(other.node());
            if (state.catalog().members().contains(node))
                nodes.addAll(state.catalog().members());
            if (state.topology().siteOf(node).consoles()) nodes.addAll(KeptResults.consoleNodes(state));
        }
        stopping.forEach(nodes::remove);
        return nodes;
    }

    private final class Case {
        private final ClusterState state;
        private final List<NodeId> stopping;
        private final Predicate<NodeId> answered;
        private final Set<String> objections = new LinkedHashSet<>();

        Case(ClusterState state, List<NodeId> stopping, Predicate<NodeId> answered) {
            this.state = state;
            this.stopping = stopping;
            this.answered = answered;
        }

        List<String> objections() {
            for (NodeId node : stopping) {
                state.triosOf(node).forEach(trio -> checkTrio(trio, node));
                for (Replica replica : state.replicasOn(node))
                    if (replica.serving() && !state.servedBy(replica).isEmpty()) {
                        checkTwins(replica.partition());
                        state.servedBy(replica).forEach(this::checkLastHop);
                    }
                if (state.catalog().members().contains(node)) checkMembers(node);
                Site site = state.topology().siteOf(node);
                if (site.consoles()
                        && site.nodes().stream()
                                .map(mate -> remaining(mate.id()))
                                .noneMatch(report -> report != null && report.ready()))
                    objections.add("no other node is ready to serve the consoles at " + site.name());
            }
            if (KeptResults.areOnlyOn(context, stopping))
                objections.add(KeptResults.notCopied(
                        stopping.stream().map(NodeId::name).collect(Collectors.joining(" or "))));
            return List.copyOf(objections);
        }

        private void checkTrio(Trio trio, NodeId node) {
            List<NodeId> retired = retiredMembers(trio);
            if (retired.size() > 1) return;
            for (NodeId member : trio.members()) {
                if (member.equals(node) || retired.contains(member)) continue;
                NodeReport report = remaining(member);
                if (report == null)
                    objections.add("the trio " + trio.name() + " would be left with one node, since " + member
                            + (stopping.contains(member) ? " would stop too" : " does not answer"));
                else if (!report.isSettled(trio.name()))
                    objections.add(member + " is still merging or copying the batches or tables of " + trio.name());
                else if (!report.fenced().containsAll(retired))
                    objections.add(member + " has yet to fence off " + retired.getFirst());
                else
                    for (NodeId unsound : report.notStoring())
                        if (trio.members().contains(unsound) && remaining(unsound) != null)
                            objections.add(unsound + " can't store batches of " + trio.name()
                                    + ", since its disk is full or stuck, or it is out of touch");
            }
        }

        /** The members at suspended sites that are switched off, if the trio's own site is one. No wait brings those back. */
        private List<NodeId> retiredMembers(Trio trio) {
            if (!isSwitchedOff(state.topology().site(trio.site()))) return List.of();
            return trio.members().stream()
                    .filter(member -> isSwitchedOff(state.topology().siteOf(member)))
                    .toList();
        }

        private boolean isSwitchedOff(Site site) {
            return state.suspendedSites().contains(site.name())
                    && site.nodes().stream()
                            .map(mate -> context.view().health(mate.id()))
                            .allMatch(health -> health == Health.DOWN || health == Health.UNREACHABLE);
        }

        private void checkTwins(Partition partition) {
            if (state.replicasOf(partition).stream().noneMatch(this::goesOn))
                objections.add(state.describe(partition) + " has no other replica that has caught up");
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
            NodeReport node = remaining(replica.node());
            Replicas.Report report = node == null ? null : node.replica(replica.partition());
            return replica.serving() && report != null && report.caughtUp();
        }

        /** A member that comes back needs to hear from more than half of the others. */
        private void checkMembers(NodeId node) {
            List<NodeId> members = state.catalog().members();
            if (members.stream().filter(member -> remaining(member) != null).count() <= members.size() / 2)
                objections.add("the catalog would lose its majority without " + node);
        }

        private @Nullable NodeReport remaining(NodeId node) {
            return stopping.contains(node) || !answered.test(node)
                    ? null
                    : context.view().report(node);
        }
    }
}
