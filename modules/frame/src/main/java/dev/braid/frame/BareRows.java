package dev.braid.frame;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import dev.braid.wire.MalformedException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** Rows as other tools send them, with no batch around them: a JSON array, or objects one after another. */
public final class BareRows {
    private BareRows() {}

    /** The one-off request that has these rows, so that it counts once in whichever form it is repeated. */
    public static byte[] asOneOff(String source, byte[] body) {
        var request = new ByteArrayOutputStream(body.length + 256);
        try (JsonParser in = BatchParser.JSON.createParser(body);
                JsonGenerator out = BatchParser.JSON.createGenerator(request)) {
            out.writeStartObject();
            out.writeStringField("source", source);
            out.writeArrayFieldStart("rows");
            for (JsonToken token; (token = in.nextToken()) != null; ) {
                boolean isOuter = token == JsonToken.START_ARRAY
                        ? in.getParsingContext().getParent().inRoot()
                        : token == JsonToken.END_ARRAY && in.getParsingContext().inRoot();
                // As a double, a decimal could lose digits.
                if (token.isNumeric()) out.writeNumber(in.getText());
                else if (!isOuter) out.copyCurrentEvent(in);
            }
            out.writeEndArray();
            out.writeEndObject();
        } catch (IOException e) {
            throw new MalformedException(
                    e instanceof JsonProcessingException syntax
                            ? (syntax.getLocation() == null
                                            ? ""
                                            : "line " + syntax.getLocation().getLineNr() + ": ")
                                    + JsonSyntax.problem(syntax)
                            : "not valid JSON: " + e.getMessage());
        }
        return request.toByteArray();
    }
}
