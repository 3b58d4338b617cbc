package dev.braid.client;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.braid.frame.Batch;
import dev.braid.frame.BatchParser;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.wire.Digest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** One node that notes what it is sent. */
final class MockSite implements AutoCloseable {
    static final Schema SCHEMA = Schema.parse("ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT");

    final List<Batch> saved = new CopyOnWriteArrayList<>();
    final List<Batch> refused = new CopyOnWriteArrayList<>();
    final List<String> requests = new CopyOnWriteArrayList<>();
    final List<String> echoes = new CopyOnWriteArrayList<>();
    volatile String mark = "";
    volatile Predicate<Batch> saves = _ -> true;
    volatile long openFrom;
    volatile long coveredUntil;
    volatile int refusalStatus = 503;

    /** The JSON with which it tells its site, or nothing while it can't. */
    volatile String site = "";

    volatile String error = "";

    /** Whether it saves only one of two batches that overlap, as a real site does. */
    volatile boolean refusesRivals;

    private final HttpServer server;

    MockSite() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::serve);
        server.createContext("/v1/streams/m/pending", exchange -> exchange.sendResponseHeaders(204, -1));
        server.createContext("/v1/streams/m/site", this::tellSite);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
    }

    String address() {
        return "127.0.0.1:" + server.getAddress().getPort();
    }

    StreamWriter writer(Path spool, StreamWriter.Listener listener) throws IOException {
        var sender = new BatchSender(Nodes.of("t", "http://" + address()), "ams", "m", SCHEMA);
        return new StreamWriter(sender, "probe", SCHEMA, spool, listener);
    }

    StreamWriter writer(Path spool) throws IOException {
        return writer(spool, (_, _) -> {});
    }

    synchronized void await(BooleanSupplier enough) throws InterruptedException {
        while (!enough.getAsBoolean()) wait();
    }

    /** As at a real site, a batch that is sent again after a slow answer counts once. */
    List<Batch> distinct() {
        var seen = new HashSet<Digest>();
        return saved.stream().filter(batch -> seen.add(batch.digest())).toList();
    }

    /** Each saved row's source and round trip. */
    List<String> rows() {
        var found = new ArrayList<String>();
        for (Batch batch : distinct())
            for (Batch part : batch.parts()) {
                var rows = new Rows(SCHEMA);
                part.appendTo(rows);
                for (int row = 0; row < rows.size(); row++)
                    found.add(part.source() + " " + rows.longs(2).get(row));
            }
        return found;
    }

    long coveredBy(String source) {
        return saved.stream()
                .filter(batch -> batch.source().equals(source))
                .mapToLong(Batch::until)
                .max()
                .orElse(0);
    }

    /** By each row's round trip. */
    Map<Long, Long> stamps() {
        var stamps = new HashMap<Long, Long>();
        for (Batch batch : saved) {
            var rows = new Rows(SCHEMA);
            batch.appendTo(rows);
            for (int row = 0; row < rows.size(); row++)
                stamps.put(rows.longs(2).get(row), rows.longs(0).get(row));
        }
        return stamps;
    }

    private static boolean areRivals(Batch one, Batch other) {
        return one.source().equals(other.source())
                && one.from() < other.until()
                && other.from() < one.until()
                && !one.digest().equals(other.digest());
    }

    private void tellSite(HttpExchange exchange) throws IOException {
        String answer = site;
        exchange.sendResponseHeaders(answer.isEmpty() ? 503 : 200, 0);
        exchange.getResponseBody().write(answer.getBytes(StandardCharsets.UTF_8));
        exchange.close();
    }

    private void serve(HttpExchange exchange) throws IOException {
        byte[] body = exchange.getRequestBody().readAllBytes();
        var parser = new BatchParser(SCHEMA);
        Batch batch = (body[0] == '{' ? parser.json(body, 0, body.length, -1) : parser.binary(body)).batch();
        boolean saving;
        int status = refusalStatus;
        long covered = coveredUntil;
        synchronized (this) {
            requests.add(String.valueOf(exchange.getRequestURI().getQuery()));
            echoes.add(String.valueOf(exchange.getRequestHeaders().getFirst("Braid-Mark")));
            boolean overlaps = refusesRivals && saved.stream().anyMatch(other -> areRivals(batch, other));
            saving = !overlaps && saves.test(batch);
            if (overlaps) {
                status = 409;
                covered = coveredBy(batch.source());
            }
            (saving ? saved : refused).add(batch);
            notifyAll();
        }
        exchange.getResponseHeaders().add("Braid-Batch-Format", "3");
        exchange.sendResponseHeaders(saving ? 200 : status, 0);
        exchange.getResponseBody()
                .write(("{\"saved\": " + batch.rowCount() + ", \"open_from\": " + openFrom + ", \"covered_until\": "
                                + covered + ", \"mark\": \"" + mark + "\", \"error\": \"" + error + "\"}")
                        .getBytes(StandardCharsets.UTF_8));
        exchange.close();
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
