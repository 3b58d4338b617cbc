package dev.braid.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.gateway.http.HttpLimits;
import dev.braid.ingest.SaveOutcome;
import dev.braid.node.shell.Sockets;
import dev.braid.platform.FreePorts;
import dev.braid.platform.Warning;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.KeyStore;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Brings about the cause of each shipped alert on a node, and sees a real Prometheus raise it, and not before. */
class AlertRulesTest {
    private static final Path RULES = Path.of(System.getProperty("braid.root"), "deploy/prometheus/alerts.yml");

    private interface Cause {
        void bringAbout() throws Exception;
    }

    @TempDir
    Path directory;

    private final int port = FreePorts.one();
    private final Set<String> raised = new TreeSet<>();

    @Test
    void everyRuleIsRaisedByItsCause() throws Exception {
        Path prometheus = Program.find("prometheus");
        KeyStore identity = TlsTest.newIdentity(directory, "short-lived", 3);
        Path secure = Files.createDirectories(directory.resolve("secure"));
        TlsTest.writeCertificate(secure, identity);
        TlsTest.writeKey(secure, identity);
        try (var first = new TestNode(directory.resolve("1"));
                var second = new TestNode(directory.resolve("2"))) {
            configure(first.port, second.port);
            try (var _ = new Program(
                    prometheus,
                    directory,
                    "--config.file=prometheus.yml",
                    "--storage.tsdb.path=series",
                    "--web.listen-address=127.0.0.1:" + port)) {
                Program.awaitReady(port, "/-/ready");
                TestNode.await("both nodes", () -> query("braid_ready == 1").size() == 2);

                raise("BraidResultsStale", () -> {
                    first.onLoop(() -> first.member.declare(null));
                    second.onLoop(() -> second.member.declare(null));
                });
                raise("BraidGatewayStale", () -> first.addWindows(300, "[]"));
                raise("BraidQueryStopped", () -> first.onLoop(() -> first.member.declare("too many keys")));
                raise("BraidSlowReceipts", () -> saveSlowly(first));
                raise("BraidRefusingRequests", () -> refuseBatches(second));
                raise("BraidNodeNotReady", () -> second.member.ready = false);
                raise("BraidWarning", () -> second.member.warnings.add(new Warning("link-cut", "", 0, "", "")));
                fillDisk();
                raiseOnAThirdNode(secure);
            }
        }
        assertThat(raised)
                .containsExactlyInAnyOrderElementsOf(Pattern.compile("alert: (\\w+)")
                        .matcher(Files.readString(RULES))
                        .results()
                        .map(rule -> rule.group(1))
                        .toList());
    }

    private void raiseOnAThirdNode(Path secure) throws Exception {
        assertThat(isRaised("BraidCertificateExpiring")).isFalse();
        assertThat(isRaised("BraidNodeDown")).isFalse();
        try (var node = new TestNode(
                secure, "tls: {certificate: tls.crt, key: tls.key}", Sockets.best(), HttpLimits.forThisProcess())) {
            Files.writeString(
                    directory.resolve("secure.tmp"),
                    "[{\"targets\": [\"127.0.0.1:" + node.port + "\"], \"labels\": {\"__scheme__\": \"https\"}}]");
            Files.move(directory.resolve("secure.tmp"), directory.resolve("secure.json"));
            await("BraidCertificateExpiring");
        }
        await("BraidNodeDown");
    }

    private void configure(int first, int second) throws IOException {
        Files.writeString(directory.resolve("read.token"), TestNode.READ + "\n");
        Files.writeString(directory.resolve("prometheus.yml"), """
                global: {scrape_interval: 500ms, evaluation_interval: 250ms}
                rule_files: [%s]
                scrape_configs:
                  - job_name: braid
                    authorization: {credentials_file: read.token}
                    tls_config: {insecure_skip_verify: true}
                    static_configs: [{targets: ["127.0.0.1:%d", "127.0.0.1:%d"]}]
                    file_sd_configs: [{files: [secure*.json], refresh_interval: 1s}]
                """.formatted(RULES, first, second));
    }

    /** Each receipt is held back for longer than the rule allows. */
    private void saveSlowly(TestNode node) throws Exception {
        SaveOutcome saved = node.member.saveOutcome;
        node.member.saveOutcome = null;
        TestNode.await("slow receipts", () -> {
            try (Wire wire = node.connect().request("POST", TestNode.BATCHES, TestNode.INGEST, TestNode.batch(1))) {
                TestNode.await("the batch", () -> !node.member.unanswered.isEmpty());
                Thread.sleep(600);
                node.onLoop(() -> node.member.unanswered.removeFirst().accept(saved));
                assertThat(wire.reply().status()).isEqualTo(200);
            }
            return isRaised("BraidSlowReceipts");
        });
    }

    private void refuseBatches(TestNode node) throws Exception {
        node.member.ready = false;
        TestNode.await("refusals", () -> {
            assertThat(node.call("POST", "/v1/streams/unheard_of/batches", TestNode.INGEST, TestNode.batch(1))
                            .status())
                    .isEqualTo(503);
            return isRaised("BraidRefusingRequests");
        });
        node.member.ready = true;
        TestNode.await("a ready node", () -> !isRaised("BraidNodeNotReady"));
    }

    /** Other programs share the disk, so the alert may stand already. Each step takes what would last a second at 4 hours. */
    private void fillDisk() throws Exception {
        var chunk =
                new byte[(int) Math.min(1 << 26, Files.getFileStore(directory).getUsableSpace() / 14_400)];
        Path filler = Files.createFile(directory.resolve("filler"));
        TestNode.await("a filling disk", () -> {
            Files.write(filler, chunk, StandardOpenOption.APPEND);
            Thread.sleep(100);
            return isRaised("BraidDiskFilling");
        });
        raised.add("BraidDiskFilling");
        Files.delete(filler);
    }

    private void raise(String alert, Cause cause) throws Exception {
        assertThat(isRaised(alert)).as("%s before its cause", alert).isFalse();
        cause.bringAbout();
        await(alert);
    }

    private void await(String alert) throws Exception {
        TestNode.await(alert, () -> isRaised(alert));
        raised.add(alert);
    }

    /** Pending counts too. How long each rule then waits is tested by {@code alerts.test.yml}. */
    private boolean isRaised(String alert) throws IOException {
        return !query("ALERTS{alertname=\"" + alert + "\"}").isEmpty();
    }

    private JsonNode query(String expression) throws IOException {
        return Program.get(port, "/api/v1/query?query=" + URLEncoder.encode(expression, StandardCharsets.UTF_8))
                .json()
                .at("/data/result");
    }
}
