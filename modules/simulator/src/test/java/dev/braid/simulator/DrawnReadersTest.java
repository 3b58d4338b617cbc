package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Readers of one LATEST come and go in drawn ways, and must all have the same rows in every window that they share. Add {@code -Dreaders.seeds=300} for more. */
class DrawnReadersTest extends ScriptScenario {
    private static final String SUMS =
            "SELECT THIS_SECOND() AS ts, target, COUNT(*) AS n FROM HOP(TABLE %s, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL %s) GROUP BY target";
    private static final String NESTED = "SELECT c.ts, c.target, (SELECT COUNT(*) FROM %s) AS n FROM counted c";
    private static final List<String> VIEWS = List.of(
            "SELECT ts, target, 1 AS n FROM measurements",
            "SELECT MAX(ts) AS ts, target, COUNT(*) AS n FROM measurements GROUP BY target",
            SUMS.formatted("seen", "'20' SECOND"),
            SUMS.formatted("seen", "'2' HOUR"),
            SUMS.formatted("counted", "'2' HOUR"),
            NESTED.formatted(TABLE),
            NESTED.formatted(DERIVED_TABLE));

    private final StringBuilder steps = new StringBuilder();

    static LongStream seeds() {
        return LongStream.range(Long.getLong("readers.firstSeed", 0), Long.getLong("readers.seeds", VIEWS.size()));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theyAgree(long seed) {
        var random = new SplittableRandom(seed);
        startScript(
                "CREATE VIEW v AS " + VIEWS.get((int) (seed % VIEWS.size())) + ";" + counting("q", "measurements"),
                PLANNER);
        long began = now();
        var readers = new TreeSet<String>();
        for (int step = 0; step < 8; step++) {
            fill(1);
            String name = List.of("q", "a", "b", "c").get(random.nextInt(4));
            String text =
                    "CREATE OR REPLACE QUERY %s WITH (allowed_lateness = '%d s') AS SELECT 1000000 * COUNT(*) + COALESCE(SUM(n), 0) AS n FROM %s WHERE n > -%d"
                            .formatted(name, List.of(0, 0, 3, 15).get(random.nextInt(4)), latest("v"), step + 1);
            switch (random.nextInt(12)) {
                case 0 -> world.runFor(Duration.ofSeconds(70));
                case 1 -> {
                    attempt("PUT retention", "{\"retention_s\": 60}");
                    world.runFor(Duration.ofSeconds(100));
                }
                case 2 -> {
                    if (attempt("DELETE queries/" + name, "")) readers.remove(name);
                }
                case 3, 4, 5 -> {
                    if (attempt("POST queries from=" + random.nextLong(began, now()), text)) readers.add(name);
                }
                case 6, 7 ->
                    attempt(
                            "POST queries from=" + random.nextLong(began, now()),
                            counting("rows" + step, TABLE) + counting("groups" + step, DERIVED_TABLE));
                default -> {
                    if (attempt("POST queries", text)) readers.add(name);
                }
            }
        }

        long soon =
                readers.stream().mapToLong(name -> newest(name).firstWindow()).reduce(now() - 15, Math::max);
        for (long window : List.of(soon, soon + 5, soon + 105)) {
            var sums = new TreeMap<String, Long>();
            for (String name : readers) sums.put(name, countOf(name, window));
            assertThat(new TreeSet<>(sums.values()))
                    .as("seed %d: %s in window %d after%s", seed, sums, window, steps)
                    .hasSizeLessThan(2);
        }
    }

    private boolean attempt(String line, String body) {
        int status = send(line, body);
        steps.append("%n%d %s %s: %d".formatted(now(), line, body.split(" AS ", 2)[0], status));
        assertThat(status).as("%s", steps).isIn(200, 404, 409, 422);
        return status == 200;
    }
}
