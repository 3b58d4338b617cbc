package dev.braid.history.store;

import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The directory {@code history} of a node. Nothing is created in it before it is needed. Any thread may use it. */
public final class Archives {
    private static final Logger LOG = LoggerFactory.getLogger(Archives.class);
    private static final String MARK = "cluster-";
    private static final String PACKED = "results";
    private static final String SPOOL = "spool";
    private static final long MOST_RESERVED_BYTES = 2L << 30;

    private final Path root;
    private final Map<String, Archive> archives = new HashMap<>();
    private volatile @Nullable Path mark;
    private boolean claimed;
    private boolean swept;
    private long scratches;

    public Archives(Path root) {
        this.root = root;
    }

    /** Call it before any other use. It touches no file. */
    public void belongTo(long clusterId) {
        mark = root.resolve(MARK + Long.toHexString(clusterId));
    }

    public boolean knowsItsCluster() {
        return mark != null;
    }

    public synchronized Archive of(String query) throws IOException {
        claim();
        String name = URLEncoder.encode(query, StandardCharsets.UTF_8);
        return archives.computeIfAbsent(
                query,
                _ -> new Archive(
                        root.resolve(PACKED).resolve(name), root.resolve(SPOOL).resolve(name)));
    }

    /** The queries that have files. */
    public Set<String> names() throws IOException {
        claim();
        var names = new TreeSet<String>();
        for (Path directory : List.of(root.resolve(PACKED), root.resolve(SPOOL))) {
            if (!Files.isDirectory(directory)) continue;
            try (Stream<Path> children = Files.list(directory)) {
                children.forEach(
                        child -> names.add(URLDecoder.decode(child.getFileName().toString(), StandardCharsets.UTF_8)));
            }
        }
        return names;
    }

    public synchronized void delete(String query) throws IOException {
        archives.remove(query);
        String name = URLEncoder.encode(query, StandardCharsets.UTF_8);
        for (String part : List.of(PACKED, SPOOL))
            Scratch.deleteTree(root.resolve(part).resolve(name));
    }

    /** Whether history may grow. It leaves a tenth of the disk, up to 2 GiB, to live windows. */
    public boolean hasRoom() throws IOException {
        return spareBytes() > 0;
    }

    public long spareBytes() throws IOException {
        FileStore disk = Files.getFileStore(root.getParent());
        if (disk.getTotalSpace() == 0) return MOST_RESERVED_BYTES; // a volume that reports no size
        return disk.getUsableSpace() - Math.min(disk.getTotalSpace() / 10, MOST_RESERVED_BYTES);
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
                    if (name.startsWith(MARK) || List.of(PACKED, SPOOL).contains(name))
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
