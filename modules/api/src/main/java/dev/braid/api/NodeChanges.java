package dev.braid.api;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cluster.Names;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.control.ControlParts;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.consensus.Members;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.NodeReport;
import dev.braid.control.lifecycle.HandoverJudge;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Adds, drains, replaces and removes nodes. */
final class NodeChanges {
    private final ControlParts context;

    NodeChanges(ControlParts context) {
        this.context = context;
    }

    /** For a node that exists, this changes its addresses. */
    void add(Call call) {
        JsonNode body = call.json();
        Node node = parse(body, ApiJson.text(body, "site"));
        call.change(
                draft -> {
                    Site site = Call.site(draft.topology, node.site());
                    var nodes = new ArrayList<>(site.nodes());
                    int index = nodes.stream().map(Node::id).toList().indexOf(node.id());
                    if (index < 0) nodes.add(node);
                    else nodes.set(index, node);
                    if (!nodes.equals(site.nodes())) setSite(draft, site.withNodes(nodes));
                },
                () -> call.confirm(node.id() + " belongs to " + node.site() + ", at " + node.peer()
                        + "; start it if it is not running"));
    }

    void drain(Call call) {
        NodeId node = Call.node(context.state().topology(), call.name());
        call.change(
                draft -> drain(draft, node),
                () -> call.confirm("Draining " + node + ": "
                        + context.state().replicasOn(node).size() + " replicas to move"));
    }

    void undrain(Call call) {
        NodeId node = Call.node(context.state().topology(), call.name());
        call.change(draft -> draft.draining.remove(node), () -> call.confirm(node + " may get replicas again"));
    }

    /** Gives a node's seats in trios to another, and drains it. */
    void replace(Call call) {
        ClusterState state = context.state();
        NodeId old = Call.node(state.topology(), call.name());
        NodeId heir = Call.node(state.topology(), ApiJson.text(call.json(), "with"));
        if (old.equals(heir))
            throw new Refusal(409, "to replace a machine under the same name, just start it on an empty directory");
        var needed = new TreeSet<>(List.of(heir));
        for (Trio trio : state.triosOf(old))
            if (trio.members().contains(heir)) throw new Refusal(409, heir + " is already in the trio " + trio.name());
        // One that has never opened has no batches, and a retired site's nodes may never run again.
        List<Trio> guarded = state.triosOf(old).stream()
                .filter(trio -> state.catalog().inputs().stream()
                        .anyMatch(feed -> feed.trio().equals(trio.name())))
                .filter(trio -> !call.isForced() || !state.suspendedSites().contains(trio.site()))
                .toList();
        guarded.forEach(trio -> needed.addAll(trio.members()));
        needed.remove(old);
        call.refresh(needed, answered -> {
            if (!call.isForced()) for (Trio trio : state.triosOf(old)) refuseASharedMachine(trio, old, heir);
            for (NodeId node : needed) {
                NodeReport report = context.view().report(node);
                if (!answered.test(node) || report == null)
                    throw new Refusal(
                            409,
                            node + " must be running, and does not answer"
                                    + (!node.equals(heir)
                                                    && state.suspendedSites()
                                                            .contains(state.topology()
                                                                    .siteOf(node)
                                                                    .name())
                                            ? "; if its site is retired, force this, and that site's batches may be lost"
                                            : "; start it, on an empty disk if its own is gone"));
                if (node.equals(heir) && state.triosOf(old).stream().anyMatch(trio -> report.holdsASeatIn(trio.name())))
                    throw new Refusal(409, heir + " is still giving up its earlier seat in that trio; try again");
            }
            // The force that a retired site's seat needs is no leave to risk a running node's other trios.
            boolean lendsToASuspendedSite = state.triosOf(old).stream()
                    .anyMatch(trio -> state.suspendedSites().contains(trio.site()));
            if (!call.isForced() || (lendsToASuspendedSite && context.view().isUp(old)))
                checkOthersHaveAll(old, guarded, state.catalog().version(), answered);
            call.change(
                    draft -> {
                        if (!draft.topology.equals(state.topology())
                                || draft.inputs.size()
                                        != state.catalog().inputs().size())
                            throw new Refusal(409, "the nodes changed meanwhile; try again");
                        for (Trio trio : state.topology().trios()) {
                            if (!trio.members().contains(old) && !trio.listed().contains(old)) continue;
                            boolean canGoBack = guarded.contains(trio)
                                    && !call.isForced()
                                    && context.view().isUp(old);
                            draft.topology = draft.topology.with(
                                    trio.withSeat(old, heir).remembering(canGoBack ? trio.members() : List.of()));
                        }
                        draft.draining.remove(heir);
                        drain(draft, old);
                    },
                    () -> call.confirm(heir + " has the seats of " + old
                            + ", which is being drained; send the site's batches to " + heir + " too"));
        });
    }

    /** A dead member's files stay on its disk, and waiting for them would only leave its trio short. */
    private void checkOthersHaveAll(NodeId old, List<Trio> trios, long version, Predicate<NodeId> answered) {
        var inventory = new Inventory(context, node -> answered.test(node) && !node.equals(old));
        for (Trio trio : trios)
            for (NodeId member : trio.members()) {
                if (!(inventory.staying(member) instanceof NodeReport report)) continue;
                String doubt = report.version() < version
                        ? member + " has yet to hear of the last change"
                        : inventory.doubtAbout(member, trio);
                if (doubt != null)
                    throw new Refusal(
                            409,
                            doubt + ", so " + old + " may hold the only other copy; wait, or force it if " + old
                                    + " is gone for good");
            }
        if (context.view().isUp(old)) Inventory.refuseAny(inventory.lastRowsOn(List.of(old), trios::contains));
    }

    private void refuseASharedMachine(Trio trio, NodeId old, NodeId heir) {
        ClusterView view = context.view();
        if (view.machinesOf(trio.members()) < 2) return;
        for (NodeId member : trio.members())
            if (view.machineOf(member) == view.machineOf(heir) && view.machineOf(member) != view.machineOf(old))
                throw new Refusal(
                        409,
                        heir + " is on the machine of " + member + ", whose loss could then lose batches of "
                                + trio.name() + "; choose another node, or force it");
    }

    void remove(Call call) {
        NodeId node = Call.node(context.state().topology(), call.name());
        call.refresh(Inventory.otherHolders(context, List.of(node)), answered -> remove(call, node, answered));
    }

    private void remove(Call call, NodeId node, Predicate<NodeId> answered) {
        call.change(
                draft -> {
                    ClusterState state = context.state();
                    Call.node(draft.topology, node.name());
                    List<Trio> seats = Inventory.seatsOf(state, node);
                    if (!seats.isEmpty())
                        throw new Refusal(
                                409,
                                node + " is in the trio " + seats.getLast().name() + "; use `braid nodes replace`");
                    if (!state.replicasOn(node).isEmpty() || draft.members.contains(node))
                        throw new Refusal(
                                409,
                                node + " still has replicas or a seat among the catalog's members; drain it first");
                    Site site = draft.topology.siteOf(node);
                    if (!call.isForced()) {
                        if (site.consoles())
                            new HandoverJudge(context.view()).checkMayForget(state, List.of(draft.topology.node(node)));
                        Inventory.refuseAny(new Inventory(context, answered.and(other -> !other.equals(node)))
                                .lastCopiesOn(List.of(node)));
                    }
                    List<Node> rest = site.nodes().stream()
                            .filter(other -> !other.id().equals(node))
                            .toList();
                    if (!rest.isEmpty()) setSite(draft, site.withNodes(rest));
                    else if (!site.trios().isEmpty())
                        throw new Refusal(
                                409,
                                node + " is the last node of " + site.name() + ", which ingests; add another first");
                    else draft.topology = draft.topology.without(site);
                    draft.suspendedSites.removeIf(name -> draft.topology.findSite(name) == null);
                    draft.forcedSites.retainAll(draft.suspendedSites);
                    draft.draining.remove(node);
                },
                () -> call.confirm(removed(node)));
    }

    static String removed(NodeId node) {
        return "Removed " + node + "; stop it, and take it out of the cluster file";
    }

    static Node parse(JsonNode node, String site) {
        String name = ApiJson.text(node, "name");
        String peer = ApiJson.text(node, "peer");
        String http = ApiJson.text(node, "http");
        check(Names.problemWithName(name));
        check(Names.problemWithAddress(peer));
        check(Names.problemWithAddress(http));
        return new Node(new NodeId(name), site, peer, http);
    }

    static void check(@Nullable String problem) {
        if (problem != null) throw new Refusal(400, problem);
    }

    static void setSite(Draft draft, Site site) {
        try {
            draft.topology = draft.topology.with(site);
        } catch (IllegalArgumentException _) {
            throw new Refusal(
                    409,
                    "a node of " + site.name()
                            + " has a name that is taken, or too like another; choose a different one");
        }
        var addresses = new HashMap<String, NodeId>();
        for (Node node : draft.topology.nodes()) {
            NodeId other = addresses.put(node.peer(), node.id());
            if (other != null)
                throw new Refusal(409, other + " and " + node.id() + " can't share the address " + node.peer());
        }
    }

    private static void drain(Draft draft, NodeId node) {
        Call.node(draft.topology, node.name());
        draft.draining.add(node);
        int fewest = Math.min(draft.members.size(), Members.FEWEST_BY_CHOICE);
        if (draft.topology.nodes().size() - draft.draining.size() < fewest)
            throw new Refusal(
                    409, "too few nodes would be left for the catalog's " + fewest + " members; add one first");
    }
}
