package dev.braid.overlay.link;

/**
 * The rate that a flow asks a standby relay to keep free for it. It travels as one of fifteen powers of two in each
 * packet's first byte, which relays read anyway to check the seal, so it costs no message. Zero claims nothing.
 */
final class Claim {
    private static final long UNIT_BYTES_PER_SECOND = 2000;
    private static final int MOST_GRADE = 15;
    private static final int REFUSALS_TO_GIVE_UP = 4;
    private static final long REST_NANOS = 60 * Nanos.SECOND;

    private int refusals;
    private long refusedAt;

    static long bytesPerSecond(int grade) {
        return grade == 0 ? 0 : UNIT_BYTES_PER_SECOND << grade;
    }

    /** When no relay has room, a standby with no grant is better than none. */
    int grade(double bytesPerSecond, long now) {
        if (refusals > 0 && now - refusedAt > REST_NANOS) refusals = 0;
        if (refusals >= REFUSALS_TO_GIVE_UP) return 0;
        long units = Math.round(bytesPerSecond * 1.5 / UNIT_BYTES_PER_SECOND);
        return Math.clamp(63 - Long.numberOfLeadingZeros(units), 0, MOST_GRADE);
    }

    void refused(long now) {
        refusals++;
        refusedAt = now;
    }
}
