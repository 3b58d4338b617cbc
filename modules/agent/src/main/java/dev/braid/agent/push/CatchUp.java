package dev.braid.agent.push;

import dev.braid.client.OwnTimes;
import dev.braid.wire.Digest;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * A sender that gets no answer keeps its next samples, so after a stall an empty inbox doesn't show that there were none. While the site
 * still waits, time is then covered only as far as the samples' own times have come. See journal/covering-read-time.md.
 */
final class CatchUp {
    private static final long MOST_LAG_MILLIS = 1000;

    /** A sender that has a backlog follows an answer with its next request at once. */
    private static final long NEXT_REQUEST_MILLIS = 500;

    /** One that was turned away first backs off, Prometheus for up to 5 s. */
    private static final long NEXT_TRY_MILLIS = 6000;

    /** Samples that don't gain on the clock for so long are no backlog. */
    private static final long MOST_FUTILE_MILLIS = 8000;

    /** Samples that stop further behind than this may have more to follow: Prometheus also backs off while its own queue is full. */
    private static final long LEAST_BACKLOG_MILLIS = 2500;

    private boolean isBehind;
    private boolean isOn;
    private long usualDelayMillis;
    private long leastLagMillis;
    private long gainedMillis;
    private long notedMillis;
    private long lagMillis;
    private long answeredMillis;

    /** A new run first waits for all senders, and no samples can gain on the clock meanwhile. */
    private boolean isFirstWait;

    /** So many senders have had an answer, and not come back since. */
    private int owed;

    private long owedUntilMillis;

    /** Requests that were saved after their senders had been turned away. */
    private final Set<Digest> unheard = new HashSet<>();

    private long unheardUntilMillis;

    /** @param awaitedFrom as the writer says before each parcel */
    void note(long awaitedFrom, long nowMillis) {
        long lag = awaitedFrom == 0 ? 0 : nowMillis - awaitedFrom;
        boolean wasBehind = isBehind, hasStalled = nowMillis - notedMillis > NEXT_TRY_MILLIS + MOST_LAG_MILLIS;
        isBehind = lag > MOST_LAG_MILLIS;
        if (!wasBehind || hasStalled || isFirstWait || lag < leastLagMillis - MOST_LAG_MILLIS / 2) {
            leastLagMillis = lag;
            gainedMillis = nowMillis;
        }
        if (isBehind && !wasBehind) {
            // Any number of senders may have found the agent frozen, or before its first parcel gone.
            owed = Integer.MAX_VALUE;
            owedUntilMillis = nowMillis + (notedMillis == 0 ? Math.min(lag, NEXT_TRY_MILLIS) : NEXT_REQUEST_MILLIS);
        }
        if (nowMillis >= unheardUntilMillis) unheard.clear();
        isOn = isBehind && (isOn || !wasBehind) && nowMillis - gainedMillis < MOST_FUTILE_MILLIS;
        isFirstWait = notedMillis == 0;
        notedMillis = nowMillis;
        lagMillis = lag;
    }

    boolean isOn() {
        return isOn;
    }

    /** How long to wait for a further request. The clock may have stepped back. */
    long patienceMillis(long nowMillis) {
        return Math.clamp(waitUntilMillis() - nowMillis, 0, NEXT_TRY_MILLIS);
    }

    private long waitUntilMillis() {
        return isOn ? Math.max(owed > 0 ? owedUntilMillis : 0, unheard.isEmpty() ? 0 : unheardUntilMillis) : 0;
    }

    void noteRequest(Digest request) {
        if (!unheard.remove(request) && owed > 0) owed--;
    }

    long notedMillis() {
        return notedMillis;
    }

    /** No request has come in that time, and none is left. That ends it, unless the agent has stood still meanwhile. */
    void noteSilence(long nowMillis) {
        if (lagMillis > LEAST_BACKLOG_MILLIS && Math.abs(nowMillis - answeredMillis) < NEXT_TRY_MILLIS) return;
        if (nowMillis < Math.max(notedMillis, waitUntilMillis()) + MOST_LAG_MILLIS) isOn = false;
    }

    /** @param heard how many other requests a parcel has answered */
    void noteAnswers(int heard, Collection<Digest> turnedAway, long nowMillis) {
        if (isOn && heard > 0) answeredMillis = nowMillis;
        owed = heard;
        owedUntilMillis = nowMillis + NEXT_REQUEST_MILLIS;
        if (unheard.addAll(turnedAway)) unheardUntilMillis = nowMillis + NEXT_TRY_MILLIS;
    }

    /** Learns how long samples take with no stall. */
    void noteDelay(long ownMillis, long arrivedMillis) {
        long delay = arrivedMillis - ownMillis;
        if (!isBehind && delay <= OwnTimes.TOLERANCE_MILLIS) usualDelayMillis = Math.max(0, delay);
    }

    /** When a sample came, or would have with no stall. */
    long arrivalOf(long ownMillis, long arrivedMillis) {
        return isOn ? Math.min(arrivedMillis, ownMillis + usualDelayMillis) : arrivedMillis;
    }
}
