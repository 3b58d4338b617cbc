package dev.braid.node;

import static dev.braid.node.TestNode.BATCHES;
import static dev.braid.node.TestNode.INGEST;
import static dev.braid.node.TestNode.READ;
import static dev.braid.node.TestNode.batch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.client.BatchSender;
import dev.braid.client.Nodes;
import dev.braid.client.RefusedException;
import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.gateway.access.Role;
import dev.braid.gateway.access.Token;
import dev.braid.gateway.http.HttpLimits;
import dev.braid.ingest.SaveOutcome;
import dev.braid.node.shell.Sockets;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches as the messages of a WebSocket, from the JDK's client and from Braid's. */
@Timeout(120)
class SharedConnectionTest {
    private static final SaveOutcome SAVED = new SaveOutcome.Saved(List.of(), 0, null);

    private final HttpClient http = HttpClient.newHttpClient();
    private final BlockingQueue<String> replies = new LinkedBlockingQueue<>();
    private TestNode node;

    @BeforeEach
    void start(@TempDir Path directory) throws IOException {
        node = new TestNode(directory, "", Sockets.best(), new HttpLimits(1000, 24 << 20, 30, 300, 3, 60));
    }

    @AfterEach
    void stop() throws IOException {
        http.shutdownNow();
        node.close();
    }

    @Test
    void aMessageOfAnySizeGetsWhatAPostWould() throws Exception {
        WebSocket socket = open(INGEST);
        int number = 0;
        for (String body : List.of(batch(0), batch(1), batch(25), batch(100_000), "", "{", "{\"rows\":[[]]}")) {
            socket.sendText(body, true).join();
            Wire.Reply posted = node.call("POST", BATCHES, INGEST, body);
            assertThat(replies.take())
                    .isEqualTo(
                            "{\"batch\":%d,\"status\":%d,%s",
                            number++, posted.status(), posted.body().substring(1));
        }
        Batch binary = batchOf("p", 1000);
        socket.sendBinary(ByteBuffer.wrap(binary.bytes()), true).join();
        assertThat(reply().get("saved").asInt()).isEqualTo(1);
        assertThat(node.member.saved.getLast().digest()).isEqualTo(binary.digest());
    }

    @Test
    void aMessageThatIsTooLargeCostsNoOther() throws Exception {
        WebSocket socket = open(INGEST);
        socket.sendBinary(ByteBuffer.allocate((16 << 20) + 1), true).join();
        assertThat(reply().get("status").asInt()).isEqualTo(413);
        socket.sendText(batch(2).substring(0, 30), false).join();
        socket.sendPing(ByteBuffer.allocate(5)).join();
        socket.sendText(batch(2).substring(30), true).join();
        assertThat(reply().get("saved").asInt()).isEqualTo(2);
    }

    @Test
    void aSlowReceiptHoldsUpNoOther() throws Exception {
        WebSocket socket = open(INGEST);
        node.member.saveOutcome = null;
        socket.sendText(batch(1), true).join();
        TestNode.await("the first to wait", () -> node.member.unanswered.size() == 1);
        node.member.saveOutcome = SAVED;
        socket.sendText(batch(2), true).join();
        assertThat(reply().get("batch").asInt()).isEqualTo(1);
        node.onLoop(() -> node.member.unanswered.getFirst().accept(new SaveOutcome.Overlaps(77)));
        assertThat(replies.take()).startsWith("{\"batch\":0,\"status\":409,").contains("\"covered_until\":77");
    }

    @Test
    void theFailoverTimeCanChangeBetweenBatches() throws Exception {
        WebSocket socket = open(INGEST);
        for (int millis : List.of(500, 2500)) {
            socket.sendText("Braid-Failover-Ms: " + millis, true).join();
            socket.sendText(batch(1), true).join();
            assertThat(reply().get("status").asInt()).isEqualTo(200);
            assertThat(node.member.failoverMillis).isEqualTo(millis);
        }
        socket.sendText("Braid-Failover", false).join();
        socket.sendText("-Ms: 70", true).join();
        socket.sendText(batch(1), true).join();
        assertThat(replies.take()).startsWith("{\"batch\":2,\"status\":200,");
        assertThat(node.member.failoverMillis).isEqualTo(70);
    }

    @Test
    void aBadFailoverTimeGetsNoNumberAndEndsTheConnectionWithItsCause() throws Exception {
        for (String value : List.of("5001", "-1", "soon", "", "1 s", "9".repeat(200))) {
            open(INGEST).sendText("Braid-Failover-Ms: " + value, true).join();
            assertThat(replies.take()).startsWith("closed").contains("Braid-Failover-Ms");
        }
    }

    @Test
    void everyMessageNeedsAGoodToken() throws Exception {
        assertThat(handshake(null).replyHead().status()).isEqualTo(401);
        assertThat(handshake(READ).replyHead().status()).isEqualTo(403);
        Token token = Token.create(Role.INGEST);
        WebSocket socket = open(TestNode.token(token));
        socket.sendText(batch(1), true).join();
        assertThat(reply().get("status").asInt()).isEqualTo(200);
        node.onLoop(() -> node.member.revoke(token.id()));
        socket.sendText(batch(1), true).join();
        assertThat(reply().get("status").asInt()).isEqualTo(401);
        assertThat(node.member.saved).hasSize(1);
    }

    @Test
    void ingestHearsWhoseMessageWasRefusedOrBrokenOff() throws Exception {
        node.member.saveOutcome = null;
        WebSocket socket = open(INGEST);
        for (int i = 0; i < 8192; i++) socket.sendText(batch(0), true).join();
        socket.sendText(batch(0).replace("\"p\"", "\"q\""), true).join();
        TestNode.await("ingest told of the refusal", () -> node.member.refusedSources.contains("q"));
        WebSocket second = open(INGEST);
        second.sendText(batch(10).replace("\"p\"", "\"s\"").substring(0, 100), false)
                .join();
        second.abort();
        TestNode.await("ingest told of the rest", () -> node.member.brokenOffSources.contains("s"));
        node.member.saveOutcome = SAVED;
        node.onLoop(() -> node.member.unanswered.forEach(reply -> reply.accept(SAVED)));
        TestNode.await("all bodies released", () -> node.metric("braid_http_body_bytes") == 0);
    }

    @Test
    void aMessageThatNeverEndsClosesItsConnection() throws Exception {
        open(INGEST).sendText("{", false).join();
        assertThat(reply().get("status").asInt()).isEqualTo(408);
        assertThat(replies.take()).isEqualTo("closed");
    }

    /** Not masked; a reserved bit; an unknown kind; a continuation of nothing; a long ping; a negative length. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "8100",
                "c18000000000",
                "838000000000",
                "808000000000",
                "89fe010000000000",
                "82ffff0000000000000000000000"
            })
    void aMalformedFrameClosesItsConnection(String hex) throws IOException {
        try (Wire wire = handshake(INGEST)) {
            assertThat(wire.replyHead().status()).isEqualTo(101);
            wire.socket.getOutputStream().write(HexFormat.of().parseHex(hex));
            assertThat(wire.socket.getInputStream().readAllBytes()).containsExactly(0x88, 2, 1002 >> 8, 1002 & 0xff);
        }
    }

    @Test
    void theJavaClientPutsItsSourcesOnOneConnectionAndHearsTheSameRefusals() throws Exception {
        node.member.saveOutcome = SAVED;
        var nodes = Nodes.of(INGEST, "http://127.0.0.1:" + node.port, "http://localhost:" + node.port);
        var sender = new BatchSender(nodes, "ams", "pings", ScriptedMember.PINGS.schema());
        TestNode.await("a WebSocket to each address", () -> {
            sendFrom(100, sender);
            return node.metric("braid_http_replies_total{status=\"101\"}") == 2;
        });
        TestNode.await("500 sources served with no further connection", () -> {
            node.member.saveOutcome = null;
            node.member.unanswered.clear();
            try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
                var sent = threads.submit(() -> sendFrom(500, sender));
                TestNode.await("all waiting", () -> node.member.unanswered.size() >= 500);
                double connections = node.metric("braid_http_connections");
                node.member.saveOutcome = SAVED;
                node.onLoop(() -> node.member.unanswered.forEach(reply -> reply.accept(SAVED)));
                assertThat(sent.get()).isEqualTo(500);
                return connections < 50;
            }
        });
        node.member.saveOutcome = new SaveOutcome.Overlaps(5000);
        assertThatThrownBy(() -> sender.send(batchOf("a", 1000), _ -> {}))
                .isInstanceOfSatisfying(
                        RefusedException.class,
                        refusal -> assertThat(refusal.status()).isEqualTo(409));
    }

    /** Returns the rows saved. */
    private static int sendFrom(int sources, BatchSender sender) throws InterruptedException {
        List<Callable<Integer>> sends = IntStream.range(0, sources)
                .<Callable<Integer>>mapToObj(i ->
                        () -> sender.send(batchOf("s" + i, 1000), _ -> {}).saved())
                .toList();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            return threads.invokeAll(sends).stream()
                    .mapToInt(sent -> sent.resultNow())
                    .sum();
        }
    }

    private static Batch batchOf(String source, long from) {
        var rows = new Rows(ScriptedMember.PINGS.schema());
        rows.longs(0).add(from);
        rows.longs(1).add(42);
        return Batch.of(source, from, from + 1000, false, rows);
    }

    private Wire handshake(String token) throws IOException {
        return node.connect()
                .send(Wire.head(
                        "GET",
                        BATCHES,
                        token,
                        "Connection: Upgrade",
                        "Upgrade: websocket",
                        "Sec-WebSocket-Version: 13",
                        "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA=="));
    }

    private JsonNode reply() throws Exception {
        return new ObjectMapper().readTree(replies.take());
    }

    private WebSocket open(String token) {
        return open(http, node, token, replies);
    }

    static WebSocket open(HttpClient http, TestNode node, String token, BlockingQueue<String> replies) {
        var listener = new WebSocket.Listener() {
            private final StringBuilder message = new StringBuilder();

            @Override
            public CompletionStage<?> onText(WebSocket socket, CharSequence part, boolean last) {
                message.append(part);
                if (last) replies.add(message.toString());
                if (last) message.setLength(0);
                socket.request(1);
                return null;
            }

            @Override
            public CompletionStage<?> onClose(WebSocket socket, int code, String reason) {
                replies.add("closed" + reason);
                return null;
            }
        };
        return http.newWebSocketBuilder()
                .header("Authorization", "Bearer " + token)
                .buildAsync(URI.create("ws://127.0.0.1:" + node.port + BATCHES), listener)
                .join();
    }
}
