package dev.braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** {@code braid export} from real nodes, and {@code braid run} on its file. */
@Timeout(600)
class ExportTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void aBacklogIsExportedOnceAndCountsOnlyIfLateRowsAreAskedFor() throws Exception {
        Files.writeString(directory.resolve("count.sql"), """
                CREATE QUERY counted AS SELECT region, site, COUNT(*) AS n FROM measurements GROUP BY region, site;
                """);
        try (var site = new RealCluster(directory, "")) {
            site.startAll();
            long first = System.currentTimeMillis() / 1000 - 100;
            String rows = LongStream.range(first, first + 70)
                    .mapToObj(window ->
                            "{\"ts\": %d000, \"target\": \"192.0.2.7\"}, {\"ts\": %<d999, \"target\": \"2001:db8::1\"}"
                                    .formatted(window))
                    .collect(Collectors.joining(","));
            post(
                    site,
                    "{\"source\": \"p\", \"from\": %d000, \"until\": %d000, \"last\": true, \"rows\": [%s]}"
                            .formatted(first, first + 70, rows));
            site.kill(0);

            String from = "--from=" + (first + 2);
            String to = "--to=" + (first + 66);
            assertThat(site.outputOf("export", "measurements", "all.jsonl.gz", from, to))
                    .contains("Wrote 130 rows");
            site.outputOf(
                    "export",
                    "measurements",
                    "v4.jsonl",
                    from,
                    to,
                    "--only=target=192.0.2.0/24",
                    "--only=region=europe");

            assertThat(run(site, "all.jsonl.gz", "--skip-empty")).isEmpty();
            assertThat(run(site, "all.jsonl.gz", "--count-late").lines())
                    .hasSize(65)
                    .allMatch(line -> line.endsWith("[{\"region\":\"europe\",\"site\":\"ams\",\"n\":2}]}"));
            assertThat(run(site, "v4.jsonl", "--count-late").lines())
                    .hasSize(65)
                    .allMatch(line -> line.endsWith("\"n\":1}]}"));
        }
    }

    private static String run(RealCluster site, String file, String option) throws IOException, InterruptedException {
        String example = Installation.ROOT.resolve("examples/lanternet.sql").toString();
        return site.outputOf("run", example, "count.sql", "--query=counted", "--input=measurements=" + file, option);
    }

    private static void post(RealCluster site, String batch) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(site.url(1) + "v1/streams/measurements/batches"))
                .header("Authorization", "Bearer " + site.token("ingest"))
                .POST(HttpRequest.BodyPublishers.ofString(batch))
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpResponse<String> reply = http.send(request, HttpResponse.BodyHandlers.ofString());
            assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
        }
    }
}
