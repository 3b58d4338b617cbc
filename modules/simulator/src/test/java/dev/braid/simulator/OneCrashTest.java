package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.Node;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.simulator.client.Console;
import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In a small cluster whose every site is a region, each node dies in turn, is repaired around, and comes back. */
class OneCrashTest extends RegionsScenario {
    @ParameterizedTest
    @CsvSource({
        "1,1,3", "2,1,3", "2,2,3", "3,1,3", "3,2,3", "3,3,3", "4,1,3", "4,2,3", "4,4,3", "5,1,3", "5,2,3", "5,5,3",
        "3,3,2", "3,3,1"
    })
    void noWindowIsLate(int sites, int consoleSites, int nodes) {
        crashEachNode(regions(sites, consoleSites, nodes), nodes);
    }

    @Test
    void norWithTwoSitesAndAThirdThatIngestsNothing() {
        var bare = new Topology(List.of(site(0, 3, true), site(1, 3, true)));
        Site third = site(2, 1, false);
        crashEachNode(withTrios(bare).with(third.withStreams(List.of(), third.gainedStreams())), 3);
    }

    private void crashEachNode(Topology topology, int nodes) {
        start(topology, "");
        for (Node node : topology.nodes()) {
            long first = Windows.of(world.millis());
            cluster.machine(node.id()).kill();
            world.runFor(Duration.ofSeconds(9));
            cluster.machine(node.id()).start();
            world.runFor(Duration.ofSeconds(6));
            assertThat(deliveries.lateFrom(first))
                    .as("after the crash of %s", node.id())
                    // Consoles have nobody to ask while their site's only node is down.
                    .filteredOn(late -> nodes > 1 || !late.contains("site=" + node.site()))
                    .isEmpty();
        }
        assertThat(consoles).noneMatch(Console::isLagging);
    }
}
