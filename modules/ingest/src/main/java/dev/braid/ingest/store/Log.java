package dev.braid.ingest.store;

import dev.braid.platform.DiskFullException;
import dev.braid.platform.Metrics;
import dev.braid.platform.Platform;
import dev.braid.wire.WireWriter;

/**
 * The tail of a member's log, with group commit. Space is filled with zeros ahead of use, so that a sync changes no file
 * metadata and an append never meets a full disk.
 */
public final class Log {
    /** Kept back from batches, for votes and seals. */
    static final int RESERVE_BYTES = 128 << 10;

    /** Kept back from everything, for notes of progress and the segment's footer. */
    private static final int SLACK_BYTES = 8 << 10;

    private static final int GROWTH_BYTES = 256 << 10;
    private static final byte[] ZEROS = new byte[64 << 10];
    private static final byte[] NOTHING = {};

    /** These bound the index in memory, and what a start has to scan. */
    private static final int SEGMENT_ENTRIES = 32_768, SEGMENT_BYTES = 64 << 20;

    /**
     * A sync and the messages around it cost as much processor time as ten small batches. So after a short burst, syncs
     * are spaced out, and a steady stream of batches shares them.
     */
    private static final long SYNC_SPACING_NANOS = 4_000_000, BURST_SYNCS = 6;

    private static final long FULL_RETRY_NANOS = 500_000_000;

    private final Platform platform;
    private final String directory;
    private final Runnable onSynced;
    private final Metrics.Timing syncTime;
    private final WireWriter head = new WireWriter();
    private WireWriter unwritten = new WireWriter(4096);
    private Segment active;
    private int allocated;
    private long appended = 1;
    private long wanted = 1;
    private long synced;
    private long writtenBytes;
    private boolean syncing;
    private boolean urgent;
    private long paceNanos;
    private boolean rollWanted;
    private long growAgainAtNanos;
    private long lastSyncNanos;
    private long syncNanos;

    Log(Platform platform, String directory, Segment active, Runnable onSynced) {
        this.platform = platform;
        this.directory = directory;
        this.active = active;
        this.onSynced = onSynced;
        allocated = (int) active.records().file().size();
        growAgainAtNanos = paceNanos = platform.loop().nanos();
        syncTime = platform.metrics().timing("braid_ingest_sync_seconds", "Time that a sync of the ingest log takes");
    }

    /** Asks for all that was appended so far to be synced, and returns a ticket for {@link #reached}. */
    public long barrier() {
        wanted = appended;
        return wanted;
    }

    /** A ticket that is reached with whichever sync comes next. */
    public long lazyBarrier() {
        return appended;
    }

    public boolean reached(long ticket) {
        return synced >= ticket;
    }

    /** How long a sync takes lately: the quicker of the last two, since one may have spanned a pause. */
    public long syncNanos() {
        return syncNanos;
    }

    /** How much has been appended since the start. */
    public long writtenBytes() {
        return writtenBytes;
    }

    public boolean hasRoomForBatch(int bytes) {
        return hasRoom(bytes + RESERVE_BYTES);
    }

    /** Whether a vote or seal of this size fits. */
    public boolean hasRoom(int bytes) {
        int needed = bytes + 2 * SLACK_BYTES;
        return room() >= needed || grow(needed) || room() >= needed;
    }

    /** Like {@link #barrier}, for what a window is waiting on, and so not to be held back for company. */
    public long urgentBarrier() {
        urgent = true;
        return barrier();
    }

    /** Whether a sync is running. */
    public boolean isSyncing() {
        return syncing;
    }

    /** Whether a sync is wanted, and none is running. */
    public boolean wantsCommit() {
        return !syncing && synced < wanted;
    }

    /** The time before which a wanted sync had better wait. */
    public long commitDueNanos() {
        return urgent ? platform.loop().nanos() : paceNanos - BURST_SYNCS * SYNC_SPACING_NANOS;
    }

    /** Starts a sync, if one is wanted and none is running. */
    public void commit() {
        if (!wantsCommit()) return;
        write();
        Segment written = active;
        long ticket = appended;
        int end = written.end;
        long startNanos = platform.loop().nanos();
        syncing = true;
        urgent = false;
        paceNanos = (paceNanos - startNanos > 0 ? paceNanos : startNanos) + SYNC_SPACING_NANOS;
        boolean rolled = (rollWanted || active.entries >= SEGMENT_ENTRIES || active.end >= SEGMENT_BYTES) && roll();
        written.records().file().sync(() -> {
            long tookNanos = platform.loop().nanos() - startNanos;
            syncTime.record(tookNanos);
            syncNanos = Math.min(tookNanos, lastSyncNanos);
            lastSyncNanos = tookNanos;
            syncing = false;
            synced = ticket;
            written.syncedEnd = end;
            if (rolled) written.finish();
            onSynced.run();
        });
    }

    /** Fills space ahead while nothing waits for the disk, to keep that work away from receipts. */
    public void prepare() {
        if (syncing || room() >= RESERVE_BYTES + GROWTH_BYTES / 2 || !grow(RESERVE_BYTES)) return;
        wanted = ++appended;
    }

    /** Begins a new segment at the next commit, so that this one can expire. */
    void rollSoon() {
        rollWanted = true;
        wanted = ++appended;
    }

    void retryGrowth() {
        growAgainAtNanos = platform.loop().nanos();
    }

    Segment active() {
        return active;
    }

    Entry append(Label label, byte[] content, boolean isNew) {
        label.write(head.clear().u8(Segment.RecordType.ENTRY.ordinal()));
        int position = frame(content);
        int indexBefore = active.indexBytes;
        active.index(label, position, isNew);
        writtenBytes += active.indexBytes - indexBefore;
        return new Entry(label, active, position);
    }

    void append(Progress progress) {
        active.progress = progress;
        if (room() < SLACK_BYTES) return;
        progress.write(head.clear().u8(Segment.RecordType.PROGRESS.ordinal()).i32(active.syncedEnd));
        frame(NOTHING);
    }

    void append(Fence fence) {
        active.fence = fence;
        fence.write(head.clear().u8(Segment.RecordType.FENCE.ordinal()));
        frame(NOTHING);
    }

    /** Hands what was appended to the file, where it can be read. */
    void write() {
        if (unwritten.size() == 0) return;
        active.records().write(active.end - unwritten.size(), unwritten.array(), unwritten.size());
        unwritten = unwritten.array().length > GROWTH_BYTES ? new WireWriter(GROWTH_BYTES) : unwritten.clear();
    }

    private int frame(byte[] content) {
        int position = active.end;
        int before = unwritten.size();
        active.records().frame(unwritten, position, head, content);
        active.end += unwritten.size() - before;
        writtenBytes += unwritten.size() - before;
        appended++;
        return position;
    }

    private int room() {
        return allocated - active.end - active.indexBytes;
    }

    private boolean grow(int needed) {
        if (platform.loop().nanos() - growAgainAtNanos < 0) return false;
        try {
            fill(active, allocated, allocated + needed - room() + GROWTH_BYTES);
            return true;
        } catch (DiskFullException e) {
            growAgainAtNanos = platform.loop().nanos() + FULL_RETRY_NANOS;
            return false;
        } finally {
            allocated = (int) active.records().file().size();
        }
    }

    private boolean roll() {
        Segment next = Segment.create(
                platform.disk(),
                directory,
                active.number + 1,
                platform.loop().random().nextLong());
        // A reserve that the old segment has to spare moves to the new one, so that a full disk can roll too.
        int keep = active.end + active.indexBytes + SLACK_BYTES;
        allocated = Math.min(allocated, keep);
        active.records().file().truncate(allocated);
        try {
            fill(next, 0, ZEROS.length);
        } catch (DiskFullException e) {
            next.close();
            platform.disk().delete(next.name);
            rollWanted = false;
            return false;
        }
        Progress progress = active.progress;
        Fence fence = active.fence;
        active = next;
        allocated = ZEROS.length;
        rollWanted = false;
        retryGrowth();
        append(progress);
        if (!fence.equals(Fence.NONE)) append(fence);
        return true;
    }

    private static void fill(Segment segment, int from, int until) {
        for (int at = from; at < until; at += ZEROS.length) segment.records().write(at, ZEROS, ZEROS.length);
    }
}
