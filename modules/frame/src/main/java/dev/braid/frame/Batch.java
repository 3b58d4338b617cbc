package dev.braid.frame;

import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** All of a source's rows from {@code from} up to {@code until}, in the encoding that is sent, stored and digested. */
public final class Batch {
    private static final int VERSION = 1;
    private static final BitSet NONE = new BitSet(0);

    private final byte[] bytes;
    private final String source;
    private final long from;
    private final long until;
    private final boolean last;
    private final int rowCount;
    private final int columnsAt;
    private @Nullable Digest digest;

    private Batch(byte[] bytes) {
        this.bytes = bytes;
        var in = new WireReader(bytes);
        int version = in.u8();
        if (version != VERSION) throw new MalformedException("unknown batch format " + version);
        source = in.text();
        from = in.varint();
        until = from + in.varint();
        last = in.bool();
        rowCount = in.bounded(in.remaining());
        columnsAt = in.position();
    }

    public static Batch of(String source, long from, long until, boolean last, Rows rows) {
        var out = new WireWriter(64 + 16 * rows.size());
        out.u8(VERSION)
                .text(source)
                .varint(from)
                .varint(until - from)
                .bool(last)
                .varint(rows.size());
        BatchColumns.write(rows, out);
        return new Batch(out.toBytes());
    }

    /** Reads only the header of bytes that came from {@link #bytes()}. */
    public static Batch decode(byte[] bytes) {
        return new Batch(bytes);
    }

    /** Decodes the rows onto the end of others of the stream's schema. */
    public void appendTo(Rows rows) {
        appendTo(rows, NONE);
    }

    /** The same, but the columns to skip get rows of no particular value. */
    public void appendTo(Rows rows, BitSet skipped) {
        BatchColumns.read(new WireReader(bytes, columnsAt, bytes.length - columnsAt), rowCount, rows, skipped);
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
