package dev.braid.runner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.frame.Net;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class RunCommandTest {
    private static final String ROWS = """
            {"ts": 1800000002500, "n": 7}
            {"ts": 1800000000100, "n": 1, "source": "a"}
            {"ts": 1800000000900, "n": null, "source": "b"}
            """;
    private static final String RESULT = """
            {"query":"q","window":1800000000,"late":false,"missing_sources":0,\
            "rows":[{"region":"local","site":"local","sources":2,"total":1}]}
            {"query":"q","window":1800000001,"late":false,"missing_sources":0,"rows":[]}
            {"query":"q","window":1800000002,"late":false,"missing_sources":0,\
            "rows":[{"region":"local","site":"local","sources":1,"total":7}]}
            """;

    @TempDir
    Path directory;

    @BeforeEach
    void writeScript() throws IOException {
        file("q.sql", """
                \uFEFFCREATE STREAM s (ts TIMESTAMP, n BIGINT);\r
                CREATE QUERY q AS SELECT region, site, COUNT(DISTINCT source) AS sources, SUM(n) AS total\r
                FROM s GROUP BY region, site\r
                """);
    }

    @Test
    void printsEveryWindowOfRowsInAnyOrder() throws IOException {
        assertThat(run("--input", "s=" + file("rows.jsonl", ROWS))).isEqualTo(RESULT);
    }

    @Test
    void filesAsPeopleSaveThemGiveTheSame() throws IOException {
        assertThat(run("--input", "s=" + file("rows.txt", "\uFEFF\r\n" + ROWS.replace("\n", "\r\n\r\n"))))
                .isEqualTo(RESULT);
        String csv = "\uFEFFn;source;ts\r\n7;;2027-01-15 08:00:02.500\r\n\r\n1;a;2027-01-15T08:00:00.100Z\r\n"
                + ";b;1800000000900\r\n";
        assertThat(run("--input", "s=" + file("rows.csv", csv))).isEqualTo(RESULT);
    }

    @Test
    void aSiteCountsInNoWindowThatTheClusterGaveWithoutItButInLaterOnesHistory() throws IOException {
        file("q.sql", """
                CREATE STREAM s (ts TIMESTAMP, n BIGINT);
                CREATE QUERY q AS SELECT SUM(n) AS total
                FROM TABLE(HOP(TABLE s, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '3' SECOND)) GROUP BY window_end
                """);
        String batch = """
                {"source":"a","from":1800000000000,"until":1800000003000,"site":"%s",%s\
                "rows":[{"ts":1800000000000,"n":%d},{"ts":1800000001000,"n":%<d},{"ts":1800000002000,"n":%<d}]}
                """;
        String span = "{\"query\":\"%s\",\"from\":%d,\"to\":1800000001}";
        String leftOut = "\"left_out\":[" + span.formatted("q", 1800000001) + "," + span.formatted("other", 0) + "],";
        String input = "s=" + file("s.jsonl", batch.formatted("ams", "", 1) + batch.formatted("fra", leftOut, 10));
        assertThat(run("--input", input).lines().map(line -> line.replaceFirst(".*sources\":0,", "")))
                .containsExactly(
                        "\"partial\":true,\"rows\":[{\"total\":11}]}",
                        "\"partial\":true,\"left_out_sites\":[\"fra\"],\"rows\":[{\"total\":2}]}",
                        "\"rows\":[{\"total\":33}]}");
        assertThat(run("--input", input, "--count-late")).contains("22").doesNotContain("left_out");
    }

    @Test
    void anExportCountsEachBatchOnceAndNotInItsLateWindows() throws IOException {
        String export = """
                {"source":"a","from":1800000000500,"until":1800000001500,\
                "rows":[{"ts":1800000000600,"n":1},{"ts":1800000001100,"n":2}],"late_windows":[1800000000]}
                """;
        String ams = "s@europe/ams=" + file("ams.jsonl", "\uFEFF" + export + "\r\n" + export);
        assertThat(run("--input", ams, "--input", ams, "--input", ams.replace("europe/ams", "asia"), "--skip-empty"))
                .isEqualTo("""
                        {"query":"q","window":1800000001,"late":false,"missing_sources":0,"rows":[\
                        {"region":"asia","site":"asia","sources":1,"total":2},\
                        {"region":"europe","site":"ams","sources":1,"total":2}]}
                        """);
    }

    @Test
    void aQueryWithAnAllowedLatenessCountsTheRowsThatHadArrivedByThen() throws IOException {
        file("q.sql", """
                CREATE STREAM s (ts TIMESTAMP, n BIGINT);
                CREATE QUERY q WITH (allowed_lateness = '5 s') AS SELECT SUM(n) AS total FROM s
                """);
        String batch = """
                {"source":"%s","from":100000,"until":101000,"rows":[{"ts":100500,"n":%d}],"late_windows":[100]%s}
                """;
        // The first export was made before anything had arrived.
        String early = batch.formatted("a", 1, "") + batch.formatted("c", 100, "");
        String later = batch.formatted("a", 1, ",\"arrived\":105") + batch.formatted("b", 10, ",\"arrived\":106");
        assertThat(run("--input", "s=" + file("1.jsonl", early), "--input", "s=" + file("2.jsonl", later)))
                .isEqualTo("""
                        {"query":"q","window":100,"late":false,"missing_sources":0,"allowed_lateness_ms":5000,"rows":[{"total":1}]}
                        """);
        assertThat(run("--input", "s=" + file("3.jsonl", batch.formatted("a", 1, ",\"arrived\":\"soon\""))))
                .contains("line 1", "arrived");
    }

    @Test
    void aTableTakesALateRowWhenItArrivesUnlessItHasANewerOne() throws IOException {
        file("q.sql", """
                CREATE STREAM s (ts TIMESTAMP, k BIGINT, n BIGINT);
                CREATE QUERY q AS WITH t AS (SELECT ts, k, n FROM s) SELECT SUM(n) AS total FROM LATEST(TABLE t, DESCRIPTOR(ts), DESCRIPTOR(k))
                """);
        String export = """
                {"source":"a","from":100000,"until":104000,"rows":[{"ts":100000,"k":1,"n":1}],"late_windows":[]}
                {"source":"b","from":50000,"until":51000,"rows":[{"ts":50000,"k":1,"n":10},{"ts":50000,"k":2,"n":100}],\
                "late_windows":[50],"arrived":102,"before_span":true}
                """;
        assertThat(run("--input", "s=" + file("s.jsonl", export))
                        .lines()
                        .map(line -> line.replaceFirst(".*total\":", "")))
                .containsExactly("null}]}", "1}]}", "1}]}", "101}]}");
    }

    @Test
    void soDoesThatOfAQueryThatWaitsIfTheRowArrivedAsTheSpanBegan() throws IOException {
        file("q.sql", """
                CREATE STREAM s (ts TIMESTAMP, k BIGINT);
                CREATE QUERY q WITH (allowed_lateness = '5 s') AS SELECT COUNT(*) AS n FROM LATEST(TABLE s, DESCRIPTOR(ts), DESCRIPTOR(k))
                """);
        String export = """
                {"source":"a","from":100000,"until":102000,"rows":[{"ts":100000,"k":1}],"late_windows":[]}
                {"source":"b","from":50000,"until":51000,"rows":[{"ts":50000,"k":2}],"late_windows":[50],"arrived":101,"before_span":true}
                """;
        assertThat(run("--input", "s=" + file("s.jsonl", export))).endsWith("[{\"n\":2}]}\n");
    }

    @Test
    void anExportLacksTheOlderRowsOfALatestAndSaysSo() throws IOException {
        file("q.sql", """
                CREATE STREAM s (ts TIMESTAMP, k BIGINT);
                CREATE STREAM quiet (ts TIMESTAMP, k BIGINT);
                CREATE TABLE t (k BIGINT, PRIMARY KEY (k));
                CREATE QUERY newest AS SELECT k FROM LATEST(TABLE s, DESCRIPTOR(ts), DESCRIPTOR(k));
                CREATE QUERY joined AS SELECT s.k FROM s ASOF JOIN quiet q ON s.k = q.k AND s.ts >= q.ts;
                CREATE QUERY keyed AS SELECT s.k FROM s JOIN t ON s.k = t.k
                """);
        String batch = "{\"source\":\"a\",\"from\":100000,\"until\":104000,\"rows\":[{\"ts\":100000,\"k\":1}]%s}";
        String export = batch.formatted(",\"part_of\":\"" + Digest.of("whole") + "\"");

        assertThat(run("--input", "s=" + file("export.jsonl", export)).lines())
                .hasSize(12)
                .allMatch(line -> line.contains("\"partial\":true"));
        String noted =
                "s=" + file("noted.jsonl", export.replace("\"part_of", "\"latest_from\":{\"newest\":100},\"part_of"));
        assertThat(run("--input", noted, "--query", "newest"))
                .contains("newest")
                .doesNotContain("partial");
        assertThat(run("--input", noted, "--query", "newest", "--from", "101")).contains("partial");
        assertThat(run("--input", "s=" + file("sent.jsonl", batch.formatted("")))
                        .lines())
                .hasSize(12)
                .noneMatch(line -> line.contains("partial"));
    }

    @Test
    void aBatchThatComesAgainWithItsRowsInAnotherOrderCountsOnce() throws IOException {
        String batch = "{\"source\":\"a\",\"from\":1800000000000,\"until\":1800000001000,\"rows\":[%s,%s]}\n";
        String one = "{\"ts\":1800000000600,\"n\":1}", two = "{\"ts\":1800000000600,\"n\":2}";
        assertThat(run("--input", "s=" + file("sent.jsonl", batch.formatted(one, two) + batch.formatted(two, one))))
                .contains("\"total\":3}");
    }

    @Test
    void batchesGiveTheSameHoweverTheyAreLaidOut() throws IOException {
        String one = "{\"source\":\"}\\\"{\",\"from\":0,\"until\":9,\"rows\":[{\"ts\":1,\"n\":1},{\"ts\":2,\"n\":2}]}";
        String two = "{\"source\":\"b\",\"from\":0,\"until\":9,\"rows\":[{\"ts\":3,\"n\":4}]}";
        String indented = one.replace(",", ",\r\n  ").replace("[", "\n[\n");
        for (String text : List.of(
                one + "\n" + two,
                one + two,
                indented + "\n" + two,
                two + "\n\n" + indented,
                "[\n" + indented + ",\n" + two + "\n]"))
            assertThat(run("--input", "s=" + file("laid-out.json", text))).contains("\"sources\":2,\"total\":7");
        assertThat(run("--input", "s=" + file("cut.json", two + "\n" + indented.substring(0, indented.length() - 2))))
                .contains("cut.json: line 2", "cut short");
    }

    @Test
    void aMappedAddressIsItsIpv4AddressByEveryWayIn() throws IOException {
        file("q.sql", """
                CREATE STREAM s (ts TIMESTAMP, a INET, p CIDR, t VARCHAR);
                CREATE QUERY q AS SELECT PREFIX(a, 24, 48) AS net, FAMILY(a) AS v, p, COUNT(*) AS n FROM s
                WHERE a = '::ffff:192.0.2.7' AND a = CAST(t AS INET) AND p CONTAINS CAST(t AS CIDR)
                  AND CAST('::ffff:192.0.0.0/112' AS CIDR) CONTAINS a
                GROUP BY 1, 2, 3
                """);
        String row =
                "{\"ts\":5000,\"a\":\"::FFFF:c000:207\",\"p\":\"::ffff:192.0.2.0/120\",\"t\":\"::ffff:192.0.2.7\"}";
        var rows = new Rows(Schema.parse("ts TIMESTAMP NOT NULL, a INET, p CIDR, t VARCHAR"));
        rows.longs(0).add(5_000);
        rows.nets(1).add(new Net(0, 0xffff_c000_0207L, Net.V6 + 128));
        rows.nets(2).add(new Net(0, 0xffff_c000_0200L, Net.V6 + 120));
        rows.texts(3).add("192.0.2.7");
        Path binary = Files.write(
                directory.resolve("s.bin"),
                Batch.of("b", 5_000, 6_000, false, rows).bytes());
        String batch = "{\"source\":\"j\",\"from\":5000,\"until\":6000,\"rows\":[" + row + "]}";
        String csv = "ts,a,p,t\n1970-01-01T00:00:05Z,192.0.2.7,192.0.2.0/24,::ffff:192.0.2.7\n";
        assertThat(run(
                        "--input",
                        "s=" + binary,
                        "--input",
                        "s=" + file("s.json", batch),
                        "--input",
                        "s=" + file("s.csv", csv)))
                .endsWith("[{\"net\":\"192.0.2.0/24\",\"v\":4,\"p\":\"192.0.2.0/24\",\"n\":3}]}\n");
    }

    @Test
    void aSiteIsInOneRegion() throws IOException {
        String rows = file("rows.csv", "ts,n,region\n1800000000,1,asia\n1800000000,2,europe\n");
        assertThat(run("--input", "s=" + rows))
                .contains("\"region\":\"asia\",\"site\":\"asia\"", "\"region\":\"europe\",\"site\":\"europe\"");
        assertThat(run("--input", "s@europe/ams=" + rows)).contains("ams is in both asia and europe");
    }

    @Test
    void readsADirectoryOfBinaryBatches() throws IOException {
        Path batches = Files.createDirectory(directory.resolve("batches"));
        for (long n : List.of(3L, 4L)) {
            var rows = new Rows(Schema.parse("ts TIMESTAMP NOT NULL, n BIGINT"));
            rows.longs(0).add(5_000);
            rows.longs(1).add(n);
            Files.write(
                    batches.resolve(n + ".bin"),
                    Batch.of("p" + n, 5_000, 6_000, false, rows).bytes());
        }
        assertThat(run("--input", "s=" + batches)).contains("\"window\":5,", "\"sources\":2,\"total\":7");
    }

    @Test
    void aRangeOfWindowsLeavesOutTheRest() throws IOException {
        assertThat(run("--input", "s=" + file("rows.jsonl", ROWS), "--from", "1800000001"))
                .isEqualTo(RESULT.substring(RESULT.indexOf('\n') + 1));
    }

    @Test
    void aLargeResultIsWholeUnlessAClustersIsAskedFor() throws IOException {
        var rows = new StringBuilder("ts,n\n");
        for (int n = 0; n < 10_003; n++) rows.append("1800000000100,").append(n).append('\n');
        String script = file("all.sql", "CREATE QUERY every AS SELECT n FROM s ORDER BY n DESC");
        String input = "s=" + file("rows.csv", rows.toString());
        assertThat(run(script, "--query", "every", "--input", input))
                .doesNotContain("more_rows")
                .endsWith("{\"n\":0}]}\n");
        assertThat(run(script, "--query", "every", "--input", input, "--cluster-limits"))
                .contains("\"more_rows\":3,\"rows\":[{\"n\":10002},")
                .endsWith("{\"n\":3}]}\n");
    }

    @Test
    void aQueryReadsAnothersResultsThoughOnlyItIsAskedFor() throws IOException {
        String readers = file("readers.sql", """
                CREATE QUERY sums AS SELECT SUM(total) AS total FROM HOP(TABLE q, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '3' SECOND);
                CREATE QUERY doubled AS SELECT 2 * total AS total, window_time FROM sums;
                """);
        assertThat(run(readers, "--query", "doubled", "--input", "s=" + file("rows.jsonl", ROWS))
                        .lines()
                        .map(line -> line.replaceFirst(".*sources\":0,", "")))
                .containsExactly(
                        "\"partial\":true,\"rows\":[{\"total\":2,\"window_time\":1800000000000}]}",
                        "\"partial\":true,\"rows\":[{\"total\":2,\"window_time\":1800000001000}]}",
                        "\"rows\":[{\"total\":16,\"window_time\":1800000002000}]}");
    }

    @Test
    void aReaderGetsEveryTypeAsItWasGiven() throws IOException {
        file("q.sql", """
                CREATE STREAM s (ts TIMESTAMP, n BIGINT);
                CREATE QUERY q AS SELECT ts, n, -9223372036854775807 + n AS least_one, n > 3 AS big, n / 3e0 AS third, n * 0.001 AS milli, 'é"' || source AS site,
                  CAST('2001:db8::1' AS INET) AS address, CAST('10.0.0.0/8' AS CIDR) AS net, FROM_EPOCH_MS(-n) AS window_time FROM s;
                CREATE QUERY copy AS SELECT * FROM q;
                """);
        String input = "s=" + file("rows.jsonl", ROWS);
        assertThat(run("--input", input, "--query", "copy"))
                .contains("2.3333")
                .isEqualTo(run("--input", input, "--query", "q").replace("\"q\"", "\"copy\""));
    }

    @Test
    void aReaderOfAResultThatWasCutSaysPartialForAsLongAsItLooksBackOnIt() throws IOException {
        file("q.sql", """
                CREATE STREAM s (ts TIMESTAMP, n BIGINT);
                CREATE QUERY q AS SELECT n FROM s;
                CREATE QUERY counted AS SELECT COUNT(*) AS n FROM LAGGED(TABLE q, DESCRIPTOR(window_time), INTERVAL '2' SECOND);
                """);
        String input = "s=" + file("rows.jsonl", "{\"ts\": 1800000002000, \"n\": 1}\n".repeat(10_002));
        assertThat(run(
                                "--input",
                                input,
                                "--query",
                                "counted",
                                "--cluster-limits",
                                "--from",
                                "1800000000",
                                "--to",
                                "1800000005")
                        .lines()
                        .skip(2)
                        .map(line -> line.replaceFirst(".*sources\":0,", "")))
                .containsExactly(
                        "\"rows\":[{\"n\":0}]}",
                        "\"partial\":true,\"rows\":[{\"n\":10000}]}",
                        "\"partial\":true,\"rows\":[{\"n\":10000}]}",
                        "\"rows\":[{\"n\":0}]}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            CREATE OR REPLACE QUERY q AS SELECT total FROM q | q would read its own results
            CREATE QUERY p AS SELECT total FROM q; CREATE OR REPLACE QUERY q AS SELECT total FROM p | its own results, through
            CREATE QUERY p AS SELECT total FROM q; CREATE OR REPLACE QUERY q AS SELECT n FROM s | p reads the column total
            CREATE VIEW v AS SELECT total FROM q | a view can't read the query q
            CREATE QUERY p WITH (regional_feeds = 'always') AS SELECT total FROM q | can't have regional feeds
            CREATE QUERY p AS SELECT SUM(total) FROM TUMBLE(TABLE q, DESCRIPTOR(window_time), INTERVAL '1' DAY) | an hour at most
            """)
    void whatNoReaderCanDoIsRefused(String script, String reason) throws IOException {
        assertThat(run(file("more.sql", script))).contains(reason);
    }

    @Test
    void mistakesNameTheFileLineAndCause() throws IOException {
        assertThat(run("--input", "s=" + file("a.jsonl", ROWS + "\n{\"ts\": 1800000000100, \"n\": \"many\"}")))
                .contains("a.jsonl: line 5", "many");
        assertThat(run("--input", "s=" + file("b.jsonl", "{\"n\": 1}"))).contains("b.jsonl: line 1", "ts");
        assertThat(run(
                        "--input",
                        "s=" + file("c.jsonl", "\n{\"source\":\"a\",\"from\":1,\"until\":9,\"rows\":[{\"ts\":9}]}")))
                .contains("c.jsonl: line 2: row 0");
        assertThat(run("--input", "s=" + file("d.jsonl", ROWS + "{\"ts\": 1700000000000, \"n\": 1}")))
                .contains("over 31 days");
        assertThat(run("--input", "t=x")).contains("no stream is called t; there are s");
        assertThat(run(file("more.sql", "\nCREATE QUERY p AS SELECT m FROM s")))
                .contains("more.sql: line 2, column 26: Column 'm' not found");
    }

    private String file(String name, String text) throws IOException {
        return Files.writeString(directory.resolve(name), text).toString();
    }

    /** What is printed, or the message of a refusal. */
    private String run(String... arguments) {
        var out = new StringWriter();
        new CommandLine(new RunCommand())
                .setOut(new PrintWriter(out))
                .setExecutionExceptionHandler((failure, _, _) -> {
                    if (!(failure instanceof MalformedException)) throw failure;
                    out.write(failure.getMessage());
                    return 2;
                })
                .execute(Stream.concat(Stream.of(directory.resolve("q.sql").toString()), Stream.of(arguments))
                        .toArray(String[]::new));
        return out.toString();
    }
}
