package dev.braid.history.engine;

import static dev.braid.history.engine.Database.name;
import static dev.braid.history.engine.Database.text;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.partitioningBy;

import dev.braid.history.job.Job;
import dev.braid.history.store.Piece;
import dev.braid.history.store.RawColumns;
import dev.braid.history.store.Span;
import dev.braid.history.store.StoredColumn;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** The SQL that reads pieces of either format as the same rows. */
final class Scans {
    static final String TIME = "window_time";

    /** What files have besides a query's columns and the time. */
    static final List<String> NOTES = List.of(
            "window_row", "window_missing_sources", "window_partial", "window_more_rows", "window_left_out_sites");

    /** A window's rows have 16 MiB at most, and quoting its decimals adds a fifth at most. */
    private static final int MOST_LINE_BYTES = 24 << 20;

    /** A SELECT of the files of one shape and format. */
    record Scan(int shape, boolean hasOtherFields, long endWindow, String sql) {}

    private record Kind(int shape, boolean hasOtherFields, Piece.Format format, boolean isWhole) {}

    private record Header(List<StoredColumn> columns) {}

    /** Where the rows of spools come from. */
    interface Spools {
        String rowsOf(List<String> files) throws SQLException, IOException;
    }

    private Scans() {}

    /** The rows of some files in a span. The newest come first. */
    static List<Scan> of(Job.Kind rows, List<String> files, Span span) throws SQLException, IOException {
        return of(rows, files, span, Scans::spool);
    }

    static List<Scan> of(Job.Kind rows, List<String> files, Span span, Spools spools) throws SQLException, IOException {
        var kinds = new LinkedHashMap<Kind, List<String>>();
        for (String file : files.reversed()) {
            Piece piece = pieceOf(file);
            kinds.computeIfAbsent(
                            new Kind(
                                    piece.shape(),
                                    rows == Job.Kind.RAW_ROWS && piece.version() == RawColumns.LAYOUT,
                                    piece.format(),
                                    // A second scan of spools would cost more than their filter.
                                    piece.format() == Piece.Format.PARQUET && span.contains(piece.span())),
                            _ -> new ArrayList<>())
                    .addFirst(file);
        }
        var scans = new ArrayList<Scan>();
        for (var kind : kinds.entrySet()) {
            String scan = switch (kind.getKey().format()) {
                case PARQUET -> "read_parquet(" + list(kind.getValue()) + ", hive_partitioning = false)";
                case JSONL -> spools.rowsOf(kind.getValue());
            };
            String time =
                    rows == Job.Kind.RAW_ROWS ? "coalesce(" + RawColumns.ARRIVAL + ", " + RawColumns.TIME + ")" : TIME;
            String inSpan = " WHERE " + time + " >= to_timestamp(" + span.from() + ") AND " + time + " < to_timestamp("
                    + span.to() + ")";
            scans.add(new Scan(
                    kind.getKey().shape(),
                    kind.getKey().hasOtherFields(),
                    kind.getValue().stream()
                            .mapToLong(file -> pieceOf(file).span().to())
                            .max()
                            .orElseThrow(),
                    "SELECT * FROM " + scan + (kind.getKey().isWhole() ? "" : inSpan)));
        }
        return scans;
    }

    /** SELECTs with the time and the notes of each window, which read as little else as they can. */
    static List<String> ofNotes(List<String> files, Span span) throws SQLException, IOException {
        Map<Boolean, List<String>> isPacked = files.stream().collect(partitioningBy(file -> file.endsWith(".parquet")));
        var scans = new ArrayList<String>();
        for (Scan scan : of(Job.Kind.RESULTS, isPacked.getOrDefault(true, List.of()), span)) scans.add(scan.sql());
        List<String> spooled = isPacked.getOrDefault(false, List.of());
        if (!spooled.isEmpty()) scans.add("""
                SELECT to_timestamp("window") AS window_time, partial AS window_partial, more_rows AS window_more_rows,
                    left_out_sites AS window_left_out_sites
                FROM read_json(%s, format = 'newline_delimited', hive_partitioning = false, maximum_object_size = %s,
                    columns = {'window': 'BIGINT', 'partial': 'BOOLEAN', 'more_rows': 'BIGINT', 'left_out_sites': 'VARCHAR'})
                WHERE "window" >= %s AND "window" < %s""".formatted(list(spooled), MOST_LINE_BYTES, span.from(), span.to()));
        return scans;
    }

    static Piece pieceOf(String file) {
        return Objects.requireNonNull(Piece.named(Path.of(file).getFileName().toString()));
    }

    static String union(List<String> selects) {
        return String.join(" UNION ALL BY NAME ", selects);
    }

    /** Only results are shown with the columns that windows have. */
    static String nameIn(Job.Kind rows, String column) {
        return rows == Job.Kind.RESULTS ? storedName(column) : column;
    }

    /** The name of a query's column in history, which must be neither one of history's own nor another column's. */
    static String storedName(String column) {
        String folded = column.toLowerCase(Locale.ROOT).replaceFirst("_+$", "");
        return folded.equals(TIME) || NOTES.contains(folded) ? column + "_" : column;
    }

    /** A subquery with the rows of some spools of one shape, in their order. */
    static String spool(List<String> files) throws IOException {
        String paths = list(files);
        List<StoredColumn> columns = Syntax.JSON
                .readValue(JobFiles.running().firstLineOf(Path.of(files.getFirst())), Header.class)
                .columns();
        String row = columns.stream()
                .map(column -> name(column.name()) + " " + typeInJson(column))
                .collect(joining(", ", "STRUCT(", ")[]"));
        return """
                (SELECT to_timestamp("window") AS window_time, %s, window_row::INTEGER AS window_row,
                    missing_sources AS window_missing_sources, partial AS window_partial,
                    coalesce(owners_more_rows[window_row], more_rows) AS window_more_rows, left_out_sites AS window_left_out_sites
                FROM (SELECT * EXCLUDE ("rows"), unnest("rows") AS r, unnest(range(1, len("rows") + 1)) AS window_row
                    FROM read_json(%s, format = 'newline_delimited', hive_partitioning = false, maximum_object_size = %s,
                        columns = {'window': 'BIGINT', 'missing_sources': 'INTEGER', 'partial': 'BOOLEAN',
                            'more_rows': 'BIGINT', 'owners_more_rows': 'BIGINT[]', 'left_out_sites': 'VARCHAR', 'rows': %s})))""".formatted(
                        columns.stream().map(Scans::value).collect(joining(", ")), paths, MOST_LINE_BYTES, text(row));
    }

    static String typeInJson(StoredColumn column) {
        return isTime(column) ? "BIGINT" : column.type();
    }

    /** A time beyond the year 294,000 becomes null. */
    static String fromJson(String value, StoredColumn column) {
        return isTime(column) ? "TRY(make_timestamptz(" + value + " * 1000))" : value;
    }

    private static String value(StoredColumn column) {
        return fromJson("r[" + text(column.name()) + "]", column) + " AS " + name(storedName(column.name()));
    }

    private static boolean isTime(StoredColumn column) {
        return column.type().equals(StoredColumn.TIMESTAMP);
    }

    static String list(List<String> files) {
        JobFiles.running().admit(files);
        return files.stream().map(Database::text).collect(joining(", ", "[", "]"));
    }
}
