package dev.braid.node.shell;

import dev.braid.replica.CrashNote;
import dev.braid.replica.Replicas;
import dev.braid.replica.SuspectFunction;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Leaves a {@link CrashNote} if a query ends the process. Any thread may call it. */
public final class LastWords {
    private static final Logger LOG = LoggerFactory.getLogger(LastWords.class);

    /** Enough whole regions of the heap that the note can be written when all the others are full. */
    private static final int RESERVE_SHARE = 128;

    private final Path data;
    private final Path file;
    private volatile @Nullable CallMarks marks;
    private volatile @Nullable Replicas replicas;

    @SuppressWarnings("UnusedVariable") // It only holds memory.
    private volatile byte @Nullable [] reserve =
            new byte[(int) Math.min(16 << 20, Runtime.getRuntime().maxMemory() / RESERVE_SHARE)];

    public LastWords(Path data) {
        this.data = data;
        file = data.resolve(CrashNote.FILE);
    }

    /** Call once the data directory is this process's, and before any replica starts. */
    public void readLastDeath() {
        var left = new CallMarks(data);
        Path suspects = data.resolve(SuspectFunction.FILE);
        try {
            if (left.suspects().isEmpty()) Files.deleteIfExists(suspects);
            else Files.write(suspects, SuspectFunction.encode(left.suspects()));
        } catch (IOException e) {
            LOG.error("Can't note which Java functions ended this node", e);
        }
        marks = left;
    }

    public void watch(Replicas running) {
        replicas = running;
        running.tellOfCalls(Objects.requireNonNull(marks)::mark);
    }

    /** In place of {@link Fatal#halt}. */
    public synchronized void halt(Throwable cause) {
        try {
            reserve = null;
            if (cause instanceof OutOfMemoryError && replicas instanceof Replicas running)
                write(running.blameForFullHeap());
            if (marks instanceof CallMarks open) open.close();
        } finally {
            Fatal.halt(cause);
        }
    }

    /** A thread that a function has started may fail, or end by a refused exit, which harms no other. */
    public void uncaught(Throwable cause) {
        if (cause instanceof ExitGuard.Refused) LOG.warn("A thread has ended in place of the node", cause);
        else if (!(cause instanceof VirtualMachineError) && FunctionThreads.endedBy(cause))
            LOG.warn("A Java function's own thread has failed", cause);
        else halt(cause);
    }

    /** A shutdown hook. A signal is no function's fault. */
    public void exiting() {
        if (marks instanceof CallMarks open) open.close();
    }

    private void write(@Nullable CrashNote note) {
        if (note == null) return;
        try (var out = new FileOutputStream(file.toFile(), true)) {
            out.write(note.encode());
            out.getFD().sync();
        } catch (IOException e) {
            LOG.error("Can't note which query ended this node", e);
        }
    }
}
