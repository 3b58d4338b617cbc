package dev.braid.gateway;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.frame.BatchParser;
import dev.braid.frame.StreamDefinition;
import dev.braid.gateway.http.Exchange;
import dev.braid.gateway.http.HttpError;
import dev.braid.gateway.http.Request;
import dev.braid.gateway.inlet.Inlet;
import dev.braid.ingest.HeadsUp;
import dev.braid.ingest.Ingest;
import dev.braid.ingest.store.SourceId;
import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** {@code POST /v1/streams/STREAM/pending}: passes a heads-up to ingest as soon as it is read, ahead of any batch that waits. */
final class HeadsUpIntake {
    private static final int MOST_BODY_BYTES = 4096;
    private static final Set<String> FIELDS = Set.of("source", "until", "failover_ms", "site");
    private static final ObjectMapper JSON = new ObjectMapper()
            .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private final NodeView node;
    private final Inlet inlet;

    HeadsUpIntake(NodeView node, Inlet inlet) {
        this.node = node;
        this.inlet = inlet;
    }

    void serve(Exchange exchange, Doorkeeper.Pass pass, BatchHeaders headers) {
        StreamDefinition stream = IngestTarget.findStream(node, headers.stream());
        exchange.onBodyLost(new RequestOwner(node.loop(), inlet, stream.name(), false, false)::noteRefused, _ -> {});
        exchange.readBody(MOST_BODY_BYTES, body -> {
            JsonNode fields = parse(body.take(), exchange.request());
            HeadsUp headsUp = headsUpOf(fields, stream);
            String site = IngestTarget.find(node, pass, stream, siteOf(fields, headers))
                    .site();
            inlet.tell(ingest -> ingest.headsUp(site, headsUp));
            exchange.replyWithNoContent();
        });
    }

    private static JsonNode parse(byte[] body, Request request) {
        int offset = request.contentOffset(body);
        try {
            if (JSON.readTree(body, offset, body.length - offset) instanceof JsonNode fields
                    && fields.isObject()
                    && fields.propertyStream().allMatch(field -> FIELDS.contains(field.getKey()))) return fields;
        } catch (IOException _) {
            // It gets the same refusal as other JSON.
        }
        throw new HttpError(400, "a heads-up is a JSON object with source, until, failover_ms and perhaps site");
    }

    private HeadsUp headsUpOf(JsonNode fields, StreamDefinition stream) {
        String source = fields.path("source").textValue();
        if (source == null || !BatchParser.isSource(source))
            throw new HttpError(400, "source must be the name that its batches have");
        long until = number(fields, "until", Long.MAX_VALUE), now = node.loop().wallMillis();
        int failoverMillis = (int) number(fields, "failover_ms", Ingest.MOST_FAILOVER_MILLIS);
        if (until > now + HeadsUp.MOST_AHEAD_MILLIS)
            throw new HttpError(422, "until is over 10 s ahead of this node's clock", "server_time", now);
        return new HeadsUp(new SourceId(stream.name(), source), until, failoverMillis);
    }

    private static long number(JsonNode fields, String name, long most) {
        JsonNode value = fields.path(name);
        if (value.isIntegralNumber() && value.canConvertToLong() && value.asLong() >= 0 && value.asLong() <= most)
            return value.asLong();
        throw new HttpError(
                400, name + " must be a whole number from 0" + (most == Long.MAX_VALUE ? " on" : " to " + most));
    }

    private static @Nullable String siteOf(JsonNode fields, BatchHeaders headers) {
        if (!fields.hasNonNull("site")) return headers.site();
        if (fields.get("site").isTextual()) return fields.get("site").textValue();
        throw new HttpError(400, "site must be text");
    }
}
