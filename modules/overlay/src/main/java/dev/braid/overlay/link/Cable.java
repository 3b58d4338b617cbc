package dev.braid.overlay.link;

/** The way from this node straight to one region, as all the flows that share it know it. */
final class Cable {
    /** Long, because a cable looks wide for as long as a frozen receiver's share of it goes unused. */
    private static final long NARROW_FOR_NANOS = 300 * Nanos.SECOND;

    /** When this node sends live traffic to the region. */
    final Timetable live;

    final Jam jam;
    private long answeredAt;
    private long narrowAt;

    Cable(long now) {
        live = new Timetable(now);
        jam = new Jam(now);
        answeredAt = narrowAt = now - Nanos.AGES;
    }

    /** Jitter and busy machines pass for short queues, so only an overflow or a long queue counts. */
    void filled(long now) {
        narrowAt = now;
    }

    /** Traffic is being held back for the cable's sake. */
    void spared(long now) {
        if (narrow(now)) narrowAt = now;
    }

    boolean narrow(long now) {
        return now - narrowAt < NARROW_FOR_NANOS;
    }

    void answered(long now) {
        answeredAt = now;
    }

    long unansweredNanos(long now) {
        return now - answeredAt;
    }
}
