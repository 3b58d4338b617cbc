package dev.braid.overlay.stream;

import dev.braid.overlay.time.Alarm;
import dev.braid.overlay.time.Nanos;

/** Decides when a subscription stops counting on each sender for only a part of a frame. */
final class HedgeTimer {
    private static final long START_NANOS = 250 * Nanos.MILLI;
    private static final long DIGEST_NANOS = 250 * Nanos.MILLI;
    private static final long SYMBOL_NANOS = Nanos.SECOND;
    private static final long LONG_NANOS = 3 * Nanos.SECOND;
    private static final int WHOLE_FOR_WINDOWS = 3;

    private final SenderSet senderSet;
    private final Alarm alarm;
    /** The last window at which it ran out. */
    private long lostAt;

    private long wholeBefore = Long.MIN_VALUE;

    HedgeTimer(SenderSet senderSet, Alarm alarm) {
        this.senderSet = senderSet;
        this.alarm = alarm;
    }

    /** Whether every sender should send all of this window's frame. */
    boolean hedges(long cursor) {
        return cursor < wholeBefore;
    }

    /**
     * Runs out once a sender that was counted on is slow to start on the cursor's frame, or the symbols stop coming.
     *
     * @param hurried false for catch-up, and in a jam
     * @param seenAt when the first sender showed that it has the frame
     * @param symbolAt when the last symbol of any frame came
     */
    void watch(long cursor, boolean hurried, long seenAt, long symbolAt, long now) {
        boolean divided = false;
        boolean allStarted = true;
        long dueAt = seenAt;
        for (Racer racer : senderSet.racers()) {
            divided |= senderSet.share(racer, cursor) != Share.WHOLE;
            if (racer.hasShown(cursor) || !racer.keepsUp(cursor)) continue;
            allStarted = false;
            // A near sender's own input may be crawling over the very cable that the far one's copy would load.
            if (!racer.far()) dueAt = Nanos.later(dueAt, racer.advancedAt() + Nanos.SECOND);
        }
        if (allStarted) wholeBefore = Math.min(wholeBefore, lostAt + 1);
        if (!divided || cursor < wholeBefore || (allStarted && !hurried)) return;
        // Once both have the frame, a delay is probably the network's, and twice the bytes would only add to it.
        long wait = !hurried ? LONG_NANOS : allStarted ? SYMBOL_NANOS : START_NANOS;
        long deadline = (allStarted ? Nanos.later(seenAt, symbolAt) : dueAt) + wait;
        if (deadline - now > 0) alarm.noLaterThan(deadline);
        else {
            lostAt = cursor;
            wholeBefore = cursor + WHOLE_FOR_WINDOWS;
        }
    }

    /** Digests never queue at their sender. So one that is missing shows a fault, also in a jam or in the middle of an earlier frame. */
    void watchDigests(long cursor, long newest, long seenAt, long now) {
        if (now - seenAt >= DIGEST_NANOS) senderSet.relieveOneWithout(newest, cursor);
        else if (senderSet.owingHalfWithout(newest, cursor) != null) alarm.noLaterThan(seenAt + DIGEST_NANOS);
    }

    void close() {
        alarm.cancel();
    }
}
