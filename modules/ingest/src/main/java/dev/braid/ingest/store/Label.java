package dev.braid.ingest.store;

import dev.braid.frame.Batch;
import dev.braid.frame.OneOff;
import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.SplittableRandom;

/** All that the index knows about a record. Members exchange batches and seals under the same labels. */
public record Label(Kind kind, Digest key, SourceId source, long from, long until, boolean last, Marks marks) {
    public static final long MAX_SPAN_MILLIS = 300_000;

    /** Stored and sent by ordinal: add at the end. */
    public enum Kind {
        BATCH,
        SEAL,
        /** A member's own promise and vote, which is never copied. */
        VOTE
    }

    private static final Kind[] KINDS = Kind.values();

    /** Equal bytes in two streams are two batches, so the key mixes in the digest of the stream's name. */
    public static Label of(String stream, Digest streamDigest, Batch batch) {
        OneOff oneOff = batch.oneOff();
        Digest digest = oneOff != null && batch.isStampedOnce() ? oneOff.id() : batch.digest();
        var key = new Digest(digest.high() ^ streamDigest.high(), digest.low() ^ streamDigest.low());
        if (batch.isStampedOnce()) key = stampedOnceKey(key.high(), Windows.of(batch.from()));
        var source = new SourceId(stream, oneOff == null ? batch.source() : "");
        return new Label(Kind.BATCH, key, source, batch.from(), batch.until(), batch.last(), Marks.NONE);
    }

    /** The key of a request with an idempotency key, which can be told from the others in its window's seal. */
    public static Digest stampedOnceKey(long id, long window) {
        return new Digest(id, new SplittableRandom(id + window).nextLong());
    }

    public static Label of(Kind kind, long window) {
        long from = Windows.startMillis(window);
        return new Label(kind, key(kind, window), SourceId.NONE, from, from, false, Marks.NONE);
    }

    /** The key of a window's seal or vote. It is scrambled because keys are summed to compare pages. */
    public static Digest key(Kind kind, long window) {
        return new Digest(kind.ordinal(), new SplittableRandom(2 * window + kind.ordinal()).nextLong());
    }

    public static Label read(WireReader in) {
        Kind kind = in.oneOf(KINDS);
        if (kind != Kind.BATCH) return of(kind, Windows.of(readMillis(in)));
        long from = readMillis(in);
        long until = from + in.bounded((int) MAX_SPAN_MILLIS);
        return new Label(
                kind, in.digest(), SourceId.read(in), from, until, in.bool(), Marks.read(in, Windows.of(from)));
    }

    public void write(WireWriter out) {
        out.u8(kind.ordinal()).varint(from);
        if (kind != Kind.BATCH) return;
        out.varint(until - from).digest(key);
        source.write(out);
        out.bool(last);
        marks.write(out, firstWindow());
    }

    public Label with(SourceId sameSource, Marks newMarks) {
        return new Label(kind, key, sameSource, from, until, last, newMarks);
    }

    public long firstWindow() {
        return Windows.of(from);
    }

    public long lastWindow() {
        return Windows.of(Math.max(from, until - 1));
    }

    boolean overlaps(Label other) {
        return Math.max(from, other.from) < Math.min(until, other.until);
    }

    private static long readMillis(WireReader in) {
        long millis = in.varint();
        if (millis < 0 || millis > Long.MAX_VALUE / 2) throw new MalformedException(millis + " is not a time");
        return millis;
    }
}
