package dev.braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class HistoryTest {
    private static final String QUERY =
            "CREATE OR REPLACE QUERY kept %s AS SELECT target, MAX(rtt_us) AS %s FROM measurements GROUP BY target";

    @Test
    @Timeout(300)
    void aQueryWithARetentionAnswersAboutItsPastThroughAReplacement(@TempDir Path directory) throws Exception {
        try (var cluster = new RealCluster(directory, "");
                var http = HttpClient.newHttpClient()) {
            cluster.startAll();
            String token = cluster.token("admin");
            interface Caller {
                HttpResponse<String> post(String path, String body) throws Exception;
            }
            Caller node = (path, body) -> http.send(
                    HttpRequest.newBuilder(URI.create(cluster.url(0) + "v1/" + path))
                            .header("Authorization", "Bearer " + token)
                            .POST(HttpRequest.BodyPublishers.ofString(body))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());

            String retention = "WITH (retention = '30 d')";
            assertThat(node.post("sql", QUERY.formatted(retention, "first")).statusCode())
                    .isIn(200, 201);
            do {
                node.post(
                        "streams/measurements/batches",
                        "{\"source\":\"p\",\"rows\":[{\"target\":\"192.0.2.7\",\"rtt_us\":7}]}");
                Thread.sleep(200);
            } while (!node.post("select", "SELECT first FROM kept").body().contains("{\"first\":7}"));

            assertThat(node.post("sql", QUERY.formatted("", "later")).body()).contains("would delete its history");
            assertThat(node.post("sql", QUERY.formatted(retention, "later")).statusCode())
                    .isIn(200, 201, 202);
            while (node.post("select", "SELECT later FROM kept").statusCode() != 200) Thread.sleep(200);
            JsonNode answer = new ObjectMapper()
                    .readTree(cluster.outputOf(
                            "sql", "--json", "SELECT DISTINCT target, first FROM kept WHERE later IS NULL"));
            assertThat(answer.path("rows")).hasToString("[{\"target\":\"192.0.2.7\",\"first\":7}]");
            node.post("sql", """
                    CREATE TABLE prices (target INET NOT NULL, price DECIMAL(18, 2), PRIMARY KEY (target));
                    INSERT INTO prices VALUES ('192.0.2.7', 9999999999999999.99), ('192.0.2.8', NULL)""");
            assertThat(node.post("select", "SELECT DISTINCT prices.* FROM prices JOIN kept USING (target)")
                            .body())
                    .contains("[{\"target\":\"192.0.2.7\",\"price\":9999999999999999.99}]");

            // A row that has its receipt is in the next answer, even if it was late.
            assertThat(node.post("sql", "ALTER STREAM measurements SET (retention = '30 d')")
                            .statusCode())
                    .isEqualTo(200);
            long past = System.currentTimeMillis() - 60_000;
            assertThat(node.post(
                                    "streams/measurements/batches",
                                    "{\"source\":\"q\",\"from\":%d,\"until\":%d,\"last\":true,\"rows\":[{\"ts\":%d,\"target\":\"::1\"}]}"
                                            .formatted(past, past + 1, past))
                            .statusCode())
                    .isEqualTo(200);
            assertThat(node.post("select", "SELECT DISTINCT source, late FROM measurements ORDER BY 1")
                            .body())
                    .contains("[{\"source\":\"p\",\"late\":false},{\"source\":\"q\",\"late\":true}]");

            // A site's only probe falls silent, so it seals no more. The past is answered until a late row is waiting.
            String earlier = "SELECT count(*) FROM measurements WHERE late AND ts < now() - INTERVAL '30 s'";
            long now = System.currentTimeMillis();
            node.post(
                    "streams/measurements/batches",
                    "{\"source\":\"dies\",\"from\":%d,\"until\":%d,\"rows\":[]}".formatted(now, now + 2000));
            Thread.sleep(4000);
            assertThat(node.post("select", earlier).body()).contains("[{\"count\":1}]");
            node.post(
                    "streams/measurements/batches",
                    "{\"source\":\"r\",\"rows\":[{\"ts\":%d,\"target\":\"::1\"}]}".formatted(past));
            assertThat(node.post("select", earlier).body()).containsAnyOf("late rows wait", "[{\"count\":2}]");
        }
    }
}
