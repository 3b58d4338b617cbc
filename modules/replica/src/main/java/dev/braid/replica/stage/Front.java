package dev.braid.replica.stage;

import dev.braid.cluster.NodeId;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.replica.flow.Horizons;
import dev.braid.replica.store.WindowStore;
import dev.braid.replica.talk.Message;
import dev.braid.wire.Windows;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a replica's live run where it is of use. Unmet wants say what consumers still need, and twins say where the
 * others are. A run that is behind goes on, starts afresh further ahead or takes a twin's snapshot, whichever moves the
 * fewest bytes.
 */
final class Front {
    private static final Logger LOG = LoggerFactory.getLogger(Front.class);

    private static final int SLACK_WINDOWS = Urgency.SLACK_WINDOWS;

    /** Wants this close to the highest belong to live consumers, since none looks further ahead than this. */
    private static final int FRONT_WINDOWS = 200;

    /** What fetching its tables afresh is taken to cost, in windows of input. */
    private static final int SEED_WINDOWS = 120;

    private static final long OVERDUE_MILLIS = 1200;
    private static final long SNAPSHOT_BAR_NANOS = 15_000_000_000L;

    private final Assignment assignment;
    private final Loop loop;
    private final Outlets outlets;
    private final Origins origins;
    private final WindowStore spool;
    private final Run.Listener listener;
    private final Urgency urgency;
    private final Headway headway = new Headway();
    private final Metrics.Counter replays;
    private final Metrics.Counter snapshots;
    private @Nullable Run live;
    private @Nullable SnapshotFetch fetch;
    private long snapshotsFromNanos;
    private long reached;

    Front(Assignment assignment, Origins origins, WindowStore spool, Run.Listener listener) {
        this.assignment = assignment;
        this.origins = origins;
        this.spool = spool;
        this.listener = listener;
        loop = assignment.around.loop();
        outlets = assignment.outlets;
        urgency = new Urgency(assignment.around);
        snapshotsFromNanos = loop.nanos();
        Metrics metrics = assignment.around.platform().metrics();
        String help = "Times that a replica started or jumped ahead";
        replays = metrics.counter("braid_replica_starts_total", help, "from", "replay");
        snapshots = metrics.counter("braid_replica_starts_total", help, "from", "snapshot");
    }

    /** Null before the first start and while a snapshot is being fetched. */
    @Nullable
    Run live() {
        return live;
    }

    /** Whether its output is right, and neither the clock nor a consumer says that it should be further. */
    boolean onTime() {
        return live != null
                && live.right()
                && (live.next() >= assignment.limit() || !(behind(live) || headway.eases()));
    }

    /** A query that is only just beginning has no history to ask anybody about. */
    void startIfNew() {
        long first = Horizons.firstNeeded(assignment.query(), assignment.partition.stage());
        if (assignment.around.liveEdge() <= first + SLACK_WINDOWS && spool.end() == 0) replayTo(first, Pace.STEADY);
    }

    void woken() {
        urgency.woken();
    }

    /** Called often while the replica is not on time. */
    void steer(Twins twins) {
        headway.observe(lag(twins), loop.nanos());
        if (fetch != null) {
            if (twins.answering().contains(fetch.donor) ? fetch.persist() : !twins.settled()) return;
            endFetch();
        }
        long wanted = frontWant(live == null ? 0 : live.gives());
        urgency.observe(wanted, outlets.needed(wanted));
        Run before = live;
        if (before == null) {
            long target = twins.next() > 0 ? twins.next() : wanted;
            if (target == Outlets.NONE) target = Math.max(reached, spool.end());
            if (target > 0 && urgency.decided(twins))
                moveTo(Math.max(target, origins.checkpointWindow()), Long.MAX_VALUE, twins);
            return;
        }
        long target = wanted == Outlets.NONE ? twins.next() : wanted;
        // A replay that starts slowly would be begun again and again for a gain of a few windows.
        long slack = SLACK_WINDOWS + (before.right() ? 0 : before.gives() - origins.startFor(before.gives()));
        if (urgency.decided(twins)) moveTo(target, target - before.next() - slack, twins);
        if (before.equals(live))
            before.pace(headway.adjust(urgency.pace(before.next(), before.gives(), twins, headway.eases())));
    }

    /** Moves a run that is still building its history back, if live consumers turn out to need an earlier window. */
    boolean backTo(long window, Twins twins) {
        if (live == null || live.right() || frontWant(window) != window) return false;
        if (assignment.unbounded() || !origins.reaches(window)) return false;
        replayTo(window, urgency.pace(origins.startFor(window), window, twins, false));
        return true;
    }

    void receive(NodeId from, Message.Piece piece) {
        Snapshot snapshot = fetch == null ? null : fetch.receive(from, piece);
        if (snapshot == null) return;
        endFetch();
        snapshots.add(1);
        LOG.info("{} goes on from its twin's snapshot of window {}", assignment, snapshot.window());
        live = new Run(assignment, snapshot, snapshot.window(), headway.adjust(Pace.SPARE), listener);
    }

    /** Ends the live run. The next call of {@link #steer} starts another. */
    void drop() {
        if (live == null) return;
        reached = live.gives();
        live.close();
        live = null;
    }

    /** A slow fetch ends behind the front. Another at once would end there too, for ever. */
    private void endFetch() {
        if (fetch != null && fetch.hurried()) headway.starve();
        fetch = null;
        snapshotsFromNanos = loop.nanos() + SNAPSHOT_BAR_NANOS;
    }

    /** By how many windows a twin that is near the present leads. */
    private long lag(Twins twins) {
        boolean present = twins.servingNext() > assignment.around.liveEdge() - 2 * SLACK_WINDOWS;
        return live != null && present ? twins.servingNext() - live.next() : 0;
    }

    private boolean behind(Run run) {
        long wanted = outlets.firstWanted(run.next());
        return loop.wallMillis() > Windows.endMillis(run.next()) + OVERDUE_MILLIS
                || (wanted != Outlets.NONE && wanted >= run.next() + SLACK_WINDOWS && run.stalled());
    }

    /** The lowest window from {@code from} on that a live consumer waits for. */
    private long frontWant(long from) {
        return outlets.firstWanted(Math.max(from, outlets.lastWanted() - FRONT_WINDOWS));
    }

    /** Takes the cheaper way to the target, if that costs no more than {@code budget} windows of input. */
    private void moveTo(long wish, long budget, Twins twins) {
        long first = Horizons.firstNeeded(assignment.query(), assignment.partition.stage());
        long target = origins.firstReachable(Math.max(first, Math.min(wish, assignment.limit())));
        if (live != null && target <= live.next()) return;
        long replayCost = origins.reaches(target)
                ? target - origins.startFor(target) + (assignment.tables.isEmpty() ? 0 : SEED_WINDOWS)
                : Long.MAX_VALUE;
        Twins.Donor donor = loop.nanos() - snapshotsFromNanos >= 0 ? twins.donor() : null;
        // Waiting for the twin's next window and then fetching takes about as long as replaying a few.
        long snapshotCost =
                donor == null ? Long.MAX_VALUE : SLACK_WINDOWS + donor.cost() + Math.max(0, target - donor.next());
        if (donor != null && snapshotCost < replayCost && snapshotCost <= budget) {
            drop();
            LOG.info("{} fetches a snapshot from {}", assignment, donor.node());
            fetch = new SnapshotFetch(assignment, donor.node());
        } else if (replayCost != Long.MAX_VALUE && replayCost <= budget && (live == null || !live.seeding())) {
            if (live != null) headway.jump();
            replayTo(target, headway.adjust(urgency.pace(origins.startFor(target), target, twins, false)));
        }
    }

    private void replayTo(long target, Pace pace) {
        drop();
        replays.add(1);
        live = Run.toward(target, assignment, origins, pace, listener);
        LOG.info("{} starts at window {}, with {} windows to replay first", assignment, target, target - live.next());
    }
}
