package dev.braid.ingest.closing;

import dev.braid.wire.Windows;

/** The spans of a source's recent batches, which say when its next one is due. */
final class Spans {
    /** A new source is taken to send once a second, until its batches have covered so long. */
    static final long NEW_MILLIS = 2000;

    /** A span is remembered for one to two such periods of the source's own time. */
    private static final long PERIOD_MILLIS = 10_000;

    /** Beyond the jitter of a source that sends once a second. */
    private static final long LEAST_PAUSE_MILLIS = 1250;

    private long firstUntil;
    private long newestUntil;
    private long longestMillis;
    private long longestBeforeMillis;
    private long lastPauseMillis;
    private long habitualPauseMillis;
    private boolean isInherited;

    /** Takes the word of the shard that the source comes from. */
    void inherit(long expectedMillis) {
        isInherited = true;
        longestMillis = Math.max(longestMillis, expectedMillis);
    }

    /**
     * Notes the source's newest batch. The first one only announces it, and its span means nothing.
     *
     * @param prompt whether it came as it ended. If not, a long span may be a backlog's.
     */
    void add(long from, long until, boolean prompt) {
        long pauseMillis = prompt && firstUntil != 0 && until - from > LEAST_PAUSE_MILLIS ? until - from : 0;
        habitualPauseMillis = Math.min(pauseMillis, lastPauseMillis);
        lastPauseMillis = pauseMillis;
        if (firstUntil == 0) firstUntil = until;
        else {
            if (until / PERIOD_MILLIS > newestUntil / PERIOD_MILLIS) {
                longestBeforeMillis = longestMillis;
                longestMillis = 0;
            }
            longestMillis = Math.max(longestMillis, until - from);
        }
        newestUntil = until;
    }

    /** Where the first batch that this member knows of ends. */
    long firstUntil() {
        return firstUntil;
    }

    /** How long it has paused before each of its last two batches, if it sends less often than once a second. Otherwise 0. */
    long habitualPauseMillis() {
        return habitualPauseMillis;
    }

    long longestMillis() {
        return Math.max(longestMillis, longestBeforeMillis);
    }

    boolean isGuessed() {
        return !isInherited && newestUntil - firstUntil < NEW_MILLIS;
    }

    /** The span of its next batch, as far as a window waits for that. */
    long expectedMillis() {
        return isGuessed() ? Windows.LENGTH_MILLIS : Math.min(longestMillis(), Windows.LENGTH_MILLIS);
    }
}
