package dev.braid.control.placer;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.consensus.Members;
import dev.braid.control.consensus.PlacerElection;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Health;
import dev.braid.control.messaging.Seconds;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the catalog's seats on nodes that answer. A member that restarts can't vote until it has heard from every majority
 * that it was in, so a dead member must lose its seat before the next restart: in a storm too, and with no heir too.
 */
final class MemberRenewal {
    private static final Logger LOG = LoggerFactory.getLogger(MemberRenewal.class);
    private static final long SILENT_NANOS = Seconds.nanos(10);

    /** So that a link that comes and goes doesn't move the seats each time. */
    private static final long STEADY_NANOS = Seconds.nanos(60);

    /** While one more loss would take the majority. */
    private static final long URGENT_STEADY_NANOS = Seconds.nanos(3);

    /** Every decision of two is on both disks. One alone would hold the only copy. */
    private static final int FEWEST = 2;

    private final ClusterView view;
    private final NodeFitness fitness;
    private final PlacerElection election;

    MemberRenewal(ClusterView view, NodeFitness fitness, PlacerElection election) {
        this.view = view;
        this.fitness = fitness;
        this.election = election;
    }

    void advance(ClusterState state, Draft draft) {
        List<NodeId> members = state.catalog().members();
        List<NodeId> renewed = refilled(state);
        if (renewed.equals(members)) renewed = spread(state);
        if (renewed.equals(members) || renewed.size() < Math.min(FEWEST, members.size())) return;
        // Enough for a newcomer to merge from.
        long able = renewed.stream()
                .filter(member -> !members.contains(member) || election.voters().contains(member))
                .count();
        if (able < Math.min(renewed.size(), renewed.size() / 2 + 2)) return;
        LOG.info("The catalog's members become {}", renewed);
        draft.members.clear();
        draft.members.addAll(renewed);
        if (!renewed.contains(draft.placer))
            draft.placer = renewed.stream()
                    .filter(election.voters()::contains)
                    .findFirst()
                    .orElse(renewed.getLast());
    }

    private List<NodeId> refilled(ClusterState state) {
        List<NodeId> alive = state.catalog().members().stream()
                .filter(member -> !isSilent(member))
                .toList();
        List<NodeId> staying = alive.stream()
                .filter(member -> !state.draining().contains(member))
                .toList();
        List<NodeId> renewed = Members.fill(state.topology(), staying, fitness::isUsable);
        // A drained node that still runs is better than a set that can't lose anyone.
        return renewed.size() >= Math.min(Members.FEWEST_BY_CHOICE, Members.wanted(state.topology()))
                ? renewed
                : Members.fill(state.topology(), alive, fitness::isUsable);
    }

    private boolean isSilent(NodeId member) {
        Health health = view.health(member);
        return (health == Health.DOWN || health == Health.UNREACHABLE)
                && view.silentNanos(member) > SILENT_NANOS
                && !election.hears(member);
    }

    /** Moves one seat back to a place that has returned. Otherwise cuts would herd the members into one site. */
    private List<NodeId> spread(ClusterState state) {
        Topology topology = state.topology();
        List<NodeId> members = state.catalog().members();
        NodeId crowded = Members.mostCrowded(topology, members, state.placer());
        if (crowded == null) return members;
        long steadyNanos = Members.areExposed(topology, members) ? URGENT_STEADY_NANOS : STEADY_NANOS;
        List<NodeId> moved = Members.fill(
                topology,
                members.stream().filter(member -> !member.equals(crowded)).toList(),
                node -> fitness.isUsable(node) && view.upNanos(node) >= steadyNanos);
        return moved.size() >= Math.min(members.size(), Members.wanted(topology))
                        && Members.crowding(topology, moved) < Members.crowding(topology, members)
                ? moved
                : members;
    }
}
