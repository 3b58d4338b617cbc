package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Api;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.simulator.client.Console;
import dev.braid.testing.ExpectedToFail;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults after which real clusters have missed the deadline. In virtual time only a wrong decision can do that, and no lack of CPU. */
class DeadlinesTest extends RegionsScenario {
    private static final String OWNERS = "CREATE TABLE owners (k BIGINT PRIMARY KEY, v BIGINT);";
    private static final NodeId ASKED = new NodeId("s0-1");

    @ParameterizedTest
    @CsvSource({"1, s2", "3, s0"})
    void aCrashBesideADrainedSiteMakesNoWindowLate(int consoleSites, String drained) {
        startWatched(regions(3, consoleSites, 3));
        for (Node node : cluster.topology.site(drained).nodes()) {
            Requests.ok(cluster, ASKED, "POST nodes/" + node.id() + "/drain", "");
            world.runUntil(() -> cluster.catalog().placement().on(node.id()).isEmpty(), Duration.ofSeconds(20));
        }
        long first = Windows.of(world.millis());
        for (Machine machine : world.machines()) {
            machine.kill();
            run(9000);
            machine.start();
            run(6000);
        }
        assertOnTimeFrom(first);
    }

    @Test
    void norDoesOneFrozenNodeAtEverySite() {
        startWatched(regions(3, 3, 3));
        long first = Windows.of(world.millis());
        for (int choice = 0; choice < 27; choice++) {
            List<Machine> frozen = List.of(
                    world.machine("s0-" + (1 + choice % 3)),
                    world.machine("s1-" + (1 + choice / 3 % 3)),
                    world.machine("s2-" + (1 + choice / 9)));
            frozen.forEach(Machine::pause);
            run(2500);
            frozen.forEach(Machine::resume);
            run(9370);
        }
        assertOnTimeFrom(first);
    }

    @Test
    void norDoesACrashJustAfterACableHasHealed() {
        startWatched(regions(3, 3, 3));
        long first = Windows.of(world.millis());
        for (Machine machine : world.machines()) {
            Runnable heal = cut("s0", "s1");
            run(10_000);
            heal.run();
            run(3110);
            machine.kill();
            run(9000);
            machine.start();
            run(10_000);
        }
        assertOnTimeFrom(first);
    }

    /** After six minutes the table's beginning is too far back, and only a baseline will do. */
    @ParameterizedTest
    @ValueSource(ints = {0, 365})
    void norDoesTheDeathOfBothReplicasOfATable(int ageSeconds) {
        startWatched(regions(3, 3, 3));
        run(1000L * ageSeconds);
        Query busiest = cluster.catalog().queries().getLast();
        for (Machine machine : world.machines())
            assertThat(machine.disk().copy().keySet().stream()
                            .filter(file -> file.contains("/checkpoint.") && file.endsWith(".-1"))
                            .collect(Collectors.groupingBy(file -> file.split("/")[1], Collectors.counting())))
                    .as("the whole checkpoints on %s", machine.name())
                    .allSatisfy((_, count) -> assertThat(count).isLessThanOrEqualTo(3));
        long first = Windows.of(world.millis());
        for (Replica replica : cluster.catalog().placement().ofZone(busiest.id(), 1, "r0"))
            cluster.machine(replica.node()).kill();
        run(30_000);
        assertOnTimeFrom(first);
    }

    @Test
    @ExpectedToFail(
            because = "A slow reading is repeated, so that the change undoes no later one",
            with = "until a change counts")
    void aTablesChangeCountsWithinTwoSecondsThroughACut() {
        start(regions(3, 1, 3), OWNERS);
        var answers = new TreeMap<Long, List<Api.Response>>();
        for (int site = 0; site < 3; site++) {
            Runnable heal = cut("s" + site, "s" + (site + 1) % 3);
            for (int change = 0; change < 27; change++) {
                NodeId asked = cluster.topology.nodes().get(change * 4 % 9).id();
                answers.put(
                        world.millis(),
                        Requests.begin(cluster, asked, "POST sql", "INSERT INTO owners VALUES (" + change + ", 1)"));
                run(407);
            }
            heal.run();
            run(20_000);
        }
        assertThat(answers.values()).allMatch(answer -> answer.getFirst().status() == 200);
        answers.forEach((sentMillis, answer) -> {
            long fromWindow =
                    Requests.json(answer.getFirst()).get("from_window").asLong();
            assertThat(Windows.startMillis(fromWindow) - sentMillis)
                    .as("ms until a change counts")
                    .isLessThanOrEqualTo(2000);
        });
    }

    /** Each console site has consoles at all its nodes, so that none has to move. */
    private void startWatched(Topology topology) {
        start(topology, "");
        for (Site site : topology.sites())
            for (int node = 1; site.consoles() && node < site.nodes().size(); node++)
                for (Query query : cluster.catalog().queries())
                    consoles.add(
                            new Console(cluster, site, node, query.name(), Windows.of(world.millis()), deliveries));
    }

    private Runnable cut(String one, String other) {
        return world.network()
                .cut(
                        machine -> machine.name().startsWith(one),
                        machine -> machine.name().startsWith(other));
    }

    private void run(long millis) {
        world.runFor(Duration.ofMillis(millis));
    }

    private void assertOnTimeFrom(long window) {
        assertThat(consoles).noneMatch(Console::isLagging);
        assertThat(deliveries.lateFrom(window)).as("late windows").isEmpty();
    }
}
