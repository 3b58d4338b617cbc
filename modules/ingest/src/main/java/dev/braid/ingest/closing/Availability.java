package dev.braid.ingest.closing;

/**
 * When this member could have saved a source's batch. Only that time counts against a source, and only once the member
 * has read through it.
 */
public final class Availability {
    /** What the gateway tells a source that it refuses. */
    static final long RETRY_AFTER_MILLIS = 1000;

    /** With heartbeats, a member that hears from nobody for this long is cut off, and TCP's first retry is lost too. */
    private static final long CUT_MILLIS = 180;
    /** After a cut this long a request may be left to its source's timeout. */
    private static final long LONG_CUT_MILLIS = 400;

    /** Less than a source's timeout, so a request that is abandoned within it came before the member woke. */
    private static final long WAKING_MILLIS = 2000;

    final ReadThrough readThrough;

    private final Gaps downtime;
    /** The downtime, and the time in which requests were refused or long kept from this member. */
    private final Gaps failures;
    /** The failures, and the moments in which a request may have been held up briefly. */
    private final Gaps gaps;

    /** The downtime, and the time in which a request may have been lost without this member's learning whose it was. */
    private final Gaps blindness;

    private long heardAt;
    private long requestAt;
    private long refusedAt = ReadThrough.NEVER;
    private long stoppedAt = ReadThrough.NEVER;
    private long downAt = ReadThrough.NEVER;
    private long shutOutAt;
    private int shutOuts;
    private long troubledAt;

    public Availability(ReadThrough readThrough) {
        this.readThrough = readThrough;
        heardAt = shutOutAt = troubledAt = readThrough.nowAt();
        downtime = new Gaps(heardAt);
        failures = new Gaps(heardAt);
        gaps = new Gaps(heardAt);
        blindness = new Gaps(heardAt);
    }

    /** The gateway has refused a request without learning its source. */
    public void refusedUnknownSource() {
        refused();
        wasBlind(readThrough.at(), refusedDueAt());
    }

    /** The gateway has refused a request unparsed. That slows every source that sends here, whoever sent this one. */
    public void refused() {
        refusedAt = troubledAt = nowAt();
        skip(readThrough.at(), refusedAt + RETRY_AFTER_MILLIS);
    }

    /** The last moment at which a request may have been refused or lost here. */
    public long failedAt() {
        return Math.max(Math.max(refusedAt, stoppedAt), shutOutAt);
    }

    /** Whether the member is still reading what came while its process stood still. */
    public boolean wasStoppedLately() {
        return nowAt() - stoppedAt < WAKING_MILLIS;
    }

    /** The last moment at which it could save nothing. It then misses copies, so it can't tell which requests matter. */
    long downAt() {
        return downAt;
    }

    long stoppedAt() {
        return stoppedAt;
    }

    long nowAt() {
        return readThrough.nowAt();
    }

    /** A peer's message or a source's request has been read. */
    void heard(boolean expected) {
        if (expected) checkLink();
        heardAt = nowAt();
    }

    long heardAt() {
        return heardAt;
    }

    void heardRequest() {
        requestAt = nowAt();
    }

    long requestAt() {
        return requestAt;
    }

    /** When the sources that were refused unnamed are due back. */
    long refusedDueAt() {
        return refusedAt + RETRY_AFTER_MILLIS;
    }

    /** Call only while the peers send heartbeats. */
    void checkLink() {
        if (readThrough.at() - heardAt <= CUT_MILLIS) return;
        doubt(heardAt, nowAt());
        if (nowAt() - heardAt < LONG_CUT_MILLIS) return;
        skip(heardAt, nowAt());
        shutOut(nowAt());
    }

    /** This member has been unable to save anything since then. */
    void wasDown(long sinceAt) {
        downAt = nowAt();
        downtime.add(sinceAt, nowAt());
        wasBlind(sinceAt, nowAt());
        skip(sinceAt, nowAt());
        noteTrouble();
    }

    /** The process has stood still since then, for so long that sources may have abandoned their requests. */
    void wasStopped(long sinceAt) {
        wasDown(sinceAt);
        stoppedAt = nowAt();
    }

    void wasBlind(long fromAt, long untilAt) {
        blindness.add(fromAt, untilAt);
    }

    void skip(long fromAt, long untilAt) {
        failures.add(fromAt, untilAt);
        doubt(fromAt, untilAt);
    }

    /**
     * A request may have been held up meanwhile, but only briefly. That can use up a source's grace. It can't use up
     * failover_grace, which would only be drawn out by every false alarm.
     */
    void doubt(long fromAt, long untilAt) {
        gaps.add(fromAt, untilAt);
    }

    /** Requests were kept from this member until then, for so long that their sources may be backing off. */
    void shutOut(long untilAt) {
        if (untilAt - shutOutAt > PeerWatch.FAILURE_MILLIS) shutOuts++;
        else skip(shutOutAt, untilAt);
        shutOutAt = Math.max(shutOutAt, untilAt);
        noteTrouble();
    }

    /** How many separate times that has happened. */
    int shutOuts() {
        return shutOuts;
    }

    long shutOutAt() {
        return shutOutAt;
    }

    /** Something has happened to the trio that may have held up a source's first batch. */
    void noteTrouble() {
        troubledAt = nowAt();
    }

    boolean wasTroubledWithin(long millis) {
        return countedMillis(troubledAt, nowAt()) < millis;
    }

    long countedMillis(long fromAt, long untilAt) {
        return gaps.countedMillis(fromAt, untilAt);
    }

    /** The same with the doubtful moments counted. */
    long soundMillis(long fromAt, long untilAt) {
        return failures.countedMillis(fromAt, untilAt);
    }

    /** The time in which this member would have seen any request of a source, since requests were last kept from it. */
    long watchedMillis(long fromAt, long untilAt) {
        return blindness.countedMillis(Math.max(fromAt, shutOutAt), untilAt);
    }

    long uptimeMillisSince(long fromAt) {
        return downtime.countedMillis(fromAt, nowAt());
    }
}
