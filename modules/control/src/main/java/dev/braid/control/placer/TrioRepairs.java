package dev.braid.control.placer;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.NodeReport;
import dev.braid.control.messaging.Seconds;
import dev.braid.control.table.KeyedTables;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives the seat of a trio's member that has been dead for ten minutes to a spare node of the trio's site, or for the table trio of any. */
final class TrioRepairs {
    private static final Logger LOG = LoggerFactory.getLogger(TrioRepairs.class);

    /** Longer than a reboot, because the heir has to copy the whole log. */
    private static final long DEAD_NANOS = Seconds.nanos(600);

    private TrioRepairs() {}

    static void advance(ClusterState state, Draft draft, ClusterView view, NodeFitness fitness) {
        for (Trio trio : state.topology().trios())
            for (NodeId member : trio.members()) {
                if (trio.retired() || view.silentNanos(member) < DEAD_NANOS || !isFencedOff(trio, member, view))
                    continue;
                NodeId heir = trio.keepsTables()
                        ? tableSpare(draft, trio, member, view, fitness)
                        : spare(state, trio, view, fitness);
                if (heir == null) continue;
                LOG.warn("{} has been dead for ten minutes, so {} takes its seat in {}", member, heir, trio.name());
                draft.topology = draft.topology.withSeat(trio, member, heir);
                return;
            }
    }

    /** Only then do the other two hold every acknowledged batch between them, whatever has happened to one disk. */
    static boolean isFencedOff(Trio trio, NodeId dead, ClusterView view) {
        for (NodeId member : trio.members()) {
            NodeReport report = view.report(member);
            if (!member.equals(dead)
                    && (report == null
                            || !report.isSettled(trio.name())
                            || !report.fenced().contains(dead))) return false;
        }
        return true;
    }

    private static @Nullable NodeId spare(ClusterState state, Trio trio, ClusterView view, NodeFitness fitness) {
        for (Node node : state.topology().site(trio.site()).nodes())
            if (state.triosOf(node.id()).isEmpty() && view.report(node.id()) != null && fitness.isUsable(node.id()))
                return node.id();
        return null;
    }

    private static @Nullable NodeId tableSpare(
            Draft draft, Trio trio, NodeId dead, ClusterView view, NodeFitness fitness) {
        List<NodeId> staying =
                trio.members().stream().filter(member -> !member.equals(dead)).toList();
        return KeyedTables.candidates(draft, staying, node -> view.report(node) != null && fitness.isUsable(node))
                .findFirst()
                .orElse(null);
    }
}
