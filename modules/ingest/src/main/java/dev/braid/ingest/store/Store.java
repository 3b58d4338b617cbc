package dev.braid.ingest.store;

import dev.braid.cluster.Shard;
import dev.braid.frame.Batch;
import dev.braid.platform.Disk;
import dev.braid.platform.DiskFullException;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.platform.Platform;
import dev.braid.wire.Digest;
import dev.braid.wire.WireReader;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A member's batches, seals and votes, found by window. A later record with the same key replaces an earlier one. */
public final class Store {
    static final String ROOT = "ingest";

    private static final int UNSYNCED_HEAP_DIVISOR = 16,
            LEAST_UNSYNCED_BYTES = 24 << 20,
            MOST_UNSYNCED_BYTES = 256 << 20;
    private static final int LARGE_BATCH_BYTES = 24 << 20;

    private final Loop loop;
    private final Disk disk;
    private final String directory;
    private final String shard;
    private final Log log;
    private final Pieces pieces;
    private final Bookmark bookmark;
    private boolean wasOverwritten;
    /** What {@link #preload} has read, while it is being used. */
    private final Map<Entry, Content> preloaded = new HashMap<>();

    private final List<Segment> segments = new ArrayList<>();
    private final OpenSegments openSegments = new OpenSegments();
    private final HeapShare heapShare = new HeapShare();
    private final PageIndex index;
    private final OldPages oldPages;
    private final ContentCache cache = new ContentCache(heapShare);
    private final LinkedHashMap<Digest, Label> damaged = new LinkedHashMap<>();

    private final Metrics.Counter damage;
    private Frontiers progress = Frontiers.NONE;
    private Fence fence = Fence.NONE;
    private CatalogMark catalogMark = CatalogMark.NONE;
    private long liveFromWindow;
    private long sealsAdded;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads.
    private long touched;

    private int unsyncedAtStart;
    private boolean lostEntries;
    private boolean isFlawed;

    public Store(Platform platform, String shard, Runnable onSynced) {
        this.shard = shard;
        loop = platform.loop();
        disk = platform.disk();
        Metrics.Counter readOnLoop = platform.metrics()
                .counter(
                        "braid_ingest_loop_read_entries_total",
                        "Entries of the index that were read while the loop waited",
                        "trio",
                        shard);
        index = new PageIndex(
                heapShare, openSegments, () -> segments.getLast().salt, this::indexDamaged, readOnLoop::add);
        oldPages = new OldPages(loop, index, heapShare);
        damage = platform.metrics()
                .counter("braid_ingest_damaged_records_total", "Damaged records found in the log", "trio", shard);
        directory = directory(shard);
        SpareSegment.delete(disk, directory);
        for (String name : disk.list(directory))
            if (name.lastIndexOf('/') == directory.length()) segments.add(Segment.load(disk, name, nextNumber()));
        bookmark = new Bookmark(disk, directory);
        for (Segment segment : segments) {
            if (!bookmark.isBeyond(segment)) continue;
            wasOverwritten = true;
            // The segment grows with every start, also before its member has merged.
            bookmark.moveTo(segment, Integer.MAX_VALUE);
        }
        if (segments.isEmpty() || segments.getLast().finished)
            segments.add(Segment.create(platform, directory, nextNumber()));
        for (Segment segment : segments) adopt(segment, onSynced);
        segments.getLast().progress = progress;
        segments.getLast().fence = fence;
        segments.getLast().catalogMark = catalogMark;
        for (Segment segment : segments)
            segments.getLast().serial = Math.max(segments.getLast().serial, segment.serial);
        for (Segment segment : segments.reversed())
            if (segments.getLast().reach == null) segments.getLast().reach = segment.reach;
        liveFrom(progress.settledBefore());
        log = new Log(platform, directory, segments.getLast(), () -> {
            followRoll();
            onSynced.run();
        });
        pieces = new Pieces(disk, log, segments);
        for (Segment segment : segments) segment.borrowed.forEach(pieces::keep);
        // The segment that holds the fence or the mark may expire before this one is finished.
        if (!fence.equals(Fence.NONE)) note(fence);
        if (!catalogMark.equals(CatalogMark.NONE) && log.hasRoomForFence()) log.append(catalogMark);
    }

    public String shard() {
        return shard;
    }

    /** A further shard's is inside its trio's, which may be a link to another volume. */
    static String directory(String shard) {
        String trio = Shard.trioOf(shard);
        return ROOT + "/trio-" + URLEncoder.encode(trio, StandardCharsets.UTF_8) + shard.substring(trio.length());
    }

    /** The highest number among the shards whose logs are inside this one. */
    public int shardsOnDisk() {
        int number = Shard.MOST;
        while (number > Shard.FIRST
                && disk.list(directory(Shard.nameOf(shard, number))).isEmpty()) number--;
        return number;
    }

    List<Segment> segments() {
        followRoll();
        return List.copyOf(segments);
    }

    private void followRoll() {
        if (segments.getLast().number != log.active().number) segments.add(log.active());
    }

    public Log log() {
        return log;
    }

    public HeapShare heapShare() {
        return heapShare;
    }

    public OldPages oldPages() {
        return oldPages;
    }

    /** Whether so much waits in memory for the disk that this member should take no batch from a source. */
    public boolean isDiskBehind() {
        return log.unsyncedBytes() > unsyncedShareBytes();
    }

    /** Whether it may take no copy either. A large batch of its own doesn't bring it that far. */
    public boolean isDiskFarBehind() {
        return log.unsyncedBytes() > unsyncedShareBytes() + Math.max(unsyncedShareBytes(), LARGE_BATCH_BYTES);
    }

    private long unsyncedShareBytes() {
        return Math.clamp(
                heapShare.partOfHeap(UNSYNCED_HEAP_DIVISOR), heapShare.of(LEAST_UNSYNCED_BYTES), MOST_UNSYNCED_BYTES);
    }

    public Pieces pieces() {
        return pieces;
    }

    /** Whether what was found at the start is durable. A killed process leaves writes that were never synced. */
    public boolean startSynced() {
        return unsyncedAtStart == 0 && log.reached(1);
    }

    public Frontiers progress() {
        return progress;
    }

    public void note(Frontiers newer) {
        if (newer.equals(progress)) return;
        progress = newer;
        log.append(progress);
    }

    /** Null on a new disk, and on one that only release 0.3 has written. */
    public @Nullable Reach reach() {
        return log.active().reach;
    }

    /** That of the segment which is being written. It asks the disk only if that isn't the known one. */
    public Reach.Origin origin(Reach.Origin known) {
        Segment active = log.active();
        return known.segment() == active.number && known.birth() != 0
                ? known
                : new Reach.Origin(active.number, disk.birth(active.name));
    }

    /** Whether the segment is now another file, as after a restore from a backup. */
    public boolean isCopyOf(Reach.Origin origin) {
        return origin.birth() != 0
                && segments.stream()
                        .filter(segment -> segment.number == origin.segment())
                        .mapToLong(segment -> disk.birth(segment.name))
                        .anyMatch(birth -> birth != 0 && birth != origin.birth());
    }

    /** Whether the log was found shorter than it has been, as when a backup is copied over its files. */
    public boolean wasOverwritten() {
        return wasOverwritten;
    }

    /** Whether the start found the log to go at least this far. Only a footer shows that an earlier segment has its tail. */
    boolean reaches(long salt, int position) {
        for (Segment segment : segments) {
            if (segment.salt == salt) return segment.end >= position;
            if (!segment.finished) return false;
        }
        return false;
    }

    /** Whether this run has seen any sign that records are gone from before the log's end. */
    public boolean mayHaveLostRecords() {
        return isFlawed || lostEntries || wasOverwritten;
    }

    /** Takes the log as it is for whole. */
    public void renewBookmark() {
        bookmark.delete();
        moveBookmark();
    }

    public void moveBookmark() {
        bookmark.moveTo(log.active(), log.active().syncedEnd);
    }

    public void note(Reach newer) {
        log.active().reach = newer;
        log.append(progress);
    }

    /** It is written with the next note of progress. */
    public void noteLazily(Reach newer) {
        log.active().reach = newer;
    }

    public Fence fence() {
        return fence;
    }

    /** False if there is no room. */
    public boolean note(Fence newer) {
        if (!log.hasRoomForFence()) return false;
        fence = newer;
        log.append(fence);
        return true;
    }

    public CatalogMark catalogMark() {
        return catalogMark;
    }

    /** Does nothing if there is no room. Then there is none for a seal either. */
    public void note(CatalogMark newer) {
        if (newer.equals(catalogMark) || !log.hasRoomForFence()) return;
        catalogMark = newer;
        log.append(newer);
    }

    /** Appends a record, for which the log must have room. */
    public Entry add(Label label, byte[] content) {
        return add(label, Content.of(content));
    }

    /** The same, for content whose pieces are in this log. */
    public Entry add(Label label, Content content) {
        boolean isNotice = Notice.is(label), isBatch = label.kind() == Label.Kind.BATCH && !isNotice;
        if (isNotice) content = prepareNotice(label, content);
        else if (isBatch && content.isWhole() && content.isLarge()) content = pieces.cut(content.head(), label);
        if (!content.isWhole()) for (BatchPiece piece : content.pieces()) pieces.keep(piece, label);
        boolean isNew = find(label.firstWindow(), label.key()) == null;
        boolean isSmallBatch = isBatch && content.isWhole();
        long cachedAt =
                isSmallBatch ? cache.add(content.head(), label.lastWindow(), liveFromWindow) : ContentCache.NOWHERE;
        Entry entry = log.append(label, content, isNew, cachedAt);
        followRoll();
        index.add(entry, isNew);
        if (!isNew) damaged.remove(label.key());
        if (label.kind() == Label.Kind.SEAL) sealsAdded++;
        boolean mayBeLate = label.marks().ownFrom() > label.firstWindow();
        if (isSmallBatch && mayBeLate) pieces.remember(label.key(), content.head(), log.active().end - content.size());
        return entry;
    }

    /** Files a notice's mentions. Returns its content with the late batches' own records for pieces, if those were written lately. */
    private Content prepareNotice(Label label, Content content) {
        Notice notice = Notice.decode(content);
        for (Label mention : notice.mentions(label))
            if (!holds(mention.firstWindow(), mention.key())) add(mention, Content.EMPTY);
        if (content.isLarge()) return content;
        var shared = new ArrayList<BatchPiece>();
        for (Notice.Late late : notice.batches())
            if (pieces.reuse(late.key(), label) instanceof BatchPiece piece) shared.add(piece);
            else return content;
        return new Content(notice.header().toBytes(), shared);
    }

    /** Damage can take a mention without a trace, and leave its notice. False while the notice is damaged too, or there is no room. */
    public boolean restoreMentions(Entry notice) {
        if (!mayHaveLostRecords()) return true;
        if (!(content(notice) instanceof Content content)) return false;
        for (Label mention : Notice.decode(content).mentions(notice.label())) {
            if (holds(mention.firstWindow(), mention.key())) continue;
            if (!log.hasRoomForAwaitedBatch(0)) return false;
            add(mention, Content.EMPTY);
        }
        return true;
    }

    /** Filing would wait for memory twice for each batch of a block. Here those waits overlap. */
    public void prefetch(List<Label> batches) {
        long window = batches.getLast().firstWindow();
        if (window >= liveFromWindow) touched = index.load(Page.of(window)).touch(batches);
    }

    /** How many seals have been added in this run. */
    public long sealsAdded() {
        return sealsAdded;
    }

    /** The entry with this key among those that touch the window's page, even if it is damaged. */
    public @Nullable Entry find(long window, Digest key) {
        return index.find(Page.of(window), key);
    }

    /** Whether the record is here, and not known to be damaged. */
    public boolean holds(long window, Digest key) {
        return find(window, key) != null && !isDamaged(key);
    }

    public boolean isDamaged(Digest key) {
        return !damaged.isEmpty() && damaged.containsKey(key);
    }

    public Collection<Label> damaged() {
        return damaged.values();
    }

    /** A view of a page's entries, which must not be used across an {@link #add}. */
    public Collection<Entry> entries(long page) {
        return index.contains(page) ? index.load(page).entries.values() : List.of();
    }

    /** A view of the batches that overlap a window, in the order of the log. */
    public List<Entry> batchesIn(long window) {
        return index.load(Page.of(window)).batchesIn(window);
    }

    /** Those of one source, which is no one-off. */
    public List<Entry> batchesOf(SourceId source, long window) {
        return index.load(Page.of(window)).batchesOf(source, window);
    }

    public List<Entry> endorsementsIn(long window) {
        Page page = index.load(Page.of(window));
        return page.endorsements.stream()
                .map(page.entries::get)
                .filter(entry -> entry.label().firstWindow() == window)
                .toList();
    }

    /** A view of the {@linkplain Mention mentions} in a window's page, by the key of their batch. */
    public Map<Digest, List<Label>> mentionsAround(long window) {
        return index.loadOutline(Page.of(window)).mentions;
    }

    /** The source's other batches, and the records of its disputes, that overlap this one. */
    public List<Label> overlapping(Label label) {
        List<Label> found = List.of();
        long first = Page.of(label.firstWindow());
        for (long page = first; page <= Page.of(label.lastWindow()); page++) {
            if (page > first && !index.contains(page)) continue;
            for (Entry entry : index.recordsAround(page, label)) {
                Label other = entry.label();
                boolean seen = page > first && Page.of(other.firstWindow()) < page;
                if (seen || other.key().equals(label.key())) continue;
                if (found.isEmpty()) found = new ArrayList<>();
                found.add(other);
            }
        }
        return found;
    }

    /** Whether a stored batch came before all that overlap it. A record that replaces another keeps that one's place. */
    public boolean comesFirst(Label batch) {
        for (long page = Page.of(batch.firstWindow()); page <= Page.of(batch.lastWindow()); page++)
            for (Entry entry : index.recordsAround(page, batch)) {
                Label other = entry.label();
                if (other.key().equals(batch.key())) break;
                if (other.kind() == Label.Kind.BATCH) return false;
            }
        return true;
    }

    /** False if a stored batch overlaps nothing, which is nearly always quick to tell. */
    public boolean hasOverlaps(Label label) {
        for (long page = Page.of(label.firstWindow()); page <= Page.of(label.lastWindow()); page++)
            if (index.loadOutline(page).hasOverlaps) return true;
        return false;
    }

    /**
     * At least those batches of the windows from {@code oldest} up to {@code window} that were stored once that one was
     * open. It reads only the newest segments' indexes, so it suits a start.
     */
    public List<Label> batchesStoredSince(long window, long oldest) {
        var labels = new ArrayList<Label>();
        for (Segment segment : segments) {
            if (segment.finished && segment.progress.closedBefore() < window) continue;
            for (Segment.Part part :
                    segment.parts.subMap(Page.of(oldest), Page.of(window) + 1).values())
                lostEntries |= !openSegments.use(segment).readPart(part, entry -> {
                    if (entry.label().kind() == Label.Kind.BATCH) labels.add(entry.label());
                });
        }
        return labels;
    }

    /** About what its index and its cache take, with the records that wait for the disk. */
    public long heapBytes() {
        return index.heapBytes() + cache.heapBytes() + oldPages.waitingBytes() + log.unsyncedBytes();
    }

    /** How many entries the live pages keep in memory. */
    public int liveEntries() {
        return index.liveEntries();
    }

    /** Whether an index has been rebuilt since the last call, in which case damaged records have gone without a trace. */
    public boolean takeLostEntries() {
        boolean lost = lostEntries;
        isFlawed |= lost;
        lostEntries = false;
        return lost;
    }

    /** How often a page has turned out to hold less than its {@link #keySum} said, which voids earlier comparisons with peers. */
    public long shrunkPages() {
        return index.shrunkPages();
    }

    /** The first page from this one on that holds anything, or {@link Long#MAX_VALUE}. */
    public long nextPage(long page) {
        return index.next(page);
    }

    /** The sum of a page's keys, which is equal at members that hold the same batches and seals. */
    public long keySum(long page) {
        return index.keySum(page);
    }

    /** The same for each slice of a page. */
    public long[] sliceSums(long page) {
        return index.contains(page) ? index.load(page).sliceSums : new long[Page.SLICES];
    }

    /** The bytes of an entry that is no batch, or null if it is damaged. */
    public byte @Nullable [] read(Entry entry) {
        return content(entry) instanceof Content content ? Pieces.join(content, pieces::read) : null;
    }

    /** An entry's content, or null if it is damaged or has expired. A large batch's pieces are checked only by {@link #preload}. */
    public @Nullable Content content(Entry entry) {
        if (cache.has(entry.cachedAt)) return Content.of(cache.get(entry.cachedAt));
        if (isDamaged(entry.label().key()) || entry.segment.isDeleted) return null;
        if (preloaded.get(entry) instanceof Content content) return content;
        Content content = log.pending(entry.segment.salt, entry.position) instanceof WireReader record
                ? Contents.of(bodyOf(record), pieces::read)
                : Contents.read(openSegments.use(entry.segment).records(), entry, pieces::read);
        if (content == null) noteDamaged(entry);
        return content;
    }

    /** The same for a reader of rows, and so null also for a large batch that {@link #preload} has not just checked. */
    public @Nullable Content checkedContent(Entry entry) {
        Content content = content(entry);
        return content == null || content.isWhole() || preloaded.containsKey(entry) ? content : null;
    }

    private static WireReader bodyOf(WireReader record) {
        int bodyAt = record.position() + RecordFile.HEADER_BYTES;
        return new WireReader(record.array(), bodyAt, record.i32());
    }

    private void noteDamaged(Entry entry) {
        Label label = entry.label();
        // A damaged vote may be the only copy, and the peers stand in for it.
        boolean isCopy = label.kind() != Label.Kind.VOTE && label.kind() != Label.Kind.DISPUTE;
        if (isCopy && damaged.put(label.key(), label) == null) damage.add(1);
    }

    /** The batch of some content that {@link #preload} has read. A large one stays on disk until its rows are wanted. */
    public Batch batch(Content content) {
        if (content.isWhole()) return Batch.decode(content.head());
        return Batch.onDisk(
                content.head(),
                content.size(),
                (from, until) -> Pieces.join(content, from, until, pieces::readWritten));
    }

    /** Reads a piece of the batch with this key for a peer. It gives null if the piece is damaged or gone. */
    public void readPiece(long window, Digest key, BatchPiece piece, Consumer<byte @Nullable []> done) {
        var bytes = new byte[piece.length()];
        if (!pieces.isWritten(piece)) done.accept(pieces.read(piece, bytes, 0) ? bytes : null);
        else
            loop.offload(Loop.Priority.INGEST, () -> pieces.readWritten(piece, bytes, 0), intact -> {
                if (!intact && find(window, key) instanceof Entry entry) check(entry);
                done.accept(intact ? bytes : null);
            });
    }

    /** Finds out, on another thread, whether an entry is damaged. */
    private void check(Entry entry) {
        preload(List.of(entry), 1, Loop.Priority.BACKGROUND, () -> {});
    }

    /**
     * Runs {@code use} once {@link #content} can give these entries, up to so many bytes of them, without holding up the loop:
     * at once for those that are cached, and otherwise after reading and checking them on another thread.
     */
    public void preload(List<Entry> entries, long maxBytes, Loop.Priority priority, Runnable use) {
        var cold = new ArrayList<Entry>();
        for (Entry entry : entries) {
            if (cache.has(entry.cachedAt)) continue;
            Label label = entry.label();
            if (log.pending(entry.segment.salt, entry.position) == null) {
                if (label.kind() == Label.Kind.BATCH || label.lastWindow() < liveFromWindow) cold.add(entry);
            } else if (content(entry) instanceof Content unwritten && !unwritten.isWhole()) {
                log.afterSync(() -> preload(entries, maxBytes, priority, use));
                return;
            }
        }
        var readers = new HashMap<Long, RecordFile>();
        for (Entry entry : cold)
            if (!readers.containsKey(entry.segment.number) && !entry.segment.isDeleted)
                readers.put(entry.segment.number, entry.segment.openAgain());
        cold.removeIf(entry -> !readers.containsKey(entry.segment.number));
        if (cold.isEmpty()) {
            use.run();
            return;
        }
        loop.offload(priority, () -> readAll(cold, maxBytes, readers), contents -> {
            for (RecordFile reader : readers.values()) reader.file().close();
            for (int i = 0; i < contents.size(); i++)
                if (contents.get(i) instanceof Content content) preloaded.put(cold.get(i), content);
                else if (!cold.get(i).segment.isDeleted) noteDamaged(cold.get(i));
            use.run();
            for (int i = 0; i < contents.size(); i++) preloaded.remove(cold.get(i));
        });
    }

    /** Null stands for a damaged record. */
    private List<@Nullable Content> readAll(List<Entry> entries, long maxBytes, Map<Long, RecordFile> readers) {
        var contents = new ArrayList<@Nullable Content>();
        for (long bytes = 0; contents.size() < entries.size() && bytes < maxBytes; ) {
            Entry entry = entries.get(contents.size());
            RecordFile records = Objects.requireNonNull(readers.get(entry.segment.number));
            Content content = Contents.read(records, entry, pieces::readWritten);
            if (content != null && !content.isWhole() && !pieces.areIntact(content)) content = null;
            contents.add(content);
            if (content != null) bytes += content.size();
        }
        return contents;
    }

    /** The first finished segment with at least this number. */
    @Nullable
    Segment finishedFrom(long number) {
        for (Segment segment : segments) if (segment.number >= number && segment.finished) return segment;
        return null;
    }

    /** Reads the entries in a damaged stretch of a segment, which marks them, and its index, which rebuilds that. */
    void noteDamage(Segment segment, int from, int until) {
        if (segment.isDeleted) return;
        for (long page : segment.parts.keySet())
            for (Entry entry : entries(page))
                if (entry.segment.number == segment.number && entry.position >= from && entry.position < until)
                    content(entry);
    }

    /** The scrubber has found a damaged piece of the record with this label, which may have been replaced since. */
    void suspect(Label label) {
        long window = label.lastWindow();
        if (index.contains(Page.of(window)) && find(window, label.key()) instanceof Entry entry) check(entry);
    }

    /** Lets go of what belongs to earlier windows. */
    public void liveFrom(long window) {
        liveFromWindow = window;
        index.liveFrom(Page.of(window));
    }

    /** Deletes the segments that hold nothing from this window on. */
    public void dropBefore(long window) {
        long page = Page.of(window);
        Segment active = log.active();
        if (!active.parts.isEmpty() && active.lastPage() < page) log.rollSoon();
        index.dropBefore(page);
        damaged.values().removeIf(label -> label.lastWindow() < window);
        for (Iterator<Segment> all = segments.iterator(); all.hasNext(); ) {
            Segment segment = all.next();
            if (!all.hasNext() || !segment.finished || segment.lastPage() >= Math.max(0, page)) continue;
            all.remove();
            openSegments.close(segment);
            bookmark.delete(segment);
            disk.delete(segment.name);
            segment.isDeleted = true;
            pieces.forget(segment);
            log.retryGrowth();
        }
    }

    public long bytes() {
        long bytes = 0;
        for (Segment segment : segments) bytes += segment.bytes();
        return bytes;
    }

    /** How much more the log could take, if it left nothing for others. */
    public long freeBytes() {
        return disk.freeBytes(directory) + log.room();
    }

    /** How many bytes go with the windows before each. */
    public SortedMap<Long, Long> freedBefore() {
        var freed = new TreeMap<Long, Long>();
        for (Segment segment : segments)
            freed.merge((segment.lastPage() + 1) * Page.WINDOWS, segment.bytes(), Long::sum);
        return freed;
    }

    /** Ends the segment being written if it spans more than so many windows or bytes, because only whole segments expire. */
    public void limitSegment(long windows, long bytes, long presentWindow) {
        Segment active = log.active();
        followRoll();
        if (active.entries == 0) return;
        if (active.begunInWindow == 0) active.begunInWindow = presentWindow;
        if (presentWindow - active.begunInWindow >= windows || active.end >= bytes) log.rollSoon();
    }

    private long nextNumber() {
        return segments.isEmpty() ? 0 : segments.getLast().number + 1;
    }

    private void adopt(Segment segment, Runnable onSynced) {
        progress = progress.max(segment.progress);
        fence = fence.max(segment.fence);
        if (!segment.catalogMark.equals(CatalogMark.NONE)) catalogMark = segment.catalogMark;
        damage.add(segment.damagedSpans);
        isFlawed |= segment.damagedSpans > 0;
        index.adopt(segment);
        if (segment.finished || segment.number == segments.getLast().number) return;
        unsyncedAtStart++;
        segment.records().file().sync(() -> {
            unsyncedAtStart--;
            try {
                segment.finish();
            } catch (DiskFullException e) {
                // Its index stays in memory, and it may expire like any other.
                segment.finished = true;
            }
            onSynced.run();
        });
    }

    private void indexDamaged() {
        damage.add(1);
        lostEntries = true;
    }
}
