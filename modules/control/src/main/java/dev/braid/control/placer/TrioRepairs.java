package dev.braid.control.placer;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.NodeReport;
import dev.braid.control.messaging.Seconds;
import dev.braid.control.table.TableCreation;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lends the seat of a trio's dead member to a spare node of the trio's site, before a second death can stop that. {@link Reseating} gives
 * it back when the member returns. The table trio takes a spare from any site, for good. See journal/lent-seats.md.
 */
final class TrioRepairs {
    private static final Logger LOG = LoggerFactory.getLogger(TrioRepairs.class);

    /** Longer than a restart, because the heir has to copy the whole log. */
    private static final long DEAD_NANOS = Seconds.nanos(30);

    /** Its members are at three sites, and one that is merely cut off shouldn't lose its seat for good. */
    private static final long TABLE_DEAD_NANOS = Seconds.nanos(600);

    private TrioRepairs() {}

    static void advance(ClusterState state, Draft draft, ClusterView view, NodeFitness fitness) {
        for (Trio trio : state.topology().trios())
            for (NodeId member : trio.members()) {
                if (trio.retired()
                        || view.silentNanos(member) < (trio.keepsTables() ? TABLE_DEAD_NANOS : DEAD_NANOS)
                        || !isFencedOff(trio, member, view)) continue;
                NodeId heir = trio.keepsTables()
                        ? tableSpare(draft, trio, member, view, fitness)
                        : spare(state, trio, view, fitness);
                if (heir == null) continue;
                LOG.warn("{} is dead, so {} takes its seat in {}", member, heir, trio.name());
                draft.topology = draft.topology.with(
                        trio.keepsTables() ? trio.withSeat(member, heir) : trio.lending(member, heir));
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

    /** One on a machine of its own, if there is any. */
    private static @Nullable NodeId spare(ClusterState state, Trio trio, ClusterView view, NodeFitness fitness) {
        List<String> hosts = trio.members().stream()
                .filter(view::isUp)
                .map(member -> state.topology().node(member).host())
                .toList();
        return state.topology().site(trio.site()).nodes().stream()
                .filter(node -> state.triosOf(node.id()).stream().allMatch(Trio::keepsTables))
                .filter(node -> view.report(node.id()) != null && fitness.isUsable(node.id()))
                .min(Comparator.comparing(node -> hosts.contains(node.host())))
                .map(Node::id)
                .orElse(null);
    }

    private static @Nullable NodeId tableSpare(
            Draft draft, Trio trio, NodeId dead, ClusterView view, NodeFitness fitness) {
        List<NodeId> staying =
                trio.members().stream().filter(member -> !member.equals(dead)).toList();
        return TableCreation.candidates(draft, staying, node -> view.report(node) != null && fitness.isUsable(node))
                .findFirst()
                .orElse(null);
    }
}
