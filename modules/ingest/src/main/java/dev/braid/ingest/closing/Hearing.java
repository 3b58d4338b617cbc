package dev.braid.ingest.closing;

import dev.braid.platform.Loop;
import dev.braid.wire.Windows;

/**
 * Notices when a node stops hearing from sources, as in a cut between it and all of its senders. Each request leads it to
 * expect another one a span later. It is <i>deaf</i> from when two of those have failed to come, in a silence of at least
 * {@link #LEAST_CUT_MILLIS}, until the next request. One is not enough, since that may be a source that has died.
 */
public final class Hearing {
    /** A shorter cut loses no more than one segment, which TCP sends again after 200 ms. */
    static final long LEAST_CUT_MILLIS = 180;

    /** No request is lost for good in a shorter one. TCP brings each within a second of its end, even on a new connection. */
    private static final long BRIEF_CUT_MILLIS = 400, BRIEF_CUT_ECHO_MILLIS = 1200;

    /** How far a request may come behind its time without being missed. */
    private static final long JITTER_MILLIS = 100;

    private static final long SLOT_MILLIS = 20;

    /** Enough for the longest span that counts, which is a window's length. */
    private static final int SLOTS = 64;

    private final Loop loop;
    private final ReadThrough readThrough;

    /** A ring that says how many requests are expected in each slot of time. */
    private final long[] slotNumbers = new long[SLOTS];

    private final int[] expected = new int[SLOTS];
    private long requestAt = ReadThrough.NEVER;
    private long deafUntilAt = ReadThrough.NEVER;
    private long brieflyDeafUntilAt = ReadThrough.NEVER;
    private boolean deaf = true;

    public Hearing(Loop loop, ReadThrough readThrough) {
        this.loop = loop;
        this.readThrough = readThrough;
    }

    /** Notes a batch that a source has sent to this very node. */
    public void heard(long spanMillis) {
        long silentSinceAt = requestAt;
        requestAt = readThrough.nowAt();
        long number = (requestAt + Math.clamp(spanMillis, 0, Windows.LENGTH_MILLIS)) / SLOT_MILLIS;
        int slot = (int) (number % SLOTS);
        expected[slot] = slotNumbers[slot] == number ? expected[slot] + 1 : 1;
        slotNumbers[slot] = number;
        if (!deaf) return;
        deaf = false;
        wasCutOff(silentSinceAt);
        checkIn(LEAST_CUT_MILLIS);
    }

    /** The node has been cut off from then until now. */
    void wasCutOff(long sinceAt) {
        long now = readThrough.nowAt();
        if (now - sinceAt < BRIEF_CUT_MILLIS) brieflyDeafUntilAt = now;
        else deafUntilAt = now;
    }

    boolean isDeaf() {
        return deaf;
    }

    long requestAt() {
        return requestAt;
    }

    /** A brief cut counts only while its requests may still come, since a pause of the senders' machine looks the same. */
    long deafUntilAt() {
        long now = readThrough.nowAt();
        return deaf || now - brieflyDeafUntilAt < BRIEF_CUT_ECHO_MILLIS ? now : deafUntilAt;
    }

    private void checkIn(long millis) {
        loop.schedule(millis * 1_000_000, this::check);
    }

    /** Only a marker tells a silence from a stall of this node. */
    private void check() {
        long remainingMillis = deafFromAt() - readThrough.nowAt();
        if (remainingMillis > 0) checkIn(remainingMillis);
        else
            readThrough.refresh(() -> {
                deaf = readThrough.at() >= deafFromAt();
                if (!deaf) checkIn(JITTER_MILLIS);
            });
    }

    private long deafFromAt() {
        long number = (requestAt + JITTER_MILLIS / 2) / SLOT_MILLIS;
        long last = (requestAt + Windows.LENGTH_MILLIS) / SLOT_MILLIS;
        for (int missed = 0; number < last; number++) {
            int slot = (int) (number % SLOTS);
            if (slotNumbers[slot] == number) missed += expected[slot];
            if (missed >= 2) break;
        }
        return Math.max(requestAt + LEAST_CUT_MILLIS, number * SLOT_MILLIS + JITTER_MILLIS);
    }
}
