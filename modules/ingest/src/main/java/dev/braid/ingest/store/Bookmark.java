package dev.braid.ingest.store;

import dev.braid.platform.Disk;
import dev.braid.platform.DiskFullException;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeSet;

/**
 * An empty file whose name says how far a segment has been synced. A backup that is copied over the log's files takes their bytes back, but
 * leaves this name.
 */
final class Bookmark {
    private final Disk disk;
    private final String prefix;

    /** A restore adds the backup's. */
    private final TreeSet<String> names;

    Bookmark(Disk disk, String directory) {
        this.disk = disk;
        prefix = directory + "/synced/";
        names = new TreeSet<>(disk.list(directory + "/synced"));
    }

    boolean isBeyond(Segment segment) {
        return namesOf(segment).stream().anyMatch(name -> name.compareTo(name(segment, segment.end)) > 0);
    }

    /** Those of other segments stay, since a restore leaves the segments whole that began after its backup. */
    void moveTo(Segment segment, int position) {
        String next = name(segment, position);
        List<String> own = namesOf(segment);
        if (own.equals(List.of(next))) return;
        try {
            if (own.isEmpty()) disk.open(next).close();
            else if (!own.contains(next)) disk.rename(own.getLast(), next);
        } catch (DiskFullException _) {
            return;
        }
        if (!names.remove(next) && !own.isEmpty()) names.remove(own.getLast());
        delete(segment);
        names.add(next);
    }

    void delete(Segment segment) {
        for (String name : namesOf(segment)) {
            disk.delete(name);
            names.remove(name);
        }
    }

    void delete() {
        names.forEach(disk::delete);
        names.clear();
    }

    private List<String> namesOf(Segment segment) {
        return List.copyOf(names.subSet(name(segment, 0), true, name(segment, Integer.MAX_VALUE), true));
    }

    private String name(Segment segment, int position) {
        return prefix
                + HexFormat.of().toHexDigits(segment.salt)
                + HexFormat.of().toHexDigits(position);
    }
}
