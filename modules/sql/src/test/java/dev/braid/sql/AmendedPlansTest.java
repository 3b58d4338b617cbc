package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.StageTable;
import dev.braid.testing.ExpectedToFail;
import dev.braid.wire.Digest;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A plan of 0.5 gives the windows that it did, and keeps its tables. The digests here were printed by that release. */
class AmendedPlansTest {
    private static final String LAG = """
            QUERY q AS SELECT LAG(site) OVER (PARTITION BY site ORDER BY window_start RANGE INTERVAL '3' SECOND PRECEDING)
            FROM TUMBLE(TABLE m, DESCRIPTOR(ts), INTERVAL '3' SECOND) GROUP BY window_start, site""";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            true  | b4f42ffd02c2dd7f8e2ef4e6b7080f63 | SELECT THIS_SECOND() AS ts, n, COUNT(*) AS c, LAG(COUNT(*)) OVER (PARTITION BY n ORDER BY window_start RANGE INTERVAL '3' SECOND PRECEDING) AS was FROM TUMBLE(TABLE r, DESCRIPTOR(ts), INTERVAL '3' SECOND) GROUP BY window_start, n
            true  | b69148405586eaad4da2698128dfbf1d | SELECT r.ts, r.n, m.ok FROM r ASOF LEFT JOIN m ON r.n = m.n AND r.ts >= m.ts
            true  | 90ae9fb75c75373ae8aa1c52a46f3dd7 | SELECT ts, n FROM r WHERE tag > (SELECT MAX(l.tag) FROM LATEST(TABLE m, DESCRIPTOR(ts), DESCRIPTOR(n)) l WHERE l.n = r.n)
            true  | 85d7b9bbba82f464b89394a20c81a2b4 | SELECT ts, n FROM r QUALIFY ROW_NUMBER() OVER (PARTITION BY n ORDER BY ts DESC) < 2
            false | d9032bc4b86c8c9e10ce9a48fbdef57a | SELECT ts, n, LAG(tag) OVER (PARTITION BY n ORDER BY ts RANGE INTERVAL '3' SECOND PRECEDING) AS was FROM r
            """)
    void aReplacementCanKeepItsTable(boolean isAmended, String programsIn05, String view) {
        Planner.DeclaredQuery query = Agreement.declare(
                TestData.STREAMS,
                "CREATE OR REPLACE QUERY q AS WITH v AS (" + view
                        + ") SELECT * FROM LATEST(TABLE v, DESCRIPTOR(ts), DESCRIPTOR(n))");

        assertThat(query.plans())
                .filteredOn(plan -> programs(plan).equals(programsIn05))
                .isNotEmpty()
                .allMatch(in05 -> table(in05).equals(table(query.plan())) != isAmended);
    }

    @Test
    void aStoredLagGivesWhatItDidUntilItIsReplaced() throws SQLException {
        Planner.DeclaredQuery query = Agreement.declare(TestData.STREAMS, "CREATE " + LAG);
        QueryPlan stored = query.plans().getLast();

        assertThat(values(stored)).isNotEmpty().containsOnlyNulls();
        assertThat(values(query.plan())).contains("ams");
        assertThat(Agreement.declare(TestData.STREAMS, "CREATE OR REPLACE " + LAG)
                        .plans())
                .noneMatch(plan -> programs(plan).equals(programs(stored)));
    }

    @Test
    @ExpectedToFail(because = "a replay must give the windows that consoles have had", with = "could not find.*ams")
    void aStoredLagIsRight() throws SQLException {
        assertThat(values(Agreement.declare(TestData.STREAMS, "CREATE " + LAG)
                        .plans()
                        .getLast()))
                .contains("ams");
    }

    private static List<Object> values(QueryPlan plan) throws SQLException {
        var values = new ArrayList<>();
        var run = new ReferenceRun(plan, TestData.REGIONS, TestData.FIRST);
        try (var data = new TestData(1)) {
            while (run.window() < TestData.FIRST + data.windows)
                TestData.values(run.next(data.inputs(run.window()))).forEach(values::addAll);
        }
        return values;
    }

    private static String table(QueryPlan plan) {
        return StageTable.all(plan).getLast().id();
    }

    private static String programs(QueryPlan plan) {
        return Digest.of(plan.stages().stream()
                        .map(stage -> new String(stage.program(), StandardCharsets.UTF_8))
                        .collect(Collectors.joining()))
                .toString();
    }
}
