package dev.braid.ingest.store;

import dev.braid.platform.Disk;
import dev.braid.wire.Digest;
import dev.braid.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads the {@linkplain BatchPiece pieces} of a log. It knows the newest by their digests, so a batch that comes again with another
 * stamp, or inside a notice, is neither copied nor written again, and a copy that broke off goes on where it was.
 */
public final class Pieces {
    static final int PIECE_BYTES = 64 << 10;

    /** Room for any batch's header. */
    static final int HEAD_BYTES = 2 << 10;

    /** Half a gibibyte of large batches, in a mebibyte of heap. */
    private static final int MOST_REMEMBERED = 8192;

    private final Disk disk;
    private final Log log;
    private final LinkedHashMap<Digest, BatchPiece> newest = new LinkedHashMap<>(16, 0.75f, true);
    /** Other threads read only the segments' names. */
    private final Map<Long, Segment> segmentsBySalt = new ConcurrentHashMap<>();

    private final byte[] scratch = new byte[PIECE_BYTES];

    Pieces(Disk disk, Log log, Iterable<Segment> segments) {
        this.disk = disk;
        this.log = log;
        for (Segment segment : segments) segmentsBySalt.put(segment.salt, segment);
    }

    /** Where the piece that begins at some offset ends. Cuts count from the end, so a longer header moves none but the first. */
    static int endOfPiece(int from, int size) {
        return from + 1 + (size - from - 1) % PIECE_BYTES;
    }

    /** An intact piece with this digest, if one was written lately. It is then kept for as long as the label's record would be. */
    public @Nullable BatchPiece reuse(Digest digest, Label user) {
        BatchPiece piece = newest.get(digest);
        if (piece == null) return null;
        if (!read(piece, piece.length() <= scratch.length ? scratch : new byte[piece.length()], 0)) {
            newest.remove(digest);
            return null;
        }
        keep(piece, user);
        return piece;
    }

    /** Appends a piece, for which the log must have room. */
    public BatchPiece add(Digest digest, byte[] bytes, Label user) {
        BatchPiece piece = remember(digest, bytes, log.appendPiece(bytes));
        keep(piece, user);
        return piece;
    }

    /** Notes bytes of the active segment that another record may want to share. */
    BatchPiece remember(Digest digest, byte[] bytes, int position) {
        Segment segment = log.active();
        segmentsBySalt.putIfAbsent(segment.salt, segment);
        var piece = new BatchPiece(
                digest, bytes.length, RecordFile.checksum(bytes, 0, bytes.length), segment.salt, position);
        newest.put(digest, piece);
        if (newest.size() > MOST_REMEMBERED) newest.pollFirstEntry();
        return piece;
    }

    /** Appends those pieces of a large batch that aren't here. */
    Content cut(byte[] whole, Label label) {
        var pieces = new ArrayList<BatchPiece>();
        for (int from = HEAD_BYTES, until; from < whole.length; from = until) {
            until = endOfPiece(from, whole.length);
            Digest digest = Digest.of(whole, from, until - from);
            BatchPiece held = reuse(digest, label);
            pieces.add(held != null ? held : add(digest, Arrays.copyOfRange(whole, from, until), label));
        }
        return new Content(Arrays.copyOf(whole, HEAD_BYTES), pieces);
    }

    void keep(BatchPiece piece, Label user) {
        keep(piece.salt(), Page.of(user.lastWindow()));
    }

    void keep(long salt, long throughPage) {
        if (segmentsBySalt.get(salt) instanceof Segment segment)
            segment.lentThroughPage = Math.max(segment.lentThroughPage, throughPage);
    }

    void forget(Segment deleted) {
        segmentsBySalt.remove(deleted.salt);
    }

    boolean isWritten(BatchPiece piece) {
        return log.pending(piece.salt(), piece.position()) == null;
    }

    /** False if the piece is damaged or gone. */
    boolean read(BatchPiece piece, byte[] into, int offset) {
        WireReader pending = log.pending(piece.salt(), piece.position());
        if (pending == null) return readWritten(piece, into, offset);
        if (pending.remaining() < piece.length()) return false;
        System.arraycopy(pending.array(), pending.position(), into, offset, piece.length());
        return RecordFile.checksum(into, offset, piece.length()) == piece.checksum();
    }

    /** The same on any thread, for a piece that {@link #isWritten}. */
    boolean readWritten(BatchPiece piece, byte[] into, int offset) {
        return segmentsBySalt.get(piece.salt()) instanceof Segment segment
                && disk.read(segment.name, piece.position(), into, offset, piece.length()) == piece.length()
                && RecordFile.checksum(into, offset, piece.length()) == piece.checksum();
    }

    /** One of the two ways to read. */
    interface Reader {
        boolean read(BatchPiece piece, byte[] into, int offset);
    }

    /** All of a content's bytes, or null if a piece is damaged. */
    static byte @Nullable [] join(Content content, Reader reader) {
        return content.isWhole() ? content.head() : join(content, 0, content.size(), reader);
    }

    /** The same for some of them. */
    static byte @Nullable [] join(Content content, int from, int until, Reader reader) {
        var joined = new byte[until - from];
        copyOverlap(content.head(), 0, joined, from);
        int at = content.head().length;
        for (BatchPiece piece : content.pieces()) {
            int end = at + piece.length();
            if (at >= from && end <= until) {
                if (!reader.read(piece, joined, at - from)) return null;
            } else if (at < until && end > from) {
                var whole = new byte[piece.length()];
                if (!reader.read(piece, whole, 0)) return null;
                copyOverlap(whole, at, joined, from);
            }
            at = end;
        }
        return joined;
    }

    /** Each array comes with the offset at which it lies in the content. */
    private static void copyOverlap(byte[] source, int sourceAt, byte[] target, int targetAt) {
        int from = Math.max(sourceAt, targetAt), until = Math.min(sourceAt + source.length, targetAt + target.length);
        if (from < until) System.arraycopy(source, from - sourceAt, target, from - targetAt, until - from);
    }

    /** On any thread. It holds one piece at a time. */
    boolean areIntact(Content content) {
        var buffer = new byte
                [content.pieces().stream().mapToInt(BatchPiece::length).max().orElse(0)];
        return content.pieces().stream().allMatch(piece -> readWritten(piece, buffer, 0));
    }
}
