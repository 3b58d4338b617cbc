package dev.braid.runner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A run over exports gives the cluster's window, or marks it. A window is shown as its count, after any marks. */
class RunOverExportsTest {
    private static final String COUNT = "AS SELECT COUNT(*) AS n FROM s";
    private static final String LATEST = "LATEST(TABLE s, DESCRIPTOR(ts), DESCRIPTOR(k))";
    private static final String KEYS = "AS SELECT COUNT(*) AS n FROM " + LATEST;

    @TempDir
    Path directory;

    private final List<String> options = new ArrayList<>();

    @Test
    void oneOffsThatDifferOnlyInAnotherFieldEachCountOnce() throws IOException {
        String exported = """
                {"source":"a","from":100000,"until":100001,"one_off":"%s","saved_as":"%s","rows":[{"ts":100000,"k":1,"seq":%d}],"late_windows":[]%s}
                """;
        var cut = new StringBuilder();
        var own = new StringBuilder();
        var sent = new StringBuilder("{\"source\":\"a\",\"rows\":[{\"ts\":100000,\"k\":1}]}\n");
        for (int seq = 1; seq <= 3; seq++) {
            cut.append(exported.formatted("0".repeat(32), Digest.of("" + seq), seq, partOf("alike")));
            own.append(exported.formatted("0".repeat(32), Digest.of("" + seq), seq, ""));
            sent.append("{\"source\":\"a\",\"rows\":[{\"ts\":100000,\"k\":1,\"seq\":%d}]}\n".formatted(seq));
        }
        assertThat(run(COUNT, cut.toString())).containsExactly("3");
        assertThat(run(COUNT, own.toString(), cut.toString(), own.toString())).containsExactly("3");
        assertThat(run(COUNT, sent.toString(), sent.toString())).containsExactly("4");
    }

    @Test
    void aBatchCountsOnceWhicheverColumnsItWasExportedWith() throws IOException {
        assertThat(run(
                        COUNT,
                        rows(100, 101, "before"),
                        rows(102, 103, "after"),
                        rows(101, 102, "later still"),
                        rows(104, 104, "next")))
                .containsExactly("1", "1", "1", "1", "1");
    }

    @Test
    void anExportWithNoRowsGivesItsSpanAndLacksAnOlderTable() throws IOException {
        assertThat(run(COUNT, heading(100, 102, ""))).containsExactly("0", "0", "0");
        assertThat(run(KEYS, heading(100, 101, began(90, 90)))).containsExactly("partial 0", "partial 0");
        assertThat(run(KEYS, heading(100, 101, began(100, 100)))).containsExactly("0", "0");
    }

    @Test
    void aTableTakesNoRowFromBeforeTheClustersBegan() throws IOException {
        String[] expected = {"partial 0", "partial 1", "0", "1", "2"};
        assertThat(run(KEYS, heading(100, 104, began(102, 102)) + rows(100, 104, "a")))
                .containsExactly(expected);
        String of07 = rows(100, 104, "a").replace(",\"part_of", ",\"latest_from\":{\"q\":102},\"part_of");
        assertThat(run(KEYS, of07)).containsExactly(expected);
        String twoTables = KEYS + " a JOIN LATEST(TABLE s, DESCRIPTOR(ts), DESCRIPTOR(source)) b ON a.k = b.k";
        assertThat(run(twoTables, of07)).hasSize(5).allMatch(window -> window.startsWith("partial"));
        assertThat(run(twoTables, heading(100, 104, began(100, 102)) + rows(100, 104, "a")))
                .hasSize(5)
                .allMatch(window -> window.startsWith("partial"));
    }

    @Test
    void aWindowThatNeedsWhatNoFileCoversIsPartial() throws IOException {
        String[] files = {heading(100, 101, began(100, 100)), heading(103, 104, "")};
        options.addAll(List.of("--from=100", "--to=105"));
        assertThat(run(COUNT, files)).containsExactly("0", "0", "partial 0", "0", "0", "partial 0");
        assertThat(run("WITH (allowed_lateness = '1 s') " + COUNT, files))
                .containsExactly("0", "partial 0", "partial 0", "0", "partial 0", "partial 0");
        assertThat(run("AS SELECT COUNT(*) AS n FROM LAGGED(TABLE s, DESCRIPTOR(ts), INTERVAL '1' SECOND)", files))
                .containsExactly("partial 0", "0", "partial 0", "partial 0", "0", "partial 0");
        assertThat(run(KEYS, files)).containsExactly("0", "0", "partial 0", "partial 0", "partial 0", "partial 0");
        assertThat(run(COUNT, files[0], rows(102, 102, "of 0.7"), files[1]))
                .containsExactly("0", "0", "1", "0", "0", "partial 0");
        assertThat(run("AS SELECT COUNT(*) AS n FROM other", files)).containsOnly("partial 0");
    }

    @Test
    void aSiteThatAnExportDidWithoutIsNamedAndPartialUnlessTheClusterDidToo() throws IOException {
        String lost = heading(
                        100, 101, ",\"without_site\":true,\"left_out\":[{\"query\":\"q\",\"from\":101,\"to\":101}]")
                .replace("ams", "fra");
        String export = heading(100, 101, "") + lost + rows(100, 101, "a");
        assertThat(run(COUNT, export)).containsExactly("partial fra 1", "fra 1");
        assertThat(run(COUNT, export, heading(100, 100, "").replace("ams", "fra")))
                .containsExactly("1", "fra 1");
        options.add("--count-late");
        assertThat(run(COUNT, export)).containsExactly("partial fra 1", "partial fra 1");
    }

    @Test
    void noExportHasAKeyedTable() throws IOException {
        assertThat(run(COUNT + " JOIN t ON s.k = t.k", heading(100, 100, "") + rows(100, 100, "a")))
                .containsExactly("partial 0");
    }

    @Test
    void exportsThatOnlyAnUndeclaredColumnTellsApartAreRefused() throws IOException {
        String one = heading(100, 100, ",\"only\":{\"ttl\":[\"1\"]}");
        assertThat(run(COUNT, one, one)).containsExactly("0");
        assertThat(run(COUNT, one, one.replace("\"1\"", "\"2\"")))
                .singleElement()
                .asString()
                .contains("declare the column ttl");
    }

    private static String heading(long from, long to, String notes) {
        return """
                {"source":"braid export","from":%d000,"until":%<d000,"last":true,"rows":[],"late_windows":[],"site":"ams","span":{"from":%<d,"to":%d}%s}
                """.formatted(from, to, notes);
    }

    private static String began(long oldest, long newest) {
        return ",\"latest_from\":{\"q\":%d},\"newest_latest_from\":{\"q\":%d}".formatted(oldest, newest);
    }

    /** One in each window, with a key of its own. */
    private static String rows(long from, long to, String whole) {
        var rows = new ArrayList<String>();
        for (long window = from; window <= to; window++) rows.add("{\"ts\":%d000,\"k\":%<d}".formatted(window));
        return """
                {"source":"a","from":%d000,"until":%d000,"rows":%s,"late_windows":[],"site":"ams"%s}
                """.formatted(from, to + 1, rows, partOf(whole));
    }

    private static String partOf(String whole) {
        return ",\"part_of\":\"" + Digest.of(whole) + "\"";
    }

    /** The windows, or the message of a refusal. */
    private List<String> run(String query, String... files) throws IOException {
        Path script = Files.writeString(directory.resolve("q.sql"), """
                CREATE STREAM s (ts TIMESTAMP, k BIGINT);
                CREATE STREAM other (ts TIMESTAMP);
                CREATE TABLE t (k BIGINT PRIMARY KEY);
                CREATE QUERY q\s""" + query);
        var arguments = new ArrayList<>(options);
        arguments.add(script.toString());
        for (int i = 0; i < files.length; i++)
            arguments.add("--input=s=" + Files.writeString(directory.resolve(i + ".jsonl"), files[i]));
        var out = new StringWriter();
        new CommandLine(new RunCommand())
                .setOut(new PrintWriter(out))
                .setExecutionExceptionHandler((failure, _, _) -> {
                    if (!(failure instanceof MalformedException)) throw failure;
                    out.write(failure.getMessage());
                    return 2;
                })
                .execute(arguments.toArray(String[]::new));
        return out.toString()
                .lines()
                .map(line -> (line.contains("\"partial\":true") ? "partial " : "")
                        + (line.contains("\"left_out_sites\":[\"fra\"]") ? "fra " : "")
                        + line.replaceFirst(".*\"n\":(\\d+).*", "$1"))
                .toList();
    }
}
