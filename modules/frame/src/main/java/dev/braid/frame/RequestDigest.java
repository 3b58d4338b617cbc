package dev.braid.frame;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.braid.wire.Digest;
import dev.braid.wire.WireWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/**
 * Digests a JSON body's rows as they were sent: their named values that are not null, in any order, bad rows too. It knows no
 * columns, so every node gets the same. Stored identities rest on it, so it never changes.
 */
final class RequestDigest {
    private RequestDigest() {}

    /** The body must have been parsed already. */
    static Digest ofRows(byte[] body) {
        try (JsonParser json = BatchParser.JSON.createParser(body)) {
            json.nextToken();
            for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
                if (json.nextToken() == JsonToken.START_ARRAY && name.equals("rows")) return ofValue(json);
                json.skipChildren();
            }
            throw new IllegalArgumentException("the body has no rows");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Digest ofValue(JsonParser json) throws IOException {
        JsonToken token = json.currentToken();
        if (token == JsonToken.VALUE_STRING) return Digest.of('"' + json.getText());
        if (!token.isStructStart()) return Digest.of(token.isNumeric() ? shortest(json.getText()) : json.getText());
        List<Digest> members = new ArrayList<>();
        while (!json.nextToken().isStructEnd())
            if (token == JsonToken.START_ARRAY) members.add(ofValue(json));
            else if (json.nextToken() != JsonToken.VALUE_NULL)
                members.add(Digest.of(json.currentName() + ofValue(json)));
        members.sort(null);
        return Digest.of(new WireWriter()
                .u8(token == JsonToken.START_ARRAY ? 0 : 1)
                .list(members, WireWriter::digest)
                .toBytes());
    }

    private static String shortest(String number) {
        try {
            return new BigDecimal(number).stripTrailingZeros().toString();
        } catch (NumberFormatException | ArithmeticException _) {
            return number;
        }
    }
}
