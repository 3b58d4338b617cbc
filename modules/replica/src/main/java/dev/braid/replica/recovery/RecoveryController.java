package dev.braid.replica.recovery;

import dev.braid.catalog.Query;
import dev.braid.catalog.SharedJob;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.replica.flow.Horizons;
import dev.braid.replica.output.Outlets;
import dev.braid.replica.run.Assignment;
import dev.braid.replica.run.Pace;
import dev.braid.replica.run.RestartPoints;
import dev.braid.replica.run.Snapshot;
import dev.braid.replica.run.StageRun;
import dev.braid.replica.store.WindowStore;
import dev.braid.wire.Windows;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a replica's live run where it is of use. Unmet wants say what consumers still need, and twins say where the
 * others are. A run that is behind goes on, starts afresh further ahead or takes a twin's snapshot, whichever moves the
 * fewest bytes. If the link has no room for those bytes, it starts over at the present and lets its history fill.
 */
public final class RecoveryController {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryController.class);

    private static final int SLACK_WINDOWS = CatchUpPolicy.SLACK_WINDOWS;

    /** Wants this close to the highest belong to live consumers, since none looks further ahead than this. */
    private static final int FRONT_WINDOWS = 200;

    /** What fetching its tables afresh is taken to cost, in windows of input. */
    private static final int SEED_WINDOWS = 120;

    /** So short a backlog is not worth a whole history without a twin, and comes as live traffic if it must. */
    private static final int LIVE_LAG_WINDOWS = 2 * SLACK_WINDOWS;

    /** A node that hears of an epoch later than this has been away, and others may have given its windows. */
    private static final int HELD_UP_WINDOWS = 15;

    private static final long OVERDUE_MILLIS = 1200;
    private static final long SNAPSHOT_BAR_NANOS = 15_000_000_000L;

    /** How long a restarted replica may leave the work to its twin. A twin that is stuck for a reason of its own needs help. */
    private static final long PATIENCE_NANOS = 30_000_000_000L;

    private static final double FULL_LOAD = 0.9;

    private final Assignment assignment;
    private final Loop loop;
    private final Outlets outlets;
    private final RestartPoints restartPoints;
    private final WindowStore spool;
    private final StageRun.Listener listener;
    private final CatchUpPolicy policy;
    private final CatchUpProgress progress;
    private final Metrics.Counter replays;
    private final Metrics.Counter snapshots;
    private final long startedNanos;
    private @Nullable StageRun live;
    private @Nullable StateCopy fetch;
    private long snapshotsFromNanos;
    private long reached;
    private long heldUpUntil;
    private boolean startedOver;

    public RecoveryController(
            Assignment assignment, RestartPoints restartPoints, WindowStore spool, StageRun.Listener listener) {
        this.assignment = assignment;
        this.restartPoints = restartPoints;
        this.spool = spool;
        this.listener = listener;
        loop = assignment.context.loop();
        outlets = assignment.outlets;
        policy = new CatchUpPolicy(assignment.context, assignment::liveEdge);
        snapshotsFromNanos = startedNanos = loop.nanos();
        progress = new CatchUpProgress(assignment.stage.historyWindows());
        Metrics metrics = assignment.context.platform().metrics();
        String help = "Times that a replica started or jumped ahead";
        replays = metrics.counter("braid_replica_starts_total", help, "from", "replay");
        snapshots = metrics.counter("braid_replica_starts_total", help, "from", "snapshot");
    }

    /** Null before the first start and while a snapshot is being fetched. */
    @Nullable
    public StageRun live() {
        return live;
    }

    /** Whether its output is right, and neither the clock nor a consumer says that it should be further. */
    public boolean onTime() {
        return live != null
                && live.right()
                && (live.next() >= assignment.limit() || !(behind(live) || progress.eases()));
    }

    /** A query that is only just beginning has no history to ask anybody about. */
    public void startIfNew() {
        long first = Horizons.firstNeeded(assignment.query(), assignment.partition.stage());
        if (live == null && assignment.liveEdge() <= first + SLACK_WINDOWS && spool.end() == 0)
            replayTo(first, isPreparing() ? Pace.PROBING : Pace.LIVE);
    }

    /** Consoles wait for an epoch that has begun in the past, and its twins are no further. */
    public void startIfHeldUp() {
        long behind = assignment.liveEdge() - assignment.query().firstWindow();
        if (behind <= 0 || behind > HELD_UP_WINDOWS) return;
        if (live != null) live.pace(Pace.URGENT_CATCH_UP);
        else replayTo(Horizons.firstNeeded(assignment.query(), assignment.partition.stage()), Pace.URGENT_CATCH_UP);
        heldUpUntil = assignment.query().firstWindow() + HELD_UP_WINDOWS;
    }

    /** For an epoch that may be about to begin in the past. */
    public void prepare() {
        replayTo(Horizons.firstNeeded(assignment.query(), assignment.partition.stage()), Pace.URGENT_CATCH_UP);
    }

    /** The policy would wait for wants and for its twins' answers, and one of those may be at the lost site. */
    private boolean isHeldUp(StageRun run) {
        if (run.settled() || assignment.liveEdge() > heldUpUntil) heldUpUntil = 0;
        return heldUpUntil > 0;
    }

    /** Follows the catalog. */
    public void connect() {
        if (live != null) live.connect();
        if (fetch != null) fetch.prefetch.connect();
    }

    public void woken() {
        policy.woken();
    }

    /** Called often while the replica is not on time. */
    public void steer(TwinStatus twins) {
        progress.observe(live == null ? 0 : live.next(), lag(twins), loop.nanos());
        if (fetch != null) {
            if (fetch.persist(twins)) return;
            endFetch();
        }
        long wanted = frontWant(live == null ? 0 : live.gives());
        policy.observe(wanted, outlets.needed(wanted));
        StageRun before = live;
        if (before == null) {
            if (leavesToTwin(twins)) return;
            long target = twins.next() > 0 ? twins.next() : wanted;
            // A twin that lacks input gives no more windows for now, and the placer wants one to compare.
            if (twins.next() > 0 && target < assignment.liveEdge() - SLACK_WINDOWS) target--;
            if (target == Outlets.NONE) target = Math.max(reached, spool.end());
            if (target == 0 && isUnreadJob()) target = assignment.liveEdge();
            // Nobody reads a new slice yet, so it can wait for every donor's answer, for slices that lack their own
            // input, and for its next try at a snapshot. A replay would have the trios divide a whole history.
            boolean awaitsDonors = twins.donors().isEmpty()
                    ? !twins.settled() || twins.slicesWillGive()
                    : twins.slicesWillGive() && loop.nanos() - snapshotsFromNanos < 0;
            boolean mayWait = awaitsDonors && !assignment.dataflow().isServed(assignment.partition);
            if (target > 0 && policy.decided(twins) && !(mayWait && twins.next() > 0))
                moveTo(Math.max(target, restartPoints.checkpointWindow()), Long.MAX_VALUE, 0, twins);
            return;
        }
        if (isHeldUp(before)) return;
        before.follow(twins.next());
        long target = wanted == Outlets.NONE ? twins.next() : wanted;
        // A replay that starts slowly would be begun again and again for a gain of a few windows.
        long replayHandicap = before.right() ? 0 : before.gives() - restartPoints.startFor(before.gives());
        if (policy.decided(twins)) moveTo(target, target - before.fetchesFrom() - SLACK_WINDOWS, replayHandicap, twins);
        if (!before.equals(live)) return;
        if (isPreparing()) {
            before.pace(before.next() < assignment.liveEdge() - SLACK_WINDOWS ? Pace.BACKGROUND_CATCH_UP : Pace.LIVE);
            return;
        }
        Pace pace = assignment.joins()
                ? policy.joinersPace(before.next(), before.gives(), twins, progress.eases())
                : policy.pace(before.next(), before.gives(), twins, progress.eases());
        boolean tooSlow = pace.background() && progress.isSlowerThanStartingOver();
        if ((tooSlow || isFillingHistory()) && lag(twins) <= LIVE_LAG_WINDOWS) before.pace(Pace.LIVE);
        else if (tooSlow && mayStartOver(before)) startOver(twins);
        else before.pace(pace);
    }

    /** Whether its version's first window is some way off. Consumers already ask for that, but nobody waits for the replay yet. */
    private boolean isPreparing() {
        return assignment.query().firstWindow() > assignment.liveEdge() + 1;
    }

    /** Earlier windows won't come from the live run. One that fills its history leaves those at the front to its twin. */
    long owesBefore(StageRun run) {
        return isFillingHistory() ? run.next() - SLACK_WINDOWS : run.gives();
    }

    /** For how many windows to come the live run will only fill its history, after it has started over. */
    public long windowsToFill() {
        return live != null && isFillingHistory() ? Math.max(0, live.gives() - assignment.liveEdge()) : 0;
    }

    private boolean isFillingHistory() {
        return startedOver && live != null && !live.right();
    }

    /** A lagged input's first frame comes at once, and late in a second it would run into the next second's frames. */
    private boolean mayStartOver(StageRun run) {
        return Math.floorMod(loop.wallMillis(), Windows.LENGTH_MILLIS) < Windows.LENGTH_MILLIS / 3
                && assignment.hasShortHistory()
                && assignment.tables.isEmpty()
                && !run.working()
                && assignment.limit() == Query.OPEN;
    }

    /** Live input is all that this takes, so it fits any link that had room for the replica when it was on time. */
    private void startOver(TwinStatus twins) {
        LOG.info("{} gains too slowly on its twin, and drops its backlog", assignment);
        // The twin's answer may be a window old, and a window that has ended would come on top of the next.
        long present = Math.clamp(assignment.liveEdge(), twins.servingNext(), twins.servingNext() + 1);
        replayTo(present + assignment.stage.historyWindows(), Pace.LIVE);
        startedOver = true;
    }

    /** Moves a run that is still building its history back, if live consumers turn out to need an earlier window. */
    boolean backTo(long window, TwinStatus twins) {
        if (live == null || live.right() || frontWant(window) != window) return false;
        if (assignment.unbounded() || !restartPoints.reaches(window)) return false;
        replayTo(window, policy.pace(restartPoints.startFor(window), window, twins, false));
        return true;
    }

    public void close() {
        drop();
        endFetch();
    }

    private void partFetched() {
        StateCopy copy = fetch;
        if (copy == null || !(copy.snapshot() instanceof Snapshot snapshot)) return;
        fetch = null;
        barSnapshots();
        snapshots.add(1);
        LOG.info("{} goes on from a snapshot of window {}", assignment, snapshot.window());
        live = StageRun.from(snapshot, copy.prefetch, assignment, listener);
        live.onceLoaded(copy.loan::close);
    }

    /** Ends the live run. The next call of {@link #steer} starts another. */
    public void drop() {
        if (live == null) return;
        reached = isFillingHistory() ? live.next() : live.gives();
        startedOver = false;
        heldUpUntil = 0;
        live.close();
        live = null;
    }

    /**
     * Whether a restarted replica had better wait for its twin's snapshot. A twin gives none while it lacks input, but a replay
     * would end at the same gap, and would meanwhile slow the trios that are trying to close it. Nor can a full node, with a
     * restarted replica or a new one, help a twin that is late.
     */
    private boolean leavesToTwin(TwinStatus twins) {
        if (twins.servingNext() == 0 || loop.nanos() - startedNanos > PATIENCE_NANOS) return false;
        if (assignment.unbounded() || assignment.stage.historyWindows() <= 2 * SLACK_WINDOWS) return false;
        boolean late = twins.servingNext() < assignment.liveEdge() - SLACK_WINDOWS;
        if (late && loop.load() > FULL_LOAD && assignment.dataflow().isServed(assignment.partition)) return true;
        return twins.twinWillGive()
                && twins.donors().isEmpty()
                && assignment.dataflow().servesHere(assignment.partition);
    }

    /** Nobody reads a new shared job until it is on time, so no consumer will say where it should start. */
    private boolean isUnreadJob() {
        return assignment.dataflow().catalog().findJob(assignment.partition.query()) instanceof SharedJob job
                && job.served().isEmpty();
    }

    private void endFetch() {
        if (fetch != null) fetch.close();
        fetch = null;
        barSnapshots();
    }

    /** A slow fetch ends behind the front. Another at once would end there too, for ever. */
    private void barSnapshots() {
        snapshotsFromNanos = loop.nanos() + SNAPSHOT_BAR_NANOS;
    }

    /** By how many windows a twin that is near the present leads. */
    private long lag(TwinStatus twins) {
        boolean present = twins.servingNext() > assignment.liveEdge() - 2 * SLACK_WINDOWS;
        return live != null && present ? twins.servingNext() - live.next() : 0;
    }

    private boolean behind(StageRun run) {
        long wanted = outlets.firstWanted(run.next());
        return loop.wallMillis() > assignment.query().plan().dueMillis(run.next()) + OVERDUE_MILLIS
                || (wanted != Outlets.NONE && wanted >= run.next() + SLACK_WINDOWS && run.stalled());
    }

    /** The lowest window from {@code from} on that a live consumer waits for. */
    private long frontWant(long from) {
        return outlets.firstWanted(Math.max(from, outlets.lastWanted() - FRONT_WINDOWS));
    }

    /** Takes the cheaper way to the target, if that costs no more than {@code budget} windows of input. */
    private void moveTo(long wish, long budget, long replayHandicap, TwinStatus twins) {
        long first = Horizons.firstNeeded(assignment.query(), assignment.partition.stage());
        long target = restartPoints.firstReachable(Math.max(first, Math.min(wish, assignment.limit())));
        if (live != null && target <= live.next()) return;
        long replayCost = restartPoints.reaches(target)
                ? target - restartPoints.startFor(target) + (restartPoints.fetchesTables(target) ? SEED_WINDOWS : 0)
                : Long.MAX_VALUE;
        List<TwinStatus.Donor> donors = loop.nanos() - snapshotsFromNanos >= 0 && !assignment.lacksRoomForSnapshots()
                ? twins.donors()
                : List.of();
        // Waiting for the twin's next window and then fetching takes about as long as replaying a few.
        long snapshotCost = donors.stream()
                .mapToLong(donor -> SLACK_WINDOWS + donor.cost() + Math.max(0, target - donor.next()))
                .max()
                .orElse(Long.MAX_VALUE);
        // The trios would have to divide every frame that a new slice replays, and their load is what caused the split.
        boolean sparesTrios = replayCost > 2 * SLACK_WINDOWS
                && donors.stream().anyMatch(donor -> !donor.partition().equals(assignment.partition));
        if ((snapshotCost < replayCost || sparesTrios) && snapshotCost <= budget) {
            drop();
            LOG.info(
                    "{} fetches a snapshot from {}",
                    assignment,
                    donors.stream().map(TwinStatus.Donor::node).toList());
            fetch = new StateCopy(assignment, donors, this::partFetched, listener::disputed);
        } else if (replayCost != Long.MAX_VALUE
                && replayCost <= budget - replayHandicap
                && (live == null || !live.seeding())) {
            progress.jumped(restartPoints.startFor(target));
            replayTo(
                    target,
                    isPreparing() ? Pace.PROBING : policy.pace(restartPoints.startFor(target), target, twins, false));
        }
    }

    private void replayTo(long target, Pace pace) {
        drop();
        replays.add(1);
        live = StageRun.toward(target, assignment, restartPoints, pace, listener);
        if (live != null)
            LOG.info(
                    "{} starts at window {}, with {} windows to replay first",
                    assignment,
                    target,
                    target - live.next());
    }
}
