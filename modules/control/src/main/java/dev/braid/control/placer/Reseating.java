package dev.braid.control.placer;

import dev.braid.cluster.BucketMove;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import dev.braid.control.health.NodeReport;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves a trio's seats to the nodes that its site's {@code ingest} list has for it, each once the last one's heir has copied everything. */
final class Reseating {
    private static final Logger LOG = LoggerFactory.getLogger(Reseating.class);

    /** A node that keeps crashing as it starts gets no seat. */
    private static final long STEADY_MILLIS = 20_000;

    private final ClusterView view;

    Reseating(ClusterView view) {
        this.view = view;
    }

    void advance(ClusterState state, Draft draft) {
        for (Trio trio : state.topology().trios()) {
            Trio next = trio.heir() instanceof NodeId heir ? confirmed(state, trio, heir) : trio;
            if (!next.equals(trio)) draft.topology = draft.topology.with(next);
        }
        for (Site site : state.topology().sites())
            for (Trio trio : site.trios())
                for (NodeId leaver : site.leavers(trio)) {
                    if (!trio.before().isEmpty()) continue;
                    if (!trio.retired() && trio.listed().stream().anyMatch(node -> isGivenUp(state, trio, node))) {
                        draft.topology = draft.topology.with(trio.listing(trio.members()));
                        return;
                    }
                    // A change of members would cancel the move.
                    if (site.buckets().planned() instanceof BucketMove plan && plan.involvesAShardOf(trio.name()))
                        continue;
                    if (draft.isOpened(trio.name()) && !canDoWithout(state, trio, leaver, view)) continue;
                    if (!(heir(state, site, trio, view) instanceof NodeId heir)) continue;
                    LOG.info("{} takes the seat of {} in {}", heir, leaver, trio.name());
                    draft.topology = draft.topology.with(trio.withSeat(leaver, heir)
                            .remembering(draft.isOpened(trio.name()) ? trio.members() : List.of()));
                    return;
                }
    }

    /** A member that loses its disk before the heir has merged leaves two blank disks. The leaver still has its own, and comes back. */
    private Trio confirmed(ClusterState state, Trio trio, NodeId heir) {
        boolean hasMerged = view.report(heir) instanceof NodeReport report
                && report.version() >= state.catalog().version()
                && report.sealedBefore().getOrDefault(trio.name(), 0L) > 0;
        if (hasMerged || !trio.before().stream().allMatch(state.topology()::contains))
            return trio.remembering(List.of());
        if (view.details(heir).warnings().stream()
                .noneMatch(warning -> warning.code().equals("ingest-history-lost"))) return trio;
        LOG.warn("{} has lost a disk while {} was joining, so it goes back to {}", trio.name(), heir, trio.before());
        return trio.asBefore();
    }

    /** Whether a listed node that has no seat is not to get one, so that the trio had better stay as it is. */
    private static boolean isGivenUp(ClusterState state, Trio trio, NodeId node) {
        return !trio.members().contains(node)
                && (!state.topology().contains(node) || state.draining().contains(node));
    }

    /** Whether the other two hold every acknowledged batch between them, and know that they are the two. A guest may leave before it has its copy. */
    private static boolean canDoWithout(ClusterState state, Trio trio, NodeId leaver, ClusterView view) {
        boolean isFenced = TrioRepairs.isFencedOff(trio, leaver, view);
        // A new member begins every wait for a source again.
        if (!isFenced && !Lag.sealsWithinGrace(view, state.catalog(), trio)) return false;
        return trio.members().stream()
                .filter(member -> !isFenced || !member.equals(leaver))
                .allMatch(member -> view.report(member) instanceof NodeReport report
                        && !view.isOverdue(member)
                        && report.version() >= state.catalog().version()
                        && report.sealedBefore().containsKey(trio.name())
                        && (member.equals(leaver) || report.isSettled(trio.name()))
                        && !report.notStoring().contains(member));
    }

    /** A retired trio keeps to the nodes of one other, so that no more pairs of failures stop the site than before. */
    private static @Nullable NodeId heir(ClusterState state, Site site, Trio trio, ClusterView view) {
        List<Trio> hosts = trio.retired() ? site.activeTrios() : List.of(trio);
        return hosts.stream()
                .map(Trio::listed)
                .sorted(Comparator.<List<NodeId>>comparingLong(nodes ->
                                -nodes.stream().filter(trio.members()::contains).count())
                        .thenComparingInt(
                                nodes -> state.triosOf(nodes.getFirst()).size()))
                .flatMap(List::stream)
                .filter(node ->
                        !trio.members().contains(node) && state.topology().contains(node))
                .filter(node -> view.report(node) instanceof NodeReport report
                        && report.upMillis() >= STEADY_MILLIS
                        && !view.isOverdue(node))
                .findFirst()
                .orElse(null);
    }
}
