package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.world.Machine;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table goes on for as long as its own definition stays, is never emptied in silence, and never has another's rows. */
class TableIdentityTest extends TableScenario {
    @ParameterizedTest
    @ValueSource(strings = {TABLE, DERIVED_TABLE})
    void aFilterOnTheKeyKeepsTheTable(String table) {
        start(table);
        long keys = fill();
        assertThat(send("POST queries", query("n", table + " WHERE FAMILY(target) > 6")))
                .isEqualTo(200);
        assertThat(keysAfter(8)).isZero();
        assertThat(send("POST queries", query("n", table))).isEqualTo(200);
        assertThat(keysAfter(8)).isEqualTo(keys);
    }

    @Test
    void theKeysOrderAndAnotherAggregateOfTheSameRowsKeepTheTable() {
        start(REGIONAL_TABLE);
        long keys = fillAndExpire();
        String beside = REGIONAL_TABLE.replace("(region, target)", "(target, region)")
                + " t LEFT JOIN (SELECT region, target, COUNT(*) AS c FROM measurements GROUP BY region, target) m"
                + " ON m.region = t.region AND m.target = t.target WHERE m.c IS NULL AND FAMILY(t.target) < 7";
        assertThat(send("POST queries", query("n", beside))).isEqualTo(200);
        assertThat(keysAfter(8)).isEqualTo(keys);
    }

    @Test
    void aFilterThatChangesWhichRowsReachTheTableIsRefusedUntilTheQueryIsDropped() {
        start(REGIONAL_TABLE);
        long keys = fill();
        String region = site("s0").region();
        assertThat(send("POST queries", query("n", REGIONAL_TABLE + " WHERE region = '" + region + "'")))
                .isEqualTo(200);
        assertThat(keysAfter(8)).isEqualTo(keys);
        String within = query("n", REGIONAL_TABLE.replace("regional", "t"))
                .replace("AS SELECT", "AS WITH t AS (SELECT * FROM regional WHERE FAMILY(target) = 4) SELECT");
        assertThat(send("POST queries", within)).isEqualTo(409);
        assertThat(keysAfter(8)).isEqualTo(keys);
        assertThat(send("DELETE queries/q", "")).isEqualTo(200);
        assertThat(send("POST queries", within)).isEqualTo(200);
    }

    @Test
    void anotherBranchOrAnotherOrderOfTheColumnsIsRefusedToo() {
        String text =
                "CREATE OR REPLACE QUERY q AS WITH t AS (%s) SELECT COUNT(*) + 0 * COUNT(rtt_us) AS n FROM LATEST(TABLE t, DESCRIPTOR(ts), DESCRIPTOR(target))";
        String rows = "SELECT ts, target, rtt_us FROM measurements";
        String more = "SELECT ts, target, rtt_us + 1 FROM measurements";
        startScript(text.formatted(rows), PLANNER);
        long keys = fill();
        for (String changed : List.of(rows + " UNION ALL " + more, "SELECT ts, rtt_us, target FROM measurements"))
            assertThat(send("POST queries", text.formatted(changed)))
                    .as(changed)
                    .isEqualTo(409);
        assertThat(keysAfter(8)).isEqualTo(keys);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "measurements",
                "everything",
                "measurements UNION ALL SELECT * FROM measurements WHERE rtt_us IS NULL",
                "(SELECT m.* FROM measurements m LEFT JOIN counted c ON m.target = c.target)"
            })
    void soIsTheSameScriptOnceItWouldPickUpAnAddedColumn(String rows) {
        String table = rows.equals("measurements") ? rows : "t";
        String script = "CREATE OR REPLACE VIEW everything AS SELECT * FROM measurements;"
                + ("CREATE OR REPLACE VIEW t AS SELECT * FROM " + rows + ";")
                + query("n", "LATEST(TABLE " + table + ", DESCRIPTOR(ts), DESCRIPTOR(target))");
        startScript(script, PLANNER);
        long keys = fill();
        assertThat(send("POST queries", script)).isEqualTo(200);
        assertThat(send("POST sql", "ALTER STREAM measurements ADD COLUMN note VARCHAR"))
                .isEqualTo(200);
        assertThat(send("POST queries", script)).isEqualTo(409);
        assertThat(keysAfter(8)).isEqualTo(keys);
    }

    @Test
    void aTableThatWasAddedLaterGainsNoEarlierRowsWhenItIsRebuilt() {
        start(TABLE);
        long keys = fill();
        String both = "CREATE OR REPLACE QUERY q AS SELECT (SELECT COUNT(*) FROM %s) + COUNT(*) AS n FROM %s";
        assertThat(send("POST queries", both.formatted(TABLE, REGIONAL_TABLE))).isEqualTo(200);
        assertThat(keysAfter(8)).isEqualTo(keys);
        assertThat(send("POST sites/s2/suspend", "")).isEqualTo(200);
        assertThat(keysAfter(10)).isEqualTo(keys);
    }

    @Test
    void aTableThatStoodBesideOneWithNoSharesCanHaveFeeds() {
        String both =
                "CREATE OR REPLACE QUERY q AS SELECT COUNT(*) AS n FROM %s a LEFT JOIN %s b ON a.target = b.target";
        startScript(both.formatted(TABLE, DERIVED_TABLE), PLANNER);
        long keys = fillAndExpire();

        String withFeeds = query("n", TABLE).replace(" q AS", " q WITH (regional_feeds = 'always') AS");
        assertThat(send("POST queries", withFeeds)).isEqualTo(200);
        assertThat(keysAfter(8)).isEqualTo(keys);
    }

    @Test
    void aTableWithOtherColumnsStartsEmpty() {
        start(TABLE);
        fill();
        assertThat(send("POST queries force=true", query("n", DERIVED_TABLE))).isEqualTo(200);
        assertThat(keysAfter(8)).isZero();
    }

    @Test
    void tablesThatTakeColumnsFromDifferentFixedTablesKeepTheirOwnRows() {
        startScript(CUSTOMERS_AND_CITIES, PLANNER);
        assertThat(fill()).isEqualTo(1);
        world.machines().forEach(Machine::losePower);
        world.machines().forEach(Machine::start);
        keysAfter(30);
        assertThat(new String(deliveries.of("q").lastEntry().getValue().rowsJson(), StandardCharsets.UTF_8))
                .contains("Oslo");
    }

    private static final String CUSTOMERS_AND_CITIES = """
            CREATE TABLE customers (ip BIGINT, customer VARCHAR) AS VALUES (4, 'Aurora');
            CREATE TABLE pops (ip BIGINT, city VARCHAR, country VARCHAR) AS VALUES (4, 'Oslo', 'NO');
            CREATE VIEW families AS SELECT ts, FAMILY(target) AS a, FAMILY(target) + 0 AS b FROM measurements;
            CREATE VIEW named AS SELECT ts, customer, city FROM families f JOIN customers c ON c.ip = f.a JOIN pops p ON p.ip = f.b;
            CREATE QUERY by_customer AS WITH t AS (SELECT ts, customer, city FROM named)
            SELECT customer FROM LATEST(TABLE t, DESCRIPTOR(ts), DESCRIPTOR(customer));
            CREATE QUERY q AS WITH t AS (SELECT ts, city, customer FROM named)
            SELECT MAX(city) AS city, COUNT(*) AS n FROM LATEST(TABLE t, DESCRIPTOR(ts), DESCRIPTOR(city));
            """;

    private long fill() {
        feed("s0");
        world.runFor(Duration.ofSeconds(8));
        sources.forEach(source -> source.stop());
        long keys = keysAfter(3);
        assertThat(keys).isPositive();
        return keys;
    }
}
