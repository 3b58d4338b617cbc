package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A trio with shards and a member's heir all lose power, just after {@code nodes replace}. */
class PowerLossInAReplacementTest extends TrioScenario {
    @ParameterizedTest
    @ValueSource(longs = {0, 100, 300, 600, 1000, 1300, 1700, 2500, 4000, 6000})
    void theyAreSoonReadyAndOnTime(long afterMillis) {
        cores = 4;
        startWith(1);
        for (int number = 0; number < 8; number++) probe(number);
        world.runFor(Duration.ofSeconds(40));
        assertThat(send("POST nodes/s0-2/replace", "{\"with\": \"s0-4\"}")).isEqualTo(200);
        world.runFor(Duration.ofMillis(afterMillis));

        List<NodeId> struck =
                Stream.of("s0-1", "s0-2", "s0-3", "s0-4").map(NodeId::new).toList();
        for (NodeId node : struck) cluster.machine(node).losePower();
        world.runFor(Duration.ofSeconds(3));
        for (NodeId node : struck) cluster.machine(node).start();
        world.runFor(Duration.ofSeconds(15));

        assertThat(struck).as(cluster::complaints).allMatch(cluster::ready);
        long first = Windows.of(world.millis());
        keysAfter(30);
        assertThat(deliveries.lateFrom(first)).isEmpty();
    }
}
