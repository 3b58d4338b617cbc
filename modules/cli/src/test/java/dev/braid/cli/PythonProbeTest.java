package dev.braid.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where the reference probe sends, among mock nodes. */
@Timeout(60)
class PythonProbeTest {
    private final List<HttpServer> servers = new ArrayList<>();
    private final List<String> requests = new CopyOnWriteArrayList<>();
    private final BlockingQueue<String> headsUps = new LinkedBlockingQueue<>();
    private Process probe;
    private String site = "ams";

    @BeforeEach
    void needPython() throws Exception {
        assumeTrue(new ProcessBuilder("sh", "-c", "command -v python3").start().waitFor() == 0);
    }

    @AfterEach
    void stop() {
        if (probe != null) probe.destroyForcibly();
        servers.forEach(server -> server.stop(0));
    }

    /** The trio that receipts name either never answers, or answers the probe's check and then no batch. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itDoesNotLoseItsProxyToATrioThatItCannotUse(boolean passesCheck) throws Exception {
        var asked = new CountDownLatch(1);
        HttpHandler member = exchange -> {
            if (passesCheck && exchange.getRequestMethod().equals("GET")) reply(exchange, "{}");
            else {
                exchange.close();
                asked.countDown();
            }
        };
        String trio = ", \"ingest\": [\"http://%s\", \"http://%s\"]".formatted(node(member), node(member));
        start(node(exchange -> {
            String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
            requests.add(exchange.getRequestHeaders().getFirst("Braid-Failover-Ms") + " " + body);
            reply(exchange, "{\"saved\": 0, \"open_from\": 0" + trio + "}");
        }));
        asked.await();
        sendOneRow();
        assertThat(requests)
                .anyMatch(request -> request.contains("18250"))
                .allMatch(request -> request.startsWith("null"));
    }

    /** Each node is at the first site of its answer, and lends to the others. */
    @ParameterizedTest
    @CsvSource({"ams ams, true", "ams+rtm ams+rtm, true", "ams, true", "ams+rtm rtm, false", "ams+rtm, false"})
    void itNamesTheOneSiteThatItsNodesShowOrSendsNothing(String answers, boolean isShown) throws Exception {
        var nodes = new ArrayList<String>();
        for (String answer : answers.split(" ", -1)) {
            nodes.add(node(exchange -> {
                exchange.getRequestBody().readAllBytes();
                requests.add(exchange.getRequestURI().getQuery());
                reply(exchange, "{\"saved\": 0, \"open_from\": 0}");
            }));
            String json = "{\"site\": \"%s\", \"lends_to\": [%s]}"
                    .formatted(answer.substring(0, 3), answer.contains("+") ? "\"rtm\"" : "");
            servers.getLast().createContext("/v1/streams/s/site", exchange -> reply(exchange, json));
        }
        site = "";
        start(nodes.toArray(String[]::new));
        probe.outputWriter().close();
        assertThat(probe.waitFor()).isEqualTo(isShown ? 0 : 1);
        assertThat(Set.copyOf(requests)).isEqualTo(isShown ? Set.of("site=ams") : Set.of());
    }

    @Test
    void theTriosVerdictIsFinalWhileTheOnlyOtherAddressIsDown() throws Exception {
        start(node(HttpExchange::close), node(exchange -> {
            exchange.getResponseHeaders().add("Braid-Batch-Format", "3");
            refuse(exchange, 409);
        }));
        probe.outputWriter().close();
        assertThat(probe.waitFor()).isOne();
    }

    @Test
    void aProxyWithASilentNodeAndARefusingOneCostsNoRow() throws Exception {
        var turn = new AtomicInteger();
        start(node(exchange -> {
            exchange.getRequestBody().readAllBytes();
            switch (turn.getAndIncrement() % 3) {
                case 0 -> refuse(exchange, 421);
                case 1 -> reply(exchange, "{\"saved\": 0, \"open_from\": 0}");
                default -> {}
            }
        }));
        sendOneRow();
    }

    @Test
    void aLineThatJsonCannotCarryCostsOnlyItself() throws Exception {
        start(node(exchange -> {
            requests.add(new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
            reply(exchange, "{\"saved\": 0, \"open_from\": 0}");
        }));
        try (var input = probe.outputWriter()) {
            input.write("{\"rtt_us\": NaN}\n[1]\ngarbage\n{\"rtt_us\": 18250}\n");
        }
        assertThat(probe.waitFor()).isOne();
        assertThat(requests).anyMatch(body -> body.contains("18250")).noneMatch(body -> body.contains("NaN"));
        assertThat(probe.errorReader().lines()).hasSize(3);
    }

    @Test
    void aDecimalKeepsEveryDigit() throws Exception {
        start(node(exchange -> {
            requests.add(new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
            reply(exchange, "{\"saved\": 0, \"open_from\": 0}");
        }));
        probe.outputWriter().write("{\"d\": 123456789012.345678, \"tiny\": 1e-99999999999, \"more\": [1.5]}\n");
        sendOneRow();
        assertThat(requests)
                .anyMatch(
                        body -> body.contains("{\"d\": 123456789012.345678, \"tiny\": 0.0, \"more\": [1.5], \"ts\": "));
    }

    @Test
    void aLargeBatchThatNeedsLongerThanTheUsualTimeGetsIt() throws Exception {
        start(node(exchange -> {
            if (exchange.getRequestBody().readAllBytes().length > 100_000) LockSupport.parkNanos(3_300_000_000L);
            reply(exchange, "{\"saved\": 0, \"open_from\": 0}");
        }));
        probe.outputWriter().write("{\"note\": \"" + "x".repeat(100_000) + "\"}\n");
        sendOneRow();
    }

    @Test
    void oneNodesRefusalOfABatchIsNotFinal() throws Exception {
        var refusal = new CountDownLatch(1);
        HttpHandler waiting = exchange -> {
            if (refusal.getCount() > 0) exchange.close();
            else reply(exchange, "{\"saved\": 0, \"open_from\": 0}");
        };
        start(node(waiting), node(waiting), node(exchange -> {
            refuse(exchange, 422);
            refusal.countDown();
        }));
        sendOneRow();
    }

    @Test
    void aLongSleepCostsNoRow() throws Exception {
        var spans = new ConcurrentSkipListMap<Long, Long>();
        String node = node(exchange -> {
            JsonNode batch = new ObjectMapper().readTree(exchange.getRequestBody());
            long from = batch.path("from").asLong();
            long until = batch.path("until").asLong();
            if (until - from > 300_000) refuse(exchange, 422);
            else {
                spans.put(from, until);
                for (JsonNode row : batch.path("rows"))
                    if (row.path("ts").asLong() >= from && row.path("ts").asLong() < until)
                        requests.add(row.path("when").asText());
                reply(exchange, "{\"saved\": 0, \"open_from\": 0}");
            }
        });
        String script = """
                import probe, sys
                awake, sender = probe.now_ms, probe.Probe("p", "s", sys.argv[1:], "t", "ams")
                sender.add({"when": "before"})
                probe.now_ms = lambda: awake() + 900_000
                sender.add({"when": "after"})
                sender.close()
                sys.exit(sender.failures)""";
        probe = new ProcessBuilder("python3", "-B", "-c", script, "http://" + node)
                .directory(Installation.ROOT.resolve("examples").toFile())
                .start();
        assertThat(probe.waitFor()).isZero();
        assertThat(requests).contains("before", "after");
        assertThat(spans.keySet()).containsAll(spans.headMap(spans.lastKey()).values());
    }

    @Test
    void itDeclaresZeroAndAsksForTimeWhileAReceiptIsOverdue() throws Exception {
        var release = new CompletableFuture<Void>();
        HttpHandler slow = exchange -> {
            requests.add(exchange.getRequestHeaders().getFirst("Braid-Failover-Ms"));
            release.join();
            reply(exchange, "{\"saved\": 0, \"open_from\": 0}");
        };
        start(node(slow), node(slow));
        assertThat(headsUps.take()).matches("\\{\"source\": \"p\", \"until\": \\d+000, \"failover_ms\": 500}");
        release.complete(null);
        sendOneRow();
        assertThat(requests).containsOnly("0");
    }

    @Test
    void aBatchThatIsAheadIsNotGivenUpWhileARequestMayYetSaveIt() throws Exception {
        String script = """
                import probe, sys
                refusals, doubts = [], []
                def request(node, method, path, body, *rest):
                    if body != b"ahead" or len(refusals) > 6:
                        return 200, {"open_from": 0, "headers": {}}
                    if node.url.netloc == "c":
                        doubts.append(node)
                    if node.url.netloc == "c" or not doubts:
                        node.not_before = probe.time.monotonic() + 0.05
                        return 0, {"headers": {}, "unsent": node.url.netloc != "c" or sys.argv[1] == "down"}
                    refusals.append(node)
                    node.not_before = probe.time.monotonic() + 0.05
                    return 422, {"error": "the batch ends over 10 s ahead of the site's clock", "headers": {}}
                probe.Node.request, probe.BATCH_MS = request, 10**12
                sender = probe.Probe("p", "s", ["http://a", "http://b", "http://c"], "t", "ams")
                print(sender.deliver_patiently(b"ahead")[0])""";
        for (String third : List.of("silent", "down")) {
            probe = new ProcessBuilder("python3", "-B", "-c", script, third)
                    .directory(Installation.ROOT.resolve("examples").toFile())
                    .start();
            assertThat(probe.inputReader().readLine()).isEqualTo(third.equals("down") ? "422" : "200");
        }
    }

    @Test
    void earlyHedgesHaveABudget() throws Exception {
        String script = """
                import probe, time
                asked = []
                def request(node, method, path, body, *rest):
                    asked.append(body)
                    time.sleep(0.1)
                    return 200, {"open_from": 0, "headers": {}}
                probe.Node.request, probe.FAILOVER_MS, probe.BATCH_MS = request, 10**9, 10**12
                sender = probe.Probe("p", "s", ["http://a", "http://b"], "t", "ams")
                for _ in range(20):
                    sender.receipt_seconds = 0
                    sender.deliver(b"slow", 3, set())
                print(asked.count(b"slow"))""";
        probe = new ProcessBuilder("python3", "-B", "-c", script)
                .directory(Installation.ROOT.resolve("examples").toFile())
                .start();
        assertThat(Integer.parseInt(probe.inputReader().readLine())).isBetween(20, 26);
    }

    @Test
    void aProxysBareRefusalCostsNoRow() throws Exception {
        var refusals = new AtomicInteger(25);
        start(node(exchange -> {
            String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
            if (body.contains("18250") && refusals.getAndDecrement() > 0) {
                exchange.sendResponseHeaders(400, -1);
                exchange.close();
                return;
            }
            requests.add(body);
            reply(exchange, "{\"saved\": 0, \"open_from\": 0}");
        }));
        sendOneRow();
        assertThat(requests).anyMatch(body -> body.contains("18250"));
    }

    private void start(String... nodes) throws IOException {
        var command = new ArrayList<>(List.of(
                "python3", Installation.ROOT.resolve("examples/probe.py").toString(), "p", "s"));
        for (String node : nodes) command.add("http://" + node);
        var builder = new ProcessBuilder(command);
        builder.environment().put("BRAID_TOKEN", "t");
        builder.environment().put("BRAID_SITE", site);
        probe = builder.start();
    }

    private void sendOneRow() throws Exception {
        try (var input = probe.outputWriter()) {
            input.write("{\"rtt_us\": 18250}\n");
        }
        assertThat(probe.waitFor()).isZero();
    }

    private String node(HttpHandler handler) throws IOException {
        var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", handler);
        server.createContext("/v1/streams/s/pending", exchange -> {
            headsUps.add(new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
            exchange.sendResponseHeaders(204, -1);
            exchange.close();
        });
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
        servers.add(server);
        return "127.0.0.1:" + server.getAddress().getPort();
    }

    private static void refuse(HttpExchange exchange, int status) throws IOException {
        exchange.sendResponseHeaders(status, 0);
        exchange.getResponseBody().write("{\"error\": \"no\"}".getBytes(StandardCharsets.UTF_8));
        exchange.close();
    }

    private static void reply(HttpExchange exchange, String body) throws IOException {
        exchange.sendResponseHeaders(200, 0);
        exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
        exchange.close();
    }
}
