package dev.braid.history;

import dev.braid.frame.StreamDefinition;
import dev.braid.history.job.Caps;
import java.nio.file.Path;
import java.sql.*;
import java.time.Duration;
import java.util.*;

/** Asks a node and DuckDB alone in turn, and compares their answers. */
public class RawQuestions {
    public static void timeMonth(Path directory, StreamDefinition stream, int threads, long seconds, long rate) {
        try (var cluster = new TestCluster(directory)) {
            cluster.stream(stream);
            cluster.caps = new Caps(512 << 20, threads, Duration.ofSeconds(60), Duration.ofSeconds(15));
            cluster.next = TestCluster.START + seconds - 1;
            cluster.readableFrom = cluster.next + 1;
            cluster.start("a");
            for (var question : List.of(
                    Map.entry("count(*) FROM s WHERE ts < to_timestamp(" + (TestCluster.START + 10) + ")", 10 * rate),
                    Map.entry("count(*) FROM s WHERE true", seconds * rate),
                    Map.entry("count(rtt_us) FROM s WHERE late AND ts > '2020-01-01' AND (rtt_us IS NULL OR rtt_us > 0)", 0L),
                    Map.entry("count(*) FROM s WHERE source = 'nobody'", 0L))) {
                long start = System.nanoTime();
                String outcome;
                try {
                    String answer = cluster.ask("a", "SELECT " + question.getKey() + " AND site = 'a'").getFirst();
                    outcome = answer.equals("" + question.getValue()) ? "right" : "WRONG " + answer;
                } catch (RuntimeException refusal) {
                    outcome = refusal.getMessage();
                }
                System.out.printf("%.1f s, %s: %s%n", (System.nanoTime() - start) / 1e9, outcome, question.getKey());
            }
        }
    }

    public static void time(Path directory, StreamDefinition stream, int threads, int minutes) throws Exception {
        Statement duck = DriverManager.getConnection("jdbc:duckdb:").createStatement();
        duck.execute("SET threads = " + threads + "; SET memory_limit = '4GB'; CREATE VIEW s AS FROM '" + directory + "/a/rows/s/a/*/*.parquet'");
        try (var cluster = new TestCluster(directory)) {
            cluster.stream(stream);
            cluster.caps = new Caps(2L << 30, threads, Duration.ofMinutes(10), Duration.ofSeconds(15));
            cluster.next = TestCluster.START + 60L * minutes - 1;
            cluster.readableFrom = cluster.next + 1;
            cluster.start("a");
            for (String sql : List.of(
                    "SELECT source, count(*), sum(rtt_us) FROM s WHERE site = 'a' GROUP BY source ORDER BY 3 DESC LIMIT 20",
                    "SELECT target, count(*) FROM s WHERE site = 'a' AND rtt_us IS NULL GROUP BY target ORDER BY 2 DESC, 1 LIMIT 20"))
                for (int run = 0; run < 3; run++) {
                    long start = System.nanoTime();
                    List<String> answer = cluster.ask("a", sql), expected = new ArrayList<>();
                    long between = System.nanoTime();
                    for (ResultSet rows = duck.executeQuery(sql); rows.next(); ) {
                        var line = new StringJoiner("|");
                        for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) line.add(rows.getString(i));
                        expected.add(line.toString());
                    }
                    if (!expected.equals(answer)) throw new AssertionError(sql);
                    System.out.printf("%.1f s, and DuckDB alone %.1f s: %s%n", (between - start) / 1e9, (System.nanoTime() - between) / 1e9, answer.getFirst());
                }
        }
    }
}
