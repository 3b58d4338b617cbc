package dev.braid.ingest.store;

import dev.braid.platform.Disk;
import dev.braid.platform.DiskFile;
import dev.braid.platform.DiskFullException;
import dev.braid.platform.Platform;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One file of the log. Its index is in memory until it is finished, and then at its end, one part for each page, so that
 * a start reads only a short footer.
 */
final class Segment {
    /** What a record holds. Stored by ordinal: add at the end. */
    enum RecordType {
        ENTRY,
        PROGRESS,
        INDEX,
        FOOTER,
        FENCE,
        /** Bytes that only a {@link #PIECED_ENTRY} gives a meaning. */
        PIECE,
        /** An entry whose {@link Content} lies in earlier records, perhaps of earlier segments. */
        PIECED_ENTRY,
        /** A footer that begins with what its segment has {@link #borrowed}. */
        BORROWERS_FOOTER,
        CATALOG_MARK,
        /** One that has the {@link #catalogMark} after that. */
        MARKED_FOOTER,
        /** Ends each commit. See {@link Serials}. */
        SERIAL,
        /** A marked footer that has the last {@link #serial} after the mark. */
        NUMBERED_FOOTER
    }

    /** The index of the entries that touch one page. */
    static final class Part {
        final Segment segment;
        final long page;
        long keySum;
        boolean wasRebuilt;
        private int position;
        private @Nullable WireWriter lines;

        private Part(Segment segment, long page) {
            this.segment = segment;
            this.page = page;
        }
    }

    /** A part as it was at some moment, which another thread may read. */
    final class DetachedPart {
        private final int position;
        private final @Nullable WireReader lines;
        private final @Nullable RecordFile file;

        private DetachedPart(Part part) {
            position = part.position;
            // Lines are only ever added.
            lines = part.lines == null ? null : new WireReader(part.lines.array(), 0, part.lines.size());
            file = lines == null ? openAgain() : null;
        }

        /** False if the index is damaged. */
        boolean read(Consumer<Entry> sink) {
            WireReader in = file == null ? lines : file.read(position);
            if (in != null) readLines(in, sink);
            return in != null;
        }

        void close() {
            if (file != null) file.file().close();
        }
    }

    /** A record that a start has read, and takes on unless it follows a torn write. */
    private record Found(int position, Runnable adopt) {}

    private static final String SUFFIX = ".v1";
    private static final RecordType[] TYPES = RecordType.values();
    private static final byte[] NOTHING = {};
    private static final int PART_OVERHEAD_BYTES = 48;

    final String name;
    final long number;
    final long salt;
    final TreeMap<Long, Part> parts = new TreeMap<>();
    /** The last page for which its entries need pieces of another segment, by that one's salt. */
    final TreeMap<Long, Long> borrowed = new TreeMap<>();
    /** The last page for which some entry needs its pieces. */
    long lentThroughPage = -1;

    Frontiers progress = Frontiers.NONE;
    Fence fence = Fence.NONE;
    CatalogMark catalogMark = CatalogMark.NONE;

    @Nullable
    Reach reach;

    long serial;
    long begunInWindow;
    int end;
    int syncedEnd;
    int entries;
    int indexBytes;
    int damagedSpans;
    boolean finished;
    boolean isDeleted;

    private final Disk disk;

    /** It runs only at the first use, since a spare may be given the name before that. */
    private Supplier<DiskFile> opener;

    private @Nullable RecordFile records;

    private Segment(Disk disk, String name, long number, long salt) {
        this.disk = disk;
        this.name = name;
        this.number = number;
        this.salt = salt;
        opener = () -> disk.open(name);
    }

    static Segment create(Platform platform, String directory, long number) {
        var hex = HexFormat.of();
        long salt = platform.loop().random().nextLong();
        String name = directory + "/" + hex.toHexDigits(number) + hex.toHexDigits(salt) + SUFFIX;
        var segment = new Segment(platform.disk(), name, number, salt);
        segment.opener = () -> DeferredFile.open(platform.disk(), platform.loop(), name);
        return segment;
    }

    /** A number identifies a segment, but names repeat them where release 0.3 overlooked a log and began another. */
    static Segment load(Disk disk, String name, long leastNumber) {
        if (!isName(name)) throw new MalformedException(name + " is not in a format that this release reads");
        String id = name.substring(name.lastIndexOf('/') + 1);
        long number = Math.max(leastNumber, HexFormat.fromHexDigitsToLong(id, 0, 16));
        var segment = new Segment(disk, name, number, HexFormat.fromHexDigitsToLong(id, 16, 32));
        if (segment.readFooter()) segment.close();
        else segment.recover();
        return segment;
    }

    static boolean isName(String name) {
        return name.matches(".*/\\p{XDigit}{32}\\" + SUFFIX);
    }

    RecordFile records() {
        if (records == null) records = new RecordFile(opener.get(), salt);
        return records;
    }

    /** A reader for another thread, which the caller closes. It works on even if the segment is deleted. */
    RecordFile openAgain() {
        return new RecordFile(disk.open(name), salt);
    }

    long bytes() {
        return (long) end + indexBytes;
    }

    void close() {
        if (records != null) records.file().close();
        records = null;
    }

    /** Enters a record under every page that it touches. A record that replaces another leaves the sums alone. */
    void index(Label label, WireReader encoded, int position, boolean isNew) {
        entries++;
        for (long page = Page.of(label.firstWindow()); page <= Page.of(label.lastWindow()); page++) {
            Part part = parts.get(page);
            if (part == null) {
                part = new Part(this, page);
                parts.put(page, part);
                indexBytes += PART_OVERHEAD_BYTES;
            }
            if (part.lines == null) part.lines = new WireWriter().u8(RecordType.INDEX.ordinal());
            int before = part.lines.size();
            part.lines.varint(position).raw(encoded.array(), encoded.position(), encoded.remaining());
            indexBytes += part.lines.size() - before;
            if (isNew) part.keySum += Page.weight(label);
        }
    }

    private void indexFound(Label label, int position) {
        var encoded = new WireWriter();
        label.write(encoded);
        index(label, new WireReader(encoded.toBytes()), position, true);
    }

    void borrow(Label label, Content content) {
        int before = borrowed.size();
        for (BatchPiece piece : content.pieces())
            if (piece.salt() != salt) borrowed.merge(piece.salt(), Page.of(label.lastWindow()), Math::max);
        indexBytes += (borrowed.size() - before) * PART_OVERHEAD_BYTES;
    }

    /** The last page that needs this segment, or -1. */
    long lastPage() {
        return Math.max(lentThroughPage, parts.isEmpty() ? -1 : parts.lastKey());
    }

    /** Hands over a part's entries, oldest first. False if its index was damaged, and had to be rebuilt from the records. */
    boolean readPart(Part part, Consumer<Entry> sink) {
        WireReader in = part.lines != null
                ? new WireReader(part.lines.array(), 0, part.lines.size())
                : records().read(part.position);
        if (in == null) {
            var lines = new WireWriter().u8(RecordType.INDEX.ordinal());
            scan((position, record) -> {
                RecordType type = record.oneOf(TYPES);
                if (type != RecordType.ENTRY && type != RecordType.PIECED_ENTRY) return;
                Label label = Label.read(record);
                if (Page.of(label.firstWindow()) <= part.page && part.page <= Page.of(label.lastWindow()))
                    label.write(lines.varint(position));
            });
            part.lines = lines;
            part.wasRebuilt = true;
            readPart(part, sink);
            return false;
        }
        readLines(in, sink);
        return true;
    }

    DetachedPart detach(Part part) {
        return new DetachedPart(part);
    }

    private void readLines(WireReader in, Consumer<Entry> sink) {
        in.u8();
        // Unshared, the sources' names would be half of a page's memory.
        var sources = new HashMap<SourceId, SourceId>();
        while (in.remaining() > 0) {
            int position = in.bounded(Integer.MAX_VALUE);
            Label label = Label.read(in);
            SourceId source = sources.computeIfAbsent(label.source(), first -> first);
            sink.accept(new Entry(label.with(source, label.marks()), this, position, ContentCache.NOWHERE));
        }
    }

    /** Writes the index, or throws {@link DiskFullException}. The records must be synced already, or it could outlast them. */
    void finish() {
        var out = new WireWriter(indexBytes + 64);
        var footer = new WireWriter().u8(RecordType.NUMBERED_FOOTER.ordinal());
        footer.list(borrowed.entrySet(), (_, loan) -> footer.i64(loan.getKey()).varint(loan.getValue()));
        catalogMark.write(footer);
        progress.write(footer.varint(serial));
        footer.varint(parts.size());
        for (Part part : parts.values()) {
            part.position = end + out.size();
            records().frame(out, part.position, Objects.requireNonNull(part.lines), NOTHING);
            footer.varint(part.page).i64(part.keySum).varint(part.position);
        }
        fence.write(footer);
        if (reach != null) reach.write(footer);
        int footerAt = end + out.size();
        records().frame(out, footerAt, footer, NOTHING);
        out.i32(footerAt);
        int at = end;
        DiskFile file = records().file();
        if (file.size() < at + out.size()) {
            var zeros = new byte[(int) (at + out.size() - file.size())];
            file.write(file.size(), zeros, 0, zeros.length);
        }
        file.truncate(at + out.size());
        file.writeAndSync(() -> file.write(at, out.array(), 0, out.size()), () -> {
            for (Part part : parts.values()) part.lines = null;
            finished = true;
            close();
        });
    }

    private boolean readFooter() {
        WireReader trailer = records().bytes((int) records().file().size() - 4, 4);
        WireReader in = trailer == null ? null : records().read(trailer.i32());
        if (in == null) return false;
        RecordType type = in.oneOf(TYPES);
        if (type == RecordType.BORROWERS_FOOTER
                || type == RecordType.MARKED_FOOTER
                || type == RecordType.NUMBERED_FOOTER) {
            for (long left = in.varint(); left > 0; left--) borrowed.put(in.i64(), in.varint());
            if (type != RecordType.BORROWERS_FOOTER) catalogMark = CatalogMark.read(in);
            if (type == RecordType.NUMBERED_FOOTER) serial = in.varint();
        } else if (type != RecordType.FOOTER) return false;
        end = (int) records().file().size();
        progress = Frontiers.read(in);
        for (long left = in.varint(); left > 0; left--) {
            var part = new Part(this, in.varint());
            part.keySum = in.i64();
            part.position = in.bounded(Integer.MAX_VALUE);
            parts.put(part.page, part);
        }
        if (in.remaining() > 0) fence = Fence.read(in);
        reach = Reach.readIfAny(in);
        finished = true;
        return true;
    }

    /**
     * Indexes an unfinished segment. A gap in what is known to have been synced is damage, and is stepped over. Any other is
     * a torn write, and is cut off with all that follows, or a window could stay closed without the batches that covered it.
     */
    private void recover() {
        var gaps = new ArrayList<Integer>();
        var found = new ArrayList<Found>();
        int[] syncedEnd = {0};
        scan((position, in) -> {
            if (position != end) gaps.add(end);
            switch (in.oneOf(TYPES)) {
                case ENTRY -> {
                    Label label = Label.read(in);
                    found.add(new Found(position, () -> indexFound(label, position)));
                }
                case PROGRESS -> {
                    syncedEnd[0] = Math.max(syncedEnd[0], in.i32());
                    Frontiers noted = Frontiers.read(in);
                    found.add(new Found(position, () -> progress = progress.max(noted)));
                    if (Reach.readIfAny(in) instanceof Reach newer) found.add(new Found(position, () -> reach = newer));
                }
                case FENCE -> {
                    Fence noted = Fence.read(in);
                    found.add(new Found(position, () -> fence = fence.max(noted)));
                }
                case CATALOG_MARK -> {
                    CatalogMark noted = CatalogMark.read(in);
                    found.add(new Found(position, () -> catalogMark = noted));
                }
                case PIECED_ENTRY -> {
                    Label label = Label.read(in);
                    borrow(label, Content.read(in));
                    found.add(new Found(position, () -> indexFound(label, position)));
                }
                case SERIAL -> {
                    long noted = in.varint();
                    found.add(new Found(position, () -> serial = Math.max(serial, noted)));
                }
                case PIECE -> {}
                case INDEX, FOOTER, BORROWERS_FOOTER, MARKED_FOOTER, NUMBERED_FOOTER -> syncedEnd[0] = position;
            }
        });
        while (damagedSpans < gaps.size() && gaps.get(damagedSpans) < syncedEnd[0]) damagedSpans++;
        if (damagedSpans < gaps.size()) {
            end = gaps.get(damagedSpans);
            records().file().truncate(end);
            close();
        }
        for (Found record : found) if (record.position < end) record.adopt.run();
        writeAgainFrom(syncedEnd[0]);
    }

    /** After a failed sync the kernel serves pages that never reached the disk, and syncs them only if they are written again. */
    private void writeAgainFrom(int position) {
        var buffer = new byte[256 << 10];
        for (int at = position; at < end; at += buffer.length)
            records().write(at, buffer, records().file().read(at, buffer, 0, Math.min(buffer.length, end - at)));
    }

    /** Visits every intact record, with {@link #end} at the end of the one before. */
    private void scan(BiConsumer<Integer, WireReader> sink) {
        long size = records().file().size();
        end = 0;
        for (int position = 0; position < size; ) {
            WireReader in = records().read(position);
            if (in == null) {
                position = records().skipZeros(position + 1);
                continue;
            }
            int next = position + RecordFile.HEADER_BYTES + in.remaining();
            sink.accept(position, in);
            position = end = next;
        }
    }
}
