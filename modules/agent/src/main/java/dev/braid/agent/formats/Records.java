package dev.braid.agent.formats;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.braid.client.ExactJson;
import dev.braid.frame.JsonSyntax;
import dev.braid.wire.MalformedException;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Splits text into records, and adds the line number to what a handler complains of. */
public final class Records {
    private static final ObjectMapper JSON = ExactJson.mapper()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private static final ObjectReader TREES = JSON.readerFor(JsonNode.class);

    /** Takes one record. */
    public interface Handler<T> {
        void handle(T record) throws IOException;
    }

    record Labelled(@Nullable String label, JsonNode value) {}

    private Records() {}

    /** The lines that aren't blank, stripped. The first bad one ends the reading. */
    public static void lines(BufferedReader text, Handler<String> handler) throws IOException {
        lines(text, _ -> {}, handler);
    }

    static void lines(BufferedReader text, Format.Sink sink, Handler<String> handler) throws IOException {
        allLines(text, sink, line -> {
            if (!line.isEmpty()) handler.handle(line);
        });
    }

    /** The blank ones too. */
    static void allLines(BufferedReader text, Format.Sink sink, Handler<String> handler) throws IOException {
        long number = 1;
        for (String line = text.readLine(); line != null; line = text.readLine(), number++)
            handle(number, line.strip(), sink, handler);
    }

    /** JSON objects, one after another or in an array. */
    static void objects(BufferedReader text, Format.Sink sink, Handler<JsonNode> handler) throws IOException {
        labelledObjects(text, sink, each -> {
            if (each.label() != null) throw new MalformedException("a JSON object was expected");
            handler.handle(each.value());
        });
    }

    /** The same, and values in the form {@code ["label", value]}. */
    static void labelledObjects(BufferedReader text, Format.Sink sink, Handler<Labelled> handler) throws IOException {
        Lines lines = sink.isLive() ? new Lines(text, 0) : null;
        while (true)
            try (JsonParser json = JSON.createParser(lines == null ? text : lines)) {
                readAll(json, lines, sink, handler);
                return;
            } catch (JsonProcessingException e) {
                long line = lines != null
                        ? lines.firstLineOfRecord()
                        : e.getLocation() == null ? 1 : e.getLocation().getLineNr();
                sink.bad(new MalformedException("line " + line + ": " + JsonSyntax.problem(e)));
                if (lines == null) return;
                lines.skipRecord(next -> next.startsWith("{") || next.startsWith("["));
            }
    }

    private static void readAll(JsonParser json, @Nullable Lines lines, Format.Sink sink, Handler<Labelled> handler)
            throws IOException {
        JsonToken before = null;
        for (JsonToken token = json.nextToken(); token != null; before = token, token = json.nextToken()) {
            if (lines != null) lines.startRecord(true);
            long line = lines != null
                    ? lines.firstLineOfRecord()
                    : json.currentTokenLocation().getLineNr();
            if (token == JsonToken.START_OBJECT) handle(line, new Labelled(null, tree(json)), sink, handler);
            else if (token == JsonToken.VALUE_STRING && before == JsonToken.START_ARRAY) {
                String label = json.getText();
                JsonNode value = json.nextToken() == JsonToken.END_ARRAY ? JSON.nullNode() : tree(json);
                handle(line, new Labelled(label, value), sink, handler);
            } else if (token.isScalarValue()) throw new JsonParseException(json, "an object was expected");
            if (lines != null && json.getParsingContext().inRoot()) lines.startRecord(false);
        }
    }

    /** The parser's exception for an exponent that no number can have is an unchecked one. */
    private static JsonNode tree(JsonParser json) throws IOException {
        try {
            return TREES.readValue(json);
        } catch (NumberFormatException e) {
            throw new JsonParseException(json, "a number is out of range", e);
        }
    }

    /** The elements of a field that may be left out. */
    static Stream<JsonNode> list(JsonNode object, String name) {
        if (object.hasNonNull(name) && !object.path(name).isArray())
            throw new MalformedException(name + " must be a list");
        return object.path(name).valueStream();
    }

    /** A value's text, with a number written out in digits unless its exponent would make that endless. */
    static String plainText(JsonNode value) {
        return value.isFloatingPointNumber()
                        && Double.isFinite(value.doubleValue())
                        && Math.abs((long) value.decimalValue().scale()) < 100
                ? value.decimalValue().toPlainString()
                : value.asText();
    }

    static <T> void handle(long line, T record, Format.Sink sink, Handler<T> handler) throws IOException {
        try {
            handler.handle(record);
        } catch (MalformedException e) {
            sink.bad(new MalformedException("line " + line + ": " + e.getMessage()));
        }
    }
}
