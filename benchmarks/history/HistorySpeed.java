package dev.braid.history;

import dev.braid.frame.Schema;
import dev.braid.history.job.Caps;
import dev.braid.history.store.*;
import dev.braid.history.sums.*;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.sql.*;
import java.time.Duration;
import java.util.*;

/** Generates 30 days of `anomalies`, has a node pack them, and times questions whose answers it checks. Arguments: a directory, threads. */
public class HistorySpeed {
    static final String COLUMNS = "region VARCHAR, prefix CIDR, score BIGINT, sent BIGINT, lost BIGINT, rtt_us BIGINT, base_rtt_us BIGINT, route_changes BIGINT";
    static final long DAY = 86_400, FROM = TestCluster.START / DAY * DAY, TO = FROM + 30 * DAY;

    /** Half of the rows belong to incidents of ten minutes, and half are noise. Both are skewed over 100,000 prefixes. */
    static String rows(long from, long to) {
        return """
                SELECT to_timestamp(w) AS window_time, 'region_' || hash(k, 1) % 6 AS region,
                    (10 + k // 65536) || '.' || k // 256 % 256 || '.' || k % 256 || '.0/24' AS prefix,
                    (hash(w, r, 2) % 20000)::BIGINT AS score, (3 + hash(w, r, 3) % 60)::BIGINT AS sent, (hash(w, r, 4) % 4)::BIGINT AS lost,
                    (hash(w, r, 5) % 300000)::BIGINT AS rtt_us, (hash(k) % 200000 + hash(w, r) % 999)::BIGINT AS base_rtt_us,
                    (hash(w, r, 6) % 9 // 8)::BIGINT AS route_changes, r::INT AS window_row, 0 AS window_missing_sources,
                    false AS window_partial, 0::BIGINT AS window_more_rows, '' AS window_left_out_sites
                FROM (SELECT w, r, (pow(hash(CASE WHEN r <= 10 THEN w // 600 ELSE w END, r * 77) % 1000000 / 1e6, 3) * 100000)::BIGINT AS k
                    FROM range($FROM, $TO) a(w), range(1, 21) b(r))""".replace("$FROM", "" + from).replace("$TO", "" + to);
    }

    public static void main(String[] arguments) throws Exception {
        Path directory = Files.createDirectories(Path.of(arguments[0], "raw")).getParent();
        Statement duck = DriverManager.getConnection("jdbc:duckdb:").createStatement();
        var archives = new Archives(Files.createDirectories(directory.resolve("a")));
        archives.belongTo(1);
        Archive archive = archives.of("pings");
        if (archive.pieces().isEmpty())
            for (long from = FROM; from < TO; from += DAY / 2) {
                Path raw = directory.resolve("raw/" + from + ".parquet"), link = directory.resolve("link");
                duck.execute("COPY (" + rows(from, from + DAY / 2) + ") TO '" + raw + "'");
                var written = CheckedFile.empty();
                written.wrote(ByteBuffer.wrap(Files.readAllBytes(raw)), 0);
                BlockSums.addTo(raw, written);
                int shape = SpoolWriter.shapeOf(Schema.parse(COLUMNS));
                archive.install(Files.createLink(link, raw), new Piece(new Span(from, from + DAY / 2), 1, shape, Archive.checksumOf(raw), Piece.Format.PARQUET), List.of());
            }
        duck.execute("CREATE VIEW pings AS FROM '" + directory + "/raw/*.parquet' WHERE window_time >= to_timestamp(" + (FROM + 840) + ")");
        try (var cluster = new TestCluster(directory, TestCluster.version(1, COLUMNS, FROM, 30 * DAY))) {
            cluster.caps = new Caps(2L << 30, Integer.parseInt(arguments[1]), Duration.ofSeconds(60), Duration.ZERO);
            // The spool is as full as it gets, with rows that change no answer.
            cluster.rows = _ -> "[" + String.join(",", Collections.nCopies(20,
                    "{\"region\":\"r\",\"prefix\":\"1.1.1.0/24\",\"score\":0,\"sent\":9,\"lost\":0,\"rtt_us\":123456,\"base_rtt_us\":123456,\"route_changes\":0}")) + "]";
            cluster.readableFrom = TO;
            cluster.next = TO + 840;
            long began = System.nanoTime();
            cluster.start("a");
            while (true) try (var files = Files.walk(directory.resolve("a/results"))) {
                if (files.filter(Files::isRegularFile).count() == 30) break;
                Thread.sleep(500);
            } catch (java.io.UncheckedIOException _) {}
            System.out.printf("packed in %.1f s%n", (System.nanoTime() - began) / 1e9);
            var random = new Random();
            for (String question : List.of(
                    "SELECT count(*) + 0 * ? FROM range(1)",
                    "SELECT epoch(window_time)::BIGINT AS t, region, score, lost FROM pings WHERE prefix = '10.?.7.0/24' ORDER BY ALL",
                    "SELECT epoch(date_trunc('day', window_time))::BIGINT, max(score) FROM pings WHERE prefix = '10.0.0.0/24' GROUP BY 1 ORDER BY 1",
                    "SELECT prefix, score, epoch(window_time)::BIGINT FROM pings ORDER BY score DESC, window_time, prefix LIMIT 20",
                    "SELECT prefix, score, epoch(window_time)::BIGINT FROM pings WHERE score > 0 ORDER BY prefix, window_time, score LIMIT 20",
                    "SELECT prefix, sum(score) AS total FROM pings GROUP BY prefix ORDER BY total DESC, prefix LIMIT 20")) {
                var millis = new ArrayList<Long>();
                var asked = new LinkedHashMap<String, List<String>>();
                for (int run = 0; run < 9; run++) {
                    String sql = question.replace("?", "" + random.nextInt(256));
                    Thread.sleep(300);
                    long start = System.nanoTime();
                    asked.put(sql, cluster.ask("a", sql));
                    millis.add((System.nanoTime() - start) / 1_000_000);
                }
                duck.execute("SET TimeZone = 'UTC'");
                for (var each : asked.entrySet()) {
                    var expected = new ArrayList<String>();
                    for (ResultSet rows = duck.executeQuery(each.getKey()); rows.next(); ) {
                        var line = new StringJoiner("|");
                        for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) line.add(rows.getString(i));
                        expected.add(line.toString());
                    }
                    if (!expected.equals(each.getValue())) throw new AssertionError(each.getKey());
                }
                System.out.println(millis + " ms, " + asked.lastEntry().getValue().size() + " rows: " + question);
            }
        }
    }
}
