package dev.braid.replica.run;

import dev.braid.catalog.Baseline;
import dev.braid.operators.FrozenState;
import dev.braid.platform.Loop;
import dev.braid.replica.flow.Horizons;
import dev.braid.replica.store.Checkpoints;
import dev.braid.replica.store.WindowStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The states from which a run can start without a twin: empty, or for unbounded history its own checkpoints and the baselines. */
public final class RestartPoints {
    private static final int CHECKPOINT_EVERY_WINDOWS = 60;
    private static final int NEWEST_CHECKPOINTS = 2;

    /** Word that input is gone is checked again after this long, in case a disk has come back. */
    private static final long GONE_NANOS = 60_000_000_000L;

    private final Assignment assignment;
    private final Loop loop;
    private final Checkpoints checkpoints;

    private final WindowStore spool;
    private long attemptWindow;
    private long frozenRun;
    private long frozenWindow;
    private boolean encoding;
    private long goneWindow;
    private long goneNanos;

    public RestartPoints(Assignment assignment, String directory, WindowStore spool) {
        this.assignment = assignment;
        this.spool = spool;
        loop = assignment.context.loop();
        checkpoints = new Checkpoints(assignment.context.platform(), directory);
    }

    public Checkpoints checkpoints() {
        return checkpoints;
    }

    public List<Long> checkpointWindows() {
        return List.copyOf(checkpoints.windows());
    }

    /** The window of the newest state on disk, or 0. */
    public long checkpointWindow() {
        return checkpoints.windows().isEmpty() ? 0 : checkpoints.windows().last();
    }

    /** Where a run would start in order to be right at {@code target}, or 0 if none can. */
    public long startFor(long target) {
        if (ownCheckpointFor(target) instanceof Long window) return window;
        return emptyOriginFor(target) instanceof Origin origin ? origin.state().window() : 0;
    }

    @Nullable
    Origin originFor(long target) {
        while (ownCheckpointFor(target) instanceof Long window)
            if (checkpoints.read(window) instanceof byte[] state)
                return Origin.of(new Snapshot(window, List.of(state)));
        return emptyOriginFor(target);
    }

    /** Whether a run would begin by fetching tables. */
    public boolean fetchesTables(long target) {
        return !assignment.tableUses().isEmpty() && ownCheckpointFor(target) == null;
    }

    /** One from before the baselines is a longer way, and its input may be gone. */
    private @Nullable Long ownCheckpointFor(long target) {
        Long window = checkpoints.windows().floor(target);
        return window != null && window >= assignment.baselines.newestWindow() ? window : null;
    }

    private @Nullable Origin emptyOriginFor(long target) {
        return assignment.unbounded()
                ? assignment.baselines.originFor(target)
                : Origin.of(Snapshot.empty(assignment.replayStart(target)));
    }

    /** Whether all the input that {@code target} needs is still kept, as far as is known. */
    public boolean reaches(long target) {
        long start = startFor(target);
        return start > 0 && (start > goneWindow || loop.nanos() - goneNanos > GONE_NANOS);
    }

    /** The first window from {@code target} on that it may reach. */
    public long firstReachable(long target) {
        if (reaches(target)) return target;
        return assignment.unbounded()
                ? Math.max(target, assignment.baselines.firstRight())
                : goneWindow + 1 + assignment.stage.historyWindows();
    }

    public void inputGone(long window) {
        goneWindow = loop.nanos() - goneNanos > GONE_NANOS ? window : Math.max(goneWindow, window);
        goneNanos = loop.nanos();
    }

    /** Twins checkpoint at the same windows, so that a baseline needs no copying. A new replica does at once too, and every one as its version ends. */
    public void checkpointIfDue(StageRun live) {
        long next = live.next();
        boolean overdue = next > Math.max(checkpointWindow(), attemptWindow) + CHECKPOINT_EVERY_WINDOWS;
        if (next % CHECKPOINT_EVERY_WINDOWS == 0 || overdue || next == assignment.limit()) checkpoint(live);
    }

    /** The replay's input may have filled a site's disks, so that the next window can't come until a baseline has let that go. One that is only just late goes first. */
    public void checkpointAfterReplay(StageRun live) {
        if (assignment.liveEdge() - live.next() > Horizons.LONG_OVERDUE_WINDOWS) checkpoint(live);
    }

    private void checkpoint(StageRun live) {
        long next = live.next();
        if (!assignment.unbounded() || next <= attemptWindow || !live.right()) return;
        attemptWindow = next;
        // An increment follows the run's last checkpoint, so that one must have reached the disk.
        long previous =
                live.id == frozenRun && checkpoints.isWorthExtending(frozenWindow) ? frozenWindow : Checkpoints.NONE;
        frozenRun = 0;
        live.freeze(
                next,
                runner -> runner.checkpoint(previous != Checkpoints.NONE),
                (window, state) -> {
                    frozenRun = live.id;
                    frozenWindow = window;
                    write(window, state.isIncrement() ? previous : Checkpoints.NONE, state);
                },
                () -> {});
    }

    public void close() {
        checkpoints.close();
    }

    private void write(long window, long previous, FrozenState state) {
        if (encoding) return;
        encoding = true;
        assignment.encode(pause -> state.encode(0, 1, pause), () -> encoding = false, bytes -> {
            encoding = false;
            // The frames before a checkpoint can't be computed from it, so they must be on disk first.
            spool.sync(() -> checkpoints.write(new Checkpoints.Checkpoint(window, bytes), previous, this::thin));
        });
    }

    /** The next baseline must be no later than what the consoles still need. So those since the last stay, further apart the older they are. */
    private void thin() {
        List<Long> windows = checkpointWindows();
        long useful = assignment.baselines.newestWindow();
        var kept = new ArrayList<Long>();
        for (int i = 0; i < windows.size(); i++) {
            long window = windows.get(i);
            boolean isNewest = i >= windows.size() - NEWEST_CHECKPOINTS;
            if (isNewest
                    || (window >= useful
                            && (kept.isEmpty()
                                    || windows.get(i + 1) - kept.getLast() > windows.getLast() - windows.get(i + 1))))
                kept.add(window);
        }
        for (Baseline.Checkpoint named : assignment.dataflow().catalog().keptCheckpoints())
            if (named.partition().equals(assignment.partition)) kept.add(named.window());
        checkpoints.keepOnly(kept);
    }
}
