package dev.braid.ingest.store;

import dev.braid.platform.Disk;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The logs of trios that this node has left. Each stays until all of it has expired, since it may yet be needed as a copy. */
public final class FormerLogs {
    private static final Logger LOG = LoggerFactory.getLogger(FormerLogs.class);

    private final Disk disk;
    private final Map<String, List<Segment>> byDirectory = new TreeMap<>();

    public FormerLogs(Disk disk) {
        this.disk = disk;
    }

    /** Finds those that an earlier run left behind: all but the logs of these shards. */
    public void load(Collection<String> ownShards) {
        List<String> own = ownShards.stream().map(Store::directory).toList();
        for (String name : disk.list(Store.ROOT)) {
            String directory = name.substring(0, name.lastIndexOf('/'));
            if (own.contains(directory) || !directory.startsWith(Store.directory(""))) continue;
            SpareSegment.delete(disk, directory);
            if (!Segment.isName(name)) continue;
            Segment segment = Segment.load(disk, name, 0);
            segment.close();
            byDirectory.computeIfAbsent(directory, _ -> new ArrayList<>()).add(segment);
        }
    }

    public void left(String shard, Store store) {
        store.log().spare.discard();
        byDirectory.put(Store.directory(shard), store.segments());
    }

    public void joined(String shard) {
        List<Segment> segments = byDirectory.remove(Store.directory(shard));
        if (segments != null) segments.forEach(Segment::close);
    }

    /** Deletes the logs that hold nothing from this window on. */
    public void dropBefore(long window) {
        for (String directory : List.copyOf(byDirectory.keySet())) {
            List<Segment> segments = byDirectory.getOrDefault(directory, List.of());
            if (segments.stream().anyMatch(segment -> reaches(segment, window))) continue;
            LOG.info("This node has left the trio of {}, and deletes that log, which has expired", directory);
            byDirectory.remove(directory);
            new Bookmark(disk, directory).delete();
            for (Segment segment : segments) {
                segment.close();
                disk.delete(segment.name);
            }
        }
    }

    private static boolean reaches(Segment segment, long window) {
        return segment.progress.closedBefore() > window || segment.parts.ceilingKey(Page.of(window)) != null;
    }
}
