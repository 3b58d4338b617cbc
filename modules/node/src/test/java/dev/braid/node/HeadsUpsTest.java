package dev.braid.node;

import static dev.braid.node.TestNode.BATCHES;
import static dev.braid.node.TestNode.INGEST;
import static dev.braid.node.TestNode.READ;
import static dev.braid.node.TestNode.batch;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.gateway.access.Role;
import dev.braid.gateway.access.Token;
import dev.braid.ingest.HeadsUp;
import dev.braid.ingest.store.SourceId;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class HeadsUpsTest {
    private static final String PENDING = "/v1/streams/pings/pending";
    private static final String GOOD = "{\"source\":\"p\",\"until\":2000,\"failover_ms\":500}";
    private static final HeadsUp PASSED_ON = new HeadsUp(new SourceId("pings", "p"), 2000, 500);

    private final HttpClient http = HttpClient.newHttpClient();
    private TestNode node;

    @BeforeEach
    void start(@TempDir Path directory) throws IOException {
        node = new TestNode(directory);
    }

    @AfterEach
    void stop() throws IOException {
        http.shutdownNow();
        node.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void itReachesIngestFromAnyLoopBeforeAMarkerDoes(int clientLoops) throws Exception {
        node.dealTo(clientLoops);
        for (int i = 0; i < 20; i++) {
            assertThat(post(BATCHES, INGEST, batch(1))).isEqualTo(200);
            assertThat(post(PENDING, INGEST, GOOD)).isEqualTo(204);
        }
        node.readThrough();
        assertThat(node.member.headsUps).hasSize(20).containsOnly(PASSED_ON);
        assertThat(node.member.saved).hasSize(20);
    }

    @Test
    void onAWebSocketItIsNumberedLikeABatchAndWaitsForNone() throws Exception {
        var replies = new LinkedBlockingQueue<String>();
        WebSocket socket = SharedConnectionTest.open(http, node, INGEST, replies);
        node.member.saveOutcome = null;
        socket.sendText(batch(1), true).join();
        socket.sendText("pending " + GOOD, true).join();
        assertThat(replies.take()).isEqualTo("{\"batch\":1,\"status\":204}");
        int number = 2;
        for (String bad :
                List.of("pending", "pending {}", "peeding " + GOOD, "pending " + GOOD.replace("500", "5001"))) {
            socket.sendText(bad, true).join();
            assertThat(replies.take()).startsWith("{\"batch\":" + number++ + ",\"status\":400,");
        }
        assertThat(node.member.headsUps).containsExactly(PASSED_ON);
    }

    @Test
    void aBadOneIsRefused() throws Exception {
        for (String body : List.of(
                "",
                "[]",
                "{",
                GOOD + GOOD,
                "pending " + GOOD,
                GOOD.replace("\"p\"", "\"\""),
                GOOD.replace("\"p\"", "7"),
                GOOD.replace("\"p\"", "\"" + "p".repeat(201) + "\""),
                GOOD.replace("500", "5001"),
                GOOD.replace("500", "-1"),
                GOOD.replace("500", "0.5"),
                GOOD.replace("2000", "-1"),
                GOOD.replace("2000", "9".repeat(30)),
                GOOD.replace("failover_ms", "failover"),
                GOOD.replace("{", "{\"site\":1,"),
                GOOD.replace("{", "{\"until\":1,")))
            assertThat(post(PENDING, INGEST, body)).as(body).isEqualTo(400);
        assertThat(post(PENDING, INGEST, GOOD + " ".repeat(5000))).isEqualTo(413);
        assertThat(post(PENDING, INGEST, GOOD.replace("2000", Long.toString(System.currentTimeMillis() + 600_000))))
                .isEqualTo(422);
        assertThat(post("/v1/streams/none/pending", INGEST, GOOD)).isEqualTo(404);
        assertThat(post(PENDING + "?site=syd", INGEST, GOOD)).isEqualTo(421);
        assertThat(node.call("GET", PENDING, INGEST, "").status()).isEqualTo(405);
        assertThat(node.member.headsUps).isEmpty();
    }

    @Test
    void itNeedsATokenThatCouldSendTheBatch() throws Exception {
        String forRtm = TestNode.token(Token.create("probes", Role.INGEST, List.of("rtm"), Token.NEVER));
        String forWide = TestNode.token(Token.create(Role.INGEST).limitedTo(List.of("wide"), null));
        assertThat(post(PENDING, "forged", GOOD)).isEqualTo(401);
        for (String token : List.of(READ, forRtm, forWide))
            assertThat(post(PENDING, token, GOOD)).isEqualTo(403);
        assertThat(post(PENDING + "?site=rtm", forRtm, GOOD.replace("{", "{\"site\":\"ams\",")))
                .isEqualTo(403);
        assertThat(node.member.headsUps).isEmpty();
        assertThat(post(PENDING + "?site=rtm", forRtm, GOOD)).isEqualTo(204);
    }

    private int post(String path, String token, String body) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + node.port + path))
                .version(HttpClient.Version.HTTP_1_1)
                .header("Authorization", "Bearer " + token)
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
}
