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

    /** Where a row stood in its input. */
    record Position(long ownMillis, long place) {
        void giveToLast(Rows rows) {
            rows.order().set(rows.size() - 1, ownMillis, place);
        }
    }

    private long lastPlace;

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
        lastPlace = Math.max(lastPlace, PLACES_PER_MILLI * earlierRunsUntil);
    }

    long lastPlace() {
        return lastPlace;
    }

    /** For the input's next row. */
    Position next(long ownMillis, long nowMillis) {
        follow(nowMillis);
        return new Position(ownMillis, ++lastPlace);
    }
}
