package dev.braid.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;

/** Tells a node's yes from its no and its "not now". */
final class Replies {
    static final ObjectMapper JSON = ExactJson.mapper().build();

    private Replies() {}

    /**
     * The body of a 200. Any other reply throws: {@link RefusedException} if it is a node's and final, and a plain one if not. A proxy
     * says the same statuses while it has no route.
     */
    static InputStream bodyOf(HttpURLConnection connection) throws IOException {
        int status = connection.getResponseCode();
        if (status == HttpURLConnection.HTTP_OK) return connection.getInputStream();
        String answered = connection.getURL().getAuthority() + " answered " + status;
        JsonNode refusal = errorOf(connection);
        if (!(refusal.path("error").textValue() instanceof String reason))
            throw new IOException(answered + ", but not as a Braid node does; look at the proxy in between");
        if (isFinal(status))
            throw new RefusedException(
                    status, reason, refusal.path("covered_until").asLong());
        throw new IOException(answered + ": " + reason);
    }

    static boolean isFinal(int status) {
        return status >= 400 && status < 500 && status != 408 && status != 429;
    }

    /** The body of a reply that is no success, or a missing node unless all of it is JSON. */
    static JsonNode errorOf(HttpURLConnection connection) throws IOException {
        try (InputStream body = connection.getErrorStream()) {
            if (body == null) return JSON.missingNode();
            return JSON.reader(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).readTree(body);
        } catch (JsonProcessingException _) {
            return JSON.missingNode();
        }
    }
}
