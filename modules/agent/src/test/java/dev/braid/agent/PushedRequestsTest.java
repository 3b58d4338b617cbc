package dev.braid.agent;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.braid.frame.Batch;
import dev.braid.frame.BatchParser;
import dev.braid.frame.ParsedBatch;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.platform.FreePorts;
import dev.braid.wire.Digest;
import dev.braid.wire.WireWriter;
import io.opentelemetry.proto.collector.metrics.v1.ExportMetricsServiceRequest;
import io.opentelemetry.proto.collector.metrics.v1.ExportMetricsServiceResponse;
import io.opentelemetry.proto.common.v1.AnyValue;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.metrics.v1.Gauge;
import io.opentelemetry.proto.metrics.v1.Metric;
import io.opentelemetry.proto.metrics.v1.NumberDataPoint;
import io.opentelemetry.proto.metrics.v1.ResourceMetrics;
import io.opentelemetry.proto.metrics.v1.ScopeMetrics;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an agent's process answers and saves, beside a mock node that has a node's rules for rows, times and overlaps. */
@Timeout(300)
class PushedRequestsTest {
    private static final String COLUMNS = "ts TIMESTAMP NOT NULL, value DECIMAL(18, 2), host VARCHAR";
    private static final Schema STREAM = Schema.parse(COLUMNS + " NOT NULL");
    private static final long KEPT_MILLIS = 3_600_000;

    @TempDir
    Path directory;

    private final int port = FreePorts.one();
    private final HttpClient http = HttpClient.newHttpClient();
    private final List<Batch> batches = new CopyOnWriteArrayList<>();
    private final List<AutoCloseable> opened = new ArrayList<>();
    private volatile boolean withholdsReceipts;
    private final AtomicInteger unansweredQuestions = new AtomicInteger();
    private String otherNodes = "";
    private HttpServer node;
    private Process agent;

    @BeforeEach
    void listen() throws IOException {
        node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::serve);
        node.start();
    }

    @AfterEach
    void stopAll() throws Exception {
        agent.destroyForcibly().onExit().join();
        for (AutoCloseable each : opened) each.close();
        http.shutdownNow();
        node.stop(0);
    }

    @Test
    void eachRequestHearsOfJustItsOwnSamplesThatAreNotSaved() throws Exception {
        start();
        long now = System.currentTimeMillis();
        NumberDataPoint expired = point("old", now - 2 * KEPT_MILLIS, 1);
        byte[] unnamed = request(
                IntStream.range(0, 300).mapToObj(n -> point(null, now, n)).toArray(NumberDataPoint[]::new));
        List<byte[]> requests = List.of(
                request(point("a", now, 1), point(null, now, -1)),
                request(point("b", now, 1), point("c", now - 60_000, 1)),
                request(expired, point("d", now, 1)),
                request(expired, point("huge", now, 2e16)),
                unnamed);
        for (int tries = 0; tries < 2; tries++) {
            assertThat(requests.parallelStream().map(this::skippedOf)).containsExactly(1L, 0L, 1L, 2L, 300L);
            restart();
        }
        assertThat(skippedOf(request(expired))).isOne();
        assertThat(saved()).containsExactlyInAnyOrder("a 1", "b 1", "c 1", "d 1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesARepeatWhoseFirstTryHadNoReceipt(boolean killed) throws Exception {
        start();
        byte[] request = request(
                point("a", System.currentTimeMillis(), 1),
                point(null, System.currentTimeMillis(), 1),
                point("long".repeat(20_000), System.currentTimeMillis(), 1));
        withholdsReceipts = true;
        while (saved().isEmpty()) assertThat(post(request).statusCode()).isEqualTo(503);
        if (killed) agent.destroyForcibly().waitFor();
        withholdsReceipts = false;
        if (killed) start();
        assertThat(skippedOf(request(point("b", System.currentTimeMillis(), 1))))
                .isZero();
        assertThat(skippedOf(request)).isEqualTo(2);
        assertThat(saved()).containsExactly("a 1", "b 1");
    }

    /** Java gives the first two hosts one hash code. */
    @Test
    void aSampleThatComesAgainInAnotherRequestCountsOnce() throws Exception {
        start();
        long now = System.currentTimeMillis();
        NumberDataPoint first = point("Aa", now, 1), second = point("Aa", now + 1, 2);
        NumberDataPoint withinTheMillisecond = point("b", now, 1).toBuilder()
                .setTimeUnixNano(now * 1_000_000 + 1)
                .build();
        assertThat(skippedOf(request(first, first, point("BB", now, 1)))).isZero();
        assertThat(skippedOf(request(first, second))).isZero();
        restart();
        restart();
        assertThat(skippedOf(request(second, first, point("b", now, 1), withinTheMillisecond, point("BB", now, 3))))
                .isZero();
        assertThat(saved()).containsExactlyInAnyOrder("Aa 1", "BB 1", "Aa 2", "b 1", "b 1", "BB 3");
    }

    @Test
    void aRequestIsStillKnownAfterAnAddressHasChangedInAnOutage() throws Exception {
        start();
        byte[] request = request(point("a", System.currentTimeMillis(), 1));
        assertThat(skippedOf(request)).isZero();
        otherNodes = ",http://127.0.0.1:" + FreePorts.one();
        unansweredQuestions.set(2);
        restart();
        assertThat(skippedOf(request)).isZero();
        assertThat(saved()).containsExactly("a 1");
    }

    @Test
    void aRequestThatRelease07SavedIsStillKnown() throws Exception {
        start();
        agent.destroyForcibly().waitFor();
        byte[] request = request(point("a", System.currentTimeMillis(), 1), point("b", System.currentTimeMillis(), 1));
        try (var files = Files.walk(directory)) {
            Path log = files.filter(file -> file.endsWith("outcomes")).findAny().orElseThrow();
            Files.delete(log);
            Files.write(
                    log.resolveSibling("requests"),
                    new WireWriter().digest(Digest.of(request)).i32(1).toBytes());
        }
        start();
        restart();
        assertThat(skippedOf(request)).isZero();
        assertThat(saved()).containsExactly("b 1");
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 7 << 20})
    void sendersThatStallHoldUpNoOther(int sentBytes) throws Exception {
        start();
        for (int sender = 0; sender < 8; sender++) {
            var socket = new Socket(InetAddress.getLoopbackAddress(), port);
            opened.add(socket);
            socket.getOutputStream()
                    .write(("POST /v1/metrics HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer t\r\n"
                                    + "Content-Type: application/x-protobuf\r\nContent-Length: 8000000\r\n\r\n")
                            .getBytes(UTF_8));
            // The agent may end a stalled upload, or refuse one.
            Thread.startVirtualThread(() -> {
                try {
                    socket.getOutputStream().write(new byte[sentBytes]);
                } catch (IOException _) {
                    return;
                }
            });
        }
        for (int value = 0; value < 8; value++) {
            assertThat(skippedOf(request(point("a", System.currentTimeMillis(), value))))
                    .isZero();
            Thread.sleep(200);
        }
        assertThat(saved()).hasSize(8);
    }

    @Test
    void anAgentThatCannotUnpackRemoteWriteSaysSoAtOnce() throws Exception {
        launch("prometheus", "-Dorg.xerial.snappy.tempdir=" + directory.resolve("token"));
        assertThat(agent.waitFor()).isEqualTo(2);
        assertThat(directory.resolve("log")).content().contains("noexec").doesNotContain("listening");
    }

    private static NumberDataPoint point(String host, long millis, double value) {
        var point =
                NumberDataPoint.newBuilder().setTimeUnixNano(millis * 1_000_000).setAsDouble(value);
        if (host != null)
            point.addAttributes(KeyValue.newBuilder()
                    .setKey("host")
                    .setValue(AnyValue.newBuilder().setStringValue(host)));
        return point.build();
    }

    private static byte[] request(NumberDataPoint... points) {
        var metric =
                Metric.newBuilder().setName("m").setGauge(Gauge.newBuilder().addAllDataPoints(Arrays.asList(points)));
        return ExportMetricsServiceRequest.newBuilder()
                .addResourceMetrics(ResourceMetrics.newBuilder()
                        .addScopeMetrics(ScopeMetrics.newBuilder().addMetrics(metric)))
                .build()
                .toByteArray();
    }

    private HttpResponse<byte[]> post(byte[] body) throws IOException, InterruptedException {
        return http.send(
                HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/v1/metrics"))
                        .headers("Authorization", "Bearer t", "Content-Type", "application/x-protobuf")
                        .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                        .build(),
                HttpResponse.BodyHandlers.ofByteArray());
    }

    /** It tries again after 503, as senders do. */
    private long skippedOf(byte[] request) {
        try {
            HttpResponse<byte[]> reply;
            while ((reply = post(request)).statusCode() == 503) Thread.sleep(100);
            assertThat(reply.statusCode()).isEqualTo(200);
            return ExportMetricsServiceResponse.parseFrom(reply.body())
                    .getPartialSuccess()
                    .getRejectedDataPoints();
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    private List<String> saved() {
        var rows = new Rows(STREAM);
        batches.forEach(batch -> batch.appendTo(rows));
        return IntStream.range(0, rows.size())
                .mapToObj(row -> rows.texts(2).get(row) + " " + rows.longs(1).get(row) / 100)
                .toList();
    }

    private void restart() throws Exception {
        agent.destroyForcibly().waitFor();
        start();
    }

    /** No upload ends by itself within a test. */
    private void start() throws Exception {
        launch("otlp", "-Dsun.net.httpserver.timerMillis=600000");
        while (!Files.readString(directory.resolve("log")).contains("listening")) {
            assertThat(agent.isAlive())
                    .as(Files.readString(directory.resolve("log")))
                    .isTrue();
            Thread.sleep(20);
        }
    }

    private void launch(String format, String property) throws IOException {
        agent = new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/java",
                        "-XX:TieredStopAtLevel=1",
                        "-Xmx256m",
                        property,
                        "-cp",
                        System.getProperty("java.class.path"),
                        AgentProcessTest.class.getName(),
                        "--format=" + format,
                        "--listen=127.0.0.1:" + port,
                        "--stream=s",
                        "--columns=" + COLUMNS,
                        "--source=probe",
                        "--to=http://127.0.0.1:" + node.getAddress().getPort() + otherNodes,
                        "--spool=" + directory,
                        "--token-file=" + Files.writeString(directory.resolve("token"), "t"))
                .redirectError(directory.resolve("log").toFile())
                .start();
    }

    private void serve(HttpExchange exchange) throws IOException {
        byte[] body = exchange.getRequestBody().readAllBytes();
        ObjectNode reply = new ObjectMapper().createObjectNode();
        int status = 200;
        if (exchange.getRequestMethod().equals("GET")) {
            if (unansweredQuestions.getAndDecrement() > 0) status = 503;
            else reply.put("site", "ams");
        } else if (STREAM.encodesLike(exchange.getRequestHeaders().getFirst("Braid-Columns")))
            status = save(new BatchParser(STREAM).binary(body), reply);
        else {
            status = 400;
            reply.put("error", "Braid-Columns doesn't match the columns of s: " + STREAM.describe());
        }
        // As a node marks its trio's verdict. Without that, the agent waits to hear the same from a node that is down.
        if (status == 409) exchange.getResponseHeaders().set("Braid-Batch-Format", "3");
        exchange.sendResponseHeaders(status, 0);
        exchange.getResponseBody().write(reply.toString().getBytes(UTF_8));
        exchange.close();
    }

    private int save(ParsedBatch parsed, ObjectNode reply) {
        Batch batch = parsed.batch();
        long now = System.currentTimeMillis();
        if (batch.until() > now + 10_000 || batch.from() < now - KEPT_MILLIS) {
            reply.put(
                    "error",
                    batch.until() > now ? "it ends ahead of the site's clock" : "it is older than the site keeps");
            return 422;
        }
        List<Batch> own = batches.stream()
                .filter(other -> other.source().equals(batch.source()))
                .toList();
        if (own.stream().noneMatch(other -> other.digest().equals(batch.digest()))) {
            if (own.stream().anyMatch(other -> other.from() < batch.until() && batch.from() < other.until())) {
                reply.put("error", "it overlaps")
                        .put(
                                "covered_until",
                                own.stream().mapToLong(Batch::until).max().orElseThrow());
                return 409;
            }
            batches.add(batch);
        }
        reply.put("saved", batch.rowCount()).put("open_from", 0);
        for (ParsedBatch.Rejection rejection : parsed.rejected())
            reply.withArray("rejected").addObject().put("row", rejection.row()).put("error", rejection.error());
        return withholdsReceipts && batch.rowCount() > 0 ? 503 : 200;
    }
}
