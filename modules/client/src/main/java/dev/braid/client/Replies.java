package dev.braid.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;

/** Tells a node's yes from its no and its "not now". */
final class Replies {
    static final ObjectMapper JSON = ExactJson.mapper().build();

    private Replies() {}

    /** The body of a 200. Any other reply throws: {@link RefusedException} if it is final, and a plain one if not. */
    static InputStream bodyOf(HttpURLConnection connection) throws IOException {
        int status = connection.getResponseCode();
        if (status == HttpURLConnection.HTTP_OK) return connection.getInputStream();
        JsonNode error = error(connection);
        String reason = error.path("error").asText("no reason given");
        if (isFinal(status))
            throw new RefusedException(
                    status, reason, error.path("covered_until").asLong());
        throw new IOException(connection.getURL().getAuthority() + " answered " + status + ": " + reason);
    }

    static boolean isFinal(int status) {
        return status >= 400 && status < 500 && status != 408 && status != 429;
    }

    private static JsonNode error(HttpURLConnection connection) throws IOException {
        try (InputStream body = connection.getErrorStream()) {
            return body == null ? JSON.missingNode() : JSON.readTree(body);
        } catch (JsonProcessingException _) {
            throw new IOException(connection.getURL().getAuthority() + " answered " + connection.getResponseCode()
                    + ", but not as a Braid node does; look at the proxy in between");
        }
    }
}
