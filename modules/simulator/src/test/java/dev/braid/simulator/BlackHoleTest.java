package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.world.Machine;
import org.junit.jupiter.api.Test;

/** A placer whose beats arrive, but whose large datagrams don't, gives up its post. */
class BlackHoleTest extends ScriptScenario {
    @Test
    void anotherMemberTakesOverAndChangesGoOn() {
        start("measurements");
        Machine placer = cluster.machine(cluster.placers().getFirst());
        world.network().change(placer::equals, _ -> true, path -> path.largestBytes = 1400);
        String script = counting("added", NESTED_TABLE);
        long deadline = now() + 40;

        int status = send("POST sql", script);
        assertThat(status).isEqualTo(503);
        while (status != 200 && now() < deadline) status = send("POST sql", script);

        assertThat(status).isEqualTo(200);
    }
}
