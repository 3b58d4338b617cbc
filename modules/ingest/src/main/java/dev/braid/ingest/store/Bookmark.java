package dev.braid.ingest.store;

import dev.braid.platform.Disk;
import dev.braid.platform.DiskFullException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * An empty file whose name says how far a log has been synced. A backup that is copied over the log's files takes their bytes back, but
 * leaves this name.
 */
final class Bookmark {
    private final Disk disk;
    private final String prefix;

    /** A restore adds the backup's. */
    private final List<String> names;

    Bookmark(Disk disk, String directory) {
        this.disk = disk;
        prefix = directory + "/synced/";
        names = new ArrayList<>(disk.list(directory + "/synced"));
    }

    boolean isBeyond(Segment segment) {
        String stem = stem(segment), end = name(segment, segment.end);
        return names.stream().anyMatch(name -> name.startsWith(stem) && name.compareTo(end) > 0);
    }

    void moveTo(Segment segment, int position) {
        String next = name(segment, position);
        try {
            if (names.isEmpty()) disk.open(next).close();
            else if (!names.contains(next)) disk.rename(names.getLast(), next);
        } catch (DiskFullException _) {
            return;
        }
        if (!names.remove(next) && !names.isEmpty()) names.removeLast();
        delete();
        names.add(next);
    }

    void delete() {
        names.forEach(disk::delete);
        names.clear();
    }

    private String name(Segment segment, int position) {
        return stem(segment) + HexFormat.of().toHexDigits(position);
    }

    private String stem(Segment segment) {
        return prefix + HexFormat.of().toHexDigits(segment.salt);
    }
}
