package dev.braid.ingest.link;

import dev.braid.platform.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Runs a member's pass soon after anything has changed, and at most once for all the events that are waiting. Components
 * keep no callbacks for each other: in a pass each looks at the state and does what has become possible.
 */
public final class Pulse {
    private final Loop loop;
    private final Runnable deferred = this::fire;
    private Runnable pass = () -> {};
    private boolean awake;
    private Loop.@Nullable Timer timer;
    private long timerNanos;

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

    /** Only the earliest request is remembered, so ask again in every pass. */
    public void wakeAt(long nanos) {
        if (timer != null && nanos - timerNanos >= 0) return;
        if (timer != null) timer.cancel();
        timerNanos = nanos;
        timer = loop.schedule(Math.max(0, nanos - loop.nanos()), () -> {
            timer = null;
            pass.run();
        });
    }

    /** Whether a moment has come. If not, a pass will run when it does. */
    public boolean isDue(long nanos) {
        if (loop.nanos() - nanos >= 0) return true;
        wakeAt(nanos);
        return false;
    }

    private void fire() {
        awake = false;
        pass.run();
    }
}
