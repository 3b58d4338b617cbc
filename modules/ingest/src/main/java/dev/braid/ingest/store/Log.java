package dev.braid.ingest.store;

import dev.braid.platform.DiskFile;
import dev.braid.platform.DiskFullException;
import dev.braid.platform.Metrics;
import dev.braid.platform.Platform;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The tail of a member's log, with group commit. Space is filled with zeros ahead of use, so that a sync changes no file
 * metadata and an append never meets a full disk. Records and zeros are written by the thread that syncs them.
 */
public final class Log {
    /** Kept back from batches, for votes and seals. */
    static final int RESERVE_BYTES = 128 << 10;

    /** Kept back from everything, for notes of progress and the segment's footer. */
    private static final int SLACK_BYTES = 8 << 10;

    private static final int GROWTH_BYTES = 256 << 10, MOST_GROWTH_BYTES = 4 << 20;

    /** The zeros ahead are enough for so many commits like the last. */
    private static final int COMMITS_AHEAD = 16, LEAST_COMMITS_AHEAD = 4;

    private static final byte[] ZEROS = new byte[64 << 10];
    private static final byte[] NOTHING = {};

    /** These bound the index in memory, and what a start has to scan. */
    private static final int SEGMENT_ENTRIES = 32_768, SEGMENT_BYTES = 64 << 20;

    private static final long FULL_RETRY_NANOS = 500_000_000;

    private record Waiter(long ticket, Runnable task) {}

    private final Platform platform;
    private final String directory;
    private final Runnable onSynced;
    final SpareSegment spare;
    private final Metrics.Timing syncTime;
    private final WireWriter head = new WireWriter();
    private Commit unwritten = new Commit();
    /** The records of the running sync. */
    private Commit writing = new Commit();

    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private Consumer<Segment> syncListener = _ -> {};
    private Segment active;
    private int allocated;
    private int lastCommitBytes;
    private int lastSegmentBytes;
    private long appended = 1;
    private long wanted = 1;
    private long committed;
    private long synced;
    private long syncs;
    private long syncedSerial;

    /** 0 while the serials stand still. */
    private long nextSerial;

    private long writtenBytes;
    private long writtenClosedBefore;
    private boolean syncing;
    private boolean urgent;
    private boolean rollWanted;
    private long growAgainAtNanos;
    private long lastSyncNanos;
    private long syncNanos;

    Log(Platform platform, String directory, Segment active, Runnable onSynced) {
        this.platform = platform;
        this.directory = directory;
        this.active = active;
        this.onSynced = onSynced;
        syncedSerial = active.serial;
        spare = new SpareSegment(platform.disk(), directory);
        allocated = (int) active.records().file().size();
        growAgainAtNanos = platform.loop().nanos();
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

    /** From the last note of progress that there was room for in this run. */
    public long writtenClosedBefore() {
        return writtenClosedBefore;
    }

    public boolean hasRoomForBatch(int bytes) {
        return hasRoom(bytes + RESERVE_BYTES);
    }

    /** A batch without which no seal can be made may use half of the room that is kept for seals. */
    public boolean hasRoomForAwaitedBatch(int bytes) {
        return hasRoom(bytes + RESERVE_BYTES / 2);
    }

    /** Whether a vote or seal of this size fits. */
    public boolean hasRoom(int bytes) {
        int needed = bytes + 2 * SLACK_BYTES;
        return room() >= needed || grow(needed) || room() >= needed;
    }

    /** A fence may use some of the slack, or a full fencer would keep out the member that could take its place. */
    boolean hasRoomForFence() {
        return hasRoom(0) || room() >= SLACK_BYTES / 2;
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

    /** How many syncs have ended since the start. */
    public long syncs() {
        return syncs;
    }

    /** That of the last sync, or at first the one that was found on the disk. See {@link Serials}. */
    public long serial() {
        return syncedSerial;
    }

    /** Until this is called, each sync repeats the serial that was found. */
    public void countSerialsAfter(long serial) {
        nextSerial = serial + 1;
        appended++;
    }

    /** Whether a sync is wanted, beyond any that is running. */
    public boolean wantsSync() {
        return committed < wanted;
    }

    /** Whether a window is waiting for the next sync. */
    public boolean isUrgent() {
        return urgent;
    }

    /** Starts a sync, if one is wanted and none is running. */
    public void commit() {
        if (syncing) return;
        urgent = false;
        if (!wantsSync()) return;
        long serial = appendSerial();
        Commit records = unwritten;
        unwritten = writing;
        writing = records;
        Segment written = active;
        long ticket = appended;
        int end = written.end;
        long startNanos = platform.loop().nanos();
        syncing = true;
        committed = ticket;
        boolean rolled = (rollWanted || active.entries >= SEGMENT_ENTRIES || active.end >= SEGMENT_BYTES) && roll();
        int ahead = Math.clamp((long) COMMITS_AHEAD * records.size(), GROWTH_BYTES, MOST_GROWTH_BYTES);
        // While commits stay large, the loop itself would otherwise write zeros for each.
        int steadyBytes = Math.min(records.size(), lastCommitBytes);
        lastCommitBytes = records.size();
        ahead = Math.max(ahead, Math.min(LEAST_COMMITS_AHEAD * steadyBytes, SEGMENT_BYTES - allocated));
        spare.follow(records.size(), active.end, lastSegmentBytes);
        int zerosFrom = allocated;
        int zerosUntil = !rolled && room() < RESERVE_BYTES + ahead / 2 && mayGrow() ? allocated + ahead : 0;
        DiskFile file = written.records().file();
        Runnable writes = () -> {
            records.writeTo(file);
            fill(file, zerosFrom, zerosUntil);
        };
        file.writeAndSync(writes, () -> {
            written.records().dropCache();
            records.clear();
            if (zerosUntil > 0) grown(zerosUntil);
            long tookNanos = platform.loop().nanos() - startNanos;
            syncTime.record(tookNanos);
            syncNanos = Math.min(tookNanos, lastSyncNanos);
            lastSyncNanos = tookNanos;
            written.syncedEnd = end;
            syncedSerial = serial;
            syncListener.accept(written);
            syncing = false;
            synced = ticket;
            syncs++;
            if (rolled) written.finish();
            while (!waiters.isEmpty() && reached(waiters.peek().ticket))
                waiters.remove().task.run();
            onSynced.run();
        });
    }

    /** Runs a task once all that was appended so far is synced. */
    public void afterSync(Runnable task) {
        waiters.add(new Waiter(urgentBarrier(), task));
        onSynced.run();
    }

    /** How much waits in memory for the disk. */
    public int unsyncedBytes() {
        return unwritten.size() + writing.size();
    }

    /** The listener runs before anything counts on the sync. */
    void onEachSync(Consumer<Segment> listener) {
        syncListener = syncListener.andThen(listener);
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

    /** Returns where the bytes themselves lie. */
    int appendPiece(byte[] bytes) {
        head.clear().u8(Segment.RecordType.PIECE.ordinal());
        frame(bytes);
        return active.end - bytes.length;
    }

    Entry append(Label label, Content content, boolean isNew, long cachedAt) {
        var type = content.isWhole() ? Segment.RecordType.ENTRY : Segment.RecordType.PIECED_ENTRY;
        label.write(head.clear().u8(type.ordinal()));
        var encoded = new WireReader(head.array(), 1, head.size() - 1);
        if (!content.isWhole()) content.write(head);
        int position = frame(content.isWhole() ? content.head() : NOTHING);
        int indexBefore = active.indexBytes;
        active.index(label, encoded, position, isNew);
        if (!content.isWhole()) active.borrow(label, content);
        writtenBytes += active.indexBytes - indexBefore;
        return new Entry(label, active, position, cachedAt);
    }

    void append(Frontiers progress) {
        active.progress = progress;
        if (room() < SLACK_BYTES) return;
        progress.write(head.clear().u8(Segment.RecordType.PROGRESS.ordinal()).i32(active.syncedEnd));
        if (active.reach != null) active.reach.write(head);
        writtenClosedBefore = progress.closedBefore();
        frame(NOTHING);
    }

    void append(CatalogMark mark) {
        active.catalogMark = mark;
        mark.write(head.clear().u8(Segment.RecordType.CATALOG_MARK.ordinal()));
        frame(NOTHING);
    }

    void append(Fence fence) {
        active.fence = fence;
        fence.write(head.clear().u8(Segment.RecordType.FENCE.ordinal()));
        frame(NOTHING);
    }

    /** With no room for it, the last one stands. */
    private long appendSerial() {
        if (room() < SLACK_BYTES) return active.serial;
        if (nextSerial != 0) active.serial = nextSerial++;
        head.clear().u8(Segment.RecordType.SERIAL.ordinal()).varint(active.serial);
        frame(NOTHING);
        return active.serial;
    }

    /** What lies from a position on, if it may not have reached its file yet. */
    @Nullable
    WireReader pending(long salt, int position) {
        return unwritten.from(salt, position) instanceof WireReader in ? in : writing.from(salt, position);
    }

    private int frame(byte[] content) {
        int position = active.end;
        int length = RecordFile.HEADER_BYTES + head.size() + content.length;
        active.records().frame(unwritten.next(active.salt, position), position, head, content);
        active.end += length;
        writtenBytes += length;
        appended++;
        return position;
    }

    int room() {
        return allocated - active.end - active.indexBytes;
    }

    /** On the loop, for a burst that has outrun the zeros ahead. Only zeros are ever written beyond what is allocated. */
    private boolean grow(int needed) {
        if (!mayGrow()) return false;
        int until = allocated + needed - room() + GROWTH_BYTES;
        fill(active.records().file(), allocated, until);
        return grown(until);
    }

    private boolean mayGrow() {
        return platform.loop().nanos() - growAgainAtNanos >= 0;
    }

    /** Takes on the file's new size, and says whether the disk had room for all of it. */
    private boolean grown(int until) {
        allocated = (int) active.records().file().size();
        if (allocated < until) growAgainAtNanos = platform.loop().nanos() + FULL_RETRY_NANOS;
        return allocated >= until;
    }

    private boolean roll() {
        Segment next = Segment.create(platform, directory, active.number + 1);
        // A reserve that the old segment has to spare moves to the new one, so that a full disk can roll too.
        int keep = active.end + active.indexBytes + SLACK_BYTES;
        allocated = Math.min(allocated, keep);
        active.records().file().truncate(allocated);
        lastSegmentBytes = Math.min(keep, SEGMENT_BYTES);
        spare.becomeIfReady(next);
        if (!fill(next.records().file(), 0, ZEROS.length)) {
            next.close();
            platform.disk().delete(next.name);
            rollWanted = false;
            return false;
        }
        Frontiers progress = active.progress;
        Fence fence = active.fence;
        CatalogMark mark = active.catalogMark;
        next.reach = active.reach;
        next.serial = active.serial;
        active = next;
        allocated = (int) next.records().file().size();
        rollWanted = false;
        retryGrowth();
        append(progress);
        if (!fence.equals(Fence.NONE)) append(fence);
        if (!mark.equals(CatalogMark.NONE)) append(mark);
        return true;
    }

    /** False if the disk is full. */
    static boolean fill(DiskFile file, int from, int until) {
        try {
            for (int at = from; at < until; at += ZEROS.length) file.write(at, ZEROS, 0, ZEROS.length);
            return true;
        } catch (DiskFullException _) {
            return false;
        }
    }
}
