package dev.braid.overlay.stream;

import dev.braid.overlay.link.Link;

/**
 * The part of its backlog that a subscriber who insists gets as live traffic. With room on the cable that is all of it.
 * On a narrow one it is a window a second, which it would use if it were on time, and the catch-up lane adds the gain.
 */
final class Ration {
    /** Where that lane finds no gap, the ration grows by this much of a window, so that catching up always ends. */
    private static final double LEAST_GAIN = 0.2;

    private boolean unlimited;
    private double credit;
    private long spareBytes;

    boolean unlimited() {
        return unlimited;
    }

    /** Returns whether that moves symbols to another lane. */
    boolean review(boolean insists, Link link) {
        boolean before = unlimited;
        unlimited = insists && !link.narrow();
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
        credit = Math.min(credit, 0)
                + windowBytes
                + Math.max(0, LEAST_GAIN * (double) windowBytes - (double) spareBytes);
        spareBytes = 0;
        long issued = 0;
        for (Transfer transfer : transfers) issued += transfer.promote((long) credit - issued);
        credit -= (double) issued;
        if (issued > 0) link.promoted(issued);
    }
}
