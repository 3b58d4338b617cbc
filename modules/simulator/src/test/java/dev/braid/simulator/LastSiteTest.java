package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.world.Machine;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only s0 is left of three sites, so it must finish alone whatever its version from before the cut still owes. */
class LastSiteTest extends ScriptScenario {
    @ParameterizedTest
    @CsvSource({"s1, s2", "s2, s1", "none, 's1,s2'"})
    void aQueryGoesOnOnceTheOthersAreSuspended(String unread, String lost) {
        start("LATEST((SELECT ts, target FROM measurements WHERE site <> '" + unread
                + "'), DESCRIPTOR(ts), DESCRIPTOR(target))");
        fill(2);
        long keys = keysAfter(10);
        world.runFor(Duration.ofMillis(1600 - world.millis() % 1000));
        world.machines().stream()
                .filter(machine -> !machine.name().startsWith("s0-"))
                .forEach(Machine::kill);
        world.runFor(Duration.ofSeconds(15));
        operatorsNode = new NodeId("s0-1");

        ok("POST catalog/recover?force=true", "{\"members\": [\"s0-1\", \"s0-2\", \"s0-3\"]}");
        world.runFor(Duration.ofSeconds(10));
        ok("POST sites/" + lost + "/suspend?force=true", "");

        assertThat(keysAfter(30)).isEqualTo(keys);
    }
}
