package dev.braid.control.placer;

import dev.braid.cluster.NodeId;
import dev.braid.control.agreement.Proposer;
import dev.braid.control.agreement.Succession;
import dev.braid.control.agreement.Voter;
import dev.braid.control.placement.Survey;
import dev.braid.control.post.Seconds;
import dev.braid.control.post.Shelf;
import dev.braid.control.report.ClusterView;
import dev.braid.control.state.ClusterState;
import dev.braid.platform.Loop;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs the placer's chores while this node has that office. Nothing that it does is needed for results to flow. */
public final class Placer {
    private static final long PAUSE_NANOS = Seconds.nanos(2.5);
    private static final long SOON_NANOS = Seconds.nanos(0.1);

    /** Long enough for every group to have been asked and to have answered. */
    private static final long SETTLING_NANOS = Seconds.nanos(2);

    /** The chores' memory, which lasts for one term of office. */
    private final class Term {
        final Trouble trouble = new Trouble(loop, shelf, view);
        final Gains gains = new Gains(loop, view);
        final Fitness fitness = new Fitness(loop, shelf, view, trouble, gains);
        final Sharing sharing = new Sharing(loop, view);
        final Handovers handovers = new Handovers(loop, view, sharing);
        final Roster roster = new Roster(view, handovers);
        final RegionalFeeds regionalFeeds = new RegionalFeeds(loop, view, trouble, handovers);
        final Sizing sizing = new Sizing(loop, view, handovers, shelf.state());
        final Reconciler reconciler = new Reconciler(loop, view, fitness, trouble, sizing, Placer.this::workSoon);
        final Migrations migrations =
                new Migrations(loop, view, fitness, gains, trouble, sizing, reconciler, handovers);
        final Pauses pauses = new Pauses(loop, view, handovers);
        final Upkeep upkeep = new Upkeep(loop, view, fitness, succession);
    }

    private final Loop loop;
    private final NodeId self;
    private final Shelf shelf;
    private final ClusterView view;
    private final Succession succession;
    private final Editor editor;
    private @Nullable Term term;
    private long actedNanos;
    private boolean workingSoon;

    public Placer(
            Loop loop,
            NodeId self,
            Shelf shelf,
            ClusterView view,
            Voter voter,
            Proposer proposer,
            Succession succession) {
        this.loop = loop;
        this.self = self;
        this.shelf = shelf;
        this.view = view;
        this.succession = succession;
        editor = new Editor(loop, shelf, voter, proposer, this::isInCharge, this::survey);
        view.onReport(() -> {
            if (!shelf.state().moves().isEmpty() || !shelf.state().handovers().isEmpty()) workSoon();
        });
        shelf.watch(() -> loop.defer(editor::proceed));
    }

    /** Whether this node is the placer, and knows the cluster well enough to act and answer for it. */
    public boolean isInCharge() {
        return term != null
                && succession.isActing()
                && view.watchedNanos() >= SETTLING_NANOS
                && loop.nanos() - actedNanos < PAUSE_NANOS;
    }

    public boolean holdsOffice() {
        return term != null;
    }

    public Editor editor() {
        return editor;
    }

    public Fitness fitness() {
        return Objects.requireNonNull(term).fitness;
    }

    public Handovers handovers() {
        return Objects.requireNonNull(term).handovers;
    }

    public Roster roster() {
        return Objects.requireNonNull(term).roster;
    }

    public Survey survey() {
        return fitness().survey();
    }

    public void tick() {
        editor.proceed();
        if (shelf.edition() == null || !shelf.state().placer().equals(self)) term = null;
        if (!succession.isActing()) return;
        if (term != null && loop.nanos() - actedNanos > PAUSE_NANOS) view.restartPatience();
        actedNanos = loop.nanos();
        view.tick();
        if (term == null) term = new Term();
        term.trouble.tick();
        term.gains.tick(shelf.state());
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
                    ClusterState state = shelf.state();
                    now.handovers.advance(state, draft);
                    now.reconciler.apply(state, draft);
                    now.migrations.advance(state, draft);
                    if (everything) {
                        now.handovers.stopFailures(state, draft);
                        now.roster.renewVersions(state, draft);
                        now.roster.openGainedStreams(state, draft);
                        now.regionalFeeds.reconcile(state, draft);
                        now.roster.admitNewSites(state, draft);
                        now.sizing.review(state, draft);
                        now.upkeep.advance(state, draft);
                        now.pauses.review(state, draft);
                        if (!now.trouble.isStorm()) now.sharing.advance(state, draft);
                    }
                    if (!draft.differsFrom(state)) return;
                    draft.mishaps.clear();
                    draft.mishaps.addAll(now.fitness.mishaps());
                },
                () -> {
                    if (everything && now.equals(term) && editor.isIdle()) now.reconciler.review(shelf.state());
                },
                _ -> {});
    }
}
