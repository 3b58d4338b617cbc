package dev.braid.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import dev.braid.gateway.http.HttpLimits;
import dev.braid.node.shell.Sockets;
import dev.braid.platform.FreePorts;
import dev.braid.platform.Warning;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Against the real Prometheus and Alertmanager. */
class MonitoringTest {
    private static final Path DEPLOY = Path.of(System.getProperty("braid.root"), "deploy");

    @TempDir
    Path directory;

    @Test
    void theAlertRulesFireWhenTheyShould() throws Exception {
        new Program(
                        Program.find("promtool"),
                        directory,
                        "test",
                        "rules",
                        DEPLOY.resolve("prometheus/alerts.test.yml").toString())
                .assertSucceeds();
    }

    @Test
    void theRulesAndTheDashboardUseOnlyMetricsThatExist() throws IOException {
        var sources = new StringBuilder();
        try (Stream<Path> files = Files.walk(DEPLOY.resolveSibling("modules"))) {
            for (Path file : files.filter(it -> it.toString().matches(".*src.main.*\\.java"))
                    .toList()) sources.append(Files.readString(file));
        }
        String uses = Files.readString(DEPLOY.resolve("prometheus/alerts.yml"))
                + Files.readString(DEPLOY.resolve("grafana/braid.json"));
        assertThat(Pattern.compile("braid_\\w+")
                        .matcher(uses)
                        .results()
                        .map(it -> it.group().replaceFirst("_(bucket|count|sum)$", "")))
                .isNotEmpty()
                .allMatch(name -> sources.indexOf('"' + name + '"') >= 0);
    }

    /** The scripted member plays every part, so its one warning counts once for each. */
    @Test
    void everyPartOfANodeThatCanWarnIsHeard() throws IOException {
        long parts = Stream.of(ScriptedMember.class.getInterfaces())
                .flatMap(part -> Stream.of(part.getMethods()))
                .filter(method -> method.getName().equals("warnings"))
                .count();
        try (var node = new TestNode(directory)) {
            node.member.warnings.add(new Warning("trouble", "", 0, "", ""));
            assertThat(node.metric("braid_warning{code=\"trouble\"}"))
                    .isPositive()
                    .isEqualTo(parts);
        }
    }

    @Test
    void prometheusScrapesANodeAndRunsTheDashboardsQueries() throws Exception {
        Path prometheus = Program.find("prometheus");
        int port = FreePorts.one();
        try (var node = new TestNode(directory)) {
            node.call("POST", TestNode.BATCHES, TestNode.INGEST, TestNode.batch(25));
            Files.writeString(directory.resolve("read.token"), TestNode.READ + "\n");
            Files.writeString(directory.resolve("prometheus.yml"), """
                    rule_files: [%s]
                    scrape_configs:
                      - job_name: braid
                        scrape_interval: 1s
                        authorization: {credentials_file: read.token}
                        static_configs: [{targets: ["127.0.0.1:%d"]}]
                    """.formatted(
                            DEPLOY.resolve("prometheus/alerts.yml"), node.port));
            try (var _ = new Program(
                    prometheus,
                    directory,
                    "--config.file=prometheus.yml",
                    "--storage.tsdb.path=series",
                    "--web.listen-address=127.0.0.1:" + port)) {
                Program.awaitReady(port, "/-/ready");
                TestNode.await(
                        "a scrape",
                        () -> query(port, "braid_http_saved_rows_total")
                                        .at("/data/result/0/value/1")
                                        .asInt()
                                == 25);
                for (String series : List.of(
                        "braid_http_receipt_seconds_count == 1",
                        "braid_ready == 1",
                        "jvm_memory_used_bytes",
                        "process_cpu_seconds_total"))
                    assertThat(query(port, series).at("/data/result"))
                            .as(series)
                            .isNotEmpty();
                List<String> panels = new ObjectMapper()
                        .readTree(DEPLOY.resolve("grafana/braid.json").toFile())
                        .findValuesAsText("expr");
                assertThat(panels).isNotEmpty();
                for (String panel : panels)
                    assertThat(query(
                                            port,
                                            panel.replace("$__rate_interval", "1m")
                                                    .replace("$instance", ".*"))
                                    .get("status")
                                    .asText())
                            .as(panel)
                            .isEqualTo("success");
            }
        }
    }

    @Test
    void aRowThatTwoNodesSendNotifiesOnce() throws Exception {
        Path alertmanager = Program.find("alertmanager", "prometheus-alertmanager");
        var notified = new CopyOnWriteArrayList<JsonNode>();
        HttpServer receiver = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", call -> {
            new ObjectMapper().readTree(call.getRequestBody()).get("alerts").forEach(notified::add);
            call.sendResponseHeaders(200, -1);
            call.close();
        });
        receiver.start();
        Files.writeString(directory.resolve("alertmanager.yml"), """
                route: {receiver: test, group_by: ["..."], group_wait: 0s, group_interval: 1s}
                receivers: [{name: test, webhook_configs: [{url: "http://127.0.0.1:%d/"}]}]
                """.formatted(
                        receiver.getAddress().getPort()));
        int port = FreePorts.one();
        String settings = "alertmanager: {urls: ['http://user:hunter2@127.0.0.1:" + port + "'], queries: [slow]}";
        try (var first = new TestNode(directory.resolve("1"), settings, Sockets.best(), HttpLimits.forThisProcess());
                var second =
                        new TestNode(directory.resolve("2"), settings, Sockets.best(), HttpLimits.forThisProcess())) {
            first.addWindows(100, "[{\"prefix\":\"192.0.2.0/24\",\"score\":7}]");
            TestNode.await("a warning", () -> first.metric("braid_warning{code=\"alertmanager-failing\"}") == 1);
            first.member.ready = false;
            assertThat(first.call("GET", "/ready", null, "").body())
                    .contains("Alertmanager")
                    .doesNotContain("hunter2");

            try (var _ = new Program(
                    alertmanager,
                    directory,
                    "--config.file=alertmanager.yml",
                    "--storage.path=silences",
                    "--cluster.listen-address=",
                    "--web.listen-address=127.0.0.1:" + port)) {
                TestNode.await("a notification", () -> !notified.isEmpty());
                second.addWindows(
                        101, "[{\"prefix\":\"192.0.2.0/24\",\"score\":9},{\"prefix\":\"2001:db8::/48\",\"score\":1}]");
                TestNode.await("the second row", () -> notified.size() > 1);
                // Alertmanager notifies once for each alert that it holds, so equal rows must have become one alert.
                assertThat(Program.get(port, "/api/v2/alerts").json().findValuesAsText("prefix"))
                        .containsExactlyInAnyOrder("192.0.2.0/24", "2001:db8::/48");
            }
        } finally {
            receiver.stop(0);
        }
        assertThat(notified)
                .extracting(alert -> alert.at("/labels/prefix").asText())
                .containsExactly("192.0.2.0/24", "2001:db8::/48");
        assertThat(notified.getFirst().at("/labels/alertname").asText()).isEqualTo("slow");
        assertThat(notified.getFirst().at("/annotations/score").asText()).isEqualTo("7");
    }

    private static JsonNode query(int port, String expression) throws IOException {
        return Program.get(port, "/api/v1/query?query=" + URLEncoder.encode(expression, StandardCharsets.UTF_8))
                .json();
    }
}
