package dev.braid.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.microsoft.playwright.Browser;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Playwright;
import dev.braid.cli.Installation;
import dev.braid.cli.RealCluster;
import dev.braid.platform.FreePorts;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A customer writes a rule on its page, and the alert shows there and reaches a real Alertmanager. */
@Timeout(600)
class CustomerTest {
    private static final String NAME = "it's <b>lossy</b> é";

    private final HttpClient http = HttpClient.newHttpClient();

    @Test
    void aRuleIsWrittenFiresIsMutedAndGoes(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        Path chromium = Programs.find("chromium");
        int port = FreePorts.one();
        Process alertmanager = Programs.alertmanager(directory, port);
        try (http;
                var cluster = new RealCluster(directory, "");
                Playwright playwright = Programs.playwright();
                Browser browser = Programs.browser(playwright, chromium)) {
            cluster.startAll();
            run(cluster, Files.readString(Installation.ROOT.resolve("examples/customers.sql")) + """
                    INSERT INTO holdings VALUES ('c7', '198.18.0.0/22'), ('secret', '198.18.8.0/22');
                    INSERT INTO rules (customer, name, kind, prefix, threshold)
                    VALUES ('secret', 'secret', 'latency', '198.18.8.0/24', 1), ('c7', 'prying', 'latency', '198.18.8.0/24', 1)""");
            Files.writeString(
                    directory.resolve("cluster.yaml"),
                    "alertmanager: {urls: ['http://127.0.0.1:" + port + "'], queries: [customer_alerts]}",
                    StandardOpenOption.APPEND);
            try (var _ = new Probe(cluster, cluster.token("ingest"))) {
                var tab = new ConsolePage(
                        browser.newContext(), cluster.url(0), "token=" + cluster.tenantToken("analyst", "c7"));
                var refused = new ArrayList<String>();
                tab.page.onResponse(response -> {
                    if (response.status() == 403) refused.add(response.url());
                });
                tab.await(".holdings:has-text('198.18.0.0/22')");
                tab.awaitText("Never fires: 198.18.8.0/24 is not within your prefixes");
                tab.awaitText("No alert is open.");

                tab.press("New rule");
                tab.field("Name").fill(NAME);
                tab.field("Prefix").fill("198.18.4.0/24");
                tab.field("Condition").selectOption("latency");
                tab.field("Milliseconds").fill("15");
                tab.press("Save");
                tab.await(".rule-form:has-text('not within your prefixes')");
                tab.field("Prefix").fill("198.18.2.0/23");
                tab.press("Save");
                tab.await(".alerts tr:has-text('Latency 20 ms')");
                assertThat(tab.page.locator(".alerts .score").allInnerTexts()).containsExactly(NAME);
                assertThat(awaitLabels(port, 2)).containsExactlyInAnyOrder("c7: " + NAME, "secret: secret");

                tab.page.locator(".alerts").getByText("Mute 1 h").click();
                tab.await(".alerts .chip:has-text('muted')");
                Locator rule = tab.page.locator(".rules tr:has-text('Muted until')");
                rule.getByText("Edit").click();
                tab.field("Milliseconds").fill("12.5");
                tab.page.screenshot(new Page.ScreenshotOptions().setPath(Path.of("target/customer.png")));
                tab.press("Save");
                rule.getByText("Latency over 12.5 ms").waitFor();
                rule.getByText("Delete").click();
                tab.awaitText("Deleted " + NAME);
                assertThat(tab.page.locator(".rules td.name").allInnerTexts()).containsExactly("prying");
                assertThat(tab.page.content()).doesNotContain("secret");

                tab.visit("Queries");
                tab.await("table.rows");
                assertThat(tab.page.locator("body").innerText())
                        .doesNotContain("secret", "anomalies", "Network", "Drop");
                tab.visit("SQL");
                tab.press("Run");
                tab.await(".answer table.rows");
                assertThat(tab.page.content()).doesNotContain("secret");
                assertThat(refused).isEmpty();
                assertThat(tab.faults).isEmpty();
            }
        } finally {
            alertmanager.destroyForcibly().waitFor();
        }
    }

    private void run(RealCluster cluster, String script) throws Exception {
        HttpResponse<String> reply = http.send(
                HttpRequest.newBuilder(URI.create(cluster.url(0) + "v1/sql"))
                        .header("Authorization", "Bearer " + cluster.token("admin"))
                        .POST(HttpRequest.BodyPublishers.ofString(script))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
    }

    private List<String> awaitLabels(int port, int count) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/api/v2/alerts"))
                .build();
        for (; ; Thread.sleep(200)) {
            List<JsonNode> labels = new ObjectMapper()
                    .readTree(http.send(request, HttpResponse.BodyHandlers.ofString())
                            .body())
                    .findValues("labels");
            if (labels.size() >= count)
                return labels.stream()
                        .map(each -> each.path("customer").asText() + ": "
                                + each.path("name").asText())
                        .toList();
        }
    }
}
