package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Api;
import dev.braid.catalog.Baseline;
import dev.braid.catalog.Query;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.ingest.ExpiredWindows;
import dev.braid.operators.plan.Planner;
import dev.braid.results.ResultWindow;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.client.Deliveries;
import dev.braid.simulator.client.SentBatch;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.RememberingPlanner;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.sql.ReferenceRun;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** A small cluster with one query, {@code q}, that counts the keys of a LATEST table. */
abstract class TableScenario {
    static final String STREAMS = """
CREATE STREAM measurements (ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT);
CREATE STREAM route_changes (ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, kind VARCHAR NOT NULL, origin_as BIGINT, as_path VARCHAR);
CREATE VIEW seen AS SELECT ts, target FROM measurements;
CREATE VIEW counted AS SELECT MAX(ts) AS ts, target FROM measurements GROUP BY target;
            CREATE VIEW regional AS SELECT MAX(ts) AS ts, region, target FROM measurements GROUP BY region, target;
            CREATE VIEW either AS SELECT ts, target FROM measurements WHERE rtt_us > 5 UNION ALL SELECT ts, target FROM measurements WHERE rtt_us IS NULL;
            CREATE VIEW paired AS SELECT c.ts, c.target, r.region FROM counted c LEFT JOIN regional r ON c.target = r.target;
            CREATE VIEW repeated AS SELECT c.ts, c.target, l.ts AS earlier FROM counted c LEFT JOIN LATEST(TABLE counted, DESCRIPTOR(ts), DESCRIPTOR(target)) l ON c.target = l.target;
""";
    static final String TABLE = "LATEST(TABLE seen, DESCRIPTOR(ts), DESCRIPTOR(target))";
    static final String DERIVED_TABLE = "LATEST(TABLE counted, DESCRIPTOR(ts), DESCRIPTOR(target))";
    static final String REGIONAL_TABLE = "LATEST(TABLE regional, DESCRIPTOR(ts), DESCRIPTOR(region, target))";
    static final String UNION_TABLE = "LATEST(TABLE either, DESCRIPTOR(ts), DESCRIPTOR(target))";
    static final String JOIN_TABLE = "LATEST(TABLE paired, DESCRIPTOR(ts), DESCRIPTOR(target))";
    static final String NESTED_TABLE = "LATEST(TABLE repeated, DESCRIPTOR(ts), DESCRIPTOR(target))";
    static final Planner PLANNER = new RememberingPlanner();

    final World world = new World(1);
    final Deliveries deliveries = new Deliveries();
    final List<SimulatedSource> sources = new ArrayList<>();
    SimulatedCluster cluster;
    Console console;
    int cores = 1;
    NodeId operatorsNode = new NodeId("s1-1");

    static String query(String column, String table) {
        return "CREATE OR REPLACE QUERY q AS SELECT COUNT(*) AS " + column + " FROM " + table;
    }

    void start(String table) {
        startScript(query("n", table), PLANNER);
    }

    void startScript(String sql, Planner planner) {
        startScript(sql, planner, DrawnGeography.draw(3, world.forkRandom()));
    }

    void startScript(String sql, Planner planner, Topology topology) {
        var file = ClusterFile.of(topology, new byte[32], STREAMS + sql);
        cluster = new SimulatedCluster(world, file, planner, 150);
        cluster.cores = cores;
        cluster.useHistories(this::historyOf);
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(10));
        follow();
    }

    ExpiredWindows historyOf(NodeId node) {
        return ExpiredWindows.NONE;
    }

    void follow() {
        Query query = newest();
        Site site = cluster.topology.sites().stream()
                .filter(Site::consoles)
                .findFirst()
                .orElseThrow();
        console = new Console(cluster, site, 0, "q", query.firstWindow(), deliveries);
    }

    Site site(String name) {
        return cluster.topology.site(name);
    }

    void feed(String site) {
        feed(site, 0);
    }

    void feed(String site, int number) {
        var stream = cluster.catalog().findStream(DrawnGeography.MEASUREMENTS);
        sources.add(new SimulatedSource(cluster, site(site), stream, number, SimulatedSource.Manner.HEDGING));
        sources.getLast().start();
    }

    /** Has q stopped, by a failure at a node that has just restarted. */
    void stopQuery() {
        Query running = newest();
        crashOutOfMemory(cluster.machine(new NodeId("s0-1")));
        assertThat(world.runUntil(() -> cluster.catalog().replicasFor(running).isEmpty(), Duration.ofSeconds(60)))
                .isTrue();
    }

    void crashOutOfMemory(Machine crashed) {
        crashOutOfMemory(crashed, newest());
    }

    void crashOutOfMemory(Machine crashed, Query blamed) {
        crashed.losePower();
        crashed.start();
        cluster.running(new NodeId(crashed.name())).member().replicas().fail(blamed.id(), "its work failed");
    }

    Query newest() {
        return newest("q");
    }

    Query newest(String name) {
        return cluster.catalog().queries().stream()
                .filter(query -> query.name().equals(name))
                .toList()
                .getLast();
    }

    Baseline baseline() {
        return newest().tables().getFirst().baseline();
    }

    void loseTables() {
        loseFiles(name -> name.startsWith("tables/") || name.startsWith("replica/"));
    }

    void loseFiles(Predicate<String> lost) {
        world.machines().forEach(Machine::losePower);
        for (Machine machine : world.machines()) {
            Map<String, byte[]> files = machine.disk().copy();
            files.keySet().removeIf(lost);
            machine.disk().restore(files);
            machine.start();
        }
    }

    long fillAndExpire() {
        feed("s0");
        world.runFor(Duration.ofSeconds(8));
        sources.forEach(SimulatedSource::stop);
        long keys = keysAfter(3);
        assertThat(keys).isGreaterThan(50);
        expire();
        return keys;
    }

    void expire() {
        long now = Windows.of(world.millis());
        assertThat(send("PUT retention", "{\"retention_s\": 60}")).isEqualTo(200);
        assertThat(world.runUntil(() -> oldestKept() > now, Duration.ofSeconds(200)))
                .isTrue();
    }

    /** What the query gives now if it has run without a break over every batch. */
    long keysFromAllInput() {
        return keysFromAllInput("q");
    }

    long keysFromAllInput(String name) {
        Query query = newest(name);
        var inputs = new TreeMap<Long, List<ReferenceRun.Input>>();
        for (SimulatedSource source : sources)
            for (SentBatch sent : source.batches)
                for (long window = sent.firstWindow(); window <= sent.lastWindow(); window++)
                    if (sent.receipt != null && !sent.receipt.lateWindows().contains(window))
                        inputs.computeIfAbsent(window, _ -> new ArrayList<>())
                                .add(new ReferenceRun.Input(
                                        sent.site.name(), sent.site.region(), sent.stream, List.of(sent.batch)));
        var reference = new ReferenceRun(query.plan(), cluster.topology.regions(), inputs.firstKey());
        while (reference.window() <= inputs.lastKey())
            reference.next(inputs.getOrDefault(reference.window(), List.of()));
        return reference.next(List.of()).longs(0).get(0);
    }

    long oldestKept() {
        return cluster.running(new NodeId("s0-1"))
                .member()
                .ingest()
                .sealedLog("s0")
                .oldestKept();
    }

    long keysAfter(int seconds) {
        world.runFor(Duration.ofSeconds(seconds));
        assertThat(console.nextWindow()).as("%s", console).isGreaterThan(Windows.of(world.millis()) - 2);
        return numberIn(deliveries.of("q").lastEntry().getValue());
    }

    static long numberIn(ResultWindow window) {
        String rows = new String(window.rowsJson(), StandardCharsets.UTF_8);
        return Long.parseLong(rows.replaceAll("[^0-9]", ""));
    }

    int send(String line, String body) {
        String[] words = line.split("[ =]", -1);
        var request = new Api.Request(
                words[0],
                List.of(words[1].split("/")),
                words.length > 2 ? Map.of(words[2], words[3]) : Map.of(),
                body.getBytes(StandardCharsets.UTF_8));
        var responses = new ArrayList<Api.Response>();
        SimulatedCluster.Running node = cluster.running(operatorsNode);
        node.loop().schedule(0, () -> node.member().api().handle(request, responses::add));
        world.runUntil(() -> !responses.isEmpty(), Duration.ofSeconds(30));
        return responses.getFirst().status();
    }
}
