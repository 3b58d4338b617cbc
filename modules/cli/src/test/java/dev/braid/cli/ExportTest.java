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

    private String token;

    @Test
    void aBacklogIsExportedOnceAndCountsOnlyIfLateRowsAreAskedFor() throws Exception {
        Files.writeString(directory.resolve("count.sql"), """
                CREATE QUERY counted AS SELECT region, site, COUNT(*) AS n FROM measurements GROUP BY region, site;
                """);
        try (var site = new RealCluster(directory, "")) {
            site.startAll();
            token = site.token("ingest");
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

            // Its pieces are cut elsewhere than those of the others.
            site.outputOf(
                    "export", "measurements", "v6.jsonl", "--from=" + (first + 9), to, "--only=target=2001:db8::/32");
            String overlapping =
                    Files.readString(directory.resolve("v4.jsonl")) + Files.readString(directory.resolve("v6.jsonl"));
            site.outputOf("export", "measurements", "some.jsonl", "--from=" + (first + 2), "--to=" + (first + 40));
            Files.writeString(
                    directory.resolve("several.jsonl"),
                    overlapping + Files.readString(directory.resolve("some.jsonl")));
            assertThat(run(site, "several.jsonl", "--count-late")).isEqualTo(run(site, "all.jsonl.gz", "--count-late"));

            // One-offs that differ only in rows that the export leaves out.
            for (int other = 1; other <= 3; other++)
                post(
                        site,
                        "{\"source\": \"o\", \"rows\": [{\"ts\": %d000, \"target\": \"192.0.2.7\"}, {\"ts\": %<d000, \"target\": \"::%d\"}]}"
                                .formatted(first + 80, other));
            site.outputOf(
                    "export",
                    "measurements",
                    "alike.jsonl",
                    "--from=" + (first + 80),
                    "--to=" + (first + 80),
                    "--only=target=192.0.2.7");
            assertThat(run(site, "alike.jsonl", "--count-late").strip()).endsWith("\"n\":3}]}");
        }
    }

    @Test
    void windowsThatASiteStillHoldsAreRefused() throws Exception {
        try (var site = new RealCluster(directory, "")) {
            site.startAll();
            token = site.token("ingest");
            // Ahead of the clock, so that the site awaits its only source before that window ends.
            long held = System.currentTimeMillis() / 1000 + 4;
            String batch = "{\"source\": \"p\", \"from\": %d000, \"until\": %d000, \"last\": %b, \"rows\": [%s]}";
            post(site, batch.formatted(held - 1, held, false, ""));
            Thread.sleep(Math.max(0, (held + 1) * 1000 - System.currentTimeMillis()));

            String[] export = {"export", "measurements", "rows.jsonl", "--from=" + held, "--to=" + held};
            Process refused = site.braid(export).start();
            assertThat(refused.errorReader().readAllAsString()).contains("still open");
            assertThat(refused.waitFor()).isEqualTo(2);
            assertThat(directory.resolve("rows.jsonl")).doesNotExist();

            post(
                    site,
                    batch.formatted(
                            held, held + 1, true, "{\"ts\": %d000, \"target\": \"192.0.2.7\"}".formatted(held)));
            while (site.braid(export).start().waitFor() != 0) site.assertAlive();
            assertThat(directory.resolve("rows.jsonl")).content().contains("192.0.2.7");
        }
    }

    private static String run(RealCluster site, String file, String option) throws IOException, InterruptedException {
        String example = Installation.ROOT.resolve("examples/lanternet.sql").toString();
        return site.outputOf("run", example, "count.sql", "--query=counted", "--input=measurements=" + file, option);
    }

    private void post(RealCluster site, String batch) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(site.url(1) + "v1/streams/measurements/batches"))
                .header("Authorization", "Bearer " + token)
                .POST(HttpRequest.BodyPublishers.ofString(batch))
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpResponse<String> reply = http.send(request, HttpResponse.BodyHandlers.ofString());
            assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
        }
    }
}
