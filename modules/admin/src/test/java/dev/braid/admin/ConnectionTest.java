package dev.braid.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.braid.cluster.SecretFile;
import dev.braid.gateway.access.Role;
import dev.braid.gateway.access.Tokens;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ConnectionTest {
    @TempDir
    Path directory;

    private final List<HttpServer> servers = new ArrayList<>();
    private final List<String> tokens = Collections.synchronizedList(new ArrayList<>());

    private final List<String> changedAt = new CopyOnWriteArrayList<>();

    private String node(int status, String answer) throws IOException {
        return node(status, status, answer);
    }

    private String node(int readStatus, int changeStatus, String answer) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        server.createContext("/", exchange -> {
            tokens.add(exchange.getRequestHeaders().getFirst("Authorization").substring("Bearer ".length()));
            boolean reads = exchange.getRequestMethod().equals("GET");
            if (!reads) changedAt.add(answer);
            exchange.sendResponseHeaders(reads ? readStatus : changeStatus, 0);
            exchange.getResponseBody().write(answer.getBytes(StandardCharsets.UTF_8));
            exchange.close();
        });
        server.start();
        servers.add(server);
        return "{name: n%1$s, peer: \"127.0.0.1:%1$s\", http: \"127.0.0.1:%2$s\"}"
                .formatted(servers.size(), server.getAddress().getPort());
    }

    private Connection to(String... nodes) throws IOException {
        Files.writeString(directory.resolve("key"), SecretFile.newKey());
        var connection = new Connection();
        connection.clusterFile.path = Files.writeString(
                directory.resolve("cluster.yaml"),
                "secret_file: key\nsites: [{name: s, region: r, nodes: [" + String.join(", ", nodes) + "]}]");
        return connection;
    }

    @AfterEach
    void stop() {
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void aQuestionGoesOnToANodeThatCanAnswer() throws IOException {
        Connection cluster = to(node(200, "{}"), node(503, "{\"error\": \"starting\"}"), node(200, "{\"version\": 4}"));
        servers.getFirst().stop(0);
        assertThat(cluster.get("status").path("version").asInt()).isEqualTo(4);
        assertThat(new Tokens(cluster.file().secrets()).verify(tokens.getLast()).role())
                .isEqualTo(Role.ADMIN);
    }

    @Test
    @Timeout(60)
    void orPastOneThatFallsSilentWithinItsReply() throws IOException {
        node(200, "{}");
        node(200, "data: {\"rows\": [7]}\n");
        servers.getFirst().createContext("/v1/select", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("data: {\"percent\": 3}\n".getBytes(StandardCharsets.UTF_8));
            exchange.getResponseBody().flush();
        });
        var percents = new ArrayList<Integer>();
        var client = new ControlClient(
                servers.stream()
                        .map(each -> "http://127.0.0.1:" + each.getAddress().getPort())
                        .toList(),
                "t",
                null);

        assertThat(client.select("SELECT 7", percents::add).path("rows")).hasToString("[7]");
        assertThat(percents).containsExactly(3);
    }

    @Test
    void aChangeIsNotSentTwiceAndItsRefusalStaysText() throws IOException {
        Connection cluster = to(node(200, 503, "{\"error\": \"open\\u001b[2J\"}"), node(200, "{}"));
        assertThatThrownBy(() -> cluster.send("POST", "queries", "")).hasMessage("open [2J");
        assertThat(changedAt).hasSize(1);
    }

    @Test
    void aChangeGoesPastANodeThatHasNoCatalog() throws IOException {
        to(node(503, "{\"error\": \"run nodes add\"}"), node(200, "{}")).send("POST", "nodes", "");
        assertThat(changedAt).containsExactly("{}");
    }

    @Test
    void aBackupComesFromANodeThatHearsThePlacerOrFails() throws IOException {
        String cutOff = "{\"from_placer\": false, \"version\": 3}";
        Connection cluster = to(node(200, cutOff), node(200, "{\"from_placer\": true, \"version\": 4}"));
        assertThat(new CatalogCommand().backup(cluster, false)).isZero();
        assertThat(cluster.get("catalog").path("version").asInt()).isEqualTo(4);
        assertThat(new CatalogCommand().backup(to(node(200, cutOff)), false)).isOne();
        String justCutOff = "{\"from_placer\": true, \"may_be_old\": true}";
        assertThat(new CatalogCommand().backup(to(node(200, justCutOff)), false))
                .isOne();
    }
}
