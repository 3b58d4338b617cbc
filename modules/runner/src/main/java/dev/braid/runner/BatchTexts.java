package dev.braid.runner;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import dev.braid.wire.MalformedException;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.function.Consumer;

/**
 * Cuts text into JSON batches, however they are laid out: one after another or in an array, on one line each or on many.
 * It only counts braces, since the batch's own parser is several times faster than a general one.
 */
final class BatchTexts {
    private static final JsonFactory JSON = new JsonFactory();
    private static final String BETWEEN_BATCHES = "[], \t";

    /** Keeps a batch that is never closed from drawing in the rest of a large file. */
    private static final int MOST_EARLIER_CHARS = 64 << 20;

    private final Consumer<String> handler;
    private final StringBuilder earlierLines = new StringBuilder();
    private long firstLine;
    private int depth;

    private BatchTexts(Consumer<String> handler) {
        this.handler = handler;
    }

    /** Whether the first object in this start of a file is a batch, and not a row. */
    static boolean startsWithBatch(String start) throws IOException {
        try (JsonParser json = JSON.createParser(start)) {
            if (json.nextToken() == JsonToken.START_ARRAY) json.nextToken();
            for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
                if (json.nextToken() == JsonToken.START_ARRAY && name.equals("rows")) return true;
                json.skipChildren();
            }
            return false;
        } catch (JsonProcessingException _) {
            return false;
        }
    }

    /** A complaint gets the number of the line on which its batch begins. */
    static void read(BufferedReader text, Consumer<String> handler) throws IOException {
        var batches = new BatchTexts(handler);
        try {
            long number = 1;
            for (String line = text.readLine(); line != null; line = text.readLine()) batches.take(line, number++);
            if (batches.depth > 0) throw neverClosed();
        } catch (MalformedException e) {
            throw new MalformedException("line " + batches.firstLine + ": " + e.getMessage());
        }
    }

    private void take(String line, long number) {
        int start = 0;
        for (int at = 0; at < line.length(); at++) {
            char c = line.charAt(at);
            if (depth == 0) {
                if (BETWEEN_BATCHES.indexOf(c) >= 0) continue;
                firstLine = number;
                start = at;
                if (c != '{') throw new MalformedException("a batch must be a JSON object");
            }
            if (c == '"') at = endOfString(line, at);
            else if (c == '{') depth++;
            else if (c == '}' && --depth == 0) finish(line.substring(start, at + 1));
        }
        if (depth > 0) earlierLines.append(line, start, line.length()).append('\n');
        if (earlierLines.length() > MOST_EARLIER_CHARS) throw neverClosed();
    }

    private void finish(String lastLine) {
        handler.accept(earlierLines.isEmpty() ? lastLine : earlierLines + lastLine);
        earlierLines.setLength(0);
    }

    private static int endOfString(String line, int quote) {
        for (int at = quote + 1; at < line.length(); at++)
            if (line.charAt(at) == '\\') at++;
            else if (line.charAt(at) == '"') return at;
        throw neverClosed();
    }

    private static MalformedException neverClosed() {
        return new MalformedException("not valid JSON: the batch that begins here is cut short");
    }
}
