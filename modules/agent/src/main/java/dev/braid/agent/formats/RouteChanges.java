package dev.braid.agent.formats;

import dev.braid.agent.sessions.BgpRoute;
import dev.braid.agent.sessions.SessionRoutes;
import dev.braid.client.OwnTimes;
import dev.braid.client.RowValues;
import dev.braid.frame.Field;
import dev.braid.frame.Net;
import dev.braid.frame.NetText;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Makes the rows of the routing formats. It remembers what each session announces, since a session that goes down
 * withdraws all of that without a word, and since a feed doesn't repeat the withdrawals that the agent missed.
 */
public final class RouteChanges {
    public static final String STREAM = "route_changes";
    public static final Schema WITHOUT_PEER = Schema.parse(
            "ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, kind VARCHAR NOT NULL, origin_as BIGINT, as_path VARCHAR");
    public static final Schema SCHEMA = Schema.parse(WITHOUT_PEER.describe() + ", peer VARCHAR");

    private static final Pattern PEER = Pattern.compile(", (peer) ", Pattern.CASE_INSENSITIVE);

    /** Without a {@code peer} column, all sessions are as one, which never ends. */
    private static final String ANY_PEER = "";

    private final SessionRoutes sessions;
    private final boolean withPeer;
    private final Rows checked;
    private volatile boolean keepsTimes;

    /** @param withPeer whether the stream has a {@code peer} column */
    public RouteChanges(SessionRoutes sessions, boolean withPeer) {
        this.sessions = sessions;
        this.withPeer = withPeer;
        checked = new Rows(withPeer ? SCHEMA : WITHOUT_PEER);
    }

    /** Says whether the rows that follow are sent with their own times. */
    public void keepTimes(boolean keeps) {
        keepsTimes = keeps;
    }

    /**
     * Withdraws every announced route, and returns how many there were. Their path is "unknown", so that a query can tell them
     * from changes of the routing. Each undoes just its announcement, so the route returns with any later one, or the same again.
     */
    public long withdrawAll(long millis, Format.Sink sink) throws IOException {
        long withdrawn = 0;
        for (String peer : sessions.peers())
            for (BgpRoute route : sessions.of(peer)) {
                List<@Nullable Object> row = row(millis, peer, route, "withdraw", null, "unknown");
                long announced = sessions.timeOf(peer, route);
                if (announced == SessionRoutes.UNTIMED) sink.row(row);
                else sink.retraction(row, announced);
                sessions.remove(peer, route, announced);
                withdrawn++;
            }
        return withdrawn;
    }

    /** The columns to send to a stream with these. It may have no {@code peer}, or have gained other columns before it. */
    public static Schema upToPeer(String columns) {
        Matcher peer = PEER.matcher(columns);
        if (!peer.find()) return WITHOUT_PEER;
        if (!columns.startsWith("VARCHAR", peer.end()))
            throw new MalformedException("the stream's column peer must be a VARCHAR");
        List<Field> before = Schema.parse(columns.substring(0, peer.start())).fields();
        var fields = new ArrayList<>(WITHOUT_PEER.fields());
        before.stream().skip(fields.size()).forEach(fields::add);
        fields.add(Schema.parse(peer.group(1) + " VARCHAR").field(0));
        return new Schema(List.copyOf(fields));
    }

    /** The same columns, with {@code peer} spelt as inputs have it. */
    public static Schema withUsualPeer(Schema columns) {
        Field peer = SCHEMA.fields().getLast();
        return new Schema(columns.fields().stream()
                .map(field -> field.name().equalsIgnoreCase(peer.name())
                        ? new Field(peer.name(), field.type(), field.nullable())
                        : field)
                .toList());
    }

    void announce(long millis, String peer, BgpRoute route, String path, Format.Sink sink) throws IOException {
        Long origin = AsPaths.origin(path);
        List<@Nullable Object> row = row(millis, peer, route, "announce", origin, path.isEmpty() ? null : path);
        // Now, while its line is known. A replay makes the change much later.
        RowValues.append(checked, row);
        checked.truncate(0);
        if (keepsTimes) OwnTimes.check(millis, System.currentTimeMillis());
        sink.change(millis, rows -> {
            sessions.add(withPeer ? peer : ANY_PEER, remembered(route), sentTime(millis));
            rows.row(row);
        });
    }

    void withdraw(long millis, String peer, BgpRoute route, Format.Sink sink) throws IOException {
        sink.change(millis, rows -> {
            rows.row(row(millis, peer, route, "withdraw", null, null));
            sessions.remove(withPeer ? peer : ANY_PEER, remembered(route), sentTime(millis));
        });
    }

    /** For a session that goes down, or that comes up, since its end may have been missed. */
    void resetSession(long millis, String peer, Format.Sink sink) throws IOException {
        if (!withPeer) return;
        sink.change(millis, rows -> {
            for (BgpRoute route : sessions.of(peer)) {
                // A change of state may have only its second, where announcements have fractions.
                long announced = sessions.timeOf(peer, route);
                withdraw(announced - announced % 1000 == millis ? announced : millis, peer, route, rows);
            }
        });
    }

    private long sentTime(long millis) {
        return keepsTimes ? millis : SessionRoutes.UNTIMED;
    }

    private BgpRoute remembered(BgpRoute route) {
        return withPeer ? route : new BgpRoute(route.prefix(), "");
    }

    private List<@Nullable Object> row(
            long millis, String peer, BgpRoute route, String kind, @Nullable Long origin, @Nullable String path) {
        var row = new ArrayList<@Nullable Object>(List.of(millis, route.prefix(), kind));
        row.add(origin);
        row.add(path);
        if (withPeer) row.add(peer.isEmpty() ? null : route.pathId().isEmpty() ? peer : peer + "#" + route.pathId());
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
