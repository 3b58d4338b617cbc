package dev.braid.agent.sessions;

import java.io.IOException;
import java.util.List;

/** The routes that each BGP session announces, which it withdraws without a word when it ends. */
public interface SessionRoutes {
    void add(String peer, BgpRoute route) throws IOException;

    void remove(String peer, BgpRoute route);

    List<BgpRoute> of(String peer);

    /** All that have ever announced a route. */
    List<String> peers();
}
