package dev.braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.agent.AgentCommand;
import dev.braid.client.Nodes;
import dev.braid.client.WindowReader;
import dev.braid.platform.Tool;
import dev.braid.runner.RunCommand;
import dev.braid.wire.Windows;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** RIPE's recordings go through the agent and real nodes, and the windows must equal those of {@code braid run}. */
@Timeout(600)
class RealInputTest {
    private static final Path SAMPLES = Installation.ROOT.resolve("../shared/samples");
    private static final Path SQL = Installation.ROOT.resolve("examples/lanternet.sql");
    private static final List<String> QUERIES = List.of("anomalies", "region_health", "worst_prefixes");
    private static final ObjectMapper JSON = new ObjectMapper();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final List<Installation> nodes = new ArrayList<>();
    private final List<String> addresses = new ArrayList<>();
    private final HttpClient http = HttpClient.newHttpClient();
    private String readToken;

    @AfterEach
    void stopNodes() {
        nodes.forEach(Installation::close);
    }

    @Test
    void theConsolesWindowsEqualTheReference() throws Exception {
        Assumptions.assumeTrue(Files.exists(SAMPLES));
        startCluster("");
        long first = Windows.of(System.currentTimeMillis());
        CompletableFuture.allOf(
                        replay("atlas", "atlas/k-root-2020.json", 3),
                        replay("atlas", "atlas/anchor-mesh-2020.jsonl", 600),
                        replay("ris-live", "ris-live/stream-2019.jsonl", 0.02))
                .get();
        long last = Windows.of(System.currentTimeMillis());

        Map<String, List<JsonNode>> live = new TreeMap<>();
        for (String query : QUERIES) live.put(query, windows(query, first, last));
        Path measurements = export("measurements", first, last);
        Path changes = export("route_changes", first, last);
        assertThat(rowsIn(measurements)).isEqualTo(2989 + 2999);
        assertThat(parse(Files.readString(measurements)).stream()
                        .filter(batch -> !batch.get("rows").isEmpty())
                        .map(batch -> batch.get("source").asText()))
                .allMatch(source -> source.startsWith("atlas-"))
                .hasSizeGreaterThan(999);
        assertThat(rowsIn(changes)).isEqualTo(787 + 2394);
        for (String query : QUERIES) {
            String printed = execute(
                    new RunCommand(),
                    SQL,
                    "--query=" + query,
                    "--from=" + first,
                    "--to=" + last,
                    "--input=measurements@europe/ams=" + measurements,
                    "--input=route_changes@europe/ams=" + changes);
            assertThat(live.get(query))
                    .as(query)
                    .isEqualTo(parse(printed).stream()
                            .map(window -> window.get("rows"))
                            .toList())
                    .anyMatch(rows -> !rows.isEmpty());
        }
    }

    /** The file announces 1,712 prefixes, and by its end 26 of them are withdrawn by every peer that announced them. */
    @Test
    void theExamplesTableHasEveryPrefixThatSomePeerAnnounces() throws Exception {
        Assumptions.assumeTrue(Files.exists(SAMPLES));
        startCluster(Files.readString(SQL.resolveSibling("loss-by-origin.sql"))
                + "CREATE QUERY table_size AS SELECT COUNT(*) AS prefixes FROM routes;");

        replay("bgpdump", "bgpdump/updates.20160811.1600.txt.gz", 100).get();

        long after = Windows.of(System.currentTimeMillis()) + 2;
        assertThat(windows("table_size", after, after).getFirst()).hasToString("[{\"prefixes\":1686}]");
    }

    private Nodes readers() {
        return Nodes.of(readToken, addresses.toArray(String[]::new));
    }

    private void startCluster(String moreSql) throws Exception {
        var site = new RealCluster(directory, "");
        Path script = Files.writeString(directory.resolve("all.sql"), Files.readString(SQL) + moreSql);
        Path cluster = directory.resolve("cluster.yaml");
        Files.writeString(cluster, Files.readString(cluster).replace(SQL.toString(), script.toString()));
        Files.writeString(directory.resolve("token"), site.token("ingest"));
        readToken = site.token("read");
        for (int n = 0; n < RealCluster.NODES; n++) {
            addresses.add("http://" + site.address(n));
            Path home = directory.resolve("ams-" + n);
            nodes.add(new Installation(
                    home,
                    "node",
                    "--cluster=" + directory.resolve("cluster.yaml"),
                    "--name=ams-" + n,
                    "--data=" + home.resolve("data")));
        }
        for (String address : addresses) get(address + "/ready");
    }

    private CompletableFuture<String> replay(String format, String sample, double speed) {
        return CompletableFuture.supplyAsync(
                () -> execute(
                        new AgentCommand(),
                        "--format=" + format,
                        "--source=" + sample,
                        "--speed=" + speed,
                        "--to=" + String.join(",", addresses),
                        "--token-file=" + directory.resolve("token"),
                        "--spool=" + directory.resolve("spool"),
                        SAMPLES.resolve(sample)),
                Thread::startVirtualThread);
    }

    private List<JsonNode> windows(String query, long first, long last) throws Exception {
        var rows = new ArrayList<JsonNode>();
        try (var reader = new WindowReader(readers(), query, first)) {
            while (rows.size() <= last - first) rows.add(reader.take().rows());
        }
        return rows;
    }

    private Path export(String stream, long first, long last) throws Exception {
        String batches =
                get(addresses.getFirst() + "/v1/streams/" + stream + "/batches?from=" + (first - 1) + "&to=" + last);
        return Files.writeString(directory.resolve(stream + ".jsonl"), batches);
    }

    private String get(String url) throws InterruptedException {
        var request = HttpRequest.newBuilder(URI.create(url))
                .header("Authorization", "Bearer " + readToken)
                .build();
        for (; ; Thread.sleep(200)) {
            var reply = http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                    .exceptionally(_ -> null)
                    .join();
            if (reply == null || reply.statusCode() == 503) continue;
            assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
            return reply.body();
        }
    }

    private static String execute(Tool tool, Object... arguments) {
        var out = new StringWriter();
        assertThat(new CommandLine(tool)
                        .setOut(new PrintWriter(out))
                        .execute(Stream.of(arguments).map(String::valueOf).toArray(String[]::new)))
                .isZero();
        return out.toString();
    }

    private static int rowsIn(Path export) throws IOException {
        return parse(Files.readString(export)).stream()
                .mapToInt(batch -> batch.get("rows").size())
                .sum();
    }

    private static List<JsonNode> parse(String lines) throws IOException {
        return JSON.readerFor(JsonNode.class).<JsonNode>readValues(lines).readAll();
    }
}
