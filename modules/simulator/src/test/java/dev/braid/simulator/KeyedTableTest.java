package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.api.Api;
import dev.braid.cluster.NodeId;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.simulator.fault.Nemesis;
import dev.braid.tables.Caller;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables with a primary key: every query sees each change from the window in its reply, whatever happens to nodes and sites. */
class KeyedTableTest extends TableScenario {
    private static final String OWNERS = "CREATE TABLE owners (k BIGINT, v BIGINT, PRIMARY KEY (k));";
    private static final String ALL_ROWS = "CREATE QUERY q AS SELECT k, v FROM owners;";

    @Test
    void aChangeCountsFromTheWindowInItsReplyAndAStatementSeesTheOnesBefore() {
        startScript(OWNERS + ALL_ROWS, PLANNER);
        long first = change("s0-1", "INSERT INTO owners VALUES (1, 10), (2, 20), (3, 20), (1, 11)");
        world.runFor(Duration.ofSeconds(2));

        change("s1-2", "INSERT INTO OWNERS (v, k) VALUES (20, 4)");
        JsonNode deletion = ok("s2-3", "POST sql", "DELETE FROM owners WHERE v = 20 AND k > 2");
        assertThat(deletion.at("/changes/0/deleted").asInt()).isEqualTo(2);
        long replaced = change(
                "s0-2",
                "DELETE FROM owners; INSERT INTO owners VALUES (2, NULL), (5, 50); DELETE FROM owners o WHERE o.k = 5");
        world.runFor(Duration.ofSeconds(4));

        assertThat(rowsIn(first - 1)).isEmpty();
        assertThat(rowsIn(first)).isEqualTo("1=11 2=20 3=20");
        assertThat(rowsIn(replaced)).isEqualTo("2=null");
        assertThat(deliveries.lateFrom(first)).isEmpty();
    }

    @Test
    void aChangeThroughAnotherNodeCountsWithinTwoSecondsWhicheverMemberIsDead() {
        startScript(OWNERS + ALL_ROWS, PLANNER);
        List<NodeId> members = cluster.catalog().topology().tableTrio().members();
        String other = cluster.topology.nodes().stream()
                .filter(node -> !members.contains(node.id()))
                .findFirst()
                .orElseThrow()
                .id()
                .name();
        for (NodeId member : members) {
            cluster.machine(member).kill();
            long sent = world.millis();
            assertThat(Windows.startMillis(change(other, "INSERT INTO owners VALUES (1, 1)")))
                    .isLessThanOrEqualTo(sent + 2000);
            cluster.machine(member).start();
            world.runFor(Duration.ofSeconds(20));
        }
    }

    @Test
    void aTableOutlivesItsLogItsReadersAndEachDisk() {
        start(TABLE);
        change("s1-1", OWNERS + "INSERT INTO owners VALUES (4, 40), (6, 60), (7, 70); DELETE FROM owners WHERE k = 7");
        expire();
        for (NodeId member : cluster.topology.tableTrio().members()) {
            cluster.machine(member).losePower();
            cluster.machine(member).disk().wipe();
            cluster.machine(member).start();
            world.runFor(Duration.ofSeconds(20));
        }

        feed("s0");
        ok(
                "s0-1",
                "POST sql",
                "CREATE OR REPLACE QUERY q WITH (regional_feeds = 'always') AS SELECT MIN(v) AS v"
                        + " FROM (SELECT DISTINCT region, FAMILY(target) AS k FROM measurements) m JOIN owners o ON o.k = m.k");
        assertThat(keysAfter(12)).isEqualTo(40);

        String feed = "q." + site("s0").region();
        new Console(cluster, site("s0"), 0, feed, newest(feed).firstWindow(), deliveries);
        change("s2-1", "INSERT INTO owners VALUES (4, 7)");
        assertThat(keysAfter(5)).isEqualTo(7);
        assertThat(numberIn(deliveries.of(feed).lastEntry().getValue())).isEqualTo(7);
    }

    @ParameterizedTest
    @ValueSource(strings = {"s1", "s2"})
    void aSiteThatIsLostAndSuspendedTakesNoRowAndStopsNoChange(String lost) {
        startScript(
                OWNERS + "CREATE QUERY q AS SELECT (SELECT SUM(v) FROM owners) + COUNT(*) AS n FROM measurements",
                PLANNER);
        change(lost + "-1", "INSERT INTO owners VALUES (1, 1), (2, 2)");
        assertThat(cluster.topology.tableTrio().members())
                .extracting(member -> cluster.topology.siteOf(member).name())
                .containsExactlyInAnyOrder("s0", "s1", "s2");

        world.machines().stream()
                .filter(machine -> machine.name().startsWith(lost))
                .forEach(Machine::kill);
        world.runFor(Duration.ofSeconds(15));
        ok("s0-1", "POST sites/" + lost + "/suspend?force=true", "");
        assertThat(keysAfter(10)).isEqualTo(3);

        change("s0-2", "DELETE FROM owners WHERE v = 1; INSERT INTO owners VALUES (3, 30)");
        assertThat(keysAfter(4)).isEqualTo(32);
        assertThat(Requests.send(cluster, new NodeId("s0-1"), "POST sites/_tables/suspend", "")
                        .status())
                .isEqualTo(404);
    }

    @Test
    void nothingIsDroppedWhileItIsUsed() {
        startScript(
                OWNERS + "CREATE VIEW big_ones AS SELECT * FROM owners WHERE v > 5;" + query("n", "big_ones"), PLANNER);
        change(
                "s0-1",
                "INSERT INTO owners VALUES (1, 10); CREATE STREAM spare (ts TIMESTAMP); CREATE VIEW spares AS SELECT * FROM spare");
        for (String used : List.of("TABLE owners", "VIEW big_ones", "STREAM spare", "STREAM route_changes"))
            assertThat(send("POST sql", "DROP " + used)).as(used).isEqualTo(409);
        assertThat(send("POST sql", "DROP VIEW owners")).isEqualTo(400);
        assertThat(keysAfter(3)).isEqualTo(1);

        assertThat(send("DELETE queries/q", "")).isEqualTo(200);
        assertThat(send("POST queries", "DROP VIEW big_ones; DROP TABLE owners"))
                .isEqualTo(403);
        ok(
                "s0-1",
                "POST sql",
                "DROP VIEW spares; DROP STREAM spare; DROP VIEW IF EXISTS none; DROP VIEW big_ones; DROP TABLE owners;"
                        + "CREATE TABLE owners (name VARCHAR PRIMARY KEY); CREATE STREAM spare (ts TIMESTAMP, n BIGINT)");
        change("s2-2", "INSERT INTO owners VALUES ('new')");
        assertThat(ok("s1-3", "GET tables/owners/rows", "").get("rows")).hasToString("[{\"name\":\"new\"}]");
    }

    @Test
    void aBackupHasTheRowsAndARestoreReplacesNone() {
        start(TABLE);
        change("s0-1", """
                CREATE TABLE kinds (p CIDR PRIMARY KEY, a INET, d DECIMAL(18, 2), f DOUBLE, b BOOLEAN, ts TIMESTAMP, t VARCHAR);
                INSERT INTO kinds VALUES ('10.0.0.0/8', '2001:db8::1', 1234567890123456.78, -1e-3, TRUE, '2027-01-05 10:40:00', 'it''s "é"');
                CREATE QUERY texts AS SELECT t FROM kinds""");
        String rows = rowsOf("kinds");
        assertThat(rows).contains("1234567890123456.78", "-0.001", "1799145600000");
        String backup = new String(
                Requests.send(cluster, new NodeId("s2-1"), "GET catalog", "").json(), StandardCharsets.UTF_8);

        ok("s0-1", "DELETE queries/texts", "");
        ok("s0-1", "POST sql", "DROP TABLE kinds");
        assertThat(ok("s1-2", "POST catalog/restore", backup).get("problems")).isEmpty();
        assertThat(rowsOf("kinds")).isEqualTo(rows);
        assertThat(newest("texts").isOpen()).isTrue();

        ok("s0-1", "PUT tables/kinds/rows", "[{\"p\": \"11.0.0.0/8\"}]");
        ok("s1-2", "POST catalog/restore", backup);
        assertThat(rowsOf("kinds")).contains("11.0.0.0/8").doesNotContain("10.0.0.0/8");
    }

    @Test
    void aScriptIsExplainedBeforeAnyTableExists() {
        start(TABLE);
        for (String request : List.of("POST explain", "POST sql dry_run=true"))
            assertThat(send(
                            request,
                            OWNERS + "INSERT INTO owners VALUES (1, 1); CREATE QUERY other AS SELECT k FROM owners"))
                    .isEqualTo(200);
        assertThat(cluster.catalog().keyedTables()).isEmpty();
    }

    @Test
    void aDryRunChangesNothingHoweverItIsSpelledAndWhereverItIsSent() {
        startScript(OWNERS + ALL_ROWS, PLANNER);
        change("s0-1", "INSERT INTO owners VALUES (1, 10)");
        for (String method : List.of("PUT", "POST")) {
            ok("s1-1", method + " tables/owners/rows dry_run=true", "[{\"k\": 8}]");
            assertThat(send(method + " tables/owners/rows dry_run=true", "[{\"v\": 8}]"))
                    .isEqualTo(400);
        }
        for (String line : List.of(
                "POST sql dry_run=True", "POST sql dry_run=1", "POST sql dryrun=true", "DELETE queries/q dry_run=true"))
            assertThat(send(line, "DELETE FROM owners")).as(line).isEqualTo(400);
        assertThat(rowsOf("owners")).contains("\"rows\":[{\"k\":1,\"v\":10}]");
        assertThat(newest("q").isOpen()).isTrue();
    }

    @Test
    void aQueryThatWaitsForLateRowsSeesEachChangeInItsOwnWindow() {
        startScript(
                OWNERS
                        + "CREATE QUERY q WITH (allowed_lateness = '5 s') AS SELECT k, v + (SELECT COUNT(*) FROM measurements) AS v FROM owners",
                PLANNER);
        long from = change("s1-1", "INSERT INTO owners VALUES (1, 10)");
        world.runFor(Duration.ofSeconds(10));
        assertThat(rowsIn(from - 1)).isEmpty();
        assertThat(rowsIn(from)).isEqualTo("1=10");
    }

    @Test
    void clocksDoNotOrderChanges() {
        startScript(OWNERS + ALL_ROWS, PLANNER);
        cluster.machine(new NodeId("s0-3")).stepClock(3_600_000);
        cluster.machine(new NodeId("s2-3")).stepClock(-3_600_000);
        int value = 0;
        for (String node : List.of("s0-3", "s2-3", "s1-3", "s2-3", "s0-3", "s2-3")) {
            long from = change(node, "INSERT INTO owners VALUES (1, " + ++value + ")");
            assertThat(from - Windows.of(world.millis())).isBetween(0L, 2L);
            assertThat(rowsOf("owners")).contains("\"v\":" + value);
        }
    }

    @Test
    void aNodeWithTooSmallAHeapRefusesToReadATable() {
        startScript(OWNERS + ALL_ROWS, PLANNER);
        ok(
                "s0-1",
                "POST tables/owners/rows",
                IntStream.range(0, 50_000)
                        .mapToObj(k -> "{\"k\":" + k + "}")
                        .toList()
                        .toString());
        cluster.heapBytes = 16 << 20;
        Machine small = cluster.machine(new NodeId("s1-3"));
        small.kill();
        small.start();
        world.runFor(Duration.ofSeconds(10));

        assertThat(Requests.send(cluster, new NodeId("s1-3"), "GET tables/owners/rows", "")
                        .status())
                .isEqualTo(422);
        assertThat(ok("s0-1", "POST sql", "DELETE FROM owners")
                        .at("/changes/0/deleted")
                        .asInt())
                .isEqualTo(50_000);
    }

    @Test
    void aDeadMembersSeatGoesToAnotherNodeOfItsSite() {
        startScript(OWNERS + ALL_ROWS, PLANNER);
        change("s0-1", "INSERT INTO owners VALUES (1, 10)");
        NodeId dead = cluster.topology.tableTrio().members().getLast();
        cluster.machine(dead).kill();

        assertThat(world.runUntil(() -> !cluster.topology.tableTrio().members().contains(dead), Duration.ofMinutes(11)))
                .isTrue();
        List<NodeId> members = cluster.topology.tableTrio().members();
        assertThat(members)
                .extracting(member -> cluster.topology.siteOf(member).name())
                .doesNotHaveDuplicates();
        world.runFor(Duration.ofSeconds(30));
        cluster.machine(members.get(1)).kill();
        assertThat(ok(members.getFirst().name(), "GET tables/owners/rows", "").get("rows"))
                .hasSize(1);
    }

    @Test
    void aBadStatementChangesNothing() {
        startScript(OWNERS + ALL_ROWS, PLANNER);
        for (String bad : List.of(
                "INSERT INTO owners VALUES (NULL, 1)",
                "INSERT INTO owners VALUES (1.5, 1)",
                "INSERT INTO owners VALUES (1)",
                "INSERT INTO owners VALUES (1 + 1, 1)",
                "INSERT INTO owners (k, w) VALUES (1, 1)",
                "INSERT INTO seen VALUES (1, 1)",
                "DELETE FROM owners WHERE w = 1",
                "DELETE FROM owners WHERE k = 1 UNION SELECT 1, 1, 1, 1, 1",
                "DELETE FROM owners WHERE k IN (SELECT rtt_us FROM measurements)",
                "CREATE QUERY wrong AS SELECT nothing FROM owners",
                "CREATE OR REPLACE TABLE owners (k VARCHAR PRIMARY KEY)",
                "DROP TABLE owners"))
            assertThat(send("POST sql", "INSERT INTO owners VALUES (9, 9); " + bad))
                    .as(bad)
                    .isEqualTo(400);
        assertThat(send("POST tables/owners/rows", "[{\"k\": 9}, {\"v\": 1}]")).isEqualTo(400);
        assertThat(rowsOf("owners")).contains("\"rows\":[]");
    }

    /** One client makes changes through any node, each after the last was acknowledged, so every window must show some first few of them. */
    @ParameterizedTest
    @MethodSource("seeds")
    void changesKeepTheirOrderThroughStorms(long seed) {
        writeThroughAStorm(seed, Duration.ofSeconds(31));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aChangeThatItsClientGaveUpOnUndoesNoLaterOne(long seed) {
        writeThroughAStorm(seed, Duration.ofSeconds(1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"INSERT INTO owners VALUES (1, 11)", "DELETE FROM owners"})
    void aChangeThatWaitedAtANodeThatWasCutOffUndoesNoLaterOne(String heldUp) {
        startScript(OWNERS + ALL_ROWS, PLANNER);
        NodeId cutOff = cluster.topology.tableTrio().members().getLast();
        change(cutOff.name(), "INSERT INTO owners VALUES (1, 10)");
        Predicate<Machine> itself = cluster.machine(cutOff)::equals;
        Runnable heal = world.network().cut(itself, itself.negate());
        var request = new Api.Request("POST", List.of("sql"), Map.of(), heldUp.getBytes(StandardCharsets.UTF_8));
        var statuses = new ArrayList<Integer>();
        cluster.machine(cutOff)
                .run(() ->
                        cluster.running(cutOff).member().api().handle(request, reply -> statuses.add(reply.status())));
        world.runFor(Duration.ofSeconds(1));
        change(cluster.topology.tableTrio().members().getFirst().name(), "INSERT INTO owners VALUES (1, 12)");
        heal.run();
        world.runFor(Duration.ofSeconds(30));
        assertThat(rowsOf("owners")).contains("{\"k\":1,\"v\":12}");
        assertThat(statuses).containsExactly(503);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aTenantsChangesKeepTheirOrderTooAndTouchNoOtherRows(long seed) {
        String script = """
                CREATE TABLE owners (k BIGINT, v BIGINT, c VARCHAR, PRIMARY KEY (c, k)) WITH (tenant_column = 'c');
                CREATE QUERY q AS SELECT k, v FROM owners WHERE c = 'c7'""";
        var c7 = new Caller("c7", false, new Caller.Tenant("c7", 4, _ -> {}));
        writeThroughAStorm(seed, Duration.ofSeconds(seed % 2 == 0 ? 1 : 40), c7, () -> {
            startScript(script, PLANNER);
            change("s0-1", "INSERT INTO owners VALUES (1, -9, 'other')");
        });
        assertThat(rowsOf("owners")).contains("{\"k\":1,\"v\":-9,\"c\":\"other\"}");
    }

    /** Otherwise a refusal would tell it that another tenant has the key. Only a backup or an earlier release brings such a table. */
    @Test
    void aTenantChangesOnlyTablesWhoseKeyHasItsColumn() {
        start(TABLE);
        String table = "CREATE TABLE owners (k BIGINT, c VARCHAR, PRIMARY KEY (k)) WITH (tenant_column = 'c')";
        assertThat(send("POST sql", table)).isEqualTo(400);
        var backup = (ObjectNode) ok("s0-1", "GET catalog", "");
        backup.withArray("definitions").add(table);
        assertThat(ok("s0-1", "POST catalog/restore", backup.toString()).get("problems"))
                .isEmpty();
        change("s0-1", "INSERT INTO owners VALUES (1, 'c7'), (2, 'c9')");

        var answers = new ArrayList<Api.Response>();
        for (String sql : List.of("INSERT INTO owners VALUES (2, 'c7')", "INSERT INTO owners VALUES (3, 'c7')"))
            answers.add(asTenant("POST", "sql", sql));
        assertThat(answers).extracting(Api.Response::status).containsOnly(403);
        assertThat(answers.getFirst().json()).isEqualTo(answers.getLast().json());
        assertThat(Requests.json(asTenant("GET", "tables/owners/rows", "")).get("rows"))
                .hasToString("[{\"k\":1,\"c\":\"c7\"}]");
    }

    private Api.Response asTenant(String method, String path, String body) {
        var c7 = new Caller("c7", false, new Caller.Tenant("c7", 100, _ -> {}));
        var request = new Api.Request(
                method, List.of(path.split("/")), Map.of(), body.getBytes(StandardCharsets.UTF_8), c7, () -> true);
        var answers = new ArrayList<Api.Response>();
        SimulatedCluster.Running running = cluster.running(new NodeId("s0-1"));
        running.loop().schedule(0, () -> running.member().api().handle(request, answers::add));
        world.runUntil(() -> !answers.isEmpty(), Duration.ofSeconds(30));
        return answers.getFirst();
    }

    private void writeThroughAStorm(long seed, Duration patience) {
        writeThroughAStorm(seed, patience, Caller.NODE, () -> startScript(OWNERS + ALL_ROWS, PLANNER));
    }

    private void writeThroughAStorm(long seed, Duration patience, Caller caller, Runnable start) {
        var random = new Random(seed);
        for (int skipped = 0; skipped < seed % 1000; skipped++) world.forkRandom();
        start.run();
        var writer = new Writer(random, patience, caller);
        writer.next();

        var nemesis = new Nemesis(cluster, _ -> true);
        nemesis.storm(Duration.ofSeconds(20));
        world.runFor(Duration.ofSeconds(20));
        assertThat(world.runUntil(() -> nemesis.isQuiet() && !console.isLagging(), Duration.ofSeconds(300)))
                .as(cluster::complaints)
                .isTrue();
        int before = writer.fromWindows.size();
        world.runFor(Duration.ofSeconds(40));
        assertThat(writer.fromWindows)
                .as(cluster::complaints)
                .hasSizeGreaterThan(before + 3)
                .isSorted();

        for (long window : deliveries.of("q").keySet()) {
            int seen = (int)
                    writer.fromWindows.stream().filter(from -> from <= window).count();
            // A try with no answer may have counted before the one that was acknowledged.
            int most = writer.unanswered.contains(seen) || seen == writer.fromWindows.size() ? seen + 1 : seen;
            assertThat(rowsIn(window))
                    .as("window %d", window)
                    .isIn(writer.states.subList(seen, Math.min(most + 1, writer.states.size())));
        }
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("braid.seeds", 6));
    }

    private final class Writer {
        final List<String> states = new ArrayList<>(List.of(""));
        final List<Long> fromWindows = new ArrayList<>();
        final Set<Integer> unanswered = new HashSet<>();
        private final TreeMap<Integer, Integer> rows = new TreeMap<>();
        private final Random random;
        private final Duration patience;
        private final Caller caller;

        Writer(Random random, Duration patience, Caller caller) {
            this.caller = caller;
            this.patience = patience;
            this.random = random;
        }

        void next() {
            int value = states.size();
            int key = random.nextInt(4);
            int oldest = value - 1 - random.nextInt(4);
            boolean deletes = random.nextInt(3) == 0;
            rows.put(key, value);
            if (deletes) rows.values().removeIf(other -> other < oldest);
            states.add(rows.entrySet().stream().map(Object::toString).collect(Collectors.joining(" ")));
            send("INSERT INTO owners VALUES (" + key + ", " + value + (caller.tenant() == null ? ");" : ", 'c7');")
                    + (deletes ? "DELETE FROM owners WHERE v < " + oldest : ""));
        }

        private void send(String sql) {
            NodeId node = cluster.topology
                    .nodes()
                    .get(random.nextInt(cluster.topology.nodes().size()))
                    .id();
            var request = new Api.Request(
                    "POST", List.of("sql"), Map.of(), sql.getBytes(StandardCharsets.UTF_8), caller, () -> true);
            var ended = new AtomicBoolean();
            Runnable again = () -> {
                if (ended.getAndSet(true)) return;
                unanswered.add(fromWindows.size());
                world.after(Duration.ofMillis(100), () -> send(sql));
            };
            if (!(cluster.running(node) instanceof SimulatedCluster.Running running)) {
                world.after(Duration.ofMillis(100), () -> send(sql));
                return;
            }

            world.after(patience, again);
            running.loop()
                    .schedule(
                            0,
                            () -> running.member().api().handle(request, response -> {
                                if (response.status() != 200) again.run();
                                else if (!ended.getAndSet(true)) {
                                    fromWindows.add(Requests.json(response)
                                            .get("from_window")
                                            .asLong());
                                    world.after(Duration.ofMillis(random.nextInt(200)), this::next);
                                }
                            }));
        }
    }

    private JsonNode ok(String node, String line, String body) {
        return Requests.ok(cluster, new NodeId(node), line, body);
    }

    private long change(String node, String sql) {
        return ok(node, "POST sql", sql).get("from_window").asLong();
    }

    private String rowsOf(String table) {
        return new String(
                Requests.send(cluster, new NodeId("s1-1"), "GET tables/" + table + "/rows", "")
                        .json(),
                StandardCharsets.UTF_8);
    }

    /** Such as {@code 1=10 2=20}. */
    private String rowsIn(long window) {
        return new String(deliveries.of("q").get(window).rowsJson(), StandardCharsets.UTF_8)
                .replace("},{", " ")
                .replace(",\"v\":", "=")
                .replaceAll("\"k\":|[\\[\\]{}]", "");
    }
}
