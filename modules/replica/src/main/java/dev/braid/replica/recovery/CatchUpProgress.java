package dev.braid.replica.recovery;

import dev.braid.replica.run.Pace;

/**
 * Notices that a replica is not gaining on its twin. The catch-up lane may carry less than the live rate.
 */
final class CatchUpProgress {
    /** Long enough for the catch-up lane to gather speed across an ocean. */
    static final long PATIENCE_NANOS = 3_000_000_000L;

    /** Time enough for a ration to gain the last windows. */
    private static final long EASING_NANOS = 15_000_000_000L;

    private static final long BREAK_NANOS = 1_000_000_000;

    private long observedNanos;
    private long beganNanos;
    private long sinceNanos;
    private long lagThen;
    private boolean starved;
    private boolean jumped;
    private long farBehindNanos;
    private boolean easing;

    /** Notes by how many windows the twin leads. A break in these calls means that the replica was on time, or paused. */
    void observe(long lag, long now) {
        if (now - observedNanos > BREAK_NANOS) {
            starved = jumped = false;
            beganNanos = now;
            lagThen = 0;
        }
        observedNanos = now;
        if (lagThen < CatchUpPolicy.SLACK_WINDOWS || lag < lagThen - 1) {
            lagThen = lag;
            sinceNanos = now;
        }
        starved |= now - sinceNanos > PATIENCE_NANOS;
        if (lag >= CatchUpPolicy.SLACK_WINDOWS) farBehindNanos = now;
        easing = (starved || now - beganNanos > 2 * PATIENCE_NANOS)
                && lag > 0
                && (easing || lag >= CatchUpPolicy.SLACK_WINDOWS)
                && now - farBehindNanos < EASING_NANOS;
    }

    /** Whether it should keep to its ration until it is level. The last two windows at once would fill a narrow cable. */
    boolean eases() {
        return easing;
    }

    /** A replica with little history jumps ahead whenever it lags, which hides that it never arrives. */
    void jump() {
        starved |= jumped;
        jumped = true;
    }

    /** The catch-up lane was found too slow in some other way. */
    void starve() {
        starved = true;
    }

    Pace adjust(Pace pace) {
        return starved && pace.background() ? Pace.BOOSTED_CATCH_UP : pace;
    }
}
