package dev.braid.client;

import com.fasterxml.jackson.core.JsonProcessingException;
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
        String reason = reason(connection);
        if (isFinal(status)) throw new RefusedException(status, reason);
        throw new IOException(connection.getURL().getAuthority() + " answered " + status + ": " + reason);
    }

    static boolean isFinal(int status) {
        return status >= 400 && status < 500 && status != 408 && status != 429;
    }

    private static String reason(HttpURLConnection connection) throws IOException {
        try (InputStream body = connection.getErrorStream()) {
            return body == null
                    ? "no reason given"
                    : JSON.readTree(body).path("error").asText();
        } catch (JsonProcessingException _) {
            throw new IOException(connection.getURL().getAuthority() + " answered " + connection.getResponseCode()
                    + ", but not as a Braid node does; look at the proxy in between");
        }
    }
}
