package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.braid.frame.Batch;
import dev.braid.frame.BatchParser;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ClientTest {
    private static final Schema SCHEMA = Schema.parse("ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT");
    private static final String REFUSAL = "{\"error\": \"no\"}";

    private final List<HttpServer> servers = new ArrayList<>();
    private final SortedMap<Long, Batch> saved = new ConcurrentSkipListMap<>();

    private final List<Batch> arrivals = new CopyOnWriteArrayList<>();
    private final BlockingQueue<JsonNode> headsUps = new LinkedBlockingQueue<>();
    private volatile int headsUpStatus = 204;
    private final AtomicLong clockOffsetMillis = new AtomicLong();

    @TempDir
    Path spool;

    @AfterEach
    void stopServers() {
        servers.forEach(server -> server.stop(0));
    }

    private String node(HttpHandler handler) throws IOException {
        var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", handler);
        server.createContext("/v1/streams/m/pending", exchange -> {
            headsUps.add(Replies.JSON.readTree(exchange.getRequestBody()));
            exchange.sendResponseHeaders(headsUpStatus, -1);
            exchange.close();
        });
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
        servers.add(server);
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    private static void reply(HttpExchange exchange, int status, String body) throws IOException {
        exchange.sendResponseHeaders(status, 0);
        exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
        exchange.close();
    }

    private void save(HttpExchange exchange) throws IOException {
        byte[] body = exchange.getRequestBody().readAllBytes();
        var parser = new BatchParser(SCHEMA);
        Batch batch = (body[0] == '{' ? parser.json(body, 0, body.length, -1) : parser.binary(body)).batch();
        remember(batch);
        reply(exchange, 200, "{\"saved\": " + batch.rowCount() + ", \"late_windows\": []}");
    }

    private synchronized void remember(Batch batch) {
        if (batch.source().equals("probe")) saved.put(batch.from(), batch);
        arrivals.add(batch);
        notifyAll();
    }

    private synchronized void awaitSaved(BooleanSupplier enough) throws InterruptedException {
        while (!enough.getAsBoolean()) wait();
    }

    private static List<Long> stamps(Batch batch) {
        var rows = new Rows(SCHEMA);
        batch.appendTo(rows);
        return IntStream.range(0, rows.size()).mapToObj(rows.longs(0)::get).toList();
    }

    private static Batch empty(long from) {
        return Batch.of("probe", from, from + 1, false, new Rows(SCHEMA));
    }

    private StreamWriter writer(String... nodes) throws IOException {
        return writer(new Spool(spool, SCHEMA), nodes);
    }

    private StreamWriter writer(Spool opened, String... nodes) throws IOException {
        return new StreamWriter(
                new BatchSender(Nodes.of("t", nodes), "ams", "m", SCHEMA),
                "probe",
                SCHEMA,
                opened,
                (_, _) -> {},
                () -> Instant.now().plusMillis(clockOffsetMillis.get()));
    }

    private int savedRows() {
        return saved.values().stream().mapToInt(Batch::rowCount).sum();
    }

    @Test
    void aWriterCoversTimeWithoutGapsPastAFrozenAndABusyNode() throws Exception {
        try (var writer = writer(node(_ -> {}), node(exchange -> reply(exchange, 503, "{}")), node(this::save))) {
            writer.add("192.0.2.7", 18_250);
            assertThatThrownBy(() -> writer.add("nowhere", 1)).hasMessageContaining("target");
            awaitSaved(() -> savedRows() == 1);
            writer.add("2001:db8::1", null);
        }
        assertThat(savedRows()).isEqualTo(2);
        assertThat(saved.get(saved.lastKey()).last()).isTrue();
        for (Batch batch : saved.headMap(saved.lastKey()).values())
            assertThat(saved).containsKey(batch.until());
    }

    @Test
    void theNextRunSendsWhatAnExpiredTokenHeldUp() throws Exception {
        var expired = new AtomicBoolean();
        var first = writer(node(exchange -> {
            if (expired.get()) reply(exchange, 401, "{\"error\": \"the token has expired\"}");
            else save(exchange);
        }));
        synchronized (first) {
            expired.set(true);
            for (int i = 0; i < 5; i++) first.add("192.0.2.7", 1);
        }
        assertThatThrownBy(first::close).hasMessageContaining("401");
        assertThat(savedRows()).isZero();

        writer(node(this::save)).close();
        assertThat(savedRows()).isEqualTo(5);
    }

    @Test
    void aNewWritersRowsComeAfterTheWindowsThatClosedWhileItJoined() throws Exception {
        long openFrom = System.currentTimeMillis() + 1500;
        try (var writer = writer(node(exchange -> {
            remember(Batch.decode(exchange.getRequestBody().readAllBytes()));
            reply(exchange, 200, "{\"saved\": 0, \"open_from\": " + openFrom + "}");
        }))) {
            writer.add("192.0.2.7", 1);
        }
        assertThat(saved.values().stream().flatMap(batch -> stamps(batch).stream()))
                .singleElement()
                .matches(stamp -> stamp >= openFrom);
    }

    @Test
    void aWriterEndsTheRunThatWasKilledAndClaimsNothingOfTheGap() throws Exception {
        long killedAt = System.currentTimeMillis() - 60_000;
        try (var killed = new Spool(spool, SCHEMA)) {
            killed.add(List.of(empty(killedAt - 1)));
        }
        writer(node(this::save)).close();
        assertThat(saved.subMap(killedAt, killedAt + 59_000).values())
                .singleElement()
                .matches(batch -> batch.last() && batch.from() == killedAt && batch.until() == killedAt + 1);
    }

    @Test
    void afterAPowerLossItEndsThatRunWhereTheSiteSays() throws Exception {
        try (var site = new MockSite()) {
            long lostAt = site.coveredUntil = System.currentTimeMillis() - 60_000;
            site.saves = batch -> batch.from() >= lostAt;
            site.refusalStatus = 409;
            // On a busy machine, the answer may come too late.
            for (int run = 0; site.saved.stream().noneMatch(batch -> batch.last() && batch.from() == lostAt); run++) {
                assertThat(run).isLessThan(30);
                Files.write(
                        spool.resolve("lock"),
                        ByteBuffer.allocate(9).putLong(lostAt - 5000).array());
                site.writer(spool).close();
            }
        }
    }

    @Test
    void alsoIfASavedBatchIsBackInTheSpool() throws Exception {
        try (var site = new MockSite()) {
            long lostAt = site.coveredUntil = System.currentTimeMillis() - 60_000;
            site.saves = batch -> batch.from() >= lostAt || batch.from() == lostAt - 5000;
            site.refusalStatus = 409;
            // On a busy machine, the answer may come too late.
            for (int run = 0; site.saved.stream().noneMatch(batch -> batch.last() && batch.from() == lostAt); run++) {
                assertThat(run).as("the run's end").isLessThan(5);
                try (var lost = new Spool(spool.resolve("run-" + run), SCHEMA)) {
                    lost.add(List.of(empty(lostAt - 5000)));
                }
                site.writer(spool.resolve("run-" + run)).close();
            }
        }
    }

    @Test
    void aPowerLossThatLeavesFilesUnwrittenDoesNotStopTheNextRun() throws Exception {
        long lostAt = System.currentTimeMillis() - 60_000;
        try (var lost = new Spool(spool, SCHEMA)) {
            lost.add(List.of(empty(lostAt - 501)));
        }
        Files.write(spool.resolve("%016d-%016d.batch".formatted(lostAt - 500, lostAt - 250)), new byte[0]);
        Files.write(spool.resolve("%016d-%016d.relay".formatted(lostAt - 250, lostAt)), new byte[5000]);
        try (var writer = writer(node(this::save))) {
            writer.add("192.0.2.7", 1);
        }
        assertThat(savedRows()).isOne();
        assertThat(saved).containsKey(lostAt - 501);
    }

    @Test
    void aPowerLossThatLeavesTheLockFileOldStillEndsTheRunAfterItsSpooledBatches() throws Exception {
        long lostAt = System.currentTimeMillis() - 60_000;
        byte[] older;
        try (var lost = new Spool(spool, SCHEMA)) {
            lost.add(List.of(empty(lostAt - 251)));
            older = Files.readAllBytes(spool.resolve("lock"));
            lost.add(List.of(Batch.of("probe", lostAt - 250, lostAt, false, new Rows(SCHEMA))));
        }
        Files.write(spool.resolve("lock"), older);
        writer(node(this::save)).close();
        assertThat(arrivals)
                .filteredOn(batch -> batch.last() && batch.from() <= lostAt)
                .isNotEmpty()
                .allMatch(batch -> batch.from() == lostAt);
    }

    @Test
    void aSlowSyncOfTheSpoolHoldsUpNoBatch() throws Exception {
        var syncing = new CountDownLatch(1);
        var synced = new CompletableFuture<Boolean>();
        var onABusyDisk = new Spool(spool, SCHEMA) {
            @Override
            void sync() throws IOException {
                syncing.countDown();
                synced.join();
                super.sync();
            }
        };
        try (var writer = writer(onABusyDisk, node(this::save))) {
            try {
                syncing.await();
                writer.add("192.0.2.7", 1);
                awaitSaved(() -> savedRows() == 1);
            } finally {
                synced.complete(true);
            }
        }
    }

    @Test
    void aRowThatIsAddedJustAfterALongFreezeGetsThePresentTime() throws Exception {
        long woken = System.currentTimeMillis() + 600_000;
        try (var writer = writer(node(this::save))) {
            synchronized (writer) {
                clockOffsetMillis.set(600_000);
                writer.add("192.0.2.7", 1);
            }
        }
        assertThat(saved.values().stream().flatMap(batch -> stamps(batch).stream()))
                .singleElement()
                .matches(stamp -> stamp >= woken);
        for (Batch batch : saved.headMap(saved.lastKey()).values())
            assertThat(saved).containsKey(batch.until());
    }

    @Test
    void aPausedWriterCoversNoTime() throws Exception {
        long pausedAt;
        try (var writer = writer(node(this::save))) {
            writer.pause();
            pausedAt = System.currentTimeMillis();
            clockOffsetMillis.set(60_000);
            writer.resume();
            writer.add("192.0.2.7", 1);
        }
        assertThat(saved.values())
                .noneMatch(batch -> batch.from() < pausedAt + 59_000 && batch.until() > pausedAt + 10);
        assertThat(saved.get(saved.headMap(pausedAt + 10).lastKey()).last()).isTrue();
        assertThat(savedRows()).isEqualTo(1);
    }

    @Test
    void rowsOfOneKeyKeepTheirOrder() throws Exception {
        try (var writer = writer(node(this::save))) {
            for (int i = 0; i < 500; i++) writer.addRow(List.of("192.0.2.7", i), null, "key");
        }
        assertThat(saved.values().stream().flatMap(batch -> stamps(batch).stream()))
                .hasSize(500)
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void rowsThatAnEarlierReleaseBeganToRelayApartAreSavedBeforeTheirTimeIsCovered() throws Exception {
        try (var earlier = new Spool(spool, SCHEMA)) {
            var open = new OpenBatches("probe", SCHEMA);
            open.startAt(1000);
            for (int i = 0; i < 100; i++) open.add(1000, List.of("192.0.2.7", i), "p" + i, null, null);
            earlier.add(open.cut(1250, false));
            Path joined = earlier.backlog.take().cut().file;
            Files.move(joined, Path.of(joined.toString().replace(".relay", ".batches")));
        }
        writer(node(this::save)).close();
        List<Batch> relayed = arrivals.stream()
                .filter(batch -> !batch.source().equals("probe"))
                .toList();
        assertThat(relayed.stream().map(Batch::source).distinct()).hasSize(100);
        for (Batch batch : relayed) {
            Batch cover = saved.get(saved.headMap(batch.from() + 1).lastKey());
            assertThat(batch.last()).isTrue();
            // A hedged copy of a saved batch may come at any time.
            assertThat(arrivals.subList(0, arrivals.indexOf(cover)))
                    .anyMatch(copy -> copy.source().equals(batch.source()) && copy.from() == batch.from());
        }
    }

    @Test
    void aSenderDeclaresItsFailoverTimeAndMovesToTheTrioThatAReceiptNames() throws Exception {
        var declared = new CopyOnWriteArrayList<String>();
        HttpHandler member = exchange -> {
            if (exchange.getRequestMethod().equals("GET")) reply(exchange, 200, "{}");
            else save(exchange);
        };
        String receipt = "{\"saved\": 0, \"ingest\": [\"" + node(member) + "\", \"" + node(member) + "\"]}";
        HttpHandler forwarder = exchange -> {
            // After enough receipts the sender also tries to open a WebSocket.
            if (exchange.getRequestMethod().equals("POST"))
                declared.add(exchange.getRequestHeaders().getFirst("Braid-Failover-Ms"));
            reply(exchange, 200, receipt);
        };
        var sender = new BatchSender(Nodes.of("t", node(forwarder), node(forwarder)), "ams", "m", SCHEMA);
        for (int from = 0; saved.isEmpty(); from++) sender.send(empty(from), _ -> {});
        assertThat(declared).containsOnly("0");
    }

    private static Future<Receipt> sendAside(Nodes nodes, Batch batch, Consumer<IOException> trouble) {
        var sending = new FutureTask<>(() -> new BatchSender(nodes, "ams", "m", SCHEMA).send(batch, trouble));
        Thread.startVirtualThread(sending);
        return sending;
    }

    @Test
    void aBatchWithNoReceiptGetsAHeadsUpAndItsRefusalIsReported() throws Exception {
        var release = new CompletableFuture<Void>();
        HttpHandler slow = exchange -> {
            release.join();
            save(exchange);
        };
        var troubles = new LinkedBlockingQueue<IOException>();
        long from = System.currentTimeMillis();
        var sending = sendAside(Nodes.of("t", node(slow), node(slow), node(slow)), empty(from), troubles::add);
        JsonNode first = headsUps.take();
        assertThat(first.path("source").asText()).isEqualTo("probe");
        assertThat(first.path("until").asLong())
                .isBetween(from + 1, System.currentTimeMillis())
                .matches(until -> until % 1000 == 0);
        assertThat(first.path("failover_ms").asInt()).isBetween(500, 5000);
        headsUpStatus = 404;
        while (!troubles.take().getMessage().matches("a heads-up to .* was refused with 404.*")) {}
        release.complete(null);
        assertThat(sending.get().saved()).isZero();
    }

    /** The third node holds its request, or drops the connection, and has the batch saved when it is no longer ahead. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBatchThatIsAheadIsNotReportedAsRefusedWhileARequestMayYetSaveIt(boolean drops) throws Exception {
        var asked = new CountDownLatch(1);
        var refusedAgain = new CountDownLatch(6);
        HttpHandler refusing = exchange -> {
            boolean counts = asked.getCount() == 0;
            reply(exchange, counts ? 422 : 503, "{\"error\": \"the batch ends over 10 s ahead of the site's clock\"}");
            if (counts) refusedAgain.countDown();
        };
        HttpHandler third = exchange -> {
            asked.countDown();
            if (drops && refusedAgain.getCount() > 0) exchange.close();
            else {
                while (refusedAgain.getCount() > 0) LockSupport.parkNanos(1_000_000);
                save(exchange);
            }
        };
        var nodes = Nodes.of("t", node(refusing), node(refusing), node(third));
        assertThat(sendAside(nodes, empty(0), _ -> {}).get().saved()).isZero();
    }

    @Test
    void aNodeThatIsDownDoesNotHoldBackThatRefusal() throws Exception {
        HttpHandler refusing =
                exchange -> reply(exchange, 422, "{\"error\": \"the batch ends over 10 s ahead of the site's clock\"}");
        var nodes = Nodes.of("t", node(refusing), node(refusing), node(refusing));
        servers.getLast().stop(0);
        assertThatThrownBy(sendAside(nodes, empty(0), _ -> {})::get).hasCauseInstanceOf(RefusedException.class);
    }

    @Test
    void aSenderWaitsAsLongAsRetryAfterSays() throws Exception {
        var times = new CopyOnWriteArrayList<Long>();
        String node = node(exchange -> {
            times.add(System.nanoTime());
            exchange.getResponseHeaders().add("Retry-After", "1");
            if (times.size() == 1) reply(exchange, 429, "{}");
            else save(exchange);
        });
        new BatchSender(Nodes.of("t", node), "ams", "m", SCHEMA).send(empty(0), _ -> {});
        assertThat(Duration.ofNanos(times.get(1) - times.get(0))).isGreaterThanOrEqualTo(Duration.ofMillis(999));
    }

    @Test
    void aReaderKeepsEveryDigitOfADecimal() throws Exception {
        String rows = "[{\"sum\":1234567890123456.78,\"share\":50.00}]";
        String node = node(
                exchange -> reply(exchange, 200, "event: window\ndata: {\"window\": 5, \"rows\": " + rows + "}\n\n"));
        try (var reader = new WindowReader(Nodes.of("t", node), "q", 5)) {
            assertThat(reader.take().rows()).hasToString(rows);
        }
    }

    @Test
    void theNextRunSendsWhatAWrongAddressHeldUp() throws Exception {
        spoolEmptyBatches(1);
        var first = writer(node(exchange -> reply(exchange, 421, REFUSAL)));
        assertThatThrownBy(first::close).hasMessageContaining("421");
        writer(node(this::save)).close();
        assertThat(saved).containsKey(0L);
    }

    /** As from a node that has been replaced, has yet to load a new secret, or has yet to hear of a new stream or column, or has a wrong clock. */
    @ParameterizedTest
    @ValueSource(ints = {421, 401, 404, 400, 422})
    void aRefusalByOneNodeIsNotTheSites(int status) throws Exception {
        var refusals = new CountDownLatch(1);
        String refuser = node(exchange -> {
            reply(exchange, status, REFUSAL);
            refusals.countDown();
        });
        String slow = node(exchange -> {
            if (refusals.getCount() > 0) reply(exchange, 503, "{}");
            else save(exchange);
        });
        try (var writer = writer(refuser, slow)) {
            refusals.await();
            writer.add("192.0.2.7", 1);
        }
        assertThat(savedRows()).isEqualTo(1);
    }

    @Test
    void aRefusalThatEndsATryBlockComesOutAsItself() throws Exception {
        String node = node(exchange -> reply(exchange, 401, REFUSAL));
        assertThatThrownBy(() -> {
                    try (var writer = writer(node)) {
                        writer.add("192.0.2.7", 1);
                    }
                })
                .isInstanceOf(RefusedException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/braid", "/braid/"})
    void aProxysPathPrefixIsKept(String prefix) throws Exception {
        String proxy = node(exchange -> {
            if (exchange.getRequestURI().getPath().equals("/braid/v1/streams/m/batches")) save(exchange);
            else reply(exchange, 404, REFUSAL);
        });
        try (var writer = writer(proxy + prefix)) {
            writer.add("192.0.2.7", 1);
        }
        assertThat(savedRows()).isEqualTo(1);
    }

    @Test
    void aRefusalByEveryNodeIsFinal() throws Exception {
        HttpHandler expired = exchange -> reply(exchange, 401, REFUSAL);
        var sender = new BatchSender(Nodes.of("t", node(expired), node(expired), node(expired)), "ams", "m", SCHEMA);
        assertThatThrownBy(() -> sender.send(Batch.of("probe", 0, 1, false, new Rows(SCHEMA)), _ -> {}))
                .isInstanceOf(RefusedException.class);
    }

    @Test
    void aListenerThatThrowsIsReportedAndHoldsUpNoBatch() throws Exception {
        spoolEmptyBatches(12);
        var busy = new AtomicBoolean(true);
        String node = node(exchange -> {
            if (busy.getAndSet(false)) reply(exchange, 503, "{}");
            else save(exchange);
        });
        var broken = new StreamWriter.Listener() {
            @Override
            public void saved(Batch batch, Receipt receipt) {
                throw new IllegalStateException("a bug");
            }

            @Override
            public void delayed(IOException cause) {
                throw new IllegalStateException("a bug");
            }
        };
        var writer = new StreamWriter(
                new BatchSender(Nodes.of("t", node), "ams", "m", SCHEMA), "probe", SCHEMA, spool, broken);
        assertThatThrownBy(writer::close).hasRootCauseMessage("a bug");
        assertThat(saved.headMap(12L)).hasSize(12);
    }

    @Test
    void aProxysErrorPageIsNamedAndIsNotFinal() throws Exception {
        var tooLarge = new AtomicBoolean(true);
        String node = node(exchange -> {
            if (tooLarge.getAndSet(false)) reply(exchange, 413, "<html>Request Entity Too Large</html>");
            else save(exchange);
        });
        var troubles = new ArrayList<IOException>();
        new BatchSender(Nodes.of("t", node), "ams", "m", SCHEMA)
                .send(Batch.of("probe", 0, 1, false, new Rows(SCHEMA)), troubles::add);
        assertThat(troubles.getFirst()).hasMessageContaining("413");
    }

    @Test
    void aSpoolServesOneWriterOfAProcess() throws Exception {
        try (var _ = new Spool(spool, SCHEMA)) {
            assertThatThrownBy(() -> new Spool(spool.resolve("."), SCHEMA))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("another writer");
        }
        new Spool(spool, SCHEMA).close();
    }

    @Test
    void aBodyThatCameTooSlowlyIsSentAgain() throws Exception {
        var slow = new AtomicBoolean(true);
        try (var writer = writer(node(exchange -> {
            if (slow.getAndSet(false)) reply(exchange, 408, "{}");
            else save(exchange);
        }))) {
            writer.add("192.0.2.7", 1);
        }
        assertThat(savedRows()).isEqualTo(1);
    }

    @Test
    void batchesThatAreTooOldDoNotHoldUpTheOthers() throws Exception {
        spoolEmptyBatches(12);
        var writer = writer(node(exchange -> {
            Batch batch = Batch.decode(exchange.getRequestBody().readAllBytes());
            if (batch.from() >= 10) saved.put(batch.from(), batch);
            reply(exchange, batch.from() < 10 ? 422 : 200, batch.from() < 10 ? REFUSAL : "{\"saved\": 0}");
        }));
        assertThatThrownBy(writer::close).hasMessageContaining("422");
        assertThat(saved).containsKeys(10L, 11L);
    }

    @Test
    void emptyBatchesThatHaveExpiredAreDroppedButAClockThatIsAheadStopsTheWriter() throws Exception {
        spoolEmptyBatches(3);
        String node = node(exchange -> {
            Batch batch = Batch.decode(exchange.getRequestBody().readAllBytes());
            if (batch.from() < 10) reply(exchange, 422, "{\"error\": \"the batch is older than what the site keeps\"}");
            else {
                remember(batch);
                reply(exchange, 200, "{\"saved\": 0}");
            }
        });
        try (var writer = writer(node)) {
            writer.add("192.0.2.7", 1);
        }
        assertThat(savedRows()).isEqualTo(1);
        assertThat(spool).isDirectoryNotContaining("glob:**.refused");

        var ahead = writer(node(exchange -> reply(exchange, 422, "{\"error\": \"it ends ahead of the clock\"}")));
        assertThatThrownBy(ahead::close).hasMessageContaining("ahead");
    }

    @Test
    void theNextRunSendsWhatASiteWithoutTheNewestColumnHeldUp() throws Exception {
        spoolEmptyBatches(1);
        HttpHandler behind = exchange -> reply(
                exchange,
                400,
                "{\"error\": \"Braid-Columns doesn't match the columns of m: ts TIMESTAMP NOT NULL, target INET\"}");
        assertThatThrownBy(writer(node(behind), node(behind), node(behind))::close)
                .hasMessageContaining("columns");
        writer(node(this::save)).close();
        assertThat(saved).containsKey(0L);
    }

    @Test
    void twoNodesCondemnABatchWhileTheThirdIsDown() throws Exception {
        HttpHandler overlap = exchange -> reply(exchange, 409, REFUSAL);
        var sender = new BatchSender(Nodes.of("t", node(overlap), node(_ -> {}), node(overlap)), "ams", "m", SCHEMA);
        assertThatThrownBy(() -> sender.send(empty(0), _ -> {})).hasMessageContaining("409");
    }

    @ParameterizedTest
    @ValueSource(ints = {409, 422})
    void theTriosVerdictIsFinalWhileTheOnlyOtherAddressIsDown(int status) throws Exception {
        HttpHandler upgraded = exchange -> {
            exchange.getResponseHeaders().add("Braid-Batch-Format", "3");
            reply(exchange, status, REFUSAL);
        };
        var sender = new BatchSender(Nodes.of("t", node(upgraded), node(HttpExchange::close)), "ams", "m", SCHEMA);
        var tries = new AtomicLong();
        assertThatThrownBy(() -> sender.send(
                        empty(0), _ -> assertThat(tries.incrementAndGet()).isLessThan(5)))
                .isInstanceOf(RefusedException.class);
    }

    @Test
    void oneOfTwoNodesTellsTheColumnsWhileTheOtherIsDown() throws Exception {
        HttpHandler knowing = exchange -> reply(
                exchange, 400, "{\"error\": \"Braid-Columns doesn't match the columns of m: ts TIMESTAMP NOT NULL\"}");
        for (var nodes : List.of(
                Nodes.of("t", node(knowing), node(HttpExchange::close)),
                Nodes.of("t", node(HttpExchange::close), node(knowing))))
            assertThat(BatchSender.columnsOf(nodes, "ams", "m", "p", _ -> {})).isEqualTo("ts TIMESTAMP NOT NULL");
    }

    @Test
    void nodesOutsideTheTrioHaveNoSayOnABatch() throws Exception {
        HttpHandler overlap = exchange -> reply(exchange, 409, REFUSAL);
        HttpHandler outsider = exchange -> reply(exchange, 421, REFUSAL);
        var nodes = Nodes.of("t", node(overlap), node(overlap), node(outsider), node(outsider));
        assertThatThrownBy(() -> new BatchSender(nodes, "ams", "m", SCHEMA).send(empty(0), _ -> {}))
                .hasMessageContaining("409");
    }

    @Test
    void anAttemptThatThrowsIsReported() {
        var sender = new BatchSender(Nodes.of("t", "http://127.0.0.1:99999"), "ams", "m", SCHEMA);
        assertThatThrownBy(() -> sender.send(empty(0), cause -> {
                    throw new UncheckedIOException(cause);
                }))
                .hasMessageContaining("99999");
    }

    @Test
    void spooledBatchesNeverGoOutUnderOtherColumns() throws Exception {
        Schema other = Schema.parse("ts TIMESTAMP NOT NULL, target INET NOT NULL, loss DOUBLE");
        spoolEmptyBatches(1);
        assertThatThrownBy(() -> new Spool(spool, other)).hasMessageContaining(SCHEMA.describe());
        writer(node(this::save)).close();
        assertThat(saved).containsKey(0L);
        new Spool(spool, other).close();
    }

    @Test
    void spooledBatchesSurviveAnAddedColumn() throws Exception {
        spoolEmptyBatches(1);
        try (var grown = new Spool(spool, Schema.parse(SCHEMA.describe() + ", peer VARCHAR"))) {
            assertThat(SpoolFile.read(grown.backlog.take().cut().file))
                    .singleElement()
                    .matches(batch -> batch.from() == 0);
        }
    }

    @Test
    void aSpoolFromBeforeColumnsWereRecordedIsSent() throws Exception {
        spoolEmptyBatches(1);
        Files.delete(spool.resolve("columns"));
        writer(node(this::save)).close();
        assertThat(saved).containsKey(0L);
    }

    @Test
    void halfASurrogatePairIsRefusedRatherThanChanged() {
        var rows = new Rows(Schema.parse("name VARCHAR"));
        RowValues.append(rows, List.of("\uD83D\uDE00"));
        assertThatThrownBy(() -> RowValues.append(rows, List.of("a\uD83D"))).hasMessageContaining("surrogate");
        assertThat(rows.size()).isEqualTo(1);
    }

    private void spoolEmptyBatches(int count) throws IOException {
        try (var earlier = new Spool(spool, SCHEMA)) {
            for (int from = 0; from < count; from++) earlier.add(List.of(empty(from)));
        }
    }

    @Test
    void rowsStillLeaveAfterTheClockStepsBack() throws Exception {
        try (var writer = writer(node(this::save))) {
            clockOffsetMillis.set(-Duration.ofHours(1).toMillis());
            writer.add("192.0.2.7", 1);
            awaitSaved(() -> savedRows() > 0);
            assertThat(savedRows()).isEqualTo(1);
        }
    }

    @Test
    void aRunWithAnEarlierClockOverlapsNoBatchOfTheLast() throws Exception {
        String node = node(this::save);
        writer(node).close();
        long covered = saved.get(saved.lastKey()).until();
        saved.clear();
        clockOffsetMillis.set(covered - System.currentTimeMillis() - 5000);
        writer(node).close();
        assertThat(saved.firstKey()).isGreaterThanOrEqualTo(covered);
    }

    @Test
    void aClockThatJumpsYearsAheadCostsFewBatches() throws Exception {
        long yearsOn = System.currentTimeMillis() + Duration.ofDays(20_000).toMillis();
        try (var _ = writer(node(this::save))) {
            clockOffsetMillis.set(Duration.ofDays(20_000).toMillis());
            awaitSaved(() -> !saved.tailMap(yearsOn).isEmpty());
        }
        assertThat(saved.subMap(yearsOn - Duration.ofDays(19_999).toMillis(), yearsOn))
                .hasSizeLessThan(40);
    }

    @Test
    void aTokenOfTwoLinesIsRefusedWithoutBeingQuoted() {
        assertThatThrownBy(() -> Nodes.of("secret\nmore", "http://127.0.0.1:1"))
                .hasMessageContaining("one line")
                .hasMessageNotContaining("secret");
    }

    @ParameterizedTest
    @ValueSource(ints = {421, 401, 404})
    void oneNodesRefusalBehindAProxyEndsNeitherAWriterNorAReader(int status) throws Exception {
        var requests = new AtomicLong();
        Nodes proxy = Nodes.of("t", node(exchange -> {
            if (requests.getAndIncrement() % 3 != 2) reply(exchange, status, REFUSAL);
            else if (exchange.getRequestMethod().equals("POST")) save(exchange);
            else windows(100, 1).handle(exchange);
        }));
        new BatchSender(proxy, "ams", "m", SCHEMA).send(empty(0), _ -> {});
        assertThat(saved).hasSize(1);
        try (var reader = new WindowReader(proxy, "q", 100)) {
            assertThat(reader.take().window()).isEqualTo(100);
        }
    }

    @Test
    void aReaderLeavesNodesThatAnswerButStayStale() throws Exception {
        HttpHandler cutOff = exchange -> {
            exchange.sendResponseHeaders(200, 0);
            for (int status = 0; status < 4000; status++) {
                exchange.getResponseBody()
                        .write("event: status\ndata: {\"stale\": true}\n\n".getBytes(StandardCharsets.UTF_8));
                exchange.getResponseBody().flush();
                LockSupport.parkNanos(20_000_000);
            }
        };
        Nodes nodes = Nodes.of("t", node(cutOff), node(cutOff), node(cutOff), node(cutOff), node(windows(100, 1)));
        var requests = new AtomicLong();
        String proxy = node(exchange -> (requests.getAndIncrement() == 0 ? cutOff : windows(100, 1)).handle(exchange));
        try (var reader = new WindowReader(Nodes.of("t", proxy), "q", 100)) {
            assertThat(reader.take().window()).isEqualTo(100);
        }
        // Each reader begins at two neighbours, drawn at random.
        for (int readers = 0; readers < 8; readers++)
            try (var reader = new WindowReader(nodes, "q", 100)) {
                assertThat(reader.take().window()).isEqualTo(100);
            }
    }

    @Test
    void aReaderWithOneAddressComesToWaitForASlowFirstWindow() throws Exception {
        var requests = new AtomicLong();
        String slow = node(exchange -> {
            boolean seldom = requests.incrementAndGet() < 4;
            String window = "event: window\ndata: {\"window\": 100, \"rows\": []}\n\n";
            reply(exchange, seldom ? 200 : 404, "event: status\ndata: {\"stale\": true}\n\n".repeat(60) + window);
        });
        try (var reader = new WindowReader(Nodes.of("t", slow), "q", 100)) {
            assertThat(reader.take().window()).isEqualTo(100);
        }
    }

    @Test
    void anEventThatIsCutShortIsNoWindow() throws Exception {
        var cut = new AtomicBoolean(true);
        String node = node(exchange -> {
            if (cut.getAndSet(false)) reply(exchange, 200, "event: window\nid: 100\ndata: ");
            else windows(100, 1).handle(exchange);
        });
        try (var reader = new WindowReader(Nodes.of("t", node), "q", WindowReader.NEWEST)) {
            assertThat(reader.take().window()).isEqualTo(100);
        }
    }

    private static HttpHandler windows(long newest, int beforeClosing) {
        return exchange -> {
            String query = exchange.getRequestURI().getQuery();
            long from = query == null ? newest : Long.parseLong(query.substring("from=".length()));
            reply(
                    exchange,
                    200,
                    LongStream.range(from, from + beforeClosing)
                            .mapToObj(w -> "event: status\ndata: {}\n\nevent: window\nid: " + w
                                    + "\ndata: {\"window\": " + w + ", \"rows\": []}\n\n")
                            .collect(Collectors.joining()));
        };
    }

    @Test
    void aReaderGivesEachWindowOnceFromNodesThatKeepDying() throws Exception {
        try (var reader = new WindowReader(
                Nodes.of("t", node(windows(100, 3)), node(windows(110, 7))), "q", WindowReader.NEWEST)) {
            long first = reader.take().window();
            for (int i = 1; i < 30; i++) assertThat(reader.take().window()).isEqualTo(first + i);
        }
    }

    @Test
    void aWindowThatNoNodeKeepsIsAnErrorNotAGap() throws Exception {
        HttpHandler gone = exchange -> reply(exchange, 410, "{\"error\": \"no longer kept\"}");
        try (var reader = new WindowReader(Nodes.of("t", node(gone), node(gone), node(gone)), "q", 5)) {
            assertThatThrownBy(reader::take).hasMessageContaining("no longer kept");
        }
    }

    @Test
    void aReaderThatReachesNoNodeIsStaleAndKnowsWhy() throws Exception {
        String broken = node(exchange -> reply(exchange, 502, "Bad Gateway"));
        try (var reader = new WindowReader(Nodes.of("t", broken), "q", WindowReader.NEWEST)) {
            while (!reader.stale() || reader.trouble() == null)
                assertThat(reader.poll(Duration.ofMillis(100))).isNull();
            assertThat(reader.trouble()).isNotNull();
        }
    }

    @Test
    void aListenersErrorIsReportedAndStrandsNoBatch() throws Exception {
        try (var site = new MockSite()) {
            var writer = site.writer(spool, (_, _) -> {
                throw new AssertionError("a bug");
            });
            assertThatThrownBy(writer::close).hasRootCauseMessage("a bug");
        }
        assertThat(spool).isDirectoryNotContaining("glob:**.batch");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriterThatVouchesForAFeedCoversNoFreeze(boolean aRowComesFirst) throws Exception {
        long frozenAt;
        try (var writer = writer(node(this::save))) {
            writer.coverNoFreezes();
            synchronized (writer) {
                frozenAt = System.currentTimeMillis();
                clockOffsetMillis.set(25_000);
                if (aRowComesFirst) writer.add("192.0.2.7", 1);
            }
            awaitSaved(() -> saved.get(saved.lastKey()).until() > frozenAt + 25_000);
        }
        assertThat(saved.values())
                .noneMatch(batch -> batch.from() < frozenAt + 24_000 && batch.until() > frozenAt + 1000);
        assertThat(savedRows()).isEqualTo(aRowComesFirst ? 1 : 0);
    }

    @Test
    void aSpoolThatHasFilledItsDiskIsSent() throws Exception {
        spoolEmptyBatches(12);
        Path oldest = Spool.unsentIn(spool).getFirst();
        var full = new Spool(spool, SCHEMA) {
            @Override
            boolean hasRoom() {
                return Files.notExists(oldest);
            }

            @Override
            void add(List<Batch> batches) throws IOException {
                if (!hasRoom()) throw new IOException("No space left on device");
                super.add(batches);
            }
        };
        try (var writer = writer(full, node(this::save))) {
            writer.add("192.0.2.7", 1);
        }
        assertThat(saved.headMap(12L)).hasSize(12);
        assertThat(savedRows()).isOne();
    }

    @Test
    void noRowLeavesUnlessItsRecordIsFlushed() throws Exception {
        var writer = writer(node(this::save));
        synchronized (writer) {
            writer.add("192.0.2.7", 1);
            writer.flushBeforeEachBatch(() -> {
                throw new IOException("not synced");
            });
        }
        assertThatThrownBy(writer::close).hasMessage("not synced");
        writer(node(this::save)).close();
        assertThat(savedRows()).isZero();
    }
}
