package dev.braid.simulator;

import dev.braid.cluster.Site;
import dev.braid.simulator.client.Console;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class LongStallTest extends TableScenario {
    @Test
    void everyConsoleGetsTheWindowsOfAStallThatOutlastsTheRetentionTime() {
        start("measurements");
        for (Site site : cluster.topology.sites())
            for (int node = 0; site.consoles() && node < site.nodes().size(); node++)
                new Console(cluster, site, node, "q", Windows.of(world.millis()), deliveries);
        send("PUT retention", "{\"retention_s\": 60}");
        Predicate<Machine> away = machine -> machine.name().startsWith("s2-");
        Runnable heal = world.network().cut(away, away.negate());
        world.runFor(Duration.ofSeconds(400));
        Predicate<Machine> slower = machine -> machine.name().equals("s1-3");
        Runnable healSlower = world.network().cut(slower, slower.negate());
        heal.run();
        world.runFor(Duration.ofSeconds(4));
        healSlower.run();
        keysAfter(30);
    }
}
