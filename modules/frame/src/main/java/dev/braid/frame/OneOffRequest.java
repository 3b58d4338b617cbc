package dev.braid.frame;

import dev.braid.wire.Digest;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the batches of a one-off request, so that a request that comes again is known. Rows that have only the columns that
 * their stream began with make the same bytes at every node, once they are sorted. Any others may not, and are known by
 * their {@link RequestDigest}.
 */
final class OneOffRequest {
    /** The id of a request whose rows all have their times. They are their own identity, and need no key. */
    private static final Digest NO_ID = new Digest(0, 0);

    /** The rows with times, or else those with none, and then the rest. */
    record Batches(Batch first, @Nullable Batch untimed) {}

    /** What releases 0.3 and 0.4 may have stored of a request: the digests of its rows with times, and the ids of those with none. */
    record Former(List<Digest> digests, List<Digest> ids) {}

    private final BatchHeader header;
    private final Rows rows;
    private final RowNotes notes;
    private final int[] sent;
    private final int[] sorted;
    private final byte[] body;
    private @Nullable Digest rowsAsSent;

    OneOffRequest(BatchHeader header, Rows goodRows, RowNotes notes, byte[] body) {
        this.header = header;
        this.notes = notes;
        rows = goodRows;
        sent = IntStream.range(0, rows.size()).toArray();
        sorted = RowOrder.of(rows);
        this.body = body;
    }

    private Digest rowsAsSent() {
        if (rowsAsSent == null) rowsAsSent = RequestDigest.ofRows(body);
        return rowsAsSent;
    }

    /** For an export's line, which has its span and its id. */
    Batch ofLine(OneOff mark) {
        Batch.Head former = header.head(mark, null);
        // A line of release 0.4 doesn't say that the trio stamped its rows.
        Batch.Head stamped = header.head(new OneOff(OneOff.Timing.STAMPED, mark.id()), null);
        return encode(
                header.head(mark, requestOf(mark)),
                sorted,
                List.of(
                        Batch.digestOf(former, rows, sorted),
                        Batch.digestOf(former, rows, sent),
                        Batch.digestOf(stamped, rows, sent)),
                false);
    }

    /**
     * Adds what those releases made of the request, if the stream then had these columns.
     *
     * @param noTime what stands for the time of the rows that have none
     */
    void addTo(Former former, long noTime, @Nullable String key) {
        int[] timed = select(sorted, time -> time != noTime);
        if (key == null && timed.length < rows.size()) return;
        Digest idIn03 = key == null ? NO_ID : idOf(sent, key), idIn04 = key == null ? NO_ID : idOf(sorted, key);
        if (key != null) former.ids.addAll(List.of(idIn04, idIn03));
        if (timed.length == 0) return;
        former.digests.add(Batch.digestOf(spanning(timed, given(idIn04), null), rows, timed));
        // Release 0.3 kept the rows' order, and let rejected rows widen the span.
        Batch.Head in03 = header.head(given(idIn03), null).spanning(header.from, Math.min(header.until, noTime));
        former.digests.add(Batch.digestOf(in03, rows, select(sent, time -> time != noTime)));
    }

    /** @param onlyIfSaved see {@link Batch.Kin} */
    Batches split(long noTime, @Nullable String key, Digest nonce, Former former, boolean onlyIfSaved) {
        int[] untimed = select(sorted, time -> time == noTime);
        int[] timed = select(sorted, time -> time != noTime);
        Digest id = untimed.length == 0 ? NO_ID : nonce;
        Batch.Head toStamp = header.head(new OneOff(OneOff.Timing.STAMPED, nonce), null);
        if (key != null) {
            id = !notes.hasLaterFields
                    ? idOf(sorted, key)
                    : Digest.of(rowsAsSent() + Digest.of(toStamp.source()).toString() + key);
            toStamp = header.head(OneOff.keyed(id), requestOf(OneOff.keyed(id)));
        }
        Batch stamped = notes.toBatch(toStamp, rows, untimed, Batch.MAX_BYTES)
                .with(new Batch.Kin(former.ids, null, 0, onlyIfSaved));
        if (timed.length == 0) return new Batches(stamped, null);
        Batch first = encode(spanning(timed, given(id), requestOf(given(id))), timed, former.digests, onlyIfSaved);
        return new Batches(first, untimed.length == 0 ? null : stamped);
    }

    private Digest idOf(int[] order, String key) {
        return Digest.of(Batch.digestOf(header.head(null, null), rows, order) + key);
    }

    private Batch.Head spanning(int[] timed, OneOff mark, @Nullable Digest request) {
        LongSummaryStatistics times =
                Arrays.stream(timed).mapToLong(rows.longs(0)::get).summaryStatistics();
        return header.head(mark, request).spanning(times.getMin(), times.getMax() + 1);
    }

    private Batch encode(Batch.Head head, int[] chosen, List<Digest> formerDigests, boolean onlyIfSaved) {
        Batch batch = notes.toBatch(head, rows, chosen, Batch.MAX_BYTES);
        List<Digest> former = formerDigests.stream()
                .distinct()
                .filter(each -> !each.equals(batch.digest()))
                .toList();
        return batch.with(new Batch.Kin(former, header.savedAs, 0, onlyIfSaved));
    }

    private @Nullable Digest requestOf(OneOff mark) {
        return !notes.hasLaterFields
                ? null
                : Digest.of(mark.timing().ordinal() + ":" + mark.id() + rowsAsSent() + header.source);
    }

    private static OneOff given(Digest id) {
        return new OneOff(OneOff.Timing.GIVEN, id);
    }

    private int[] select(int[] from, LongPredicate byTime) {
        return Arrays.stream(from)
                .filter(row -> byTime.test(rows.longs(0).get(row)))
                .toArray();
    }
}
