package dev.braid.agent.formats;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.braid.wire.MalformedException;
import java.io.BufferedReader;
import java.io.IOException;

/** Splits text into records, and adds the line number to what a handler complains of. */
public final class Records {
    private static final ObjectMapper JSON = JsonMapper.builder()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    /** Takes one record. */
    public interface Handler<T> {
        void handle(T record) throws IOException;
    }

    private Records() {}

    /** The lines that aren't blank, stripped. */
    public static void lines(BufferedReader text, Handler<String> handler) throws IOException {
        long number = 1;
        for (String line = text.readLine(); line != null; line = text.readLine(), number++)
            if (!line.isBlank()) handle(number, line.strip(), handler);
    }

    /** JSON objects, one after another or in an array. */
    static void objects(BufferedReader text, Handler<JsonNode> handler) throws IOException {
        try (JsonParser json = JSON.createParser(text)) {
            for (JsonToken token = json.nextToken(); token != null; token = json.nextToken()) {
                int line = json.currentTokenLocation().getLineNr();
                if (token == JsonToken.START_OBJECT) handle(line, JSON.<JsonNode>readTree(json), handler);
                else if (token.isScalarValue())
                    throw new MalformedException("line " + line + ": a JSON object was expected");
            }
        } catch (JsonProcessingException e) {
            throw new MalformedException(
                    (e.getLocation() == null ? "" : "line " + e.getLocation().getLineNr() + ": ") + "not valid JSON: "
                            + e.getOriginalMessage());
        }
    }

    static <T> void handle(long line, T record, Handler<T> handler) throws IOException {
        try {
            handler.handle(record);
        } catch (MalformedException e) {
            throw new MalformedException("line " + line + ": " + e.getMessage());
        }
    }
}
