package dev.braid.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.frame.Batch;
import dev.braid.frame.Schema;
import dev.braid.wire.MalformedException;
import java.io.BufferedInputStream;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The batches that have no receipt yet, oldest first. One writer at a time may use a directory. */
class Spool implements AutoCloseable {
    private static final String COLUMNS = "columns";
    private static final String LOCK = "lock";
    private static final String DRAFT = "draft";
    private static final String PACKED = "packed";
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String SINGLE = ".batch";

    /** Relayed batches and then the writer's own, each after its length. They go in one request. */
    private static final String JOINED = ".relay";

    /** The same from an earlier release, which sent a request for each. Some may be saved already, so they go on so. */
    private static final String APART = ".batches";

    /** A carrier's batch, in the same form. */
    private static final String CARRIED = ".late";

    /** Release 0.6 committed a batch of Kafka's records by naming it in this file, and gave it its name only then. */
    private static final String BOOKMARK = "bookmark";

    private static final Pattern SPAN = Pattern.compile("([0-9]{16})-([0-9]{16})\\.");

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

    final Backlog backlog = new Backlog();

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
            if (isUnwritten(file)) {
                Files.delete(file);
                continue;
            }
            long until = untilOf(file);
            enqueue(file, until);
            // The lock is seldom synced, so after a power loss it may be older than the files.
            if (!isCarried(file) && until > coveredUntil()) noteCovered(until, false);
        }
    }

    static List<Path> unsentIn(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(Spool::isUnsent).sorted().toList();
        }
    }

    static boolean hasRows(Path directory) throws IOException {
        for (Path file : unsentIn(directory))
            try {
                if (read(file).stream().anyMatch(batch -> batch.rowCount() > 0)) return true;
            } catch (NoSuchFileException | MalformedException _) {
                // Its owner has sent it, or nobody can.
            }
        return false;
    }

    static long untilOf(Path file) {
        Matcher span = SPAN.matcher(file.getFileName().toString());
        return span.lookingAt() ? Long.parseLong(span.group(2)) : 0;
    }

    /** Where the writer's oldest unsent batch begins, or the greatest time. */
    long unsentFrom() throws IOException {
        for (Path file : unsentIn(directory)) {
            Matcher span = SPAN.matcher(file.getFileName().toString());
            if (!isCarried(file) && span.lookingAt()) return Long.parseLong(span.group(1));
        }
        return Long.MAX_VALUE;
    }

    static boolean isUnsent(Path file) {
        return Stream.of(SINGLE, JOINED, APART, CARRIED).anyMatch(file.toString()::endsWith);
    }

    /** A power loss before a file's sync can leave its name, with no bytes or with zeros. */
    private static boolean isUnwritten(Path file) throws IOException {
        try (var bytes = new BufferedInputStream(Files.newInputStream(file))) {
            int next = 0;
            while (next == 0) next = bytes.read();
            return next < 0;
        }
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
        Path draft = Files.write(directory.resolve(DRAFT), bytesOf(batches));
        // Before the file can be sent, so that no later run covers the same time.
        noteCovered(own.until(), own.last());
        Path file = Files.move(draft, fileOf(batches), StandardCopyOption.ATOMIC_MOVE);
        unsynced.add(file);
        enqueue(file, own.until());
    }

    /** The same for a batch of {@link LateRows}, which the writer took after that time. */
    void addCarried(List<Batch> parts, long after) throws IOException {
        Batch own = parts.getLast();
        Path draft = Files.write(directory.resolve(DRAFT), bytesOf(parts));
        String name = "%016d-%<016d.%016d.%s%s".formatted(after, own.from(), own.source(), CARRIED);
        Path file = Files.move(draft, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
        unsynced.add(file);
        enqueue(file, after);
    }

    private Path fileOf(List<Batch> batches) {
        Batch own = batches.getLast();
        return directory.resolve(
                "%016d-%016d%s".formatted(own.from(), own.until(), batches.size() == 1 ? SINGLE : JOINED));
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

    private static byte[] bytesOf(List<Batch> batches) {
        if (batches.size() == 1) return batches.getFirst().bytes();
        var joined = ByteBuffer.allocate(batches.stream()
                .mapToInt(batch -> Integer.BYTES + batch.bytes().length)
                .sum());
        for (Batch batch : batches) joined.putInt(batch.bytes().length).put(batch.bytes());
        return joined.array();
    }

    /** What {@link #add} was given. It throws {@link MalformedException} for a damaged file. */
    static List<Batch> read(Path file) throws IOException {
        var bytes = ByteBuffer.wrap(Files.readAllBytes(file));
        if (file.toString().endsWith(SINGLE)) return List.of(Batch.decode(bytes.array()));
        var batches = new ArrayList<Batch>();
        do {
            int length = bytes.remaining() < Integer.BYTES ? -1 : bytes.getInt();
            if (length < 0 || length > bytes.remaining()) throw new MalformedException("the file is cut short");
            byte[] batch = new byte[length];
            bytes.get(batch);
            batches.add(Batch.decode(batch));
        } while (bytes.hasRemaining());
        return batches;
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

    static boolean isCarried(Path file) {
        return file.toString().endsWith(CARRIED);
    }

    static boolean goesApart(Path file) {
        return file.toString().endsWith(APART);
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
        if (isCarried(file)) backlog.addCarried(file, until);
        else backlog.add(file, until);
    }

    private void forget(Path file) throws IOException {
        unsynced.remove(file);
        bytes.addAndGet(-BLOCK_BYTES - Files.size(file));
    }
}
