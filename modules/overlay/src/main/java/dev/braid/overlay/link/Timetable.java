package dev.braid.overlay.link;

import java.util.Arrays;

/** Marks parts of the second as taken, in every second until some time. */
final class Timetable {
    static final long SLOT_NANOS = 25 * Nanos.MILLI;
    private static final int SLOTS = (int) (Nanos.SECOND / SLOT_NANOS);

    private final long[] takenUntil = new long[SLOTS];

    Timetable(long now) {
        Arrays.fill(takenUntil, now);
    }

    void take(long moment, long until) {
        takenUntil[slot(moment)] = Nanos.later(takenUntil[slot(moment)], until);
    }

    /** Takes this moment of the next two seconds. */
    void recur(long now) {
        take(now, now + 5 * Nanos.SECOND / 2);
    }

    /** The slots beside a taken one count too: traffic wavers, and a queue needs time to drain. */
    boolean taken(long moment) {
        for (long near = -SLOT_NANOS; near <= 2 * SLOT_NANOS; near += SLOT_NANOS)
            if (takenUntil[slot(moment + near)] - moment > 0) return true;
        return false;
    }

    /** How much of the coming second is taken, from 0 to 1. */
    double takenShare(long now) {
        int taken = 0;
        for (int slot = 0; slot < SLOTS; slot++) if (taken(now + slot * SLOT_NANOS)) taken++;
        return (double) taken / SLOTS;
    }

    static long nextSlot(long moment) {
        return moment + SLOT_NANOS - Math.floorMod(moment, SLOT_NANOS);
    }

    private static int slot(long moment) {
        return Math.floorMod(Math.floorDiv(moment, SLOT_NANOS), SLOTS);
    }
}
