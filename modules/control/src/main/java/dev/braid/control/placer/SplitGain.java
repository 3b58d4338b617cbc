package dev.braid.control.placer;

/**
 * Whether a zone's last split lowered the work of its busiest slice. It doesn't if one key has most of the rows, or if the
 * time goes on something that every slice does, and then another split would only load the producers further.
 */
final class SplitGain {
    /** A split in two should leave half. */
    private static final double MOST_LEFT = 0.8;

    /** New slices' first reports rest on few windows. */
    private static final int PROVING_SECONDS = 5;

    /** So much more work is another load, for which a split is worth trying again. */
    private static final int ANOTHER_LOAD = 2;

    private record Sample(int slices, long workNanos, long zoneInputBytes) {
        /** So that input which has grown since the split doesn't hide its gain. */
        double nanosPerByte() {
            return (double) workNanos / (double) Math.max(1, zoneInputBytes);
        }
    }

    private Sample beforeSplit = new Sample(0, 0, 0);
    private Sample latest = beforeSplit;
    private int lowerSeconds;

    /** Call once a second. */
    void add(int slices, long workNanos, long zoneInputBytes) {
        if (slices != latest.slices()) {
            beforeSplit = latest;
            lowerSeconds = slices < latest.slices() ? PROVING_SECONDS : 0;
        }
        latest = new Sample(slices, workNanos, zoneInputBytes);
        if (lowerSeconds < PROVING_SECONDS && latest.nanosPerByte() < MOST_LEFT * beforeSplit.nanosPerByte())
            lowerSeconds++;
    }

    boolean isNone() {
        return lowerSeconds < PROVING_SECONDS && latest.workNanos() < ANOTHER_LOAD * beforeSplit.workNanos();
    }
}
