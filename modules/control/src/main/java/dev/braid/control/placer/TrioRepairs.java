package dev.braid.control.placer;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.NodeReport;
import dev.braid.control.messaging.Seconds;
import dev.braid.control.table.TableSeats;
import dev.braid.ingest.Seating;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lends the seat of a trio's dead member to a spare node of its site, or else to the nearest node that has room, before a second death can stop
 * the trio. {@link Reseating} gives it back when the member returns. The table trio takes a spare from any site, for good. See
 * journal/lent-seats.md.
 */
final class TrioRepairs {
    private static final Logger LOG = LoggerFactory.getLogger(TrioRepairs.class);

    /** Longer than a restart, because the heir has to copy the whole log. */
    private static final long DEAD_NANOS = Seconds.nanos(30);

    /** Longer than a quick reboot takes, because a node of another site copies the log over the wide area. */
    private static final long LONG_DEAD_NANOS = Seconds.nanos(60);

    /** Sites are sized for half of what they can take, and a node that lends itself must keep some of that headroom. */
    private static final double MOST_JOINT_LOAD = 0.7;

    /** Its members are at three sites, and one that is merely cut off shouldn't lose its seat for good. */
    private static final long TABLE_DEAD_NANOS = Seconds.nanos(600);

    /** A disk with less is as good as full. */
    private static final long LEAST_FREE_BYTES = 4 << 20;

    private TrioRepairs() {}

    static void advance(ClusterState state, Draft draft, ClusterView view, NodeFitness fitness) {
        for (Trio trio : state.topology().trios())
            for (NodeId member : trio.members()) {
                boolean hasStopped = isLostFencer(trio, member, view);
                if (trio.heir() != null
                        || view.silentNanos(member) < (trio.keepsTables() ? TABLE_DEAD_NANOS : DEAD_NANOS)
                        || !(isFencedOff(trio, member, view) || hasStopped)) continue;
                List<NodeId> staying = trio.members().stream()
                        .filter(other -> !other.equals(member))
                        .toList();
                Predicate<NodeId> fit = node -> !trio.members().contains(node)
                        && fitness.isUsable(node)
                        && mayTakeASeat(node, trio, view)
                        && !(draft.spansMachines
                                && staying.stream().anyMatch(other -> view.machineOf(other) == view.machineOf(node)));
                NodeId heir = trio.keepsTables()
                        ? new TableSeats(draft, view::machineOf)
                                .candidates(staying, fit)
                                .findFirst()
                                .orElse(null)
                        : spare(state, trio, staying, fit);
                if (heir == null && !trio.keepsTables() && (hasStopped || view.silentNanos(member) >= LONG_DEAD_NANOS))
                    heir = neighbour(state, trio, view, fit, hasStopped);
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
                            || !dead.equals(report.seating().fenced().get(trio.name())))) return false;
        }
        return true;
    }

    /** Its mate has everything, and lets the third in once the seat has moved. A third on a new disk would make two blank ones. */
    private static boolean isLostFencer(Trio trio, NodeId dead, ClusterView view) {
        List<Seating> others = trio.members().stream()
                .filter(member -> !member.equals(dead))
                .map(view::report)
                .filter(Objects::nonNull)
                .filter(report -> report.holdsASeatIn(trio.name()))
                .map(NodeReport::seating)
                .filter(seating -> !seating.newDisks().contains(trio.name()))
                .toList();
        return others.size() == 2
                && others.stream()
                        .anyMatch(seating -> dead.equals(seating.lostMates().get(trio.name())));
    }

    static boolean mayTakeASeat(NodeId node, Trio trio, ClusterView view) {
        return view.report(node) instanceof NodeReport report
                && !view.isOverdue(node)
                && !report.holdsASeatIn(trio.name())
                && report.freeDiskBytes() >= LEAST_FREE_BYTES
                && !report.notStoring().contains(node);
    }

    /**
     * A node of the site that is in no active trio. A retired trio costs next to nothing, and takes any. Trios that share two members keep to the
     * same third, so that no more pairs of failures stop the site than before.
     */
    private static @Nullable NodeId spare(ClusterState state, Trio trio, List<NodeId> staying, Predicate<NodeId> fit) {
        Predicate<NodeId> isIdle =
                node -> state.triosOf(node).stream().allMatch(own -> own.keepsTables() || own.retired());
        return state.topology().site(trio.site()).nodes().stream()
                .map(Node::id)
                .filter(node -> fit.test(node) && (trio.retired() || isIdle.test(node)))
                .min(Comparator.comparing((NodeId node) -> state.triosOf(node).stream()
                                .noneMatch(own -> own.members().containsAll(staying)))
                        .thenComparing(node -> !isIdle.test(node)))
                .orElse(null);
    }

    /**
     * The idlest node with room for the trio at the nearest site that has one, which may be its own. A site's batches never leave its region.
     *
     * @param hasStopped then even a busy node is better than none
     */
    private static @Nullable NodeId neighbour(
            ClusterState state, Trio trio, ClusterView view, Predicate<NodeId> fit, boolean hasStopped) {
        Site home = state.topology().site(trio.site());
        List<NodeId> nodes = Stream.concat(Stream.of(home), state.topology().nearestTo(home).stream())
                .filter(site -> site.region().equals(home.region()))
                .filter(site -> !state.suspendedSites().contains(site.name()))
                .flatMap(site -> site.nodes().stream().map(Node::id).sorted(Comparator.comparingDouble(view::load)))
                .filter(node -> state.triosOf(node).stream()
                        .noneMatch(own -> own.guests().contains(node)
                                && !(own.site().equals(trio.site()) && (own.retired() || trio.retired()))))
                .filter(node -> fit.test(node) && hasDiskFor(trio, node, view))
                .toList();
        return nodes.stream()
                .filter(node -> hasCpuFor(trio, node, view))
                .findFirst()
                .or(() -> nodes.stream().filter(_ -> hasStopped).min(Comparator.comparingDouble(view::load)))
                .orElse(null);
    }

    /** The log may take half of what is left, so that the node's own batches neither fill its disk nor go early. */
    private static boolean hasDiskFor(Trio trio, NodeId node, ClusterView view) {
        return view.report(node) instanceof NodeReport own
                && trio.members().stream()
                        .map(view::report)
                        .filter(Objects::nonNull)
                        .allMatch(theirs ->
                                theirs.logSpace().usedBytes() <= own.logSpace().spareBytes() / 2);
    }

    /** Loads are those of whole machines, and the dead member's has carried this one before. */
    private static boolean hasCpuFor(Trio trio, NodeId node, ClusterView view) {
        if (trio.members().stream()
                .anyMatch(member -> !view.isUp(member) && view.machineOf(member) == view.machineOf(node))) return true;
        return trio.members().stream()
                .filter(member -> view.report(member) != null)
                .allMatch(member -> view.load(member) + view.load(node) <= MOST_JOINT_LOAD);
    }
}
