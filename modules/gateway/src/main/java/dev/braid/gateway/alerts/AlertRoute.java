package dev.braid.gateway.alerts;

import dev.braid.gateway.live.Subscription;
import dev.braid.gateway.live.WindowSubscriber;
import dev.braid.gateway.live.WindowSubscriptions;
import dev.braid.results.ResultSeries;
import dev.braid.results.ResultWindow;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Brings a query's windows to its alerts at one Alertmanager, and keeps its place while the query is stopped. The alerts
 * run on a thread of their own, one window at a time, since thousands would hold up the loop.
 */
final class AlertRoute implements WindowSubscriber {
    private final FiringAlerts alerts;
    private final Executor thread;
    private final Executor onLoop;
    private @Nullable ResultSeries followed;
    private @Nullable Subscription subscription;
    private long next;
    private boolean busy;

    AlertRoute(FiringAlerts alerts, Executor thread, Executor onLoop) {
        this.alerts = alerts;
        this.thread = thread;
        this.onLoop = onLoop;
    }

    /** Subscribes, unless it has, or there is nothing to read. */
    void follow(WindowSubscriptions subscriptions, @Nullable ResultSeries feed) {
        if (subscription != null) return;
        // Lapsed alerts give up their room.
        flush();
        if (feed == null) return;
        long reached = feed.nextWindow();
        if (!feed.equals(followed)) {
            followed = feed;
            next = FiringAlerts.lookBackFrom(reached);
            thread.execute(() -> alerts.looksBackUntil(reached));
        }
        next = Math.max(next, feed.oldestKeptFor(next));
        if (next < reached || feed.endedBecause() == null) subscription = subscriptions.subscribe(feed, next, this);
    }

    void close() {
        if (subscription != null) subscription.cancel();
        thread.execute(alerts::close);
    }

    @Override
    public boolean ready() {
        return !busy;
    }

    @Override
    public void window(ResultWindow window, boolean late) {
        busy = true;
        next = window.window() + 1;
        thread.execute(() -> alerts.window(window, late));
        thread.execute(() -> onLoop.execute(() -> {
            busy = false;
            if (subscription != null) subscription.resume();
        }));
    }

    @Override
    public void status(boolean stale, List<String> waitingFor) {
        long lateness = Objects.requireNonNull(followed).latenessWindows(next);
        thread.execute(() -> {
            alerts.awaits(lateness);
            alerts.status(stale, waitingFor);
        });
    }

    @Override
    public void flush() {
        thread.execute(alerts::flush);
    }

    @Override
    public void end(String reason, long oldestKept) {
        subscription = null;
        thread.execute(() -> alerts.end(reason, oldestKept));
    }
}
