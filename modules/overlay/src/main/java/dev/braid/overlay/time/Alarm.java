package dev.braid.overlay.time;

import dev.braid.platform.Loop;
import org.jspecify.annotations.Nullable;

/** A timer that is seldom moved, since rescheduling for every packet would cost more than ringing too soon. */
public final class Alarm {
    private static final long IMMINENT_NANOS = 12 * Nanos.MILLI;

    private final Loop loop;
    private final Runnable ring;
    private Loop.@Nullable Timer timer;
    private long dueAt;

    public Alarm(Loop loop, Runnable task) {
        this.loop = loop;
        ring = () -> {
            timer = null;
            task.run();
        };
    }

    public void noLaterThan(long nanos) {
        if (timer != null && dueAt - nanos <= 0) return;
        cancel();
        dueAt = nanos;
        timer = loop.schedule(Math.max(0, nanos - loop.nanos()), ring);
    }

    /** The same, for a caller that has no earlier need. It saves the wake-up that an imminent ring would waste. */
    public void needed(long nanos, long now) {
        if (dueAt - now < IMMINENT_NANOS && nanos - dueAt > Nanos.MILLI) cancel();
        noLaterThan(nanos);
    }

    public void cancel() {
        if (timer != null) timer.cancel();
        timer = null;
    }
}
