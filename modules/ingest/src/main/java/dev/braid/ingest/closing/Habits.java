package dev.braid.ingest.closing;

/** What a source has lately cost itself or the site, kept so that an operator can be told. */
final class Habits {
    /** A source is named for this long after it last gave cause. */
    private static final long MEMORY_MILLIS = 600_000;

    private static final int HABITUAL_LAPSES = 3;

    /** A source whose batches have come late for this long, without its getting nearer the present, will not catch up. */
    private static final long HABITUAL_LAG_MILLIS = 20_000;

    /** Less of a gain than this is a wavering of its lag. */
    private static final long GAIN_MILLIS = 1000;

    private int lapses, longPauses;
    private long lapsedAt = ReadThrough.NEVER;
    private long laggingSinceAt = ReadThrough.NEVER;
    private long laggedAt = ReadThrough.NEVER;
    private long lagMillis;
    private long heldWindowAt = ReadThrough.NEVER;

    /** The source was given up on, and has now sent what it owed. */
    void lapsed(long nowAt) {
        lapses = nowAt - lapsedAt < MEMORY_MILLIS ? lapses + 1 : 1;
        lapsedAt = nowAt;
    }

    /** Its newest batch has come so far behind the present that it is not awaited. */
    void lagged(long millis, long nowAt) {
        if (nowAt - laggedAt > HABITUAL_LAG_MILLIS || millis < lagMillis - GAIN_MILLIS) {
            laggingSinceAt = nowAt;
            lagMillis = millis;
        }
        laggedAt = nowAt;
    }

    /** Its newest batch has come as it ended, and was longer than its stream waits for, or not. */
    void paused(boolean tooLong) {
        longPauses = tooLong ? Math.min(longPauses + 1, HABITUAL_LAPSES) : 0;
    }

    boolean sendsSeldom() {
        return longPauses == HABITUAL_LAPSES;
    }

    void heldWindow(long nowAt) {
        heldWindowAt = nowAt;
    }

    boolean lapsesOften(long nowAt) {
        return lapses >= HABITUAL_LAPSES && nowAt - lapsedAt < MEMORY_MILLIS;
    }

    boolean lagsSteadily(long nowAt) {
        return laggedAt - laggingSinceAt >= HABITUAL_LAG_MILLIS && nowAt - laggedAt < HABITUAL_LAG_MILLIS;
    }

    long lagMillis() {
        return lagMillis;
    }

    boolean hasHeldWindows(long nowAt) {
        return nowAt - heldWindowAt < MEMORY_MILLIS;
    }
}
