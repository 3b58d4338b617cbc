package dev.braid.history;

import static dev.braid.history.TestCluster.COLUMNS;
import static dev.braid.history.TestCluster.MONTH;
import static dev.braid.history.TestCluster.START;
import static dev.braid.history.TestCluster.await;
import static dev.braid.history.TestCluster.version;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.history.ask.Asker;
import dev.braid.history.job.Answer;
import dev.braid.operators.TenantLayout;
import dev.braid.operators.plan.QueryOptions;
import dev.braid.results.ResultWindow;
import dev.braid.wire.WireWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An answer says what its windows said. */
class WindowNotesTest {
    private static final String UNTIL = " window_time < to_timestamp(" + START + " + %d)";

    @TempDir
    Path directory;

    @Test
    void aCutOrPartialWindowIsNamedAndNeverSummedUnawares() throws Exception {
        try (var cluster = new TestCluster(directory, version(1, COLUMNS, START, MONTH))) {
            cluster.notes =
                    window -> noted(window, window.window() == START + 5 ? 7 : 0, window.window() == START + 3, null);
            cluster.next = START + 9;
            cluster.start("a");
            assertNotesAreTold(cluster);
            cluster.next = START + 1000;
            await(() -> Files.exists(directory.resolve("a/results/pings/window_date=2027-01-01")));
            assertNotesAreTold(cluster);
        }
    }

    @Test
    void aPartialWindowWithNoRowsIsNamedHoweverOftenItIsPacked() throws Exception {
        try (var cluster = new TestCluster(directory, version(1, COLUMNS, START, MONTH))) {
            Set<Long> partial = Set.of(START + 3, START + 4, START + 2000);
            LongFunction<String> usual = cluster.rows;
            cluster.rows = window -> partial.contains(window) ? "[]" : usual.apply(window);
            cluster.notes = window -> noted(window, 0, partial.contains(window.window()), null);
            cluster.next = START + 1000;
            cluster.start("a");
            Path day = directory.resolve("a/results/pings/window_date=2027-01-01");
            await(() -> Files.exists(day));
            cluster.next = START + 8200;
            await(() -> Stream.of(day.toFile().list()).anyMatch(name -> name.startsWith(START + "-" + (START + 7200))));
            for (long second : List.of(2, 3, 4, 5, 1999, 2000, 2001))
                assertThat(remarks(
                                        cluster,
                                        "SELECT count(*) FROM pings WHERE window_time = to_timestamp("
                                                + (START + second) + ")")
                                .partial())
                        .as("second %d", second)
                        .hasSize(partial.contains(START + second) ? 1 : 0);
        }
    }

    @Test
    void aSiteThatWindowsLeftOutIsNamedThoughTheCatalogDoesNotSaySo() throws Exception {
        try (var cluster = new TestCluster(directory, version(1, COLUMNS, START, MONTH))) {
            List<String> none = List.of(), one = List.of("fra"), both = List.of("ams", "fra");
            List<List<String>> sites = List.of(none, one, one, both, none, one, none);
            cluster.notes = window -> window.window() >= START + sites.size()
                    ? window
                    : new ResultWindow(
                            window.window(), 0, sites.get((int) (window.window() - START)), window.rowsJson());
            cluster.next = START + 9;
            cluster.start("a");
            for (int round = 0; round < 2; round++) {
                assertThat(remarks(cluster, "SELECT sum(n) FROM pings").leftOutSites())
                        .isEqualTo(both);
                for (int second = 0; second < sites.size(); second++)
                    assertThat(remarks(
                                            cluster,
                                            "SELECT n FROM pings WHERE window_time = to_timestamp(" + (START + second)
                                                    + ")")
                                    .leftOutSites())
                            .isEqualTo(sites.get(second));
                cluster.next = START + 1000;
                await(() -> Files.exists(directory.resolve("a/results/pings/window_date=2027-01-01")));
            }
        }
    }

    @Test
    void aSiteThatWindowsWithNoRowsLeftOutIsNamedHoweverOftenTheyArePacked() throws Exception {
        try (var cluster = new TestCluster(directory, version(1, COLUMNS, START, MONTH))) {
            Map<Long, List<String>> sites =
                    Map.of(3L, List.of("fra"), 4L, List.of("ams", "fra"), 2000L, List.of("fra"));
            LongFunction<String> usual = cluster.rows;
            cluster.rows = window -> sites.containsKey(window - START) ? "[]" : usual.apply(window);
            cluster.notes = window -> sites.get(window.window() - START) instanceof List<String> some
                    ? new ResultWindow(window.window(), 0, some, window.rowsJson())
                    : window;
            cluster.next = START + 1000;
            cluster.start("a");
            Path day = directory.resolve("a/results/pings/window_date=2027-01-01");
            await(() -> Files.exists(day));
            cluster.next = START + 8200;
            await(() -> Stream.of(day.toFile().list()).anyMatch(name -> name.startsWith(START + "-" + (START + 7200))));
            for (long second : List.of(2, 3, 4, 5, 1999, 2000, 2001))
                assertThat(remarks(
                                        cluster,
                                        "SELECT count(*) FROM pings WHERE window_time = to_timestamp("
                                                + (START + second) + ")")
                                .leftOutSites())
                        .as("second %d", second)
                        .isEqualTo(sites.getOrDefault(second, List.of()));
        }
    }

    private static void assertNotesAreTold(TestCluster cluster) {
        List<String> none = List.of(), pings = List.of("pings");
        assertThat(remarks(cluster, "SELECT sum(n) FROM pings WHERE" + UNTIL.formatted(3)))
                .isEqualTo(Answer.Remarks.NONE);
        assertThat(remarks(cluster, "SELECT sum(n) FROM pings WHERE" + UNTIL.formatted(5)))
                .isEqualTo(new Answer.Remarks(none, none, pings, Map.of()));
        for (String sql : List.of(
                "SELECT * FROM pings",
                "SELECT max(n) FROM pings",
                "SELECT sum(n) FROM pings WHERE window_more_rows = 0"))
            assertThat(remarks(cluster, sql)).as(sql).isEqualTo(new Answer.Remarks(none, pings, pings, Map.of()));
        for (String sql : List.of(
                "SELECT count(*) FROM pings WHERE n < 0",
                "SELECT avg(n) FROM (SELECT * FROM pings) p",
                "SELECT sum(n) OVER () FROM pings"))
            assertThatThrownBy(() -> cluster.ask("a", sql)).as(sql).hasMessageContaining("were cut");
        assertThat(cluster.ask(
                        "a",
                        "SELECT window_row, window_more_rows, window_partial, window_missing_sources, window_left_out_sites"
                                + " FROM pings WHERE window_more_rows > 0 ORDER BY 1"))
                .containsExactly("1|7|f|0|", "2|7|f|0|");
    }

    @Test
    void aTenantHearsOnlyOfItsOwnCuts() {
        String first = "{\"who\":\"a\"}", second = "{\"who\":\"b\"}";
        var layout = new WireWriter();
        layout.text("a")
                .varint(0)
                .bytes(new WireWriter().varint(1).varint(first.length()).toBytes());
        layout.text("b")
                .varint(7)
                .bytes(new WireWriter()
                        .varint(first.length() + 2)
                        .varint(second.length())
                        .toBytes());
        try (var cluster = new TestCluster(
                directory, version(1, "who VARCHAR", START, QueryOptions.DEFAULT.withTenantColumn("who")))) {
            cluster.rows = _ -> "[" + first + "," + second + "]";
            cluster.notes = window -> noted(window, 7, false, new TenantLayout(layout.toBytes()));
            cluster.next = START + 2;
            cluster.start("a");
            String count = "SELECT count(*) FROM pings";
            assertThat(cluster.answer("a", count, new Asker("a")).remarks()).isEqualTo(Answer.Remarks.NONE);
            for (Asker asker : List.of(new Asker("b"), Asker.STAFF))
                assertThatThrownBy(() -> cluster.ask("a", count, asker)).hasMessageContaining("were cut");
            assertThatThrownBy(() -> cluster.ask("a", "SELECT window_row FROM pings", new Asker("b")))
                    .hasMessageContaining("no column");
        }
    }

    private static Answer.Remarks remarks(TestCluster cluster, String sql) {
        return cluster.answer("a", sql, Asker.STAFF).remarks();
    }

    private static ResultWindow noted(ResultWindow window, long moreRows, boolean partial, TenantLayout tenants) {
        return new ResultWindow(
                window.window(), 0, List.of(), window.rowsJson(), moreRows, partial, 0, tenants, window.columns());
    }
}
