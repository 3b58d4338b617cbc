package dev.braid.history;

import static dev.braid.history.TestCluster.MONTH;
import static dev.braid.history.TestCluster.START;
import static dev.braid.history.TestCluster.version;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.catalog.KeyedTable;
import dev.braid.catalog.LeftOutSpan;
import dev.braid.catalog.Query;
import dev.braid.catalog.Table;
import dev.braid.frame.Batch;
import dev.braid.frame.BatchParser;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.history.ask.Asker;
import dev.braid.history.job.Caps;
import dev.braid.history.job.ValueType;
import dev.braid.history.values.Texts;
import dev.braid.ingest.ExpiredWindows;
import dev.braid.ingest.SealedLog;
import dev.braid.operators.plan.QueryOptions;
import dev.braid.operators.plan.TableDefinition;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An answer has all the rows that it should, and no others, or it says what it lacks. */
class CoverageTest {
    private static final String COUNT = "SELECT count(*) FROM s";

    @TempDir
    Path directory;

    private TestCluster cluster;

    @BeforeEach
    void create() {
        cluster = new TestCluster(directory);
        cluster.next = START + 9;
        stream("n BIGINT", 0, "\"n\": 1");
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aQueryThatIsMadeAgainHasNoneOfTheDroppedOnesRows() {
        Query dropped = version(1, "n BIGINT", START, 0);
        cluster.versions(dropped);
        cluster.rows = _ -> "[{\"n\":1}]";
        cluster.next = START + 130;
        cluster.start("a");
        assertThat(cluster.ask("a", "SELECT sum(n) FROM pings")).containsExactly("130");

        cluster.versions(dropped.endingAt(START + 130, null), version(2, "n BIGINT", START + 10, 0));
        cluster.rows = _ -> "[{\"n\":100}]";
        assertThat(cluster.ask("a", "SELECT sum(n) FROM pings")).containsExactly("12000");
    }

    @Test
    void aSiteThatWindowsLeftOutIsNamedAndItsRowsCanBeFoundAfterThatVersionHasGone() {
        Query later = version(1, "n BIGINT", START + 5, MONTH);
        var without = new Query(
                1, "pings", "", later.plan(), START + 2, START + 5, null, Query.OPEN, START, List.of(), List.of("b"));
        cluster.versions(LeftOutSpan.bequeath(without, later, 0));
        cluster.rows = _ -> "[]";
        start();
        assertThat(cluster.answer("a", "FROM pings", Asker.STAFF).leftOutSites())
                .containsExactly("b");
        assertThat(cluster.answer("a", "FROM pings WHERE window_time >= '2027-01-01 22:00:05'", Asker.STAFF)
                        .leftOutSites())
                .isEmpty();
        assertThat(
                        cluster.ask(
                                "a",
                                "SELECT site, count(*) FROM s WHERE left_out('pings', site, ts) GROUP BY site UNION ALL SELECT 'x', n FROM pings"))
                .containsExactly("b|3");
        assertThatThrownBy(() -> cluster.ask("a", COUNT + " WHERE left_out('pigns', site, ts)"))
                .hasMessageContaining("the name of a query");
    }

    @Test
    void anAddedColumnHasItsEarlierValuesInFilesThatWereWrittenBefore() {
        stream(
                "n BIGINT",
                MONTH,
                "\"n\": 1, \"hops\": 7, \"via\": \"2001:DB8:0::1\", \"cost\": 1.5, \"ok\": true, \"at\": 1000, \"bad\": \"x\"");
        start();
        assertThat(cluster.ask("a", COUNT)).containsExactly("20");
        define("n BIGINT, hops BIGINT, via INET, cost DECIMAL(18, 2), ok BOOLEAN, at TIMESTAMP, bad DOUBLE", MONTH);
        assertThat(cluster.ask("a", "SELECT sum(hops), via, cost, ok, epoch_ms(\"at\"), bad FROM s GROUP BY ALL"))
                .containsExactly("140|2001:db8::1|1.50|t|1000|null");
    }

    @Test
    void aFarTimeIsNullInQuestionsAndWholeInReplays() throws Exception {
        long far = START * 1_000_000_000;
        Schema schema = stream("sent TIMESTAMP NOT NULL", MONTH, "\"sent\": " + far);
        cluster.next = START + 3700;
        History history = cluster.start("a");
        TestCluster.await(() -> cluster.logOf("a", "a").neededFrom.applyAsLong(Long.MAX_VALUE) == START + 3600);
        assertThat(cluster.ask("a", "SELECT count(*), max(sent) FROM s WHERE site = 'a'"))
                .containsExactly("3701|null");
        assertThat(replay(history, START, schema).longs(1).get(0)).isEqualTo(far);
    }

    private Schema upgradeFrom05(String columns) throws Exception {
        String name = "1799485390-1799485431-v0-513ccea5-0c5ba66d.parquet";
        cluster.start("a");
        cluster.ask("a", "SELECT 1");
        cluster.stop("a");
        Path day = Files.createDirectories(directory.resolve("a/rows/s/a/window_date=2027-01-09"));
        Files.copy(getClass().getResourceAsStream("/released/" + name), day.resolve(name));
        Schema schema = stream(columns, MONTH, "\"target\": \"::1\"");
        cluster.stream(StreamDefinition.withDefaultGraces("s", schema).withRetention(MONTH, 1799485390));
        cluster.next = cluster.readableFrom = 1799485431;
        return schema;
    }

    @Test
    void aColumnThatRelease05DroppedIsNotTakenForNull() throws Exception {
        upgradeFrom05("target INET NOT NULL, rtt_us BIGINT, hops BIGINT");
        cluster.start("a");
        assertThatThrownBy(() -> cluster.ask("a", "SELECT sum(hops) FROM s WHERE site <> 'b'"))
                .hasMessageContaining("had hops. To do without, add: ts >= '2027-01-09T09:03:51Z'");
        assertThat(cluster.ask("a", "SELECT sum(hops) FROM s WHERE site <> 'b' AND ts >= '2027-01-09T09:03:51Z'"))
                .containsExactly("null");
        assertThat(cluster.ask("a", "SELECT count(*), sum(rtt_us) FROM s WHERE site <> 'b'"))
                .containsExactly("1366|24864147");
    }

    @Test
    void rawRowsThatRelease05WroteAreAskedAboutAndReplayedBesideNewOnes() throws Exception {
        Schema schema = upgradeFrom05("target INET NOT NULL, rtt_us BIGINT");
        History history = cluster.start("a");
        assertThat(cluster.ask("a", "SELECT count(*), sum(rtt_us) FROM s WHERE site <> 'b'"))
                .containsExactly("1366|24864147");
        assertThat(replay(history, 1799485405, schema).size()).isEqualTo(40);
    }

    @Test
    void aTrioWhoseFirstWindowLiesAheadDoesNotDenyTheLateRowsThatItHas() {
        cluster.caps = new Caps(256 << 20, 2, Duration.ofSeconds(60), Duration.ofSeconds(1));
        cluster.clockAhead = -60;
        start();
        assertThat(cluster.ask("a", COUNT)).containsExactly("20");
        cluster.awaitsArrivals = true;
        assertThatThrownBy(() -> cluster.ask("a", COUNT + " WHERE site = 'b'")).hasMessageContaining("the site b");
    }

    @Test
    void theSitesClockSaysWhatMustBeSealed() {
        cluster.caps = new Caps(256 << 20, 2, Duration.ofSeconds(60), Duration.ofSeconds(1));
        cluster.ownClocksAhead = 30;
        start();
        assertThat(cluster.ask("a", COUNT)).containsExactly("20");
        assertThat(cluster.ask("a", COUNT + " WHERE ts > now() - INTERVAL '3 s'"))
                .containsExactly("6");

        cluster.clockAhead = 1;
        cluster.ownClocksAhead = -3;
        assertThatThrownBy(() -> cluster.ask("a", COUNT)).hasMessageContaining("has sealed no window");
    }

    @Test
    void aLogThatWasLostIsAGapButOneThatExpiredIsNot() {
        cluster.readableFrom = START + 5;
        Stream.of("a", "b", "c").forEach(cluster::start);
        String since = "ts >= '2027-01-01T22:00:05Z'";
        assertThatThrownBy(() -> cluster.ask("a", COUNT)).hasMessageContaining(since);
        assertThat(cluster.ask("a", COUNT + " WHERE " + since)).containsExactly("10");
        cluster.amend(List.of(), START + 5);
        assertThat(cluster.ask("a", COUNT)).containsExactly("10");
    }

    @Test
    void whatMayHaveExpiredCountsWhileItIsThere() {
        cluster.versions(version(1, TestCluster.COLUMNS, START, 0));
        cluster.amend(List.of(), START + 5);
        start();

        assertThat(cluster.ask("a", COUNT)).containsExactly("20");
        assertThat(cluster.ask("a", "SELECT count(prefix) FROM pings")).containsExactly("9");
    }

    @Test
    void resultsThatWereLostAreAGapToo() {
        cluster.versions(version(1, TestCluster.COLUMNS, START, 0));
        cluster.readableFrom = START + 5;
        cluster.start("a");
        String count = "SELECT count(prefix) FROM pings";
        String without = "window_time NOT BETWEEN '2027-01-01T22:00:00Z' AND '2027-01-01T22:00:04Z'";
        assertThatThrownBy(() -> cluster.ask("a", count)).hasMessageContaining(without);
        assertThat(cluster.ask("a", count + " WHERE " + without)).containsExactly("4");
        cluster.amend(List.of(), START + 5);
        assertThat(cluster.ask("a", count)).containsExactly("4");
    }

    @Test
    void aQuestionLacksTheWindowsThatStillWaitForLateRows() {
        cluster.versions(
                version(1, TestCluster.COLUMNS, START, new QueryOptions(QueryOptions.RegionalFeeds.OFF, 0, 300, 0)));
        cluster.clockAhead = 300;
        cluster.start("a");
        String before = "SELECT count(prefix) FROM pings WHERE window_time < ";

        for (String sql : List.of(
                before + "'2027-01-01 22:01:00'",
                before + "now()",
                "FROM pings WHERE extract(minute FROM window_time) = 0",
                "FROM pings"))
            assertThatThrownBy(() -> cluster.ask("a", sql))
                    .as(sql)
                    .hasMessageContaining("window_time < '2027-01-01T22:00:09Z'");
        assertThat(cluster.ask("a", before + "'2027-01-01 22:00:09'")).containsExactly("9");
        assertThat(cluster.ask("a", before + "now() - INTERVAL '5 min'")).containsExactly("9");
    }

    @Test
    void aNodeThatCanWriteNothingHasAnotherAnswer() throws Exception {
        cluster.versions(version(1, TestCluster.COLUMNS, START, 0));
        Files.createFile(directory.resolve("a"));
        start();
        assertThat(cluster.ask("a", COUNT)).containsExactly("20");
        assertThat(cluster.ask("a", "SELECT count(prefix) FROM pings")).containsExactly("9");
        assertThatThrownBy(() -> cluster.ask("a", "FROM pings", new Asker("acme")))
                .hasMessage("there is no query or table named pings");
        cluster.stop("b");
        assertThatThrownBy(() -> cluster.ask("a", COUNT)).hasMessageContaining("this node can't use its disk");
    }

    @Test
    void aTableThatIsMadeAgainMeanwhileIsNotReadByTheOldColumns() {
        cluster.amend(List.of(table("first", "k VARCHAR")), 0);
        cluster.tablePage = () -> {
            cluster.amend(List.of(table("second", "other VARCHAR")), 0);
            return "{\"rows\":[{\"other\":\"x\"}]}";
        };
        cluster.start("a");
        assertThatThrownBy(() -> cluster.ask("a", "FROM t")).hasMessageContaining("dropped meanwhile");
        assertThat(cluster.ask("a", "SELECT other FROM t")).containsExactly("x");
    }

    @Test
    void aNodeThatMayNotKnowEverySiteAnswersOnlyAboutThoseThatAreNamed() {
        start();
        cluster.oldCatalogs.put("a", cluster.catalog);
        assertThatThrownBy(() -> cluster.ask("a", "SELECT added FROM s WHERE site = 'a'"))
                .hasMessageContaining("may not know every column");
        assertThatThrownBy(() -> cluster.ask("a", "FROM added")).hasMessageContaining("may not know every name");
        assertThatThrownBy(() -> cluster.ask("b", "FROM added")).hasMessageStartingWith("there is no query");
        for (String condition :
                List.of("true", "site <> 'b'", "site = 'c'", "site = 'a' OR n = 1", "site IN ('a', region)"))
            assertThatThrownBy(() -> cluster.ask("a", COUNT + " WHERE " + condition))
                    .hasMessageContaining("site IN ('a')");
        for (String condition : List.of("site IN ('a', 'b')", "(site = 'a' OR site = 'b') AND n = 1"))
            assertThat(cluster.ask("a", COUNT + " WHERE " + condition)).containsExactly("20");
    }

    @Test
    void aNodeThatMayNotKnowEveryColumnAnswersOnlyAboutThoseThatAreNamed() {
        cluster.amend(List.of(table("t", "k VARCHAR")), 0);
        cluster.tablePage = () -> "{\"rows\":[]}";
        start();
        cluster.oldCatalogs.put("a", cluster.catalog);
        for (String columns : List.of("*", "s.*")) {
            String question = "SELECT " + columns + " FROM s WHERE site = 'a'";
            assertThatThrownBy(() -> cluster.ask("a", question)).hasMessageContaining("may not know every column");
            assertThat(cluster.ask("b", question)).hasSize(10);
        }
        assertThat(cluster.ask("a", "FROM (SELECT n FROM s WHERE site = 'a')")).hasSize(10);
        assertThatThrownBy(() -> cluster.ask("a", "SELECT added FROM t"))
                .hasMessageContaining("may not know every column");
        assertThatThrownBy(() -> cluster.ask("a", "SELECT added")).hasMessage("there is no column added");
    }

    @Test
    void aStreamsColumnsMayHaveAnyName() {
        stream("window_time BIGINT, Änderung BIGINT", 0, "\"window_time\": 7, \"Änderung\": 8");
        start();
        assertThat(cluster.ask("a", "SELECT * FROM s LIMIT 1").getFirst()).contains("|7|8|");
        assertThat(cluster.ask("a", "SELECT DISTINCT window_time, Änderung FROM s"))
                .containsExactly("7|8");
    }

    @Test
    void aTableMayBeLargerThanAnyWindow() {
        cluster.amend(List.of(table("t", "k VARCHAR")), 0);
        cluster.tablePage =
                () -> "{\"rows\":[" + ("{\"k\":\"" + "x".repeat(1000) + "\"},").repeat(55_000) + "{\"k\":\"y\"}]}";
        cluster.start("a");
        assertThat(cluster.ask("a", "SELECT count(*), sum(length(k)) FROM t")).containsExactly("55001|55000001");
    }

    @Test
    void aTablesColumnsKeepTheirNames() {
        cluster.amend(List.of(table("t", "window_time BIGINT, window_row_ INET")), 0);
        cluster.tablePage = () -> "{\"rows\":[{\"window_time\":2,\"window_row_\":\"10.0.0.1\"}]}";
        cluster.start("a");
        assertThat(
                        cluster.ask(
                                "a",
                                "SELECT * FROM (VALUES (1), (2)) v(window_time) WHERE window_time IN (SELECT window_time FROM t)"))
                .containsExactly("2");
        assertThat(cluster.ask("a", "SELECT window_row_ <<= '10.0.0.0/8' FROM t"))
                .containsExactly("t");
    }

    @Test
    void aStreamsColumnKeepsANameThatOnlyItsFilesUse() {
        stream("arrival_time BIGINT, arrival_time_ INET", 0, "\"arrival_time\": 7, \"arrival_time_\": \"10.0.0.1\"");
        start();
        assertThat(cluster.ask("a", "SELECT DISTINCT arrival_time, arrival_time_ <<= '10.0.0.0/8', late FROM s"))
                .containsExactly("7|t|f");
    }

    @Test
    void noTimeInATableFailsAQuestion() {
        cluster.amend(List.of(table("t", "k BIGINT, at TIMESTAMP")), 0);
        cluster.tablePage = () -> "{\"rows\":[{\"k\":1,\"at\":-9223372036854775},{\"k\":2,\"at\":9223372036854775}]}";
        cluster.start("a");
        assertThat(cluster.ask("a", "SELECT at FROM t ORDER BY k"))
                .map(time -> Texts.read(ValueType.TIMESTAMPTZ, time))
                .containsExactly("-9223372036854775000", "9223372036854775000");
    }

    private static KeyedTable table(String id, String columns) {
        return new KeyedTable(
                new TableDefinition(
                        "t",
                        Schema.parse(columns),
                        List.of(0),
                        version(1, columns, START, 0).plan(),
                        TableDefinition.TenantAccess.READ),
                Table.ofShares(id, START));
    }

    private void start() {
        Stream.of("a", "b").forEach(cluster::start);
    }

    private Schema define(String columns, long retention) {
        Schema schema = Schema.parse("ts TIMESTAMP NOT NULL, " + columns);
        cluster.stream(StreamDefinition.withDefaultGraces("s", schema).withRetention(retention, 0));
        return schema;
    }

    /** Each trio has one row with these fields in each window. */
    private Schema stream(String columns, long retention, String fields) {
        Schema schema = define(columns, retention);
        cluster.batches = window -> {
            byte[] json = "{\"source\": \"p\", \"from\": %d000, \"until\": %d000, \"rows\": [{\"ts\": %1$d000, %s}]}"
                    .formatted(window, window + 1, fields)
                    .getBytes(StandardCharsets.UTF_8);
            return new BatchParser(schema).json(json, 0, json.length, 0).batch();
        };
        return schema;
    }

    private static Rows replay(History history, long window, Schema schema) throws Exception {
        var reply = new CompletableFuture<SealedLog.SealedWindow>();
        history.expiredWindows()
                .read(new ExpiredWindows.Read("a", "s", window, 0), reply::complete, () -> reply.cancel(false));
        var rows = new Rows(schema);
        for (Batch batch : reply.get().batches()) batch.appendTo(rows);
        return rows;
    }
}
