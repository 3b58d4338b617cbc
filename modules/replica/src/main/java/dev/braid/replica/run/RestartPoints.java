package dev.braid.replica.run;

import dev.braid.platform.AtomicFile;
import dev.braid.platform.Loop;
import dev.braid.replica.store.WindowStore;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The states from which a run can start without a twin: empty, or for unbounded history the checkpoint on disk. */
public final class RestartPoints {
    private static final int VERSION = 1;
    private static final int CHECKPOINT_EVERY_WINDOWS = 60;

    /** Word that input is gone is checked again after this long, in case a disk has come back. */
    private static final long GONE_NANOS = 60_000_000_000L;

    private final Assignment assignment;
    private final Loop loop;
    private final AtomicFile file;
    private final WindowStore spool;
    private final Consumer<String> failed;
    private long checkpointWindow;
    private long attemptWindow;
    private long goneWindow;
    private long goneNanos;

    public RestartPoints(Assignment assignment, String directory, WindowStore spool, Consumer<String> failed) {
        this.failed = failed;
        this.assignment = assignment;
        this.spool = spool;
        loop = assignment.context.loop();
        file = new AtomicFile(assignment.context.platform().disk(), directory + "/checkpoint");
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

    private void write(Snapshot snapshot) {
        byte[] record = new WireWriter()
                .u8(VERSION)
                .varint(snapshot.window())
                .raw(Objects.requireNonNull(snapshot.bytes()))
                .toBytes();
        if (record.length > AtomicFile.MAX_BYTES) {
            failed.accept("its state takes over " + (AtomicFile.MAX_BYTES >> 20)
                    + " MiB on disk. Keep fewer keys in LATEST.");
            return;
        }
        file.write(record, durable -> {
            if (durable) checkpointWindow = snapshot.window();
        });
    }

    private @Nullable Snapshot readCheckpoint() {
        byte[] record = file.read();
        checkpointWindow = 0;
        if (record == null) return null;
        var in = new WireReader(record);
        if (in.u8() != VERSION) return null;
        checkpointWindow = in.varint();
        return new Snapshot(checkpointWindow, in.raw(in.remaining()));
    }
}
