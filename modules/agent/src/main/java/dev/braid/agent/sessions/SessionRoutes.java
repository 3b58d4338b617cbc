package dev.braid.agent.sessions;

import java.io.IOException;
import java.util.List;

/** The routes that each BGP session announces, which it withdraws without a word when it ends. Times are the rows' own. */
public interface SessionRoutes {
    /** The time of a change that is sent without its own. It follows all earlier changes. */
    long UNTIMED = (1L << 44) - 1;

    /** The time of a route that is not announced. */
    long NEVER = -1;

    void add(String peer, BgpRoute route, long millis) throws IOException;

    /** A route with a later announcement stays, as it does in a table. */
    void remove(String peer, BgpRoute route, long millis);

    /** Of its newest announcement. */
    long timeOf(String peer, BgpRoute route);

    List<BgpRoute> of(String peer);

    /** All that have ever announced a route. */
    List<String> peers();
}
