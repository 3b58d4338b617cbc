package dev.braid.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.braid.cluster.SecretFile;
import dev.braid.frame.BatchParser;
import dev.braid.frame.RowOrder;
import dev.braid.frame.Schema;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** What {@code braid export} makes of one mock node's answers. */
class ExportCommandTest {
    private static final String STREAM = """
            {"columns": [{"name": "ts", "type": "TIMESTAMP"}, {"name": "d", "type": "DOUBLE"}, {"name": "b", "type": "BOOLEAN"}],
             "latest_from": {"older": 99, "whole": 100}, "newest_latest_from": {"older": 101, "whole": 100},
             "left_out": [{"query": "q", "sites": ["ams"], "first_window": 90, "end_window": 101},
                          {"query": "open", "sites": ["ams", "fra"], "first_window": 101, "end_window": null},
                          {"query": "earlier", "sites": ["ams"], "first_window": 90, "end_window": 100},
                          {"query": "elsewhere", "sites": ["fra"], "first_window": 90, "end_window": null}]}""";
    private static final String CATALOG = """
            {"sites": [{"name": "ams", "region": "eu", "streams": ["s"], "ingest": [["n"]], "nodes": [{"name": "n", "http": "%s"}]}%s]}""";
    private static final String LOST_SITE = """
            , {"name": "fra", "region": "eu", "streams": ["s"], "ingest": [[]], "nodes": []}""";
    private static final String BATCH = """
            {"source":"p","from":100000,"until":101000,"rows":[{"ts":100000,"d":-0.0,"b":true}],"late_windows":[]}""";

    @TempDir
    Path directory;

    private final List<String> shownMeanwhile = new CopyOnWriteArrayList<>();
    private HttpServer node;
    private volatile boolean hearsPlacer = true;
    private volatile String batches = BATCH;
    private volatile String otherSites = "";
    private int status;

    @BeforeEach
    void start() throws IOException {
        node = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        String address = "127.0.0.1:" + node.getAddress().getPort();
        node.createContext("/", exchange -> {
            String path = exchange.getRequestURI().getPath();
            shownMeanwhile.addAll(List.of(directory.toFile().list((_, name) -> !name.startsWith("."))));
            String answer = path.endsWith("batches")
                    ? batches
                    : path.endsWith("/s") ? STREAM : CATALOG.formatted(address, otherSites);
            if (path.endsWith("status")) answer = "{\"from_placer\": " + hearsPlacer + "}";
            // Its table trio is down.
            boolean readsTables = path.endsWith("catalog")
                    && !"rows=false".equals(exchange.getRequestURI().getQuery());
            exchange.sendResponseHeaders(readsTables ? 503 : 200, 0);
            exchange.getResponseBody().write(answer.getBytes(StandardCharsets.UTF_8));
            exchange.close();
        });
        node.start();
        Files.writeString(directory.resolve("key"), SecretFile.newKey());
        Files.writeString(
                directory.resolve("cluster.yaml"),
                "secret_file: key\nsites: [{name: ams, region: eu, nodes: [{name: n, peer: \"127.0.0.1:1\", http: \"%s\"}]}]"
                        .formatted(address));
    }

    @AfterEach
    void stop() {
        node.stop(0);
    }

    @Test
    void aNegativeZeroStaysOneSoThatTheBatchIsKnownAgain() throws Exception {
        var schema = Schema.parse("ts TIMESTAMP, d DOUBLE, b BOOLEAN");
        byte[] line = BATCH.getBytes(StandardCharsets.UTF_8);
        var identity = RowOrder.identity(
                new BatchParser(schema).json(line, 0, line.length, -1).batch(), schema);
        assertThat(export("--only=d=0")).contains("\"d\":-0.0", identity.toString());
    }

    @Test
    void aFileWithNoRowsSaysItsSpanAndWhereEachQuerysTablesBegan() throws Exception {
        batches = "\n";
        assertThat(export("--only=d=7"))
                .contains(
                        "\"span\":{\"from\":100,\"to\":102}",
                        "\"only\":{\"d\":[\"7\"]}",
                        "\"latest_from\":{\"older\":99,\"whole\":100}",
                        "\"newest_latest_from\":{\"older\":101,\"whole\":100}");
    }

    @Test
    void aSiteThatItDoesWithoutIsNamedWithTheQueriesThatLeftItOut() throws Exception {
        otherSites = LOST_SITE;
        assertThat(export("--without-site=fra").lines().filter(line -> line.contains("without_site")))
                .singleElement()
                .asString()
                .contains("\"site\":\"fra\"", "{\"query\":\"elsewhere\",\"from\":100,\"to\":102}");
    }

    @Test
    void theFileSaysWhichQueriesLeftTheSiteOut() throws Exception {
        assertThat(export("--only=site=ams"))
                .contains(
                        "\"left_out\":[{\"query\":\"q\",\"from\":100,\"to\":100},{\"query\":\"open\",\"from\":101,\"to\":102}]");
    }

    @Test
    void soDoesOneInWhichTheSiteHasNoRows() throws Exception {
        batches = "\n";
        assertThat(export("--only=site=ams")).contains("\"rows\":[]", "\"left_out\":[{", "\"site\":\"ams\"");
    }

    @Test
    void lateRowsFromBeforeTheSpanAreInItIfTheyArrivedThere() throws Exception {
        String batch = """
                {"source":"p","from":98000,"until":101000,"rows":[{"ts":98000},{"ts":99000},{"ts":100000}],\
                "late_windows":[98,100],"arrived":%d}""";
        batches = batch.formatted(102);
        assertThat(export("--only=site=ams").lines().skip(1))
                .satisfiesExactly(
                        own -> assertThat(own)
                                .contains("[{\"ts\":100000}]", "\"arrived\":102")
                                .doesNotContain("before_span"),
                        early -> assertThat(early)
                                .contains("[{\"ts\":98000}]", "\"arrived\":102", "\"before_span\":true"));
        batches = batch.formatted(103);
        assertThat(export("--only=site=ams")).doesNotContain("98000");
    }

    @Test
    void theRowsThatAreLeftKeepTheirInputOrder() throws Exception {
        batches = """
                {"source":"p","from":99000,"until":101000,"rows":[{"ts":99000},{"ts":100000},{"ts":100001}],\
                "input_order":[[1,1],null,[3,3]],"late_windows":[]}""";
        assertThat(export("--only=site=ams")).contains("\"input_order\":[null,[3,3]]");
    }

    @Test
    void aTruthValueIsReadInAnyCaseOrRefused() throws Exception {
        assertThat(export("--only=b=TRUE")).contains("\"b\":true");
        assertThatThrownBy(() -> export("--only=b=maybe")).hasMessageContaining("maybe");
    }

    @Test
    void aCatalogThatMayLackASuspensionIsNotTrustedInSilence() throws Exception {
        hearsPlacer = false;
        assertThat(export("--only=site=ams")).contains("\"b\":true");
        assertThat(status).isOne();
    }

    @Test
    void aMisspeltSiteIsNotIgnored() {
        assertThatThrownBy(() -> export("--without-site=asm")).hasMessageContaining("no site is named asm");
    }

    @Test
    void aRunOverTheDirectoryDoesNotSeeAnExportUnderWay() throws Exception {
        export("--only=site=ams");
        assertThat(shownMeanwhile).containsOnly("key", "cluster.yaml");
    }

    @Test
    void theFileIsSyncedBeforeItGetsItsNameAndTheDirectoryAfterwards() throws Exception {
        Path events = directory.resolve(".syncs.jfr");
        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            export("--only=site=ams");
            recording.stop();
            recording.dump(events);
        }
        assertThat(RecordingFile.readAllEvents(events).stream()
                        .map(sync -> "" + sync.getString("path"))
                        .filter(path -> path.startsWith(directory.toString())))
                .satisfiesExactly(
                        first -> assertThat(first).endsWith(".partial"),
                        second -> assertThat(Path.of(second).normalize()).isEqualTo(directory));
    }

    private String export(String option) throws Exception {
        Path file = directory.resolve("s.jsonl");
        var command = CommandLine.populateCommand(
                new ExportCommand(), "s", file.toString(), "--from=100", "--to=102", option);
        command.cluster.clusterFile.path = directory.resolve("cluster.yaml");
        status = command.call();
        return Files.readString(file);
    }
}
