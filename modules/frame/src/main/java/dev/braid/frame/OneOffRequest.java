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

    private final BatchHeader header;
    private final Rows rows;
    private final RowNotes notes;
    private final int[] sent;
    private final int[] sorted;
    private final @Nullable Digest rowsAsSent;

    OneOffRequest(BatchHeader header, Rows goodRows, RowNotes notes, byte[] body) {
        this.header = header;
        this.notes = notes;
        rows = goodRows;
        sent = IntStream.range(0, rows.size()).toArray();
        sorted = RowOrder.of(rows);
        rowsAsSent = notes.hasLaterFields ? RequestDigest.ofRows(body) : null;
    }

    /** For an export's line, which has its span and its id. */
    Batch ofLine(OneOff mark) {
        Batch.Head former = header.head(mark, null);
        // A line of release 0.4 doesn't say that the trio stamped its rows.
        Batch.Head stamped = header.head(new OneOff(OneOff.Timing.STAMPED, mark.id()), null);
        return encode(
                mark,
                sorted,
                List.of(
                        Batch.digestOf(former, rows, sorted),
                        Batch.digestOf(former, rows, sent),
                        Batch.digestOf(stamped, rows, sent)));
    }

    /** @param noTime what stands for the time of the rows that have none */
    Batches split(long noTime, @Nullable String key, Digest nonce) {
        int[] untimed = select(sorted, time -> time == noTime);
        int[] timed = select(sorted, time -> time != noTime);
        Digest idIn03 = untimed.length == 0 ? NO_ID : nonce, idIn04 = idIn03, id = idIn03;
        Batch.Head toStamp = header.head(new OneOff(OneOff.Timing.STAMPED, nonce), null);
        if (key != null) {
            idIn03 = Digest.of(Batch.digestOf(header.head(null, null), rows, sent) + key);
            idIn04 = Digest.of(Batch.digestOf(header.head(null, null), rows, sorted) + key);
            id = rowsAsSent == null
                    ? idIn04
                    : Digest.of(rowsAsSent + Digest.of(toStamp.source()).toString() + key);
            OneOff mark = OneOff.keyed(rowsAsSent == null ? idIn03 : idIn04, id);
            toStamp = header.head(mark, requestOf(mark.withPresentId()));
        }
        Batch stamped = notes.toBatch(toStamp, rows, untimed, Batch.MAX_BYTES);
        if (timed.length == 0) return new Batches(stamped, null);

        // Release 0.3 kept the rows' order, and let rejected rows widen the span.
        header.until = Math.min(header.until, noTime);
        Digest in03 = Batch.digestOf(header.head(given(idIn03), null), rows, select(sent, time -> time != noTime));
        LongSummaryStatistics times =
                Arrays.stream(timed).mapToLong(rows.longs(0)::get).summaryStatistics();
        header.from = times.getMin();
        header.until = times.getMax() + 1;
        Digest in04 = Batch.digestOf(header.head(given(idIn04), null), rows, timed);
        Digest beforeAlter =
                rowsAsSent == null ? in04 : digestWithFirstColumns(header.head(given(idIn04), null), noTime);
        return new Batches(
                encode(given(id), timed, List.of(in04, in03, beforeAlter)), untimed.length == 0 ? null : stamped);
    }

    /** What release 0.4 made of the rows with times, before their stream gained any column. */
    private Digest digestWithFirstColumns(Batch.Head head, long noTime) {
        List<Field> fields =
                rows.schema().fields().stream().filter(field -> !field.added()).toList();
        var narrow = new Rows(
                new Schema(fields),
                IntStream.range(0, fields.size()).mapToObj(rows::column).toArray(Column[]::new));
        return Batch.digestOf(head, narrow, select(RowOrder.of(narrow), time -> time != noTime));
    }

    private Batch encode(OneOff mark, int[] chosen, List<Digest> formerDigests) {
        Batch batch = notes.toBatch(header.head(mark, requestOf(mark)), rows, chosen, Batch.MAX_BYTES);
        List<Digest> former = formerDigests.stream()
                .distinct()
                .filter(each -> !each.equals(batch.digest()))
                .toList();
        return batch.with(new Batch.Kin(former, header.savedAs));
    }

    private @Nullable Digest requestOf(OneOff mark) {
        return rowsAsSent == null
                ? null
                : Digest.of(mark.timing().ordinal() + ":" + mark.id() + rowsAsSent + header.source);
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
