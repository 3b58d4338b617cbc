package dev.braid.ingest.closing;

import dev.braid.ingest.Ingest;
import dev.braid.ingest.store.SourceId;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.List;

/**
 * Notices when a node stops hearing from sources, as in a cut between it and all of its senders. Each new batch leads it to
 * expect another one a span later. It is <i>deaf</i>, until the next request, once two of those have failed to come in a
 * silence of {@link #LEAST_CUT_MILLIS}. One alone may be a source that has died, and takes {@link #BRIEF_CUT_MILLIS}.
 *
 * <p>It runs on the node's loop. Any shard's loop may ask it, and say what to expect.
 */
public final class Hearing {
    /** A shorter cut loses no more than one segment, which TCP sends again after 200 ms. */
    static final long LEAST_CUT_MILLIS = 180;

    /** No request is lost for good in a shorter one. TCP brings each within a second of its end, even on a new connection. */
    static final long BRIEF_CUT_MILLIS = 400, BRIEF_CUT_ECHO_MILLIS = 1200;

    /** Twice the time after which any source has left a connection that doesn't answer. */
    private static final long LONGEST_ECHO_MILLIS = 10_000;

    /** How far a request may come behind its time without being missed. */
    private static final long JITTER_MILLIS = 100;

    /** So many sources don't die, or pick other nodes, at one moment. */
    private static final int MISSED_IN_A_CLEAR_CUT = 8;

    private final Loop loop;
    private final ReadThrough readThrough;

    private final ExpectedRequests expected = new ExpectedRequests(MISSED_IN_A_CLEAR_CUT);
    private final List<Runnable> listeners = new ArrayList<>();
    private long requestAt = ReadThrough.NEVER;
    private long deafUntilAt = ReadThrough.NEVER;
    private long echoesUntilAt = ReadThrough.NEVER;
    private long quietUntilAt = ReadThrough.NEVER;
    private long resumedAt = ReadThrough.NEVER;
    private boolean deaf = true;

    public Hearing(Loop loop, ReadThrough readThrough) {
        this.loop = loop;
        this.readThrough = readThrough;
    }

    /** The listener runs whenever the node turns deaf. */
    public void watch(Runnable listener) {
        listeners.add(listener);
    }

    /** Notes a batch that a source has sent to this very node. */
    public synchronized void heard() {
        long silentSinceAt = requestAt;
        requestAt = readThrough.nowAt();
        if (requestAt - silentSinceAt >= LEAST_CUT_MILLIS) quietUntilAt = requestAt;
        if (readThrough.at() - silentSinceAt >= BRIEF_CUT_MILLIS) resumedAt = requestAt;
        if (!deaf) return;
        deaf = false;
        wasCutOff(silentSinceAt);
        checkIn(LEAST_CUT_MILLIS);
    }

    /** The source that was just heard will probably send its next batch here too. */
    public synchronized void expectAnother(SourceId source, long spanMillis) {
        expected.add(source, requestAt + Math.clamp(spanMillis, 0, Windows.LENGTH_MILLIS));
    }

    /** The node has been cut off from then until now. TCP then backs off for up to as long again, also with later batches. */
    synchronized void wasCutOff(long sinceAt) {
        long now = readThrough.nowAt(), lengthMillis = now - sinceAt;
        if (lengthMillis >= BRIEF_CUT_MILLIS) deafUntilAt = now;
        if (sinceAt == ReadThrough.NEVER) return;
        echoesUntilAt =
                Math.max(echoesUntilAt, now + Math.clamp(lengthMillis, BRIEF_CUT_ECHO_MILLIS, LONGEST_ECHO_MILLIS));
    }

    synchronized boolean isDeaf() {
        return deaf;
    }

    /**
     * Whether it is cut off beyond doubt, and has been for so long that requests are lost. Every source has left it after the longest
     * failover time, and it is then like a node that nobody uses.
     */
    synchronized boolean isClearlyCutOff(long throughAt) {
        if (requestAt == ReadThrough.NEVER) return false;
        long missedAt = missedAt(MISSED_IN_A_CLEAR_CUT), lengthMillis = throughAt - missedAt;
        if (missedAt == missedAt(Integer.MAX_VALUE)) return false;
        return lengthMillis >= BRIEF_CUT_MILLIS && lengthMillis <= Ingest.MOST_FAILOVER_MILLIS;
    }

    /** The end of the last silence that could hide a brief cut, whether or not a request was expected. */
    synchronized long quietUntilAt() {
        long now = readThrough.nowAt();
        return now - requestAt >= LEAST_CUT_MILLIS ? now : quietUntilAt;
    }

    /** The end of the last silence in which a cut could have lost a request, whether or not one was expected. */
    synchronized long resumedAt() {
        return resumedAt;
    }

    synchronized long requestAt() {
        return requestAt;
    }

    /** A brief cut counts only while its requests may still come, since a pause of the senders' machine looks the same. */
    synchronized long deafUntilAt() {
        long now = readThrough.nowAt();
        return deaf || now < echoesUntilAt ? now : deafUntilAt;
    }

    private void checkIn(long millis) {
        loop.schedule(millis * 1_000_000, this::check);
    }

    /** Only a marker tells a silence from a stall of this node. */
    private synchronized void check() {
        long nextAt = deafFromAt();
        if (readThrough.at() < requestAt + BRIEF_CUT_MILLIS) nextAt = Math.min(nextAt, requestAt + BRIEF_CUT_MILLIS);
        // A request that comes meanwhile may bring that moment forward.
        if (nextAt > readThrough.nowAt()) checkIn(Math.min(nextAt - readThrough.nowAt(), LEAST_CUT_MILLIS));
        else readThrough.refresh(this::judge);
    }

    private synchronized void judge() {
        deaf = readThrough.at() >= deafFromAt();
        if (deaf) listeners.forEach(Runnable::run);
        else checkIn(JITTER_MILLIS);
    }

    private long deafFromAt() {
        return Math.min(
                Math.max(requestAt + LEAST_CUT_MILLIS, missedAt(2)),
                Math.max(requestAt + BRIEF_CUT_MILLIS, missedAt(1)));
    }

    /** When so many sources' requests will have failed to come, or else when even a source that sends once a second would have. */
    private long missedAt(int count) {
        return expected.dueAt(count, requestAt + JITTER_MILLIS / 2, requestAt + Windows.LENGTH_MILLIS) + JITTER_MILLIS;
    }
}
