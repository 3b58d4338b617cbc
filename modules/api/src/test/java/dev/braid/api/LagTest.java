package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.NodeId;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whom the placer blames for a replica that is behind, and how long it waits for one. */
class LagTest {
    private static final Partition EUROPE = new Partition(1, 1, "europe", 0, 1);

    /** One region of nine nodes, where a second suspect keeps the placer from acting at all. */
    private Rig rig = Rig.formed(1, Maps.topology(3, 3, 3, 1));

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void blamesALaggingProducerAndNotTheFinalReplicaThatCanReadNoOther(int twin) {
        Query query = rig.query("anomalies");
        NodeId limper = rig.serving(EUROPE).get(twin);
        List<NodeId> starved = rig.serving(query.finalPartition()).stream()
                .filter(node ->
                        rig.inputsOfFinal(query, node).getFirst().senders().equals(List.of(limper)))
                .toList();
        assertThat(starved).isNotEmpty();
        rig.lagWindows = (partition, node) -> (partition.equals(EUROPE) && node.equals(limper))
                        || (partition.equals(query.finalPartition()) && starved.contains(node))
                ? 4
                : 0;
        rig.await("a move", 50, () -> !rig.serving(EUROPE).contains(limper));
        assertThat(limping()).singleElement().asString().contains(limper.name());
    }

    @Test
    void blamesAFinalReplicaThatLagsBehindItsInput() {
        Partition last = rig.query("anomalies").finalPartition();
        NodeId limper = rig.serving(last).getFirst();
        lag(last, limper, () -> 4);
        rig.await("a move", 50, () -> !rig.serving(last).contains(limper));
        assertThat(limping()).singleElement().asString().contains(limper.name());
    }

    @Test
    void waitsForAReplicaThatGainsAndBlamesItWhenItStops() {
        NodeId slow = rig.serving(EUROPE).getFirst();
        LongSupplier shrinking = shrinkingFrom(60);
        lag(EUROPE, slow, () -> Math.max(20, shrinking.getAsLong()));
        rig.run(200);
        assertThat(limping()).isEmpty();
        rig.await("a move", 80, () -> !rig.serving(EUROPE).contains(slow));
    }

    @Test
    void blamesAReplicaThatReadsAnotherRegionOnlyIfItIsBusy() {
        rig = Rig.formed(1, Maps.topology(15, 3, 6));
        Partition last = rig.query("anomalies").finalPartition();
        NodeId slow = rig.serving(last).getFirst();
        lag(last, slow, () -> 20);
        rig.run(120);
        assertThat(limping()).isEmpty();
        rig.workNanos = (partition, _) -> partition.equals(last) ? 200_000_000 : 5_000_000;
        rig.await("a move", 50, () -> !rig.serving(last).contains(slow));
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 40})
    void keepsOnlyTheForemostOfAReturnedReplicaAndItsReplacement(int returnedLag) {
        List<NodeId> twins = rig.serving(EUROPE);
        NodeId victim = twins.getFirst();
        rig.lagWindows = (partition, node) ->
                !partition.equals(EUROPE) || node.equals(twins.getLast()) ? 0 : node.equals(victim) ? returnedLag : 25;
        rig.machine(victim).kill();
        rig.await("a joiner", 15, () -> hosts().size() == 3);
        rig.run(5);
        NodeId foremost = returnedLag < 25 ? victim : hosts().getLast();
        rig.machine(victim).start();
        rig.await("a choice", 6, () -> hosts().size() == 2);
        rig.run(15);
        assertThat(hosts()).containsExactlyInAnyOrder(twins.getLast(), foremost);
        assertThat(rig.serving(EUROPE)).isSubsetOf(twins);
        rig.lagWindows = (_, _) -> 0;
        rig.await("two that serve", 10, () -> rig.serving(EUROPE).contains(foremost));
    }

    @Test
    void givesAMoveAsLongAsItsJoinerGains() {
        rig = Rig.formed(1, Maps.topology(15, 3, 6));
        List<NodeId> twins = rig.serving(EUROPE);
        String slow = rig.catalog().topology().node(twins.getFirst()).site();
        rig.oneWayMillis = (a, b) ->
                Maps.oneWayMillis(a, b) + (a.name().equals(slow) != b.name().equals(slow) ? 80 : 0);
        LongSupplier shrinking = shrinkingFrom(120);
        rig.lagWindows =
                (partition, node) -> partition.equals(EUROPE) && !twins.contains(node) ? shrinking.getAsLong() : 0;
        rig.await("a joiner", 200, () -> hosts().size() > 2);
        NodeId joiner = hosts().getLast();
        rig.await("the move's end", 620, () -> {
            assertThat(hosts()).contains(joiner);
            return rig.serving(EUROPE).contains(joiner);
        });
    }

    /** By one window in five seconds, as over a cable with little to spare. */
    private LongSupplier shrinkingFrom(long windows) {
        long startMillis = rig.world.millis();
        return () -> Math.max(0, windows - (rig.world.millis() - startMillis) / 5000);
    }

    private void lag(Partition lagging, NodeId host, LongSupplier windows) {
        rig.lagWindows = (partition, node) -> partition.equals(lagging) && node.equals(host) ? windows.getAsLong() : 0;
    }

    private List<NodeId> hosts() {
        return rig.catalog().replicas().stream()
                .filter(replica -> replica.partition().equals(EUROPE))
                .map(Replica::node)
                .toList();
    }

    private List<String> limping() {
        return rig.get("status").findParents("code").stream()
                .filter(problem -> problem.path("code").asText().equals("node-limping"))
                .map(problem -> problem.path("problem").asText())
                .toList();
    }
}
