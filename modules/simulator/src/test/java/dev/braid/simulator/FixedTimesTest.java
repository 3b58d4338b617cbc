package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.sql.SqlPlanner;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Only a query that would start is refused for a fixed time that has passed. */
class FixedTimesTest extends ScriptScenario {
    @Test
    void aScriptCanBeAppliedAgainOnceItsTimeHasPassed() {
        // The shared planner remembers its plans, and so knows no present.
        startScript(counting("q", "measurements"), new SqlPlanner());
        String rows = "recent WHERE EPOCH_MS(ts) >= " + (world.millis() + 5000);
        String script = "CREATE OR REPLACE VIEW recent AS SELECT ts FROM measurements%s;" + counting("since", rows);
        run(script.formatted(""));
        long version = newest("since").id();
        world.runFor(Duration.ofSeconds(10));

        run(script.formatted("") + counting("added", "measurements"));

        assertThat(newest("since").id()).isEqualTo(version);
        assertThat(newest("added").isOpen()).isTrue();
        assertThat(send("POST sql", counting("other", rows))).isEqualTo(400);
        assertThat(send("POST sql", script.formatted(" WHERE rtt_us > 0"))).isEqualTo(400);
    }
}
