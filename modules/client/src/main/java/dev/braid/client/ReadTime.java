package dev.braid.client;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Up to when a {@link StreamWriter}'s input is read, and so may be covered. Rows wait in an input while its reader stands still or waits
 * for room, and an empty batch would say that there were none. See journal/covering-read-time.md.
 */
final class ReadTime {
    /** A reader that is only this far behind has its rows moved to the present. */
    private static final long MOST_LAG_MILLIS = 1000;

    /** A reader that has found only late rows, and no end of them, for so many cuts or from the start, has a recording. That says nothing of the present. */
    private static final int CUTS_OF_A_RECORDING = 8;

    /** A slow stage before a pipe leaves it empty amid a backlog. So emptiness counts only so many cuts after the rows last gained on the clock. */
    private static final int CUTS_OF_A_PAUSE = 4;

    private static final long LEAST_GAIN_MILLIS = 250;

    private @Nullable LongSupplier drainedAt;
    private long readUntil = Long.MAX_VALUE;
    private long lastCutMillis;
    private long newestStamp;
    private boolean isWaiting;
    private boolean hasWaited;
    private boolean hasLateRows;
    private int lateCuts;
    private long stampAtLastCut;
    private long leastLagMillis = Long.MAX_VALUE;
    private int backlogCuts;

    /** @param input gives a time at which all that had reached the input had been added */
    void watch(@Nullable LongSupplier input, long nowMillis) {
        drainedAt = input;
        readUntil = Math.min(readUntil, nowMillis);
        newestStamp = 0;
        lateCuts = 0;
    }

    /** Whether rows may have aged in the input while no time was covered. */
    boolean isBehind(long coveredUntil, long nowMillis) {
        return Math.max(readUntil, coveredUntil) < nowMillis - MOST_LAG_MILLIS;
    }

    void noteRecentRow(long stamp) {
        newestStamp = Math.max(newestStamp, stamp);
        lateCuts = 0;
    }

    void noteLateRow() {
        hasLateRows = true;
    }

    /** Whether the reader waits for room for a late row. */
    void noteWaiting(boolean waits) {
        isWaiting = waits;
        hasWaited |= waits;
    }

    /** Call it once for each cut. */
    long coverable(long nowMillis) {
        noteGain(nowMillis);
        if (drainedAt != null) {
            long drained = drainedAt.getAsLong();
            if (backlogCuts == 0) readUntil = drained;
        } else readUntil = hasWaited ? Math.min(readUntil, lastCutMillis) : Long.MAX_VALUE;
        boolean isRead = Math.max(readUntil, newestStamp) >= nowMillis - MOST_LAG_MILLIS;
        if (readUntil >= nowMillis - MOST_LAG_MILLIS) lateCuts = 0;
        else if (hasLateRows)
            lateCuts = newestStamp == 0 ? CUTS_OF_A_RECORDING : Math.min(lateCuts + 1, CUTS_OF_A_RECORDING);
        hasWaited = isWaiting;
        hasLateRows = false;
        lastCutMillis = nowMillis;
        return isRead || lateCuts == CUTS_OF_A_RECORDING ? nowMillis : Math.max(readUntil, newestStamp);
    }

    private void noteGain(long nowMillis) {
        long lag = nowMillis - newestStamp;
        if (backlogCuts == 0 || nowMillis - lastCutMillis > MOST_LAG_MILLIS) leastLagMillis = Long.MAX_VALUE;
        if (lag <= MOST_LAG_MILLIS) backlogCuts = 0;
        else if (newestStamp > stampAtLastCut && lag < leastLagMillis - LEAST_GAIN_MILLIS) {
            leastLagMillis = lag;
            backlogCuts = CUTS_OF_A_PAUSE;
        } else if (backlogCuts > 0) backlogCuts--;
        stampAtLastCut = newestStamp;
    }
}
