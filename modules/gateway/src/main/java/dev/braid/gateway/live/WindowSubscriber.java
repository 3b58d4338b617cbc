package dev.braid.gateway.live;

import dev.braid.results.ResultWindow;
import java.util.List;

/** The far end of a {@link Subscription}. Events may be held back until {@link #flush()}. */
public interface WindowSubscriber {
    /** Whether it can take an event now. Once it can again, it calls {@link Subscription#resume()}. */
    boolean ready();

    void window(ResultWindow window, boolean late);

    void status(boolean stale, List<String> waitingFor);

    void flush();

    /** The last call: the next window is no longer kept, or will never come. */
    void end(String reason, long oldestKept);
}
