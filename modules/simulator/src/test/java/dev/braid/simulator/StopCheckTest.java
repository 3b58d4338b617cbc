package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Replica;
import dev.braid.cluster.NodeId;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class StopCheckTest extends TrioScenario {
    @Test
    void aTwinWithAFastClockCountsAsCaughtUp() {
        startWith(1);
        List<NodeId> hosts = cluster.catalog().replicas().stream()
                .map(Replica::node)
                .distinct()
                .toList();
        assertThat(hosts).hasSizeGreaterThan(1);
        cluster.machine(hosts.getFirst()).stepClock(30_000);
        world.runFor(Duration.ofSeconds(15));

        for (int moment = 0; moment < 10; moment++) {
            world.runFor(Duration.ofMillis(130));
            for (NodeId node : hosts)
                assertThat(Requests.ok(cluster, operatorsNode, "GET ok-to-stop?nodes=" + node, "")
                                .get("reasons")
                                .toString())
                        .doesNotContain("replica");
        }
    }
}
