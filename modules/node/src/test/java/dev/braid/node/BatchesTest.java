package dev.braid.node;

import static dev.braid.node.TestNode.BATCHES;
import static dev.braid.node.TestNode.INGEST;
import static dev.braid.node.TestNode.READ;
import static dev.braid.node.TestNode.batch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.frame.Batch;
import dev.braid.frame.Schema;
import dev.braid.ingest.ExportOutcome;
import dev.braid.ingest.SaveOutcome;
import java.io.IOException;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchesTest {
    private static final String EXPORT = BATCHES + "?from=1&to=1";

    private TestNode node;

    @BeforeEach
    void start(@TempDir Path directory) throws IOException {
        node = new TestNode(directory);
    }

    @AfterEach
    void stop() throws IOException {
        node.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 25, 5_000, 600_000})
    void aBatchOfAnySizeGetsItsReceipt(int rows) throws IOException {
        assertThat(post(batch(rows)).body())
                .isEqualTo("{\"saved\":" + rows + ",\"late_windows\":[7],\"open_from\":8000}");
        assertThat(node.member.saved).singleElement().returns(rows, Batch::rowCount);
        assertThat(node.metric("braid_http_body_bytes")).isZero();
    }

    @Test
    void aBadRowIsListedAndTheOthersAreSaved() throws IOException {
        var receipt = post(batch(3).replaceFirst("\\},\\{\"ts\":1500", "},{\"ts\":99"))
                .json();
        assertThat(receipt.get("saved").asInt()).isEqualTo(2);
        assertThat(receipt.at("/rejected/0/row").asInt()).isEqualTo(1);
    }

    @Test
    void plainCurlCanSendAOneOffRow() throws IOException {
        var reply = post(
                "{\"source\":\"me\",\"rows\":[{\"rtt_us\":1}]}", "Content-Type: application/x-www-form-urlencoded");
        assertThat(reply.json().get("saved").asInt()).isEqualTo(1);
    }

    @Test
    void theBinaryFormIsTheSameBatchAndIsValidated() throws IOException {
        post(batch(10));
        String bytes = new String(node.member.saved.getFirst().bytes(), StandardCharsets.ISO_8859_1);
        String type = "Content-Type: application/vnd.braid.batch";
        assertThat(post(
                                bytes,
                                type,
                                "Braid-Columns: "
                                        + ScriptedMember.PINGS.schema().describe())
                        .status())
                .isEqualTo(200);
        assertThat(post(bytes, type, "Braid-Columns: ts TIMESTAMP, rtt DOUBLE").body())
                .contains("error", "rtt_us");
        assertThat(node.member.saved.getLast().digest())
                .isEqualTo(node.member.saved.getFirst().digest());
        for (int length = 0; length < bytes.length(); length++)
            assertThat(post(bytes.substring(0, length), type).status()).isEqualTo(400);
        assertThat(node.member.saved).hasSize(2);
    }

    @Test
    void declaredColumnsAreReadAsUtf8AndAMismatchNamesTheRightOnes() throws IOException {
        post(batch(10));
        String bytes = new String(node.member.saved.getFirst().bytes(), StandardCharsets.ISO_8859_1);
        String type = "Content-Type: application/vnd.braid.batch";
        String columns = "ts TIMESTAMP NOT NULL, задержка BIGINT";
        node.member.redefinePings(Schema.parse(columns));
        String onTheWire = new String(columns.getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1);
        assertThat(post(bytes, type, "Braid-Columns: " + onTheWire).status()).isEqualTo(200);
        assertThat(post(bytes, type, "Braid-Columns: ? TIMESTAMP")
                        .json()
                        .get("error")
                        .asText())
                .startsWith("Braid-Columns doesn't match the columns of pings: ts TIMESTAMP NOT NULL, ");
    }

    /** Flipping the low bits of a text by the product of two CRCs' polynomials changes neither. */
    @Test
    void aBodyIsTakenForAnEarlierOneOnlyIfItIsTheSame() throws IOException {
        char[] twin = "b".repeat(65).toCharArray();
        for (int i = 0; i <= 32; i++)
            for (int j = 0; j <= 32; j++) twin[64 - i - j] ^= (char) (0x104C11DB7L >> i & 0x11EDC6F41L >> j & 1);
        List<String> sources = List.of("b".repeat(65), new String(twin), new String(twin));
        for (String source : sources) post(batch(500).replaceFirst("\"source\":\"[^\"]*", "\"source\":\"" + source));
        assertThat(node.member.saved).map(Batch::source).isEqualTo(sources);
        assertThat(node.metric("braid_http_repeated_bodies_total")).isEqualTo(1);
    }

    @Test
    void aDeclaredFailoverTimeReachesIngestAndABadOneIsRefused() throws IOException {
        assertThat(post(batch(1), "Braid-Failover-Ms: 750").status()).isEqualTo(200);
        assertThat(node.member.failoverMillis).isEqualTo(750);
        assertThat(post(batch(1)).status()).isEqualTo(200);
        assertThat(node.member.failoverMillis).isZero();
        for (String bad : new String[] {"5001", "-1", "0.5", "soon"})
            assertThat(post(batch(1), "Braid-Failover-Ms: " + bad).body()).contains("error", "0 to 5000");
        assertThat(node.member.saved).hasSize(2);
    }

    @Test
    void soDoesADeclaredSpan() throws Exception {
        assertThat(post(batch(1)).status()).isEqualTo(200);
        assertThat(node.member.spanMillis).isEqualTo(1000);
        assertThat(post(batch(1), "Braid-Span-Ms: 250").status()).isEqualTo(200);
        assertThat(node.member.spanMillis).isEqualTo(250);
        for (String bad : List.of("0", "1001", "soon"))
            assertThat(post(batch(1), "Braid-Span-Ms: " + bad).body()).contains("Braid-Span-Ms", "1 to 1000");
    }

    @Test
    void eachOutcomeHasItsStatusAndDetail() throws IOException {
        node.member.saveOutcome = new SaveOutcome.Overlaps(1750);
        assertThat(post(batch(1)))
                .returns(409, Wire.Reply::status)
                .matches(it -> it.body().endsWith("\"covered_until\":1750}"));
        node.member.saveOutcome = new SaveOutcome.OutOfTime("too \"old\"", 5);
        assertThat(post(batch(1)))
                .returns(422, Wire.Reply::status)
                .returns("{\"error\":\"too \\\"old\\\"\",\"server_time\":5}", Wire.Reply::body);
        node.member.saveOutcome = new SaveOutcome.Overloaded("busy");
        assertThat(post(batch(1)))
                .returns(429, Wire.Reply::status)
                .matches(it -> it.headers().containsKey("retry-after"));
        node.member.saveOutcome = new SaveOutcome.Unavailable("alone");
        assertThat(post(batch(1)).status()).isEqualTo(503);
    }

    @Test
    void aBatchThatHasWaitedInVainForTheTrioToStartIsToldSo() throws IOException {
        node.member.isStartingTogether = true;
        assertThat(post(batch(1)))
                .returns(429, Wire.Reply::status)
                .matches(it -> it.body().contains("its trio takes no batches yet"));
    }

    @Test
    void aBatchMayNameAnotherSiteThatThisNodeServes() throws IOException {
        assertThat(post(batch(1).replace("{\"source", "{\"site\":\"rtm\",\"source"))
                        .status())
                .isEqualTo(200);
        assertThat(node.call("POST", BATCHES + "?site=syd", INGEST, batch(1)).body())
                .contains("syd-1");
        assertThat(node.call("POST", BATCHES + "?site=moon", INGEST, batch(1)).status())
                .isEqualTo(404);
        assertThat(node.member.savedAtSites).containsExactly("rtm");
    }

    @Test
    void aNodeThatIsCutOffDoesNotDenyThatAStreamOrSiteExists() throws IOException {
        node.member.reachesMembers = false;
        for (String path : List.of("/v1/streams/new/batches", BATCHES + "?site=moon"))
            assertThat(node.call("POST", path, INGEST, batch(1)).status()).isEqualTo(503);
        assertThat(post(batch(1)).status()).isEqualTo(200);
    }

    @Test
    void aStartingNodeDoesNotDenyThatAStreamExists() throws IOException {
        assertThat(node.call("POST", "/v1/streams/new/batches", INGEST, batch(1))
                        .status())
                .isEqualTo(404);
        assertThat(node.call("GET", "/ready", null, "").status()).isEqualTo(200);
        node.member.ready = false;
        assertThat(node.call("POST", "/v1/streams/new/batches", INGEST, batch(1))
                        .status())
                .isEqualTo(503);
        assertThat(node.call("GET", "/ready", null, "").status()).isEqualTo(503);
    }

    @Test
    void anExportHasALineForEachBatchAndKeepsTheConnection() throws IOException {
        post(batch(2));
        node.member.exportOutcome = pages(3, new AtomicInteger(), null);
        try (Wire wire = node.connect()) {
            assertThat(wire.request("GET", EXPORT, READ, "").reply().body())
                    .isEqualTo(
                            batch(2).replace("]}", "],\"late_windows\":[1]}\n").repeat(3));
            node.member.exportOutcome = new ExportOutcome.NotYet("merging");
            assertThat(wire.request("GET", EXPORT, READ, "").reply().status()).isEqualTo(503);
            assertThat(wire.request("GET", BATCHES + "?from=1799145600000&to=1", READ, "")
                            .reply()
                            .status())
                    .isEqualTo(400);
        }
    }

    @Test
    void anExportIsReadOnlyAsFastAsTheClientTakesItAndHoldsUpNoOther() throws Exception {
        post(batch(10_000));
        var asked = new AtomicInteger();
        node.member.exportOutcome = pages(100, asked, null);
        try (Wire wire = node.connect().request("GET", EXPORT, READ, "")) {
            TestNode.await("the first page", () -> asked.get() > 0);
            // An export that nothing held back would end before a later one of twice its length.
            node.member.exportOutcome = pages(200, new AtomicInteger(), null);
            try (Wire later = node.connect().request("GET", EXPORT, READ, "")) {
                assertThat(later.reply().body().lines()).hasSize(200);
            }
            assertThat(asked.get()).isLessThan(30);
            assertThat(wire.reply().body().lines()).hasSize(100);
        }
    }

    /** Each row gives one column, so the batch takes 325 bytes a row, and its line 2,800. */
    private Wire.Reply postSparse(int rows) throws IOException {
        var body = new StringJoiner(",", "{\"source\":\"p\",\"from\":1000,\"until\":2000,\"rows\":[", "]}");
        for (int row = 0; row < rows; row++)
            body.add("{\"ts\":1500,\""
                    + ScriptedMember.WIDE.schema().field(1 + row % 40).name() + "\":1.5}");
        return node.call("POST", "/v1/streams/wide/batches", TestNode.INGEST, body.toString());
    }

    @Test
    void aSmallBodyThatIsTooLargeToStoreIsRefusedBeforeIngestSeesIt() throws IOException {
        Wire.Reply refused = postSparse(97_000);
        assertThat(refused.status()).isEqualTo(413);
        assertThat(refused.body()).contains("30 MiB");
        assertThat(node.member.saved).isEmpty();
        assertThat(postSparse(96_000).status()).isEqualTo(200);
    }

    @Test
    void exportsOfTheWidestBatchTakeTurnsAndComeInPieces() throws Exception {
        postSparse(96_000);
        var readers = new ArrayList<Wire>();
        var asked = new AtomicInteger();
        node.member.exportOutcome = pages(1000, asked, null);
        for (int i = 0; i < 16; i++) {
            readers.add(node.connect().request("GET", EXPORT.replace("pings", "wide"), READ, ""));
            if (i == 0) assertThat(readers.getFirst().replyHead().status()).isEqualTo(200);
        }
        TestNode.await("sixteen exports", () -> node.member.exportsOpened.get() == 16);
        node.onLoop(() -> {});
        assertThat(asked.get()).isLessThan(5);
        for (Wire reader : readers) reader.close();

        TestNode.await("a free place", () -> postSparse(2_000).status() == 200 && exportsLastBatch());
    }

    @Test
    void aSlowReaderOfAHugeBatchHoldsUpNoOrdinaryExport() throws Exception {
        postSparse(30_000);
        node.member.exportOutcome = pages(1, new AtomicInteger(), null);
        try (Wire slow = node.connect().request("GET", EXPORT.replace("pings", "wide"), READ, "")) {
            assertThat(slow.replyHead().status()).isEqualTo(200);
            postSparse(2_000);
            assertThat(exportsLastBatch()).isTrue();
            assertThat(node.metric("braid_http_connections"))
                    .as("the slow one has not been reset")
                    .isGreaterThan(1);
        }
    }

    @Test
    void exportsThatWaitForOneSitesTrioHoldUpNoneOfAnotherSite() throws Exception {
        post(batch(2));
        var asked = new AtomicInteger();
        node.member.exportOutcome = (ExportOutcome.Pages) (_, _) -> asked.incrementAndGet();
        try (Wire _ = node.connect().request("GET", EXPORT + "&site=rtm", READ, "");
                Wire _ = node.connect().request("GET", EXPORT + "&site=rtm", READ, "")) {
            TestNode.await("two pages that never come", () -> asked.get() == 2);
            node.member.exportOutcome = pages(3, new AtomicInteger(), null);
            assertThat(node.call("GET", EXPORT, READ, "").body().lines()).hasSize(3);
        }
    }

    private boolean exportsLastBatch() throws IOException {
        Batch batch = node.member.saved.getLast();
        var pages = new ArrayDeque<>(
                List.of(List.of(new ExportOutcome.SavedBatch(batch, List.of())), List.<ExportOutcome.SavedBatch>of()));
        node.member.exportOutcome = (ExportOutcome.Pages) (page, _) -> page.accept(pages.remove());
        Wire.Reply reply = node.call("GET", EXPORT.replace("pings", "wide"), READ, "");
        if (reply.status() == 429) return false;
        assertThat(reply.body()).hasSizeGreaterThan(5_000_000).endsWith("\n");
        assertThat(reply.json().get("rows")).hasSize(2_000);
        return true;
    }

    @Test
    void anExportEndsWhenItsTokenIsRevoked() throws Exception {
        post(batch(10_000));
        var asked = new AtomicInteger();
        node.member.exportOutcome = pages(1000, asked, null);
        try (Wire wire = node.connect().request("GET", EXPORT, READ, "")) {
            assertThat(wire.replyHead().status()).isEqualTo(200);
            node.onLoop(() -> node.member.revoke("read"));
            assertThatThrownBy(() -> wire.socket.getInputStream().readAllBytes())
                    .isInstanceOf(SocketException.class);
            assertThat(asked.get()).isLessThan(100);
        }
    }

    @Test
    void sixteenExportsRunAtOnceAndOneMoreIsRefused() throws IOException {
        post(batch(10_000));
        var readers = new ArrayList<Wire>();
        for (int i = 0; i < 16; i++) {
            node.member.exportOutcome = pages(1000, new AtomicInteger(), null);
            readers.add(node.connect().request("GET", EXPORT, READ, ""));
            assertThat(readers.getLast().replyHead().status()).isEqualTo(200);
        }
        assertThat(node.call("GET", EXPORT, READ, "").status()).isEqualTo(429);
        for (Wire reader : readers) reader.close();
    }

    @Test
    void exportsThatAreAbandonedOrFailFreeTheirPlaceAndNeverLookComplete() throws Exception {
        post(batch(10_000));
        for (int i = 0; i < 20; i++) {
            node.member.exportOutcome = pages(1000, new AtomicInteger(), null);
            try (Wire wire = node.connect().request("GET", EXPORT, READ, "")) {
                assertThat(wire.replyHead().status()).isEqualTo(200);
            }
            node.member.exportOutcome = pages(2, new AtomicInteger(), "a record is damaged");
            assertThatThrownBy(() -> node.call("GET", EXPORT, READ, "")).isInstanceOf(IOException.class);
        }
    }

    /** As a proxy asks by default. Such a reply has no chunks, so an orderly close would pass for its end. */
    @Test
    void anExportInTheOldProtocolEndsInOrderOnlyIfItIsWhole() throws IOException {
        post(batch(10_000));
        String request = Wire.head("GET", EXPORT, READ).replace("HTTP/1.1", "HTTP/1.0");
        node.member.exportOutcome = pages(20, new AtomicInteger(), null);
        try (Wire wire = node.connect().send(request)) {
            assertThat(wire.reply().body().lines()).hasSize(20);
        }
        node.member.exportOutcome = pages(1000, new AtomicInteger(), null);
        try (Wire wire = node.connect().send(request)) {
            assertThat(wire.replyHead().status()).isEqualTo(200);
            node.close();
            assertThatThrownBy(wire::body).isInstanceOf(SocketException.class);
        }
    }

    private ExportOutcome.Pages pages(int count, AtomicInteger asked, String failure) {
        return (page, failed) -> {
            if (asked.incrementAndGet() <= count)
                page.accept(List.of(new ExportOutcome.SavedBatch(node.member.saved.getFirst(), List.of(1L))));
            else if (failure == null) page.accept(List.of());
            else failed.accept(failure);
        };
    }

    private Wire.Reply post(String body, String... headers) throws IOException {
        return node.call("POST", BATCHES, INGEST, body, headers);
    }
}
