package dev.braid.replica.recovery;

import org.jspecify.annotations.Nullable;

/** Watches how fast a replica gains on its twin. Catch-up has only what live traffic leaves, which may be too little. */
final class CatchUpProgress {
    /** Long enough for catch-up to gather speed across an ocean. */
    private static final long SPAN_NANOS = 5_000_000_000L;

    private static final int SLOW_SPANS = 2;
    private static final long EASES_AFTER_NANOS = 3_000_000_000L;

    /** Time enough for catch-up to gain the last windows. */
    private static final long EASING_NANOS = 15_000_000_000L;

    private static final long SECOND_NANOS = 1_000_000_000;

    /** Begins when a window is finished, so that an outage doesn't pass for a slow link. */
    private record Span(long lag, long sinceNanos) {}

    private final int historyWindows;
    private long observedNanos;
    private long beganNanos;
    private long farBehindNanos;
    private boolean easing;
    private long next;
    private @Nullable Span span;
    private int slowSpans;

    CatchUpProgress(int historyWindows) {
        this.historyWindows = historyWindows;
    }

    /**
     * Notes the run's next window, and by how many the twin leads. A break in these calls means that the replica was on
     * time, or paused.
     */
    void observe(long nextWindow, long lag, long now) {
        boolean afresh = now - observedNanos > SECOND_NANOS;
        boolean farBehind = lag >= CatchUpPolicy.SLACK_WINDOWS;
        observedNanos = now;
        if (afresh) beganNanos = now;
        if (farBehind) farBehindNanos = now;
        easing = now - beganNanos > EASES_AFTER_NANOS
                && lag > 0
                && (easing || farBehind)
                && now - farBehindNanos < EASING_NANOS;

        if (afresh || lag <= 0) {
            span = null;
            slowSpans = 0;
        } else if (farBehind && nextWindow > next && (span == null || now - span.sinceNanos >= SPAN_NANOS)) {
            if (span != null) slowSpans = outlastsHistory(span, lag, now) ? slowSpans + 1 : 0;
            span = new Span(lag, now);
        }
        next = nextWindow;
    }

    /** A replica with little history jumps ahead whenever it lags, which hides that it never arrives. */
    void jumped(long nextWindow) {
        if (span != null) slowSpans++;
        span = null;
        next = nextWindow;
    }

    /** Whether it should stay on catch-up until it is level. The last two windows at once would fill a narrow cable. */
    boolean eases() {
        return easing && !isSlowerThanStartingOver();
    }

    /** Whether the backlog will take longer than a whole history of live input does. */
    boolean isSlowerThanStartingOver() {
        return slowSpans >= SLOW_SPANS;
    }

    private boolean outlastsHistory(Span ended, long lag, long now) {
        double gainPerSecond = (double) (ended.lag - lag) * SECOND_NANOS / (now - ended.sinceNanos);
        return gainPerSecond * historyWindows < lag;
    }
}
