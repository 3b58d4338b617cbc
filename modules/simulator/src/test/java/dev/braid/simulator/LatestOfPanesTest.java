package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.simulator.check.ResultCheck;
import dev.braid.world.Machine;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each reader fills its own copy of a LATEST of sums, so all must have the same panes below it. */
class LatestOfPanesTest extends ScriptScenario {
    @ParameterizedTest
    @ValueSource(strings = {"seen", "counted"})
    void aLaterReaderFillsItFromTheSameLongWindow(String rows) {
        String query = """
                CREATE QUERY %s AS WITH totals AS (
                  SELECT THIS_SECOND() AS ts, FAMILY(target) AS target, COUNT(*) AS n
                  FROM HOP(TABLE %s, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '2' HOUR) GROUP BY FAMILY(target))
                SELECT SUM(n) AS n FROM %s""";
        start("measurements");
        run(query.formatted("old", rows, latest("totals")));
        fill(6);
        run(query.formatted("young", rows, latest("totals")));
        fill(2);

        long window = now() + 6;
        assertThat(countOf("young", window)).isPositive().isEqualTo(countOf("old", window));
        long sum = countOf("old", window);
        ok("DELETE queries/old", "");
        world.runFor(Duration.ofSeconds(70));
        world.machines().forEach(Machine::losePower);
        world.machines().forEach(Machine::start);
        assertThat(countOf("young", now() + 20)).isEqualTo(sum);
        new ResultCheck(cluster, sources, deliveries).run();
    }
}
