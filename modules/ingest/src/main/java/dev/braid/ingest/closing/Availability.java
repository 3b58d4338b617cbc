package dev.braid.ingest.closing;

import dev.braid.wire.Windows;

/**
 * When this member could have saved a source's batch. Only that time counts against a source, and only once the member
 * has read through it.
 */
public final class Availability {
    /** What the gateway tells a source that it refuses. */
    static final long RETRY_AFTER_MILLIS = 1000;

    /** So many failures start the long wait again. Any more only stop it, or a dead source could be waited for without end. */
    private static final int MOST_RESTARTS = 2;

    /** Less than a source's timeout, so a request that is abandoned within it came before the member woke. */
    private static final long WAKING_MILLIS = 2000;

    /** An outage or a failure that goes on is noted again within this time. */
    private static final long LASTING_MILLIS = 250;

    final ReadThrough readThrough;
    long peerFailedAt = ReadThrough.NEVER;

    /** The time in which it could save nothing. */
    private final Gaps downtime;

    /** The downtime, and the time in which requests were shut out. */
    private final Gaps failures;

    private long shutOutAt;
    private long refusedAt = ReadThrough.NEVER;
    private long stoppedAt = ReadThrough.NEVER;
    private long queueMillis, queueMeasuredAt = ReadThrough.NEVER;
    private long cutOffAt = ReadThrough.NEVER;
    private long doubtedAt;
    private long troubledAt;

    public Availability(ReadThrough readThrough) {
        this.readThrough = readThrough;
        shutOutAt = doubtedAt = troubledAt = readThrough.nowAt();
        downtime = new Gaps(shutOutAt, 0);
        failures = new Gaps(shutOutAt, PeerWatch.FAILURE_MILLIS);
    }

    /** The gateway has refused a request without learning its source, which may be any, and will be back in a second. */
    public void refusedUnknownSource() {
        refused();
        shutOut(readThrough.at(), nowAt() + RETRY_AFTER_MILLIS);
    }

    /** Whether sources may abandon requests that go unread for so long. */
    public static boolean isAStop(long millis) {
        return millis > PeerWatch.FAILURE_MILLIS;
    }

    /** Whether the member is still reading what came while its process stood still. */
    public boolean wasStoppedLately() {
        return nowAt() - stoppedAt < WAKING_MILLIS;
    }

    long nowAt() {
        return readThrough.nowAt();
    }

    /** The gateway has had no room for a live request. So loaded a node may also be leaving connections unaccepted. */
    public void refused() {
        refusedAt = troubledAt = nowAt();
    }

    /**
     * Half of the sources are at least so far behind. A slow site also fills the queues that no node sees: at a
     * proxy, or for a pool's connections. Any source's request may be spending that long in them.
     */
    void measuredQueue(long millis) {
        queueMillis = millis;
        queueMeasuredAt = nowAt();
    }

    long queueMillis() {
        return readThrough.at() - queueMeasuredAt < PeerWatch.FAILURE_MILLIS ? queueMillis : 0;
    }

    /** The clock of every wait: whatever a source sent before this moment has reached ingest. */
    long throughAt() {
        long at = readThrough.at();
        return Math.min(at, Math.max(at, queueMeasuredAt) - queueMillis());
    }

    /** How long a request now waits before ingest has it. */
    long lagMillis() {
        return Math.max(readThrough.lagNanos() / 1_000_000, readThrough.stalledMillis());
    }

    long refusedAt() {
        return refusedAt;
    }

    /** This member has been unable to save anything since then. */
    void wasDown(long sinceAt) {
        downtime.add(sinceAt, nowAt());
        fail(sinceAt, nowAt());
    }

    /** The process has stood still since then, for so long that sources may have abandoned their requests. */
    public void wasStopped(long sinceAt) {
        readThrough.stoodStillSince(sinceAt);
        wasDown(sinceAt);
        stoppedAt = nowAt();
    }

    /** Requests were lost meanwhile, and perhaps those to the other members too, so their sources may be backing off. */
    void shutOut(long fromAt, long untilAt) {
        shutOutAt = Math.max(shutOutAt, untilAt);
        fail(fromAt, untilAt);
    }

    /** Half of the sources were missing meanwhile. */
    void cutOff(long fromAt, long untilAt) {
        cutOffAt = untilAt;
        shutOut(fromAt, untilAt);
    }

    /** Whether half of the sources are missing, or over a window behind. Logs, warnings and reports all go by this. */
    boolean isInOutage() {
        return readThrough.at() - cutOffAt < LASTING_MILLIS || queueMillis() > Windows.LENGTH_MILLIS;
    }

    /** If not, no lease has an end that this member could name. */
    boolean isCountingTime() {
        return !isInOutage()
                && nowAt() - failures.lastUntilAt() >= LASTING_MILLIS
                && nowAt() - throughAt() < PeerWatch.FAILURE_MILLIS;
    }

    long shutOutAt() {
        return shutOutAt;
    }

    /**
     * Many sources were held up until then, though none need have lost a request. That starts the short waits again. It
     * leaves failover_grace alone, which every false alarm would draw out.
     */
    void doubt(long untilAt) {
        doubtedAt = Math.max(doubtedAt, untilAt);
    }

    /** The end of the last doubt or failure, on the clock of {@link #throughAt}, or a queue would be waited for twice. */
    long doubtedAt() {
        return doubtedAt - (readThrough.at() - throughAt());
    }

    /** Something has happened to the trio that may have held up a source's first batch. */
    void noteTrouble() {
        troubledAt = nowAt();
    }

    boolean wasTroubledWithin(long millis) {
        return nowAt() - peerFailedAt < millis || heldSourcesUpWithin(millis);
    }

    /** A peer's failure doesn't count here, since every lease has the time to fail over. */
    boolean heldSourcesUpWithin(long millis) {
        return nowAt() - Math.max(troubledAt, doubtedAt) < millis;
    }

    /** How much of the long wait has run between two moments. */
    long soundMillis(long fromAt, long untilAt) {
        return failures.countedMillis(failures.after(MOST_RESTARTS, fromAt), untilAt);
    }

    long uptimeMillisSince(long fromAt) {
        return downtime.countedMillis(fromAt, nowAt());
    }

    private void fail(long fromAt, long untilAt) {
        failures.add(fromAt, untilAt);
        doubt(Math.min(untilAt, nowAt()));
    }
}
