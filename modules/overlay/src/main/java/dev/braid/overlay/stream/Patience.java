package dev.braid.overlay.stream;

import dev.braid.overlay.link.Alarm;
import dev.braid.overlay.link.Nanos;

/** Decides when a subscription stops counting on each sender for only a part of a frame. */
final class Patience {
    private static final long START_NANOS = 250 * Nanos.MILLI;
    private static final long SYMBOL_NANOS = 500 * Nanos.MILLI;
    private static final long CATCH_UP_NANOS = 3 * Nanos.SECOND;
    private static final int WHOLE_FOR_WINDOWS = 3;

    private final Lineup lineup;
    private final Alarm alarm;
    private long wholeBefore = Long.MIN_VALUE;

    Patience(Lineup lineup, Alarm alarm) {
        this.lineup = lineup;
        this.alarm = alarm;
    }

    Share share(Feed feed, long cursor) {
        return cursor < wholeBefore ? Share.WHOLE : lineup.share(feed, cursor);
    }

    /**
     * Runs out once a sender that was counted on is slow to start on the cursor's frame, or the symbols stop coming.
     *
     * @param seenAt when the first sender showed that it has the frame
     * @param symbolAt when the last symbol of any frame came
     */
    void watch(long cursor, boolean needed, long seenAt, long symbolAt, long now) {
        if (cursor < wholeBefore) return;
        boolean divided = false;
        boolean allStarted = true;
        for (Feed feed : lineup.feeds()) {
            divided |= lineup.share(feed, cursor) != Share.WHOLE;
            allStarted &= feed.hasShown(cursor) || !feed.keepsUp(cursor);
        }
        if (!divided) return;
        // If no symbol has got through, the cause is probably a cut, and twice the bytes would flood its detours.
        long symbolWait = symbolAt - seenAt >= 0 ? SYMBOL_NANOS : 2 * SYMBOL_NANOS;
        long wait = !needed ? CATCH_UP_NANOS : allStarted ? symbolWait : START_NANOS;
        long deadline = (allStarted ? Nanos.later(seenAt, symbolAt) : seenAt) + wait;
        if (deadline - now <= 0) wholeBefore = cursor + WHOLE_FOR_WINDOWS;
        else alarm.noLaterThan(deadline);
    }

    void close() {
        alarm.cancel();
    }
}
