package dev.braid.ingest.link;

import dev.braid.platform.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Runs a member's pass soon after anything has changed, and at most once for all the events that are waiting. Components
 * keep no callbacks for each other: in a pass each looks at the state and does what has become possible.
 */
public final class Pulse {
    private static final long NONE = Long.MIN_VALUE;

    private final Loop loop;
    private final Runnable deferred = this::fire;
    private Runnable pass = () -> {};
    private boolean awake;
    private boolean passing;
    private Loop.@Nullable Timer timer;
    private long timerNanos = NONE;
    private long wantedNanos = NONE;

    public Pulse(Loop loop) {
        this.loop = loop;
    }

    public void drive(Runnable newPass) {
        pass = newPass;
    }

    public void wake() {
        if (awake) return;
        awake = true;
        loop.defer(deferred);
    }

    /** A request lasts only until the next pass, so ask again in each. One whose cause has gone then wakes nobody. */
    public void wakeAt(long nanos) {
        if (wantedNanos != NONE && nanos - wantedNanos >= 0) return;
        wantedNanos = nanos;
        if (!passing) setTimer();
    }

    /** Whether a moment has come. If not, a pass will run when it does. */
    public boolean isDue(long nanos) {
        if (loop.nanos() - nanos >= 0) return true;
        wakeAt(nanos);
        return false;
    }

    private void fire() {
        awake = false;
        runPass();
    }

    private void ring() {
        timerNanos = NONE;
        runPass();
    }

    private void runPass() {
        wantedNanos = NONE;
        passing = true;
        pass.run();
        passing = false;
        setTimer();
    }

    private void setTimer() {
        if (wantedNanos == timerNanos) return;
        if (timer != null) timer.cancel();
        timerNanos = wantedNanos;
        timer = timerNanos == NONE ? null : loop.schedule(Math.max(0, timerNanos - loop.nanos()), this::ring);
    }
}
