package dev.braid.api;

import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;
import dev.braid.platform.StallClock;
import dev.braid.tables.Arrival;
import java.util.ArrayDeque;

/** Dates requests, allowing for the time in which this node read nothing. See journal/order-of-changes.md. */
final class ArrivalClock {
    private static final long TICK_NANOS = Seconds.nanos(0.1);

    /** Long enough to read what came during a stall. */
    private static final long WAKING_NANOS = Seconds.nanos(0.25);

    private static final int MOST_STALLS = 64;

    private record Stall(long endedNanos, long lengthNanos) {}

    private final Loop loop;
    private final StallClock clock;
    private final ArrayDeque<Stall> newestFirst = new ArrayDeque<>();

    ArrivalClock(Loop loop) {
        this.loop = loop;
        clock = new StallClock(loop, 2 * TICK_NANOS);
        tick();
    }

    Arrival date(Api.Turn turn) {
        noteStall();
        long now = loop.nanos(), earliest = now - turn.waitedNanos(), wakingLeft = WAKING_NANOS;
        for (Stall stall : newestFirst) {
            wakingLeft -= Math.max(0, earliest - stall.endedNanos);
            if (wakingLeft < 0) break;
            earliest = Math.min(earliest, stall.endedNanos - stall.lengthNanos);
        }
        return new Arrival(earliest, now, turn.connection());
    }

    private void tick() {
        noteStall();
        loop.schedule(TICK_NANOS, this::tick);
    }

    private void noteStall() {
        long length = clock.tick();
        if (length > 0) newestFirst.addFirst(new Stall(loop.nanos(), length));
        if (newestFirst.size() > MOST_STALLS) newestFirst.removeLast();
    }
}
