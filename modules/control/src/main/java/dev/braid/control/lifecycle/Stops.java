package dev.braid.control.lifecycle;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.SharedJob;
import dev.braid.cluster.Node;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Handover;
import dev.braid.control.catalog.PendingStop;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.NodeReport;
import dev.braid.control.lifecycle.QueryLife.Event;
import dev.braid.control.table.TableChoice;
import dev.braid.replica.Failure;
import dev.braid.replica.Replicas;
import dev.braid.replica.flow.Horizons;
import dev.braid.results.Results;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops the versions that have failed. A failure is first noted in the catalog, since it may have to wait for a handover or for an
 * earlier version, and its evidence, such as two digests that differ, is soon gone.
 */
public final class Stops {
    private static final Logger LOG = LoggerFactory.getLogger(Stops.class);

    private final ClusterView view;
    private final HandoverJudge judge;
    private final Sharing sharing;

    public Stops(ClusterView view, Sharing sharing) {
        this.view = view;
        this.sharing = sharing;
        judge = new HandoverJudge(view);
    }

    /** Notes that a version or a shared job has failed. */
    public static void note(ClusterState state, Draft draft, long id, String reason) {
        if (canFail(state, id)) draft.failures.merge(id, new PendingStop(reason, Query.OPEN), PendingStop::and);
    }

    private static void noteBroken(ClusterState state, Draft draft, Partition partition, Failure failure) {
        long id = partition.query();
        if (!canFail(state, id) || !(state.findQuery(id) instanceof Query failed)) return;
        long impossible = failure.causeWindow() == Query.OPEN
                ? Query.OPEN
                : Horizons.firstResultNeeding(failed.plan(), partition.stage(), failure.causeWindow());
        draft.failures.merge(id, new PendingStop(failure.reason(), impossible), PendingStop::and);
    }

    /** Notes the failures that nodes report, and acts on all whose turn has come. */
    public void advance(ClusterState state, Draft draft) {
        noteReported(state, draft);
        draft.failures.keySet().removeIf(id -> !canFail(state, id));
        draft.failures.forEach((id, failure) -> {
            if (state.catalog().findJob(id) instanceof SharedJob job) sharing.dissolve(draft, job, failure.reason());
            else if (state.findQuery(id) instanceof Query version && draft.queries.contains(version))
                stop(state, draft, version, failure.reason());
        });
    }

    /** Notes the queries that can't be right, for what the catalog says of others. */
    public void review(ClusterState state, Draft draft) {
        for (Query query : state.catalog().queries()) {
            if (!query.isOpen() || query.isRegionalFeed() || state.findHandover(query.name()) != null) continue;
            // Were it to wait, every site would keep its input for as long.
            if (Readers.endedInputOf(state, query) instanceof String input)
                note(
                        state,
                        draft,
                        query.id(),
                        "it reads " + input
                                + ", which was stopped. Mend that, and then replace this query by its own text.");
            var tables = new TableChoice(view, state, draft, query, query);
            if (tables.whyApart() instanceof String reason && !tables.canRejoin())
                note(state, draft, query.id(), reason + ". Give both the same allowed_lateness, or drop one of them.");
        }
    }

    /** One that has been stopped or dropped, or has given all its windows, is past failing. */
    private static boolean canFail(ClusterState state, long id) {
        if (state.catalog().findJob(id) != null) return true;
        if (!(state.findQuery(id) instanceof Query version)) return false;
        List<Query> chain = state.chain(version.name());
        return chain.contains(version) && chain.getLast().isOpen();
    }

    private void stop(ClusterState state, Draft draft, Query version, String reason) {
        String name = version.name();
        if (!QueryLife.of(draft, name).allows(Event.FAIL)) return;
        long given = judge.cutAfterFailure(state, name);
        if (given < version.firstWindow()) return;
        LOG.error("Stopping the query {}: {}", name, reason);
        if (given < version.endWindow())
            Handovers.begin(state, draft, Handover.urgent(version, new Handover.Stop(reason), draft.version));
        // It keeps its end, so the later versions go on as they are.
        else
            QueryLife.step(
                    draft,
                    name,
                    Event.FAIL,
                    () -> draft.changeVersion(version.id(), failed -> failed.endingAt(failed.endWindow(), reason)));
    }

    private void noteReported(ClusterState state, Draft draft) {
        for (Node node : state.topology().nodes()) {
            NodeReport report = view.report(node.id());
            if (report == null) continue;
            for (Replicas.Report replica : report.replicas())
                if (replica.failure() instanceof Failure failure && failure.kind() == Failure.Kind.BROKEN)
                    noteBroken(state, draft, replica.partition(), failure);
            for (Results.Standing standing : report.standings())
                if (standing.failure() != null) note(state, draft, standing.query(), standing.failure());
        }
    }
}
