package dev.braid.control.lifecycle;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.LeftOutSpan;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.SharedJob;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Site;
import dev.braid.control.catalog.CatalogSize;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.PlacerFaults;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import dev.braid.control.placement.Families;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.platform.Loop;
import dev.braid.replica.Replicas;
import dev.braid.replica.flow.Horizons;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each family of queries in one shared job. When a family changes, a new job starts beside whatever serves its
 * members, and they switch once it is on time. So no query waits for another to be added or dropped.
 */
public final class Sharing {
    private static final Logger LOG = LoggerFactory.getLogger(Sharing.class);

    /** Time for the nodes to hear of a job, so that it has nothing to replay. */
    private static final int LEAD_WINDOWS = 2;

    private record Proposal(Families.Family family, QueryPlan plan) {}

    private final PlacerFaults faults;
    private final ClusterView view;

    /** The queries that have shown by themselves that they keep up. */
    private final Set<Long> proven = new HashSet<>();

    /** The members of jobs that failed. The same ones are not put together again. */
    private final Set<List<Long>> failed = new HashSet<>();

    private List<Object> reviewed = List.of();
    private List<Proposal> proposals = List.of();
    private boolean planning;

    public Sharing(PlacerFaults faults, ClusterView view) {
        this.faults = faults;
        this.view = view;
    }

    public void advance(ClusterState state, Draft draft) {
        for (SharedJob job : state.catalog().sharedJobs()) {
            if (CatalogSize.bytesOf(job.query().plan()) > CatalogSize.MOST_JOB_BYTES)
                dissolve(draft, job, "an earlier release made its plan too large");
            if (namesVariantsOtherwise(state, job))
                dissolve(draft, job, "a site that is left out gained a stream after some of them began");
            if (!job.served().isEmpty() || !draft.sharedJobs.contains(job)) continue;
            if (!job.members().stream().allMatch(id -> isOpen(draft, id))) draft.removeJob(job.id());
            else if (draft.handovers.isEmpty() && isOnTime(state, job)) switchTo(job, draft);
        }
        for (Proposal proposal : proposals) start(proposal, draft);
        draft.followEpochs();
        review(state);
    }

    /** A job serves a member's {@linkplain Zones#variant variant} from its own of the same name, so left-out sites must feed both alike. */
    private static boolean namesVariantsOtherwise(ClusterState state, SharedJob job) {
        for (long id : job.members())
            if (state.findQuery(id) instanceof Query member)
                for (LeftOutSpan span : LeftOutSpan.of(member))
                    if (state.topology().findSite(span.site()) instanceof Site site)
                        for (String stream : site.gainedStreams().keySet())
                            if (Zones.misses(member, site, stream) && site.feeds(stream, job.id())) return true;
        return false;
    }

    /** Its members get stages of their own again, where the one at fault, if any, fails alone. */
    void dissolve(Draft draft, SharedJob job, String reason) {
        if (!draft.sharedJobs.contains(job)) return;
        LOG.warn("The queries of {} go on without it: {}", job.query().name(), reason);
        failed.add(job.members());
        draft.removeJob(job.id());
    }

    private void start(Proposal proposal, Draft draft) {
        List<Long> ids = proposal.family().ids();
        if (failed.contains(ids) || !ids.stream().allMatch(id -> isOpen(draft, id))) return;
        if (draft.sharedJobs.stream().anyMatch(job -> job.members().equals(ids))) return;
        if (!proposal.family().readsAsANewJobWould(draft.topology)) return;
        if (!CatalogSize.hasRoomForJob(draft, proposal.plan())) return;
        for (SharedJob other : List.copyOf(draft.sharedJobs))
            if (other.served().isEmpty() && !Collections.disjoint(other.members(), ids)) draft.removeJob(other.id());
        // It gathers its history as that happens.
        long first = view.present(proposal.plan()) + LEAD_WINDOWS + Horizons.lookBack(proposal.plan());
        draft.sharedJobs.add(proposal.family().newJob(draft.takeQueryId(), proposal.plan(), first));
    }

    private static void switchTo(SharedJob job, Draft draft) {
        List<Query> members = draft.queries.stream()
                .filter(query -> job.members().contains(query.id()))
                .toList();
        LOG.info(
                "{} now does the work of {}",
                job.query().name(),
                members.stream().map(Query::name).toList());
        for (Query member : members) draft.removeStagesBeforeFinal(member);
        draft.sharedJobs.replaceAll(other -> other.id() == job.id() ? job.serving(job.members()) : other);
    }

    private boolean isOnTime(ClusterState state, SharedJob job) {
        List<Replica> replicas = state.catalog().replicas().stream()
                .filter(replica -> replica.partition().query() == job.id() && replica.serving())
                .toList();
        return !replicas.isEmpty() && replicas.stream().allMatch(replica -> isOnTime(job.query(), replica));
    }

    private boolean isOnTime(Query query, Replica replica) {
        Replicas.Report report = view.report(ReplicaId.of(replica));
        return report != null
                && report.caughtUp()
                && report.nextWindow() > query.firstWindow()
                && view.windowsBehind(ReplicaId.of(replica), report.nextWindow()) <= Lag.ON_TIME_WINDOWS;
    }

    /** Plans off the loop, whenever the queries or the jobs have changed. */
    private void review(ClusterState state) {
        Catalog catalog = state.catalog();
        List<Query> open = catalog.queries().stream().filter(Query::isOpen).toList();
        for (Query query : open)
            if (!proven.contains(query.id())
                    && (catalog.jobServing(query.id()) != null
                            || state.replicasOf(query.finalPartition()).stream()
                                    .anyMatch(replica -> isOnTime(query, replica)))) proven.add(query.id());
        List<Query> eligible =
                open.stream().filter(query -> proven.contains(query.id())).toList();
        proven.retainAll(eligible.stream().map(Query::id).toList());
        failed.removeIf(members -> !proven.containsAll(members));
        List<Object> subject = List.of(
                eligible.stream()
                        .map(query -> List.of(query.id(), query.priority()))
                        .toList(),
                catalog.sharedJobs().stream().map(SharedJob::id).toList());
        if (planning || subject.equals(reviewed)) return;
        reviewed = subject;
        planning = true;
        faults.offload(
                Loop.Priority.QUERY,
                "planning shared stages",
                () -> propose(catalog, eligible),
                found -> {
                    planning = false;
                    proposals = found;
                },
                _ -> planning = false);
    }

    /** The last member of a job gets a job of its own, which spares it a pause. */
    private static List<Proposal> propose(Catalog catalog, List<Query> eligible) {
        return Families.of(eligible).stream()
                .filter(family -> family.queries().size() > 1
                        || catalog.jobServing(family.ids().getFirst()) != null)
                .filter(family -> catalog.sharedJobs().stream()
                        .noneMatch(job -> job.members().equals(family.ids())))
                .flatMap(family -> Stream.ofNullable(family.fuse()).map(plan -> new Proposal(family, plan)))
                .toList();
    }

    private static boolean isOpen(Draft draft, long id) {
        return draft.queries.stream().anyMatch(query -> query.id() == id && query.isOpen());
    }
}
