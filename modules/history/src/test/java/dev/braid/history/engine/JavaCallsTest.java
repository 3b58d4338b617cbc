package dev.braid.history.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.history.values.JavaFunction;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JavaCallsTest {
    /** Texts in and out of their slots, which differ only at their ends, and nulls. */
    private static String texts(int run, int salt) {
        return "[NULL, '', 'none', 'twelve bytes', 'twelve byteS', 'thirteen byte', 'thirteen bytE', 'größer als zwölf']"
                + "[1 + CAST(hash(n // " + run + ", " + salt + ") % 8 AS INT)]";
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7, 64, 3000})
    void everyRowOfARunGetsItsOwnArgumentsValue(int run) throws SQLException {
        try (var database = new Database(1 << 28, 2)) {
            database.addFunction("joined", new JavaFunction(2, a -> a[0].equals("none") ? null : a[0] + a[1]));
            database.execute("CREATE TABLE t AS SELECT n, " + texts(run, 1) + " AS a, " + texts(3 * run, 2)
                    + " AS b FROM range(50001) r(n)");
            for (String second : List.of("b", "'constant'"))
                for (String condition : List.of("true", "n % 3 = 0", "n = 77"))
                    assertThat(database.value("SELECT count(*) FILTER (joined(a, " + second
                                    + ") IS DISTINCT FROM nullif(a, 'none') || " + second + ") FROM t WHERE "
                                    + condition))
                            .isEqualTo("0");
        }
    }

    /** The order is PostgreSQL's. */
    @Test
    void addressesSortByFamilyNetworkLengthAndHost() throws SQLException {
        List<String> sorted = List.of(
                "0.0.0.0/0",
                "255.255.255.255/0",
                "0.0.0.0/1",
                "0.0.0.0",
                "9.255.255.255",
                "10.0.0.0/7",
                "10.0.0.0/8",
                "10.9.0.1/8",
                "10.0.0.0/24",
                "10.0.0.0/31",
                "10.0.0.1/31",
                "10.0.0.0",
                "10.0.0.1",
                "10.0.0.16",
                "128.0.0.0/1",
                "255.255.255.255",
                "::/0",
                "::1",
                "2001:db8::/32",
                "2001:db8::1/32",
                "2001:db8::/127",
                "2001:db8::",
                "2001:db8::8000:0:0:0",
                "ffff::");
        try (var database = new Database(1 << 28, 1)) {
            Macros.createAll(database);
            String listed = sorted.reversed().stream().map(Database::text).collect(Collectors.joining(", "));
            assertThat(database.values("FROM unnest([" + listed + "]) t(a) ORDER BY java_address_key(a)"))
                    .isEqualTo(sorted);
        }
    }
}
