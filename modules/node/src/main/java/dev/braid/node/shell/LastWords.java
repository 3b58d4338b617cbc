package dev.braid.node.shell;

import dev.braid.replica.Replicas;
import dev.braid.replica.Suspects;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Notes the {@link Suspects} if the process ends of a full heap. Any thread may call it. */
public final class LastWords {
    /** Enough whole regions of the heap that the note can be written when all the others are full. */
    private static final int RESERVE_SHARE = 128;

    private final Path file;
    private volatile @Nullable Replicas replicas;

    @SuppressWarnings("UnusedVariable") // It only holds memory.
    private volatile byte @Nullable [] reserve =
            new byte[(int) Math.min(16 << 20, Runtime.getRuntime().maxMemory() / RESERVE_SHARE)];

    public LastWords(Path data) {
        file = data.resolve(Suspects.FILE);
    }

    public void watch(Replicas running) {
        replicas = running;
    }

    /** In place of {@link Fatal#halt}. */
    public synchronized void halt(Throwable cause) {
        try {
            reserve = null;
            if (cause instanceof OutOfMemoryError && replicas instanceof Replicas running)
                write(Suspects.noteOf(running.suspectsOfFullHeap()));
        } catch (IOException e) {
            cause.addSuppressed(e);
        } finally {
            Fatal.halt(cause);
        }
    }

    private void write(byte[] note) throws IOException {
        try (var out = new FileOutputStream(file.toFile(), true)) {
            out.write(note);
            out.getFD().sync();
        }
    }
}
