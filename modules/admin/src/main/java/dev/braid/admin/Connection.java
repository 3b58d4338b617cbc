package dev.braid.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.gateway.access.Role;
import dev.braid.gateway.access.Token;
import dev.braid.gateway.access.Tokens;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how to reach a cluster, and requests made by them. */
final class Connection {
    static final String TOKEN_NAME = "command-line";
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int MOST_NODES_TRIED = 8;
    private static final Duration CONNECT_TIME = Duration.ofSeconds(2);
    private static final Duration READ_TIME = Duration.ofSeconds(8);
    private static final Duration CHANGE_TIME = Duration.ofSeconds(45);
    private static final Duration TOKEN_LIFE = Duration.ofDays(1);

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            defaultValue = "${env:BRAID_CLUSTER:-cluster.yaml}",
            description =
                    "The cluster file, whose secret stands in for a token. By default $BRAID_CLUSTER or cluster.yaml.")
    Path clusterFile;

    @Option(names = "--at", paramLabel = "NODE", description = "The node to ask. By default, the first that answers.")
    @Nullable
    String at;

    @Option(
            names = "--url",
            description = "A node's address, to do without the cluster file. The token is read from $BRAID_TOKEN.")
    @Nullable
    String url;

    @Option(
            names = "--ca",
            paramLabel = "FILE",
            description = "PEM certificates to trust. By default those of the cluster file, or the system's.")
    @Nullable
    Path authority;

    @Option(names = "--json", description = "Prints the answer as JSON.")
    boolean json;

    private @Nullable ClusterFile file;
    private @Nullable HttpClient client;
    private final Deque<String> addresses = new ArrayDeque<>();
    private String token = "";

    static ObjectNode object() {
        return JSON.createObjectNode();
    }

    /** Makes a name safe to put in a path or parameter. */
    static String escape(String name) {
        return URLEncoder.encode(name, StandardCharsets.UTF_8).replace("+", "%20");
    }

    ClusterFile file() throws IOException {
        if (file == null) file = ClusterFile.read(clusterFile);
        return file;
    }

    JsonNode get(String path) throws IOException {
        return send("GET", path, "");
    }

    /** Throws the node's reason if it refuses. A change goes to another node only if the first can't have got it. */
    JsonNode send(String method, String path, Object body) throws IOException {
        HttpClient http = client == null ? open() : client;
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

    /** Makes a change, and prints the sentence that says what came of it. */
    int change(String method, String path, Object body) throws IOException {
        show(
                send(method, path, body),
                answer -> Screen.print(answer.path("result").asText() + "."));
        return 0;
    }

    void show(JsonNode answer, Consumer<JsonNode> forPeople) {
        if (json) System.out.println(answer.toPrettyString());
        else forPeople.accept(answer);
    }

    /** Asks once a second until the answer is good or the time is up, and returns the last one. */
    JsonNode poll(String path, int seconds, Predicate<JsonNode> good) throws IOException, InterruptedException {
        long deadline = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
        while (true) {
            JsonNode answer = get(path);
            if (good.test(answer) || System.nanoTime() - deadline >= 0) return answer;
            Thread.sleep(1000);
        }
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

    private HttpClient open() throws IOException {
        Path trusted = authority;
        if (url != null) {
            if (!url.matches("https?://[\\w.:\\[\\]/-]+"))
                throw new MalformedException("--url takes an address such as https://ams-1:8001");
            addresses.add(url.replaceAll("/+$", ""));
            token = Objects.requireNonNullElse(System.getenv("BRAID_TOKEN"), "").strip();
            if (!token.matches("[!-~]+")) throw new MalformedException("with --url, put a token in BRAID_TOKEN");
        } else {
            ClusterFile.Tls tls = file().tls();
            for (Node node : nodesToTry(file().topology()))
                addresses.add((tls == null ? "http://" : "https://") + node.http());
            if (trusted == null && tls != null && Files.isReadable(tls.certificate())) trusted = tls.certificate();
            long expires = System.currentTimeMillis() + TOKEN_LIFE.toMillis();
            token = new Tokens(file().secrets()).sign(Token.create(TOKEN_NAME, Role.ADMIN, List.of(), expires));
        }
        var builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(CONNECT_TIME);
        client = (trusted == null ? builder : builder.sslContext(trusting(trusted))).build();
        return client;
    }

    /** Spread over the sites, so that one that is cut off costs one try. */
    private List<Node> nodesToTry(Topology topology) {
        if (at != null) {
            if (!topology.contains(new NodeId(at)))
                throw new MalformedException(clusterFile + " has no node named " + at);
            return List.of(topology.node(new NodeId(at)));
        }
        return topology.nodes().stream()
                .sorted(Comparator.comparingInt(
                        node -> topology.site(node.site()).nodes().indexOf(node)))
                .limit(MOST_NODES_TRIED)
                .toList();
    }

    private static SSLContext trusting(Path pem) throws IOException {
        try (InputStream in = Files.newInputStream(pem)) {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(in))
                store.setCertificateEntry("trusted-" + store.size(), certificate);
            var managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            managers.init(store);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, managers.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IOException(pem + " holds no usable certificate: " + e.getMessage(), e);
        }
    }
}
