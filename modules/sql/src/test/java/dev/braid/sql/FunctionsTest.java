package dev.braid.sql;

import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Patterns, times and approximate percentiles, against DuckDB. */
class FunctionsTest {
    @Test
    void regularExpressions() throws SQLException {
        try (var data = new TestData(1)) {
            String text = "tag || ' 😀 ' || CAST(n AS VARCHAR) || ' 64512 ' || site";
            for (String pattern : List.of(
                    "'(^| )(-?\\d+) 64512'", "'(?i)(b)|(é)'", "'(a*)(x)?'", "'(.)(s{1,2})$'", "'(' || site || ')|( )'"))
                agree(data, """
                      REGEXP_MATCHES(%1$s, %2$s), REGEXP_EXTRACT(%1$s, %2$s), REGEXP_EXTRACT(%1$s, %2$s, 2),
                      REGEXP_REPLACE(%1$s, %2$s, '<\\2\\\\\\0>'), REGEXP_REPLACE(%1$s, %2$s, '$1\\1', 'g')""".formatted(text, pattern), null);
        }
    }

    @Test
    void noPatternInARowCanFailOrStallAQuery() throws SQLException {
        try (var data = new TestData(1)) {
            for (String bad : List.of("(", "((a{1000}){1000}){1000}", "a{999}\\Q\\E{999}(?i){999}", "(".repeat(5000)))
                agree(data, "REGEXP_MATCHES(site, '%s' || site)".formatted(bad), "NULL");
            agree(data, "REGEXP_MATCHES('%s' || site, '^(a+)+!')".formatted("a".repeat(3000)), "false");
            agree(data, "REGEXP_MATCHES(site, '%s')".formatted("(".repeat(333) + ")*".repeat(333)), "true");
            agree(data, "REGEXP_MATCHES(site, '(a?){999}')", "true");
        }
    }

    @Test
    void times() throws SQLException {
        try (var data = new TestData(1)) {
            for (String unit : List.of("second", "minute", "hour", "day", "week", "Month", "quarter", "year"))
                agree(
                        data,
                        "DATE_TRUNC('%s', FROM_EPOCH_MS(EPOCH_MS(ts) * n / 7))".formatted(unit),
                        "epoch_ms(date_trunc('%s', epoch_ms(ts * n // 7)))".formatted(unit));
            agree(
                    data,
                    "ts - THIS_SECOND(), (ts - DATE_TRUNC('minute', ts)) / 1000 + 1",
                    "ts % 1000, ts % 60000 // 1000 + 1");
            agree(data, "TIMESTAMPDIFF(MINUTE, ts, FROM_EPOCH_MS(n))", "date_sub('minute', epoch_ms(ts), epoch_ms(n))");
            agree(
                    data,
                    "MAX(ts) - MIN(ts), AVG(ts - THIS_SECOND()), SUM(ts - THIS_SECOND())",
                    "MAX(ts) - MIN(ts), AVG(ts % 1000), SUM(ts % 1000)");
        }
    }

    @Test
    void anApproximatePercentileIsWithinOnePartIn128AndTheSameHoweverItIsMerged() throws SQLException {
        try (var data = new TestData(1)) {
            for (String value : List.of(
                    "n", "n * EPOCH_MS(ts) % 1000003", "n * 1152921504606846975", "d * 7919", "x * EXP(n * 40)"))
                for (String rank : List.of("0", "0.5", "0.99")) {
                    String rows =
                            " FROM HOP(TABLE m, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '3' SECOND) WHERE n + d + x IS NOT NULL GROUP BY tag";
                    SequenceQueriesTest.agree(
                            data,
                            "SELECT tag, ABS(APPROX_QUANTILE(%1$s, %2$s) - QUANTILE_DISC(%1$s, %2$s)) <= ABS(QUANTILE_DISC(%1$s, %2$s)) / 128"
                                            .formatted(value, rank)
                                    + rows,
                            "SELECT DISTINCT tag, true FROM m WHERE n + d + x IS NOT NULL AND ts // 1000 BETWEEN @ - 2 AND @");
                }
            agree(
                    data,
                    "APPROX_PERCENTILE(1024 + EPOCH_MS(ts) % 1000, 0.9) FILTER (WHERE ok)",
                    "quantile_disc(1024 + ts % 1000, 0.9) FILTER (ok) // 16 * 16 + 8");
        }
    }

    private static void agree(TestData data, String braid, String duck) throws SQLException {
        SequenceQueriesTest.agree(
                data,
                "SELECT " + braid + " FROM m",
                "SELECT " + Objects.requireNonNullElse(duck, braid) + " FROM m WHERE ts // 1000 = @");
    }
}
