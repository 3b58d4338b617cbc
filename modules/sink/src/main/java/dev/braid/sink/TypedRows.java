package dev.braid.sink;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.client.QueryColumns;
import dev.braid.client.WindowReader;
import dev.braid.frame.Type;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** A query's own table, with a row for each result row and a column for each that any of its versions has had. */
final class TypedRows {
    interface Versions {
        QueryColumns.Version newest() throws IOException;
    }

    static final String OWN_COLUMNS =
            "window_time timestamptz NOT NULL, window_row integer NOT NULL, PRIMARY KEY (window_time, window_row)";

    private static final Set<String> OWN_NAMES = Set.of("window_time", "window_row");
    private static final Set<String> NUMBERS = Set.of("bigint", "numeric", "double precision");
    private static final String TIME = "timestamp with time zone";

    /** Exact to the millisecond. Beyond PostgreSQL's years it is infinite, so that no row stops the sink. */
    private static final String FROM_MILLIS = "CASE WHEN %s < -210866803200000 THEN '-infinity'"
            + " WHEN %<s >= 9224318016000000 THEN 'infinity'"
            + " ELSE timestamptz 'epoch' + (%<s / 3600000 || ' h')::interval + %<s %% 3600000 * interval '1 ms' END";

    private static final int MOST_NAME_BYTES = 63;

    final String table;

    private final Connection connection;
    private final Versions versions;
    private final Map<String, String> types = new HashMap<>();

    /** @param schema empty, or a quoted name and a dot */
    TypedRows(Connection connection, String schema, String query, Versions versions) {
        this.connection = connection;
        this.versions = versions;
        table = schema + quoted(query);
    }

    /** Comes once the table exists. It gets its columns at once, so that it can be asked while the results are empty. */
    void resume() throws SQLException, IOException {
        try (Statement ask = connection.createStatement();
                ResultSet other = ask.executeQuery("SELECT WHERE getdatabaseencoding() <> 'UTF8'")) {
            if (other.next())
                throw new MalformedException("--typed needs a database in UTF8, since a row may hold any character");
        }
        types.clear();
        try (PreparedStatement list = connection.prepareStatement("SELECT attname, format_type(atttypid, atttypmod)"
                + " FROM pg_attribute WHERE attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped")) {
            list.setString(1, table);
            try (ResultSet found = list.executeQuery()) {
                while (found.next()) types.put(found.getString(1), found.getString(2));
            }
        }
        if (!types.keySet().containsAll(OWN_NAMES))
            throw new MalformedException(
                    table + " is not a table of the sink's; rename it, or put --table in another schema");
        for (var column : versions.newest().columns().entrySet())
            addIfAbsent(column.getKey(), typeOf(column.getValue()));
    }

    /** Gives the table the columns of a window that has rows, and refuses one whose values it would change. */
    void fit(WindowReader.Window window) throws SQLException, IOException {
        QueryColumns.Version newest = versions.newest();
        for (String name : names(window)) {
            Type.Kind kind = newest.columns().get(name);
            boolean declared = kind != null && window.window() >= newest.firstWindow();
            String needed = kind != null ? typeOf(kind) : typeByValues(window.rows(), name);
            addIfAbsent(name, needed);
            String type = types.get(name);
            boolean fits = needed.equals(type) || ("numeric".equals(type) && NUMBERS.contains(needed));
            if (declared && !fits)
                throw new MalformedException("the column " + name + " of " + table + " is " + type
                        + ", and the query now gives " + needed + "; rename that column, or alter its type");
        }
    }

    /** Inserts the {@link #values} in its one parameter, if {@code windows} has the row of their window. */
    String insert(WindowReader.Window window, String windows) {
        List<String> names = names(window);
        UnaryOperator<String> declared = name -> quoted(name) + " " + (isTime(name) ? "bigint" : types.get(name));
        UnaryOperator<String> value = name -> (isTime(name) ? FROM_MILLIS : "%s").formatted("given." + quoted(name));
        return "INSERT INTO " + table + " (window_time, window_row, " + each(names, TypedRows::quoted) + ") SELECT "
                + windows + ".window_start, window_row, " + each(names, value) + " FROM " + windows
                + ", ROWS FROM (json_to_recordset(?::json) AS (" + each(names, declared) + ")) WITH ORDINALITY given ("
                + each(names, TypedRows::quoted) + ", window_row) ON CONFLICT DO NOTHING";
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

    private void addIfAbsent(String name, String type) throws SQLException {
        if (OWN_NAMES.contains(name))
            throw new MalformedException("the sink needs the name " + name + "; give the query's column another");
        if (types.containsKey(name)) return;
        try (Statement add = connection.createStatement()) {
            add.execute("ALTER TABLE " + table + " ADD COLUMN IF NOT EXISTS " + quoted(name) + " " + type);
        }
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

    /** For a column that only a replaced version had, whose declaration the nodes no longer give. */
    private static String typeByValues(JsonNode rows, String name) {
        if (rows.findValues(name).stream().anyMatch(JsonNode::isNumber)) return "numeric";
        return rows.findValues(name).stream().anyMatch(JsonNode::isBoolean) ? "boolean" : "text";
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
