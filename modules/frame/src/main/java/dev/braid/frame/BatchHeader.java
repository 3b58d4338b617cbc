package dev.braid.frame;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The fields around a JSON batch's rows, which may come in any order. */
final class BatchHeader {
    static final long ABSENT = Long.MIN_VALUE;

    @Nullable
    String source;

    @Nullable
    String site;

    long from = ABSENT;
    long until = ABSENT;
    boolean last;
    boolean hasRows;
    List<Long> lateWindows = List.of();
}
