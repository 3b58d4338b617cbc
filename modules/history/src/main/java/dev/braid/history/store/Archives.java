package dev.braid.history.store;

import java.io.File;
import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The directory {@code history} of a node. Nothing is created in it before it is needed. Any thread may use it. */
public final class Archives {
    private static final Logger LOG = LoggerFactory.getLogger(Archives.class);
    private static final String MARK = "cluster-";
    private static final String PACKED = "results";
    private static final String RAW = "rows";
    private static final String SPOOL = "spool";
    private static final long MOST_RESERVED_BYTES = 2L << 30;

    private final Path root;
    private final Map<Shelf, Archive> archives = new HashMap<>();
    private volatile @Nullable Path mark;
    private boolean claimed;
    private boolean swept;
    private long othersBytes;
    private long measuredMinute = Long.MIN_VALUE;
    private long scratches;

    public Archives(Path root) {
        this.root = root;
    }

    /** Call it before any other use. It touches no file. */
    public void belongTo(long clusterId) {
        mark = root.resolve(MARK + Long.toHexString(clusterId));
    }

    public boolean hasResults() {
        return Files.exists(root.resolve(PACKED)) || Files.exists(root.resolve(SPOOL));
    }

    public boolean hasRows() {
        return Files.exists(root.resolve(RAW));
    }

    public Archive of(String query) throws IOException {
        return of(new Shelf(query, null));
    }

    public synchronized Archive of(Shelf shelf) throws IOException {
        claim();
        String name = encode(shelf.name());
        if (shelf.trio() == null)
            return archives.computeIfAbsent(
                    shelf, _ -> new Archive(root.resolve(PACKED, name), root.resolve(SPOOL, name)));
        Path directory = root.resolve(RAW, name, encode(shelf.trio()));
        return archives.computeIfAbsent(shelf, _ -> new Archive(directory, directory));
    }

    /** Verifies the pieces with these names, in whichever archives they are. */
    public void verify(List<String> pieceNames) throws IOException {
        List<Archive> all;
        synchronized (this) {
            all = List.copyOf(archives.values());
        }
        for (String name : pieceNames)
            if (Piece.named(name) instanceof Piece piece) for (Archive archive : all) archive.verify(piece);
    }

    /** The queries that have files. */
    public Set<String> names() throws IOException {
        claim();
        var names = new TreeSet<String>();
        for (String part : List.of(PACKED, SPOOL)) names.addAll(namesIn(root.resolve(part)));
        return names;
    }

    /** Those of raw rows that have a directory. */
    public List<Shelf> rowShelves() throws IOException {
        claim();
        var shelves = new ArrayList<Shelf>();
        for (String stream : namesIn(root.resolve(RAW)))
            for (String trio : namesIn(root.resolve(RAW, encode(stream)))) shelves.add(new Shelf(stream, trio));
        return shelves;
    }

    private static List<String> namesIn(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) return List.of();
        try (Stream<Path> children = Files.list(directory)) {
            return children.map(child -> URLDecoder.decode(child.getFileName().toString(), StandardCharsets.UTF_8))
                    .toList();
        }
    }

    private static String encode(String name) {
        return URLEncoder.encode(name, StandardCharsets.UTF_8).replace(".", "%2E");
    }

    public synchronized void delete(String query) throws IOException {
        archives.remove(new Shelf(query, null));
        String name = encode(query);
        for (String part : List.of(PACKED, SPOOL))
            Scratch.deleteTree(root.resolve(part).resolve(name));
    }

    /** Whether history may grow. */
    public boolean hasRoom() throws IOException {
        return spareBytes() > 0;
    }

    /** What is left beyond the room for live windows, which includes twice what the log needs free to go on saving. */
    public long spareBytes() throws IOException {
        return freeBeyond(1);
    }

    /** Whether logs and results may stay past their time until history has room for them. They may use up half of what it leaves. */
    public boolean mayHoldBack() throws IOException {
        return freeBeyond(0.5) > 0;
    }

    private long freeBeyond(double shareOfReserve) throws IOException {
        FileStore disk = Files.getFileStore(root.getParent());
        if (disk.getTotalSpace() == 0) return MOST_RESERVED_BYTES; // a volume that reports no size
        long reserve = Math.min(disk.getTotalSpace() / 10, MOST_RESERVED_BYTES) + othersBytes() / 8;
        return disk.getUsableSpace() - (long) (shareOfReserve * reserve);
    }

    /** What the rest of the data directory holds, as of the last minute. */
    private synchronized long othersBytes() {
        long minute = TimeUnit.NANOSECONDS.toMinutes(System.nanoTime());
        File data = root.toFile().getParentFile();
        if (minute != measuredMinute) othersBytes = bytesIn(data, deviceOf(data));
        measuredMinute = minute;
        return othersBytes;
    }

    /** A log may be on another volume, and then needs no room here. */
    private long bytesIn(File file, Object device) {
        if (!(file.listFiles() instanceof File[] children)) return file.length();
        if (file.toPath().equals(root) || !deviceOf(file).equals(device)) return 0;
        return Arrays.stream(children)
                .mapToLong(child -> bytesIn(child, device))
                .sum();
    }

    private static Object deviceOf(File directory) {
        try {
            return Files.getAttribute(directory.toPath(), "unix:dev");
        } catch (IOException _) {
            return "gone";
        }
    }

    public synchronized Scratch newScratch() throws IOException {
        Files.createDirectories(root);
        claim();
        Path all = root.resolve("scratch");
        if (!swept) Scratch.deleteTree(all);
        swept = true;
        return new Scratch(Files.createDirectories(all.resolve(Long.toString(scratches++))));
    }

    /**
     * Sets aside what another cluster left here. This one's catalog doesn't know those files, so they would be deleted as
     * those of dropped queries, and they may be the last copy.
     */
    private synchronized void claim() throws IOException {
        if (claimed || !Files.isDirectory(root)) return;
        if (!(mark instanceof Path own)) throw new IOException("this node doesn't know its cluster yet");
        if (!Files.exists(own)) {
            Path former = root.resolve("former-" + Instant.now().getEpochSecond());
            try (Stream<Path> children = Files.list(root)) {
                for (Path child : children.toList()) {
                    String name = child.getFileName().toString();
                    if (name.startsWith(MARK) || List.of(PACKED, SPOOL, RAW).contains(name))
                        Files.move(child, Files.createDirectories(former).resolve(name));
                }
            }
            if (Files.exists(former))
                LOG.warn("Another cluster's history is now in {}, and stays until you delete it", former);
            Files.createFile(own);
            Archive.sync(root);
        }
        claimed = true;
    }
}
