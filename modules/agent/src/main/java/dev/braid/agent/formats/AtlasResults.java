package dev.braid.agent.formats;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.agent.formats.Format.Sink;
import dev.braid.frame.Net;
import dev.braid.frame.NetText;
import dev.braid.wire.MalformedException;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What RIPE Atlas's kinds of result share, in a file or on the live feed. */
final class AtlasResults {
    private static final int MOST_PACKETS = 1000;

    interface Reader {
        void read(JsonNode result, Sink sink) throws IOException;
    }

    private AtlasResults() {}

    static void each(BufferedReader text, Sink sink, Reader reader) throws IOException {
        Records.labelledObjects(text, sink, message -> {
            String label = message.label();
            if (label == null || label.equals("atlas_result")) {
                sink.feedAnswers();
                reader.read(message.value(), withProbe(message.value(), sink));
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

    static void requireType(String wanted, String type) {
        if (type.isEmpty()) throw new MalformedException("this is not a RIPE Atlas result");
        if (!type.equals(wanted))
            throw new MalformedException("this is a " + type
                    + " result; --format atlas reads pings, and atlas-traceroute reads traceroutes");
    }

    /** Null if the probe could not resolve its name. */
    static @Nullable Net target(JsonNode result) {
        JsonNode written = result.path(result.hasNonNull("dst_addr") ? "dst_addr" : "addr");
        if (written.isContainerNode()) throw new MalformedException("the address must be a single value");
        if (!written.asText("").isEmpty()) return NetText.address(written.asText());
        if (result.path("rcvd").asInt() > 0 || result.findValue("rtt") != null)
            throw new MalformedException("the result has replies, and no dst_addr");
        return null;
    }

    static List<@Nullable Object> packet(long millis, Net target, JsonNode packet) {
        if (packet.has("x")) return Measurements.row(millis, target, null);
        if (!packet.has("rtt")) throw new MalformedException("a packet has no rtt, and is no loss or error: " + packet);
        return Measurements.row(
                millis, target, TextValues.plainNumber(packet.path("rtt").asText()));
    }

    static int count(JsonNode result, String name) {
        String count = Records.plainText(result.path(name)).replaceFirst("\\.0+$", "");
        if (!count.matches("\\d{1,4}") || Integer.parseInt(count) > MOST_PACKETS)
            throw new MalformedException(name + " must be a whole number from 0 to " + MOST_PACKETS);
        return Integer.parseInt(count);
    }
}
