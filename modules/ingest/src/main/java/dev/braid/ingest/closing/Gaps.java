package dev.braid.ingest.closing;

import java.util.ArrayDeque;
import java.util.Iterator;

/** Stretches of time that don't count. The time before the first is one. */
final class Gaps {
    /** Beyond this the two oldest are joined. */
    private static final int MOST = 512;

    private record Gap(long fromAt, long untilAt) {}

    private final ArrayDeque<Gap> gaps = new ArrayDeque<>();
    private final long joinedWithinMillis;

    /** @param joinedWithinMillis two stretches with no more than this between them are one */
    Gaps(long startAt, long joinedWithinMillis) {
        this.joinedWithinMillis = joinedWithinMillis;
        gaps.add(new Gap(ReadThrough.NEVER, startAt));
    }

    void add(long fromAt, long untilAt) {
        if (untilAt <= fromAt) return;
        while (!gaps.isEmpty() && gaps.getLast().untilAt + joinedWithinMillis >= fromAt) {
            Gap joined = gaps.removeLast();
            fromAt = Math.min(fromAt, joined.fromAt);
            untilAt = Math.max(untilAt, joined.untilAt);
        }
        gaps.add(new Gap(fromAt, untilAt));
        if (gaps.size() > MOST) gaps.addFirst(new Gap(gaps.removeFirst().fromAt, gaps.removeFirst().untilAt));
    }

    long lastUntilAt() {
        return gaps.getLast().untilAt;
    }

    /** The end of so many gaps from a moment on, or of all of them if there are fewer. */
    long after(int count, long fromAt) {
        if (lastUntilAt() <= fromAt) return fromAt;
        for (Gap gap : gaps) if (gap.untilAt > fromAt && --count == 0) return gap.untilAt;
        return lastUntilAt();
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
