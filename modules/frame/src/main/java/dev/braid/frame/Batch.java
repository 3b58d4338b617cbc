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
    /** As it is encoded, in which a null takes its column's full width. Whoever decodes it holds it whole. */
    public static final int MAX_BYTES = 30 << 20;

    /** Bounds what a relay's batch expands to. */
    public static final int MAX_RELAYED_SOURCES = 50_000;

    private static final int SPAN_FORMAT = 1, ONE_OFF_FORMAT = 2, RELAY_FORMAT = 3, RELAY_ONE_OFF_FORMAT = 4;

    /** Added to the format if a request's digest follows it. */
    private static final int WITH_REQUEST = 16;

    private static final ExtraFields NO_EXTRAS = new ExtraFields();
    private static final OneOff.Timing[] TIMINGS = OneOff.Timing.values();
    private static final BitSet NONE = new BitSet(0);
    private static final int PIECE_BYTES = 1 << 20;

    /** The rows would take over {@link #MAX_BYTES}. */
    public static final class TooLarge extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /**
     * The stored batches that may hold these very rows already. It is no part of the batch, and is not stored.
     *
     * @param formerDigests what earlier releases made of the same request, or the ids that they gave it if it is stamped once
     * @param savedAs the batch that an export's line says that it came from
     * @param rejectedRows how many of its rows a node that knew fewer columns may have saved besides
     * @param onlyIfSaved the present columns reject all its rows, so it may get an earlier receipt, and no new one
     */
    public record Kin(List<Digest> formerDigests, @Nullable Digest savedAs, int rejectedRows, boolean onlyIfSaved) {
        public static final Kin NONE = new Kin(List.of(), null, 0, false);

        public static Kin read(WireReader in) {
            return new Kin(
                    in.list(WireReader::digest),
                    in.bool() ? in.digest() : null,
                    in.bounded(Integer.MAX_VALUE),
                    in.bool());
        }

        public void write(WireWriter out) {
            out.list(formerDigests, WireWriter::digest).bool(savedAs != null);
            if (savedAs != null) out.digest(savedAs);
            out.varint(rejectedRows).bool(onlyIfSaved);
        }

        public boolean isEmpty() {
            return formerDigests.isEmpty() && savedAs == null && rejectedRows == 0 && !onlyIfSaved;
        }
    }

    /** Reads bytes of a batch that is on disk, on any thread. Null if they are damaged or gone. */
    public interface Loader {
        byte @Nullable [] load(int from, int until);
    }

    /** A batch that was on disk has expired or been damaged since it was found. */
    public static final class Unreadable extends RuntimeException {
        private static final long serialVersionUID = 1;

        Unreadable() {
            super("a large batch has expired or been damaged while it was being read");
        }
    }

    /** A reader wants a column that the stream gained after a batch's other fields were {@linkplain #ofColumnsAlone forgotten}. */
    public static final class UnknownColumn extends RuntimeException {
        private static final long serialVersionUID = 1;

        UnknownColumn(String name) {
            super(
                    "it reads " + name
                            + " from raw files that release 0.5 wrote, which don't say whether their rows had that; start it later");
        }
    }

    /** Only the first ones, if there is a loader. */
    private final byte[] bytes;

    private final int size;
    private final @Nullable Loader loader;
    private final boolean relay;
    private final @Nullable Digest request;
    private final @Nullable OneOff oneOff;
    private final String source;
    private final long from;
    private final long until;
    private final boolean last;
    private final int rowCount;
    private final int columnsAt;
    private @Nullable Digest digest;
    private @Nullable Batch whole;
    private Kin kin = Kin.NONE;

    private Batch(byte[] bytes) {
        this(bytes, bytes.length, null);
    }

    private Batch(byte[] bytes, int size, @Nullable Loader loader) {
        this.size = size;
        this.loader = loader;
        this.bytes = bytes;
        var in = new WireReader(bytes);
        Marks marks = Marks.read(in);
        relay = marks.relay;
        request = marks.request;
        oneOff = marks.oneOff;
        source = in.text();
        from = in.varint();
        until = from + in.varint();
        last = in.bool();
        rowCount = in.bounded(size - in.position());
        columnsAt = in.position();
    }

    public static Batch of(String source, long from, long until, boolean last, Rows rows) {
        return of(new Head(source, from, until, last, null, null), rows, NO_EXTRAS, null, Integer.MAX_VALUE);
    }

    /** For rows whose other fields were not kept. Reading a later column from it throws {@link UnknownColumn}. */
    public static Batch ofColumnsAlone(String source, long from, long until, Rows rows) {
        return of(
                new Head(source, from, until, false, null, null), rows, ExtraFields.FORGOTTEN, null, Integer.MAX_VALUE);
    }

    /** What comes before the source. */
    private record Marks(
            boolean relay,
            @Nullable Digest request,
            @Nullable OneOff oneOff) {
        static Marks read(WireReader in) {
            int first = in.u8(), format = first & ~WITH_REQUEST;
            if (format < SPAN_FORMAT || format > RELAY_ONE_OFF_FORMAT)
                throw new MalformedException("unknown batch format " + first);
            boolean isOneOff = format == ONE_OFF_FORMAT || format == RELAY_ONE_OFF_FORMAT;
            return new Marks(
                    format >= RELAY_FORMAT,
                    first == format ? null : in.digest(),
                    isOneOff ? new OneOff(in.oneOf(TIMINGS), in.digest()) : null);
        }

        WireWriter write(WireWriter out) {
            int ofSpan = relay ? RELAY_FORMAT : SPAN_FORMAT, ofOneOff = relay ? RELAY_ONE_OFF_FORMAT : ONE_OFF_FORMAT;
            int format = oneOff == null ? ofSpan : ofOneOff;
            if (request == null) out.u8(format);
            else out.u8(format | WITH_REQUEST).digest(request);
            return oneOff == null ? out : out.u8(oneOff.timing().ordinal()).digest(oneOff.id());
        }
    }

    /** All of a batch but its rows. */
    record Head(
            String source,
            long from,
            long until,
            boolean last,
            @Nullable OneOff mark,
            @Nullable Digest request) {
        Head of(String otherSource) {
            return new Head(otherSource, from, until, last, mark, request);
        }

        Head spanning(long otherFrom, long otherUntil) {
            return new Head(source, otherFrom, otherUntil, last, mark, request);
        }

        WireWriter write(boolean relay, int rowCount, WireWriter out) {
            return new Marks(relay, request, mark)
                    .write(out)
                    .text(source)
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
    static Batch of(Head head, Rows rows, ExtraFields extras, int @Nullable [] chosen, int mostBytes) {
        long[] spilled = {0};
        InputOrder order = chosen == null ? rows.order() : rows.order().select(chosen);
        WireWriter rest = encode(head, rows, extras, order, chosen, piece -> spilled[0] += piece.size());
        if (spilled[0] + rest.size() > mostBytes) throw new TooLarge();
        if (spilled[0] == 0) return new Batch(rest.toBytes());
        ByteBuffer whole = ByteBuffer.allocate((int) spilled[0] + rest.size());
        Consumer<WireWriter> append = piece -> whole.put(piece.array(), 0, piece.size());
        append.accept(encode(head, rows, extras, order, chosen, append));
        return new Batch(whole.array());
    }

    /** The digest that such a batch would have, with nothing but its columns. */
    static Digest digestOf(Head head, Rows rows, int[] chosen) {
        return Digest.of(sha -> {
            Consumer<WireWriter> update = piece -> sha.update(piece.array(), 0, piece.size());
            update.accept(encode(head, rows, NO_EXTRAS, new InputOrder(), chosen, update));
        });
    }

    /** Hands out a piece whenever it has a large one, and returns the last. */
    private static WireWriter encode(
            Head head,
            Rows rows,
            ExtraFields extras,
            InputOrder order,
            int @Nullable [] chosen,
            Consumer<WireWriter> pieces) {
        int count = chosen == null ? rows.size() : chosen.length;
        WireWriter out = head.write(false, count, new WireWriter(Math.min(PIECE_BYTES, 64 + 16 * count)));
        BatchColumns.writeExtras(extras, out);
        BatchColumns.writeOrder(order, count, out);
        BatchColumns.write(rows, chosen, !extras.equals(ExtraFields.FORGOTTEN), out, () -> {
            if (out.size() < PIECE_BYTES) return;
            pieces.accept(out);
            out.clear();
        });
        return out;
    }

    /** Joins the batches of the sources that a relay passes on to its own, which is the last and gives the span. */
    public static Batch relaying(List<Batch> parts) {
        int rows = parts.stream().mapToInt(Batch::rowCount).sum();
        WireWriter out =
                parts.getLast().head().write(true, rows, new WireWriter()).varint(parts.size() - 1);
        for (Batch part : parts) {
            int length = part.bytes.length - part.columnsAt;
            out.text(part.source).varint(part.rowCount).varint(length).raw(part.bytes, part.columnsAt, length);
        }
        return new Batch(out.toBytes());
    }

    static void checkRelayed(int sources) {
        if (sources > MAX_RELAYED_SOURCES)
            throw new MalformedException("a batch may relay at most " + MAX_RELAYED_SOURCES + " sources");
    }

    /** A batch for each source that has rows in this one: a one-off for each that is relayed, and then its own. */
    public List<Batch> parts() {
        if (!relay) return List.of(this);
        if (isOnDisk()) return inMemory().parts();
        WireReader in = columns();
        int relayed = in.bounded(Integer.MAX_VALUE);
        checkRelayed(relayed);
        // The same rows from two relays, or in two requests, count twice, so they must not pass for one batch.
        Digest id = oneOff == null ? Digest.of(source) : new Digest(oneOff.id().high(), digest().low());
        var mark = new OneOff(OneOff.Timing.GIVEN, id);
        var parts = new ArrayList<Batch>(relayed + 1);
        for (int i = 0; i <= relayed; i++) {
            Head head = i == relayed ? head().of(in.text()) : new Head(in.text(), from, until, true, mark, null);
            int rows = in.bounded(Integer.MAX_VALUE);
            WireWriter out = head.write(false, rows, new WireWriter());
            int length = in.bounded(in.remaining());
            var columns = new WireReader(bytes, in.skip(length), length);
            if (isStamped()) BatchColumns.replaceTimes(columns, rows, from, out);
            var part = new Batch(
                    out.raw(bytes, columns.position(), columns.remaining()).toBytes());
            part.whole = this;
            parts.add(part);
        }
        if (in.remaining() > 0
                || !parts.getLast().source.equals(source)
                || parts.stream().mapToLong(Batch::rowCount).sum() != rowCount)
            throw new MalformedException("a relay's batch doesn't match its parts");
        return parts;
    }

    /** The same rows as a one-off. */
    public Batch asOneOff(OneOff mark) {
        var head = new Head(source, from, until, true, mark, request);
        return withRest(head.write(relay, rowCount, new WireWriter()), columnsAt);
    }

    /** The same one-off, with this time in every row. Only its first bytes change: a relay's {@link #parts} take the time from there. */
    public Batch stampedAt(long millis) {
        var head = new Head(source, millis, millis + 1, true, Objects.requireNonNull(oneOff), request);
        if (relay) return withRest(head.write(true, rowCount, new WireWriter()), columnsAt);
        WireReader in = columns();
        WireWriter out = head.write(false, rowCount, new WireWriter());
        BatchColumns.replaceTimes(in, rowCount, millis, out);
        return withRest(out, in.position());
    }

    private Batch withRest(WireWriter head, int restAt) {
        byte[] joined = Arrays.copyOf(head.array(), head.size() + bytes.length - restAt);
        System.arraycopy(bytes, restAt, joined, head.size(), bytes.length - restAt);
        return new Batch(joined);
    }

    private Head head() {
        return new Head(source, from, until, last, oneOff, request);
    }

    private WireReader columns() {
        return new WireReader(bytes(), columnsAt, size - columnsAt);
    }

    /** Reads only the header of bytes that came from {@link #bytes()}. */
    public static Batch decode(byte[] bytes) {
        return new Batch(bytes);
    }

    /** A stored batch of which only the header is in memory. */
    public static Batch onDisk(byte[] head, int size, Loader loader) {
        return new Batch(head, size, loader);
    }

    /** If so, whatever needs its rows or bytes reads them anew, which is not for a node's loop, and may throw {@link Unreadable}. */
    public boolean isOnDisk() {
        return loader != null;
    }

    /** The same batch, with its bytes at hand. */
    public Batch inMemory() {
        return isOnDisk() ? new Batch(bytes()) : this;
    }

    public static int peekRowCount(byte[] head, int size) {
        return new Batch(head, size, null).rowCount;
    }

    /** Where a batch begins, from just the first of its bytes. */
    public static long peekFrom(byte[] head) {
        var in = new WireReader(head);
        Marks.read(in);
        in.text();
        return in.varint();
    }

    /** Whose batch it is, from just the first of its bytes. */
    public static String peekSource(byte[] head) {
        var in = new WireReader(head);
        Marks.read(in);
        return in.text();
    }

    /** As {@link #appendTo(Rows)}, for bytes from a client, which must have the stream's columns as they are or were. */
    void appendChecked(Rows rows) {
        WireReader in = columns();
        if (request != null || BatchColumns.hasExtras(in))
            throw new MalformedException("fields that are not columns must be sent as JSON");
        int lacked = BatchColumns.read(in, rowCount, rows, NONE);
        if (in.remaining() > 0) throw new MalformedException("the batch has more columns than its stream");
        if (lacked > 0 && !rows.schema().field(rows.schema().size() - lacked).added())
            throw new MalformedException("the batch has fewer columns than its stream");
    }

    /** Decodes the rows onto the end of others of the stream's schema, from before or after it gained columns. */
    public void appendTo(Rows rows) {
        appendTo(rows, NONE);
    }

    /** The same, but the columns to skip stay empty. The first, which counts the rows, then has no particular values. The
     * {@link InputOrder} counts as the column after the last. */
    public void appendTo(Rows rows, BitSet skipped) {
        if (relay) parts().forEach(part -> part.appendTo(rows, skipped));
        else BatchColumns.read(columns(), rowCount, rows, skipped);
    }

    /** Whether it has no column that the stream gained after it had this schema. */
    public boolean fits(Schema schema) {
        if (relay) return parts().stream().allMatch(part -> part.fits(schema));
        return BatchColumns.endsWithin(columns(), rowCount, schema);
    }

    /** Of a batch that is no relay's. */
    ExtraFields extras() {
        return BatchColumns.skipExtras(columns()) instanceof WireReader in ? ExtraFields.read(in, rowCount) : NO_EXTRAS;
    }

    public byte[] bytes() {
        return loader == null ? bytes : bytes(0, size);
    }

    /** All of its bytes, or the first ones if it is on disk. */
    public byte[] bytesInMemory() {
        return bytes;
    }

    /** A copy of some of its bytes. */
    public byte[] bytes(int first, int end) {
        if (loader == null) return Arrays.copyOfRange(bytes, first, end);
        if (loader.load(first, end) instanceof byte[] loaded) return loaded;
        throw new Unreadable();
    }

    /** About how much heap it takes together with its decoded rows. */
    public long decodedBytes(Schema schema) {
        return decodedBytes(schema, NONE);
    }

    /** The same without the columns to skip. */
    public long decodedBytes(Schema schema, BitSet skipped) {
        long columnBytes = 0, texts = 0;
        for (int c = 0; c < schema.size(); c++) {
            if (c > 0 && skipped.get(c)) continue;
            Type type = schema.field(c).type();
            columnBytes += Column.heapBytes(type, rowCount);
            if (type.kind() == Type.Kind.VARCHAR) texts += rowCount;
        }
        int copies = 1 + (texts > 0 ? 1 : 0) + (relay ? 1 : 0);
        return (long) copies * size + columnBytes + texts * Column.TEXT_BYTES;
    }

    /** The length of its {@link #bytes()}. */
    public int size() {
        return size;
    }

    /** The name under which it is stored, within its stream. */
    public Digest digest() {
        Digest known = digest;
        if (known == null) digest = known = Digest.of(bytes());
        return known;
    }

    /**
     * The digest of the request as it was sent, if a node that knew other columns would have made another batch of it. Of the
     * batches that have one such digest, only one is saved.
     */
    public @Nullable Digest request() {
        return request;
    }

    /** The relay's batch of which this is one of the {@link #parts()}, or else itself. */
    public Batch whole() {
        return whole == null ? this : whole;
    }

    public Kin kin() {
        return kin;
    }

    public Batch with(Kin newKin) {
        if (newKin.isEmpty()) return this;
        var known = new Batch(bytes);
        known.digest = digest;
        known.kin = newKin;
        return known;
    }

    public @Nullable OneOff oneOff() {
        return oneOff;
    }

    /** Whether it has several {@link #parts()}. */
    public boolean isRelay() {
        return relay;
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
