package dev.braid.history.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Schema;
import dev.braid.history.job.Job;
import dev.braid.history.job.Split;
import dev.braid.history.store.RawColumns;
import dev.braid.history.store.Span;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** As little as possible leaves the sites. That the answers stay right is tested with real rows elsewhere. */
class DividerTest {
    @Test
    void groupsAndLimitsGoToTheSitesAndTimesThatCanHaveRows() throws Exception {
        Split.Part sums = partOf("""
        SELECT date_trunc('hour', ts) AS hour, count(*), count(DISTINCT source), avg(n), percentile_disc(0.99) WITHIN GROUP (ORDER BY n)
        FROM s WHERE region = 'asia' AND ts >= now() - INTERVAL '1 min' AND ts < now() GROUP BY hour""");
        assertThat(sums.sql()).contains("GROUP BY 1, 2", "EXPORT_STATE");
        assertThat(sums.sites()).containsExactly("tyo");
        assertThat(sums.bounds()).isEqualTo(new Span(940, 1000));
        assertThat(partOf("SELECT * FROM s ORDER BY ts DESC LIMIT 5 OFFSET 5").sql())
                .endsWith("LIMIT 10");
        assertThat(partOf("SELECT source FROM s JOIN range(9) ON n = range WHERE n > 5")
                        .sql())
                .startsWith("SELECT \"n\", \"source\" FROM")
                .contains("n > CAST('5' AS BIGINT)");
    }

    private static Split.Part partOf(String sql) throws Exception {
        var stream = Job.Relation.ofStream(
                "s", RawColumns.shown(Schema.parse("ts TIMESTAMP, n BIGINT")), List.of(), Span.NEVER, Map.of());
        var job = new Job.Divide(
                new Job.Text(sql, 1_000_000),
                "none/",
                List.of(stream),
                List.of(new Job.Place("s", "ams", "europe"), new Job.Place("s", "tyo", "asia")));
        try (var database = new Database(256 << 20, 1)) {
            return new Divider(database, Translated.in(database, database, job.text(), job.relations()), job)
                    .split()
                    .parts()
                    .getFirst();
        }
    }
}
