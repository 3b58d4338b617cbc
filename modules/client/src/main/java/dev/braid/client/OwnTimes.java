package dev.braid.client;

import dev.braid.frame.Rows;
import dev.braid.wire.MalformedException;
import java.time.Instant;

/**
 * The rule for rows that bring their own time: one that is close to the present is moved there, and an older one keeps it. Either is
 * saved with its {@link dev.braid.frame.InputOrder}, so its stamp only chooses its window.
 */
public final class OwnTimes {
    public static final long TOLERANCE_MILLIS = 5000;

    /** Places count on from the clock's microseconds, so a later run's are greater though it remembers none. */
    private static final long PLACES_PER_MILLI = 1000;

    /** Enough for 35 years of places, and leaves room for the tolerance's milliseconds. */
    private static final int PLACE_BITS = 50;

    /** Where a row stood in its input. */
    record Position(long millis, long place) {
        void giveToLast(Rows rows) {
            rows.order().set(rows.size() - 1, millis, place);
        }
    }

    private long counted;
    private long lastPlace;
    private long movedUntil;

    OwnTimes() {}

    /** It throws {@link MalformedException} for a time that is further ahead than the tolerance. */
    public static void check(long ownMillis, long nowMillis) {
        if (ownMillis > nowMillis + TOLERANCE_MILLIS)
            throw new MalformedException(
                    "ts: " + Instant.ofEpochMilli(ownMillis) + " is over 5 s ahead of this machine's clock");
        if (ownMillis < 0) throw new MalformedException("ts: " + Instant.ofEpochMilli(ownMillis) + " is before 1970");
    }

    /** The time at which a row belongs, given when it reached its input. */
    static long stamp(long ownMillis, long arrivedMillis) {
        return ownMillis < arrivedMillis - TOLERANCE_MILLIS ? ownMillis : arrivedMillis;
    }

    /** An earlier run's clock may have been ahead of this one. */
    void follow(long earlierRunsUntil) {
        counted = Math.max(counted, PLACES_PER_MILLI * earlierRunsUntil);
    }

    /**
     * Release 0.7 saved no order, so its rows go by stamps that are up to the tolerance after their own times. Rows of its last 5 s
     * therefore take its last millisecond, and their places keep their order. Every later run of the input must be told the same.
     */
    void followMoved(long untilMillis) {
        movedUntil = Math.max(movedUntil, untilMillis);
        follow(movedUntil);
    }

    long movedUntil() {
        return movedUntil;
    }

    long lastPlace() {
        return lastPlace;
    }

    /** For the input's next row. */
    Position next(long ownMillis, long nowMillis) {
        follow(nowMillis);
        lastPlace = ++counted;
        long sinceFirst = ownMillis - (movedUntil - TOLERANCE_MILLIS);
        if (sinceFirst < 0 || ownMillis >= movedUntil) return new Position(ownMillis, lastPlace);
        lastPlace = (sinceFirst << PLACE_BITS) + counted - PLACES_PER_MILLI * movedUntil;
        return new Position(movedUntil - 1, lastPlace);
    }
}
