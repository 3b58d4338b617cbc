package dev.braid.ingest.store;

import dev.braid.platform.Disk;
import dev.braid.platform.DiskFile;
import org.jspecify.annotations.Nullable;

/**
 * The zeros of a fast log's next segment, which another thread writes while the present one fills. The node's loop would
 * otherwise write those for each segment's first commits, and each later commit would wait for its own. See journal/shards.md.
 */
final class SpareSegment {
    /** About 20 MB a second. */
    private static final int LARGE_COMMIT_BYTES = 512 << 10;

    /** It takes so many more large commits than small ones to begin, so that one large batch begins nothing. */
    private static final int STEADY_COMMITS = 16;

    private static final int LEAST_STEP_BYTES = 2 << 20;
    private static final long LEAST_FREE_BYTES = 1L << 30;

    private final Disk disk;
    private final String directory;
    private @Nullable DiskFile file;
    private int largeCommits;
    private boolean filling;

    SpareSegment(Disk disk, String directory) {
        this.disk = disk;
        this.directory = directory;
    }

    /** One that an earlier run left may have records, none of which was synced. */
    static void delete(Disk disk, String directory) {
        if (disk.exists(nameIn(directory))) disk.delete(nameIn(directory));
    }

    /** Follows a commit. It grows half as fast again as the present segment, to be ready before that is as large as the last. */
    void follow(int commitBytes, int segmentBytes, int lastSegmentBytes) {
        largeCommits = Math.clamp(largeCommits + (commitBytes >= LARGE_COMMIT_BYTES ? 1 : -1), 0, 4 * STEADY_COMMITS);
        if (largeCommits == 0 && !filling) discard();
        if (largeCommits < STEADY_COMMITS || filling) return;
        int from = file == null ? 0 : (int) file.size();
        int until = (int) Math.min(segmentBytes * 3L / 2, lastSegmentBytes * 9L / 8);
        if (until - from < LEAST_STEP_BYTES || disk.freeBytes(directory) < LEAST_FREE_BYTES) return;
        DiskFile open = file != null ? file : disk.open(nameIn(directory));
        file = open;
        filling = true;
        open.writeAndSync(() -> Log.fill(open, from, until), () -> filling = false);
    }

    /** Makes it a segment's file, unless zeros are still on their way, which could then overwrite records. */
    void becomeIfReady(Segment next) {
        if (file == null || filling) return;
        file.close();
        file = null;
        disk.rename(nameIn(directory), next.name);
    }

    void discard() {
        if (file == null) return;
        file.close();
        file = null;
        delete(disk, directory);
    }

    private static String nameIn(String directory) {
        return directory + "/spare";
    }
}
