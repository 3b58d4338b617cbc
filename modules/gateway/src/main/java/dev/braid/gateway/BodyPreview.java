package dev.braid.gateway;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.braid.frame.Batch;
import dev.braid.gateway.http.Body;
import dev.braid.wire.MalformedException;
import dev.braid.wire.Windows;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What can be learnt of a batch's body for much less than a parse. */
final class BodyPreview {
    static final long UNKNOWN_WINDOW = -1;

    /** The source of a one-off request, for which nobody waits. */
    static final String NO_SOURCE = "";

    private static final byte[] FROM = "\"from\":".getBytes(StandardCharsets.US_ASCII);
    private static final int SEARCHED_BYTES = 300;

    private static final JsonFactory JSON = new JsonFactory();

    private BodyPreview() {}

    /** The source that a parse would find, or null if the first bytes don't say. */
    static @Nullable String source(byte[] head, boolean binary) {
        try {
            return binary ? Batch.peekSource(head) : jsonSource(head);
        } catch (MalformedException | IOException _) {
            return null;
        }
    }

    /** The same from both ends of a whole body, since a writer that sorts its keys puts the source after the rows. */
    static @Nullable String source(byte[] head, byte[] tail, boolean binary) {
        String named = source(head, binary);
        if (named != null || binary) return named;
        String text = new String(tail, StandardCharsets.ISO_8859_1);
        int at = text.lastIndexOf("\"source\"");
        if (at < 0 || !text.substring(0, at).stripTrailing().endsWith(",")) return null;
        byte[] lastFields = ("{" + text.substring(at)).getBytes(StandardCharsets.ISO_8859_1);
        try (JsonParser json = JSON.createParser(lastFields)) {
            json.nextToken();
            json.skipChildren();
            // After a row's field of that name, more is closed than this object.
            return json.nextToken() == null ? jsonSource(lastFields) : null;
        } catch (IOException _) {
            return null;
        }
    }

    private static @Nullable String jsonSource(byte[] head) throws IOException {
        try (JsonParser json = JSON.createParser(head, 0, Math.min(head.length, Body.LONG_HEAD_BYTES))) {
            if (json.nextToken() != JsonToken.START_OBJECT) return null;
            for (String name; (name = json.nextFieldName()) != null; json.skipChildren())
                if (json.nextToken() == JsonToken.VALUE_STRING && name.equals("source")) return json.getText();
            return NO_SOURCE;
        }
    }

    /** How many rows a binary body claims, or 0 if its header is malformed. */
    static int binaryRows(byte[] head, int size) {
        try {
            return Batch.peekRowCount(head, size);
        } catch (MalformedException _) {
            return 0;
        }
    }

    /** The window in which a batch seems to begin, from its first bytes. It only orders the queue, so it needn't be right. */
    static long firstWindow(byte[] body, boolean binary) {
        if (binary) {
            try {
                return Windows.of(Batch.peekFrom(body));
            } catch (MalformedException e) {
                return UNKNOWN_WINDOW;
            }
        }
        int end = Math.min(body.length, SEARCHED_BYTES);
        for (int at = 0; at + FROM.length < end; at++) {
            if (body[at + 1] != 'f' || !Arrays.equals(body, at, at + FROM.length, FROM, 0, FROM.length)) continue;
            long millis = 0;
            for (at += FROM.length; at < end && (body[at] == ' ' || (body[at] >= '0' && body[at] <= '9')); at++)
                if (body[at] != ' ') millis = 10 * millis + body[at] - '0';
            return Windows.of(millis);
        }
        return UNKNOWN_WINDOW;
    }
}
