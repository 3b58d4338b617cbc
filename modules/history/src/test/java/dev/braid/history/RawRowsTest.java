package dev.braid.history;

import static dev.braid.history.TestCluster.MONTH;
import static dev.braid.history.TestCluster.START;
import static dev.braid.history.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.frame.StreamDefinition;
import dev.braid.history.job.Caps;
import dev.braid.history.job.ValueType;
import dev.braid.history.link.PeerRequests;
import dev.braid.history.store.Archives;
import dev.braid.history.store.Piece;
import dev.braid.history.store.Scratch;
import dev.braid.history.store.Span;
import dev.braid.history.values.Texts;
import dev.braid.wire.WireWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Questions see each saved row once, from every site, or are told what is lacking. */
class RawRowsTest {
    private static final long HOUR = 3600;

    private static final String QUESTIONS = """
        SELECT count(*), md5(string_agg(line, ',' ORDER BY line)) FROM (SELECT concat_ws('|', epoch_ms(ts), target, n, (d * 8)::int, price, late_::int, note, net, source, site, region, late::int) AS line FROM s) lines
        SELECT site, late, count(n), sum(n), sum(price), avg(d), max(epoch_ms(ts)), bool_or(late_) FROM s GROUP BY ALL ORDER BY ALL
        SELECT n % 7 AS n, count(*) FILTER (d > 3) AS c FROM s AS m WHERE m.n < 900 GROUP BY 1 HAVING sum(m.d) > 9 ORDER BY c DESC, n LIMIT 3
        SELECT n / 100 + 1, count(DISTINCT note), count(DISTINCT target) FILTER (late), sum(d) FROM s WHERE n BETWEEN 0 AND 999 GROUP BY n / 100 ORDER BY 1
        SELECT source, region, grouping(source), count(*), sum(count(*)) OVER () FROM s GROUP BY ROLLUP (source, region) ORDER BY ALL
        SELECT percentile_disc(0.99) WITHIN GROUP (ORDER BY n), quantile_disc(n, 0.1), percentile_cont(0.2) WITHIN GROUP (ORDER BY d DESC), median(d), round(stddev(d), 6), arg_max(n, price), bit_xor(n), count_if(late) FROM s
        SELECT count(*), sum(n), count(DISTINCT n) FROM s WHERE site = 'nowhere'
        SELECT 'x', count(*) FROM s WHERE n = -1 GROUP BY 1
        SELECT 1, count(*) FROM s GROUP BY 1 LIMIT 1
        SELECT d, round(exp(avg(ln(d + 1))), 6), floor(avg(d) * count(*)) FROM s GROUP BY d ORDER BY d
        SELECT md5(string_agg(note, ',' ORDER BY price, note)) FROM s WHERE late
        SELECT epoch(date_trunc('minute', ts)), epoch(date_trunc('week', max(ts))), count(*) FROM s GROUP BY date_trunc('minute', ts) ORDER BY 1
        SELECT DISTINCT date_trunc('month', ts::DATE)::DATE::TEXT, date_trunc('hour', ts::TIMESTAMP)::TEXT, date_trunc('quarter', if(late, NULL, ts - INTERVAL '99 years'))::TEXT FROM s ORDER BY ALL
        SELECT count(*) FROM s WHERE date_trunc('minute', ts) = '2027-01-01 22:01:00'
        SELECT DISTINCT source, d > 4 FROM s ORDER BY 1, 2
        SELECT d AS n, count(*) FROM s GROUP BY d, s.n % 5 HAVING s.n % 5 > 1 ORDER BY 1, 2
        SELECT price AS n, target FROM s ORDER BY n DESC NULLS LAST LIMIT 5 OFFSET 2
        SELECT price FROM s ORDER BY 1 DESC LIMIT 2
        SELECT price FROM s ORDER BY abs(price), price LIMIT 3
        SELECT length(note) AS l, price FROM s ORDER BY l, price LIMIT 3
        SELECT count(*), max(abs(price)) FROM s WHERE upper(note) LIKE '%7' GROUP BY upper(source) ORDER BY 2
        SELECT count(*) FROM (SELECT * FROM s LIMIT 7)
        SELECT price, count(*) OVER () FROM s ORDER BY price LIMIT 2
        SELECT count(*), count(*) FILTER (late) FROM s WHERE ts < '2027-01-01 22:00:20.5' AND ts >= '2027-01-01 21:59:00.5'
        SELECT count(*) FROM s WHERE ts > now() - INTERVAL '50 s' OR region <> 'region-a'
        SELECT count(*) FROM s WHERE d > (SELECT avg(d) FROM s WHERE site = 'b')
        SELECT range, count(n) FROM range(-2, 3) LEFT JOIN s ON n = range WHERE late IS NOT TRUE GROUP BY 1 ORDER BY 1
        SELECT range, (SELECT count(*) FROM s WHERE n = range) FROM range(3) ORDER BY 1
        SELECT count(*) FROM s x JOIN s y USING (n) WHERE x.late AND y.late AND x.site = 'a' AND y.site = 'b'
        WITH s AS (SELECT n FROM s WHERE late) SELECT count(*) FROM s WHERE n > 5 UNION ALL SELECT count(*) FROM public.s ORDER BY 1
        SELECT sum(hash(m.n)) FILTER (m.n IS NOT NULL), count(b) FROM s m(a, b) WHERE late""";

    @TempDir
    Path directory;

    @Test
    void aQuestionThatIsDividedAmongSitesGetsTheAnswerOfOneTable() throws Exception {
        try (var cluster = new TestCluster(directory);
                var reference = DriverManager.getConnection("jdbc:duckdb:");
                Statement whole = reference.createStatement()) {
            cluster.stream(withRetention(0));
            cluster.next = START + 700;
            Stream.of("a", "b").forEach(cluster::start);
            Path csv = Files.write(directory.resolve("rows.csv"), expected(START, cluster.next + 1));
            whole.execute(
                    "SET TimeZone = 'UTC'; SET integer_division = true; SET default_null_order = 'nulls_last_on_asc_first_on_desc';"
                            + " CREATE SCHEMA public; USE public; CREATE TABLE s (ts TIMESTAMPTZ, target TEXT, n BIGINT, d DOUBLE, price DECIMAL(19, 2), late_ BOOL, note TEXT, net TEXT,"
                            + " source TEXT, site TEXT, region TEXT, late BOOL); COPY s FROM '" + csv
                            + "' (HEADER false);"
                            + " CREATE TEMP MACRO now() AS to_timestamp(" + cluster.next + ")");
            var all = new SoftAssertions();
            for (String sql : QUESTIONS.lines().toList()) {
                List<String> expected = linesOf(whole.executeQuery(sql));
                all.assertThatCode(() -> assertThat(cluster.ask("a", sql)).isEqualTo(expected))
                        .as(sql)
                        .doesNotThrowAnyException();
            }
            all.assertAll();
        }
    }

    @Test
    void rowsOutliveTheLogOnTwoMembersWhicheverIsAwayOrLosesItsDisk() throws Exception {
        try (var cluster = new TestCluster(directory)) {
            cluster.stream(withRetention(MONTH));
            cluster.next = START + HOUR + 30;
            Stream.of("a", "c").forEach(cluster::start);
            for (String node : List.of("a", "c"))
                for (String trio : List.of("a", "b")) awaitSafe(cluster, node, trio, START + HOUR);
            assertThat(spansAt("c", "a")).containsExactly(new Span(START, START + HOUR));

            // Its log begins in the middle of the others' files.
            cluster.readableFrom = START + 1000;
            History returned = cluster.start("b");
            await(() -> !returned.isCopyingRows("a") && !returned.isCopyingRows("b"));
            Stream.of("a", "c").forEach(cluster::stop);
            assertHasEachRowOnce(cluster, "b", START);

            cluster.stop("b");
            Scratch.deleteTree(directory.resolve("a"));
            cluster.readableFrom = START + HOUR;
            cluster.start("a");
            assertThatThrownBy(() ->
                            cluster.ask("a", "SELECT count(*) FROM s WHERE site = 'a' AND ts < '2027-01-01 21:59:00'"))
                    .hasMessageContainingAll("the site a", "b: it doesn't answer", "ts >= '2027-01-01T23:00:00Z'");
            cluster.start("c");
            await(() -> spansAt("a", "a").equals(List.of(new Span(START, START + HOUR))));
            assertHasEachRowOnce(cluster, "a", START);
        }
    }

    @Test
    void theThirdMemberKeepsThemTooOnceTheOthersShareAMachine() throws Exception {
        try (var cluster = new TestCluster(directory)) {
            cluster.stream(withRetention(MONTH));
            cluster.next = START + HOUR + 30;
            Stream.of("a", "b").forEach(cluster::start);
            for (String node : List.of("a", "b")) awaitSafe(cluster, node, "a", START + HOUR);
            cluster.readableFrom = START + HOUR;
            cluster.start("c");
            awaitSafe(cluster, "c", "a", START + HOUR);
            assertThat(spansAt("c", "a")).isEmpty();

            cluster.standingApart = "c";

            await(() -> spansAt("c", "a").equals(List.of(new Span(START, START + HOUR))));

            cluster.standingApart = "d";
            cluster.moveSeat("a", "a", "b", "d");
            Thread.sleep(2000);
            assertThat(spansAt("c", "a")).as("until its heir has them").contains(new Span(START, START + HOUR));
            cluster.start("d");
            await(() -> !spansAt("c", "a").contains(new Span(START, START + HOUR)));
            assertThat(spansAt("d", "a")).contains(new Span(START, START + HOUR));
        }
    }

    @Test
    void aNodeThatLosesItsSeatKeepsItsFilesUntilTheHeirHasThemAndRowsExpireToTheSecond() throws Exception {
        try (var cluster = new TestCluster(directory)) {
            cluster.stream(withRetention(200));
            cluster.next = START + 130;
            Stream.of("a", "b", "c").forEach(cluster::start);
            for (String seat : List.of("aa", "ba", "bb", "cb"))
                awaitSafe(cluster, seat.substring(0, 1), seat.substring(1), START + 120);
            // One keeper's copy is damaged while it runs.
            Path damaged = directory
                    .resolve("b/rows/s/b/window_date=2027-01-01")
                    .toFile()
                    .listFiles()[0]
                    .toPath();
            byte[] bytes = Files.readAllBytes(damaged);
            bytes[100] ^= 1;
            Files.write(damaged, bytes);
            cluster.readableFrom = START + 120;
            cluster.moveSeat("a", "d", "b", "c");
            assertHasEachRowOnce(cluster, "a", START);
            assertThat(spansAt("a", "a")).hasSize(3);

            cluster.start("d");
            await(() -> spansAt("a", "a").size() == 1);
            assertThat(spansAt("d", "a")).hasSize(2);
            cluster.next = START + 295;
            assertHasEachRowOnce(cluster, "a", START + 95);
            await(() ->
                    spansAt("a", "a").isEmpty() && spansAt("d", "a").getFirst().from() == START + 60);
        }
    }

    @Test
    void aSiteThatHasStoppedSealingSaysSinceWhen() {
        try (var cluster = new TestCluster(directory)) {
            cluster.stream(withRetention(0));
            cluster.caps = new Caps(256 << 20, 2, Duration.ofSeconds(60), Duration.ofSeconds(1));
            cluster.next = START + 9;
            cluster.clockAhead = 1;
            Stream.of("a", "b").forEach(cluster::start);
            String before = "ts < '2027-01-01T22:00:10Z'";
            assertThatThrownBy(() -> cluster.ask("a", "SELECT count(*) FROM s WHERE site = 'b'"))
                    .hasMessageContainingAll("the site b", before);
            assertThat(cluster.ask("a", "SELECT count(*) FROM s WHERE " + before))
                    .containsExactly("" + expected(START, START + 10).size());
        }
    }

    @Test
    void aFormerMemberAtAnotherSiteHandsOverTheLastCopyWhateverItsClockSays() throws Exception {
        try (var cluster = new TestCluster(directory)) {
            cluster.stream(withRetention(200));
            cluster.next = START + 70;
            History former = cluster.start("b");
            awaitSafe(cluster, "b", "a", START + 60);
            cluster.readableFrom = START + 60;
            cluster.clockAhead = MONTH;
            cluster.moveSeat("a", "a", "d", "c");
            History heir = cluster.start("d");
            cluster.start("a");
            await(() -> spansAt("d", "a").contains(new Span(START, START + 60)));
            await(() ->
                    heir.gaps() != null && heir.gaps().ofRows("a", "s").edges().isEmpty());
            cluster.next = START + 130;
            await(() -> former.gaps() != null && !former.gaps().rows().containsKey("a"));
        }
    }

    @Test
    void aRemovedSiteIsNotAsked() {
        try (var cluster = new TestCluster(directory)) {
            cluster.stream(withRetention(0));
            cluster.next = START + 9;
            cluster.remove("b");
            cluster.start("a");
            assertThat(cluster.ask("a", "SELECT DISTINCT site FROM s")).containsExactly("a");
        }
    }

    @Test
    void downloadsThatBreakOffDoNotCountTowardsTheLimit() throws Exception {
        long overHalf = Math.clamp(new Archives(directory.resolve("a")).spareBytes() / 2, 16 << 20, 1 << 30) / 5 * 3;
        try (var cluster = new TestCluster(directory);
                PeerRequests b = cluster.impersonate("b");
                PeerRequests c = cluster.impersonate("c")) {
            cluster.stream(withRetention(0));
            cluster.next = START + 9;
            var brokenOff = new CopyOnWriteArraySet<PeerRequests>();
            for (PeerRequests member : List.of(b, c)) {
                int ready = 1;
                member.serve(
                        PeerRequests.Kind.PART,
                        (_, reply) -> reply.accept(new WireWriter().u8(ready).varint(overHalf)));
                member.downloads.serve(PeerRequests.Kind.ORDER_BYTES, _ -> {
                    brokenOff.add(member);
                    return null;
                });
            }
            cluster.start("a");

            assertThat(cluster.ask("a", "SELECT DISTINCT site FROM s WHERE site = 'b'"))
                    .containsExactly("b");
            assertThat(brokenOff).isNotEmpty();
        }
    }

    @Test
    void aReaderNoticesAMisreadValueByItself() throws Exception {
        try (var cluster = new TestCluster(directory);
                var reader = DriverManager.getConnection("jdbc:duckdb:");
                Statement sql = reader.createStatement()) {
            cluster.stream(withRetention(200));
            cluster.next = START + 70;
            cluster.start("a");
            awaitSafe(cluster, "a", "a", START + 60);
            Path file = Files.copy(
                    directory
                            .resolve("a/rows/s/a/window_date=2027-01-01")
                            .toFile()
                            .listFiles()[0]
                            .toPath(),
                    directory.resolve("sound.parquet"));
            String amongPrices = linesOf(sql.executeQuery(
                            "SELECT data_page_offset + total_compressed_size // 2 FROM parquet_metadata('" + file
                                    + "') WHERE path_in_schema = 'price'"))
                    .getFirst();
            byte[] bytes = Files.readAllBytes(file);
            bytes[Integer.parseInt(amongPrices)] ^= 1;
            Path misread = Files.write(directory.resolve("misread.parquet"), bytes);

            assertThatThrownBy(() -> linesOf(sql.executeQuery("SELECT sum(price) FROM '" + misread + "'")))
                    .hasMessageContaining("ZSTD");
        }
    }

    @Test
    void aLimitInParenthesesIsNotMergedWithWhatFollows() {
        try (var cluster = new TestCluster(directory)) {
            cluster.stream(withRetention(0));
            cluster.next = START + 9;
            Stream.of("a", "b").forEach(cluster::start);
            String five = "(SELECT price FROM s ORDER BY price LIMIT 5)";

            for (String sql : List.of(
                    five + " OFFSET 2",
                    "(SELECT price FROM s ORDER BY price) ORDER BY price DESC",
                    five + " ORDER BY price DESC LIMIT 3",
                    "SELECT max(n) FROM s UNION ALL ((FROM range(9) OFFSET 7) LIMIT 2)"))
                assertThatThrownBy(() -> cluster.ask("a", sql)).as(sql).hasMessageContaining("write SELECT * FROM");
            assertThat(cluster.ask("a", "SELECT * FROM " + five + " OFFSET 2")).hasSize(3);
            assertThat(cluster.ask("a", five + " UNION ALL " + five + " ORDER BY 1 LIMIT 7 OFFSET 4"))
                    .hasSize(6);
        }
    }

    private static StreamDefinition withRetention(long windows) {
        return StreamDefinition.withDefaultGraces("s", TestLog.SCHEMA).withRetention(windows, 0);
    }

    private static List<String> expected(long from, long to) {
        return LongStream.range(from, to)
                .boxed()
                .flatMap(window -> Stream.of("a", "b").flatMap(trio -> TestLog.expected(trio, window).stream()))
                .toList();
    }

    private static void assertHasEachRowOnce(TestCluster cluster, String node, long from) {
        List<String> rows = expected(from, cluster.next + 1);
        long millis = rows.stream()
                .mapToLong(
                        row -> Instant.parse(row.substring(0, row.indexOf(','))).toEpochMilli())
                .sum();
        assertThat(cluster.ask(node, "SELECT count(*), sum(epoch_ms(ts)) FROM s"))
                .containsExactly(rows.size() + "|" + millis);
    }

    private static void awaitSafe(TestCluster cluster, String node, String trio, long window) throws Exception {
        await(() -> cluster.logOf(node, trio).neededFrom.applyAsLong(Long.MAX_VALUE) == window);
    }

    private List<Span> spansAt(String node, String trio) {
        String[] names = directory
                .resolve(node, "rows/s", trio, "window_date=2027-01-01")
                .toFile()
                .list();
        return names == null
                ? List.of()
                : Stream.of(names)
                        .sorted()
                        .map(name -> Piece.named(name).span())
                        .toList();
    }

    private static List<String> linesOf(ResultSet rows) throws SQLException {
        var lines = new ArrayList<String>();
        while (rows.next()) {
            var line = new StringJoiner("|");
            for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++)
                line.add(
                        switch (rows.getObject(i)) {
                            case Boolean truth -> truth.toString().substring(0, 1);
                            case Double number -> Texts.write(ValueType.FLOAT8, number.toString());
                            case null, default -> rows.getString(i);
                        });
            lines.add(line.toString());
        }
        return lines;
    }
}
