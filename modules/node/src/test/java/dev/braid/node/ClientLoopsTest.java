package dev.braid.node;

import static dev.braid.node.TestNode.BATCHES;
import static dev.braid.node.TestNode.INGEST;
import static dev.braid.node.TestNode.READ;
import static dev.braid.node.TestNode.WINDOWS;
import static dev.braid.node.TestNode.batch;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.gateway.access.Role;
import dev.braid.gateway.access.Token;
import dev.braid.gateway.http.HttpLimits;
import dev.braid.node.shell.Sockets;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No client can tell which loop has its connection, or that it has moved. */
@Timeout(120)
class ClientLoopsTest {
    private final List<Wire> clients = new ArrayList<>();
    private final ScheduledExecutorService dealer = Executors.newSingleThreadScheduledExecutor();
    private TestNode node;

    @TempDir
    Path directory;

    @AfterEach
    void stop() throws IOException {
        dealer.close();
        for (Wire client : clients) client.close();
        node.close();
    }

    @Test
    void pipelinedBatchesOfAnySizeGetTheirReceiptsInOrder() throws IOException {
        Wire client = startWithClients(1);
        List<Integer> sizes = List.of(3, 300_000, 1, 5000, 2);
        for (int rows : sizes) client.request("POST", BATCHES, INGEST, batch(rows));
        for (int rows : sizes)
            assertThat(client.reply().json().get("saved").asInt()).isEqualTo(rows);
    }

    @Test
    void aConsoleGetsEveryWindow() throws IOException {
        Wire console = startWithClients(1);
        long first = node.member.firstWindow;
        node.addWindows(500, "[\"" + "x".repeat(5000) + "\"]");
        console.request("GET", WINDOWS + "?from=" + first, READ, "").replyHead();
        for (int i = 0; i < 500; i++) assertThat(console.event("window")).startsWith("id: " + (first + i));
    }

    @Test
    void clientsThatLeaveAreForgotten() throws Exception {
        startWithClients(400);
        for (Wire client : clients) client.close();
        TestNode.await("only the asker's connection", () -> node.metric("braid_http_connections") == 1);
    }

    @Test
    void aRevokedTokenIsRefusedAtOnce() throws IOException {
        Wire client = startWithClients(1);
        Token token = Token.create(Role.INGEST);
        assertThat(post(client, TestNode.token(token))).isEqualTo(200);
        node.onLoop(() -> node.member.revoke(token.id()));
        assertThat(post(client, TestNode.token(token))).isEqualTo(401);
        assertThat(post(client, INGEST)).isEqualTo(200);
    }

    @Test
    void loopsThatAreNotNeededEndAndTheirClientsCarryOn() throws Exception {
        startWithClients(20);
        assertThat(node.metric("braid_http_client_loops")).isEqualTo(3);
        node.dealTo(0);
        TestNode.await("no client loop", () -> node.metric("braid_http_client_loops") == 0);
        for (Wire client : clients) assertThat(post(client, INGEST)).isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({"true,false", "false,false", "true,true"})
    void batchesAndOtherRequestsKeepTheirOrderWhileConnectionsMove(boolean bestSockets, boolean tls) throws Exception {
        KeyStore identity = tls ? TlsTest.newIdentity(directory, "node", 9) : null;
        if (tls) {
            TlsTest.writeCertificate(directory, identity);
            TlsTest.writeKey(directory, identity);
        }
        node = new TestNode(
                directory,
                tls ? "tls: {certificate: tls.crt, key: tls.key}" : "",
                bestSockets ? Sockets.best() : Sockets.NIO,
                HttpLimits.forThisProcess());
        keepDealing();
        while (clients.size() < 8) clients.add(tls ? TlsTest.connect(node, identity) : node.connect());
        for (int rows = 0; rows < 100; rows++) {
            boolean mixed = rows % 3 == 0;
            for (Wire client : clients) {
                client.request("POST", BATCHES, INGEST, batch(rows));
                if (mixed) client.request("GET", "/v1/status", READ, "").request("POST", BATCHES, INGEST, batch(1));
            }
            for (Wire client : clients) {
                assertThat(client.reply().json().get("saved").asInt()).isEqualTo(rows);
                if (!mixed) continue;
                assertThat(client.reply().body()).contains("GET [status]");
                assertThat(client.reply().json().get("saved").asInt()).isEqualTo(1);
            }
        }
    }

    @Test
    void repliesFollowASharedConnectionThatMoves() throws Exception {
        node = new TestNode(directory);
        keepDealing();
        var replies = new LinkedBlockingQueue<String>();
        try (HttpClient http = HttpClient.newHttpClient()) {
            WebSocket socket = SharedConnectionTest.open(http, node, INGEST, replies);
            socket.sendText("Braid-Failover-Ms: 700", true).join();
            for (int i = 0; i < 5000; i++) socket.sendText(batch(i % 50), true).join();
            var numbers = new HashSet<Integer>();
            var json = new ObjectMapper();
            while (numbers.size() < 5000) {
                JsonNode reply = json.readTree(replies.take());
                assertThat(reply.get("saved").asInt())
                        .isEqualTo(reply.get("batch").asInt() % 50);
                assertThat(numbers.add(reply.get("batch").asInt())).isTrue();
            }
            socket.abort();
        }
        assertThat(node.member.failoverMillis).isEqualTo(700);
    }

    @Test
    void theReadThroughTimeCoversEveryLoopAndConnectionsThatAreNewOrMoving() throws Exception {
        startWithClients(30);
        keepDealing();
        for (int round = 0; round < 60; round++) {
            node.member.saved.clear();
            clients.add(node.connect());
            for (Wire client : clients) client.request("POST", BATCHES, INGEST, batch(round % 10 == 0 ? 1500 : 1));
            node.readThrough();
            assertThat(node.member.saved).hasSameSizeAs(clients);
            for (Wire client : clients) client.reply();
        }
    }

    private Wire startWithClients(int count) throws IOException {
        node = new TestNode(directory);
        node.dealTo(3);
        while (clients.size() < count) {
            clients.add(node.connect());
            post(clients.getLast(), INGEST);
        }
        return clients.getLast();
    }

    private void keepDealing() {
        var random = new Random(1);
        var _ = dealer.scheduleWithFixedDelay(() -> node.dealTo(random.nextInt(4)), 0, 3, TimeUnit.MILLISECONDS);
    }

    private static int post(Wire client, String token) throws IOException {
        return client.request("POST", BATCHES, token, batch(0)).reply().status();
    }
}
