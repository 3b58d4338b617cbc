package dev.braid.ingest.closing;

import dev.braid.wire.Windows;

/**
 * Tells a slow clock from a backlog by the course of the source's lag. A backlog shrinks whenever receipts are quick. A slow
 * clock's lag has a floor, to which it comes back however uneven its receipts are.
 */
final class ClockLag {
    private enum Clock {
        UNMEASURED,
        /** The source has been near the present. */
        RIGHT,
        UNPROVEN,
        /** It stays so until it gains, or a window with many of them would have to find each idle at the same moment. */
        SLOW
    }

    private final Availability availability;
    private Clock clock = Clock.UNMEASURED;
    private long leastMillis = Integer.MAX_VALUE;

    /** Whether its first batch was too old for any deadline, although this member saw nothing that could have held it up. */
    private boolean cameLateByItself;

    /** The lag near which it has stayed, and how much a backlog would have shrunk meanwhile. */
    private long floorMillis, forgoneMillis;

    private long nearFloorSinceAt;

    ClockLag(Availability availability) {
        this.availability = availability;
    }

    /** The least that its batches have lagged behind the present. */
    long leastMillis() {
        return leastMillis;
    }

    /** How slow its clock may be. Until a batch has come, it passes for right. */
    long errorMillis() {
        return clock == Clock.UNMEASURED || clock == Clock.RIGHT ? 0 : leastMillis;
    }

    boolean isSlow() {
        return clock == Clock.SLOW;
    }

    /** For how long up to a moment it has shown a slow clock, or 0 if it hasn't. */
    long slowMillis(long at) {
        return isSlow() ? Math.max(0, at - nearFloorSinceAt) : 0;
    }

    /** The source was known before this member started. Its next batches may be the backlog of an outage. */
    void presumeRight() {
        clock = Clock.RIGHT;
    }

    /** The source has been given up on, perhaps because its clock has gone wrong since. */
    void doubt() {
        if (clock == Clock.RIGHT) forget();
    }

    /** The source has begun another run. */
    void forget() {
        clock = Clock.UNMEASURED;
    }

    /**
     * Notes how far behind the present the source's newest batch ended as it came.
     *
     * @param receiptMillis how long the source has lately had to wait for a receipt
     */
    void measure(long lagMillis, long spanMillis, long receiptMillis, long graceMillis) {
        if (clock == Clock.UNMEASURED) {
            cameLateByItself = lagMillis > Windows.DEADLINE_MILLIS && !availability.mayHaveHeldUp(lagMillis);
            moveFloor(lagMillis);
        }
        leastMillis = Math.min(leastMillis, lagMillis);
        if (lagMillis <= graceMillis) clock = Clock.RIGHT;
        if (clock == Clock.RIGHT) return;

        // A source that keeps up is taken to need half of a batch's span to send it.
        forgoneMillis = Math.max(0, forgoneMillis + spanMillis / 2 - (cameLateByItself ? 0 : receiptMillis));
        if (availability.queueMillis() > graceMillis / 2) forgoneMillis = 0;

        long aboveFloorMillis = lagMillis - floorMillis, stepMillis = graceMillis / 5;
        if (aboveFloorMillis <= -stepMillis) moveFloor(lagMillis);
        else if (aboveFloorMillis > graceMillis && !isSlow()) moveFloor(lagMillis);
        else if (aboveFloorMillis <= stepMillis && forgoneMillis > graceMillis) clock = Clock.SLOW;
    }

    private void moveFloor(long lagMillis) {
        clock = Clock.UNPROVEN;
        floorMillis = lagMillis;
        forgoneMillis = 0;
        nearFloorSinceAt = availability.nowAt();
    }
}
