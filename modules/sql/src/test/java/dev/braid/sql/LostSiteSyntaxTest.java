package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.frame.Batch;
import dev.braid.frame.BatchParser;
import dev.braid.frame.JsonRows;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryOptions;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import dev.braid.operators.plan.TableBranch;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LostSiteSyntaxTest {
    private static final String STREAM = "CREATE STREAM s (ts TIMESTAMP, n BIGINT)";
    private static final String ALTER = "ALTER STREAM s ADD COLUMN hops BIGINT";

    private static Planner.Declaration last(String script, String... earlier) {
        return new SqlPlanner().plan(List.of(earlier), script).getLast();
    }

    private static QueryPlan plan(String rest) {
        return ((Planner.DeclaredQuery) last("CREATE QUERY q " + rest, STREAM)).plan();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            site <> 'syd'                                      | ams nyc
            site NOT IN ('syd', 'nyc') AND n > 0               | ams
            NOT (site = 'syd' OR site = 'ams')                 | nyc
            region <> 'r-syd'                                  | ams nyc
            site <> 'syd' OR n > 0                             | ams nyc syd
            NOT (site = 'syd' AND n > 0)                       | ams nyc syd
            site <> 'syd' OR (site <> 'syd' AND site <> 'ams') | ams nyc
            """)
    void aQueryReadsOnlyTheSitesThatItsConditionAllows(String condition, String sites) {
        Stage.Reach reach = plan("AS SELECT COUNT(*) AS n FROM s WHERE " + condition)
                .stages()
                .getFirst()
                .reach();
        assertThat(Stream.of("ams", "nyc", "syd").filter(site -> reach.includes("r-" + site, site)))
                .containsExactly(sites.split(" "));
    }

    @Test
    void readsAQuerysOptions() {
        assertThat(plan("WITH (regional_feeds = 'always', leave_out_after = '1 min') AS SELECT n FROM s")
                        .options())
                .isEqualTo(new QueryOptions(QueryOptions.RegionalFeeds.ALWAYS, 60_000, 0));
        assertThatThrownBy(() -> plan("WITH (leave_out_after = '1 s') AS SELECT n FROM s"))
                .hasMessageContaining("at least");
        assertThatThrownBy(() -> plan("WITH (regional_feeds = 'yes') AS SELECT n FROM s"))
                .hasMessageContaining("'standby'");
        assertThatThrownBy(() -> plan("WITH (speed = 'high') AS SELECT n FROM s"))
                .hasMessageContaining("unknown option");
    }

    @Test
    void aStreamKeepsAnAddedColumnWhenItsScriptsAreAppliedAgain() {
        for (String script : List.of(STREAM, ALTER))
            assertThat(((Planner.DeclaredStream) last(script, STREAM, ALTER))
                            .stream().schema().describe())
                    .isEqualTo("ts TIMESTAMP NOT NULL, n BIGINT, hops BIGINT");
        assertThatThrownBy(() -> last(ALTER + " NOT NULL", STREAM)).hasMessageContaining("saved rows lack it");
        assertThatThrownBy(() -> last("ALTER STREAM s ADD N VARCHAR", STREAM)).hasMessageContaining("already has");
        assertThatThrownBy(() -> last(ALTER)).hasMessageContaining("no stream is named s");
    }

    @Test
    void aQueryThatDoesNotReadAnAddedColumnKeepsItsProgramsAndSoItsTables() {
        String sql = """
                CREATE QUERY q AS WITH t AS (SELECT ts, site, n FROM s WHERE region <> 'x')
                SELECT SUM(n) AS n FROM LATEST(TABLE t, DESCRIPTOR(ts), DESCRIPTOR(site))""";
        QueryPlan before = ((Planner.DeclaredQuery) last(sql, STREAM)).plan();
        QueryPlan after = ((Planner.DeclaredQuery) last(sql, STREAM, ALTER)).plan();
        assertThat(after).usingRecursiveComparison().isEqualTo(before);
        assertThat(TableBranch.of(after)).isNotEmpty().isEqualTo(TableBranch.of(before));
    }

    @Test
    void sendersAndSavedBatchesNeedNotKnowOfAnAddedColumn() {
        Schema before = ((Planner.DeclaredStream) last(STREAM)).stream().schema();
        Schema after = ((Planner.DeclaredStream) last(ALTER, STREAM)).stream().schema();
        Batch old = parse(before, "{\"ts\": 5, \"n\": 1, \"remark\": 2}");
        Batch wide = parse(after, "{\"ts\": 5, \"n\": 1, \"hops\": 9}");

        assertThat(parse(after, "{\"ts\": 5, \"n\": 1, \"remark\": 2}").digest())
                .isEqualTo(old.digest());
        assertThat(after.encodesLike(before.describe())).isTrue();
        assertThat(new BatchParser(after)
                        .binary(parse(before, "{\"ts\": 5, \"n\": 1}").bytes())
                        .batch()
                        .rowCount())
                .isOne();
        assertThatThrownBy(() -> new BatchParser(before).binary(wide.bytes())).hasMessageContaining("more columns");
        assertThat(rows(after, old, wide)).contains("\"hops\":null", "\"hops\":9");
        assertThat(rows(before, wide)).contains("\"n\":1").doesNotContain("hops");
    }

    private static Batch parse(Schema schema, String row) {
        byte[] body = ("{\"source\": \"p\", \"from\": 0, \"until\": 10, \"rows\": [" + row + "]}")
                .getBytes(StandardCharsets.UTF_8);
        return new BatchParser(schema).json(body, 0, body.length, 0).batch();
    }

    private static String rows(Schema schema, Batch... batches) {
        var rows = new Rows(schema);
        for (Batch batch : batches) batch.appendTo(rows);
        return new String(JsonRows.array(rows), StandardCharsets.UTF_8);
    }
}
