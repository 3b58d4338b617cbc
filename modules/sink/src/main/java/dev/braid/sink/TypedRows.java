package dev.braid.sink;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.client.WindowReader;
import dev.braid.frame.Type;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** A query's own table, with a row for each result row and a column for each that any of its versions has had. */
final class TypedRows {
    static final String OWN_COLUMNS =
            "window_time timestamptz NOT NULL, window_row integer NOT NULL, PRIMARY KEY (window_time, window_row)";

    private static final Set<String> OWN_NAMES = Set.of("window_time", "window_row");
    private static final Set<String> NUMBERS = Set.of("bigint", "numeric", "double precision");
    private static final String TIME = "timestamp with time zone";

    /** Exact, and infinite beyond PostgreSQL's years. It counts from 2000, since no interval reaches the last ones from 1970. */
    private static final String FROM_MILLIS = "CASE WHEN %s < -210866803200000 THEN '-infinity'"
            + " WHEN %<s >= 9224318016000000 THEN 'infinity'"
            + " ELSE timestamptz '2000-01-01 00:00+00' + (%<s / 3600000 - 262968 || ' h')::interval"
            + " + %<s %% 3600000 * interval '1 ms' END";

    private static final int MOST_NAME_BYTES = 63;

    final String table;

    private final PostgresSession session;
    private Map<String, String> types = new HashMap<>();

    /** @param schema empty, or a quoted name and a dot */
    TypedRows(PostgresSession session, String schema, String query) {
        this.session = session;
        table = schema + quoted(query);
    }

    /** Comes once the table exists. */
    void resume() throws SQLException, IOException {
        if (session.holds("getdatabaseencoding() <> 'UTF8'"))
            throw new MalformedException("--typed needs a database in UTF8, since a row may hold any character");
        readTypes();
        if (!types.keySet().containsAll(OWN_NAMES))
            throw new MalformedException(
                    table + " is not a table of the sink's; rename it, or put --table in another schema");
    }

    OptionalLong newestWindow() throws SQLException, IOException {
        return session.number(
                "SELECT extract(epoch FROM window_time)::bigint FROM " + table + " ORDER BY window_time DESC LIMIT 1",
                List.of());
    }

    /** The condition that the table has rows of this window or a later one. */
    String reaches(long window) {
        return "(SELECT max(window_time) FROM " + table + ") >= to_timestamp(" + window + ")";
    }

    /** Gives the table a window's columns, even if that is empty, and refuses one whose values it would change. */
    void fit(WindowReader.Window window) throws SQLException, IOException {
        Map<String, Type.Kind> columns = window.columns();
        if (!columns.keySet().containsAll(names(window)))
            throw new MalformedException("the nodes don't tell a window's columns; upgrade them to the sink's release");
        // Each time, since a restore or an operator may change them and leave the connection open.
        readTypes();
        for (Map.Entry<String, Type.Kind> column : columns.entrySet()) {
            String name = column.getKey();
            String needed = typeOf(column.getValue());
            addIfAbsent(name, needed);
            String type = types.get(name);
            boolean fits = needed.equals(type) || ("numeric".equals(type) && NUMBERS.contains(needed));
            if (!fits && !window.rows().isEmpty())
                throw new MalformedException("the column " + name + " of " + table + " is " + type + ", and window "
                        + window.window() + " has " + needed + "; rename that column, or alter its type");
        }
    }

    private void readTypes() throws SQLException, IOException {
        types = new HashMap<>(session.columnsOf(table));
        if (types.isEmpty()) throw new IOException("PostgreSQL: " + table + " is gone, as while it is being restored");
    }

    /** Inserts the {@link #values} in its one parameter, if {@code windows} has the row of their window. */
    String insert(WindowReader.Window window, String windows) {
        return "INSERT INTO " + table + " (window_time, window_row, " + each(names(window), TypedRows::quoted) + ") "
                + given(window, windows);
    }

    private String given(WindowReader.Window window, String windows) {
        List<String> names = names(window);
        UnaryOperator<String> declared = name -> quoted(name) + " " + (isTime(name) ? "bigint" : types.get(name));
        UnaryOperator<String> value = name -> (isTime(name) ? FROM_MILLIS : "%s").formatted("given." + quoted(name));
        return "SELECT " + windows + ".window_start, window_row, " + each(names, value) + " FROM " + windows
                + ", ROWS FROM (json_to_recordset(?::json) AS (" + each(names, declared) + ")) WITH ORDINALITY given ("
                + each(names, TypedRows::quoted) + ", window_row)";
    }

    /** The same, without the rows that the table has with the very same values. */
    String insertMissing(WindowReader.Window window, String windows) {
        return insert(window, windows) + " EXCEPT " + stored(window);
    }

    /** Whether the table has rows of a window that isn't empty, and they are not these. */
    boolean hasOtherRows(WindowReader.Window window) throws SQLException, IOException {
        String sql = "WITH one AS (SELECT to_timestamp(" + window.window() + ") AS window_start), own AS ("
                + given(window, "one") + "), kept AS (" + stored(window) + ") SELECT FROM kept WHERE"
                + " EXISTS (TABLE own EXCEPT TABLE kept) OR EXISTS (TABLE kept EXCEPT TABLE own) LIMIT 1";
        return !session.run(sql, List.of(values(window).toString())).isEmpty();
    }

    private String stored(WindowReader.Window window) {
        return "SELECT window_time, window_row, " + each(names(window), TypedRows::quoted) + " FROM " + table
                + " WHERE window_time = to_timestamp(" + window.window() + ")";
    }

    /** PostgreSQL's text can't hold U+0000. */
    static JsonNode values(WindowReader.Window window) {
        JsonNode rows = window.rows().deepCopy();
        for (JsonNode row : rows)
            for (var field : row.properties())
                if (field.getValue().textValue() instanceof String text && text.contains("\0"))
                    ((ObjectNode) row).put(field.getKey(), text.replace('\0', '\uFFFD'));
        return rows;
    }

    private void addIfAbsent(String name, String type) throws SQLException, IOException {
        if (OWN_NAMES.contains(name))
            throw new MalformedException("the sink needs the name " + name + "; give the query's column another");
        if (types.containsKey(name)) return;
        session.addColumn(table, quoted(name), type);
        types.put(name, type);
    }

    private boolean isTime(String name) {
        return TIME.equals(types.get(name));
    }

    private static String typeOf(Type.Kind kind) {
        return switch (kind) {
            case BIGINT -> "bigint";
            case DECIMAL -> "numeric";
            case DOUBLE -> "double precision";
            case BOOLEAN -> "boolean";
            case VARCHAR -> "text";
            case TIMESTAMP -> TIME;
            case INET -> "inet";
            case CIDR -> "cidr";
        };
    }

    private static List<String> names(WindowReader.Window window) {
        var names = new ArrayList<String>();
        window.rows().path(0).fieldNames().forEachRemaining(names::add);
        return names;
    }

    private static String each(List<String> names, UnaryOperator<String> form) {
        return names.stream().map(form).collect(Collectors.joining(", "));
    }

    private static String quoted(String name) {
        if (name.getBytes(StandardCharsets.UTF_8).length > MOST_NAME_BYTES)
            throw new MalformedException("PostgreSQL would cut the name " + name + " to 63 bytes; use a shorter one");
        return "\"" + name.replace("\"", "\"\"") + "\"";
    }
}
