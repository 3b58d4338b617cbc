package dev.braid.history.engine;

import dev.braid.history.store.Span;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The windows that say that they left these sites out. They can reach a node before the catalog does. One with no rows has no line in a Parquet
 * file, so the footer lists them.
 */
record LeftOutWindows(List<String> sites, PartialWindows windows) {
    static final String KEY = "braid_left_out_windows";

    static List<LeftOutWindows> in(Database database, List<String> files, Span span) throws SQLException, IOException {
        if (files.isEmpty()) return List.of();
        // The files of earlier releases may lack the column.
        var selects = new ArrayList<>(
                List.of(
                        "SELECT window_left_out_sites AS sites, epoch(window_time)::BIGINT AS w FROM ("
                                + Scans.union(Scans.ofNotes(files, span))
                                + " UNION ALL BY NAME SELECT NULL::VARCHAR AS window_left_out_sites) WHERE window_left_out_sites <> ''"));
        List<String> packed =
                files.stream().filter(file -> file.endsWith(".parquet")).toList();
        if (!packed.isEmpty()) selects.add("""
                SELECT sites, unnest(range(greatest(split_part(run, '-', 1)::BIGINT, %s), least(split_part(run, '-', 2)::BIGINT, %s))) AS w
                FROM (SELECT split_part(line, ' ', 2) AS sites, unnest(string_split(split_part(line, ' ', 1), ',')) AS run
                      FROM (SELECT unnest(string_split(decode(value), ';')) AS line FROM parquet_kv_metadata(%s) WHERE key = '%s'::BLOB))""".formatted(span.from(), span.to(), Scans.list(packed), KEY));
        String marked = Scans.union(selects);
        if (database.value("SELECT 1 FROM (" + marked + ") LIMIT 1") == null) return List.of();
        return database.values("""
                SELECT string_agg(first || '-' || after, ',' ORDER BY first) || ' ' || sites FROM (
                  SELECT sites, min(w) AS first, max(w) + 1 AS after
                  FROM (SELECT *, w - row_number() OVER (PARTITION BY sites ORDER BY w) AS run FROM (SELECT DISTINCT * FROM (%s)))
                  GROUP BY sites, run)
                GROUP BY sites ORDER BY sites""".formatted(marked)).stream()
                .map(line -> line.split(" ", 2))
                .map(halves -> new LeftOutWindows(List.of(halves[1].split(",", -1)), new PartialWindows(halves[0])))
                .toList();
    }

    /** As a footer has them, such as {@code 10-13,20-21 lon;13-20 lon,nyc}. */
    static String text(List<LeftOutWindows> all) {
        return all.stream()
                .map(some -> some.windows.runs() + " " + String.join(",", some.sites))
                .collect(Collectors.joining(";"));
    }
}
