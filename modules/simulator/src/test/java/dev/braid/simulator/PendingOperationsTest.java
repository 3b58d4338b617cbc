package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Query;
import dev.braid.cluster.NodeId;
import dev.braid.simulator.client.Console;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An operation that the catalog has taken ends, though the placer loses its memory and its caller after every step. Each start gives the
 * placer's passes other orders.
 */
class PendingOperationsTest extends TableScenario {
    private static final int MOST_STEPS = 40;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void eachEndsThoughThePlacerRestartsAfterEveryStep(int start) {
        start(REGIONAL_TABLE);
        feed("s0");
        world.runFor(Duration.ofMillis(5000 + 1370L * start));

        see(
                "POST sql",
                "CREATE QUERY r AS SELECT COUNT(*) AS n FROM seen;" + query("m", REGIONAL_TABLE),
                () -> newest().sql().contains("AS m ") && isOpen("r"));
        see(
                "DELETE queries/r",
                "",
                () -> cluster.catalog().replicasFor(newest("r")).isEmpty());
        see("POST sites/s2/suspend", "", () -> newest().leftOutSites().equals(List.of("s2")));
        see("POST sites/s2/resume", "", () -> newest().leftOutSites().isEmpty());
        int stage = newest().tables().getFirst().stage();
        see(
                "PUT slices/q",
                "{\"stage\": " + stage + ", \"slices\": 2}",
                () -> cluster.catalog().replicasFor(newest()).stream()
                        .allMatch(replica -> replica.partition().stage() != stage
                                || replica.partition().slices() == 2));
        NodeId host = cluster.catalog().replicasFor(newest()).getFirst().node();
        see(
                "POST nodes/" + host + "/drain",
                "",
                () -> cluster.catalog().placement().on(host).isEmpty());

        world.machines().forEach(this::crashOutOfMemory);
        restartPlacerUntil("the stop", () -> newest().stoppedBecause() != null);
        see(
                "POST queries",
                query("k", REGIONAL_TABLE),
                () -> isOpen("q")
                        && cluster.catalog()
                                .replicasFor(newest())
                                .equals(cluster.catalog().replicas()));
        console = new Console(cluster, site("s1"), 0, "q", deliveries.of("q").firstKey(), deliveries);
        keysAfter(20);
    }

    private boolean isOpen(String name) {
        return cluster.catalog().queries().stream()
                .filter(Query::isOpen)
                .map(Query::name)
                .anyMatch(name::equals);
    }

    private void see(String line, String body, BooleanSupplier done) {
        world.runFor(Duration.ofSeconds(40));
        Requests.begin(cluster, cluster.placers().getFirst(), line, body);
        restartPlacerUntil(line, done);
    }

    private void restartPlacerUntil(String what, BooleanSupplier done) {
        for (int step = 0; step < MOST_STEPS && !done.getAsBoolean(); step++) {
            Catalog before = cluster.catalog();
            boolean first = step == 0;
            // Later versions that only name another placer are no steps.
            world.runUntil(
                    () -> first ? cluster.catalog().version() > before.version() : hasMovedOn(before),
                    Duration.ofSeconds(60));
            world.runFor(Duration.ofMillis(20));
            for (NodeId placer : cluster.placers()) {
                Machine machine = cluster.machine(placer);
                machine.kill();
                machine.start();
            }
        }
        assertThat(done.getAsBoolean())
                .as(() -> what + ": " + cluster.complaints())
                .isTrue();
    }

    private boolean hasMovedOn(Catalog before) {
        return !outline(cluster.catalog()).equals(outline(before));
    }

    private static List<Object> outline(Catalog catalog) {
        return List.of(
                catalog.replicas(),
                catalog.queries().stream()
                        .map(query -> List.of(query.id(), query.endWindow(), query.holdWindow()))
                        .toList());
    }
}
