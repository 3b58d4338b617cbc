package dev.braid.history.engine;

import dev.braid.history.store.Span;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * A window with no rows has no line in a Parquet file, so the footer lists the partial ones. Those of earlier releases don't.
 *
 * @param runs as in {@code 10-13,20-21}, each without its end
 */
record PartialWindows(String runs) {
    static final String KEY = "braid_partial_windows";

    static PartialWindows in(Database database, List<String> files, Span span) throws SQLException, IOException {
        if (files.isEmpty()) return new PartialWindows("");
        var selects = new ArrayList<String>();
        for (String rows : Scans.ofNotes(files, span))
            selects.add("SELECT window_time FROM (" + rows + ") WHERE window_partial");
        List<String> packed =
                files.stream().filter(file -> file.endsWith(".parquet")).toList();
        if (!packed.isEmpty())
            selects.add(timesOf(
                    "SELECT decode(value) AS runs FROM parquet_kv_metadata(" + Scans.list(packed) + ") WHERE key = '"
                            + KEY + "'::BLOB",
                    span));
        String runs = database.value("""
                SELECT string_agg(first || '-' || after, ',' ORDER BY first) FROM (
                    SELECT min(w) AS first, max(w) + 1 AS after
                    FROM (SELECT w, w - row_number() OVER (ORDER BY w) AS run FROM (SELECT DISTINCT epoch(window_time)::BIGINT AS w FROM (%s)))
                    GROUP BY run)""".formatted(Scans.union(selects)));
        return new PartialWindows(Objects.requireNonNullElse(runs, ""));
    }

    PartialWindows and(PartialWindows more) {
        return new PartialWindows(runs + (runs.isEmpty() || more.runs.isEmpty() ? "" : ",") + more.runs);
    }

    /** A SELECT of their times in a span, or nothing if there are none. */
    String times(Span span) {
        return runs.isEmpty() ? "" : timesOf("SELECT '" + runs + "' AS runs", span);
    }

    private static String timesOf(String lists, Span span) {
        return """
                SELECT to_timestamp(unnest(range(greatest(split_part(run, '-', 1)::BIGINT, %s), least(split_part(run, '-', 2)::BIGINT, %s)))) AS window_time
                FROM (SELECT unnest(string_split(runs, ',')) AS run FROM (%s))""".formatted(span.from(), span.to(), lists);
    }
}
