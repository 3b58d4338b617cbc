package dev.braid.control.lifecycle;

import dev.braid.catalog.Query;
import dev.braid.catalog.StopReasons;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Handover;
import dev.braid.control.health.ClusterView;
import dev.braid.replica.flow.Dataflow;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Cuts a query's versions where its handover was agreed, and starts those that follow. */
final class ChainCut {

    private final ClusterView view;
    private final ClusterState state;
    private final Draft draft;
    private final Handover handover;

    ChainCut(ClusterView view, ClusterState state, Draft draft, Handover handover) {
        this.view = view;
        this.state = state;
        this.draft = draft;
        this.handover = handover;
    }

    void at(long agreedEnd) {
        if (handover.purpose() instanceof Handover.Stop(String reason)) stopVersions(reason, agreedEnd);
        else endVersions(agreedEnd);
    }

    /** No console can have had the agreed window, so it is safe to end there whatever else is known. */
    void withNothingAfter(long agreedEnd) {
        Query last = new Successors(
                        view,
                        state,
                        draft,
                        Handover.planned(handover.name(), new Handover.Drop(), agreedEnd, 0),
                        agreedEnd)
                .lastKept();
        for (Query earlier : state.chain(handover.name()))
            if (earlier.id() < last.id() && earlier.endWindow() > handover.earliestEnd())
                draft.changeVersion(
                        earlier.id(), version -> version.endingAt(version.endWindow(), handover.stoppedBecause()));
        cutChain(state, last, agreedEnd, handover.stoppedBecause());
    }

    private void endVersions(long end) {
        var successors = new Successors(view, state, draft, handover, end);
        cutChain(state, successors.lastKept(), end, null);
        successors.add();
        if (!successors.areNone()) releaseLastSite(draft.queries.getLast());
    }

    /**
     * The earlier versions may still owe windows, and there may be no other site to pass them through. A site is guarded so that it can be
     * suspended, and a query's only site can't be.
     */
    private void releaseLastSite(Query newest) {
        List<String> sites = newest.trios().stream()
                .map(trio -> draft.topology.trio(trio).site())
                .distinct()
                .toList();
        if (sites.size() != 1) return;
        String site = sites.getFirst();
        draft.queries.replaceAll(version -> version.name().equals(newest.name())
                        && version.lastSite() == null
                        && Dataflow.guards(draft.topology, version, site)
                ? version.leftTo(site)
                : version);
    }

    /**
     * Ends a failed version where the known consoles are, since it gives no more.
     *
     * @param reach no console can have had this window
     */
    private void stopVersions(String reason, long reach) {
        long known = Math.min(
                reach,
                Math.max(new HandoverJudge(view).cutAfterFailure(state, handover.name()), handover.earliestEnd()));
        // Consoles may have had either of a disputed window's results, so it is taken back with all that follow it.
        long disputed = Math.max(StopReasons.disputedWindow(reason), handover.earliestEnd());
        long end = Math.min(known, disputed);
        long doubtedBefore = Math.min(reach, disputed);
        draft.queries.replaceAll(query -> query.name().equals(handover.name()) && query.endWindow() > end
                ? query.doubtedBefore(doubtedBefore)
                : query);
        ClusterState doubted = draft.asChanged(state);

        var successors = new Successors(view, doubted, draft, handover, doubtedBefore);
        Query failed = successors.lastKept();
        boolean laterMayHaveBegun = doubtedBefore > failed.endWindow();
        // Consoles have gone on to a later version, or that has lost its tables. It then starts as it would have.
        if (known > failed.endWindow() || (!laterMayHaveBegun && successors.obstacle() != null)) {
            draft.changeVersion(failed.id(), version -> version.endingAt(version.endWindow(), reason));
            return;
        }
        List<Query> later = cutChain(doubted, failed, end, reason);
        if (!laterMayHaveBegun && successors.areNone()) return;
        var reruns = new Reruns(view, doubted, draft);
        boolean wasRerun = Objects.requireNonNull(state.findQuery(failed.id())).isRerun();
        // A rerun may fail at a later window before consoles have the earlier ones. Another then gives just those.
        boolean worthTrying = !wasRerun || doubtedBefore < failed.endWindow();
        reruns.bridge(failed.endingAt(end, reason), Math.min(doubtedBefore, failed.endWindow()), worthTrying);
        // Readers take the order of ids for that of windows, so the later versions are issued again behind the rerun.
        if (laterMayHaveBegun)
            for (Query version : later) reruns.addCopy(version, version.firstWindow(), version.endWindow());
        else successors.add();
    }

    /** Ends a version, and takes away those after it, which it returns. */
    private List<Query> cutChain(ClusterState from, Query last, long end, @Nullable String reason) {
        List<Query> later = from.chain(last.name()).stream()
                .filter(query -> query.id() > last.id())
                .toList();
        for (Query query : later) {
            draft.queries.removeIf(other -> other.id() == query.id());
            draft.removeReplicas(query.id());
        }
        draft.changeVersion(last.id(), query -> query.endingAt(end, reason));
        return later;
    }
}
