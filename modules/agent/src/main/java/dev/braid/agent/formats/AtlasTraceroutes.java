package dev.braid.agent.formats;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.frame.Net;
import dev.braid.frame.NetText;
import dev.braid.frame.Schema;
import dev.braid.wire.MalformedException;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** RIPE Atlas traceroute results: a row for each packet that was sent, with its hop and the router that answered. */
public final class AtlasTraceroutes implements Format {
    public static final String STREAM = "hops";
    public static final Schema SCHEMA = Schema.parse(
            "ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT, hop BIGINT NOT NULL, router INET");

    private final TextValues values;

    public AtlasTraceroutes(TextValues values) {
        this.values = values;
    }

    @Override
    public void read(BufferedReader text, Sink sink) throws IOException {
        AtlasResults.each(text, sink, this::read);
    }

    private void read(JsonNode result, Sink sink) throws IOException {
        AtlasResults.requireType("traceroute", result.path("type").asText());
        Net target = AtlasResults.target(result);
        if (target == null) return;
        long millis = values.millis(result.path(result.hasNonNull("endtime") ? "endtime" : "timestamp")
                .asText());
        var rows = new ArrayList<List<@Nullable Object>>();
        for (JsonNode hop : Records.list(result, "result").toList()) {
            if (hop.has("error") && !hop.has("result")) continue;
            long number = AtlasResults.count(hop, "hop");
            for (JsonNode packet : Records.list(hop, "result").toList()) {
                // A late reply belongs to an earlier packet, which is listed as lost.
                if (packet.has("dup") || packet.has("late") || packet.has("error")) continue;
                // A probe leaves an entry empty when it drops a stray reply.
                if (packet.isObject() && packet.isEmpty()) continue;
                var row = new ArrayList<>(AtlasResults.packet(millis, target, packet));
                row.add(number);
                row.add(
                        packet.has("x")
                                ? null
                                : NetText.address(packet.path("from").asText()));
                rows.add(row);
            }
            if (!hop.has("result")) throw new MalformedException("hop " + number + " has no result, and no error");
        }
        for (List<@Nullable Object> row : rows) sink.row(row);
    }
}
