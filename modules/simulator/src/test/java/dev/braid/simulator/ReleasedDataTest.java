package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.api.Api;
import dev.braid.catalog.Query;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.frame.Batch;
import dev.braid.frame.BatchParser;
import dev.braid.frame.ExportLine;
import dev.braid.frame.JsonRows;
import dev.braid.frame.LateRows;
import dev.braid.frame.Schema;
import dev.braid.ingest.ExportOutcome;
import dev.braid.ingest.SaveOutcome;
import dev.braid.ingest.SealedLog;
import dev.braid.node.NodeCore;
import dev.braid.operators.plan.Planner;
import dev.braid.replica.table.TableName;
import dev.braid.results.ResultSeries;
import dev.braid.results.ResultWindow;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.sql.ReferenceRun;
import dev.braid.sql.SqlPlanner;
import dev.braid.wire.Windows;
import dev.braid.world.World;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Today's nodes start on the disks of earlier releases' nodes, which were killed under load. The world is virtual so
 * that its clocks can be set to that moment. checks/released-data made the recordings.
 */
class ReleasedDataTest {
    private static final List<String> STREAMS = List.of("measurements", "route_changes");
    private static final List<String> FROM_0_5 = List.of("a19d894f", "7e0386d6", "583111f9");
    private static final List<String> FROM_0_6 = List.of("7e0386d6", "583111f9");
    private static final int WINDOWS_AFTER = 70;
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final ObjectMapper JSON = new ObjectMapper();

    @TempDir
    Path directory;

    private final World world = new World(1);
    private final Map<List<Object>, List<LateRows>> arrivals = new HashMap<>();
    private long clockOffsetMillis;
    private SimulatedCluster cluster;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "79992af",
                "c73b1ab",
                "f52223d5",
                "38dce010",
                "38dce010-tables",
                "a19d894f",
                "7e0386d6",
                "583111f9"
            })
    void everythingIsThereAndTheQueriesGoOnFromTheirState(String release) throws IOException {
        Map<String, byte[]> files = unpack(release);
        List<String> delivered = Files.readAllLines(directory.resolve("windows.jsonl"));
        long last = JSON.readTree(delivered.getLast()).get("window").asLong();
        List<NodeId> nodes = start(files, Windows.endMillis(last));

        var batches = new TreeMap<String, List<Batch>>();
        for (String stream : STREAMS) batches.put(stream, new ArrayList<>());
        for (long window = last + 1; window <= last + WINDOWS_AFTER; window++) {
            long end = Windows.endMillis(window);
            world.runUntil(() -> world.millis() + clockOffsetMillis >= end, PATIENCE);
            for (String stream : STREAMS) batches.get(stream).add(send(nodes.getFirst(), stream, window));
        }

        assertThat(cluster.catalog().revokedTokens()).containsExactly("former-colleague");
        for (String stream : STREAMS) {
            List<String> lines = Files.readAllLines(directory.resolve(stream + ".jsonl"));
            for (NodeId node : nodes)
                assertThat(export(node, stream, last - lines.size() + 1, last))
                        // Exports have these fields from 0.5 on.
                        .map(line -> FROM_0_5.contains(release)
                                ? line
                                : line.replaceAll("\"saved_as\":\"\\p{XDigit}{32}\",|,\"arrived\":\\d+", ""))
                        .containsExactlyInAnyOrderElementsOf(lines);
            for (String line : lines)
                if (line.contains("\"late_windows\":[]")) batches.get(stream).add(parse(stream, line));
                else if (line.contains("\"arrived\"")) noteArrival(stream, line);
        }
        assertAreUnchanged(delivered, nodes);
        if (FROM_0_5.contains(release))
            assertThat(JSON.readTree(request(nodes.getFirst(), "GET", "tables/owners/rows", ""))
                            .findValuesAsText("customer"))
                    .containsExactlyInAnyOrder("Aurora", "Cirrus");
        if (FROM_0_6.contains(release)) assertTenantsKeepTheirRows(nodes.getFirst(), last + WINDOWS_AFTER);
        if (release.startsWith("38dce010") || FROM_0_5.contains(release)) {
            assertThat(cluster.catalog().queries().stream()
                            .filter(query -> query.name().equals("replaced"))
                            .map(query -> query.lineage().firstVersion())
                            .toList())
                    .hasSizeGreaterThan(1)
                    .satisfies(firsts -> assertThat(Set.copyOf(firsts)).hasSize(1));
            assertThat(delivered.toString()).contains("{\"old_name\":8}", "{\"new_name\":8}");
            assertThat(rows(nodes.getFirst(), "replaced", last + WINDOWS_AFTER)).isEqualTo("[{\"new_name\":8}]");
            assertThat(Files.readString(directory.resolve("measurements.jsonl")))
                    .contains("straggler-60", "unstamped", "late-one-off", "\"ttl\":64");
        }
        for (var declared : new SqlPlanner().plan(List.of(), Files.readString(directory.resolve("queries.sql"))))
            if (declared instanceof Planner.DeclaredQuery query)
                assertEqualsReference(nodes.getLast(), query, batches, last + WINDOWS_AFTER);
    }

    @ParameterizedTest
    @ValueSource(strings = {"c73b1ab", "f52223d5", "38dce010", "a19d894f", "7e0386d6", "583111f9"})
    void aTableOfAnEarlierReleaseOutlivesItsInputAndItsQuerysVersion(String release) throws IOException {
        Map<String, byte[]> files = unpack(release);
        long last = JSON.readTree(
                        Files.readAllLines(directory.resolve("windows.jsonl")).getLast())
                .get("window")
                .asLong();
        NodeId node = start(files, Windows.endMillis(last)).getFirst();
        request(node, "PUT", "retention", "{\"retention_s\": 60}");
        long next = last + 1;
        SealedLog log = cluster.running(node).member().ingest().sealedLog("ams");
        while (log.oldestKept() <= last && next < last + 300) next = feed(node, next, 1);
        assertThat(log.oldestKept()).isGreaterThan(last);

        next = feed(node, next, 8);
        Set<String> before = lossByOrigin(node, next);
        assertThat(before.toString()).contains("origin_as");
        String sql = cluster.catalog().queries().stream()
                .filter(query -> query.name().equals("loss_by_origin"))
                .findFirst()
                .orElseThrow()
                .sql()
                .replace("CREATE QUERY", "CREATE OR REPLACE QUERY");
        for (String column : List.of("dropped", "missed")) {
            request(node, "POST", "queries", sql.replace("loss_percent", column));
            next = feed(node, next, 24);
            assertThat(lossByOrigin(node, next).toString())
                    .isEqualTo(before.toString().replace("loss_percent", column));
        }
    }

    @Test
    void tablesThatAreNowPlannedOrNamedOtherwiseKeepTheirFilesAndOutliveAReplacement() throws IOException {
        Map<String, byte[]> files = unpack("f52223d5-tables");
        long last = JSON.readTree(
                        Files.readAllLines(directory.resolve("windows.jsonl")).getLast())
                .get("window")
                .asLong();
        NodeId node = start(files, Windows.endMillis(last)).getFirst();
        var entries = Map.of("filtered", 8, "checkpointed", 8, "joined", 5, "by_customer", 5);
        long next = feed(node, last + 1, 10);
        for (Query query : cluster.catalog().queries())
            if (List.of("filtered", "joined").contains(query.name()) && query.firstWindow() < last) {
                String name = "tables/" + TableName.of(query.tables().getFirst().table(), 0, "ams");
                assertThat(files.keySet()).anyMatch(file -> file.startsWith(node + "/" + name));
                assertThat(cluster.machine(node).disk().copy().keySet()).anyMatch(file -> file.startsWith(name));
            }
        // 0.3 has filled its table with the rows of by_customer.
        assertThat(cluster.catalog().queries())
                .filteredOn(query -> query.stoppedBecause() != null)
                .singleElement()
                .matches(query ->
                        query.name().equals("by_city") && query.stoppedBecause().startsWith("state-lost"));
        request(node, "PUT", "retention", "{\"retention_s\": 60}");
        SealedLog log = cluster.running(node).member().ingest().sealedLog("ams");
        while (log.oldestKept() <= last && next < last + 300) next = feed(node, next, 1);
        assertThat(log.oldestKept()).isGreaterThan(last);

        List<String> texts = cluster.catalog().queries().stream()
                .filter(query -> entries.containsKey(query.name()))
                .map(Query::sql)
                .toList();
        request(node, "POST", "queries", String.join(";", texts));
        request(
                node,
                "POST",
                "queries",
                String.join(";", texts).replace("CREATE", "CREATE OR REPLACE").replace("entries", "n"));
        next = feed(node, next, 15);
        for (String name : new TreeSet<>(entries.keySet()))
            assertThat(rows(node, name, next - 1)).as(name).isEqualTo("[{\"n\":%d}]", entries.get(name));
    }

    @Test
    void anEarlierReleasesQueryWhoseBoundOnTimeCannotTakeEffectIsStoppedUntilItIsMended() throws IOException {
        Map<String, byte[]> files = unpack("c73b1ab-time-bound");
        long last = JSON.readTree(
                        Files.readAllLines(directory.resolve("windows.jsonl")).getLast())
                .get("window")
                .asLong();
        NodeId node = start(files, Windows.endMillis(last)).getFirst();
        long next = feed(node, last + 1, 15);
        assertThat(cluster.catalog().queries())
                .filteredOn(query -> query.stoppedBecause() != null)
                .singleElement()
                .satisfies(query -> {
                    assertThat(query.name()).isEqualTo("recent");
                    assertThat(query.stoppedBecause()).contains("reaches 300 s back", "HOP");
                });
        request(
                node,
                "POST",
                "queries",
                "CREATE OR REPLACE QUERY recent AS SELECT COUNT(*) AS n FROM HOP(TABLE measurements, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '5' MINUTE)");
        next = feed(node, next, 10);
        assertThat(JSON.readTree(rows(node, "recent", next - 1)).at("/0/n").asLong())
                .as("the pings of five minutes, of which the last 10 s had 30")
                .isGreaterThanOrEqualTo(30);
    }

    @Test
    void eachLateBatchOfAReleaseWithoutNoticesArrivesOnce() throws IOException {
        Map<String, byte[]> files = unpack("38dce010");
        long last = JSON.readTree(
                        Files.readAllLines(directory.resolve("windows.jsonl")).getLast())
                .get("window")
                .asLong();
        NodeId node = start(files, Windows.endMillis(last)).getFirst();
        long next = feed(node, last + 1, 20);
        cluster.machine(node).kill();
        cluster.machine(node).start();
        world.runFor(Duration.ofSeconds(10));
        next = feed(node, next, 20);

        var arrived = new ArrayList<LateRows>();
        for (long window : LongStream.range(last, next - 2).toArray())
            arrived.addAll(this.<List<LateRows>>ask(
                    node,
                    (member, reply) -> member.ingest()
                            .sealedLog("ams")
                            .readArrivals(window, "measurements", reply, () -> fail("gone"))));
        assertThat(arrived)
                .map(late -> late.batch().source())
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(
                        Files.readAllLines(directory.resolve("measurements.jsonl")).stream()
                                .filter(line -> !line.contains("\"late_windows\":[]"))
                                .map(line -> parse("measurements", line))
                                .filter(batch -> batch.rowCount() > 0)
                                .map(Batch::source)
                                .toList());
    }

    @Test
    void aQueryCannotWaitForLateRowsWhoseArrivalNobodyNoted() throws IOException {
        Map<String, byte[]> files = unpack("38dce010");
        long last = JSON.readTree(
                        Files.readAllLines(directory.resolve("windows.jsonl")).getLast())
                .get("window")
                .asLong();
        NodeId node = start(files, Windows.endMillis(last)).getFirst();
        long next = feed(node, last + 1, 20);
        String sql = "CREATE QUERY waits WITH (allowed_lateness = '30 s') AS SELECT COUNT(*) AS n FROM measurements";

        var past = new Api.Request(
                "POST",
                List.of("queries"),
                Map.of("from", Long.toString(last - 90)),
                sql.getBytes(StandardCharsets.UTF_8));
        Api.Response refusal = ask(node, (member, reply) -> member.api().handle(past, reply));
        assertThat(refusal.status()).isEqualTo(422);
        assertThat(new String(refusal.json(), StandardCharsets.UTF_8)).contains("did not note when late ones came");
        request(node, "POST", "queries", sql);

        long first = cluster.catalog().queries().getLast().firstWindow();
        assertThat(first).isBetween(last, next);
        feed(node, next, 35);
        assertThat(rows(node, "waits", first + 1)).isEqualTo("[{\"n\":3}]");
    }

    @Test
    void theQueriesOfRelease05LoseItsFaultsAndNoWindowThatTheyGaveChanges() throws IOException {
        Map<String, byte[]> files = unpack("a19d894f-faults");
        List<String> delivered = Files.readAllLines(directory.resolve("windows.jsonl"));
        long last = JSON.readTree(delivered.getLast()).get("window").asLong();
        assertThat(delivered.toString()).contains("\"was\":null").doesNotContain("\"was\":120");
        // The stored plans of these three must compute what they gave again.
        files.keySet().removeIf(name -> name.matches(".*/(results|replica)/[567]-.*\\.w1"));
        List<NodeId> nodes = start(files, Windows.endMillis(last));
        NodeId node = nodes.getFirst();
        long next = feed(node, last + 1, 30);
        String late =
                "{\"source\": \"behind\", \"from\": %d000, \"until\": %d000, \"last\": true, \"rows\": [{\"ts\": %1$d000, \"target\": \"198.18.1.1\"}]}";
        Batch batch = parse("measurements", late.formatted(next - 8, next - 7));
        this.<SaveOutcome>ask(node, (member, reply) -> member.ingest().save("ams", "measurements", batch, reply));
        next = feed(node, next, 6);

        assertAreUnchanged(delivered, nodes);
        for (String name : List.of("lagging", "lagging.europe"))
            assertThat(rows(node, name, next - next % 3 - 1)).as(name).isEqualTo("[{\"sent\":9,\"was\":9}]");
        assertThat(JSON.readTree(rows(node, "last_routed", next - 1)).valueStream())
                .filteredOn(row -> row.get("source").asText().equals("behind"))
                .singleElement()
                .matches(row -> row.get("origin_as").isNumber());
        assertThat(cluster.catalog().queries())
                .filteredOn(Query::isOpen)
                .allMatch(query -> query.sitesLackingInTables().isEmpty())
                .filteredOn(query -> query.name().equals("last_heard"))
                .singleElement()
                .matches(query -> query.tables().getFirst().table().hasFinalSums());
    }

    @Test
    void readersOfResultsGoOnFromTheirState() throws IOException {
        Map<String, byte[]> files = unpack("583111f9-readers");
        List<String> delivered = Files.readAllLines(directory.resolve("windows.jsonl"));
        long last = JSON.readTree(delivered.getLast()).get("window").asLong();
        List<NodeId> nodes = start(files, Windows.endMillis(last));
        NodeId node = nodes.getFirst();
        long next = feed(node, last + 1, 70);

        assertAreUnchanged(delivered, nodes);
        for (long window = last + 1; window < next; window++) {
            long fed = Math.min(window - last, 60);
            assertThat(rows(node, "prefixes", window)).isEqualTo("[{\"n\":8}]");
            long recorded = 0;
            for (long earlier = window - 59; earlier <= last; earlier++)
                recorded += sum(rows(node, "sent", earlier), "n");
            assertThat(sum(rows(node, "sent_in_a_minute", window), "n")).isEqualTo(recorded + 3 * fed);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"7e0386d6-sites", "583111f9-sites"})
    void aSuspensionGoesOnAndItsSiteCountsAgainAfterAResume(String release) throws IOException {
        Map<String, byte[]> files = unpack(release);
        // The virtual network takes its delays from these.
        Path file = directory.resolve("cluster.yaml");
        Files.writeString(file, Files.readString(file).replace("europe\n", "europe\n    location: [52, 5]\n"));
        List<String> delivered = Files.readAllLines(directory.resolve("windows.jsonl"));
        long last = JSON.readTree(delivered.getLast()).get("window").asLong();
        List<NodeId> nodes = start(files, Windows.endMillis(last));
        NodeId node = nodes.getFirst(), far = nodes.get(3);
        long next = feed(node, last + 1, 10);
        assertAreUnchanged(delivered, nodes.subList(0, 3));
        assertTenantsKeepTheirRows(node, next - 1);
        assertThat(rows(node, "kept", next - 1)).isEqualTo("[{\"n\":3}]");
        long withoutIt = sum(rows(node, "day_of_rows", next - 1), "sent");

        request(node, "POST", "sites/fra/resume", "");
        long resumed = next;
        while (next < resumed + 30) {
            next = feed(node, next, 1);
            String cover = "{\"source\": \"far\", \"from\": %d000, \"until\": %d000, \"rows\": []}";
            Batch batch = parse("measurements", cover.formatted(next == resumed + 1 ? last + 1 : next - 1, next));
            assertThat(this.<SaveOutcome>ask(
                            far, (member, reply) -> member.ingest().save("fra", "measurements", batch, reply)))
                    .isInstanceOf(SaveOutcome.Saved.class);
        }
        long itsRows = 0;
        for (String line : Files.readAllLines(directory.resolve("fra.jsonl")))
            if (line.contains("\"late_windows\":[]"))
                itsRows += parse("measurements", line).rowCount();
        assertThat(itsRows).isGreaterThan(500);
        assertThat(sum(rows(node, "day_of_rows", next - 1), "sent")).isEqualTo(withoutIt + 3 * 30 + itsRows);
    }

    private static long sum(String rows, String column) throws IOException {
        return JSON.readTree(rows).findValues(column).stream()
                .mapToLong(JsonNode::asLong)
                .sum();
    }

    private void assertAreUnchanged(List<String> delivered, List<NodeId> nodes) throws IOException {
        for (NodeId node : nodes)
            for (String line : delivered) {
                JsonNode event = JSON.readTree(line);
                assertThat(line)
                        .endsWith(rows(
                                        node,
                                        event.get("query").asText(),
                                        event.get("window").asLong()) + "}");
            }
    }

    /** The key of {@code rules} lacks its tenant column, and that of {@code notes} has it. */
    private void assertTenantsKeepTheirRows(NodeId node, long window) throws IOException {
        assertThat(JSON.readTree(request(node, "GET", "tables/rules/rows", "")).findValuesAsText("most"))
                .containsExactlyInAnyOrder("10", "25");
        assertThat(JSON.readTree(request(node, "GET", "tables/notes/rows", "")).findValuesAsText("note"))
                .containsExactly("a");
        assertThat(rows(node, "ruled", window))
                .isEqualTo("[{\"customer\":\"Aurora\",\"most\":10},{\"customer\":\"Borealis\",\"most\":25}]");
    }

    /** Returns the window after those that it has sent. */
    private long feed(NodeId node, long first, int windows) {
        for (long window = first; window < first + windows; window++) {
            long end = Windows.endMillis(window);
            world.runUntil(() -> world.millis() + clockOffsetMillis >= end, PATIENCE);
            for (String stream : STREAMS) send(node, stream, window);
        }
        return first + windows;
    }

    /** The results of one round of pings, to routes that only the table knows of. */
    private Set<String> lossByOrigin(NodeId node, long before) {
        var all = new TreeSet<String>();
        for (long window = before - 8; window < before; window++) all.add(rows(node, "loss_by_origin", window));
        return all;
    }

    private byte[] request(NodeId node, String method, String path, String body) {
        Api.Response response = Requests.send(cluster, node, method + " " + path, body);
        assertThat(response.status())
                .as(() -> new String(response.json(), StandardCharsets.UTF_8))
                .isEqualTo(200);
        return response.json();
    }

    private Map<String, byte[]> unpack(String release) throws IOException {
        var files = new TreeMap<String, byte[]>();
        try (var zip = new ZipInputStream(getClass().getResourceAsStream("/released/" + release + ".zip"))) {
            for (var entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry())
                if (!entry.isDirectory()) files.put(entry.getName(), zip.readAllBytes());
        }
        for (var file : files.entrySet())
            if (!file.getKey().contains("/")) Files.write(directory.resolve(file.getKey()), file.getValue());
        return files;
    }

    private List<NodeId> start(Map<String, byte[]> files, long nowMillis) throws IOException {
        List<NodeId> nodes = boot(files, nowMillis);
        assertThat(world.runUntil(() -> nodes.stream().allMatch(cluster::ready), PATIENCE))
                .as(cluster::complaints)
                .isTrue();
        return nodes;
    }

    private List<NodeId> boot(Map<String, byte[]> files, long nowMillis) throws IOException {
        cluster =
                new SimulatedCluster(world, ClusterFile.read(directory.resolve("cluster.yaml")), new SqlPlanner(), 10);
        clockOffsetMillis = nowMillis - world.millis();
        List<NodeId> nodes = cluster.topology.nodes().stream().map(Node::id).toList();
        for (NodeId node : nodes) {
            var disk = new TreeMap<String, byte[]>();
            files.forEach((name, content) -> {
                if (name.startsWith(node + "/")) disk.put(name.substring(name.indexOf('/') + 1), content);
            });
            cluster.machine(node).disk().restore(Upgrades.of(disk, new SqlPlanner(), directory));
            cluster.machine(node).stepClock(clockOffsetMillis);
            cluster.machine(node).start();
        }
        return nodes;
    }

    /** Slower pings to the same prefixes, so that results depend on the old baselines and the old routing table. */
    private Batch send(NodeId node, String stream, long window) {
        String ping = "{\"ts\": %d000, \"target\": \"198.18.%d.1\", \"rtt_us\": %%s}".formatted(window, window % 8);
        String rows =
                stream.equals("measurements") ? (ping + "," + ping + "," + ping).formatted(null, 50_000, 60_000) : "";
        Batch batch = parse(
                stream,
                "{\"source\": \"%s\", \"from\": %d000, \"until\": %d000, \"rows\": [%s]}"
                        .formatted(stream, window, window + 1, rows));
        SaveOutcome outcome = ask(node, (member, reply) -> member.ingest().save("ams", stream, batch, reply));
        assertThat(outcome).isInstanceOf(SaveOutcome.Saved.class);
        return batch;
    }

    private void assertEqualsReference(
            NodeId node, Planner.DeclaredQuery query, Map<String, List<Batch>> batches, long last) {
        long first = cluster.catalog().queries().getFirst().firstWindow();
        var reference = new ReferenceRun(query.plan(), List.of("europe"), first);
        String expected = "[]";
        for (long window = first; window <= last; window++) {
            var inputs = new ArrayList<ReferenceRun.Input>();
            for (String stream : STREAMS)
                inputs.add(new ReferenceRun.Input(
                        "ams",
                        "europe",
                        stream,
                        batches.get(stream),
                        arrivals.getOrDefault(List.of(stream, window), List.of())));
            expected = new String(JsonRows.array(reference.next(inputs)), StandardCharsets.UTF_8);
            assertThat(rows(node, query.name(), window))
                    .as("%s in %d", query.name(), window)
                    .isEqualTo(expected);
            if (window == last - WINDOWS_AFTER + 1) assertThat(expected).isNotEqualTo("[]");
        }
    }

    private String rows(NodeId node, String query, long window) {
        ResultSeries feed = cluster.running(node).member().results().feed(query);
        assertThat(world.runUntil(() -> feed.nextWindow() > window, PATIENCE))
                .as(cluster::complaints)
                .isTrue();
        List<ResultWindow> read = ask(node, (_, reply) -> feed.read(window, reply, () -> fail(window + " is gone")));
        return new String(read.getFirst().rowsJson(), StandardCharsets.UTF_8);
    }

    private List<String> export(NodeId node, String stream, long first, long last) {
        ExportOutcome outcome =
                ask(node, (member, reply) -> member.ingest().export("ams", stream, first, last, false, reply));
        var lines = new ArrayList<String>();
        while (true) {
            List<ExportOutcome.SavedBatch> page =
                    ask(node, (_, reply) -> ((ExportOutcome.Pages) outcome).next(reply, reason -> fail(reason)));
            if (page.isEmpty()) return lines;
            for (var saved : page)
                lines.add(new String(
                                new ExportLine(saved.batch(), schema(stream), saved.lateWindows(), saved.arrived())
                                        .next(Integer.MAX_VALUE),
                                StandardCharsets.UTF_8)
                        .strip());
        }
    }

    private void noteArrival(String stream, String line) throws IOException {
        JsonNode saved = JSON.readTree(line);
        List<Long> windows =
                saved.get("late_windows").valueStream().map(JsonNode::asLong).toList();
        arrivals.computeIfAbsent(List.of(stream, saved.get("arrived").asLong()), _ -> new ArrayList<>())
                .add(new LateRows(parse(stream, line), windows));
    }

    private Batch parse(String stream, String json) {
        byte[] bytes = json.getBytes(StandardCharsets.UTF_8);
        return new BatchParser(schema(stream)).json(bytes, 0, bytes.length, 0).batch();
    }

    private Schema schema(String stream) {
        return cluster.catalog().findStream(stream).schema();
    }

    private <T> T ask(NodeId node, BiConsumer<NodeCore, Consumer<T>> request) {
        var replies = new ArrayList<T>();
        cluster.call(node, request, replies::add, () -> fail(node + " did not answer"));
        world.runUntil(() -> !replies.isEmpty(), PATIENCE);
        return replies.getFirst();
    }
}
