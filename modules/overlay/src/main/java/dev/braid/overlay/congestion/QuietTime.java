package dev.braid.overlay.congestion;

import dev.braid.overlay.time.Nanos;
import dev.braid.overlay.time.WindowedMax;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;

/**
 * The start of each second, when small frames cross between regions and everything else should wait. A node can't see
 * those of other nodes, but theirs leave at about the same time as its own.
 */
public final class QuietTime {
    private static final long MARGIN_MILLIS = 50;
    private static final long EARLY_MILLIS = 30;
    private static final long UNKNOWN_MILLIS = 200;
    private static final long LONGEST_MILLIS = 300;

    private final Loop loop;
    private final WindowedMax latestMillis;
    private long sentAt;

    QuietTime(Loop loop) {
        this.loop = loop;
        latestMillis = new WindowedMax(3 * Nanos.SECOND, loop.nanos());
        sentAt = loop.nanos() - Nanos.AGES;
    }

    public void sentSmallFrames(long now) {
        long millis = millisIntoSecond();
        if (millis >= LONGEST_MILLIS) return;
        latestMillis.add(millis, now);
        sentAt = now;
    }

    /** Zero once it is over for this second. */
    long remainingNanos(long now) {
        return until(now - sentAt < 3 * Nanos.SECOND ? latestMillis.value() + MARGIN_MILLIS : UNKNOWN_MILLIS);
    }

    private long until(long endMillis) {
        long millis = Math.floorMod(loop.wallMillis() + EARLY_MILLIS, Windows.LENGTH_MILLIS) - EARLY_MILLIS;
        return Math.max(0, Math.min(endMillis, LONGEST_MILLIS) - millis) * Nanos.MILLI;
    }

    /** The same, if it is as long as it can be. */
    long mostRemainingNanos() {
        return Math.max(0, LONGEST_MILLIS - millisIntoSecond()) * Nanos.MILLI;
    }

    /** Until it next begins, a little before the window ends.  */
    long untilNextNanos() {
        return (Windows.LENGTH_MILLIS - EARLY_MILLIS - millisIntoSecond()) * Nanos.MILLI;
    }

    private long millisIntoSecond() {
        return Math.floorMod(loop.wallMillis(), Windows.LENGTH_MILLIS);
    }
}
