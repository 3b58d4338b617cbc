package dev.braid.gateway.live;

import dev.braid.platform.Loop;
import dev.braid.results.ResultSeries;
import dev.braid.wire.Windows;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;

/**
 * Hands windows to subscribers once each and in order, with truthful {@code late} and {@code stale}. It does no I/O.
 * Every deadline falls on a whole second, so one timer serves all subscribers.
 */
public final class WindowSubscriptions {
    private static final long TICK_MILLIS = Windows.LENGTH_MILLIS / 4;

    final ReplayQueue replays;

    private final Loop loop;

    /** A feed can't be unwatched, so its entry stays for as long as the feed itself. */
    private final Map<ResultSeries, Set<Subscription>> byFeed = new WeakHashMap<>();

    private final Set<Subscription> all = new LinkedHashSet<>();
    private boolean ticking;
    private long ticks;

    public WindowSubscriptions(Loop loop) {
        this.loop = loop;
        replays = new ReplayQueue(loop);
    }

    /** Where a subscriber begins that names no window. */
    public static long newest(ResultSeries feed) {
        return Math.max(feed.oldestKeptFor(feed.nextWindow() - 1), feed.nextWindow() - 1);
    }

    /** The first event comes after this has returned. */
    public Subscription subscribe(ResultSeries feed, long from, WindowSubscriber subscriber) {
        var subscription = new Subscription(this, loop, feed, from, subscriber);
        byFeed.computeIfAbsent(feed, this::watch).add(subscription);
        all.add(subscription);
        subscription.resume();
        if (!ticking) scheduleTick();
        return subscription;
    }

    public int size() {
        return all.size();
    }

    long ticks() {
        return ticks;
    }

    void remove(ResultSeries feed, Subscription subscription) {
        replays.remove(subscription);
        if (all.remove(subscription)) Objects.requireNonNull(byFeed.get(feed)).remove(subscription);
    }

    private Set<Subscription> watch(ResultSeries feed) {
        var subscriptions = new LinkedHashSet<Subscription>();
        feed.watch(() -> {
            for (Subscription subscription : List.copyOf(subscriptions)) subscription.advance();
        });
        return subscriptions;
    }

    /** A millisecond past the mark, which is when a deadline has passed. */
    private void scheduleTick() {
        ticking = true;
        loop.schedule((TICK_MILLIS - Math.floorMod(loop.wallMillis() - 1, TICK_MILLIS)) * 1_000_000, () -> {
            ticking = false;
            ticks++;
            for (Subscription subscription : List.copyOf(all)) subscription.tick();
            replays.wake();
            if (!all.isEmpty() && !ticking) scheduleTick();
        });
    }
}
