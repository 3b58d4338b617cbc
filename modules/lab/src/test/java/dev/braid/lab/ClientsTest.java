package dev.braid.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.braid.lab.load.Load;
import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.Hosts;
import dev.braid.lab.plan.LabFiles;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.plan.PlanBuilder;
import dev.braid.lab.plan.RunTokens;
import dev.braid.lab.plan.Scenario;
import dev.braid.lab.plan.ScenarioFile;
import dev.braid.lab.record.Finding;
import dev.braid.lab.record.LoadRecord;
import dev.braid.lab.record.Promise;
import dev.braid.lab.record.WatchRecord;
import dev.braid.lab.watch.Watch;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The lab's probes and consoles, against a node that misbehaves. */
class ClientsTest {
    private static final RunTokens TOKENS = new RunTokens("ingest", "read", "analyst");

    private HttpServer node;
    private Plan plan;
    private Clock clock;

    @AfterEach
    void stop() {
        node.stop(0);
    }

    @Test
    void probesRetryAndRecordLateWindowsAndFalseReceipts() throws Exception {
        var refusedOnce = ConcurrentHashMap.<Long>newKeySet();
        serve(exchange -> {
            if (exchange.getRequestMethod().equals("GET")) {
                reply(exchange, 200, "");
                return;
            }
            JsonNode batch = LabFiles.MAPPER.readTree(exchange.getRequestBody());
            long from = batch.path("from").asLong() - clock.startMillis();
            int saved = batch.path("rows").size() - (from == 500 ? 1 : 0);
            String late = from == 250 ? "" + clock.firstWindow() : "";
            if (refusedOnce.add(from)) reply(exchange, 503, "{}");
            else reply(exchange, 200, "{\"saved\": " + saved + ", \"late_windows\": [" + late + "], \"open_from\": 7}");
        });

        LoadRecord record;
        try (var load = new Load(plan, Hosts.LOOPBACK, clock, TOKENS)) {
            record = load.finish();
        }

        Map<Long, String> attempts = record.sources().getFirst().lateAttempts();
        assertThat(attempts).containsOnlyKeys(clock.firstWindow());
        assertThat(attempts.get(clock.firstWindow())).contains("batch 2", ", written at ", ", got 200 at ");
        assertThat(record.sources())
                .containsExactly(new LoadRecord.Sent(
                        0, 5, true, 7, Map.of(2, List.of(clock.firstWindow())), attempts, List.of()));
        assertThat(record.findings()).extracting(Finding::promise).containsExactly(Promise.RECEIPT, Promise.SAVED);
        assertThat(record.findings().getFirst().examples().getFirst()).contains("batch 3", "wrong count");
    }

    @Test
    void aRefusedExportFailsTheRunAndIsNoLoss() throws Exception {
        serve(
                exchange -> {
                    if (exchange.getRequestMethod().equals("GET")) reply(exchange, 503, "not sealed");
                    else {
                        int saved = LabFiles.MAPPER
                                .readTree(exchange.getRequestBody())
                                .path("rows")
                                .size();
                        reply(exchange, 200, "{\"saved\": " + saved + ", \"late_windows\": [], \"open_from\": 7}");
                    }
                },
                "drain=1");

        try (var load = new Load(plan, Hosts.LOOPBACK, clock, TOKENS)) {
            assertThat(load.finish().findings())
                    .filteredOn(finding -> finding.promise() != Promise.RECEIPT)
                    .singleElement()
                    .satisfies(finding -> {
                        assertThat(finding.promise()).isEqualTo(Promise.EXPORT);
                        assertThat(finding.promise().dependsOnSpeed()).isFalse();
                        assertThat(finding.examples().getFirst()).contains("503 not sealed");
                    });
        }
    }

    @Test
    void consolesResumeAndRecordRepeatsAndDifferentAnswers() throws Exception {
        var answers = new AtomicInteger();
        serve(exchange -> {
            String resumed = exchange.getRequestHeaders().getFirst("Last-Event-ID");
            if (resumed != null) reply(exchange, 503, "{}");
            else reply(exchange, 200, event(answers.incrementAndGet()) + event(0));
        });

        WatchRecord record;
        try (var watch = new Watch(plan, Hosts.LOOPBACK, clock, TOKENS, _ -> {})) {
            record = watch.finish(clock.endMillis());
        }

        assertThat(record.subscriptions())
                .hasSize(2)
                .allSatisfy(stream ->
                        assertThat(stream.windows()).containsExactly(clock.firstWindow(), clock.firstWindow()));
        assertThat(record.answers()).hasSize(3);
    }

    @Test
    void aSharedConnectionResumesEachQueryAtItsOwnWindow() throws Exception {
        var asked = new ConcurrentLinkedQueue<String>();
        serve(
                exchange -> {
                    String queries = exchange.getRequestURI().getQuery();
                    asked.add(queries);
                    if (queries.contains("anomalies:" + clock.firstWindow())) reply(exchange, 200, event(0));
                    else reply(exchange, 200, event(0).replace("anomalies", "region_health"));
                },
                "consoles.queries_each=2",
                "consoles.shared=true");

        try (var watch = new Watch(plan, Hosts.LOOPBACK, clock, TOKENS, _ -> {})) {
            assertThat(watch.finish(clock.endMillis()).subscriptions())
                    .hasSize(4)
                    .allSatisfy(stream -> assertThat(stream.windows()).startsWith(clock.firstWindow()));
        }
        assertThat(asked)
                .contains("queries=anomalies:%d,region_health:%d"
                        .formatted(clock.firstWindow() + 1, clock.firstWindow()));
    }

    private String event(int score) {
        return "event: window\nid: %d\ndata: {\"query\": \"anomalies\", \"window\": %1$d, \"late\": false, \"missing_sources\": 0, \"rows\": [{\"score\": %d}]}\n\n"
                .formatted(clock.firstWindow(), score);
    }

    private void serve(HttpHandler handler, String... settings) throws IOException {
        node = HttpServer.create(new InetSocketAddress(Hosts.LOOPBACK, 0), 0, "/", handler);
        node.start();
        String yaml = """
                {seed: 1, warm_up: 0, duration: 1, cluster: {sites: 1, nodes_per_site: 1}, routes: {feeds: 0},
                 probes: {count: 1, rows_per_second: 40, resend_pct: 0}, consoles: {count: 1, queries_each: 1}}
                """;
        Scenario scenario = ScenarioFile.parse(yaml, List.of(settings));
        plan = PlanBuilder.of(scenario, Hosts.thisMachine(), node.getAddress().getPort(), false);
        clock = Clock.of(scenario, System.currentTimeMillis() / 1000 + 1);
    }

    private static void reply(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
        }
    }
}
