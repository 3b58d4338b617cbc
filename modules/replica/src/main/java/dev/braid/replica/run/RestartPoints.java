package dev.braid.replica.run;

import dev.braid.platform.Loop;
import dev.braid.replica.store.CheckpointFile;
import dev.braid.replica.store.WindowStore;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The states from which a run can start without a twin: empty, or for unbounded history the checkpoint on disk. */
public final class RestartPoints {
    private static final int CHECKPOINT_EVERY_WINDOWS = 60;

    /** Word that input is gone is checked again after this long, in case a disk has come back. */
    private static final long GONE_NANOS = 60_000_000_000L;

    private final Assignment assignment;
    private final Loop loop;
    private final CheckpointFile file;
    private final WindowStore spool;
    private long checkpointWindow;
    private long attemptWindow;
    private long goneWindow;
    private long goneNanos;

    public RestartPoints(Assignment assignment, String directory, WindowStore spool) {
        this.assignment = assignment;
        this.spool = spool;
        loop = assignment.context.loop();
        file = new CheckpointFile(assignment.context.platform(), directory);
        if (assignment.unbounded()) readCheckpoint();
        attemptWindow = Math.max(checkpointWindow, assignment.query().inputFromWindow());
    }

    /** The window of the state on disk, or 0. */
    public long checkpointWindow() {
        return checkpointWindow;
    }

    /** Where a run would start in order to be right at {@code target}. */
    public long startFor(long target) {
        return checkpointWindow > 0 && checkpointWindow <= target ? checkpointWindow : assignment.replayStart(target);
    }

    Snapshot originFor(long target) {
        Snapshot saved = startFor(target) == checkpointWindow ? readCheckpoint() : null;
        return saved != null && saved.window() <= target ? saved : Snapshot.empty(assignment.replayStart(target));
    }

    /** Whether all the input that {@code target} needs is still kept, as far as is known. */
    public boolean reaches(long target) {
        return startFor(target) > goneWindow || loop.nanos() - goneNanos > GONE_NANOS;
    }

    /** The first window from {@code target} on that a stage with bounded history can reach. */
    public long firstReachable(long target) {
        return reaches(target) || assignment.unbounded() ? target : goneWindow + 1 + assignment.stage.historyWindows();
    }

    public void inputGone(long window) {
        goneWindow = loop.nanos() - goneNanos > GONE_NANOS ? window : Math.max(goneWindow, window);
        goneNanos = loop.nanos();
    }

    public void checkpointIfDue(StageRun live) {
        if (!assignment.unbounded() || live.next() < attemptWindow + CHECKPOINT_EVERY_WINDOWS) return;
        attemptWindow = live.next();
        // The frames before a checkpoint can't be computed from it, so they must be on disk first.
        live.snapshot(snapshot -> spool.sync(() -> write(snapshot)));
    }

    public void close() {
        file.close();
    }

    private void write(Snapshot snapshot) {
        var checkpoint = new CheckpointFile.Checkpoint(snapshot.window(), Objects.requireNonNull(snapshot.bytes()));
        file.write(checkpoint, () -> checkpointWindow = snapshot.window());
    }

    private @Nullable Snapshot readCheckpoint() {
        CheckpointFile.Checkpoint checkpoint = file.read();
        checkpointWindow = checkpoint == null ? 0 : checkpoint.window();
        return checkpoint == null ? null : new Snapshot(checkpoint.window(), checkpoint.state());
    }
}
