package dev.braid.ingest.closing;

import java.util.ArrayDeque;
import java.util.Iterator;

/** Stretches of time that don't count. The time before the first is one. */
final class Gaps {
    /** Beyond this the two oldest are joined. */
    private static final int MOST = 512;

    private record Gap(long fromAt, long untilAt) {}

    private final ArrayDeque<Gap> gaps = new ArrayDeque<>();

    Gaps(long startAt) {
        gaps.add(new Gap(ReadThrough.NEVER, startAt));
    }

    void add(long fromAt, long untilAt) {
        if (untilAt <= fromAt) return;
        while (!gaps.isEmpty() && gaps.getLast().untilAt >= fromAt) {
            Gap joined = gaps.removeLast();
            fromAt = Math.min(fromAt, joined.fromAt);
            untilAt = Math.max(untilAt, joined.untilAt);
        }
        gaps.add(new Gap(fromAt, untilAt));
        if (gaps.size() > MOST) gaps.addFirst(new Gap(gaps.removeFirst().fromAt, gaps.removeFirst().untilAt));
    }

    /** The time between two moments that lies in no gap. */
    long countedMillis(long fromAt, long untilAt) {
        if (untilAt <= fromAt) return 0;
        long counted = untilAt - fromAt;
        for (Iterator<Gap> newestFirst = gaps.descendingIterator(); newestFirst.hasNext(); ) {
            Gap gap = newestFirst.next();
            if (gap.untilAt <= fromAt) break;
            counted -= Math.max(0, Math.min(untilAt, gap.untilAt) - Math.max(fromAt, gap.fromAt));
        }
        return counted;
    }
}
