package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Replica;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Location;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trios;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A dead replica is replaced within 15 s, whatever else is going on. */
class RepairTimeTest extends TableScenario {
    private static final int PROMISED_SECONDS = 15;
    private static final String QUERIES = """
CREATE QUERY q AS SELECT COUNT(*) AS n FROM (
  SELECT region, target FROM HOP(TABLE regional, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '20' SECOND) GROUP BY region, target);
CREATE QUERY by_region AS SELECT region, COUNT(*) AS n FROM measurements GROUP BY region;
CREATE QUERY targets AS SELECT COUNT(*) AS n FROM (
  SELECT target FROM HOP(TABLE counted, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '20' SECOND) GROUP BY target);
""";
    private static final String TABLE_QUERY = "CREATE QUERY keys AS SELECT COUNT(*) AS n FROM " + REGIONAL_TABLE;

    @Test
    void whileItsTwinsDrainWaitsForATablesLookBack() {
        startScript(
                "CREATE VIEW recent AS SELECT THIS_SECOND() AS ts, target FROM " + REGIONAL_TABLE + " GROUP BY target;"
                        + query(
                                "n",
                                "(SELECT target FROM HOP(TABLE recent, DESCRIPTOR(ts), INTERVAL '1' SECOND,"
                                        + " INTERVAL '40' SECOND) GROUP BY target)"),
                PLANNER);
        long keys = fillAndExpire();
        NodeId drained = tableReplicas().getFirst().node();
        NodeId dead = tableReplicas().getLast().node();
        assertThat(send("POST nodes/" + drained + "/drain", "")).isEqualTo(200);
        await(() -> tableReplicas().size() == 3, 10);
        cluster.machine(dead).kill();
        await(() -> tableReplicas().stream().noneMatch(replica -> replica.node().equals(dead)), PROMISED_SECONDS);
        await(() -> tableReplicas().stream().noneMatch(replica -> replica.node().equals(drained)), 200);
        assertThat(tableReplicas()).hasSize(2).allMatch(Replica::serving);
        world.machines().stream().filter(Machine::isUp).forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        assertThat(keysAfter(40)).isEqualTo(keys);
    }

    @ParameterizedTest
    @CsvSource({"s0, s1-1", "s0, s2-1", "s0, s3-1", "s4, s1-1", "s4, s1-2", "s4, s3-1"})
    void whileATrioIsStalled(String site, String victim) {
        form(QUERIES);
        stall(site);
        killAndAwaitLevel(new NodeId(victim));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2000, 4000, 4500, 5000, 5500, 6500})
    void thoughThePlacerDiesToo(int millisLater) {
        form(QUERIES + TABLE_QUERY);
        world.after(
                Duration.ofMillis(millisLater),
                cluster.machine(cluster.placers().getFirst())::kill);
        killAndAwaitLevel(new NodeId("s1-1"));
    }

    @Test
    void thoughItsNearestTwinsAreDeadOrNewToo() {
        form(QUERIES);
        stall("s0");
        killAndAwaitLevel(cluster.placers().getFirst());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void inASplit(boolean serving) {
        form(QUERIES + TABLE_QUERY);
        assertThat(send("PUT slices/q", "{\"stage\": 1, \"slices\": 2, \"zone\": \"r0\"}"))
                .isEqualTo(200);
        await(() -> tableReplicas().size() > 2, 10);
        killAndAwaitLevel(tableReplicas().stream()
                .filter(replica -> replica.serving() == serving)
                .findFirst()
                .orElseThrow()
                .node());
    }

    /** No replica can get a history from beyond the cut, so there the replacement is level only after the heal. */
    @ParameterizedTest
    @CsvSource({"s0, s1-1", "s0, s2-1", "s0, s3-1", "s4, s1-1", "s4, s1-2", "s4, s3-1"})
    void whileASiteIsCutOff(String site, String victim) {
        form(QUERIES);
        Runnable heal = cutOff(site);
        var dead = new NodeId(victim);
        List<Replica> lost = kill(dead);
        await(() -> cluster.catalog().placement().on(dead).isEmpty(), PROMISED_SECONDS);
        heal.run();
        await(() -> areLevel(lost), 20);
        keysAfter(5);
    }

    @Test
    void ofATableWhileASiteThatFeedsItIsCutOff() {
        form(QUERIES + TABLE_QUERY);
        cutOff("s0");
        NodeId dead = cluster
                .catalog()
                .placement()
                .ofZone(cluster.catalog().queries().getLast().id(), 1, "r0")
                .stream()
                .map(Replica::node)
                .filter(node -> !node.name().startsWith("s0-"))
                .findFirst()
                .orElseThrow();
        kill(dead);
        await(() -> cluster.catalog().placement().on(dead).isEmpty(), PROMISED_SECONDS);
    }

    /** The replacement gets its twin's checkpoint, and can then give the table alone. */
    @Test
    void ofATableWhoseInputHasExpiredWhileASiteThatFeedsItIsCutOff() {
        form(query("n", REGIONAL_TABLE));
        sources.forEach(source -> source.stop());
        long keys = keysAfter(3);
        expire();
        List<Replica> twins = tableReplicas();
        String away = Stream.of("s0", "s1", "s2")
                .filter(site ->
                        twins.stream().noneMatch(twin -> twin.node().name().startsWith(site)))
                .findFirst()
                .orElseThrow();
        Runnable heal = cutOff(away);
        world.runFor(Duration.ofSeconds(15));
        NodeId dead = twins.getFirst().node();
        kill(dead);
        await(() -> cluster.catalog().placement().on(dead).isEmpty(), PROMISED_SECONDS);
        cluster.machine(twins.getLast().node()).kill();
        heal.run();
        assertThat(keysAfter(40)).isEqualTo(keys);
    }

    /** As one that had nowhere to move to, and was dead for longer than the retention time. */
    @Test
    void aTablesReplicaWhoseCheckpointIsOlderThanTheInputCopiesItsTwin() {
        start(REGIONAL_TABLE);
        world.runFor(Duration.ofSeconds(70));
        Replica returning = tableReplicas().getFirst();
        Machine machine = cluster.machine(returning.node());
        Map<String, byte[]> old = machine.disk().copy();
        old.keySet().removeIf(name -> !name.startsWith("replica/"));
        assertThat(old).isNotEmpty();
        long keys = fillAndExpire();
        machine.losePower();
        Map<String, byte[]> files = machine.disk().copy();
        files.keySet().removeIf(name -> name.startsWith("replica/"));
        files.putAll(old);
        machine.disk().restore(files);
        machine.start();
        await(() -> isLevel(returning), PROMISED_SECONDS);
        cluster.machine(tableReplicas().getLast().node()).kill();
        assertThat(keysAfter(20)).isEqualTo(keys);
    }

    private void killAndAwaitLevel(NodeId node) {
        List<Replica> lost = kill(node);
        await(() -> cluster.catalog().placement().on(node).isEmpty() && areLevel(lost), PROMISED_SECONDS);
    }

    private List<Replica> kill(NodeId node) {
        List<Replica> lost = cluster.catalog().placement().on(node);
        assertThat(lost).isNotEmpty();
        cluster.machine(node).kill();
        return lost;
    }

    /** Whether each partition in the lost replicas' zones has two that serve and have caught up. */
    private boolean areLevel(List<Replica> lost) {
        return lost.stream()
                .flatMap(this::inZoneOf)
                .filter(Replica::serving)
                .allMatch(replica -> cluster.catalog().placement().ofPartition(replica.partition()).stream()
                                .filter(twin -> twin.serving() && isLevel(twin))
                                .count()
                        >= 2);
    }

    private Stream<Replica> inZoneOf(Replica replica) {
        Partition partition = replica.partition();
        return cluster.catalog().placement().ofZone(partition.query(), partition.stage(), partition.zone()).stream();
    }

    private boolean isLevel(Replica replica) {
        return cluster.running(replica.node()) instanceof SimulatedCluster.Running node
                && node.member().replicas().reports().stream()
                        .anyMatch(report -> report.partition().equals(replica.partition()) && report.caughtUp());
    }

    /** Three sites in the first region, and one in each of two others. */
    private void form(String queries) {
        var bare = new Topology(IntStream.range(0, 5)
                .mapToObj(index -> new Site(
                        "s" + index,
                        "r" + Math.max(0, index - 2),
                        index < 3 ? new Location(50, 5 * index) : new Location(36, index == 3 ? -80 : 140),
                        List.of(DrawnGeography.MEASUREMENTS),
                        index == 1 || index == 3,
                        IntStream.rangeClosed(1, 3)
                                .mapToObj(number -> DrawnGeography.node("s" + index, number))
                                .toList(),
                        List.of()))
                .toList());
        var topology = new Topology(bare.sites().stream()
                .map(site -> Trios.form(site, List.of(List.of()), bare))
                .toList());
        cluster = new SimulatedCluster(world, ClusterFile.of(topology, new byte[32], STREAMS + queries), PLANNER, 150);
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(10));
        follow();
        topology.sites().forEach(site -> feed(site.name()));
        world.runFor(Duration.ofSeconds(25));
    }

    private void stall(String site) {
        cluster.machine(new NodeId(site + "-1")).kill();
        cluster.machine(new NodeId(site + "-2")).kill();
        world.runFor(Duration.ofSeconds(3));
    }

    private Runnable cutOff(String site) {
        Predicate<Machine> inside = machine -> machine.name().startsWith(site + "-");
        Runnable heal = world.network().cut(inside, inside.negate());
        world.runFor(Duration.ofSeconds(3));
        return heal;
    }

    private List<Replica> tableReplicas() {
        return cluster.catalog().placement().ofZone(newest().id(), 1, "r0");
    }

    private void await(BooleanSupplier condition, int seconds) {
        assertThat(world.runUntil(condition, Duration.ofSeconds(seconds)))
                .as(cluster::complaints)
                .isTrue();
    }
}
