package dev.braid.gateway.live;

import dev.braid.platform.Loop;
import dev.braid.results.ResultSeries;
import dev.braid.results.ResultWindow;
import dev.braid.wire.Windows;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** One subscriber's place in a query's windows. It is only a cursor, so a slow subscriber costs no memory. */
public final class Subscription {
    /** Between one tick and two, so that a tick which comes late doesn't wait for another. */
    private static final long STATUS_AFTER_NANOS = 375_000_000;

    /** A long replay lets the loop's other work in after so many windows. */
    private static final int WINDOWS_PER_TURN = 64;

    /** Further behind than the windows that a node keeps in memory, a subscription is a replay, and waits for turns. */
    private static final int LIVE_WINDOWS = 16;

    private final WindowSubscriptions owner;
    private final Loop loop;
    private final ResultSeries feed;
    private final WindowSubscriber subscriber;
    private final Queue<ResultWindow> fetched = new ArrayDeque<>(2);
    private long next;
    private long statusAtNanos;
    private long statusAtTick;
    private boolean toldStale;
    private boolean toldAnything;
    private boolean reading;
    private boolean advancing;
    private boolean cancelled;

    Subscription(WindowSubscriptions owner, Loop loop, ResultSeries feed, long from, WindowSubscriber subscriber) {
        this.owner = owner;
        this.loop = loop;
        this.feed = feed;
        this.subscriber = subscriber;
        next = from;
        statusAtNanos = loop.nanos();
        statusAtTick = owner.ticks();
    }

    /** The subscriber is about to write for another query. A status that goes with that needs no packet at the next tick. */
    public void addStatusIfDueSoon() {
        if (toldAnything && !cancelled && !advancing && owner.ticks() > statusAtTick) sendStatus();
    }

    /** Says that the subscriber is ready again. */
    public void resume() {
        loop.defer(this::advance);
    }

    public void cancel() {
        cancelled = true;
        fetched.clear();
        owner.remove(feed, this);
    }

    void tick() {
        if (!subscriber.ready()) fetched.clear();
        advance();
    }

    void advance() {
        advance(!isReplay());
    }

    /** Sends what it has read, or else reads. True if a read is then under way. */
    boolean takeTurn() {
        advance(true);
        return reading;
    }

    private boolean isReplay() {
        return isReplay(feed, next);
    }

    /** Whether a reader that wants this window next is far behind. */
    public static boolean isReplay(ResultSeries feed, long next) {
        return next < feed.nextWindow() - LIVE_WINDOWS;
    }

    private void advance(boolean mayWork) {
        if (cancelled || advancing || !subscriber.ready()) return;
        advancing = true;
        int sent = 0;
        while (mayWork && sent < WINDOWS_PER_TURN && subscriber.ready() && fetch(sent == 0 || !isReplay())) {
            ResultWindow window = fetched.remove();
            if (window.window() != next) throw new IllegalStateException("read " + window.window() + " for " + next);
            subscriber.window(window, overdue());
            next++;
            sent++;
        }
        advancing = false;
        if (cancelled) return;
        String ended = feed.endedBecause();
        if (ended != null && next >= feed.nextWindow()) {
            if (sent > 0) subscriber.flush();
            end(ended);
            return;
        }
        boolean blocked = !subscriber.ready();
        if (sent > 0 || statusIsDue()) {
            sendStatus();
            subscriber.flush();
        }
        if (isReplay() && !reading && subscriber.ready()) owner.replays.add(this, !fetched.isEmpty());
        else if (sent == WINDOWS_PER_TURN || (blocked && subscriber.ready())) resume();
    }

    /** Whether the next window is at hand. If it must be read, the reply calls {@link #advance()}. */
    private boolean fetch(boolean mayRead) {
        if (mayRead && fetched.isEmpty() && !reading && !cancelled && next < feed.nextWindow()) {
            reading = true;
            subscriber.read(feed, next, this::onRead, () -> end("window " + next + " is no longer kept"));
        }
        return !fetched.isEmpty();
    }

    private void onRead(List<ResultWindow> windows) {
        reading = false;
        if (cancelled) return;
        owner.replays.remove(this);
        fetched.addAll(windows);
        advance();
    }

    /**
     * Each status is a packet, and every second tick is just often enough for a node that stands still for half a second. The
     * first waits a little for the first read, which may yet turn the request into a refusal.
     */
    private boolean statusIsDue() {
        if (owner.ticks() - statusAtTick >= 2 || loop.nanos() - statusAtNanos >= STATUS_AFTER_NANOS) return true;
        return toldAnything ? overdue() != toldStale : !reading && !isReplay();
    }

    private void sendStatus() {
        toldAnything = true;
        statusAtTick = owner.ticks();
        toldStale = overdue();
        statusAtNanos = loop.nanos();
        subscriber.status(toldStale, toldStale && next >= feed.nextWindow() ? feed.waitingFor() : List.of());
    }

    private boolean overdue() {
        return loop.wallMillis() > Windows.deadlineMillis(next + feed.latenessWindows(next));
    }

    private void end(String reason) {
        if (cancelled) return;
        cancel();
        subscriber.end(reason, feed.oldestKeptFor(next));
    }
}
