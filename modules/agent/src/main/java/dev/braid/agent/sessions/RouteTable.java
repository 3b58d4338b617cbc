package dev.braid.agent.sessions;

import dev.braid.wire.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Keeps each prefix once, and one long for each session that announces it. */
public final class RouteTable implements SessionRoutes {
    private static final int TIME_BITS = Long.bitCount(UNTIMED);
    private static final int MOST_SESSIONS = 1 << (Long.SIZE - 1 - TIME_BITS);
    private static final long[] NONE = {};

    private static final class Session {
        final int number;
        int routes;

        Session(int number) {
            this.number = number;
        }
    }

    /** In the order of their numbers. */
    final List<String> peers = new ArrayList<>();

    /** For each route its {@linkplain #announcement announcements}, ascending. */
    final Map<BgpRoute, long[]> announcers = new LinkedHashMap<>();

    private final Map<String, Session> sessions = new HashMap<>();

    static long announcement(int session, long millis) {
        return (long) session << TIME_BITS | millis;
    }

    static int sessionOf(long announcement) {
        return (int) (announcement >> TIME_BITS);
    }

    static long millisOf(long announcement) {
        return announcement & UNTIMED;
    }

    @Override
    public void add(String peer, BgpRoute route, long millis) {
        Session session = session(peer);
        long[] known = announcers.getOrDefault(route, NONE);
        int at = find(known, session);
        if (at >= 0) {
            known[at] = Math.max(known[at], announcement(session.number, millis));
            return;
        }
        long[] more = Arrays.copyOf(known, known.length + 1);
        System.arraycopy(known, ~at, more, ~at + 1, known.length - ~at);
        more[~at] = announcement(session.number, millis);
        announcers.put(route, more);
        session.routes++;
    }

    @Override
    public void remove(String peer, BgpRoute route, long millis) {
        if (!isWithdrawnBy(peer, route, millis)) return;
        Session session = session(peer);
        long[] known = announcers.getOrDefault(route, NONE);
        int at = find(known, session);
        long[] fewer = Arrays.copyOf(known, known.length - 1);
        System.arraycopy(known, at + 1, fewer, at, fewer.length - at);
        if (fewer.length == 0) announcers.remove(route);
        else announcers.put(route, fewer);
        session.routes--;
    }

    boolean isWithdrawnBy(String peer, BgpRoute route, long millis) {
        long announced = timeOf(peer, route);
        return announced != NEVER && (announced <= millis || announced == UNTIMED);
    }

    @Override
    public long timeOf(String peer, BgpRoute route) {
        if (!(sessions.get(peer) instanceof Session session)) return NEVER;
        long[] known = announcers.getOrDefault(route, NONE);
        int at = find(known, session);
        return at < 0 ? NEVER : millisOf(known[at]);
    }

    @Override
    public List<BgpRoute> of(String peer) {
        if (!(sessions.get(peer) instanceof Session session) || session.routes == 0) return List.of();
        return announcers.entrySet().stream()
                .filter(entry -> find(entry.getValue(), session) >= 0)
                .map(Map.Entry::getKey)
                .toList();
    }

    @Override
    public List<String> peers() {
        return List.copyOf(peers);
    }

    int number(String peer) {
        return session(peer).number;
    }

    /** The place of a session's announcement, or else the complement of where it would go. */
    private static int find(long[] announcements, Session session) {
        int at = Arrays.binarySearch(announcements, announcement(session.number, 0));
        return at < 0 && ~at < announcements.length && sessionOf(announcements[~at]) == session.number ? ~at : at;
    }

    private Session session(String peer) {
        if (sessions.get(peer) instanceof Session known) return known;
        if (peers.size() == MOST_SESSIONS)
            throw new MalformedException("the input has had over " + MOST_SESSIONS + " sessions");
        var session = new Session(peers.size());
        peers.add(peer);
        sessions.put(peer, session);
        return session;
    }
}
