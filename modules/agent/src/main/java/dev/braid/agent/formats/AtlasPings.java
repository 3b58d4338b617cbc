package dev.braid.agent.formats;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.frame.Net;
import dev.braid.frame.NetText;
import dev.braid.wire.MalformedException;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** RIPE Atlas ping results of any firmware, from a file or the live feed: a row for each packet that was sent. */
public final class AtlasPings implements Format {
    private static final int MOST_PACKETS = 1000;

    private final TextValues values;

    public AtlasPings(TextValues values) {
        this.values = values;
    }

    @Override
    public void read(BufferedReader text, Sink sink) throws IOException {
        Records.labelledObjects(text, sink, message -> {
            String label = message.label();
            if (label == null || label.equals("atlas_result")) {
                sink.feedAnswers();
                read(message.value(), withProbe(message.value(), sink));
            } else if (label.equals("atlas_subscribed")) sink.feedAnswers();
            else if (label.matches("atlas_(error|unsubscribed)"))
                sink.feedFails("RIPE Atlas says " + label + " " + message.value());
            else if (!label.startsWith("atlas_")) throw new MalformedException("this is not a RIPE Atlas message");
        });
    }

    private static Sink withProbe(JsonNode result, Sink sink) {
        if (!result.hasNonNull("prb_id")) return sink;
        if (result.path("prb_id").isContainerNode()) throw new MalformedException("prb_id must be a single value");
        String probe = "atlas-" + Records.plainText(result.path("prb_id")).replaceFirst("\\.0+$", "");
        return values -> {
            var row = new ArrayList<@Nullable Object>(values);
            row.add(probe);
            sink.row(row);
        };
    }

    private void read(JsonNode result, Sink sink) throws IOException {
        String type = result.path("type").asText(result.has("sent") ? "ping" : "");
        if (!type.equals("ping"))
            throw new MalformedException(
                    type.isEmpty()
                            ? "this is not a RIPE Atlas result"
                            : "this is a " + type + " result, and only pings can be read");
        JsonNode written = result.path(result.hasNonNull("dst_addr") ? "dst_addr" : "addr");
        if (written.isContainerNode()) throw new MalformedException("the address must be a single value");
        String address = written.asText("");
        boolean unresolved = address.isEmpty();
        if (unresolved && (result.path("rcvd").asInt() > 0 || result.findValue("rtt") != null))
            throw new MalformedException("the result has replies, and no dst_addr");
        if (unresolved) return;
        Net target = NetText.address(address);
        long millis = values.millis(result.path("timestamp").asText());
        if (!result.hasNonNull("result")) {
            List<String> summary = Stream.of("min", "avg", "max")
                    .map(name -> result.path(name).asText())
                    .toList();
            int sent = count(result, "sent");
            Measurements.fromSummary(millis, target, sent, Math.min(sent, count(result, "rcvd")), summary, sink);
        }
        var rows = new ArrayList<List<@Nullable Object>>();
        for (JsonNode packet : Records.list(result, "result").toList()) {
            if (packet.has("dup") || packet.has("error")) continue;
            if (packet.has("x")) rows.add(Measurements.row(millis, target, null));
            else if (packet.has("rtt"))
                rows.add(Measurements.row(
                        millis,
                        target,
                        TextValues.plainNumber(packet.path("rtt").asText())));
            else throw new MalformedException("a packet has no rtt, and is no loss or error: " + packet);
        }
        for (List<@Nullable Object> row : rows) sink.row(row);
    }

    private static int count(JsonNode result, String name) {
        String count = Records.plainText(result.path(name)).replaceFirst("\\.0+$", "");
        if (!count.matches("\\d{1,4}") || Integer.parseInt(count) > MOST_PACKETS)
            throw new MalformedException(name + " must be a whole number from 0 to " + MOST_PACKETS);
        return Integer.parseInt(count);
    }
}
