package dev.braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.wire.WireWriter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Draws batches, scripts and readers at and around the manual's limits, against a real trio with heaps of 384 MiB. Each must get
 * its answer, what was saved must come back, and no node may die. {@code -Dseed=N} draws others.
 */
@Timeout(600)
class LimitsTest {
    private static final int MIB = 1 << 20;
    private static final int WIDE_COLUMNS = 63;
    private static final String SQL = """
            CREATE STREAM narrow (ts TIMESTAMP NOT NULL, n BIGINT);
            CREATE STREAM columnar (ts TIMESTAMP NOT NULL);
            CREATE STREAM texts (ts TIMESTAMP NOT NULL, line VARCHAR);
            CREATE STREAM wide (ts TIMESTAMP NOT NULL, %s);
            CREATE QUERY lines AS SELECT line FROM texts;
            """.formatted(list(WIDE_COLUMNS, i -> "c" + i + " DOUBLE", ", "));

    private record Request(String path, String body, Map<String, String> headers) {}

    /** Sizes up to {@code most} are taken, and those from {@code refusedFrom} on are refused. Between the two, either is right. */
    private record Limit(String name, int most, int refusedFrom, int refusal, IntFunction<Request> request) {
        Limit(String name, int most, int refusal, IntFunction<Request> request) {
            this(name, most, most + 1, refusal, request);
        }
    }

    private final Random random = new Random(Long.getLong("seed", 1));
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    /** The stream of each source whose batch was saved. */
    private final Map<String, String> saved = new ConcurrentHashMap<>();

    private RealCluster cluster;
    private String token;
    private long firstWindow;
    private long lastWindow;

    @Test
    void everyRequestIsAnsweredAndEveryNodeLives(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        try (var started = new RealCluster(directory, "");
                http) {
            cluster = started;
            cluster.heapMebibytes = 384;
            Path file = directory.resolve("cluster.yaml");
            Files.writeString(directory.resolve("limits.sql"), SQL);
            Files.writeString(
                    file,
                    Files.readString(file)
                            .replaceFirst("sql: .*", "sql: [limits.sql]")
                            .replace("measurements, route_changes", "narrow, columnar, texts, wide"));
            token = cluster.token("admin");
            cluster.startAll();
            firstWindow = System.currentTimeMillis() / 1000;

            var idlers = new ArrayList<Socket>();
            for (int i = 0; i < 30; i++) idlers.add(neverRead("/v1/queries/lines/windows", 1));
            probe(Stream.of(batchLimits(), scriptLimits()).flatMap(List::stream).toList());
            lastWindow = System.currentTimeMillis() / 1000;

            for (int i = 0; i < 17 * RealCluster.NODES; i++)
                idlers.add(neverRead(export(random.nextBoolean() ? "wide" : "texts"), 1));
            for (int requests : List.of(127, 128, 129, 300)) idlers.add(neverRead("/metrics", requests));
            probe(List.of(batchLimits().getFirst()));
            for (Socket idler : idlers) idler.close();

            lastWindow = System.currentTimeMillis() / 1000;
            for (String stream : List.of("narrow", "texts", "wide")) assertExported(stream);
            cluster.assertAlive();
        }
    }

    private static List<Limit> batchLimits() {
        long now = System.currentTimeMillis();
        return List.of(
                new Limit("body", 16 * MIB, 413, bytes -> {
                    String rows = list(
                            (bytes - 200) / 60_040,
                            i -> "{\"ts\":" + System.currentTimeMillis() / 1000 * 1000 + ",\"line\":\"" + (100_000 + i)
                                    + "x".repeat(59_994) + "\"}",
                            ",");
                    Request request = oneOff("texts", "body-" + bytes, rows);
                    return new Request(request.path, padded(request.body, bytes), request.headers);
                }),
                new Limit("rows", 1_000_000, 400, rows -> oneOff("narrow", "rows-" + rows, list(rows, _ -> "{}", ","))),
                new Limit("binary rows", 1_000_000, 400, rows -> binary("rows-" + rows, 0, rows)),
                new Limit("relayed sources", 50_000, 400, others -> binary("relay-" + others, others, 1)),
                new Limit(
                        "values",
                        5_000_000 / (WIDE_COLUMNS + 1),
                        400,
                        rows -> oneOff("wide", "values-" + rows, list(rows, _ -> "{}", ","))),
                new Limit(
                        "stored",
                        30 * MIB / 530,
                        30 * MIB / 500,
                        413,
                        rows -> oneOff(
                                "wide",
                                "stored-" + rows,
                                list(
                                        rows,
                                        i -> "{\"ts\":" + now + ",\"c" + i % WIDE_COLUMNS + "\":"
                                                + (i % 2 == 0 ? "-1e300" : "1.5") + "}",
                                        ","))),
                new Limit(
                        "text",
                        65_535,
                        200,
                        length -> oneOff(
                                "texts",
                                "text-" + length,
                                "{\"line\":\"\"},{\"line\":\"" + "\\u0001".repeat(length) + "\"}")),
                new Limit(
                        "rejected",
                        10_000,
                        200,
                        rows -> oneOff("narrow", "rejected-" + rows, "{}," + list(rows, _ -> "{\"n\":\"x\"}", ","))),
                new Limit(
                        "address",
                        4000,
                        4097,
                        431,
                        bytes -> new Request("/v1/status?" + "&".repeat(bytes), "", Map.of())),
                new Limit(
                        "headers",
                        7500,
                        8193,
                        431,
                        bytes -> new Request("/v1/streams", "", Map.of("X-Padding", "x".repeat(bytes)))));
    }

    private static List<Limit> scriptLimits() {
        return List.of(
                new Limit("script", MIB, 413, bytes -> explain(padded(query("n"), bytes))),
                new Limit("control body", MIB, 4 * MIB + 1, 413, bytes -> explain(padded(query("n"), bytes))),
                new Limit(
                        "statements",
                        200,
                        400,
                        count -> explain(list(count - 1, i -> "CREATE VIEW v" + i + " AS SELECT n FROM narrow;", "")
                                + query("n"))),
                new Limit(
                        "limit",
                        10_000,
                        400,
                        rows -> explain(query("n").replace(";", " ORDER BY n LIMIT " + rows + ";"))),
                new Limit(
                        "columns", 128, 400, count -> explain(query(list(count, i -> "n + " + i + " AS c" + i, ", ")))),
                new Limit(
                        "stream columns",
                        64,
                        400,
                        count -> explain("CREATE STREAM s (ts TIMESTAMP NOT NULL, "
                                + list(count - 1, i -> "c" + i + " BIGINT", ", ") + ");" + query("n"))),
                new Limit(
                        "parentheses",
                        32,
                        400,
                        depth -> explain(query("(".repeat(depth) + "n" + ")".repeat(depth) + " AS x"))),
                new Limit("levels", 90, 101, 400, depth -> explain(query(list(depth, _ -> "n", " + ") + " AS x"))),
                new Limit(
                        "words",
                        2400,
                        2501,
                        400,
                        count -> explain(query("n IN (" + list(count, String::valueOf, ", ") + ") AS x"))),
                new Limit(
                        "subqueries",
                        10,
                        100,
                        400,
                        count -> explain(
                                query(list(count, i -> "(SELECT MAX(n + " + i + ") FROM narrow) AS c" + i, ", ")))));
    }

    /** Each limit at both edges and at a drawn size, a few at a time, in a drawn order and at drawn nodes. */
    private void probe(List<Limit> limits) throws Exception {
        var probes = new ArrayList<Callable<Void>>();
        for (Limit limit : limits)
            for (int size :
                    new int[] {limit.most, limit.refusedFrom, random.nextInt(limit.most / 2, limit.refusedFrom * 5 / 4)
                    }) {
                int node = random.nextInt(RealCluster.NODES);
                probes.add(() -> {
                    check(limit, size, node);
                    return null;
                });
            }
        Collections.shuffle(probes, random);
        try (var senders = Executors.newFixedThreadPool(3)) {
            for (Future<Void> outcome : senders.invokeAll(probes)) outcome.get();
        }
    }

    private void check(Limit limit, int size, int node) throws IOException, InterruptedException {
        Request request = limit.request.apply(size);
        HttpResponse<String> reply = ask(node, request, HttpResponse.BodyHandlers.ofString());
        String said = reply.body().substring(0, Math.min(300, reply.body().length()));
        var status = assertThat(reply.statusCode()).as("%s of %d: %s", limit.name, size, said);
        if (size <= limit.most) status.isEqualTo(200);
        else if (size >= limit.refusedFrom) status.isEqualTo(limit.refusal);
        else status.isIn(200, limit.refusal);
        if (reply.statusCode() == 200 && request.path.endsWith("/batches") && request.body.startsWith("{"))
            saved.put(request.body.split("\"", 5)[3], request.path.split("/")[3]);
    }

    private void assertExported(String stream) throws IOException, InterruptedException {
        var request = new Request(export(stream), "", Map.of());
        HttpResponse<Stream<String>> reply =
                ask(random.nextInt(RealCluster.NODES), request, HttpResponse.BodyHandlers.ofLines());
        assertThat(reply.statusCode()).isEqualTo(200);
        assertThat(reply.body().map(line -> line.split("\"", 5)[3]).distinct())
                .containsExactlyInAnyOrderElementsOf(saved.keySet().stream()
                        .filter(source -> saved.get(source).equals(stream))
                        .toList());
    }

    /** A busy node may ask for patience, but not for ever. */
    private <T> HttpResponse<T> ask(int node, Request request, HttpResponse.BodyHandler<T> handler)
            throws IOException, InterruptedException {
        HttpRequest.Builder builder = HttpRequest.newBuilder(
                        URI.create("http://" + cluster.address(node) + request.path))
                .timeout(Duration.ofMinutes(2))
                .header("Authorization", "Bearer " + token);
        request.headers.forEach(builder::header);
        if (!request.body.isEmpty())
            builder.POST(HttpRequest.BodyPublishers.ofString(request.body, StandardCharsets.ISO_8859_1));
        for (int tries = 1; ; tries++) {
            cluster.assertAlive();
            HttpResponse<T> reply = http.send(builder.build(), handler);
            if ((reply.statusCode() != 429 && reply.statusCode() != 503) || tries == 200) return reply;
            Thread.sleep(500);
        }
    }

    private Socket neverRead(String path, int requests) throws IOException {
        URI node = URI.create(cluster.url(random.nextInt(RealCluster.NODES)));
        var socket = new Socket();
        socket.setReceiveBufferSize(4096);
        socket.connect(new InetSocketAddress(node.getHost(), node.getPort()));
        String request = "GET " + path + " HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer " + token + "\r\n\r\n";
        socket.getOutputStream().write(request.repeat(requests).getBytes(StandardCharsets.US_ASCII));
        return socket;
    }

    private String export(String stream) {
        return "/v1/streams/" + stream + "/batches?from=" + firstWindow + "&to=" + lastWindow;
    }

    private static Request oneOff(String stream, String source, String rows) {
        String body = "{\"source\":\"" + source + "\",\"rows\":[" + rows + "]}";
        return new Request(
                "/v1/streams/" + stream + "/batches",
                body,
                rows.startsWith("{\"ts") ? Map.of("Idempotency-Key", source) : Map.of());
    }

    /** A source's only batch, written from the manual. With other sources, of one row each, it is a relay's. */
    private static Request binary(String source, int others, int rows) {
        long from = System.currentTimeMillis() - 1;
        var out = new WireWriter().u8(others == 0 ? 1 : 3).text(source);
        out.varint(from).varint(1).u8(1).varint(others + rows);
        if (others > 0) out.varint(others);
        for (int i = 0; i <= others; i++) {
            int count = i < others ? 1 : rows;
            byte[] column = new WireWriter()
                    .u8(0)
                    .varint(2 * from)
                    .u8(1)
                    .raw(new byte[count])
                    .toBytes();
            if (others > 0)
                out.text(i < others ? "other-" + i : source).varint(count).varint(column.length);
            out.raw(column);
        }
        return new Request(
                "/v1/streams/columnar/batches",
                new String(out.toBytes(), StandardCharsets.ISO_8859_1),
                Map.of("Content-Type", "application/vnd.braid.batch"));
    }

    private static Request explain(String script) {
        return new Request("/v1/explain", script, Map.of());
    }

    private static String query(String columns) {
        return "CREATE QUERY q AS SELECT " + columns + " FROM narrow;";
    }

    private static String padded(String text, int length) {
        return text + " ".repeat(length - text.length());
    }

    private static String list(int count, IntFunction<String> item, String separator) {
        return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(separator));
    }
}
