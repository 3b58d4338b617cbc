package dev.braid.control.lifecycle;

import dev.braid.catalog.Query;
import dev.braid.catalog.StopReasons;
import dev.braid.catalog.TableUse;
import dev.braid.catalog.TrioInput;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.NodeReport;
import dev.braid.replica.Replicas.MissingShare;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Has a trio's share of a table begin again, empty, once no member has it. The other trios' shares stay. A version that counts the old
 * share stops, and later ones name the site. See journal/lost-shares.md.
 */
public final class LostShares {
    private final ClusterView view;

    public LostShares(ClusterView view) {
        this.view = view;
    }

    public void advance(ClusterState state, Draft draft) {
        draft.inputs.replaceAll(feed -> withLosses(feed, draft));
        if (draft.inputs.stream().allMatch(feed -> feed.sharesLostBefore().isEmpty())) return;
        for (Query version : state.running())
            for (TableUse use : version.tables())
                use.withSharesOf(draft.inputs).lostShares().forEach((trio, window) -> {
                    if (window > use.firstWindowAt(trio) && counts(version, trio))
                        Stops.note(
                                state,
                                draft,
                                version.id(),
                                StopReasons.shareLost(draft.topology.trio(trio).site()));
                });
    }

    private boolean counts(Query version, String trio) {
        List<Query> epochs = version.epochs();
        return epochs.stream()
                .filter(epoch -> epoch.equals(epochs.getLast()) || epoch.endWindow() > view.present(version.plan()))
                .anyMatch(epoch -> epoch.trios().contains(trio));
    }

    private TrioInput withLosses(TrioInput feed, Draft draft) {
        var lost = new TreeMap<>(feed.sharesLostBefore());
        for (NodeId member : draft.topology.trio(feed.trio()).members())
            if (view.report(member) instanceof NodeReport report)
                for (MissingShare share : report.missingShares())
                    if (share.trio().equals(feed.trio())
                            && share.lostBefore() > share.firstWindow()
                            && share.firstWindow() >= lost.getOrDefault(share.key(), 0L))
                        lost.put(share.key(), share.lostBefore());
        lost.keySet().removeIf(key -> draft.queries.stream().noneMatch(version -> reads(version, key)));
        return lost.equals(feed.sharesLostBefore()) ? feed : feed.withSharesLostBefore(lost);
    }

    /** Whether it is still open which shares of a version's tables a trio has. A version that counted it now might have to stop. */
    static boolean areSought(ClusterView view, Trio trio, Query version) {
        List<NodeReport> merged = trio.members().stream()
                .map(view::report)
                .filter(Objects::nonNull)
                .filter(report -> report.keptFrom().containsKey(trio.name()))
                .toList();
        return !merged.isEmpty()
                && merged.stream()
                        .allMatch(report -> report.missingShares().stream()
                                .anyMatch(share -> share.trio().equals(trio.name()) && reads(version, share.key())));
    }

    private static boolean reads(Query version, String key) {
        return version.tables().stream().anyMatch(use -> use.table().shareKey().equals(key));
    }
}
