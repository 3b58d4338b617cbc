package dev.braid.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.client.Trust;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** Sends requests to the control API, at the first of some nodes that answers. */
final class ControlClient {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Duration CONNECT_TIME = Duration.ofSeconds(2);
    private static final Duration READ_TIME = Duration.ofSeconds(8);
    private static final Duration CHANGE_TIME = Duration.ofSeconds(45);

    private final Deque<String> addresses;
    private final String token;
    private final HttpClient http;

    /** Without a file of certificates, it trusts the system's. */
    ControlClient(List<String> addresses, String token, @Nullable Path trusted) throws IOException {
        this.addresses = new ArrayDeque<>(addresses);
        this.token = token;
        var builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(CONNECT_TIME);
        http = (trusted == null ? builder : builder.sslContext(Trust.only(trusted))).build();
    }

    /** Throws the node's reason if it refuses. A change goes to another node only if the first can't have got it. */
    JsonNode send(String method, String path, Object body) throws IOException {
        String trouble = "";
        for (int left = addresses.size(); left > 0; left--) {
            String address = addresses.element();
            try {
                HttpResponse<byte[]> response =
                        http.send(request(address, method, path, body), HttpResponse.BodyHandlers.ofByteArray());
                JsonNode answer = parse(address, response);
                if (response.statusCode() == 200) return answer;
                trouble = Screen.clean(answer.path("error").asText("status " + response.statusCode()));
                if (response.statusCode() != 503 || !method.equals("GET")) throw new MalformedException(trouble);
            } catch (ConnectException | HttpConnectTimeoutException _) {
                if (trouble.isEmpty())
                    trouble = "nothing answers at " + String.join(", ", addresses) + "; is the cluster running?";
            } catch (SSLHandshakeException e) {
                trouble = "the TLS handshake with " + address + " failed (" + e.getMessage()
                        + "); its certificate must name that host, and be signed by one in --ca";
            } catch (IOException e) {
                trouble =
                        address + " gave no answer (" + Objects.requireNonNullElse(e.getMessage(), e.toString()) + ")";
                if (!method.equals("GET"))
                    throw new IOException(trouble + ", so the outcome is open; see `braid status`", e);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new IOException("interrupted", e);
            }
            addresses.add(addresses.remove());
        }
        throw new IOException(trouble);
    }

    private HttpRequest request(String address, String method, String path, Object body) {
        return HttpRequest.newBuilder(URI.create(address + "/v1/" + path))
                .header("Authorization", "Bearer " + token)
                .timeout(method.equals("GET") ? READ_TIME : CHANGE_TIME)
                .method(method, HttpRequest.BodyPublishers.ofString(body.toString()))
                .build();
    }

    private static JsonNode parse(String address, HttpResponse<byte[]> response) {
        try {
            return JSON.readTree(response.body());
        } catch (IOException _) {
            throw new MalformedException(address + " answered " + response.statusCode()
                    + " with something other than JSON; is it a Braid node?");
        }
    }
}
