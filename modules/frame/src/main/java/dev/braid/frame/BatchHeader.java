package dev.braid.frame;

import dev.braid.wire.Digest;
import java.util.List;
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
    Digest partOf;

    @Nullable
    String region;

    long from = ABSENT;
    long until = ABSENT;
    boolean last;
    boolean hasRows;
    List<Long> lateWindows = List.of();

    boolean isOneOff() {
        return from == ABSENT && until == ABSENT;
    }
}
