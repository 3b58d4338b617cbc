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
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves a trio's seats to the nodes that its site's {@code ingest} list has for it, each once the last one's heir has copied everything. */
final class Reseating {
    private static final Logger LOG = LoggerFactory.getLogger(Reseating.class);

    private record Change(NodeId leaver, NodeId heir) {}

    private final ClusterView view;
    private final Map<String, Change> lastChanges = new TreeMap<>();

    Reseating(ClusterView view) {
        this.view = view;
    }

    void advance(ClusterState state, Draft draft) {
        for (String name : lastChanges.keySet()) if (takeBack(state.topology().trio(name), draft)) return;
        for (Site site : state.topology().sites())
            for (Trio trio : site.trios())
                for (NodeId leaver : site.leavers(trio)) {
                    // A change of members would cancel the move.
                    if (site.buckets().planned() instanceof BucketMove plan && plan.involves(trio.name())) continue;
                    if (draft.isOpened(trio.name()) && !canDoWithout(state, trio, leaver, view)) continue;
                    if (!(heir(state, site, trio, view) instanceof NodeId heir)) continue;
                    LOG.info("{} takes the seat of {} in {}", heir, leaver, trio.name());
                    draft.topology = draft.topology.withSeat(trio, leaver, heir);
                    lastChanges.put(trio.name(), new Change(leaver, heir));
                    return;
                }
    }

    /** A member that loses its disk before the heir has merged leaves two blank disks. The leaver still has its own, and comes back. */
    private boolean takeBack(Trio trio, Draft draft) {
        Change last = Objects.requireNonNull(lastChanges.get(trio.name()));
        if (!trio.members().contains(last.heir)
                || trio.members().contains(last.leaver)
                || !draft.topology.contains(last.leaver)) return false;
        if (view.details(last.heir).warnings().stream()
                .noneMatch(warning -> warning.code().equals("ingest-history-lost"))) return false;
        LOG.warn(
                "{} has lost a disk while {} was joining, so {} gets its seat back",
                trio.name(),
                last.heir,
                last.leaver);
        draft.topology = draft.topology.with(trio.lending(last.heir, last.leaver));
        return true;
    }

    /** Whether the other two hold every acknowledged batch between them, and know that they are the two. */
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
                        && report.isSettled(trio.name())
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
                .filter(node -> view.report(node) != null && !view.isOverdue(node))
                .findFirst()
                .orElse(null);
    }
}
