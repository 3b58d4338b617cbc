package dev.braid.agent.formats;

import dev.braid.agent.sessions.BgpRoute;
import dev.braid.wire.MalformedException;
import java.io.BufferedReader;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** The text of {@code bgpdump -m} or {@code -M}: a row for each announcement and withdrawal. */
public final class BgpDump implements Format {
    private static final Pattern RECORD_TYPE = Pattern.compile("BGP|BGP4MP\\w*|TABLE_DUMP\\w*");
    private static final Pattern LOG_LINE = Pattern.compile("[\\d :-]*\\[(?:info|warn|error)] .*");
    private static final Set<String> KINDS = Set.of("A", "W", "B", "STATE");
    private static final String ESTABLISHED = "6";
    private static final TextValues READABLE_TIMES = new TextValues("MM/dd/yy HH:mm:ss[.SSSSSS]", ZoneOffset.UTC, true);

    private final TextValues values;
    private final RouteChanges changes;
    private final boolean withTable;

    /** A table snapshot holds no changes, so its routes become announcements only {@code withTable}. */
    public BgpDump(TextValues values, RouteChanges changes, boolean withTable) {
        this.values = values;
        this.changes = changes;
        this.withTable = withTable;
    }

    @Override
    public void read(BufferedReader text, Sink sink) throws IOException {
        Records.lines(text, sink, line -> {
            if (LOG_LINE.matcher(line).matches()) sink.remark(line);
            else read(new ArrayList<>(List.of(line.split("\\|", -1))), sink);
        });
    }

    private void read(List<String> fields, Sink sink) throws IOException {
        // With -p, a packet's number comes before its time.
        if (fields.size() > 3 && KINDS.contains(fields.get(3))) fields.remove(1);
        if (fields.size() < 6 || !RECORD_TYPE.matcher(fields.getFirst()).matches())
            throw new MalformedException("this is not the output of bgpdump -m");
        String kind = fields.get(2);
        if (!KINDS.contains(kind))
            throw new MalformedException("the third field must be A, W, B or STATE, not " + kind);
        if (kind.equals("B") && !withTable)
            throw new MalformedException(
                    "this is a table snapshot, which holds no changes; --with-table announces its routes");
        // These are what the collector itself sent, and say nothing of the peer's routes.
        if (fields.getFirst().contains("_LOCAL")) return;
        long millis = (fields.get(1).contains("/") ? READABLE_TIMES : values).millis(fields.get(1));
        String peer = fields.get(3);
        boolean hasPathId = fields.getFirst().endsWith("_AP") && !kind.equals("STATE");
        int needed = (hasPathId ? 1 : 0)
                + switch (kind) {
                    case "W" -> 6;
                    case "STATE" -> 7;
                    default -> 8;
                };
        if (fields.size() < needed) throw new MalformedException("the line is cut short");
        if (peer.isBlank()) throw new MalformedException("the line has no peer");
        if (kind.equals("STATE")) {
            if (!fields.get(5).matches("\\d{1,5}") || !fields.get(6).matches("\\d{1,5}"))
                throw new MalformedException("a session's states must be numbers");
            if (fields.get(5).equals(ESTABLISHED) != fields.get(6).equals(ESTABLISHED))
                changes.resetSession(millis, peer, sink);
            return;
        }
        var route = new BgpRoute(RouteChanges.prefix(fields.get(5)), hasPathId ? fields.get(6) : "");
        if (kind.equals("W")) changes.withdraw(millis, peer, route, sink);
        else changes.announce(millis, peer, route, fields.get(hasPathId ? 7 : 6).strip(), sink);
    }
}
