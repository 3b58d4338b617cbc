package dev.braid.gateway.alerts;

import dev.braid.gateway.live.Subscription;
import dev.braid.gateway.live.WindowSubscriber;
import dev.braid.gateway.live.WindowSubscriptions;
import dev.braid.results.ResultSeries;
import dev.braid.results.ResultWindow;
import java.util.List;
import java.util.concurrent.Executor;

/** Calls a subscriber on a thread of its own, one window at a time, since thousands of alerts would hold up the loop. */
final class OffLoop implements WindowSubscriber {
    private final WindowSubscriber subscriber;
    private final Executor thread;
    private final Executor onLoop;
    private Runnable resume = () -> {};
    private boolean busy;

    OffLoop(WindowSubscriber subscriber, Executor thread, Executor onLoop) {
        this.subscriber = subscriber;
        this.thread = thread;
        this.onLoop = onLoop;
    }

    Subscription subscribe(WindowSubscriptions subscriptions, ResultSeries feed) {
        Subscription subscription = subscriptions.subscribe(feed, WindowSubscriptions.newest(feed), this);
        resume = subscription::resume;
        return subscription;
    }

    @Override
    public boolean ready() {
        return !busy;
    }

    @Override
    public void window(ResultWindow window, boolean late) {
        busy = true;
        thread.execute(() -> subscriber.window(window, late));
        thread.execute(() -> onLoop.execute(() -> {
            busy = false;
            resume.run();
        }));
    }

    @Override
    public void status(boolean stale, List<String> waitingFor) {
        thread.execute(() -> subscriber.status(stale, waitingFor));
    }

    @Override
    public void flush() {
        thread.execute(subscriber::flush);
    }

    @Override
    public void end(String reason, long oldestKept) {
        thread.execute(() -> subscriber.end(reason, oldestKept));
    }
}
