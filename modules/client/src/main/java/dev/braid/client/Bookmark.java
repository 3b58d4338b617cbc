package dev.braid.client;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * How far a spool's batches reach into an input that can be read again. A batch and its position are kept together or not
 * at all, and before the batch can be sent, so no crash makes a writer skip input or send it twice.
 */
final class Bookmark {
    /** The name of the newest batch that moved the position, and on the next lines the position. Replacing it commits both. */
    private static final String FILE = "bookmark";

    private static final String PREPARED = ".prepared";

    /** A batch whose rows can never be saved. No position after it counts as saved until a person takes it away. */
    private static final String HOLE = ".unsaved.refused";

    private record Step(List<Path> batches, String position) {}

    private final Path directory;
    private final Deque<Step> unsaved = new ArrayDeque<>();
    private String spooled = "";
    private String saved = "";
    private long savedUntil;

    /** Finishes a commit that a crash interrupted, and drops a batch that was never committed. */
    Bookmark(Path directory) throws IOException {
        this.directory = directory;
        if (Files.exists(directory.resolve(FILE))) {
            String[] parts = Files.readString(directory.resolve(FILE)).split("\n", 2);
            if (parts.length < 2) throw new IOException(directory.resolve(FILE) + " is damaged");
            Path batch = directory.resolve(parts[0]);
            if (Files.exists(prepared(batch))) Files.move(prepared(batch), batch, StandardCopyOption.ATOMIC_MOVE);
            spooled = parts[1];
            Directories.syncNames(directory);
        }
        try (DirectoryStream<Path> abandoned = Files.newDirectoryStream(directory, "*" + PREPARED)) {
            for (Path file : abandoned) Files.delete(file);
        }
    }

    /** The position that was found is saved only once these are. */
    synchronized void await(List<Path> leftovers) throws IOException {
        unsaved.add(new Step(Stream.concat(leftovers.stream(), holes().stream()).toList(), spooled));
    }

    List<Path> holes() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(HOLE)).sorted().toList();
        }
    }

    static Path holeOf(Path batch) {
        return Path.of(batch + HOLE);
    }

    synchronized void commit(Path batch, byte[] bytes, String position) throws IOException {
        Path file = directory.resolve(FILE);
        writeSynced(prepared(batch), bytes);
        writeSynced(prepared(file), (batch.getFileName() + "\n" + position).getBytes(StandardCharsets.UTF_8));
        Directories.syncNames(directory);
        Files.move(prepared(file), file, StandardCopyOption.ATOMIC_MOVE);
        Directories.syncNames(directory);
        Files.move(prepared(batch), batch, StandardCopyOption.ATOMIC_MOVE);
        spooled = position;
        unsaved.add(new Step(List.of(batch), position));
    }

    synchronized String spooled() {
        return spooled;
    }

    synchronized String saved() {
        while (unsaved.peek() instanceof Step step && step.batches().stream().allMatch(Bookmark::isSaved)) {
            saved = unsaved.remove().position();
            for (Path batch : step.batches()) savedUntil = Math.max(savedUntil, Spool.untilOf(batch));
        }
        return saved;
    }

    /** @param settledUntil the end of some batch, which was saved with all before it when this was called */
    synchronized StreamWriter.Progress progress(long settledUntil) {
        return new StreamWriter.Progress(saved(), Math.max(savedUntil, settledUntil));
    }

    /** In this order, since the file may be renamed meanwhile. */
    private static boolean isSaved(Path batch) {
        return Files.notExists(batch) && Files.notExists(holeOf(batch));
    }

    private static Path prepared(Path file) {
        return Path.of(file + PREPARED);
    }

    private static void writeSynced(Path file, byte[] bytes) throws IOException {
        try (var channel = FileChannel.open(Files.write(file, bytes), StandardOpenOption.WRITE)) {
            channel.force(true);
        }
    }
}
