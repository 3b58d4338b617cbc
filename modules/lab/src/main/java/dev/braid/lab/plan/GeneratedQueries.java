package dev.braid.lab.plan;

import java.util.List;

/** More queries for large runs. The first ten are distinct aggregates by prefix, and the others are by region or site. */
public final class GeneratedQueries {
    /** The oracle spells integer division differently, and every other part of a score the same. */
    private static final List<String> SCORES = List.of(
            "COUNT(*)",
            "SUM(rtt_us)",
            "MAX(rtt_us)",
            "MIN(rtt_us)",
            "SUM(rtt_us) / COUNT(rtt_us)",
            "MAX(rtt_us) - MIN(rtt_us)",
            "SUM(CASE WHEN rtt_us > 200000 THEN 1 ELSE 0 END)",
            "(COUNT(*) - COUNT(rtt_us)) * 1000 / COUNT(*)",
            "SUM((rtt_us / 1000) * (rtt_us / 1000))",
            "COUNT(DISTINCT region)");

    private static final int PLAIN_SCORES = 7;

    private GeneratedQueries() {}

    public static CheckedQuery number(int number) {
        String name = "q" + number;
        if (number <= SCORES.size()) return byPrefix(name, SCORES.get(number - 1));
        String select = "SELECT %1$s, %2$s AS score, COUNT(*) AS sent FROM %3$s WHERE rtt_us > %4$d GROUP BY %1$s"
                + " ORDER BY score DESC, %1$s LIMIT 10";
        String key = number % 2 == 0 ? "region" : "site";
        String score = SCORES.get(number % PLAIN_SCORES);
        int slowerThan = 4000 * (number % 50);
        return new CheckedQuery(
                name,
                select.formatted(key, score, "pings", slowerThan),
                select.formatted(key, forOracle(score), "kept", slowerThan));
    }

    private static CheckedQuery byPrefix(String name, String score) {
        return new CheckedQuery(
                name,
                "SELECT prefix, " + score + " AS score, COUNT(*) AS sent FROM pings GROUP BY prefix"
                        + " HAVING COUNT(rtt_us) >= 3 ORDER BY score DESC, prefix LIMIT 10",
                "SELECT prefix_text(net) AS prefix, score, sent FROM (SELECT net, " + forOracle(score)
                        + " AS score, count(*) AS sent FROM kept GROUP BY net HAVING count(rtt_us) >= 3"
                        + " ORDER BY score DESC, net LIMIT 10) ORDER BY score DESC, net");
    }

    private static String forOracle(String score) {
        return score.replace(" / ", " // ");
    }
}
