package dev.braid.control.placer;

import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.consensus.CatalogAcceptor;
import dev.braid.control.consensus.CatalogProposer;
import dev.braid.control.consensus.PlacerElection;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Incidents;
import dev.braid.control.lifecycle.Handovers;
import dev.braid.control.lifecycle.Pauses;
import dev.braid.control.lifecycle.QuerySites;
import dev.braid.control.lifecycle.RegionalFeeds;
import dev.braid.control.lifecycle.Sharing;
import dev.braid.control.lifecycle.StoredTexts;
import dev.braid.control.messaging.Seconds;
import dev.braid.control.placement.PlacementInput;
import dev.braid.operators.plan.Planner;
import dev.braid.platform.Loop;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs the placer's tasks while this node is the placer. Nothing that it does is needed for results to flow. */
public final class Placer {
    private static final long PAUSE_NANOS = Seconds.nanos(2.5);
    private static final long SOON_NANOS = Seconds.nanos(0.1);

    /** Long enough for every group to have been asked and to have answered. */
    private static final long SETTLING_NANOS = Seconds.nanos(2);

    /** What the tasks remember, for as long as this node stays the placer. */
    private final class Term {
        final Incidents incidents = new Incidents(loop, store, view);
        final CatchUpTracker catchUps = new CatchUpTracker(loop, view);
        final NodeFitness fitness = new NodeFitness(loop, store, view, incidents, catchUps);
        final Sharing sharing = new Sharing(loop, view);
        final Handovers handovers = new Handovers(loop, view, sharing);
        final QuerySites querySites = new QuerySites(view, handovers);
        final RegionalFeeds regionalFeeds = new RegionalFeeds(loop, view, incidents, handovers);
        final Sizing sizing = new Sizing(loop, view, handovers, store.state());
        final Reconciler reconciler = new Reconciler(loop, view, fitness, incidents, sizing, Placer.this::workSoon);
        final Migrations migrations =
                new Migrations(loop, view, fitness, catchUps, incidents, sizing, reconciler, handovers);
        final StoredTexts storedTexts = new StoredTexts(loop, planner, handovers);
        final Pauses pauses = new Pauses(loop, view, handovers);
        final Maintenance maintenance = new Maintenance(loop, view, fitness);
        final MemberRenewal memberRenewal = new MemberRenewal(view, fitness, election);
    }

    private final Loop loop;
    private final NodeId self;
    private final CatalogStore store;
    private final ClusterView view;
    private final PlacerElection election;
    private final Planner planner;
    private final CatalogEditor editor;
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
            Planner planner) {
        this.planner = planner;
        this.loop = loop;
        this.self = self;
        this.store = store;
        this.view = view;
        this.election = election;
        editor = new CatalogEditor(loop, store, catalogAcceptor, proposer, this::isInCharge, this::facts);
        view.onReport(() -> {
            if (!store.state().moves().isEmpty() || !store.state().handovers().isEmpty()) workSoon();
        });
        store.watch(() -> loop.defer(editor::proceed));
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

    public NodeFitness fitness() {
        return Objects.requireNonNull(term).fitness;
    }

    public Handovers handovers() {
        return Objects.requireNonNull(term).handovers;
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
        work(true);
    }

    private void workSoon() {
        if (workingSoon) return;
        workingSoon = true;
        loop.schedule(SOON_NANOS, () -> {
            workingSoon = false;
            work(false);
        });
    }

    private void work(boolean everything) {
        Term now = term;
        if (now == null || !isInCharge() || !editor.isIdle()) return;
        editor.change(
                draft -> {
                    ClusterState state = store.state();
                    now.handovers.advance(state, draft);
                    now.reconciler.apply(state, draft);
                    now.migrations.advance(state, draft);
                    if (everything) {
                        OneOffOrder.advance(draft, view);
                        now.handovers.stopFailures(state, draft);
                        now.storedTexts.review(state, draft);
                        now.querySites.renewVersions(state, draft);
                        now.querySites.openGainedStreams(state, draft);
                        now.regionalFeeds.reconcile(state, draft);
                        now.querySites.admitNewSites(state, draft);
                        now.sizing.review(state, draft);
                        now.memberRenewal.advance(state, draft);
                        now.maintenance.advance(state, draft);
                        SealMarks.advance(state, draft, view);
                        SiteSilences.advance(state, draft, view);
                        now.pauses.review(state, draft);
                        if (!now.incidents.isStorm()) now.sharing.advance(state, draft);
                    }
                    if (!draft.differsFrom(state)) return;
                    draft.failureScores.clear();
                    draft.failureScores.addAll(now.fitness.failureScores());
                },
                () -> {
                    if (everything && now.equals(term) && editor.isIdle()) now.reconciler.review(store.state());
                },
                _ -> {});
    }
}
