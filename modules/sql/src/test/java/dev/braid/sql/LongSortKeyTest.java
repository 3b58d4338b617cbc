package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.operators.Engine;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryPlan;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A text that only the order uses is no part of the result. */
class LongSortKeyTest {
    private static final String COLUMNS = "ts TIMESTAMP NOT NULL, n BIGINT, answer VARCHAR";
    private static final Planner.DeclaredQuery QUERY =
            Agreement.declare("CREATE STREAM s (" + COLUMNS + ")", "CREATE QUERY q AS SELECT n FROM s ORDER BY answer");

    @Test
    void itDoesNotCountTowardsTheResultsSize() {
        assertThat(rowsGiven(QUERY.plan(), "x".repeat(1000))).isEqualTo(5000);
    }

    @Test
    void oneThatWouldNotFitInAFrameCutsTheResultAndDoesNotStopTheQuery() {
        assertThat(rowsGiven(QUERY.plan(), "往".repeat(2000))).isBetween(2080, 2100);
    }

    /** Of 5,000 rows, which must be the first. */
    private static int rowsGiven(QueryPlan plan, String padding) {
        var rows = new Rows(Schema.parse(COLUMNS));
        for (int n = 4999; n >= 0; n--) {
            rows.longs(0).add(0);
            rows.longs(1).add(n);
            rows.texts(2).add(10_000 + n + padding);
        }
        var input = new ReferenceRun.Input("ams", "europe", "s", List.of(Batch.of("probe", 0, 1000, false, rows)));
        Rows result = new ReferenceRun(plan, Engine.compile(plan), List.of("europe"), 0, 1).next(List.of(input));
        assertThat(Arrays.copyOf(result.longs(0).values(), result.size()))
                .isEqualTo(LongStream.range(0, result.size()).toArray());
        return result.size();
    }
}
