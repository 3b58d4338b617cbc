package dev.braid.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.frame.Batch;
import dev.braid.frame.Schema;
import dev.braid.wire.MalformedException;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The batches that have no receipt yet, oldest first. One writer at a time may use a directory. */
class Spool implements AutoCloseable {
    private static final String COLUMNS = "columns";
    private static final String LOCK = "lock";
    private static final String DRAFT = "draft";
    private static final String PACKED = "packed";

    /** Begins the name of an empty file, which a full disk has room for. */
    private static final String MOVED_UNTIL = "moved-until-";

    private static final ObjectMapper JSON = new ObjectMapper();

    /** Release 0.6 committed a batch of Kafka's records by naming it in this file, and gave it its name only then. */
    private static final String BOOKMARK = "bookmark";

    /** What even the smallest file takes up. */
    private static final long BLOCK_BYTES = 4096;

    private static final long MARKS_AT = Long.BYTES + 1;

    /** A file lock belongs to the process, so a second writer here would release the first one's by closing the file. */
    private static final Set<Path> IN_USE = ConcurrentHashMap.newKeySet();

    interface Step {
        void take() throws IOException;
    }

    final Path directory;
    /** Also holds the end of the newest batch and whether it was a last one, which outlive the batch's own file, and then a line of {@link Marks}. */
    private final RandomAccessFile lock;

    /** Where the last run of release 0.7 or earlier ended, or zero. */
    final long movedUntil;

    final Backlog backlog = new Backlog();

    private final String run = UUID.randomUUID().toString().substring(0, 8);

    private final Set<Path> unsynced = ConcurrentHashMap.newKeySet();
    private final AtomicLong bytes = new AtomicLong();

    /** Once is enough for the next run to know that this one began. */
    private volatile boolean isRunSynced;

    Spool(Path directory, Schema schema) throws IOException {
        this.directory = Files.createDirectories(directory).toRealPath();
        if (!IN_USE.add(this.directory)) throw inUse();
        try {
            lock = new RandomAccessFile(directory.resolve(LOCK).toFile(), "rw");
        } catch (IOException e) {
            IN_USE.remove(this.directory);
            throw e;
        }
        try {
            // Another run may be taking a leftover out.
            for (int tries = 1; lock.getChannel().tryLock() == null; tries++) {
                if (tries == 100) throw inUse();
                LockSupport.parkNanos(20_000_000);
            }
            finishBookmarkedBatch();
            enqueueLeftovers();
            recordColumns(schema);
            movedUntil = findMovedUntil();
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Takes a brief step under a spool's lock, unless a writer has that. */
    static boolean whileUnused(Path directory, Step step) throws IOException {
        Path real = directory.toRealPath();
        if (!IN_USE.add(real)) return false;
        try (var file = new RandomAccessFile(real.resolve(LOCK).toFile(), "rw")) {
            if (file.getChannel().tryLock() == null) return false;
            step.take();
            return true;
        } finally {
            IN_USE.remove(real);
        }
    }

    private IOException inUse() {
        return new IOException("another writer is using " + directory + "; give each its own source name");
    }

    private void finishBookmarkedBatch() throws IOException {
        Path bookmark = directory.resolve(BOOKMARK);
        if (Files.notExists(bookmark)) return;
        String name = Files.readString(bookmark).lines().findFirst().orElse("");
        Path prepared = directory.resolve(name + ".prepared");
        if (Files.exists(prepared)) Files.move(prepared, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    }

    private void enqueueLeftovers() throws IOException {
        for (Path file : unsentIn(directory)) {
            if (SpoolFile.isUnwritten(file)) {
                Files.delete(file);
                continue;
            }
            long until = SpoolFile.untilOf(file);
            enqueue(file, until);
            // The lock is seldom synced, so after a power loss it may be older than the files.
            if (!SpoolFile.isCarried(file) && until > coveredUntil()) noteCovered(until, false);
        }
    }

    /** The first run of a later release notes it. A site has saved no row from a clock that was far ahead. */
    private long findMovedUntil() throws IOException {
        try (DirectoryStream<Path> notes = Files.newDirectoryStream(directory, MOVED_UNTIL + "[0-9]*")) {
            for (Path note : notes)
                return Long.parseLong(note.getFileName().toString().substring(MOVED_UNTIL.length()));
        }
        long covered = coveredUntil();
        long until = covered - System.currentTimeMillis() > 2 * OwnTimes.TOLERANCE_MILLIS ? 0 : covered;
        Files.createFile(directory.resolve(MOVED_UNTIL + until));
        Directories.syncNames(directory);
        return until;
    }

    static List<Path> unsentIn(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(SpoolFile::isUnsent).sorted().toList();
        }
    }

    static boolean hasRows(Path directory) throws IOException {
        for (Path file : unsentIn(directory))
            try {
                if (SpoolFile.read(file).stream().anyMatch(batch -> batch.rowCount() > 0)) return true;
            } catch (NoSuchFileException | MalformedException _) {
                // Its owner has sent it, or nobody can.
            }
        return false;
    }

    /** Where the writer's oldest unsent batch begins, or the greatest time. */
    long unsentFrom() throws IOException {
        for (Path file : unsentIn(directory)) if (!SpoolFile.isCarried(file)) return SpoolFile.fromOf(file);
        return Long.MAX_VALUE;
    }

    static String columnsIn(Path directory) throws IOException {
        Path file = directory.resolve(COLUMNS);
        return Files.exists(file) ? Files.readString(file) : "";
    }

    /** A batch has only values, so one that went out under other columns could be saved as something else. */
    private void recordColumns(Schema schema) throws IOException {
        Path file = directory.resolve(COLUMNS);
        String recorded = columnsIn(directory);
        if (recorded.equals(schema.describe())) return;
        // A node takes a batch that lacks the last columns only if its stream has gained them since.
        boolean grew = schema.describe().startsWith(recorded + ", ");
        if (!backlog.isEmpty() && !recorded.isEmpty() && !grew && !schema.encodesLike(recorded))
            throw new IOException(directory + " holds unsent batches with the columns " + recorded
                    + "; send them with those columns, or move the directory away");
        try (var channel = FileChannel.open(
                file, StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING)) {
            channel.write(StandardCharsets.UTF_8.encode(schema.describe()));
            channel.force(true);
        }
    }

    /** Keeps the batches of one cut in one file. The writer's own is the last. */
    void add(List<Batch> batches) throws IOException {
        Batch own = batches.getLast();
        var file = SpoolFile.of(batches, run);
        Path draft = Files.write(directory.resolve(DRAFT), file.bytes);
        // Before the file can be sent, so that no later run covers the same time.
        noteCovered(own.until(), own.last());
        publish(draft, file.name, own.until());
    }

    /** The same for a batch of {@link LateRows}, which the writer took after that time. */
    void addCarried(List<Batch> parts, long after) throws IOException {
        var file = SpoolFile.carried(parts, after);
        publish(Files.write(directory.resolve(DRAFT), file.bytes), file.name, after);
    }

    private void publish(Path draft, String name, long until) throws IOException {
        Path file = Files.move(draft, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
        unsynced.add(file);
        enqueue(file, until);
    }

    synchronized void noteMarks(String header) throws IOException {
        lock.seek(MARKS_AT);
        lock.write((header + "\n").getBytes(StandardCharsets.ISO_8859_1));
    }

    synchronized String marks() throws IOException {
        lock.seek(MARKS_AT);
        return Objects.requireNonNullElse(lock.readLine(), "");
    }

    synchronized void noteCovered(long until, boolean last) throws IOException {
        lock.seek(0);
        lock.write(ByteBuffer.allocate(Long.BYTES + 1)
                .putLong(until)
                .put((byte) (last ? 1 : 0))
                .array());
    }

    /** The label of the last parcel that release 0.7 packed. Null if there is none, or the note is torn. */
    Parcel.@Nullable Label lastPacked() throws IOException {
        try {
            return JSON.readValue(Files.readAllBytes(directory.resolve(PACKED)), Parcel.Label.class);
        } catch (NoSuchFileException | JsonProcessingException | CharConversionException _) {
            return null;
        }
    }

    void forgetPacked() throws IOException {
        Files.deleteIfExists(directory.resolve(PACKED));
    }

    /** Whether a run stopped without telling the site, which may then still be waiting for it. */
    synchronized boolean wasInterrupted() throws IOException {
        lock.seek(Long.BYTES);
        return lock.length() >= Long.BYTES && lock.read() != 1;
    }

    /** Where the newest batch of any run ended, or zero. */
    synchronized long coveredUntil() throws IOException {
        lock.seek(0);
        return lock.length() < Long.BYTES ? 0 : lock.readLong();
    }

    /** Syncs what is still waiting. Batches that are saved at once never pay for it. */
    void sync() throws IOException {
        if (!isRunSynced) {
            isRunSynced = true;
            lock.getFD().sync();
            Directories.syncNames(directory);
        }
        List<Path> files = List.copyOf(unsynced);
        if (files.isEmpty()) return;
        for (Path file : files) {
            try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                channel.force(true);
            } catch (NoSuchFileException saved) {
                // Its receipt came meanwhile.
            }
        }
        Directories.syncNames(directory);
        files.forEach(unsynced::remove);
    }

    void remove(Path file) throws IOException {
        forget(file);
        Files.delete(file);
    }

    /** Keeps a batch that can never be saved, for a person to look at. */
    Path setAside(Path file) throws IOException {
        forget(file);
        return Files.move(file, Path.of(file + ".refused"), StandardCopyOption.REPLACE_EXISTING);
    }

    /** Whether the disk takes the few files that begin a run. */
    boolean hasRoom() {
        try {
            Files.delete(Files.write(directory.resolve(DRAFT), new byte[8 * (int) BLOCK_BYTES]));
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** Zero exactly when every batch has been settled. */
    long bytes() {
        return bytes.get();
    }

    @Override
    public void close() throws IOException {
        try (lock) {
            sync();
        } finally {
            IN_USE.remove(directory);
        }
    }

    private void enqueue(Path file, long until) throws IOException {
        bytes.addAndGet(BLOCK_BYTES + Files.size(file));
        if (SpoolFile.isCarried(file)) backlog.addCarried(file, until);
        else backlog.add(file, until);
    }

    private void forget(Path file) throws IOException {
        unsynced.remove(file);
        bytes.addAndGet(-BLOCK_BYTES - Files.size(file));
    }
}
