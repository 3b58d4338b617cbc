package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(40)
class UploadTest {
    private static final Schema SCHEMA = Schema.parse("ts TIMESTAMP NOT NULL, note VARCHAR");

    private final List<HttpServer> servers = new ArrayList<>();
    private final AtomicInteger requests = new AtomicInteger();

    @AfterEach
    void stopServers() {
        servers.forEach(server -> server.stop(0));
    }

    private String node(HttpHandler handler) throws IOException {
        var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", handler);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
        servers.add(server);
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    private static void save(HttpExchange exchange) throws IOException {
        exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
        exchange.sendResponseHeaders(200, 0);
        exchange.getResponseBody().write("{\"saved\": 1}".getBytes(StandardCharsets.UTF_8));
        exchange.close();
    }

    private static Receipt send(int kilobytes, String... nodes) throws Exception {
        var rows = new Rows(SCHEMA);
        for (int i = 0; i < kilobytes; i++) RowValues.append(rows, List.of(0L, "x".repeat(1000)));
        return new BatchSender(Nodes.of("t", nodes), "ams", "s", SCHEMA)
                .send(Batch.of("p", 0, 1, false, rows), _ -> {});
    }

    @Test
    void anUploadThatIsStuckInItsWriteIsMadeAgain() throws Exception {
        String node = node(exchange -> {
            if (requests.incrementAndGet() > 1) save(exchange);
        });
        assertThat(send(12_000, node).saved()).isEqualTo(1);
    }

    @Test
    void aLargeBatchThatNeedsLongerThanTheUsualTimeGetsIt() throws Exception {
        String node = node(exchange -> {
            LockSupport.parkNanos(Duration.ofMillis(3300).toNanos());
            save(exchange);
        });
        assertThat(send(300, node).saved()).isEqualTo(1);
    }

    @Test
    void aLongUploadLeavesAFrozenNodeOnceAnotherAnswers() throws Exception {
        var frozen = URI.create(node(_ -> {}));
        var sound = URI.create(node(UploadTest::save));
        var nodes = new Nodes(List.of(frozen, sound), "t");
        var endpoint =
                new IngestEndpoint(nodes, new SiteName(nodes, "s", "ams"), new Marks(), "s", SCHEMA, 500, 0, false);
        var offer = new SendSchedule.Offer<>(frozen, 0, 0, 500, 600_000, 0);
        var outcome = new FutureTask<>(
                () -> endpoint.post(offer, Batch.of("p", 0, 1, false, new Rows(SCHEMA)), List.of(sound), () -> true));
        Thread.startVirtualThread(outcome);
        assertThat(outcome.get()).isInstanceOf(IngestEndpoint.Outcome.TimedOut.class);
    }
}
