package dev.braid.history;

import static dev.braid.history.TestCluster.MONTH;
import static dev.braid.history.TestCluster.START;
import static dev.braid.history.TestCluster.await;
import static dev.braid.history.TestCluster.version;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.catalog.Query;
import dev.braid.frame.Net;
import dev.braid.frame.NetText;
import dev.braid.history.ask.Asker;
import dev.braid.history.ask.Question;
import dev.braid.history.ask.Questions;
import dev.braid.history.job.Caps;
import dev.braid.history.job.Unanswered;
import dev.braid.operators.plan.QueryOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A question gets exact values, reaches nothing but results, and can't take more than its share. */
class AskingTest {
    private static final String ENDLESS =
            "SELECT sum(hash(a.range + b.range)) FROM range(10000000000) a, range(100000) b";

    @TempDir
    Path directory;

    private TestCluster cluster;

    @BeforeEach
    void start() {
        String columns =
                "b BOOLEAN, n BIGINT, d DOUBLE, price DECIMAL(18, 2), at TIMESTAMP, note VARCHAR, window_time INET";
        cluster = new TestCluster(directory, version(1, columns, START, MONTH));
        cluster.rows = window -> window % 2 == 0 ? "[]" : """
                [{"b":true,"n":-9223372036854775808,"d":0.30000000000000004,"price":9999999999999999.99,"at":1798840800123,\
                "note":"'\\"\\n\\u0000é\\uD83D\\uDE00","window_time":"::1"},\
                {"b":null,"n":null,"d":"NaN","price":-0.01,"at":null,"note":"","window_time":null}]""";
        cluster.next = START + 4;
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void valuesAreExactBeforeAndAfterPacking() throws Exception {
        cluster.start("a");
        String sql = "SELECT * FROM Pings WHERE window_time < to_timestamp(" + (START + 3) + ") ORDER BY b";
        var expected = List.of(
                "2027-01-01 22:00:01+00|t|-9223372036854775808|0.30000000000000004|9999999999999999.99|2027-01-01 22:00:00.123+00|'\"\n\0é😀|::1",
                "2027-01-01 22:00:01+00|null|null|NaN|-0.01|null||null");
        assertThat(cluster.ask("a", sql)).isEqualTo(expected);
        cluster.next = START + 1000;
        await(() -> Files.exists(directory.resolve("a/results/pings/window_date=2027-01-01")));
        assertThat(cluster.ask("a", sql)).isEqualTo(expected);
    }

    @Test
    void nothingButOneSelectOverResultsIsAllowed() throws Exception {
        cluster.start("a");
        Path secret = Files.writeString(directory.resolve("secret.csv"), "secret\n1\n");
        Path written = directory.resolve("written.csv");
        for (String sql : List.of(
                "",
                "SELECT 1; SELECT 2",
                "COPY pings TO '" + written + "'",
                "ATTACH '" + written + "'",
                "SET threads = 99",
                "LOAD json",
                "EXPLAIN SELECT * FROM pings",
                "SHOW ALL TABLES",
                "WITH gone AS (DELETE FROM pings RETURNING *) SELECT * FROM gone",
                "SELECT * FROM '" + secret + "'",
                "SELECT (SELECT content FROM read_text('" + secret + "'))",
                "SELECT * FROM range((SELECT count(*) FROM glob('" + directory + "/*')))",
                "SELECT * FROM query('SELECT 1')",
                "SELECT * FROM duckdb_settings()",
                "SELECT * FROM pg_catalog.pg_settings",
                "WITH duckdb_views AS (SELECT * FROM duckdb_views) SELECT * FROM duckdb_views",
                "SELECT * FROM (WITH duckdb_views AS (SELECT 1) SELECT 1), duckdb_views",
                "SELECT 'threads'.current_setting()"))
            assertThatThrownBy(() -> cluster.ask("a", sql))
                    .as(sql)
                    .isInstanceOfSatisfying(
                            Unanswered.class,
                            refusal -> assertThat(refusal.why().status).isEqualTo(400));
        assertThat(written).doesNotExist();
        assertThat(
                        cluster.ask(
                                "a",
                                "WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 3), s AS (FROM r) SELECT sum(i) / 4 FROM s;"))
                .containsExactly("1");
    }

    @Test
    void whatTheEngineWouldAnswerOtherwiseThanPostgresIsRefused() {
        cluster.start("a");
        for (String sql : List.of(
                "SELECT 'all', count(*) FROM pings GROUP BY ROLLUP (1)",
                "FROM range(3), LATERAL (SELECT count(*) FROM pings WHERE n = range GROUP BY ROLLUP (b)) x",
                "SELECT INTERVAL '5' days",
                "WITH RECURSIVE a AS (FROM pings), pings AS (SELECT 1) FROM a",
                "SELECT regexp_replace(note, 'a|ab', '') FROM pings",
                "SELECT 0.1::real"))
            assertThatThrownBy(() -> cluster.ask("a", sql)).as(sql).hasMessageStartingWith("one-off SQL lacks");
    }

    @Test
    void theFunctionsOnAddressesAgreeWithThoseOfQueries() {
        cluster.start("a");
        var random = new SplittableRandom(1);
        var values = new StringJoiner(", ");
        var expected = new ArrayList<String>();
        Net wide = NetText.prefix("::/0");
        for (int row = 0; row < 500; row++) {
            long[] halves = new long[2];
            for (int group = 0; group < 8; group++)
                halves[group / 4] = halves[group / 4] << 16 | (random.nextBoolean() ? 0 : random.nextInt(1 << 16));
            Net address = random.nextBoolean()
                    ? new Net(halves[0], halves[1], Net.V6 + 128)
                    : new Net(halves[0] << 32, 0, 32);
            Net net = row % 3 == 0 ? address.truncate(random.nextInt(129)) : address;
            int v4 = random.nextBoolean() ? 24 : random.nextInt(33), v6 = random.nextInt(129);
            values.add("(%d, inet '%s', %d, %d, cidr '%s')"
                    .formatted(
                            row,
                            row % 3 == 0 ? NetText.formatPrefix(net) : NetText.formatAddress(net),
                            v4,
                            v6,
                            NetText.formatPrefix(wide)));
            expected.add(NetText.formatPrefix(net.truncate(net.isV6() ? v6 : v4)) + "|" + net.length() + "|"
                    + (wide.contains(net) ? "t" : "f"));
            wide = net.truncate(random.nextInt(20));
        }
        assertThat(cluster.ask(
                        "a",
                        "SELECT prefix(net, v4, v6), prefix_length(net), prefix_contains(wide, net) FROM (VALUES "
                                + values + ") t(i, net, v4, v6, wide) ORDER BY i"))
                .containsExactlyElementsOf(expected);
    }

    @Test
    void aTenantSeesNoOthersRowsEvenInAnError() {
        cluster.start("a");
        var seven = new Asker("c'7");
        assertThatThrownBy(() -> cluster.ask("a", "FROM pings", seven))
                .hasMessage("there is no query or table named pings");
        assertThat(cluster.ask("a", "SELECT relname FROM pg_class", seven)).isEmpty();

        cluster.versions(
                version(2, "customer VARCHAR, note VARCHAR", START, QueryOptions.DEFAULT.withTenantColumn("customer")));
        cluster.rows = _ -> "[{\"customer\":\"c8\",\"note\":\"secret\"},{\"customer\":\"c'7\",\"note\":\"5\"}]";
        assertThat(cluster.ask("a", "SELECT count(*) FROM pings WHERE note::INT = 5", seven))
                .containsExactly("4");
        assertThat(cluster.ask("a", "SELECT count(*) FROM pings")).containsExactly("8");
    }

    @Test
    void aTenantSeesNothingFromBeforeItsColumnSaidWhoseRowsWere() throws Exception {
        String columns = "who VARCHAR, other VARCHAR";
        var kept = new QueryOptions(QueryOptions.RegionalFeeds.OFF, 0, 0, MONTH);
        Query first = version(1, columns, START, kept.withTenantColumn("who"));
        Query second =
                version(2, columns, START + 60, kept.withTenantColumn("other")).succeeding(first, 0);
        cluster.rows = _ -> "[{\"who\":\"c8\",\"other\":\"c7\"}]";
        cluster.versions(first);
        cluster.next = START + 60;
        cluster.start("a");
        await(() -> directory.resolve("a/spool/pings").toFile().list() instanceof String[] files && files.length > 0);
        cluster.versions(second);
        cluster.next = START + 63;
        assertThat(cluster.ask("a", "SELECT count(*) FROM pings")).containsExactly("63");
        assertThat(cluster.ask("a", "SELECT count(*) FROM pings", new Asker("c7")))
                .containsExactly("3");
    }

    @Test
    void aQuestionOverItsMemoryIsRefusedAndTheNextIsAnswered() {
        cluster.start("a");
        for (String sql : List.of(
                "SELECT count(DISTINCT hash(range)) FROM range(1000000000)",
                "SELECT length(repeat('x', 2000000000 + range::int)) FROM range(4)"))
            assertThatThrownBy(() -> cluster.ask("a", sql)).as(sql).hasMessageContaining("memory");
        assertThatThrownBy(() -> cluster.ask("a", "SELECT repeat('x', 1000) FROM range(10000)"))
                .hasMessageContaining("8 MiB");
        assertThat(cluster.ask("a", "SELECT count(*) FROM pings")).containsExactly("4");
    }

    @Test
    void aLongQuestionEndsAtItsTimeLimit() {
        cluster.caps = new Caps(256 << 20, 1, Duration.ofSeconds(1), Duration.ZERO);
        cluster.start("a");
        assertThatThrownBy(() -> cluster.ask("a", ENDLESS)).hasMessageContaining("over 1 s");
    }

    @Test
    void aKilledEngineIsNotBlamedOnTheQuestion() throws Exception {
        Question question = cluster.start("a").questions().ask(ENDLESS, Questions.Wanted.ROWS, Asker.STAFF);
        await(() -> question.workNanos() > 0);
        await(() -> {
            ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
            return question.answer.isDone();
        });
        assertThat(((Unanswered) question.answer.exceptionNow()).why().status).isEqualTo(503);
        assertThat(cluster.ask("a", "SELECT count(*) FROM pings")).containsExactly("4");
    }

    @Test
    void earlierQuestionsLeaveNoTraceInAnAnswer() throws Exception {
        cluster.rows = window -> "[{\"n\":" + (window - START) + "}]";
        cluster.next = START + 400;
        cluster.start("a");
        var random = new Random(1);
        for (int i = 0; i < 60; i++) {
            cluster.next += random.nextInt(8);
            long to = cluster.next - random.nextInt(2) * random.nextLong(cluster.next - START);
            long from = to - random.nextLong(Math.min(10 + 10 * i, to - START + 1));
            String rows = " FROM pings WHERE window_time >= to_timestamp(%d) AND window_time < to_timestamp(%d)"
                    .formatted(from, to);
            if (i % 20 == 19)
                assertThatThrownBy(() -> cluster.ask("a", "SELECT 1 / (n - n) FROM pings"))
                        .hasMessageContaining("division by zero");
            assertThat(cluster.ask("a", "SELECT n" + rows))
                    .isEqualTo(LongStream.range(from - START, to - START)
                            .mapToObj(Long::toString)
                            .toList());
        }
    }

    @Test
    void questionsThatDifferInMillisecondsShareOnlyEqualAnswers() throws Exception {
        cluster.rows = window -> "[{\"n\":" + (window - START) + "}]";
        cluster.start("a");
        for (String bound : List.of("1", "1.2", "1.7", "2"))
            for (String operator : List.of("<", "<=", ">", ">=")) {
                String time = "'2027-01-01 22:00:0" + bound + "Z'";
                // In an OR, the bound doesn't choose the pieces, so all of these have the same inputs.
                String sql = "SELECT n FROM pings WHERE n < 0 OR %s " + operator + " " + time + " ORDER BY n";
                double at = Double.parseDouble(bound);
                for (double shift : new double[] {0, 0.5})
                    assertThat(cluster.ask(
                                    "a", sql.formatted(shift == 0 ? "window_time" : "window_time + INTERVAL '0.5 s'")))
                            .as(sql)
                            .isEqualTo(LongStream.range(0, 4)
                                    .filter(n -> n + shift == at
                                            ? operator.endsWith("=")
                                            : n + shift < at == operator.startsWith("<"))
                                    .mapToObj(Long::toString)
                                    .toList());
                String text = "(\"#1\".\"window_time\" < make_timestamptz(CAST(" + (int) (10 * at) + " AS BIGINT)))";
                assertThat(cluster.ask("a", "SELECT '" + text + "' FROM pings LIMIT 1"))
                        .containsExactly(text);
            }
    }

    @Test
    void theLineIsBoundedAndCancellingEmptiesIt() throws Exception {
        cluster.caps = new Caps(256 << 20, 1, Duration.ofHours(1), Duration.ZERO);
        History history = cluster.start("a");
        List<Question> line = Stream.generate(
                        () -> history.questions().ask(ENDLESS, Questions.Wanted.ROWS, Asker.STAFF))
                .limit(66)
                .toList();
        await(() -> ProcessHandle.current().children().count() >= 2);
        assertThatThrownBy(() -> cluster.ask("a", "SELECT 1")).hasMessageContaining("busy");
        line.reversed().forEach(Question::cancel);
        assertThat(cluster.ask("a", "SELECT 1")).containsExactly("1");
    }
}
