package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.simulator.check.ResultCheck;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries with the same LATEST see the same table, whenever they were created, for as long as one of them keeps it. */
class SharedTableTest extends TableScenario {
    @ParameterizedTest
    @ValueSource(strings = {TABLE, DERIVED_TABLE, REGIONAL_TABLE, UNION_TABLE, JOIN_TABLE, NESTED_TABLE})
    void aSecondQuerySeesTheTableAndKeepsItWhenTheFirstIsDropped(String table) {
        start(table + " WHERE FAMILY(target) > 6");
        fill();
        expire();

        create("all_keys", table);
        long keys = keysOf("all_keys", 15);
        assertThat(keys).isEqualTo(keysFromAllInput("all_keys")).isGreaterThan(50);

        assertThat(send("DELETE queries/q", "")).isEqualTo(200);
        expire();
        create("third", table);
        assertThat(keysOf("third", 15)).isEqualTo(keys);

        for (String name : List.of("all_keys", "third"))
            assertThat(send("DELETE queries/" + name, "")).isEqualTo(200);
        create("afresh", table);
        assertThat(keysOf("afresh", 10)).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {TABLE, DERIVED_TABLE})
    void aSecondQueryLooksBackOnTheTableAsItWas(String table) {
        start(table);
        feed("s0");
        expire();
        world.runFor(Duration.ofSeconds(80 - Windows.of(world.millis()) % 60));

        assertThat(send("POST sql", "CREATE VIEW sizes AS SELECT THIS_SECOND() AS ts, COUNT(*) AS n FROM " + table))
                .isEqualTo(200);
        create(
                "past",
                "HOP(TABLE sizes, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '25' SECOND) GROUP BY n ORDER BY n LIMIT 1");
        world.runFor(Duration.ofSeconds(50));
        sources.forEach(SimulatedSource::stop);
        keysOf("past", 10);

        new ResultCheck(cluster, sources, deliveries).run();
    }

    @Test
    void aTableBesideOneThatTriosCanNotKeepIsStillTheSharedOne() {
        start(TABLE);
        long keys = fillAndExpire();

        create("both", TABLE + " a LEFT JOIN " + DERIVED_TABLE + " b ON a.target = b.target");

        assertThat(keysOf("both", 10)).isEqualTo(keys);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "site = 's0'",
                "site IN ('s0', 'x') AND rtt_us IS NOT DISTINCT FROM rtt_us",
                "site <> 's2' AND site NOT IN ('s1', 'x')"
            })
    void aQueryThatReadsSomeSitesSharesTheTableWithOneThatReadsAll(String places) {
        String table = "LATEST(TABLE placed, DESCRIPTOR(ts), DESCRIPTOR(site, target))";
        startScript(
                "CREATE VIEW placed AS SELECT ts, site, target, rtt_us FROM measurements WHERE FAMILY(target) > 0;"
                        + query("n", table + " WHERE " + places),
                PLANNER);
        feed("s2");
        long own = fillAndExpire();
        assertThat(newest().trios()).containsExactly("s0");

        create("everywhere", table);
        assertThat(keysOf("everywhere", 10))
                .isEqualTo(keysFromAllInput("everywhere"))
                .isGreaterThan(own);
        assertThat(send("DELETE queries/q", "")).isEqualTo(200);
        create("far", table + " WHERE site = 's2'");
        assertThat(keysOf("far", 10)).isEqualTo(keysOf("everywhere", 0) - own);
    }

    @Test
    void aQueryThatStartsInThePastBringsItsEarlierRowsToEveryLaterReader() {
        start("measurements");
        long before = Windows.of(world.millis());
        fill();
        keysAfter(3);
        create("young", TABLE);
        assertThat(keysOf("young", 5)).isZero();
        String old = query("n", TABLE).replace(" q ", " old ");
        assertThat(send("POST queries from=" + before, old)).isEqualTo(409);
        assertThat(send("DELETE queries/young", "")).isEqualTo(200);
        assertThat(send("POST queries from=" + before, old)).isEqualTo(200);
        create("later", TABLE);

        assertThat(keysOf("later", 15)).isEqualTo(keysFromAllInput("old")).isPositive();
        new ResultCheck(cluster, sources, deliveries).run();
    }

    @ParameterizedTest
    @ValueSource(strings = {TABLE, UNION_TABLE, DERIVED_TABLE, JOIN_TABLE})
    void queriesWithAnyAllowedLatenessSeeTheTable(String table) {
        start(table);
        long keys = fillAndExpire();
        for (int lateness : List.of(20, 5, 0)) {
            String name = "waits" + lateness;
            String text = query("n", table).replace(" q ", " %s WITH (allowed_lateness = '" + lateness + " s') ");
            assertThat(send("POST queries", text.formatted(name))).isEqualTo(200);
            assertThat(send("POST queries", text.formatted("q"))).isEqualTo(200);
            new Console(cluster, site("s0"), 0, name, newest(name).firstWindow(), deliveries);
            world.runFor(Duration.ofSeconds(30));
            assertThat(deliveries.of(name).values())
                    .extracting(TableScenario::numberIn)
                    .containsOnly(keys);
        }
        assertThat(keysAfter(5)).isEqualTo(keys);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "region = '%s'",
                "region LIKE '%s%%'",
                "(region = '%s' OR region = 'x')",
                "(region = '%s' OR FAMILY(target) = 5)"
            })
    void noFilterOnAPlaceMakesAnotherTable(String filter) {
        String rows =
                "LATEST((SELECT ts, region, target FROM measurements), DESCRIPTOR(ts), DESCRIPTOR(region, target))";
        startScript(query("n", REGIONAL_TABLE) + ";" + query("n", rows).replace(" q ", " r "), PLANNER);
        long keys = fillAndExpire();
        create(
                "of_groups",
                REGIONAL_TABLE + " WHERE " + filter.formatted(site("s0").region()));
        create("of_rows", rows + " WHERE " + filter.formatted(site("s0").region()));
        assertThat(keysOf("of_groups", 15)).isEqualTo(keys);
        assertThat(keysOf("of_rows", 0)).isEqualTo(keys);
    }

    @Test
    void aStoppedQueryKeepsTheTableForANewOne() {
        start(DERIVED_TABLE);
        long keys = fillAndExpire();
        stopQuery();

        create("second", DERIVED_TABLE);

        assertThat(keysOf("second", 15)).isEqualTo(keys);
    }

    private void fill() {
        feed("s0");
        world.runFor(Duration.ofSeconds(8));
        sources.forEach(SimulatedSource::stop);
    }

    private void create(String name, String from) {
        assertThat(send("POST queries", "CREATE QUERY " + name + " AS SELECT COUNT(*) AS keys FROM " + from))
                .isEqualTo(200);
        new Console(cluster, site("s0"), 0, name, newest(name).firstWindow(), deliveries);
    }

    private long keysOf(String name, int seconds) {
        world.runFor(Duration.ofSeconds(seconds));
        assertThat(deliveries.of(name).lastKey()).isGreaterThan(Windows.of(world.millis()) - 3);
        return numberIn(deliveries.of(name).lastEntry().getValue());
    }
}
