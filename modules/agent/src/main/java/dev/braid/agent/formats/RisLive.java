package dev.braid.agent.formats;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.agent.sessions.BgpRoute;
import dev.braid.frame.Net;
import dev.braid.wire.MalformedException;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** RIS Live messages: a row for each prefix that an update announces or withdraws. */
public final class RisLive implements Format {
    private static final String END_OF_TABLE = "eor";
    private static final Set<String> TYPES =
            Set.of("ris_message", "ris_error", "ris_rrc_list", "ris_subscribe_ok", "pong");

    private final TextValues values;
    private final RouteChanges changes;
    private final PrefixFilter filter;

    public RisLive(TextValues values, RouteChanges changes, PrefixFilter filter) {
        this.filter = filter;
        this.changes = changes;
        this.values = values;
    }

    @Override
    public void read(BufferedReader text, Sink sink) throws IOException {
        Records.objects(text, sink, message -> {
            JsonNode data = message.path("data");
            String type = message.path("type").asText();
            if (!TYPES.contains(type)) throw new MalformedException("this is not a RIS Live message");
            if (type.equals("ris_error")) sink.feedFails("RIS Live says " + data);
            else sink.feedAnswers();
            if (!type.equals("ris_message")) return;
            switch (data.path("type").asText()) {
                case "UPDATE" -> readUpdate(data, sink);
                case "STATE", "RIS_PEER_STATE" -> {
                    if (data.path("state").asText().matches("down|connected"))
                        changes.resetSession(millis(data), peer(data), sink);
                }
                case "OPEN", "KEEPALIVE", "NOTIFICATION", "ROUTE_REFRESH" -> {}
                default ->
                    throw new MalformedException("RIS Live has no message of the type \""
                            + data.path("type").asText() + "\"");
            }
        });
    }

    private void readUpdate(JsonNode update, Sink sink) throws IOException {
        long millis = millis(update);
        String peer = peer(update);
        String path = Records.list(update, "path").map(RisLive::hop).collect(Collectors.joining(" "));
        List<Net> announced = prefixes(Records.list(update, "announcements").flatMap(RisLive::prefixesOf));
        for (Net prefix : prefixes(Records.list(update, "withdrawals")))
            changes.withdraw(millis, peer, new BgpRoute(prefix, ""), sink);
        if (!announced.isEmpty() && !update.has("path")) throw new MalformedException("the announcement has no path");
        for (Net prefix : announced) changes.announce(millis, peer, new BgpRoute(prefix, ""), path, sink);
    }

    private static Stream<JsonNode> prefixesOf(JsonNode announcement) {
        if (!announcement.has("prefixes")) throw new MalformedException("an announcement has no prefixes");
        return Records.list(announcement, "prefixes");
    }

    private long millis(JsonNode message) {
        return values.millis(message.path("timestamp").asText());
    }

    /** One address may have sessions with several collectors. */
    private static String peer(JsonNode message) {
        if (message.path("peer").isContainerNode()) throw new MalformedException("peer must be a single value");
        String collector = message.path("host").asText().replace(".ripe.net", "");
        return (collector.isEmpty() ? "" : collector + "/")
                + message.path("peer").asText();
    }

    /** Older messages repeat an IPv6 prefix under each of its next hops. */
    private List<Net> prefixes(Stream<JsonNode> texts) {
        return texts.map(JsonNode::asText)
                .filter(text -> !text.equals(END_OF_TABLE))
                .map(RouteChanges::prefix)
                .filter(filter::takes)
                .distinct()
                .toList();
    }

    private static String hop(JsonNode hop) {
        if (hop.isArray()) return hop.valueStream().map(RisLive::hop).collect(Collectors.joining(",", "{", "}"));
        // Tools that resave JSON may write every number with a fraction.
        String text = Records.plainText(hop);
        if (hop.isNumber() && text.matches("\\d+(\\.0+)?")) return text.replaceFirst("\\.0+$", "");
        // As a number, the dotted 1.10 may have become 1.1.
        if (hop.isTextual() && !text.isBlank()) return text;
        throw new MalformedException("the path has " + hop + ", which is no AS number");
    }
}
