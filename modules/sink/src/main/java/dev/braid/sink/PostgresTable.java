package dev.braid.sink;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import dev.braid.client.WindowReader;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A table with a row for each window. Its primary key keeps a window from being written twice. */
final class PostgresTable implements Destination {
    /** SQLSTATE classes: connection, read-only standby, conflict, resources, locks, shutdown and I/O. */
    private static final Set<String> PASSING_TROUBLES = Set.of("08", "25", "40", "53", "55", "57", "58");

    /** The rows are {@code json}, since {@code jsonb} refuses some text that a row may hold. */
    private static final String COLUMNS = """
            query text NOT NULL, window_number bigint NOT NULL, window_start timestamptz NOT NULL,
            missing_sources integer NOT NULL, left_out_sites json, more_rows bigint NOT NULL, rows json NOT NULL,
            kept_in_tables json, tables_lack_sites json, partial boolean NOT NULL DEFAULT false,
            PRIMARY KEY (query, window_number)""";

    /** A column that few windows fill, named as its field of the event. */
    private record Rare(String name, String type, String constraint) {}

    /** A table that an earlier release made lacks these. They are added only when needed, since that takes the owner's rights. */
    private static final List<Rare> RARE_COLUMNS = List.of(
            new Rare("kept_in_tables", "json", ""),
            new Rare("tables_lack_sites", "json", ""),
            new Rare("partial", "boolean", " NOT NULL DEFAULT false"));

    /** A restore makes the table, then fills it, and adds the key last. Until then, the table doesn't show its newest window. */
    private static final String HAS_KEY =
            "EXISTS (SELECT FROM pg_index WHERE indrelid = to_regclass(?) AND indisunique)";

    private static final int ROWS_PARAMETER = 7;
    private static final String NO_SUCH_TABLE = "42P01";
    private static final String NOT_IN_ENCODING = "22P05";
    private static final ObjectWriter ASCII = new ObjectMapper().writer().with(JsonWriteFeature.ESCAPE_NON_ASCII);

    /** With the usual minute, a link of 300 kbit/s is enough for any window. */
    private static final int CHARS_FOR_EACH_TIMEOUT = 2 << 20;

    private final Connection connection;
    private final String table;
    private final String query;
    private final @Nullable TypedRows typed;
    private OptionalLong last = OptionalLong.empty();

    PostgresTable(String url, @Nullable String password, String table, String query) throws IOException {
        this(url, password, table, query, null);
    }

    /** With {@code versions}, the rows go to the query's own table, in the statement that writes their window here. */
    PostgresTable(
            String url, @Nullable String password, String table, String query, TypedRows.@Nullable Versions versions)
            throws IOException {
        if (!url.startsWith("jdbc:postgresql:"))
            throw new MalformedException(
                    "--database takes an address such as jdbc:postgresql://host/database?user=braid");
        if (!table.matches("([a-z_][a-z0-9_]*\\.)?[a-z_][a-z0-9_]*"))
            throw new MalformedException("--table takes a name in lower case, such as windows or braid.windows");
        this.table = "\"" + table.replace(".", "\".\"") + "\"";
        this.query = query;
        var properties = new Properties();
        properties.setProperty("socketTimeout", "60");
        // Behind a pooler, each statement may get another session, so none may keep a named statement.
        properties.setProperty("prepareThreshold", "0");
        if (password != null) properties.setProperty("password", password);
        try {
            connection = DriverManager.getConnection(url, properties);
        } catch (SQLException e) {
            throw failure(e);
        }
        String schema = this.table.substring(0, this.table.indexOf('.') + 1);
        typed = versions == null ? null : new TypedRows(connection, schema, query, versions);
    }

    @Override
    public OptionalLong resume() throws IOException {
        try (PreparedStatement newest = connection.prepareStatement(
                "SELECT window_number FROM " + table + " WHERE query = ? ORDER BY 1 DESC LIMIT 1")) {
            createIfAbsent(table, COLUMNS);
            demandKey(table);
            if (typed != null) {
                createIfAbsent(typed.table, TypedRows.OWN_COLUMNS);
                typed.resume();
                demandKey(typed.table);
            }
            newest.setString(1, query);
            try (ResultSet found = newest.executeQuery()) {
                last = found.next() ? OptionalLong.of(found.getLong(1)) : OptionalLong.empty();
                return last;
            }
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    private void demandKey(String name) throws SQLException, IOException {
        if (!holds(HAS_KEY, name))
            throw new IOException("PostgreSQL: " + name + " has no primary key, as while it is being restored");
    }

    private boolean exists(String name) throws SQLException {
        return holds("to_regclass(?) IS NOT NULL", name);
    }

    private boolean holds(String ofTable, String name) throws SQLException {
        try (PreparedStatement find = connection.prepareStatement("SELECT 1 WHERE " + ofTable)) {
            find.setString(1, name);
            try (ResultSet found = find.executeQuery()) {
                return found.next();
            }
        }
    }

    /** Even CREATE TABLE IF NOT EXISTS needs the right to create. */
    private void createIfAbsent(String name, String columns) throws SQLException {
        if (exists(name)) return;
        try (Statement create = connection.createStatement()) {
            create.execute("CREATE TABLE " + name + " (" + columns + ")");
        } catch (SQLException e) {
            // Another sink may have made it meanwhile.
            if (!exists(name)) throw e;
        }
    }

    /** Only while the table is as it was last seen, since a restore may change it and leave the connection open. */
    @Override
    public void write(WindowReader.Window window) throws IOException {
        List<Rare> rare = RARE_COLUMNS.stream()
                .filter(column -> window.event().has(column.name()))
                .toList();
        for (Rare column : rare) addIfAbsent(column);
        TypedRows apart = window.rows().isEmpty() ? null : typed;
        try {
            if (apart != null) apart.fit(window);
        } catch (SQLException e) {
            throw failure(e);
        }
        try (PreparedStatement insert = connection.prepareStatement("WITH written AS (INSERT INTO " + table
                + " (query, window_number, window_start, missing_sources, left_out_sites, more_rows, rows"
                + rare.stream().map(column -> ", " + column.name()).collect(Collectors.joining()) + ")"
                + " SELECT ?, ?, to_timestamp(?), ?, ?::json, ?, ?::json"
                + rare.stream().map(column -> ", ?::" + column.type()).collect(Collectors.joining())
                + " WHERE " + HAS_KEY + " AND " + (last.isEmpty() ? "NOT " : "") + "EXISTS (SELECT FROM " + table
                + " WHERE query = ? AND window_number BETWEEN ? AND ?) ON CONFLICT DO NOTHING RETURNING window_start)"
                + (apart == null ? "" : ", typed AS (" + apart.insert(window, "written") + ")")
                + " SELECT FROM written")) {
            insert.setString(1, query);
            insert.setLong(2, window.window());
            insert.setLong(3, window.window());
            insert.setInt(4, window.event().path("missing_sources").asInt());
            insert.setString(5, Objects.toString(window.event().get("left_out_sites"), null));
            insert.setLong(6, window.event().path("more_rows").asLong());
            int next = 8;
            for (Rare column : rare)
                insert.setString(next++, window.event().path(column.name()).toString());
            insert.setString(next++, table);
            insert.setString(next++, query);
            insert.setLong(next++, last.orElse(Long.MIN_VALUE));
            insert.setLong(next++, last.orElse(Long.MAX_VALUE));
            insert.setString(ROWS_PARAMETER, "null");
            boolean written = apart == null
                    ? withRows(insert, window.rows())
                    : inTime(insert, next, TypedRows.values(window).toString());
            if (written) last = OptionalLong.of(window.window());
            // Otherwise another sink may have been first.
            else if (resume().orElse(Long.MIN_VALUE) < window.window())
                throw new IOException("PostgreSQL: the table has lost its newest windows");
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    private boolean withRows(PreparedStatement insert, JsonNode rows) throws SQLException, IOException {
        try {
            return inTime(insert, ROWS_PARAMETER, rows.toString());
        } catch (SQLException e) {
            if (!NOT_IN_ENCODING.equals(e.getSQLState())) throw e;
            return inTime(insert, ROWS_PARAMETER, ASCII.writeValueAsString(rows));
        }
    }

    /** The socket's timeout covers only reading. An interrupt closes a virtual thread's socket, even under TLS. */
    private boolean inTime(PreparedStatement insert, int parameter, String rows) throws SQLException, IOException {
        insert.setString(parameter, rows);
        long millis = connection.getNetworkTimeout() * (1L + rows.length() / CHARS_FOR_EACH_TIMEOUT);
        try (var thread = Executors.newVirtualThreadPerTaskExecutor()) {
            return thread.invokeAny(
                    List.<Callable<Boolean>>of(() -> insert.executeQuery().next()),
                    millis > 0 ? millis : Long.MAX_VALUE,
                    TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof SQLException cause) throw cause;
            throw new IllegalStateException(e);
        } catch (TimeoutException e) {
            throw new IOException("PostgreSQL: a window was not written within " + millis / 1000 + " s", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    private void addIfAbsent(Rare rare) throws IOException {
        String name = rare.name();
        try (Statement statement = connection.createStatement();
                ResultSet none = statement.executeQuery("SELECT * FROM " + table + " LIMIT 0")) {
            for (int column = none.getMetaData().getColumnCount(); column > 0; column--)
                if (none.getMetaData().getColumnName(column).equals(name)) return;
            statement.execute("ALTER TABLE " + table + " ADD COLUMN IF NOT EXISTS " + name + " " + rare.type()
                    + rare.constraint());
        } catch (SQLException e) {
            throw failure(new SQLException("adding the column " + name + ": " + e.getMessage(), e.getSQLState(), e));
        }
    }

    @Override
    public void close() {
        try {
            connection.close();
        } catch (SQLException e) {
            LoggerFactory.getLogger(PostgresTable.class).debug("Closing failed", e);
        }
    }

    private static IOException failure(SQLException cause) {
        String message = "PostgreSQL: " + cause.getMessage();
        String state = Objects.requireNonNullElse(cause.getSQLState(), "08");
        // 08004 is a refused login.
        boolean passing = PASSING_TROUBLES.contains(state.substring(0, 2)) || state.equals(NO_SUCH_TABLE);
        if (state.equals("08004") || !passing) throw new MalformedException(message);
        return new IOException(message, cause);
    }
}
