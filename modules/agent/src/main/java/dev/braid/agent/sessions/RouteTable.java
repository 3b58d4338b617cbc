package dev.braid.agent.sessions;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Keeps a bit for each session and route, so that memory follows the number of prefixes and hardly that of peers. */
public final class RouteTable implements SessionRoutes {
    private static final class Session {
        final int number;
        int routes;

        Session(int number) {
            this.number = number;
        }
    }

    /** In the order of their numbers. */
    final List<String> peers = new ArrayList<>();

    final Map<BgpRoute, BitSet> announcers = new LinkedHashMap<>();
    private final Map<String, Session> sessions = new HashMap<>();

    @Override
    public void add(String peer, BgpRoute route) {
        if (has(peer, route)) return;
        Session session = session(peer);
        session.routes++;
        announcers.computeIfAbsent(route, _ -> new BitSet()).set(session.number);
    }

    @Override
    public void remove(String peer, BgpRoute route) {
        if (!has(peer, route) || !(announcers.get(route) instanceof BitSet bits)) return;
        Session session = session(peer);
        session.routes--;
        bits.clear(session.number);
        if (bits.isEmpty()) announcers.remove(route);
    }

    @Override
    public List<BgpRoute> of(String peer) {
        if (!(sessions.get(peer) instanceof Session session) || session.routes == 0) return List.of();
        return announcers.entrySet().stream()
                .filter(entry -> entry.getValue().get(session.number))
                .map(Map.Entry::getKey)
                .toList();
    }

    @Override
    public List<String> peers() {
        return List.copyOf(peers);
    }

    boolean has(String peer, BgpRoute route) {
        return sessions.get(peer) instanceof Session session
                && announcers.get(route) instanceof BitSet bits
                && bits.get(session.number);
    }

    int number(String peer) {
        return session(peer).number;
    }

    private Session session(String peer) {
        if (!sessions.containsKey(peer)) peers.add(peer);
        return sessions.computeIfAbsent(peer, _ -> new Session(sessions.size()));
    }
}
