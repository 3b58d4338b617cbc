package dev.braid.ingest.store;

import dev.braid.frame.Batch;
import dev.braid.frame.OneOff;
import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.SplittableRandom;

/**
 * All that the index knows about a record. Members exchange batches and seals under the same labels.
 *
 * @param legacy release 0.2 took the batch, and kept no record of whether it may count
 */
public record Label(
        Kind kind, Digest key, SourceId source, long from, long until, boolean last, boolean legacy, Marks marks) {
    public static final long MAX_SPAN_MILLIS = 300_000;

    /** Stored and sent by ordinal: add at the end. */
    public enum Kind {
        BATCH,
        SEAL,
        /** A member's own promise and vote, which is never copied. */
        VOTE,
        /** Where a member stands on two overlapping batches. */
        DISPUTE,
        /** Names batches of a window that two members have held with no rival. */
        ENDORSEMENT,
        /** See {@link Mention}. */
        MENTION
    }

    private static final Kind[] KINDS = Kind.values();
    private static final int LAST = 1, CURRENT = 2;

    /** Equal bytes in two streams are two batches, so the key mixes in the digest of the stream's name. */
    public static Label of(String stream, Digest streamDigest, Batch batch) {
        OneOff oneOff = batch.oneOff();
        Digest digest = oneOff != null && batch.isStampedOnce() ? oneOff.id() : batch.digest();
        Digest key = batchKey(digest, streamDigest);
        if (batch.isStampedOnce()) key = stampedOnceKey(key.high(), Windows.of(batch.from()));
        var source = new SourceId(stream, oneOff == null ? batch.source() : "");
        return new Label(Kind.BATCH, key, source, batch.from(), batch.until(), batch.last(), false, Marks.NONE);
    }

    public static Digest batchKey(Digest digest, Digest streamDigest) {
        return new Digest(digest.high() ^ streamDigest.high(), digest.low() ^ streamDigest.low());
    }

    /** The key of a request with an idempotency key, which can be told from the others in its window's seal. */
    public static Digest stampedOnceKey(long id, long window) {
        return new Digest(id, new SplittableRandom(id + window).nextLong());
    }

    public static Label of(Kind kind, long window) {
        long from = Windows.startMillis(window);
        return new Label(kind, key(kind, window), SourceId.NONE, from, from, false, false, Marks.NONE);
    }

    /** A dispute's record is filed under the first millisecond that its batches share. */
    public static Label ofDispute(Digest key, Label one, Label other) {
        long from = Math.max(one.from, other.from);
        return new Label(Kind.DISPUTE, key, one.source, from, from + 1, false, false, Marks.NONE);
    }

    public static Label ofEndorsement(Digest key, long window) {
        long from = Windows.startMillis(window);
        return new Label(Kind.ENDORSEMENT, key, SourceId.NONE, from, from, false, false, Marks.NONE);
    }

    /** The key of a window's seal or vote. It is scrambled because keys are summed to compare pages. */
    public static Digest key(Kind kind, long window) {
        return new Digest(kind.ordinal(), new SplittableRandom(2 * window + kind.ordinal()).nextLong());
    }

    public static Label read(WireReader in) {
        Kind kind = in.oneOf(KINDS);
        if (!hasSource(kind)) return of(kind, Windows.of(readMillis(in)));
        long from = readMillis(in);
        long until = from + in.bounded((int) MAX_SPAN_MILLIS);
        Digest key = in.digest();
        SourceId source = SourceId.read(in);
        int flags = in.bounded(LAST | CURRENT);
        Marks marks = Marks.read(in, Windows.of(from));
        return new Label(kind, key, source, from, until, (flags & LAST) != 0, (flags & CURRENT) == 0, marks);
    }

    public void write(WireWriter out) {
        out.u8(kind.ordinal()).varint(from);
        if (!hasSource(kind)) return;
        out.varint(until - from).digest(key);
        source.write(out);
        out.u8((last ? LAST : 0) | (legacy ? 0 : CURRENT));
        marks.write(out, firstWindow());
    }

    public Label with(SourceId sameSource, Marks newMarks) {
        return new Label(kind, key, sameSource, from, until, last, legacy, newMarks);
    }

    public long firstWindow() {
        return Windows.of(from);
    }

    public long lastWindow() {
        return Windows.of(Math.max(from, until - 1));
    }

    public boolean overlaps(Label other) {
        return Math.max(from, other.from) < Math.min(until, other.until);
    }

    static boolean hasSource(Kind kind) {
        return kind != Kind.SEAL && kind != Kind.VOTE;
    }

    private static long readMillis(WireReader in) {
        long millis = in.varint();
        if (millis < 0 || millis > Long.MAX_VALUE / 2) throw new MalformedException(millis + " is not a time");
        return millis;
    }
}
