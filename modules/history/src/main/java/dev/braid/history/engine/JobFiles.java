package dev.braid.history.engine;

import dev.braid.history.job.Damaged;
import dev.braid.history.store.Piece;
import dev.braid.history.sums.CheckedFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The files of the job that is running. DuckDB believes whatever it reads, so it gets a piece, and what it wrote while packing, only
 * through a {@link CheckedFile}. Its own databases have checksums that it verifies itself.
 */
final class JobFiles implements AutoCloseable {
    /** DuckDB doesn't read a shorter file at all. */
    private static final int LEAST_BYTES = 12;

    private static final int LINE_STEP_BYTES = 4096;

    private static volatile @Nullable JobFiles current;

    private final boolean sumsWrites;
    private final Map<Path, CheckedFile> files = new ConcurrentHashMap<>();
    private final Set<String> damaged = ConcurrentHashMap.newKeySet();
    private volatile @Nullable Throwable failure;

    private JobFiles(boolean sumsWrites) {
        this.sumsWrites = sumsWrites;
    }

    /** See {@link FileCalls#install}, which must come first. */
    static JobFiles begin(boolean sumsWrites) {
        var files = new JobFiles(sumsWrites);
        current = files;
        return files;
    }

    static @Nullable JobFiles current() {
        return current;
    }

    static JobFiles running() {
        return Objects.requireNonNull(current);
    }

    /** Precedes each statement that names pieces. Spools are learned at once, so that one try finds all that are damaged. */
    void admit(List<String> pieces) {
        for (String name : pieces) {
            Path path = Path.of(name);
            try {
                if (Files.size(path) < LEAST_BYTES) blame(path);
                else if (name.endsWith(".jsonl"))
                    try (FileChannel file = FileChannel.open(path)) {
                        open(path.toRealPath(), file::read);
                    }
            } catch (IOException _) {
                blame(path);
            }
        }
        requireSound();
    }

    byte[] firstLineOf(Path spool) {
        var line = new ByteArrayOutputStream();
        try (FileChannel disk = FileChannel.open(spool)) {
            CheckedFile file = open(spool.toRealPath(), disk::read);
            for (long at = 0; at < file.size(); at += LINE_STEP_BYTES)
                for (byte each : file.read(disk::read, at, Math.min(at + LINE_STEP_BYTES, file.size()))) {
                    if (each == '\n') return line.toByteArray();
                    line.write(each);
                }
        } catch (IOException _) {
            blame(spool);
        }
        requireSound();
        return line.toByteArray();
    }

    boolean checks(Path path) {
        return files.containsKey(path) || pieceAt(path) != null;
    }

    /** As {@code pread} does. */
    long read(Path path, CheckedFile.Disk disk, ByteBuffer into, long at) {
        try {
            CheckedFile file = open(path, disk);
            file.read(disk, into.limit(Math.clamp(file.size() - at, 0, into.limit())), at);
            return into.limit();
        } catch (IOException _) {
            blame(path);
            return -1;
        }
    }

    boolean sumsWrites() {
        return sumsWrites;
    }

    CheckedFile written(Path path) {
        return files.computeIfAbsent(path, _ -> CheckedFile.empty());
    }

    void fail(Throwable cause) {
        failure = cause;
    }

    /** Damage overrules an answer or an error. */
    void requireSound() {
        if (failure instanceof Throwable cause) throw new IllegalStateException("a read could not be verified", cause);
        if (!damaged.isEmpty()) throw new Damaged(List.copyOf(damaged));
    }

    @Override
    public void close() {
        current = null;
    }

    private CheckedFile open(Path path, CheckedFile.Disk disk) throws IOException {
        if (files.get(path) instanceof CheckedFile known) return known;
        Piece piece = Objects.requireNonNull(pieceAt(path));
        CheckedFile file = switch (piece.format()) {
            case PARQUET -> CheckedFile.parquet(disk, Files.size(path));
            case JSONL -> CheckedFile.whole(disk, Files.size(path), piece.checksum());
        };
        files.put(path, file);
        return file;
    }

    /** The name of a descriptor whose file has been deleted has a suffix. */
    private static @Nullable Piece pieceAt(Path path) {
        return Piece.named(String.valueOf(path.getFileName()).replace(" (deleted)", ""));
    }

    private void blame(Path path) {
        damaged.add(String.valueOf(path.getFileName()));
    }
}
