package dev.braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.lab.plan.LabFiles;
import java.net.URI;
import java.net.URLDecoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real node processes, sockets and disks. Nothing here depends on the machine's speed. */
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class EndToEndTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void aCrashAndACutChangeNoAnswer() throws Exception {
        Path out = directory.resolve("run");
        Path scenario = Installation.ROOT.resolve("modules/cli/src/test/resources/crash-and-cut.yaml");
        try (var lab = new Installation(directory, "lab", "run", scenario.toString(), "--out", out.toString())) {
            lab.assertSucceedsAndLeavesNoProcess();
        }
        JsonNode report = LabFiles.MAPPER.readTree(out.resolve("report.json").toFile());
        assertThat(report.path("compared_answers").asInt())
                .as("26 windows of 5 queries")
                .isEqualTo(130);
        assertThat(report.path("faults")).hasSize(2);
    }

    @Test
    void theDemoShowsAnomaliesTakesFaultsAndStopsWithAVerdict() throws Exception {
        try (var demo = new Installation(directory, "demo")) {
            demo.awaitOutput("score ");
            Matcher link = Pattern.compile("&lab=(\\S+)&lab_token=(\\w+)").matcher(demo.output());
            assertThat(link.find()).isTrue();
            String panel = URLDecoder.decode(link.group(1), StandardCharsets.UTF_8);
            String token = link.group(2);

            assertThat(post(panel + "/kill", "wrong", "{\"node\": \"ams-1\"}").statusCode())
                    .isEqualTo(401);
            assertThat(post(panel + "/kill", token, "{\"node\": \"atlantis-1\"}")
                            .statusCode())
                    .isEqualTo(400);
            assertThat(post(panel + "/cut", token, "{\"between\": [\"ams\", \"nyc\"], \"seconds\": 120}")
                            .body())
                    .contains("\"cuts\":[[\"ams\",\"nyc\"]]", "\"down\":[]");
            assertThat(post(panel + "/kill", token, "{\"node\": \"sin-2\", \"seconds\": 3}")
                            .body())
                    .contains("\"down\":[\"sin-2\"]");
            demo.awaitOutput("over: kill sin-2");
            Matcher console = Pattern.compile("(\\S+)/#token=([^&]+)").matcher(demo.output());
            assertThat(console.find()).isTrue();
            String replacement = "CREATE OR REPLACE QUERY anomalies AS SELECT COUNT(*) AS n FROM measurements";
            assertThat(post(console.group(1) + "/v1/queries", console.group(2), replacement)
                            .statusCode())
                    .isBetween(200, 202);
            demo.awaitOutput("anomalies was replaced");
            demo.askToStop();

            demo.assertSucceedsAndLeavesNoProcess();
            assertThat(demo.output()).endsWith("The promises held.\n");
        }
    }

    private static HttpResponse<String> post(String url, String token, String body) throws Exception {
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(URI.create(url))
                    .header("Authorization", "Bearer " + token)
                    .POST(HttpRequest.BodyPublishers.ofString(body))
                    .build();
            return http.send(request, HttpResponse.BodyHandlers.ofString());
        }
    }
}
