package dev.braid.api;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.control.catalog.Refusal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;

/** Builds answers and reads bodies. */
final class ApiJson {
    /** A table's decimal has 18 digits, which a double would round. */
    private static final ObjectMapper MAPPER =
            new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

    private ApiJson() {}

    static ObjectNode object() {
        return MAPPER.createObjectNode();
    }

    static void putTexts(ObjectNode object, String field, Collection<?> values) {
        ArrayNode array = object.putArray(field);
        for (Object value : values) array.add(value.toString());
    }

    /** Null stands for what is not known. */
    static void putOptional(ObjectNode object, String field, OptionalLong value) {
        if (value.isPresent()) object.put(field, value.getAsLong());
        else object.putNull(field);
    }

    static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    static Api.Response response(int status, JsonNode body) {
        try {
            return new Api.Response(status, MAPPER.writeValueAsBytes(body));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static JsonNode parse(byte[] body) {
        try {
            JsonNode parsed = MAPPER.readTree(body);
            if (parsed.isObject()) return parsed;
        } catch (IOException _) {
            // Falls to the same refusal.
        }
        throw new Refusal(400, "the body must be a JSON object");
    }

    static String text(JsonNode object, String field) {
        JsonNode value = object.path(field);
        if (!value.isTextual() || value.asText().isEmpty())
            throw new Refusal(400, "`" + field + "` must be given, as text");
        return value.asText();
    }

    /** A list that may be left out. */
    static List<JsonNode> items(JsonNode object, String field) {
        JsonNode value = object.path(field);
        if (!value.isArray() && !value.isMissingNode() && !value.isNull())
            throw new Refusal(400, "`" + field + "` must be a list");
        return value.valueStream().toList();
    }

    static List<String> texts(JsonNode object, String field) {
        List<JsonNode> items = items(object, field);
        if (!items.stream().allMatch(JsonNode::isTextual))
            throw new Refusal(400, "`" + field + "` must be a list of texts");
        return items.stream().map(JsonNode::asText).toList();
    }
}
