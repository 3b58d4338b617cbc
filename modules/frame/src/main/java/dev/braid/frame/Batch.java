package dev.braid.frame;

import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All of a source's rows from {@code from} up to {@code until}, in the encoding that is sent, stored and digested. A
 * relay's batch has other sources' rows too, so that whoever waits for the relay gets them.
 */
public final class Batch {
    /** As it is encoded, in which a null takes its column's full width. It must fit into one message between nodes. */
    public static final int MAX_BYTES = 30 << 20;

    /** Bounds what a relay's batch expands to. */
    public static final int MAX_RELAYED_SOURCES = 50_000;

    private static final int SPAN_FORMAT = 1, ONE_OFF_FORMAT = 2, RELAY_FORMAT = 3;
    private static final OneOff.Timing[] TIMINGS = OneOff.Timing.values();
    private static final BitSet NONE = new BitSet(0);
    private static final int PIECE_BYTES = 1 << 20;

    /** The rows would take over {@link #MAX_BYTES}. */
    public static final class TooLarge extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final byte[] bytes;
    private final @Nullable OneOff oneOff;
    private final String source;
    private final long from;
    private final long until;
    private final boolean last;
    private final int rowCount;
    private final int columnsAt;
    private @Nullable Digest digest;
    private @Nullable Digest alias;

    private Batch(byte[] bytes) {
        this.bytes = bytes;
        var in = new WireReader(bytes);
        oneOff = readOneOff(in);
        source = in.text();
        from = in.varint();
        until = from + in.varint();
        last = in.bool();
        rowCount = in.bounded(in.remaining());
        columnsAt = in.position();
    }

    public static Batch of(String source, long from, long until, boolean last, Rows rows) {
        return of(new Head(source, from, until, last, null), rows, null, Integer.MAX_VALUE);
    }

    /** All of a batch but its rows. */
    record Head(
            String source,
            long from,
            long until,
            boolean last,
            @Nullable OneOff mark) {
        WireWriter write(int rowCount, WireWriter out) {
            if (mark == null) out.u8(SPAN_FORMAT);
            else out.u8(ONE_OFF_FORMAT).u8(mark.timing().ordinal()).digest(mark.id());
            return out.text(source)
                    .varint(from)
                    .varint(until - from)
                    .bool(last || mark != null)
                    .varint(rowCount);
        }
    }

    /**
     * Of the chosen rows in their order, or of all. A large batch is encoded twice, first to learn its size, since an array that
     * grows would take three times as much. Beyond {@code mostBytes} it throws {@link TooLarge}.
     */
    static Batch of(Head head, Rows rows, int @Nullable [] chosen, int mostBytes) {
        long[] spilled = {0};
        WireWriter rest = encode(head, rows, chosen, piece -> spilled[0] += piece.size());
        if (spilled[0] + rest.size() > mostBytes) throw new TooLarge();
        if (spilled[0] == 0) return new Batch(rest.toBytes());
        ByteBuffer whole = ByteBuffer.allocate((int) spilled[0] + rest.size());
        Consumer<WireWriter> append = piece -> whole.put(piece.array(), 0, piece.size());
        append.accept(encode(head, rows, chosen, append));
        return new Batch(whole.array());
    }

    /** The digest that such a batch would have. */
    static Digest digestOf(Head head, Rows rows, int[] chosen) {
        return Digest.of(sha -> {
            Consumer<WireWriter> update = piece -> sha.update(piece.array(), 0, piece.size());
            update.accept(encode(head, rows, chosen, update));
        });
    }

    /** Hands out a piece whenever it has a large one, and returns the last. */
    private static WireWriter encode(Head head, Rows rows, int @Nullable [] chosen, Consumer<WireWriter> pieces) {
        int count = chosen == null ? rows.size() : chosen.length;
        WireWriter out = head.write(count, new WireWriter(Math.min(PIECE_BYTES, 64 + 16 * count)));
        BatchColumns.write(rows, chosen, out, () -> {
            if (out.size() < PIECE_BYTES) return;
            pieces.accept(out);
            out.clear();
        });
        return out;
    }

    /** Joins the batches of the sources that a relay passes on to its own, which is the last and gives the span. */
    public static Batch relaying(List<Batch> parts) {
        Batch own = parts.getLast();
        var out = new WireWriter()
                .u8(RELAY_FORMAT)
                .text(own.source)
                .varint(own.from)
                .varint(own.until - own.from)
                .bool(own.last)
                .varint(parts.stream().mapToInt(Batch::rowCount).sum())
                .varint(parts.size() - 1);
        for (Batch part : parts) {
            int length = part.bytes.length - part.columnsAt;
            out.text(part.source).varint(part.rowCount).varint(length).raw(part.bytes, part.columnsAt, length);
        }
        return new Batch(out.toBytes());
    }

    /** A batch for each source that has rows in this one: a one-off for each that is relayed, and then its own. */
    public List<Batch> parts() {
        if (!isRelay()) return List.of(this);
        var in = new WireReader(bytes, columnsAt, bytes.length - columnsAt);
        int relayed = in.bounded(Integer.MAX_VALUE);
        if (relayed > MAX_RELAYED_SOURCES)
            throw new MalformedException("a batch may relay at most " + MAX_RELAYED_SOURCES + " sources");
        // The same rows from two relays count twice, so they must not pass for one batch.
        var mark = new OneOff(OneOff.Timing.GIVEN, Digest.of(source));
        var parts = new ArrayList<Batch>(relayed + 1);
        for (int i = 0; i <= relayed; i++) {
            boolean isOwn = i == relayed;
            var out = new WireWriter();
            if (isOwn) out.u8(SPAN_FORMAT);
            else out.u8(ONE_OFF_FORMAT).u8(mark.timing().ordinal()).digest(mark.id());
            out.text(in.text()).varint(from).varint(until - from).bool(last || !isOwn);
            parts.add(new Batch(out.varint(in.varint()).raw(in.bytes()).toBytes()));
        }
        if (in.remaining() > 0
                || !parts.getLast().source.equals(source)
                || parts.stream().mapToLong(Batch::rowCount).sum() != rowCount)
            throw new MalformedException("a relay's batch doesn't match its parts");
        return parts;
    }

    /** The same rows as a one-off. */
    public Batch asOneOff(OneOff mark) {
        return withRest(oneOffHeader(mark, from, until), columnsAt);
    }

    /** The same one-off, with this time in every row. */
    public Batch stampedAt(long millis) {
        var in = new WireReader(bytes, columnsAt, bytes.length - columnsAt);
        WireWriter out = oneOffHeader(Objects.requireNonNull(oneOff), millis, millis + 1);
        BatchColumns.replaceTimes(in, rowCount, millis, out);
        return withRest(out, in.position());
    }

    private Batch withRest(WireWriter head, int restAt) {
        byte[] joined = Arrays.copyOf(head.array(), head.size() + bytes.length - restAt);
        System.arraycopy(bytes, restAt, joined, head.size(), bytes.length - restAt);
        return new Batch(joined);
    }

    private WireWriter oneOffHeader(OneOff mark, long newFrom, long newUntil) {
        return new Head(source, newFrom, newUntil, true, mark).write(rowCount, new WireWriter());
    }

    /** Reads only the header of bytes that came from {@link #bytes()}. */
    public static Batch decode(byte[] bytes) {
        return new Batch(bytes);
    }

    /** Where a batch begins, from just the first of its bytes. */
    public static long peekFrom(byte[] head) {
        var in = new WireReader(head);
        readOneOff(in);
        in.text();
        return in.varint();
    }

    /** Whose batch it is, from just the first of its bytes. */
    public static String peekSource(byte[] head) {
        var in = new WireReader(head);
        readOneOff(in);
        return in.text();
    }

    private static @Nullable OneOff readOneOff(WireReader in) {
        int version = in.u8();
        if (version < SPAN_FORMAT || version > RELAY_FORMAT)
            throw new MalformedException("unknown batch format " + version);
        return version == ONE_OFF_FORMAT ? new OneOff(in.oneOf(TIMINGS), in.digest()) : null;
    }

    /** As {@link #appendTo(Rows)}, for bytes from a client, which must have the stream's columns as they are or were. */
    void appendChecked(Rows rows) {
        var in = new WireReader(bytes, columnsAt, bytes.length - columnsAt);
        int lacked = BatchColumns.read(in, rowCount, rows, NONE);
        if (in.remaining() > 0) throw new MalformedException("the batch has more columns than its stream");
        if (lacked > 0 && !rows.schema().field(rows.schema().size() - lacked).added())
            throw new MalformedException("the batch has fewer columns than its stream");
    }

    /** Decodes the rows onto the end of others of the stream's schema, from before or after it gained columns. */
    public void appendTo(Rows rows) {
        appendTo(rows, NONE);
    }

    /** The same, but the columns to skip get rows of no particular value. */
    public void appendTo(Rows rows, BitSet skipped) {
        if (isRelay()) parts().forEach(part -> part.appendTo(rows, skipped));
        else BatchColumns.read(new WireReader(bytes, columnsAt, bytes.length - columnsAt), rowCount, rows, skipped);
    }

    public byte[] bytes() {
        return bytes;
    }

    /** The batch's identity within its stream. */
    public Digest digest() {
        Digest known = digest;
        if (known == null) digest = known = Digest.of(bytes);
        return known;
    }

    /** The digest that a node on the other side of the upgrade from 0.3 would give this one-off. It is not stored. */
    public @Nullable Digest alias() {
        return alias;
    }

    public Batch withAlias(Digest other) {
        var known = new Batch(bytes);
        known.digest = digest;
        known.alias = other;
        return known;
    }

    public @Nullable OneOff oneOff() {
        return oneOff;
    }

    /** Whether it has several {@link #parts()}. */
    public boolean isRelay() {
        return bytes[0] == RELAY_FORMAT;
    }

    /** Whether its rows came with no time, and get theirs from the trio. */
    public boolean isStamped() {
        return oneOff != null && oneOff.timing() != OneOff.Timing.GIVEN;
    }

    /** Whether they also came with an idempotency key. */
    public boolean isStampedOnce() {
        return oneOff != null && oneOff.timing() == OneOff.Timing.STAMPED_ONCE;
    }

    public String source() {
        return source;
    }

    public long from() {
        return from;
    }

    public long until() {
        return until;
    }

    public boolean last() {
        return last;
    }

    public int rowCount() {
        return rowCount;
    }
}
