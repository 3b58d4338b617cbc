package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.TrioInput;
import dev.braid.cluster.NodeId;
import dev.braid.frame.Batch;
import dev.braid.frame.BatchParser;
import dev.braid.ingest.Declaration;
import dev.braid.results.ResultWindow;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing goes while a table or a window could still need it, and nothing is held for what can never go on. */
class TableCustodyTest extends TableScenario {
    private static final String LOOKING_BACK =
            "(SELECT target FROM HOP(TABLE recent, DESCRIPTOR(ts), INTERVAL '1' SECOND,"
                    + " INTERVAL '40' SECOND) GROUP BY target)";
    private static final String RECENT =
            "CREATE VIEW recent AS SELECT THIS_SECOND() AS ts, target FROM " + REGIONAL_TABLE + " GROUP BY target;";

    @Test
    void aSplitDuringAStallElsewhereLeavesNoGap() {
        start(REGIONAL_TABLE);
        long keys = fillAndExpire();
        assertThat(send("PUT retention", "{\"retention_s\": 86400}")).isEqualTo(200);
        Runnable heal = cutOff("s1");
        world.runFor(Duration.ofSeconds(10));
        Requests.ok(cluster, new NodeId("s0-1"), "PUT slices/q", "{\"stage\": 1, \"slices\": 2, \"zone\": \"r0\"}");
        world.runFor(Duration.ofSeconds(40));
        heal.run();
        assertThat(keysAfter(30)).isEqualTo(keys);
        await(this::isSplit, 60);
        assertThat(keysAfter(5)).isEqualTo(keys);
    }

    @Test
    void aRestartJustAfterASplitReplaysWhatLooksBackOnTheTable() {
        startScript(RECENT + query("n", LOOKING_BACK), PLANNER);
        long keys = fillAndExpire();
        assertThat(send("PUT slices/q", "{\"stage\": 1, \"slices\": 2, \"zone\": \"r0\"}"))
                .isEqualTo(200);
        await(this::isSplit, 90);
        world.runFor(Duration.ofSeconds(3));
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        assertThat(keysAfter(40)).isEqualTo(keys);
    }

    /** Simulator seeds 71000893 and 71002895. */
    @ParameterizedTest
    @ValueSource(ints = {0, 20, 40})
    void aRepairedReplicaCanGiveWhatLooksBackOnTheTableOnceItsTwinsDiskIsLost(int seconds) {
        startScript(RECENT + query("n", LOOKING_BACK), PLANNER);
        long keys = fillAndExpire();
        world.runFor(Duration.ofSeconds(seconds));
        NodeId dead = tableReplicas().getFirst().node();
        Machine twin = cluster.machine(tableReplicas().getLast().node());
        cluster.machine(dead).kill();
        await(() -> tableReplicas().stream().noneMatch(replica -> replica.node().equals(dead)), 15);
        cluster.machine(dead).start();
        world.runFor(Duration.ofSeconds(2));
        world.machines().forEach(Machine::kill);
        twin.disk().wipe();
        world.machines().forEach(Machine::start);
        assertThat(keysAfter(60)).isEqualTo(keys);
    }

    /** Simulator seed 71002695. A version that is begun anew before each first window never gives one. */
    @Test
    void aResumeBesideAnotherSuspendedSiteRenewsTheVersionOnce() {
        startScript(query("n", DERIVED_TABLE) + "; CREATE QUERY other AS SELECT COUNT(*) AS n FROM seen", PLANNER);
        long keys = fillAndExpire();
        assertThat(send("POST sites/s2/suspend force=true", "")).isEqualTo(200);
        keysAfter(10);
        assertThat(send("POST sites/s0/suspend", "")).isEqualTo(200);
        keysAfter(10);
        assertThat(send("POST sites/s2/resume", "")).isEqualTo(200);
        await(() -> newest().leftOutSites().equals(List.of("s0")), 30);
        long resumed = newest().id();
        assertThat(keysAfter(20)).isEqualTo(keys);
        assertThat(newest().id()).isEqualTo(resumed);
    }

    @Test
    void drainingBothReplicasKeepsWhatLooksBackOnTheTable() {
        startScript(RECENT + query("n", LOOKING_BACK), PLANNER);
        long keys = fillAndExpire();
        List<NodeId> hosts = tableReplicas().stream().map(Replica::node).toList();
        for (NodeId host : hosts)
            assertThat(send("POST nodes/" + host + "/drain", "")).isEqualTo(200);
        await(() -> tableReplicas().stream().noneMatch(replica -> hosts.contains(replica.node())), 200);
        world.runFor(Duration.ofSeconds(3));
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        assertThat(keysAfter(40)).isEqualTo(keys);
    }

    private void startAWideTable() {
        String copies = IntStream.range(0, 100).mapToObj(i -> "(" + i + ")").collect(Collectors.joining(", "));
        startScript(
                "CREATE TABLE copies (i BIGINT NOT NULL) AS VALUES " + copies + ";"
                        + "CREATE VIEW wide AS SELECT ts, region, target, i FROM regional, copies;"
                        + query("n", "LATEST(TABLE wide, DESCRIPTOR(ts), DESCRIPTOR(region, target, i))"),
                PLANNER);
    }

    @Test
    void aTableThatOutgrowsBothItsHostsMovesWhole() {
        startAWideTable();
        long keys = fillAndExpire();
        long usual = cluster.heapBytes;
        cluster.heapBytes = 1;
        List<Machine> hosts = tableReplicas().stream()
                .map(replica -> cluster.machine(replica.node()))
                .toList();
        hosts.forEach(Machine::kill);
        hosts.forEach(Machine::start);
        world.runFor(Duration.ofSeconds(1));
        cluster.heapBytes = usual;
        await(() -> tableReplicas().stream().anyMatch(replica -> !hosts.contains(cluster.machine(replica.node()))), 60);
        assertThat(keysAfter(40)).isEqualTo(keys);
    }

    @Test
    void aTableThatIsPausedForItsSizeOutlivesASplit() {
        startAWideTable();
        long keys = fillAndExpire();
        long usual = cluster.heapBytes;
        cluster.heapBytes = 1;
        List<Machine> hosts = tableReplicas().stream()
                .map(replica -> cluster.machine(replica.node()))
                .toList();
        // While any node has room, the table just moves there.
        List<Machine> others = world.machines().stream()
                .filter(machine -> !hosts.contains(machine))
                .toList();
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        await(() -> newest().pausedBecause() != null, 60);

        // No slice would fit there either.
        for (Machine host : hosts)
            assertThat(send("POST nodes/" + host.name() + "/drain", "")).isEqualTo(200);
        assertThat(send("PUT slices/q", "{\"stage\": 1, \"slices\": 2, \"zone\": \"r0\"}"))
                .isEqualTo(200);
        cluster.heapBytes = usual;
        others.forEach(Machine::kill);
        others.forEach(Machine::start);
        await(this::isSplit, 60);
        assertThat(keysAfter(40)).isEqualTo(keys);
    }

    @Test
    void aTableThatIsPausedAndCanBeSplitNoFurtherMovesToANodeWithRoom() {
        String copies = IntStream.range(0, 100).mapToObj(i -> "(" + i + ")").collect(Collectors.joining(", "));
        startScript(
                "CREATE TABLE copies (i BIGINT NOT NULL) AS VALUES " + copies + ";"
                        + "CREATE VIEW wide AS SELECT ts, region, target, i FROM regional, copies;"
                        + query("n", "LATEST(TABLE wide, DESCRIPTOR(ts), DESCRIPTOR(region, target, i))"),
                PLANNER);
        int most = cluster.topology.nodes().size() / 2;
        assertThat(send("PUT priorities/q", "{\"priority\": \"normal\"}")).isEqualTo(200);
        assertThat(send("PUT slices/q", "{\"stage\": 1, \"slices\": " + most + ", \"zone\": \"r0\"}"))
                .isEqualTo(200);
        await(this::isSplit, 60);
        long keys = fillAndExpire();
        assertThat(send("PUT retention", "{\"retention_s\": 86400}")).isEqualTo(200);
        long usual = cluster.heapBytes;
        cluster.heapBytes = 1;
        List<Machine> hosts = tableReplicas().stream()
                .filter(replica -> replica.partition().slice() == 0)
                .map(replica -> cluster.machine(replica.node()))
                .toList();
        hosts.forEach(Machine::kill);
        hosts.forEach(Machine::start);
        world.runFor(Duration.ofSeconds(1));
        cluster.heapBytes = usual;
        assertThat(hosts)
                .allMatch(host -> cluster.running(new NodeId(host.name())).member().replicas().reports().stream()
                        .anyMatch(report -> report.partition().slices() > 1 && report.failure() != null));
        await(
                () -> tableReplicas().stream()
                        .map(replica -> cluster.machine(replica.node()))
                        .noneMatch(hosts::contains),
                60);
        assertThat(keysAfter(60)).isEqualTo(keys);
    }

    @ParameterizedTest
    @ValueSource(strings = {TABLE, DERIVED_TABLE})
    void aStoppedQueryKeepsItsTableForLongerThanTheRetentionTime(String table) {
        start(table);
        long keys = fillAndExpire();
        stopQuery();
        world.runFor(Duration.ofSeconds(200));
        assertThat(send("GET queries/q", "")).isEqualTo(200);
        mend(table);
        assertThat(keysAfter(30)).isEqualTo(keys);
        expire();
    }

    @Test
    void aTableThatStopsWhileAllItsInputIsKeptCanBeMendedLater() {
        start(DERIVED_TABLE);
        feed("s0");
        world.runFor(Duration.ofSeconds(8));
        sources.forEach(source -> source.stop());
        long keys = keysAfter(70);
        long filled = newest().inputFromWindow() + 20;
        stopQuery();
        assertThat(send("PUT retention", "{\"retention_s\": 60}")).isEqualTo(200);
        await(() -> oldestKept() > filled, 100);
        world.runFor(Duration.ofSeconds(100));
        mend(DERIVED_TABLE);
        assertThat(keysAfter(30)).isEqualTo(keys).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTableWhoseOnlySiteIsSuspendedHoldsNoInputOnceThatIsGivenUp(boolean forced) {
        String table = "LATEST(TABLE away, DESCRIPTOR(ts), DESCRIPTOR(region, target))";
        startScript(
                "CREATE VIEW away AS SELECT MAX(ts) AS ts, region, target FROM measurements WHERE site = 's2' GROUP BY region, target;"
                        + "CREATE QUERY q AS SELECT (SELECT COUNT(*) FROM " + table
                        + ") + COUNT(*) AS n FROM measurements",
                PLANNER);
        assertThat(send("POST sites/s2/suspend force=" + forced, "")).isEqualTo(200);
        keysAfter(10);
        if (forced) expire();
        else {
            assertThat(send("PUT retention", "{\"retention_s\": 60}")).isEqualTo(200);
            keysAfter(200);
        }
        assertThat(send("POST sites/s2/resume", "")).isEqualTo(200);
        keysAfter(30);
        assertThat(newest().leftOutSites()).isEmpty();
        assertThat(baseline().lackingSites()).isEqualTo(forced ? List.of("s2") : List.of());
    }

    @Test
    void aDroppedQueryThatWaitsForASuspendedSiteEndsAndHoldsNoInput() {
        start("measurements WHERE site = 's1'");
        keysAfter(5);
        world.machines().stream().filter(at("s1")).forEach(Machine::kill);
        world.runFor(Duration.ofSeconds(15));
        var asked = new NodeId("s0-1");
        Requests.ok(cluster, asked, "POST sites/s1/suspend", "");
        Requests.ok(cluster, asked, "DELETE queries/q", "");
        long dropped = Windows.of(world.millis());
        await(() -> console.endedBecause() != null, 30);
        Requests.ok(cluster, asked, "PUT retention", "{\"retention_s\": 60}");
        await(() -> oldestKept() > dropped, 200);
    }

    @ParameterizedTest
    @ValueSource(ints = {5000, 7000, 7500, 8000, 10_000})
    void itsEndIsNotMovedBeforeWindowsThatTheSiteGivesJustThen(int wakesAfterMillis) {
        start("measurements WHERE site = 's1'");
        keysAfter(5);
        List<Machine> site = world.machines().stream().filter(at("s1")).toList();
        Runnable heal = world.network().cut(site::contains, other -> !site.contains(other));
        world.runFor(Duration.ofSeconds(15));
        var asked = new NodeId("s0-1");
        Requests.ok(cluster, asked, "POST sites/s1/suspend", "");
        Requests.ok(cluster, asked, "DELETE queries/q", "");
        // Slow disks widen the time between the placer's decision and its effect.
        world.machines().stream().filter(at("s0")).forEach(machine -> machine.disk().syncNanos = 400_000_000);
        world.runFor(Duration.ofMillis(wakesAfterMillis));
        heal.run();
        await(() -> console.endedBecause() != null, 40);
        world.runFor(Duration.ofSeconds(10));
        assertThat(console.nextWindow()).isEqualTo(newest().endWindow());
    }

    @Test
    void aTableOutlivesOneDiskThatIsLostJustAsASuspensionTakesEffect() {
        start(REGIONAL_TABLE);
        long keys = fillAndExpire();
        assertThat(send("PUT retention", "{\"retention_s\": 86400}")).isEqualTo(200);
        List<Machine> twins = tableReplicas().stream()
                .map(replica -> cluster.machine(replica.node()))
                .toList();
        // One twin starts afresh, so the two have no checkpoint in common.
        world.runFor(Duration.ofSeconds(62 - Windows.of(world.millis()) % 60));
        loseDisk(twins.getFirst());
        world.runFor(Duration.ofSeconds(15));
        cutOff("s1");
        world.runFor(Duration.ofSeconds(15));
        long old = newest().id();
        cluster.onChange((before, after) -> {
            if (before.queries().getLast().id() != old
                    || after.queries().getLast().id() == old) return;
            NodeId holder = baseline().checkpoints().getFirst().holders().getFirst();
            world.afterNanos(0, () -> loseDisk(cluster.machine(holder)));
        });
        Requests.ok(cluster, new NodeId("s0-2"), "POST sites/s1/suspend?force=true", "");
        await(() -> newest().id() != old, 20);
        assertThat(keysAfter(40)).isEqualTo(keys);
    }

    @Test
    void aStoppedTableOutlivesEachDiskThatHeldItsCheckpoint() {
        start(DERIVED_TABLE);
        long keys = fillAndExpire();
        stopQuery();
        for (NodeId holder : baseline().checkpoints().getFirst().holders()) {
            loseDisk(cluster.machine(holder));
            world.runFor(Duration.ofSeconds(20));
        }
        mend(DERIVED_TABLE);
        assertThat(keysAfter(30)).isEqualTo(keys);
    }

    @Test
    void aTableKeepsTheEarlierRowsOfASuspendedSiteAndItsWindowsNameTheSite() {
        start(DERIVED_TABLE);
        feed("s2");
        long keys = fillAndExpire();
        assertThat(send("PUT retention", "{\"retention_s\": 86400}")).isEqualTo(200);
        assertThat(send("POST sites/s2/suspend", "")).isEqualTo(200);
        assertThat(keysAfter(10)).isEqualTo(keys);
        assertThat(lastWindow().leftOutSites()).containsExactly("s2");
        assertThat(send("POST queries", query("m", DERIVED_TABLE))).isEqualTo(200);
        assertThat(keysAfter(10)).isEqualTo(keys);
        assertThat(lastWindow().leftOutSites()).containsExactly("s2");
        assertThat(send("POST sites/s2/resume", "")).isEqualTo(200);
        assertThat(keysAfter(20)).isEqualTo(keys);
        assertThat(lastWindow().leftOutSites()).isEmpty();
        assertThat(lastWindow().partial()).isFalse();
    }

    @Test
    void aRegionThatIsLeftOutWholeTakesItsKeysWithIt() {
        start(REGIONAL_TABLE);
        feed("s1");
        long keys = fillAndExpire();
        assertThat(send("POST sites/s1/suspend", "")).isEqualTo(200);
        assertThat(keysAfter(10)).isBetween(50L, keys - 50);
        assertThat(lastWindow().leftOutSites()).containsExactly("s1");
    }

    @Test
    void aStoppedTableLetsGoOfItsInputBeforeThatFillsTheDisks() {
        start(DERIVED_TABLE);
        fillAndExpire();
        stopQuery();
        long stopped = newest().endWindow();
        feed("s0");
        world.runFor(Duration.ofSeconds(150));
        assertThat(oldestKept()).isLessThan(stopped);
        for (NodeId member : cluster.ingestNodes(site("s0")))
            cluster.machine(member).disk().capacityBytes =
                    cluster.machine(member).disk().usedBytes() + (8 << 20);
        await(() -> oldestKept() > stopped, 60);
        assertThat(send("POST queries", query("m", DERIVED_TABLE))).isEqualTo(409);
    }

    @ParameterizedTest
    @ValueSource(strings = {"measurements", "counted"})
    void aQueryThatReadsOnlyASuspendedSiteHoldsThatSitesLogAndNoOther(String rows) {
        String table = "LATEST(TABLE away, DESCRIPTOR(ts), DESCRIPTOR(target))";
        startScript(
                "CREATE VIEW away AS SELECT %s FROM measurements WHERE site = 's2' %s;"
                                .formatted(
                                        rows.equals("counted") ? "MAX(ts) AS ts, target" : "ts, target",
                                        rows.equals("counted") ? "GROUP BY target" : "")
                        + query("n", table),
                PLANNER);
        feed("s2");
        keysAfter(5);
        var asked = new NodeId("s0-1");
        Runnable heal = world.network().cut(at("s2"), at("s2").negate());
        world.runFor(Duration.ofSeconds(15));
        sources.forEach(source -> source.stop());
        Requests.ok(cluster, asked, "POST sites/s2/suspend", "");
        long suspended = Windows.of(world.millis());
        Requests.ok(cluster, asked, "PUT retention", "{\"retention_s\": 60}");
        await(() -> oldestKept() > suspended + 120, 400);

        heal.run();
        world.runFor(Duration.ofSeconds(20));
        Requests.ok(cluster, asked, "POST sites/s2/resume", "");
        assertThat(keysAfter(30)).isPositive().isEqualTo(keysFromAllInput());
        await(() -> cluster.catalog().inputs().stream().noneMatch(TrioInput::isHeld), 200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRegionalTableHasItsRegionsEarlierRowsAfterALateResume(boolean muchLater) {
        start(REGIONAL_TABLE);
        feed("s1");
        long keys = fillAndExpire();
        var asked = new NodeId("s0-1");
        Requests.ok(cluster, asked, "POST sites/s1/suspend", "");
        keysAfter(10);
        expire();
        if (muchLater) {
            Requests.ok(cluster, asked, "POST queries", query("other", REGIONAL_TABLE));
            expire();
            expire();
            world.machines().forEach(Machine::losePower);
            world.machines().forEach(Machine::start);
            assertThat(keysAfter(30)).isLessThan(keys);
        }
        Requests.ok(cluster, asked, "POST sites/s1/resume", "");
        assertThat(keysAfter(30)).isEqualTo(keys);
        var window = deliveries.of("q").lastEntry().getValue();
        assertThat(window.leftOutSites()).isEmpty();
        assertThat(window.partial()).isFalse();
    }

    @Test
    void aRegionalTableKeepsAllThatItShowedBeforeASuspension() {
        start(REGIONAL_TABLE);
        long before = fillAndExpire();
        feed("s1");
        world.runFor(Duration.ofSeconds(3));
        sources.forEach(SimulatedSource::stop);
        long keys = keysAfter(3);
        var asked = new NodeId("s0-1");
        Requests.ok(cluster, asked, "POST sites/s1/suspend", "");
        keysAfter(10);
        expire();

        Requests.ok(cluster, asked, "POST sites/s1/resume", "");

        assertThat(keysAfter(30)).isEqualTo(keys).isGreaterThan(before);
    }

    @Test
    void aStoppedTableKeepsItsInputThroughABurstThatLeavesTheDisksRoom() {
        start(DERIVED_TABLE);
        fillAndExpire();
        stopQuery();
        long stopped = newest().endWindow();
        for (NodeId member : cluster.ingestNodes(site("s0")))
            cluster.machine(member).disk().capacityBytes = 1200L << 20;
        var node = cluster.running(new NodeId("s0-1"));
        var parser =
                new BatchParser(cluster.catalog().findStream("route_changes").schema());
        for (int second = 0; second < 100; second++) {
            // The log would keep equal pieces only once.
            String filler = String.valueOf(1000 + second).repeat(250);
            String rows = IntStream.range(0, 300)
                    .mapToObj(row -> "{\"prefix\":\"10.0.0.0/8\",\"kind\":\"" + filler + row + "\"}")
                    .collect(Collectors.joining(","));
            byte[] body = ("{\"source\":\"burst\",\"rows\":[" + rows + "]}").getBytes(StandardCharsets.UTF_8);
            Batch batch = parser.request(body, null, new Digest(1, second)).batch();
            node.loop()
                    .schedule(
                            0,
                            () -> node.member().ingest().save("s0", "route_changes", batch, Declaration.NONE, _ -> {}));
            world.runFor(Duration.ofSeconds(1));
        }
        world.runFor(Duration.ofSeconds(60));
        assertThat(oldestKept()).isLessThan(stopped);
        assertThat(node.member().ingest().warnings().toString()).contains("ingest-disk-filling");
        assertThat(send("POST queries", query("m", DERIVED_TABLE))).isEqualTo(200);
    }

    @Test
    void deletedKeysThatPassTheFixedLimitAtATrioCostNoTable() {
        start("measurements");
        cluster.heapBytes = 32L << 30;
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(15));
        String copies = IntStream.range(0, 20).mapToObj(i -> "(" + i + ")").collect(Collectors.joining(", "));
        String wide = "CREATE TABLE copies (i BIGINT NOT NULL) AS VALUES " + copies + ";"
                + "CREATE TABLE notes (note VARCHAR NOT NULL) AS VALUES ('" + "x".repeat(30_000) + "');"
                + "CREATE VIEW wide AS SELECT ts, target, i, note FROM measurements, copies, notes;"
                + "CREATE QUERY big AS SELECT COUNT(*) AS n, MAX(note) AS note"
                + " FROM LATEST(TABLE wide, DESCRIPTOR(ts), DESCRIPTOR(target, i)) WHERE note = ''";
        Requests.ok(cluster, new NodeId("s0-1"), "POST queries", wide);
        feed("s0");
        world.runFor(Duration.ofSeconds(30));
        sources.getFirst().stop();
        world.runFor(Duration.ofSeconds(100));
        assertThat(cluster.catalog().queries())
                .extracting(Query::stoppedBecause)
                .containsOnlyNulls();
    }

    private ResultWindow lastWindow() {
        return deliveries.of("q").lastEntry().getValue();
    }

    private static void loseDisk(Machine machine) {
        machine.losePower();
        machine.disk().wipe();
        machine.start();
    }

    private void mend(String table) {
        assertThat(send("POST queries", query("m", table))).isEqualTo(200);
        follow();
    }

    /** Those in the region that has the rows. */
    private List<Replica> tableReplicas() {
        Query query = newest();
        return cluster.catalog().placement().ofZone(query.id(), 1, "r0");
    }

    private boolean isSplit() {
        return tableReplicas().stream().allMatch(replica -> replica.partition().slices() > 1);
    }

    private Runnable cutOff(String site) {
        return world.network().cut(at(site), at(site).negate());
    }

    private static Predicate<Machine> at(String site) {
        return machine -> machine.name().startsWith(site + "-");
    }

    private void await(BooleanSupplier condition, int seconds) {
        assertThat(world.runUntil(condition, Duration.ofSeconds(seconds)))
                .as(cluster::complaints)
                .isTrue();
    }
}
