package dev.braid.replica.stage;

import dev.braid.cluster.NodeId;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.replica.store.WindowStore;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives consumers the windows that the live run has passed or skipped: from the spool, from a twin, or by computing them again. */
final class Backlist {
    private static final Logger LOG = LoggerFactory.getLogger(Backlist.class);

    /** How long a window stays unmet before it is rebuilt. A twin usually supplies it sooner. */
    private static final long PATIENCE_NANOS = 600_000_000;

    private static final long IDLE_NANOS = 3_000_000_000L;

    /** How far a rebuild runs past the lowest want, so that its input is always on the way. */
    private static final int REACH_WINDOWS = 64;

    private static final int READ_WINDOWS = 16;

    private final Assignment assignment;
    private final Loop loop;
    private final Outlets outlets;
    private final Origins origins;
    private final WindowStore spool;
    private final Front front;
    private final Run.Listener listener;
    private final Metrics.Counter rebuilds;
    private @Nullable Run rebuild;
    private @Nullable Loan loan;
    private long usefulNanos;
    private long unmet = Outlets.NONE;
    private long unmetSinceNanos;
    private boolean reading;

    Backlist(Assignment assignment, Origins origins, WindowStore spool, Front front, Run.Listener listener) {
        this.assignment = assignment;
        this.origins = origins;
        this.spool = spool;
        this.front = front;
        this.listener = listener;
        loop = assignment.around.loop();
        outlets = assignment.outlets;
        rebuilds = assignment
                .around
                .platform()
                .metrics()
                .counter("braid_replica_rebuilds_total", "Times that a replica computed old windows again");
    }

    @Nullable
    Run rebuild() {
        return rebuild;
    }

    /** Reads wanted windows from the spool, one batch at a time. */
    void serveSpooled() {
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
        Run live = front.live();
        long end = Math.min(live == null ? 0 : live.gives(), assignment.limit());
        long window = outlets.firstWanted(from);
        while (window < end && spool.has(window)) window = outlets.firstWanted(window + 1);
        return window < end ? window : Outlets.NONE;
    }

    /** The lowest wanted window that a twin could help with: one that is lacking, or on which the live run is stuck. */
    long firstOwed() {
        long lacking = firstLacking(0);
        Run live = front.live();
        if (lacking != Outlets.NONE || live == null || !live.stalled()) return lacking;
        long wanted = outlets.firstWanted(live.gives());
        return wanted < assignment.limit() && !spool.has(wanted) ? wanted : Outlets.NONE;
    }

    boolean idle() {
        return rebuild == null && loan == null && firstLacking(0) == Outlets.NONE;
    }

    /** Called often while the replica is not on time, or this is not idle. The twins were asked about {@link #firstOwed}. */
    void review(Twins twins) {
        long now = loop.nanos();
        long owed = firstOwed();
        if (owed != unmet) unmetSinceNanos = now;
        unmet = owed;
        boolean patient = now - unmetSinceNanos < PATIENCE_NANOS;
        if (front.live() == null) drop();
        NodeId holder = twins.holder();
        if (loan != null && (!loan.brings(owed) || holder == null)) endLoan();
        if (loan == null && holder != null && owed != Outlets.NONE && !patient)
            loan = new Loan(assignment, holder, owed, Math.max(owed + 1, endFor(owed)), listener);
        long lacking = firstLacking(0);
        if (rebuild != null) {
            rebuild.upkeep();
            long ahead = firstLacking(rebuild.gives());
            if (ahead != Outlets.NONE && origins.startFor(ahead) <= rebuild.next() + REACH_WINDOWS) {
                usefulNanos = now;
                rebuild.stopBefore(endFor(ahead));
                return;
            }
            if (now - usefulNanos > IDLE_NANOS) drop();
        }
        if (lacking == Outlets.NONE) return;
        if (!origins.reaches(lacking)) {
            for (long lost = lacking; lost != Outlets.NONE && !origins.reaches(lost); lost = firstLacking(lost + 1))
                outlets.gone(lost);
            return;
        }
        if (patient || loan != null || !twins.settled() || front.backTo(lacking, twins)) return;
        drop();
        rebuilds.add(1);
        LOG.info("{} computes again from window {}, which no replica has supplied", assignment, lacking);
        usefulNanos = now;
        rebuild = Run.toward(lacking, assignment, origins, Pace.SPARE, listener);
        rebuild.stopBefore(endFor(lacking));
    }

    void drop() {
        if (rebuild != null) rebuild.close();
        rebuild = null;
        endLoan();
    }

    private void endLoan() {
        if (loan != null) loan.close();
        loan = null;
    }

    private long endFor(long wanted) {
        return Math.min(
                wanted + REACH_WINDOWS, Objects.requireNonNull(front.live()).gives());
    }
}
