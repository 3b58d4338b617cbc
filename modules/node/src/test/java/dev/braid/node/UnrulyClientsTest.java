package dev.braid.node;

import static dev.braid.node.TestNode.BATCHES;
import static dev.braid.node.TestNode.INGEST;
import static dev.braid.node.TestNode.READ;
import static dev.braid.node.TestNode.batch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.braid.api.Api;
import dev.braid.gateway.http.HttpLimits;
import dev.braid.ingest.SaveOutcome;
import dev.braid.node.shell.Sockets;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.testing.ExpectedToFail;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Nobody can hurt the others: after each of these, a good batch still gets its receipt. */
class UnrulyClientsTest {
    private static final HttpLimits TIGHT = new HttpLimits(20, 4 << 20, 1, 300, 1, 1);

    @TempDir
    Path directory;

    private final List<Wire> open = new ArrayList<>();
    private TestNode node;

    @AfterEach
    void othersAreStillServed() throws Exception {
        for (Wire wire : open) wire.close();
        node.member.saveOutcome = new SaveOutcome.Saved(List.of(), 0, null);
        TestNode.await(
                "a receipt", () -> node.call("POST", BATCHES, INGEST, batch(1)).status() == 200);
        TestNode.await("all bodies released", () -> node.metric("braid_http_body_bytes") == 0);
        node.close();
    }

    @ParameterizedTest
    @EnumSource
    void anEarlyRefusalReachesAClientThatWritesItsWholeBodyFirst(Sockets sockets) throws IOException {
        node = new TestNode(
                directory, "", sockets == Sockets.EPOLL ? Sockets.best() : sockets, HttpLimits.forThisProcess());
        String huge = " ".repeat((16 << 20) + 1);
        assertThat(node.call("POST", BATCHES, INGEST, huge).status()).isEqualTo(413);
        assertThat(node.call("POST", BATCHES, null, huge).status()).isEqualTo(401);
        String chunked = Wire.head("POST", BATCHES, INGEST, "Transfer-Encoding: chunked");
        assertThat(connect()
                        .send(chunked + "1000001\r\n" + huge + "\r\n0\r\n\r\n")
                        .reply()
                        .status())
                .isEqualTo(413);
        assertThat(node.member.saved).isEmpty();
    }

    @Test
    void alsoIfWritingItTakesLongerThanABodyMayBeSilent() throws Exception {
        node = new TestNode(directory, "", Sockets.best(), new HttpLimits(20, 4 << 20, 30, 300, 3, 60));
        Wire wire = connect().send(Wire.head("POST", BATCHES, READ, "Content-Length: 7000000"));
        for (int i = 0; i < 70; i++, Thread.sleep(100)) wire.send(" ".repeat(100_000));
        assertThat(wire.reply().status()).isEqualTo(403);
    }

    @Test
    void aClientThatAsksFirstIsToldWhetherToSend() throws IOException {
        node = new TestNode(directory);
        String expect = "Expect: 100-continue";
        assertThat(connect()
                        .send(Wire.head("POST", BATCHES, INGEST, expect, "Content-Length: 99999999999"))
                        .reply()
                        .status())
                .isEqualTo(413);
        Wire wire = connect().send(Wire.head("POST", BATCHES, INGEST, expect, "Content-Length: " + batch(1).length()));
        assertThat(wire.replyHead().status()).isEqualTo(100);
        assertThat(wire.send(batch(1)).reply().status()).isEqualTo(200);
    }

    @ParameterizedTest
    @EnumSource
    void aProbeThatHangsUpGetsItsPortBackAtOnce(Sockets sockets) throws IOException {
        node = new TestNode(
                directory, "", sockets == Sockets.EPOLL ? Sockets.best() : sockets, HttpLimits.forThisProcess());
        Wire probe = connect().request("POST", BATCHES, INGEST, batch(1));
        assertThat(probe.reply().status()).isEqualTo(200);
        assertThat(probe.hangsUpIntoReset()).isTrue();
        assertThat(connect().send(Wire.head("GET", "/ready", null)).hangsUpIntoReset())
                .isFalse();
    }

    @Test
    void nonsenseGetsAnErrorInJson() throws IOException {
        node = new TestNode(directory);
        List<Wire> senders = List.of(
                connect().request("POST", BATCHES, INGEST, "{\"x\":" + "[".repeat(1_000_000)),
                connect().request("POST", BATCHES, INGEST, batch(3).substring(0, 70)),
                connect().request("POST", BATCHES, INGEST, batch(1), "Content-Encoding: gzip"),
                connect().request("PATCH", BATCHES, INGEST, ""),
                connect().request("GET", "/v1/%zz", READ, ""),
                connect().request("GET", "/v1/status?a=%", READ, ""),
                connect().request("GET", "/%2e%2e/simplelogger.json", null, ""),
                connect().request("GET", "/ready", null, "", "X: " + "y".repeat(100_000)),
                connect().send("no request\r\n\r\n"),
                connect().send(Wire.head("POST", BATCHES, INGEST, "Content-Length: -5")),
                connect().send(Wire.head("POST", BATCHES, INGEST, "Transfer-Encoding: chunked") + "zz\r\n"));
        for (Wire sender : senders) {
            Wire.Reply reply = sender.reply();
            assertThat(reply.status()).isBetween(400, 499);
            assertThat(reply.json().get("error").asText()).isNotBlank().doesNotContain("braid1_");
        }
        assertThat(node.member.saved).isEmpty();
    }

    @Test
    void pipelinedRequestsAreAnsweredInOrder() throws IOException {
        node = new TestNode(directory);
        Wire wire = connect();
        for (int rows = 0; rows < 100; rows++)
            wire.request("POST", BATCHES, rows % 3 == 0 ? READ : INGEST, batch(rows));
        for (int rows = 0; rows < 100; rows++)
            assertThat(wire.reply().body()).startsWith(rows % 3 == 0 ? "{\"error\"" : "{\"saved\":" + rows + ",");
    }

    @Test
    void pipelinedBatchesAreSavedSideBySideAndStillAnsweredInOrder() throws Exception {
        node = new TestNode(directory);
        node.member.saveOutcome = null;
        Wire wire = connect();
        for (int rows = 0; rows < 8; rows++) wire.request("POST", BATCHES, INGEST, batch(rows));
        wire.request("GET", "/ready", null, "");
        TestNode.await("all wait for their receipts", () -> node.member.unanswered.size() == 8);
        node.onLoop(() -> node.member
                .unanswered
                .reversed()
                .forEach(reply -> reply.accept(new SaveOutcome.Saved(List.of(), 0, null))));
        for (int rows = 0; rows < 8; rows++) assertThat(wire.reply().body()).startsWith("{\"saved\":" + rows + ",");
        assertThat(wire.reply().body()).contains("ready");
    }

    @Test
    void slowSendersSilentStrangersAndStalledReadersAreDropped() throws Exception {
        node = new TestNode(directory, "", Sockets.best(), TIGHT);
        Wire slow = connect().send(Wire.head("POST", BATCHES, INGEST, "Content-Length: 5000") + "{");
        Wire silent = connect().send("GET /ready HT");
        node.addWindows(100, "[\"" + "x".repeat(100_000) + "\"]");
        Wire stalled = connect().request("GET", TestNode.WINDOWS + "?from=" + node.member.firstWindow, READ, "");
        assertThat(stalled.replyHead().status()).isEqualTo(200);
        assertThat(slow.reply().status()).isEqualTo(408);
        assertThat(slow.closedByPeer()).isTrue();
        assertThat(silent.closedByPeer()).isTrue();
        TestNode.await("the stalled stream closed", () -> node.metric("braid_console_streams") == 0);
    }

    /** Its megabytes would buy it over a minute, which is longer than the wire waits. */
    @Test
    void anUploadThatFallsSilentIsDroppedHoweverMuchOfItHasCome() throws Exception {
        node = new TestNode(directory, "", Sockets.best(), TIGHT);
        Wire dead =
                connect().send(Wire.head("POST", BATCHES, INGEST, "Content-Length: 3000000") + " ".repeat(2_900_000));
        assertThat(dead.reply().status()).isEqualTo(408);
    }

    @Test
    void receiptsThatNobodyReadsStayWithinABudget() throws Exception {
        node = new TestNode(directory, "", Sockets.best(), new HttpLimits(20, 4 << 20, 1, 300, 10, 300));
        node.member.saveOutcome = null;
        String bad = batch(10_000).replace("{\"ts\":1500,\"rtt_us\":42}", "[]");
        Wire deaf = connect();
        for (int i = 0; i < 60; i++) deaf.request("POST", BATCHES, INGEST, bad);
        TestNode.await("all wait for their receipts", () -> node.member.unanswered.size() == 60);
        node.onLoop(() -> node.member
                .unanswered
                .reversed()
                .forEach(reply -> reply.accept(new SaveOutcome.Saved(List.of(), 0, null))));
        assertThat(node.metric("braid_http_replies_total{status=\"503\"}")).isGreaterThan(40);

        node.member.saveOutcome = new SaveOutcome.Saved(List.of(), 0, null);
        TestNode.await(
                "another's long receipt",
                () -> node.call("POST", BATCHES, INGEST, bad).status() == 200);
    }

    @Test
    void largeBodiesThatFillTheirBudgetGet429WhileSmallOnesGoOn() throws Exception {
        node = new TestNode(directory, "", Sockets.best(), TIGHT);
        node.member.saveOutcome = null;
        connect().request("POST", BATCHES, INGEST, batch(125_000));
        TestNode.await("the first to be held", () -> node.member.unanswered.size() == 1);
        node.member.saveOutcome = new SaveOutcome.Saved(List.of(), 0, null);
        Wire.Reply refused = node.call("POST", BATCHES, INGEST, batch(20_000));
        assertThat(refused.status()).isEqualTo(429);
        assertThat(refused.headers()).containsKey("retry-after");
        TestNode.await("ingest told whose it was", () -> node.member.refusedSources.contains("p"));
        assertThat(node.member.turnedAway).isFalse();
        String nameLast = batch(20_000).replace("\"source\":\"p\",", "").replace("]}", "],\"source\":\"q\"}");
        assertThat(node.call("POST", BATCHES, INGEST, nameLast).status()).isEqualTo(429);
        TestNode.await("ingest told of a name at the end", () -> node.member.refusedSources.contains("q"));
        String nameless = batch(20_000).replace("\"source\":\"p\",", "");
        assertThat(node.call("POST", BATCHES, INGEST, nameless).status()).isEqualTo(429);
        TestNode.await("ingest told of a nameless one", () -> node.member.turnedAway);
        assertThat(node.call("POST", BATCHES, INGEST, batch(1000)).status()).isEqualTo(200);
        node.onLoop(() -> node.member.unanswered.getFirst().accept(node.member.saveOutcome));
    }

    @Test
    void anUploadThatIsBrokenOffIsASignOfLife() throws Exception {
        node = new TestNode(directory, "", Sockets.best(), TIGHT);
        connect()
                .send(Wire.head("POST", BATCHES, INGEST, "Content-Length: 50000") + batch(10))
                .close();
        TestNode.await("ingest told", () -> node.member.brokenOffSources.contains("p"));
    }

    @Test
    void strangersMakeWayForProbesAndProbesPastTheLimitGet429() throws Exception {
        node = new TestNode(directory, "", Sockets.best(), new HttpLimits(20, 4 << 20, 300, 300, 300, 300));
        for (int i = 0; i < 400; i++) connect();
        for (int i = 0; i < 20; i++)
            assertThat(connect()
                            .request("POST", BATCHES, INGEST, batch(1))
                            .reply()
                            .status())
                    .isEqualTo(200);
        assertThat(open.getFirst().closedByPeer()).isTrue();
        assertThat(connect().request("POST", BATCHES, INGEST, batch(1)).reply().status())
                .isEqualTo(429);
        TestNode.await("ingest told whose it was", () -> node.member.refusedSources.contains("p"));
    }

    @Test
    void aRefusedBodyThatNeverComesMayBeAnyones() throws Exception {
        node = new TestNode(directory, "", Sockets.best(), new HttpLimits(1, 4 << 20, 300, 300, 300, 300));
        assertThat(connect().request("POST", BATCHES, INGEST, batch(1)).reply().status())
                .isEqualTo(200);
        connect().send(Wire.head("POST", BATCHES, INGEST, "Content-Length: 50000"));
        TestNode.await("ingest told of a nameless one", () -> node.member.turnedAway);
    }

    @Test
    void fourThousandProbesCanConnectAtOnce() throws IOException {
        node = new TestNode(directory);
        assumeTrue(HttpLimits.forThisProcess().connections() > 8200, "too few descriptors");
        for (int i = 0; i < 4000; i++) connect().request("POST", BATCHES, INGEST, batch(25));
        // How many wait too long to be parsed depends on the machine's speed.
        var refused = new ArrayList<Wire>();
        for (Wire wire : open) {
            Wire.Reply reply = wire.reply();
            if (reply.status() == 200) continue;
            assertThat(reply.status()).isEqualTo(429);
            assertThat(reply.headers()).containsKey("retry-after");
            refused.add(wire);
        }
        node.onLoop(() -> assertThat(node.member.saved).hasSize(4000 - refused.size()));
        for (Wire wire : refused)
            assertThat(wire.request("POST", BATCHES, INGEST, batch(25)).reply().status())
                    .isEqualTo(200);
        node.onLoop(() -> assertThat(node.member.saved).hasSize(4000));
    }

    private Wire connect() throws IOException {
        open.add(node.connect());
        return open.getLast();
    }

    @Test
    void aSlowReceiptHidesNoBatchThatIsPipelinedBehindIt() throws Exception {
        node = new TestNode(directory);
        node.member.saveOutcome = null;
        Wire wire = connect().request("POST", BATCHES, INGEST, batch(2));
        TestNode.await("the first waits", () -> node.member.unanswered.size() == 1);
        var receipt = new SaveOutcome.Saved(List.of(), 0, null);
        node.member.saveOutcome = receipt;
        for (int i = 0; i < 100; i++) wire.request("POST", BATCHES, INGEST, batch(1));
        TestNode.await("all are saved", () -> node.member.saved.size() == 101);
        node.onLoop(() -> node.member.unanswered.getFirst().accept(receipt));
        assertThat(wire.reply().body()).startsWith("{\"saved\":2,");
        for (int i = 0; i < 100; i++) assertThat(wire.reply().body()).startsWith("{\"saved\":1,");
    }

    @Test
    void aPipelinedRequestIsDatedByWhenItCameAndTheNextOneAfresh() throws Exception {
        node = new TestNode(directory);
        Wire wire = connect().request("GET", "/v1/held", READ, "");
        TestNode.await("the first waits", () -> node.member.heldReply != null);
        wire.request("GET", "/v1/nodes", READ, "");
        node.call("GET", "/v1/nodes", READ, "");
        // This one stays in the socket.
        wire.request("GET", "/v1/nodes", READ, "");
        node.call("GET", "/v1/nodes", READ, "");
        Thread.sleep(300);
        node.member.turns.clear();
        node.onLoop(() -> node.member.heldReply.accept(new Api.Response(200, new byte[0])));
        for (int i = 0; i < 3; i++) assertThat(wire.reply().status()).isEqualTo(200);
        assertThat(node.member.turns).hasSize(2).allMatch(turn -> turn.waitedNanos() >= 300_000_000);

        for (int pass = 0; pass < 5; pass++) node.call("GET", "/v1/nodes", READ, "");
        long sentNanos = System.nanoTime();
        wire.request("GET", "/v1/nodes", READ, "").reply();
        assertThat(node.member.turns.getLast().waitedNanos()).isLessThan(System.nanoTime() - sentNanos);
        assertThat(node.member.turns.getLast().connection())
                .isEqualTo(node.member.turns.getFirst().connection());
    }

    @Test
    @ExpectedToFail(because = "A node can't date bytes that it has no room to read", with = "the last request's age")
    void soIsOneBehindALongPipeline() throws Exception {
        node = new TestNode(directory);
        Wire wire = connect().request("GET", "/v1/held", READ, "");
        TestNode.await("the first waits", () -> node.member.heldReply != null);
        var sent = new FutureTask<>(() -> {
            for (int i = 0; i < 100; i++) wire.request("GET", "/v1/nodes?padding=" + "x".repeat(3000), READ, "");
            return true;
        });
        Thread.startVirtualThread(sent);
        Thread.sleep(1000);
        long releasedNanos = System.nanoTime();
        node.onLoop(() -> node.member.heldReply.accept(new Api.Response(200, new byte[0])));
        for (int i = 0; i <= 100; i++) assertThat(wire.reply().status()).isEqualTo(200);
        assertThat(sent.get()).isTrue();
        assertThat(node.member.turns.getLast().waitedNanos())
                .as("the last request's age")
                .isGreaterThan(System.nanoTime() - releasedNanos);
    }

    @Test
    void ingestHearsOfAPipelineThatIsNoLongerRead() throws Exception {
        node = new TestNode(directory);
        node.member.saveOutcome = null;
        Wire wire = connect();
        for (int i = 0; i < 70; i++) wire.request("POST", BATCHES, INGEST, batch(1));
        TestNode.await("ingest is told", () -> node.member.turnedAway && node.member.saved.size() == 64);
        node.onLoop(() -> {
            node.member.saveOutcome = new SaveOutcome.Saved(List.of(), 0, null);
            node.member.unanswered.forEach(reply -> reply.accept(node.member.saveOutcome));
        });
        for (int i = 0; i < 70; i++) assertThat(wire.reply().status()).isEqualTo(200);
    }

    @Test
    void aFullHeapClosesHalfSentRequestsAndRefusesOnlyLargeBatches() throws Exception {
        node = new TestNode(directory, "", Sockets.best(), new HttpLimits(1000, 4 << 20, 300, 300, 300, 300));
        Heap.Room others = node.heap().room(HeapUse.UNREAD_REQUESTS);
        others.set(node.heap().bytes());
        Wire oldest = connect().send(Wire.head("GET", "/ready", null) + "GET /re");
        oldest.reply();
        for (int i = 0; i < 50; i++) {
            Wire wire = connect().send("GET /re");
            if (i % 2 == 0) wire.close();
        }
        assertThat(oldest.closedByPeer()).isTrue();

        assertThat(node.call("POST", BATCHES, INGEST, batch(1)).status()).isEqualTo(200);
        assertThat(node.call("POST", BATCHES, INGEST, batch(20_000)).status()).isEqualTo(429);
        others.set(0);
        assertThat(node.call("POST", BATCHES, INGEST, batch(20_000)).status()).isEqualTo(200);
    }
}
