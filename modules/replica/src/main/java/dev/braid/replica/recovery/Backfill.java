package dev.braid.replica.recovery;

import dev.braid.cluster.NodeId;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.replica.output.Frame;
import dev.braid.replica.output.Outlets;
import dev.braid.replica.run.Assignment;
import dev.braid.replica.run.Pace;
import dev.braid.replica.run.RestartPoints;
import dev.braid.replica.run.StageRun;
import dev.braid.replica.store.WindowStore;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives consumers the windows that the live run has passed or skipped: from the spool, from a twin, or by computing them again. */
public final class Backfill {
    private static final Logger LOG = LoggerFactory.getLogger(Backfill.class);

    /** How long a window stays unmet before it is rebuilt. A twin usually supplies it sooner. */
    private static final long PATIENCE_NANOS = 600_000_000;

    private static final long IDLE_NANOS = 3_000_000_000L;

    /** How far a rebuild runs past the lowest want, so that its input is always on the way. */
    private static final int REACH_WINDOWS = 64;

    private static final int READ_WINDOWS = 16;

    private final Assignment assignment;
    private final Loop loop;
    private final Outlets outlets;
    private final RestartPoints restartPoints;
    private final WindowStore spool;
    private final RecoveryController recovery;
    private final StageRun.Listener listener;
    private final Metrics.Counter rebuilds;
    private @Nullable StageRun rebuild;
    private @Nullable PeerFrameFetch peerFetch;
    private long usefulNanos;
    private long unmet = Outlets.NONE;
    private long unmetSinceNanos;
    private boolean reading;

    public Backfill(
            Assignment assignment,
            RestartPoints restartPoints,
            WindowStore spool,
            RecoveryController recovery,
            StageRun.Listener listener) {
        this.assignment = assignment;
        this.restartPoints = restartPoints;
        this.spool = spool;
        this.recovery = recovery;
        this.listener = listener;
        loop = assignment.context.loop();
        outlets = assignment.outlets;
        rebuilds = assignment
                .context
                .platform()
                .metrics()
                .counter("braid_replica_rebuilds_total", "Times that a replica computed old windows again");
    }

    @Nullable
    public StageRun rebuild() {
        return rebuild;
    }

    /** Reads wanted windows from the spool, one batch at a time. */
    public void serveSpooled() {
        if (reading) return;
        long from = outlets.firstWanted(0);
        while (from != Outlets.NONE && !spool.has(from)) from = outlets.firstWanted(from + 1);
        if (from == Outlets.NONE) return;
        int count = 1;
        while (count < READ_WINDOWS && outlets.firstWanted(from + count) == from + count) count++;
        long first = from;
        reading = true;
        spool.read(first, count, frames -> {
            for (int i = 0; i < frames.size(); i++) outlets.publish(Frame.whole(first + i, frames.get(i)));
            reading = false;
            serveSpooled();
        });
    }

    /** The lowest wanted window that neither the spool nor the live run will give. */
    long firstLacking(long from) {
        StageRun live = recovery.live();
        long end = Math.min(live == null ? 0 : recovery.owesBefore(live), assignment.limit());
        long window = outlets.firstWanted(from);
        while (window < end && spool.has(window)) window = outlets.firstWanted(window + 1);
        return window < end ? window : Outlets.NONE;
    }

    /** The lowest wanted window that a twin could help with: one that is lacking, or on which the live run is stuck. */
    public long firstOwed() {
        long lacking = firstLacking(0);
        StageRun live = recovery.live();
        if (lacking != Outlets.NONE || live == null || !live.stalled()) return lacking;
        long wanted = outlets.firstWanted(live.gives());
        return wanted < assignment.limit() && !spool.has(wanted) ? wanted : Outlets.NONE;
    }

    public boolean idle() {
        return rebuild == null && peerFetch == null && firstLacking(0) == Outlets.NONE;
    }

    /** Called often while the replica is not on time, or this is not idle. The twins were asked about {@link #firstOwed}. */
    public void review(TwinStatus twins) {
        long now = loop.nanos();
        long owed = firstOwed();
        if (owed != unmet) unmetSinceNanos = now;
        unmet = owed;
        boolean patient = now - unmetSinceNanos < PATIENCE_NANOS;
        if (recovery.live() == null) drop();
        NodeId holder = twins.holder();
        if (peerFetch != null && (!peerFetch.brings(owed) || holder == null)) endPeerFetch();
        if (peerFetch == null && holder != null && owed != Outlets.NONE && !patient)
            peerFetch = new PeerFrameFetch(assignment, holder, owed, Math.max(owed + 1, endFor(owed)), listener);
        long lacking = firstLacking(0);
        if (rebuild != null) {
            rebuild.upkeep();
            long ahead = firstLacking(rebuild.gives());
            if (ahead != Outlets.NONE && restartPoints.startFor(ahead) <= rebuild.next() + REACH_WINDOWS) {
                usefulNanos = now;
                rebuild.stopBefore(endFor(ahead));
                return;
            }
            if (now - usefulNanos > IDLE_NANOS) drop();
        }
        if (lacking == Outlets.NONE) return;
        if (!restartPoints.reaches(lacking)) {
            for (long lost = lacking;
                    lost != Outlets.NONE && !restartPoints.reaches(lost);
                    lost = firstLacking(lost + 1)) outlets.gone(lost);
            return;
        }
        if (patient || peerFetch != null || !twins.settled() || recovery.backTo(lacking, twins)) return;
        drop();
        rebuilds.add(1);
        LOG.info("{} computes again from window {}, which no replica has supplied", assignment, lacking);
        usefulNanos = now;
        rebuild = StageRun.toward(lacking, assignment, restartPoints, Pace.BACKGROUND_CATCH_UP, listener);
        if (rebuild != null) rebuild.stopBefore(endFor(lacking));
    }

    /** In place of {@link #review}, for a stand-in that has no run, and passes on all of a twin's frames. */
    public void relay(NodeId twin) {
        long lacking = outlets.firstWanted(0);
        while (lacking != Outlets.NONE && spool.has(lacking)) lacking = outlets.firstWanted(lacking + 1);
        if (lacking == Outlets.NONE) return;
        long end = Math.min(outlets.lastWanted() + 1, lacking + READ_WINDOWS);
        if (peerFetch != null && peerFetch.brings(lacking)) peerFetch.extendTo(end);
        else {
            endPeerFetch();
            peerFetch = new PeerFrameFetch(assignment, twin, lacking, end, listener);
        }
    }

    public void drop() {
        if (rebuild != null) rebuild.close();
        rebuild = null;
        endPeerFetch();
    }

    private void endPeerFetch() {
        if (peerFetch != null) peerFetch.close();
        peerFetch = null;
    }

    private long endFor(long wanted) {
        return Math.min(wanted + REACH_WINDOWS, recovery.owesBefore(Objects.requireNonNull(recovery.live())));
    }
}
