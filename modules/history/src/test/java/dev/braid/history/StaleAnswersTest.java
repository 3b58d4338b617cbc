package dev.braid.history;

import static dev.braid.history.TestCluster.MONTH;
import static dev.braid.history.TestCluster.START;
import static dev.braid.history.TestCluster.version;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.history.ask.Asker;
import dev.braid.history.job.Caps;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query has had no window for a minute. {@code END} lies among those that are overdue, and {@code BEFORE} among those that exist. */
class StaleAnswersTest {
    private static TestCluster cluster;

    @BeforeAll
    static void start(@TempDir Path directory) {
        cluster = new TestCluster(directory, version(1, "n BIGINT", START, MONTH));
        cluster.caps = new Caps(256 << 20, 1, Duration.ofSeconds(60), Duration.ZERO);
        cluster.rows = _ -> "[{\"n\":1}]";
        cluster.next = START + 30;
        cluster.clockAhead = 60;
        cluster.start("a");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(n) FROM pings WHERE window_time < END",
                "SELECT sum(n) FROM (SELECT * FROM pings) t WHERE window_time < END",
                "SELECT sum(n) FROM (SELECT * FROM pings WHERE window_time <= now()) t(at, n) WHERE at < END",
                "WITH kept AS (SELECT window_time AS at, n FROM pings) SELECT sum(n) FROM kept WHERE at BETWEEN BEFORE AND END",
                "WITH span AS (SELECT END AS till) SELECT sum(n) FROM pings, span WHERE window_time < till",
                "SELECT sum(n) FROM pings WHERE window_time < (SELECT END)",
                "SELECT sum(n) FROM generate_series(BEFORE, END, interval '1 s') g LEFT JOIN pings ON window_time = g",
                "SELECT sum(n) FROM generate_series(BEFORE, END, interval '1 s') g(window_time) NATURAL JOIN pings",
                "SELECT sum(n) FROM (VALUES (1)) one JOIN pings ON window_time < END",
                "SELECT sum(n) FROM pings RIGHT JOIN (VALUES (1)) one ON true WHERE window_time < END",
                "SELECT sum(n) FROM pings WHERE window_time IN (SELECT g FROM generate_series(BEFORE, END, interval '1 s') g)",
                "SELECT sum(n) FROM pings WHERE (window_time < END AND n = 1) OR (window_time < BEFORE AND n = 2)",
                "SELECT sum(n) FILTER (WHERE window_time < END) FROM pings",
                "SELECT sum(n) FROM pings WHERE window_time < (SELECT min(window_time) + interval '50 s' FROM pings)",
                "SELECT count(*) FILTER (WHERE to_char(window_time, 'HH24:MI:SS') LIKE '22:00:4%') FROM pings",
                "SELECT count(*) FROM pings WHERE window_time::text LIKE '% 22:00:4%' OR n < 0",
                "SELECT sum(n) FROM pings, unnest(ARRAY[window_time]) t WHERE t < END",
                "SELECT sum(CASE WHEN window_time >= END THEN 0 ELSE n END) FROM pings",
                "SELECT sum(n) FROM pings GROUP BY date_trunc('minute', window_time) HAVING max(window_time) < END",
                "SELECT sum(n) FROM (SELECT date_trunc('minute', window_time) AS minute, sum(n) AS n FROM pings GROUP BY 1) t WHERE minute < END",
                "SELECT sum(n) FROM (SELECT window_time + interval '1 h' AS window_time, n FROM pings) t WHERE window_time < END + interval '1 h'",
                "SELECT sum(n) FROM (SELECT extract(epoch FROM window_time) AS s, n FROM pings) t WHERE s < extract(epoch FROM END)",
                "SELECT sum(n) FROM (SELECT BEFORE AS at, 0 AS n UNION ALL SELECT window_time, n FROM pings) t WHERE at < END",
                "SELECT sum(a.n) FROM pings a JOIN pings b ON a.window_time = b.window_time + interval '30 s' WHERE b.window_time < BEFORE",
                "SELECT g FROM generate_series(BEFORE, END, interval '1 s') g EXCEPT SELECT window_time FROM pings"
            })
    void aSpanThatIsOverIsRefusedHoweverItsEndIsWritten(String question) {
        assertThatThrownBy(() -> cluster.ask("a", withTimes(question))).hasMessageContaining("has no results of pings");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(n) FROM pings",
                "SELECT floor(extract(epoch FROM window_time) / 60) * 60, sum(a.n) FROM pings a JOIN pings b USING (window_time) GROUP BY 1",
                "SELECT sum(n) / nullif(extract(epoch FROM max(window_time) - min(window_time)), 0) FROM pings",
                "SELECT arg_max(n, window_time) > 3, now() - max(window_time) > interval '10 s' FROM pings",
                "SELECT sum(n) FROM pings WHERE window_time BETWEEN BEFORE AND now() AND n > 0",
                "SELECT sum(n) FROM pings WHERE window_time > END",
                "SELECT sum(n) FROM (SELECT * FROM pings) t WHERE window_time BETWEEN BEFORE AND now()",
                "SELECT sum(n) FROM (SELECT * FROM pings) t WHERE window_time < BEFORE",
                "WITH minutes AS (SELECT date_trunc('minute', window_time) AS minute, sum(n) AS n FROM pings GROUP BY 1) SELECT * FROM minutes WHERE minute > now() - interval '1 h' AND n > 3",
                "SELECT n FROM pings WHERE window_time = (SELECT max(window_time) FROM pings)",
                "SELECT n FROM pings WHERE window_time > (SELECT max(window_time) FROM pings) - interval '5 s'",
                "SELECT sum(a.n) FROM pings a JOIN pings b USING (window_time) WHERE a.window_time > BEFORE",
                "SELECT n FROM (SELECT n, row_number() OVER (PARTITION BY n ORDER BY window_time DESC) AS place FROM pings) t WHERE place = 1",
                "SELECT n FROM pings GROUP BY n HAVING count(window_time) > 3",
                "SELECT sum(n) FILTER (WHERE window_time < BEFORE), sum(n) FROM pings",
                "WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 3) SELECT sum(n * i) FROM pings, r"
            })
    void aQuestionUpToThePresentSaysWhereItEnds(String question) {
        assertThat(cluster.answer("a", withTimes(question), Asker.STAFF)
                        .remarks()
                        .stale())
                .containsEntry("pings", START + 30);
    }

    private static String withTimes(String question) {
        return question.replaceAll("(?<!ELSE n )END", "timestamptz '2027-01-01 22:00:50+00'")
                .replace("BEFORE", "timestamptz '2027-01-01 22:00:20+00'");
    }
}
