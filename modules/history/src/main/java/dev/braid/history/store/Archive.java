package dev.braid.history.store;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The pieces of one query on this node. No two overlap. Their files are the only record, and each appears by a rename,
 * so a crash leaves nothing to repair but pieces that a larger one has replaced. Any thread may use it.
 */
public final class Archive {
    private static final Logger LOG = LoggerFactory.getLogger(Archive.class);

    private static final Duration SCRUB_EVERY = Duration.ofDays(7);
    private static final long SCRUB_STEP_BYTES = 64 << 20;

    private final Path packed;
    private final Path spool;
    private final TreeMap<Long, Piece> pieces = new TreeMap<>();
    private long emptiedFor;
    private final Map<Piece, Long> verifiedAtNanos = new ConcurrentHashMap<>();
    private final AtomicLong losses = new AtomicLong();

    /** Those whose files gave an error. They count as lacking, but stay where they are, since the error may pass. */
    private final Set<Piece> unreadable = ConcurrentHashMap.newKeySet();

    private boolean loaded;

    Archive(Path packed, Path spool) {
        this.packed = packed;
        this.spool = spool;
    }

    public static int checksumOf(Path file) throws IOException {
        var crc = new CRC32C();
        try (InputStream in = new CheckedInputStream(Files.newInputStream(file), crc)) {
            for (var buffer = new byte[64 << 10]; in.read(buffer) >= 0; ) {
                // The stream sums what is read.
            }
        }
        return (int) crc.getValue();
    }

    /** Oldest first. */
    public synchronized List<Piece> pieces() throws IOException {
        load();
        return List.copyOf(pieces.values());
    }

    /** Those that overlap a span, oldest first. */
    public synchronized List<Piece> piecesIn(Span span) throws IOException {
        load();
        long first = Objects.requireNonNullElse(pieces.floorKey(span.from()), span.from());
        return pieces.subMap(first, span.to()).values().stream()
                .filter(piece -> piece.span().overlaps(span))
                .toList();
    }

    public List<Span> lacking(Span wanted) throws IOException {
        return wanted.without(pieces().stream().map(Piece::span).toList());
    }

    /** The span's end, if none is. */
    public long firstLacking(Span wanted) throws IOException {
        List<Span> lacking = lacking(wanted);
        return lacking.isEmpty() ? wanted.to() : lacking.getFirst().from();
    }

    public Path pathOf(Piece piece) {
        LocalDate day = LocalDate.ofInstant(Instant.ofEpochSecond(piece.span().from()), ZoneOffset.UTC);
        return switch (piece.format()) {
            case JSONL -> spool.resolve(piece.name());
            case PARQUET -> packed.resolve("window_date=" + day).resolve(piece.name());
        };
    }

    /**
     * Moves a finished file in, in the place of some pieces or of none. It does nothing if another thread has since changed
     * what overlaps it.
     */
    public void install(Path file, Piece piece, List<Piece> replaced) throws IOException {
        sync(file);
        synchronized (this) {
            List<Piece> inTheWay = pieces().stream()
                    .filter(old -> old.span().overlaps(piece.span()))
                    .toList();
            if (!inTheWay.equals(replaced)) return;
            Path target = pathOf(piece);
            createDurably(parentOf(target));
            Files.move(file, target, StandardCopyOption.ATOMIC_MOVE);
            sync(parentOf(target));
            for (Piece old : replaced) pieces.remove(old.span().from());
            pieces.put(piece.span().from(), piece);
            verifiedAtNanos.put(piece, System.nanoTime());
            for (Piece old : replaced) if (!old.equals(piece)) deleteFile(old);
        }
    }

    /** Deletes all files, unless it has done so for this version since the node started. */
    public synchronized void emptyOnceFor(long version) throws IOException {
        if (emptiedFor != version) deleteIf(_ -> true);
        emptiedFor = version;
    }

    public synchronized void deleteIf(Predicate<Piece> unwanted) throws IOException {
        for (Piece piece : pieces()) {
            if (!unwanted.test(piece)) continue;
            deleteFile(piece);
            pieces.remove(piece.span().from());
        }
    }

    /** How many pieces have been found damaged or gone. It never waits. */
    public long losses() {
        return losses.get();
    }

    /** Verifies a few of the pieces that have not been lately. */
    public void scrub() throws IOException {
        for (Piece piece : List.copyOf(unreadable)) readAgain(piece);
        List<Piece> all = pieces();
        verifiedAtNanos.keySet().retainAll(new HashSet<>(all));
        long bytes = 0;
        for (Piece piece : all) {
            if (verifiedAtNanos.get(piece) instanceof Long last && System.nanoTime() - last < SCRUB_EVERY.toNanos())
                continue;
            if (verify(piece)) bytes += pathOf(piece).toFile().length();
            if (bytes >= SCRUB_STEP_BYTES) return;
        }
    }

    private void readAgain(Piece piece) throws IOException {
        boolean isSound = verify(piece);
        synchronized (this) {
            boolean isReplaced = lacking(piece.span()).isEmpty();
            if (isSound && piecesIn(piece.span()).isEmpty())
                pieces.put(piece.span().from(), piece);
            else if (!isReplaced) return;
            unreadable.remove(piece);
            if (!pieces.containsValue(piece)) deleteFile(piece);
        }
    }

    /** Links some pieces into a directory, where they outlast their replacement or expiry. The engine verifies what it reads. */
    public synchronized List<Piece> linkInto(Path directory, Predicate<Piece> wanted) throws IOException {
        var linked = new ArrayList<Piece>();
        for (Piece piece : pieces()) {
            if (!wanted.test(piece)) continue;
            if (Files.exists(pathOf(piece))) {
                Files.createLink(directory.resolve(piece.name()), pathOf(piece));
                linked.add(piece);
            } else lose(piece);
        }
        return linked;
    }

    /** Forgets a piece whose file is damaged or gone, so that its span is fetched again. A damaged file is set aside. */
    public boolean verify(Piece piece) throws IOException {
        Path file = pathOf(piece);
        try {
            if (Files.exists(file) && checksumOf(file) == piece.checksum()) {
                verifiedAtNanos.put(piece, System.nanoTime());
                return true;
            }
        } catch (IOException e) {
            if (Thread.currentThread().isInterrupted()) throw e;
            synchronized (this) {
                if (lose(piece) && unreadable.add(piece))
                    LOG.warn(
                            "{} can't be read, so its windows will be fetched from another node: {}",
                            file,
                            e.toString());
            }
            return false;
        }
        synchronized (this) {
            if (lose(piece) && Files.exists(file)) setAside(file);
        }
        return false;
    }

    /** Damage seldom comes alone, so the other pieces are scrubbed next. False if this one had been replaced or had expired. */
    private boolean lose(Piece piece) {
        if (!pieces.remove(piece.span().from(), piece)) return false;
        if (verifiedAtNanos.containsKey(piece)) verifiedAtNanos.clear();
        losses.incrementAndGet();
        return true;
    }

    private void load() throws IOException {
        if (loaded) return;
        var found = new TreeSet<Piece>(
                Comparator.<Piece>comparingLong(piece -> piece.span().from())
                        .thenComparingLong(piece -> -piece.span().to())
                        .thenComparing(Piece::format, Comparator.reverseOrder())
                        .thenComparing(Piece::name));
        for (Path directory : List.of(packed, spool)) {
            if (!Files.isDirectory(directory)) continue;
            try (Stream<Path> files = Files.walk(directory)) {
                for (Path file : files.toList())
                    if (Piece.named(file.getFileName().toString()) instanceof Piece piece && file.equals(pathOf(piece)))
                        found.add(piece);
            }
        }
        pieces.clear();
        long covered = 0;
        for (Piece piece : found) {
            if (piece.span().from() < covered) deleteFile(piece);
            else {
                pieces.put(piece.span().from(), piece);
                covered = piece.span().to();
            }
        }
        loaded = true;
    }

    /** It may be the last copy, and partly readable. Only the newest such file is kept. */
    private void setAside(Path file) throws IOException {
        LOG.warn("{} is damaged, so its windows will be fetched from another node", file);
        Files.move(file, Files.createDirectories(spool).resolve("damaged"), StandardCopyOption.REPLACE_EXISTING);
    }

    private void deleteFile(Piece piece) throws IOException {
        Path file = pathOf(piece);
        Files.deleteIfExists(file);
        try {
            Files.deleteIfExists(parentOf(file));
        } catch (DirectoryNotEmptyException _) {
            // It goes with its last file.
        }
    }

    private static void createDurably(Path directory) throws IOException {
        if (Files.isDirectory(directory)) return;
        createDurably(parentOf(directory));
        Files.createDirectories(directory);
        sync(parentOf(directory));
    }

    private static Path parentOf(Path path) {
        return Objects.requireNonNull(path.getParent());
    }

    static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
