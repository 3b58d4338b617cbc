package dev.braid.overlay.time;

import dev.braid.platform.Loop;
import org.jspecify.annotations.Nullable;

/** A timer that can be moved. It may ring a little too soon, since it isn't moved for every packet of a run. */
public final class Alarm {
    private static final long SLACK_NANOS = 5 * Nanos.MILLI;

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

    /** The same, for a caller that has no earlier need. A waking for nothing costs a hundred times what a move does. */
    public void moveTo(long nanos) {
        if (nanos - dueAt > SLACK_NANOS) cancel();
        noLaterThan(nanos);
    }

    public void cancel() {
        if (timer != null) timer.cancel();
        timer = null;
    }
}
