package dev.braid.overlay.stream;

import dev.braid.overlay.link.Link;
import dev.braid.overlay.link.Nanos;

/**
 * How much of what a subscriber doesn't need at once goes as live traffic all the same. With room on the cable, all of it
 * does. On a narrow one a subscriber who insists gets the window a second that it would use if it were on time, and the
 * catch-up lane adds the gain. In a jam, a hedge gets nothing.
 */
final class Ration {
    /** Where that lane finds no gap, the ration grows by this much of a window, so that catching up always ends. */
    private static final double LEAST_GAIN = 0.27;

    private static final long CROWDED_NANOS = 60 * Nanos.MILLI;
    private static final long FULL_NANOS = 150 * Nanos.MILLI;
    private static final double STEP = 0.025;
    private static final double LEAST_SCALE = 0.1;
    private static final double FIRST_SCALE = 0.55;

    private boolean unlimited;
    private double scale = FIRST_SCALE;
    private double credit;
    private long spareBytes;

    boolean unlimited() {
        return unlimited;
    }

    /** Returns whether that moves symbols to another lane. */
    boolean review(Need need, Link link) {
        boolean before = unlimited;
        unlimited = switch (need) {
            case LEFTOVERS -> false;
            case INSISTS -> !link.narrow();
            case HEDGES -> !link.jammed();
        };
        return unlimited != before;
    }

    void sentAsCatchUp(int bytes) {
        spareBytes += bytes;
    }

    /** Moves a second's worth of the waiting symbols to the live lanes, oldest first. */
    void issue(Iterable<Transfer> transfers, Link link) {
        long windowBytes = 0;
        int windows = 0;
        for (Transfer transfer : transfers) {
            windowBytes += transfer.bytes();
            windows++;
        }
        windowBytes /= Math.max(1, windows);
        // The subscriber's share may have gone to others, as when its replacement is catching up too.
        long queue = link.bulkQueueNanos();
        double step = queue > FULL_NANOS ? -0.3 * scale : queue > CROWDED_NANOS ? -STEP : 2 * STEP;
        scale = Math.clamp(scale + step, LEAST_SCALE, 1);
        double gain = Math.max(0, LEAST_GAIN * (double) windowBytes - (double) spareBytes);
        credit = Math.min(credit, 0) + scale * ((double) windowBytes + gain);
        spareBytes = 0;
        long issued = 0;
        for (Transfer transfer : transfers) issued += transfer.promote((long) credit - issued);
        credit -= (double) issued;
        if (issued > 0) link.promoted(issued);
    }
}
