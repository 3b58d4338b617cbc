package dev.braid.agent.formats;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.frame.Net;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** RIPE Atlas ping results of any firmware, from a file or the live feed: a row for each packet that was sent. */
public final class AtlasPings implements Format {
    private final TextValues values;

    public AtlasPings(TextValues values) {
        this.values = values;
    }

    @Override
    public void read(BufferedReader text, Sink sink) throws IOException {
        AtlasResults.each(text, sink, this::read);
    }

    private void read(JsonNode result, Sink sink) throws IOException {
        AtlasResults.requireType("ping", result.path("type").asText(result.has("sent") ? "ping" : ""));
        Net target = AtlasResults.target(result);
        if (target == null) return;
        long millis = values.millis(result.path("timestamp").asText());
        if (!result.hasNonNull("result")) {
            List<String> summary = Stream.of("min", "avg", "max")
                    .map(name -> result.path(name).asText())
                    .toList();
            int sent = AtlasResults.count(result, "sent");
            Measurements.fromSummary(
                    millis, target, sent, Math.min(sent, AtlasResults.count(result, "rcvd")), summary, sink);
        }
        var rows = new ArrayList<List<@Nullable Object>>();
        for (JsonNode packet : Records.list(result, "result").toList())
            if (!packet.has("dup") && !packet.has("error")) rows.add(AtlasResults.packet(millis, target, packet));
        for (List<@Nullable Object> row : rows) sink.row(row);
    }
}
