package dev.braid.frame;

import dev.braid.wire.Digest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request's good rows as a batch, and what else it said.
 *
 * @param untimed the rows with no time, of a one-off that also has rows with one
 * @param region what a line of {@code braid export} names; a node takes it from the site
 * @param rejected the first {@link #MAX_LISTED_REJECTIONS} bad rows, in order
 * @param lateWindows what a line of an export lists; a request has none
 * @param partOf the {@link RowOrder#identity} of the batch that a line of {@code braid export} was cut from
 */
public record ParsedBatch(
        Batch batch,
        @Nullable Batch untimed,
        @Nullable String site,
        @Nullable String region,
        List<Rejection> rejected,
        List<Long> lateWindows,
        @Nullable Digest partOf) {
    public static final int MAX_LISTED_REJECTIONS = 10_000;

    /** Whether the batch alone tells all that the request said, and all that its receipt needs. */
    public boolean isJustItsBatch() {
        return site == null
                && rejected.isEmpty()
                && batch.oneOff() == null
                && batch.kin().isEmpty();
    }

    /** Why a one-off with no good row is refused. */
    public static String allRejected(List<Rejection> rejected) {
        return "every row was rejected; row 0: " + rejected.getFirst().error();
    }

    public long storedBytes() {
        return batch.bytes().length + (untimed == null ? 0L : untimed.bytes().length);
    }

    public int rowCount() {
        return batch.rowCount() + (untimed == null ? 0 : untimed.rowCount());
    }

    /** A bad row, counted from 0 in the request. */
    public record Rejection(int row, String error) {}
}
