package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.testing.ExpectedToFail;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A site's only source may die without holding up the others' results. */
class OnlySourceTest extends TableScenario {
    @Test
    @ExpectedToFail(
            because = "The site takes the silence for an outage of its own, and waits for outage_grace",
            with = "the next window, 30 s later")
    void theDeathOfASitesOnlySourceDoesNotHoldUpAGlobalQueryForMinutes() {
        start("measurements");
        feed("s0");
        feed("s2");
        keysAfter(10);
        sources.getLast().die();
        long died = Windows.of(world.millis());
        run(30);
        assertThat(console.nextWindow()).as("the next window, 30 s later").isGreaterThan(died + 5);
    }

    private static Predicate<Machine> at(String site) {
        return machine -> machine.name().startsWith(site + "-");
    }

    private void request(String line, String body) {
        Requests.ok(cluster, new NodeId("s0-1"), line, body);
    }

    private void run(int seconds) {
        world.runFor(Duration.ofSeconds(seconds));
    }
}
