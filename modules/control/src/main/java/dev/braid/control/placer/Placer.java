package dev.braid.control.placer;

import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.PlacerFaults;
import dev.braid.control.consensus.CatalogAcceptor;
import dev.braid.control.consensus.CatalogProposer;
import dev.braid.control.consensus.PlacerElection;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Incidents;
import dev.braid.control.lifecycle.Handovers;
import dev.braid.control.lifecycle.LostShares;
import dev.braid.control.lifecycle.Pauses;
import dev.braid.control.lifecycle.PendingScripts;
import dev.braid.control.lifecycle.Quarantines;
import dev.braid.control.lifecycle.QuerySites;
import dev.braid.control.lifecycle.RegionalFeeds;
import dev.braid.control.lifecycle.ResultGaps;
import dev.braid.control.lifecycle.Sharing;
import dev.braid.control.lifecycle.Stops;
import dev.braid.control.messaging.ReportGroups;
import dev.braid.control.messaging.Seconds;
import dev.braid.control.placement.PlacementInput;
import dev.braid.control.placer.Passes.Pass;
import dev.braid.control.table.Baselines;
import dev.braid.operators.plan.Planner;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs the placer's passes while this node is the placer. Nothing that it does is needed for results to flow. */
public final class Placer {
    private static final long PAUSE_NANOS = Seconds.nanos(2.5);
    private static final long SOON_NANOS = Seconds.nanos(0.1);
    private static final long PRESSED_NANOS = Seconds.nanos(0.01);

    /** Long enough for every group to have been asked and to have answered. */
    private static final long SETTLING_NANOS = Seconds.nanos(2);

    /** What the passes remember, for as long as this node stays the placer. */
    private final class Term {
        final Incidents incidents = new Incidents(loop, store, view);
        final CatchUpTracker catchUps = new CatchUpTracker(loop, view);
        final NodeFitness fitness = new NodeFitness(loop, store, view, incidents, catchUps);
        final Sharing sharing = new Sharing(faults, view);
        final Stops stops = new Stops(view, sharing);
        final Handovers handovers = new Handovers(loop, view, planner);
        final QuerySites querySites = new QuerySites(view, handovers);
        final Sizing sizing = new Sizing(loop, view, store.state());
        final Reconciler reconciler =
                new Reconciler(loop, faults, view, fitness, incidents, sizing, Placer.this::workSoon);
        final Reseating reseating = new Reseating(view);
        final Retirement retirement = new Retirement(loop, view);
        final Passes passes = new Passes(loop.random());

        final Pass endingVersions = new Pass("ending versions", handovers::advance);
        final Pass changingSites = new Pass("changing queries' sites", querySites::renewVersions);
        final Pass quarantining = new Pass("keeping quarantines", new Quarantines(view)::advance);

        /** These finish what has begun, and run as soon as a report or a plan may let them. */
        final List<Pass> prompt = List.of(
                endingVersions,
                quarantining,
                new Pass("finishing moves of seats", reseating::finish),
                new Pass("stopping failed queries", stops::advance),
                new Pass("beginning moves", reconciler::apply),
                new Pass(
                        "finishing moves",
                        new Migrations(loop, view, fitness, catchUps, incidents, sizing, reconciler)::advance));

        /** These look at every site and query, so they run only twice in a period of the reports: each second, up to 100 sites. */
        final List<Pass> periodic = List.of(
                changingSites,
                new Pass("checking queries against each other", stops::review),
                new Pass("opening gained streams", querySites::openGainedStreams),
                new Pass("opening new sites", querySites::admitNewSites),
                new Pass("keeping regional feeds", new RegionalFeeds(loop, view, incidents, handovers)::reconcile),
                new Pass("noting pauses", new Pauses(loop, view)::review),
                new Pass("sharing stages", (state, draft) -> {
                    if (!incidents.isStorm()) sharing.advance(state, draft);
                }),
                new Pass("sizing stages", sizing::review),
                new Pass("renewing the catalog's members", new MemberRenewal(view, fitness, election)::advance),
                new Pass("repairing trios", (state, draft) -> TrioRepairs.advance(state, draft, view, fitness)),
                new Pass("moving seats", reseating::advance),
                new Pass("noting machines", (state, draft) -> MachineCensus.advance(state, draft, view)),
                new Pass("sharding trios", (state, draft) -> Sharding.advance(state, draft, view)),
                new Pass("moving buckets", new BucketMover(view)::advance),
                new Pass("noting gaps in results", new ResultGaps(view)::advance),
                new Pass("retiring versions", retirement::advance),
                new Pass("moving baselines", (state, draft) -> new Baselines(view, state).advance(draft)),
                new Pass("releasing old input", new Maintenance(view, retirement)::advanceSafeWindow),
                new Pass("noting seals", new SealMarks(view)::advance),
                new Pass("noting lost shares", new LostShares(view)::advance),
                new Pass("noting silent sites", (state, draft) -> SiteSilences.advance(state, draft, view)));

        /** A site has been missed, and the queries' sites have not been looked at since. */
        boolean hasLoss;

        boolean owesReview;
        long ticksToNextRound;
    }

    private final Loop loop;
    private final NodeId self;
    private final CatalogStore store;
    private final ClusterView view;
    private final PlacerElection election;
    private final Planner planner;
    private final CatalogEditor editor;
    private final PlacerFaults faults;
    private @Nullable Term term;
    private long actedNanos;
    private boolean workingSoon;

    public Placer(
            Loop loop,
            NodeId self,
            CatalogStore store,
            ClusterView view,
            CatalogAcceptor catalogAcceptor,
            CatalogProposer proposer,
            PlacerElection election,
            Planner planner,
            Metrics metrics) {
        faults = new PlacerFaults(loop, metrics);
        this.planner = planner;
        this.loop = loop;
        this.self = self;
        this.store = store;
        this.view = view;
        this.election = election;
        editor = new CatalogEditor(loop, faults, store, catalogAcceptor, proposer, this::isInCharge, this::facts);
        view.onReport(() -> {
            if (store.state().hasUnfinishedWork() || isPressed() || Quarantines.haveWork(store.state(), view))
                workSoon();
        });
        view.onDoubt(proposer::prepareAhead);
        view.onLoss(() -> {
            if (term == null) return;
            term.hasLoss = true;
            loop.defer(this::work);
        });
        store.watch(() -> {
            loop.defer(editor::proceed);
            if (!store.state().placer().equals(self)) return;
            if (term == null) loop.defer(this::tick);
            else if (isPressed()) proposer.prepareAhead();
        });
    }

    /** Whether consoles wait for the placer to leave a site out. */
    private boolean isPressed() {
        return term != null && (term.hasLoss || term.handovers.isPressing(store.state()));
    }

    /** Whether this node is the placer, and knows the cluster well enough to act and answer for it. */
    public boolean isInCharge() {
        return term != null
                && election.isActing()
                && (view.watchedNanos() >= SETTLING_NANOS || view.hasHeardOfAll())
                && view.knowsTheTime()
                && loop.nanos() - actedNanos < PAUSE_NANOS;
    }

    public boolean isPlacer() {
        return term != null;
    }

    public CatalogEditor editor() {
        return editor;
    }

    public PlacerFaults faults() {
        return faults;
    }

    public NodeFitness fitness() {
        return Objects.requireNonNull(term).fitness;
    }

    public PendingScripts scripts() {
        return Objects.requireNonNull(term).handovers.scripts();
    }

    public QuerySites querySites() {
        return Objects.requireNonNull(term).querySites;
    }

    public PlacementInput facts() {
        return fitness().facts();
    }

    public void tick() {
        editor.proceed();
        if (store.encoded() == null || !store.state().placer().equals(self)) term = null;
        if (!election.isActing()) return;
        if (term != null && loop.nanos() - actedNanos > PAUSE_NANOS) view.restartPatience();
        actedNanos = loop.nanos();
        view.tick();
        if (term == null) term = new Term();
        term.incidents.tick();
        term.catchUps.tick(store.state());
        term.fitness.tick();
        if (--term.ticksToNextRound <= 0) {
            term.ticksToNextRound =
                    Math.ceilDiv(ReportGroups.periodNanos(store.state().topology()), Seconds.nanos(2));
            term.passes.schedule(term.periodic);
        }
        term.owesReview = true;
        work();
    }

    private void workSoon() {
        if (workingSoon) return;
        workingSoon = true;
        loop.schedule(isPressed() ? PRESSED_NANOS : SOON_NANOS, () -> {
            workingSoon = false;
            work();
        });
    }

    /** Any other change would cost every node a version first, or the placer its time. */
    private void leaveOut(Term now, Draft draft) {
        ClusterState state = store.state();
        if (now.hasLoss) now.passes.runOnly(now.changingSites, state, draft);
        now.hasLoss = false;
        if (!now.handovers.isPressing(state) || draft.needsPlacing(state)) return;
        state = draft.asChanged(state);
        now.passes.runOnly(now.endingVersions, state, draft);
        // Otherwise this takes a version of its own, just as every node is busiest.
        if (draft.differsFrom(state)) now.passes.runOnly(now.quarantining, draft.asChanged(state), draft);
    }

    private void work() {
        Term now = term;
        if (now == null || !isInCharge() || !editor.isIdle()) return;
        now.passes.schedule(now.prompt);
        editor.change(
                draft -> {
                    if (isPressed()) leaveOut(now, draft);
                    else now.passes.run(store.state(), draft);
                    if (!draft.differsFrom(store.state())) return;
                    draft.failureScores.clear();
                    draft.failureScores.addAll(now.fitness.failureScores());
                },
                () -> {
                    if (!now.equals(term)) return;
                    if (now.hasLoss || !now.passes.areDone()) workSoon();
                    if (!now.owesReview || !editor.isIdle()) return;
                    now.owesReview = false;
                    now.reconciler.review(store.state());
                },
                _ -> {});
    }
}
