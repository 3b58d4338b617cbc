package dev.braid.ingest.store;

import dev.braid.frame.Batch;
import dev.braid.frame.OneOff;
import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * All that the index knows about a record. Members exchange batches and seals under the same labels.
 *
 * @param request names the request of a one-off that other nodes may have made other batches of, which are then its rivals
 */
public record Label(
        Kind kind,
        Digest key,
        SourceId source,
        long from,
        long until,
        boolean last,
        Era era,
        @Nullable Digest request,
        Marks marks) {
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

    /** Which release took a batch. Stored and sent by ordinal. */
    public enum Era {
        /** Up to 0.2, which kept no record of whether it may count. */
        UNENDORSED,
        /** Up to 0.4, which dropped the fields that were no columns. */
        COLUMNS_ONLY,
        PRESENT
    }

    private static final Kind[] KINDS = Kind.values();
    private static final Era[] ERAS = Era.values();
    private static final int LAST = 1, ERA_SHIFT = 1, ERA_MASK = 3, WITH_REQUEST = 8;

    /** The bits of a keyed request's key that tell its batches apart. */
    private static final long CONTENT_BITS = 0xffffffffL;

    /** Equal bytes in two streams are two batches, so the key mixes in the digest of the stream's name. */
    public static Label of(String stream, Digest streamDigest, Batch batch) {
        OneOff oneOff = batch.oneOff();
        Digest request = oneOff != null && batch.request() instanceof Digest sent ? batchKey(sent, streamDigest) : null;
        Digest key = oneOff != null && batch.isStampedOnce()
                ? stampedOnceKeys(oneOff, batch.digest(), streamDigest, Windows.of(batch.from()))
                        .get(request == null ? 0 : 1)
                : batchKey(batch.digest(), streamDigest);
        var source = new SourceId(stream, oneOff == null ? batch.source() : "");
        return new Label(
                Kind.BATCH, key, source, batch.from(), batch.until(), batch.last(), Era.PRESENT, request, Marks.NONE);
    }

    public static Digest batchKey(Digest digest, Digest streamDigest) {
        return new Digest(digest.high() ^ streamDigest.high(), digest.low() ^ streamDigest.low());
    }

    /**
     * The keys of a request with an idempotency key, which can be told from the others in its window's seal: if every node makes
     * the same batch of it, and if not.
     */
    public static List<Digest> stampedOnceKeys(OneOff mark, Digest content, Digest streamDigest, long window) {
        long id = batchKey(mark.id(), streamDigest).high(), check = stampedOnceCheck(id, window);
        return List.of(new Digest(id, check), new Digest(id, check ^ (content.low() & CONTENT_BITS)));
    }

    /** One other key in four billion passes too, and names no request. */
    public static boolean isStampedOnce(Digest key, long window) {
        return ((key.low() ^ stampedOnceCheck(key.high(), window)) & ~CONTENT_BITS) == 0;
    }

    /** Makes such a key again from its high half and its lowest bits. */
    public static Digest stampedOnceKey(long id, long window, int lowest) {
        return new Digest(id, (stampedOnceCheck(id, window) & ~CONTENT_BITS) | (lowest & CONTENT_BITS));
    }

    private static long stampedOnceCheck(long id, long window) {
        return new SplittableRandom(id + window).nextLong();
    }

    public static Label of(Kind kind, long window) {
        return ofWindow(kind, key(kind, window), window);
    }

    /** A dispute's record is filed under the first millisecond that its batches share. */
    public static Label ofDispute(Digest key, Label one, Label other) {
        long from = Math.max(one.from, other.from);
        return new Label(Kind.DISPUTE, key, one.source, from, from + 1, false, Era.PRESENT, one.request, Marks.NONE);
    }

    public static Label ofEndorsement(Digest key, long window) {
        return ofWindow(Kind.ENDORSEMENT, key, window);
    }

    private static Label ofWindow(Kind kind, Digest key, long window) {
        long from = Windows.startMillis(window);
        return new Label(kind, key, SourceId.NONE, from, from, false, Era.PRESENT, null, Marks.NONE);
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
        int flags = in.bounded(2 * WITH_REQUEST - 1), era = flags >> ERA_SHIFT & ERA_MASK;
        if (era >= ERAS.length) throw new MalformedException("a later release wrote this record");
        Digest request = (flags & WITH_REQUEST) == 0 ? null : in.digest();
        Marks marks = Marks.read(in, Windows.of(from));
        return new Label(kind, key, source, from, until, (flags & LAST) != 0, ERAS[era], request, marks);
    }

    public void write(WireWriter out) {
        out.u8(kind.ordinal()).varint(from);
        if (!hasSource(kind)) return;
        out.varint(until - from).digest(key);
        source.write(out);
        out.u8((last ? LAST : 0) | era.ordinal() << ERA_SHIFT | (request == null ? 0 : WITH_REQUEST));
        if (request != null) out.digest(request);
        marks.write(out, firstWindow());
    }

    public Label with(SourceId sameSource, Marks newMarks) {
        return new Label(kind, key, sameSource, from, until, last, era, request, newMarks);
    }

    /** For a batch that has lost a dispute to one that then lost too. It starts afresh, under the same new key at every member. */
    public Label renewed() {
        var renewed = new Digest(key.high(), new SplittableRandom(key.low()).nextLong());
        return new Label(kind, renewed, source, from, until, last, era, request, marks);
    }

    /** For a batch after which its source owes this trio nothing. */
    public Label asLast() {
        return new Label(kind, key, source, from, until, true, era, request, marks);
    }

    /** Stands for one millisecond of the same source, to look for what overlaps that. */
    public Label at(long millis) {
        return new Label(kind, key, source, millis, millis + 1, false, era, request, marks);
    }

    /** Whether another batch that overlaps it can be its rival. */
    public boolean mayHaveRivals() {
        return request != null || !source.isOneOff();
    }

    /** Equal for the records that are rivals if they overlap. */
    Object rivalry() {
        return request != null ? request : source;
    }

    long rivalryHash(long multiplier) {
        return request != null ? request.low() * multiplier : source.hash(multiplier);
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
