package dev.braid.ingest.link;

import dev.braid.platform.Loop;
import org.jspecify.annotations.Nullable;

/** Runs a member's checks of timeouts ten times a second while something is pending, and not at all otherwise. */
public final class Watchdog {
    public static final long PERIOD_NANOS = 100_000_000;

    private final Loop loop;
    private final Runnable check;
    private Loop.@Nullable Timer timer;

    public Watchdog(Loop loop, Runnable check) {
        this.loop = loop;
        this.check = check;
    }

    /** Call it after every pass. */
    public void follow(boolean pending) {
        if (pending && timer == null) timer = loop.schedule(PERIOD_NANOS, this::fire);
        if (pending || timer == null) return;
        timer.cancel();
        timer = null;
    }

    private void fire() {
        timer = null;
        check.run();
    }
}
