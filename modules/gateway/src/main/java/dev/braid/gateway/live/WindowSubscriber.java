package dev.braid.gateway.live;

import dev.braid.results.ResultSeries;
import dev.braid.results.ResultWindow;
import java.util.List;
import java.util.function.Consumer;

/** The far end of a {@link Subscription}. Events may be held back until {@link #flush()}. */
public interface WindowSubscriber {
    /** Whether it can take an event now. Once it can again, it calls {@link Subscription#resume()}. */
    boolean ready();

    /** A subscriber that is short of memory may put a read off. */
    default void read(ResultSeries feed, long from, Consumer<List<ResultWindow>> reply, Runnable gone) {
        feed.read(from, reply, gone);
    }

    void window(ResultWindow window, boolean late);

    void status(boolean stale, List<String> waitingFor);

    void flush();

    /** The last call: the next window is no longer kept, or will never come. */
    void end(String reason, long oldestKept);
}
