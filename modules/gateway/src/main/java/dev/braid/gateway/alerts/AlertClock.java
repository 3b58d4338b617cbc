package dev.braid.gateway.alerts;

import dev.braid.platform.Loop;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The node's clock, moved ahead if windows prove it slow. Alertmanager resolves an alert whose lease ends in the past,
 * whatever other nodes have sent. It also keeps the longest lease, so a clock that is ahead of its own is moved back.
 */
final class AlertClock {
    /** A proof outlasts a stall and the old windows that follow it, but the steady clock's drift must not add up. */
    private static final long PROOF_LASTS_MILLIS = 900_000;

    private final Loop loop;
    private final LongSupplier latestMillis;
    private long provenMillis;
    private long provenAtSteadyMillis;

    AlertClock(Loop loop, LongSupplier latestMillis) {
        this.latestMillis = latestMillis;
        this.loop = loop;
        provenAtSteadyMillis = steadyMillis();
    }

    /** Says that a window which ends at this time has arrived. */
    void hasPassed(long millis) {
        long age = steadyMillis() - provenAtSteadyMillis;
        if (millis < provenMillis + age && age < PROOF_LASTS_MILLIS) return;
        provenMillis = millis;
        provenAtSteadyMillis = steadyMillis();
    }

    long millis() {
        return Math.max(
                Math.min(loop.wallMillis(), latestMillis.getAsLong()),
                provenMillis + steadyMillis() - provenAtSteadyMillis);
    }

    /** For intervals, which no step of the clock may stretch. */
    long steadyMillis() {
        return TimeUnit.NANOSECONDS.toMillis(loop.nanos());
    }
}
