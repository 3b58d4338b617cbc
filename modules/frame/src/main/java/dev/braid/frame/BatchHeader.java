package dev.braid.frame;

import dev.braid.wire.Digest;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The fields around a JSON batch's rows, which may come in any order. */
final class BatchHeader {
    static final long ABSENT = Long.MIN_VALUE;

    @Nullable
    String source;

    @Nullable
    String site;

    /** Only in a line of an export. */
    @Nullable
    Digest oneOffId;

    @Nullable
    Digest savedAs;

    @Nullable
    Digest partOf;

    @Nullable
    String region;

    long from = ABSENT;
    long until = ABSENT;
    boolean last;
    boolean hasRows;
    List<Long> lateWindows = List.of();

    /** By the rows' positions in the request. */
    @Nullable
    InputOrder order;

    Batch.Head head(@Nullable OneOff mark, @Nullable Digest request) {
        return new Batch.Head(Objects.requireNonNull(source), from, until, last, mark, request);
    }

    /** The mark that an export's line has, if any. */
    @Nullable
    OneOff exportedMark() {
        return oneOffId == null ? null : new OneOff(OneOff.Timing.GIVEN, oneOffId);
    }

    boolean isOneOff() {
        return from == ABSENT && until == ABSENT;
    }
}
