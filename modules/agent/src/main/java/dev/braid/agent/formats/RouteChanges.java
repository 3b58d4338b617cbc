package dev.braid.agent.formats;

import dev.braid.frame.Net;
import dev.braid.frame.NetText;
import dev.braid.frame.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes the rows of the routing formats. For a stream with a {@code peer} column it remembers what each session announces,
 * since a session that goes down withdraws all of that without a word.
 */
public final class RouteChanges {
    public static final String STREAM = "route_changes";
    public static final Schema WITHOUT_PEER = Schema.parse(
            "ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, kind VARCHAR NOT NULL, origin_as BIGINT, as_path VARCHAR");
    public static final Schema SCHEMA = Schema.parse(WITHOUT_PEER.describe() + ", peer VARCHAR");

    /** A session may announce several paths to a prefix, each under an identifier (RFC 7911). Otherwise that is empty. */
    record Route(Net prefix, String pathId) {}

    private static final class Session {
        final int number;
        int routes;

        Session(int number) {
            this.number = number;
        }
    }

    private final boolean byPeer;
    private final Map<String, Session> sessions = new HashMap<>();

    /** A bit for each session, so that memory follows the number of prefixes and hardly that of peers. */
    private final Map<Route, BitSet> announcers = new LinkedHashMap<>();

    public RouteChanges(boolean byPeer) {
        this.byPeer = byPeer;
    }

    /** A path that ends in a set or a confederation has no single origin. */
    void announce(long millis, String peer, Route route, String path, Format.Sink sink) throws IOException {
        String last = path.substring(path.lastIndexOf(' ') + 1);
        Long origin = last.matches("\\d{1,10}") ? Long.valueOf(last) : null;
        sink.row(row(millis, peer, route, "announce", origin, path.isEmpty() ? null : path));
        if (!byPeer) return;
        Session session = sessions.computeIfAbsent(peer, _ -> new Session(sessions.size()));
        BitSet bits = announcers.computeIfAbsent(route, _ -> new BitSet());
        if (!bits.get(session.number)) session.routes++;
        bits.set(session.number);
    }

    void withdraw(long millis, String peer, Route route, Format.Sink sink) throws IOException {
        sink.row(row(millis, peer, route, "withdraw", null, null));
        if (sessions.get(peer) instanceof Session session
                && announcers.get(route) instanceof BitSet bits
                && bits.get(session.number)) {
            session.routes--;
            bits.clear(session.number);
            if (bits.isEmpty()) announcers.remove(route);
        }
    }

    void sessionDown(long millis, String peer, Format.Sink sink) throws IOException {
        if (!(sessions.get(peer) instanceof Session session) || session.routes == 0) return;
        List<Route> lost = announcers.entrySet().stream()
                .filter(entry -> entry.getValue().get(session.number))
                .map(Map.Entry::getKey)
                .toList();
        for (Route route : lost) withdraw(millis, peer, route, sink);
    }

    private List<@Nullable Object> row(
            long millis, String peer, Route route, String kind, @Nullable Long origin, @Nullable String path) {
        var row = new ArrayList<@Nullable Object>(List.of(millis, route.prefix(), kind));
        row.add(origin);
        row.add(path);
        if (byPeer) row.add(peer.isEmpty() ? null : route.pathId().isEmpty() ? peer : peer + "#" + route.pathId());
        return row;
    }

    /** BGP says that bits past the length are to be ignored, and collectors pass them on. */
    static Net prefix(String text) {
        int slash = text.indexOf('/');
        if (slash < 0 || !text.substring(slash + 1).matches("\\d{1,3}")) return NetText.prefix(text);
        Net address = NetText.address(text.substring(0, slash));
        int length = Integer.parseInt(text.substring(slash + 1));
        return length > address.length() ? NetText.prefix(text) : address.truncate(length);
    }
}
