package dev.braid.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import dev.braid.cluster.SecretFile;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The requests into which a backup and a restore are divided, as one mock node sees them. */
class BackupsTest {
    private static final String NO_ROOM = "{'error': 'no room'}";
    private static final String STALE = "{'error': 'stale'}";

    @TempDir
    Path directory;

    private final List<String> requests = new CopyOnWriteArrayList<>();
    private final Queue<String> answers = new ConcurrentLinkedQueue<>();
    private HttpServer node;
    private Backups backups;
    private int version;

    @BeforeEach
    void start() throws IOException {
        node = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        node.createContext("/", exchange -> {
            exchange.getRequestBody().readAllBytes();
            String address = exchange.getRequestURI().toString();
            boolean asksVersion = address.endsWith("table-version");
            if (!asksVersion) requests.add(address);
            String answer = asksVersion ? "{'version': '" + ++version + "'}" : answers.remove();
            exchange.sendResponseHeaders(answer.equals(NO_ROOM) ? 429 : answer.equals(STALE) ? 412 : 200, 0);
            exchange.getResponseBody().write(answer.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
            exchange.close();
        });
        node.start();
        Files.writeString(directory.resolve("key"), SecretFile.newKey());
        var cluster = new Connection();
        cluster.clusterFile.path = Files.writeString(
                directory.resolve("cluster.yaml"),
                "secret_file: key\nsites: [{name: ams, region: eu, nodes: [{name: n, peer: '127.0.0.1:1', http: '127.0.0.1:%d'}]}]"
                        .formatted(node.getAddress().getPort()));
        backups = new Backups(cluster);
    }

    @AfterEach
    void stop() {
        node.stop(0);
    }

    @Test
    void eachTableIsReadByItselfAndOneThatIsMadeMeanwhileToo() throws IOException {
        String both = "{'tables': [{'table': 'a'}, {'table': 'b'}]}";
        answers.addAll(List.of(
                "{'tables': [{'table': 'a'}]}",
                "{'table': 'a'}",
                "{'version': 1}",
                both,
                "{'table': 'b'}",
                "{'version': 2}",
                both));
        JsonNode backup = backups.take();
        assertThat(backup.get("version").asInt()).isEqualTo(2);
        assertThat(backup.findValuesAsText("table")).containsExactly("a", "b");
        assertThat(requests).containsOnlyOnce("/v1/tables/a/rows?page=first", "/v1/tables/b/rows?page=first");
    }

    @Test
    void aLargeTablesPagesAreJoined() throws IOException {
        String list = "{'tables': [{'table': 'a'}]}";
        answers.addAll(List.of(
                list,
                "{'rows': [], 'next_page': 'x'}",
                "{'rows': [1], 'next_page': 'y'}",
                "{'rows': [2]}",
                "{}",
                list));
        assertThat(backups.take().path("tables")).hasToString("[{\"rows\":[1,2]}]");
        assertThat(requests).containsSequence("/v1/tables/a/rows?page=x", "/v1/tables/a/rows?page=y");
    }

    @Test
    void aPartThatFindsNoRoomOrIsStaleIsSentAgainAndQueriesComeLast() throws IOException {
        answers.addAll(List.of("{'table_ids': {'a': 'a-1'}}", NO_ROOM, STALE, "{'inserted': 1}", "{}"));

        JsonNode answer = backups.restore("{\"tables\": [{\"table\": \"a\", \"rows\": [{}]}]}");

        assertThat(answer.findValue("inserted").asInt()).isOne();
        assertThat(requests)
                .containsExactly(
                        "/v1/catalog/restore?without_queries=true",
                        "/v1/catalog/restore/a-1?continues=false&version=1",
                        "/v1/catalog/restore/a-1?continues=false&version=1",
                        "/v1/catalog/restore/a-1?continues=false&version=2",
                        "/v1/catalog/restore");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aLargeTableIsFilledOnIfItHasAllOfTheFirstPart(int leftOut) throws IOException {
        String row = "{\"note\": \"" + "x".repeat(9 << 20) + "\"}";
        answers.addAll(
                List.of("{'table_ids': {'a': 'a-1'}}", "{'inserted': 0, 'left_out': " + leftOut + "}", "{}", "{}"));
        JsonNode answer = backups.restore("{\"tables\": [{\"table\": \"a\", \"rows\": [" + row + ", " + row + "]}]}");
        assertThat(requests)
                .endsWith(
                        "/v1/catalog/restore/a-1?continues=false&version=1",
                        "/v1/catalog/restore/a-1?continues=" + (leftOut == 0) + "&version=2",
                        "/v1/catalog/restore");
        assertThat(answer.path("problems")).hasSize(leftOut);
    }
}
