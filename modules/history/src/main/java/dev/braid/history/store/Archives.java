package dev.braid.history.store;

import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The directory {@code history} of a node. Nothing is created in it before it is needed. Any thread may use it. */
public final class Archives {
    private static final String PACKED = "results";
    private static final String SPOOL = "spool";
    private static final long MOST_RESERVED_BYTES = 2L << 30;

    private final Path root;
    private final Map<String, Archive> archives = new HashMap<>();
    private boolean swept;
    private long scratches;

    public Archives(Path root) {
        this.root = root;
    }

    public synchronized Archive of(String query) {
        String name = URLEncoder.encode(query, StandardCharsets.UTF_8);
        return archives.computeIfAbsent(
                query,
                _ -> new Archive(
                        root.resolve(PACKED).resolve(name), root.resolve(SPOOL).resolve(name)));
    }

    /** The queries that have files. */
    public Set<String> names() throws IOException {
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
        Path all = root.resolve("scratch");
        if (!swept) Scratch.deleteTree(all);
        swept = true;
        return new Scratch(Files.createDirectories(all.resolve(Long.toString(scratches++))));
    }
}
