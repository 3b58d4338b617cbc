package dev.braid.history;

import dev.braid.frame.StreamDefinition;
import java.nio.file.*;
import java.sql.*;
import java.util.*;
import java.util.stream.*;

/** Asks random questions, whose aliases shadow columns, of two sites and of one table with their rows. Arguments: a seed, a count. */
public class Divisions {
    static Random random;

    static String any(String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    static String value() {
        return any("n % 5", "s.n % 5", "d", "s.d", "-d", "d + 1", "len(note)", "len(source)", "late::INT", "ascii(site)", "3", "nullif(n % 3, 0)", "minute(ts)", "k");
    }

    static String aggregate() {
        return any("count(*)", any("count", "sum", "min", "max", "median", "avg") + "(" + any("", "", "DISTINCT ") + value() + ")") + any("", "", " FILTER (" + value() + " > 1)");
    }

    static String question() {
        boolean sums = random.nextInt(3) > 0;
        boolean isDistinct = random.nextInt(4) == 0; // Its order by anything but its own columns would be arbitrary.
        String key = value();
        String sql = "SELECT " + (isDistinct ? "DISTINCT " : "") + key + any("", " AS k", " AS d", " AS n") + ", "
                + (sums ? any(aggregate(), aggregate() + " + " + key, "sum(" + aggregate() + ") OVER ()") : any(value(), value(), "count(*) OVER ()")) + any("", " AS n", " AS d", " AS m")
                + " FROM s" + any("", "", "", " JOIN range(3) ON range = d", " LEFT JOIN range(3) ON range = d", " RIGHT JOIN range(12) ON range = d")
                + any("", " WHERE " + value() + any(" > 2", " IS NULL", " = 97", " = 1"), " WHERE site = 'b'", " WHERE ts < '2027-01-01 22:00:05' OR ts IS NULL")
                + (sums ? " GROUP BY " + any("1", "ALL", key, "k", "d", key + ", " + value(), "ROLLUP (" + key + ")") + any("", " HAVING " + any(aggregate(), value(), "n", "m") + " > 1") : "")
                + " ORDER BY " + (isDistinct ? "2" : any("1", "2", "d", "n", "k", "n + 0", value(), sums ? aggregate() : "price")) + any("", " DESC", " NULLS FIRST") + ", 1, 2 LIMIT " + any("4", "40 OFFSET 2");
        return any(sql, sql, "SELECT (SELECT max(a::DOUBLE) + count(*) FROM (" + sql + ") t(a)) FROM (SELECT 1 AS n, 2 AS d, 2 AS k, 'x' AS site)");
    }

    public static void main(String[] arguments) throws Exception {
        random = new Random(Long.parseLong(arguments[0]));
        Path directory = Files.createTempDirectory("divisions");
        Path csv = Files.write(directory.resolve("rows.csv"), LongStream.rangeClosed(TestCluster.START, TestCluster.START + 130).boxed()
                .flatMap(window -> Stream.of("a", "b").flatMap(trio -> TestLog.expected(trio, window).stream())).toList());
        Statement whole = DriverManager.getConnection("jdbc:duckdb:").createStatement();
        whole.execute("SET TimeZone = 'UTC'; SET integer_division = true; SET default_null_order = 'nulls_last_on_asc_first_on_desc'; CREATE TABLE s (ts TIMESTAMPTZ, target TEXT,"
                + " n BIGINT, d DOUBLE, price DECIMAL(19, 2), late_ BOOL, note TEXT, net TEXT, source TEXT, site TEXT, region TEXT, late BOOL); COPY s FROM '" + csv + "' (HEADER false)");
        int differ = 0, count = Integer.parseInt(arguments[1]);
        try (var cluster = new TestCluster(directory)) {
            cluster.stream(StreamDefinition.withDefaultGraces("s", TestLog.SCHEMA));
            cluster.next = TestCluster.START + 130;
            Stream.of("a", "b").forEach(cluster::start);
            for (int asked = 0; asked < count; ) {
                String sql = question(), answer;
                var expected = new ArrayList<String>();
                try (ResultSet rows = whole.getConnection().createStatement().executeQuery(sql)) {
                    while (rows.next()) expected.add(rows.getString(1) + (rows.getMetaData().getColumnCount() > 1 ? "|" + rows.getString(2) : ""));
                } catch (SQLException _) {
                    continue;
                }
                asked++;
                try {
                    answer = cluster.ask("a", sql).toString();
                } catch (RuntimeException refusal) {
                    answer = refusal.getMessage();
                }
                // Either zero may stand for a group.
                if (answer.replace("-0.0", "0.0").equals(expected.toString().replace("-0.0", "0.0"))) continue;
                differ++;
                System.out.printf("%s%n  gave %.150s%n   for %.150s%n", sql, answer, expected);
            }
        }
        dev.braid.history.store.Scratch.deleteTree(directory);
        System.out.println(differ + " of " + count + " differ");
    }
}
