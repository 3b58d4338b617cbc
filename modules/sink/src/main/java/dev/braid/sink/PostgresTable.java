package dev.braid.sink;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import dev.braid.client.ExactJson;
import dev.braid.client.WindowReader;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A table with a row for each window. Its primary key keeps a window from being written twice. */
final class PostgresTable implements Destination {
    /** The rows are {@code json}, since {@code jsonb} refuses some text that a row may hold. */
    private static final String COLUMNS = """
            query text NOT NULL, window_number bigint NOT NULL, window_start timestamptz NOT NULL,
            missing_sources integer NOT NULL, left_out_sites json, more_rows bigint NOT NULL, rows json NOT NULL,
            partial boolean NOT NULL DEFAULT false, PRIMARY KEY (query, window_number)""";

    /** A restore makes the table, then fills it, and adds the key last. Until then, the table doesn't show its newest window. */
    private static final String HAS_KEY =
            "EXISTS (SELECT FROM pg_index WHERE indrelid = to_regclass(?) AND indisunique AND indisvalid)";

    private static final String IS_BEING_WRITTEN = """
            EXISTS (SELECT FROM pg_locks l JOIN pg_database d ON d.oid = l.database
                    WHERE datname = current_database() AND relation = to_regclass(?) AND mode = 'RowExclusiveLock')""";

    private static final String HAS_TYPED_ROWS = "json_typeof(rows) = 'null'";

    /** For one statement, since a query may have had no rows for years. */
    private static final long SEARCHED_WINDOWS = 86_400;

    private static final String KEY_TAKEN = "23505";
    private static final String NOT_IN_ENCODING = "22P05";
    private static final ObjectMapper JSON = ExactJson.mapper().build();
    private static final ObjectWriter ASCII = JSON.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII);

    private final PostgresSession session;
    private final PostgresFailures failures;
    private final String table;
    private final String query;
    private final @Nullable TypedRows typed;
    private boolean mayReadTyped;
    private long earliest = Long.MIN_VALUE;
    private OptionalLong last = OptionalLong.empty();
    private OptionalLong lastTyped = OptionalLong.empty();
    private OptionalLong firstBare = OptionalLong.empty();

    PostgresTable(String url, @Nullable String password, String table, String query) throws IOException {
        this(url, password, table, query, false, new PostgresFailures());
    }

    /** If {@code typed}, the rows go to the query's own table, in the statement that writes their window here. */
    PostgresTable(
            String url, @Nullable String password, String table, String query, boolean typed, PostgresFailures failures)
            throws IOException {
        if (!url.startsWith("jdbc:postgresql:"))
            throw new MalformedException(
                    "--database takes an address such as jdbc:postgresql://host/database?user=braid");
        if (!table.matches("([a-z_][a-z0-9_]*\\.)?[a-z_][a-z0-9_]*"))
            throw new MalformedException("--table takes a name in lower case, such as windows or braid.windows");
        this.table = "\"" + table.replace(".", "\".\"") + "\"";
        this.query = query;
        this.failures = failures;
        try {
            session = new PostgresSession(url, password);
        } catch (SQLException e) {
            throw failures.of(e);
        }
        String schema = this.table.substring(0, this.table.indexOf('.') + 1);
        this.typed = typed ? new TypedRows(session, schema, query) : null;
    }

    @Override
    public boolean needsColumns() {
        return typed != null;
    }

    @Override
    public OptionalLong resume() throws IOException {
        try {
            prepare(table, COLUMNS);
            demandKey(table);
            demandNoFilling(table);
            last = session.number(
                    "SELECT window_number FROM " + table + " WHERE query = ? ORDER BY 1 DESC LIMIT 1", List.of(query));
            firstBare = OptionalLong.empty();
            if (last.isEmpty() && failures.hasDelivered()) throw emptied(table);
            if (typed == null) return last;
            prepare(typed.table, TypedRows.OWN_COLUMNS);
            typed.resume();
            demandKey(typed.table);
            mayReadTyped = session.holds("has_table_privilege(?, 'SELECT')", typed.table);
            if (mayReadTyped) demandNoFilling(typed.table);
            lastTyped = mayReadTyped ? typed.newestWindow() : OptionalLong.empty();
            if (mayReadTyped && last.isPresent()) firstBare = findFirstBare(last.getAsLong());
            boolean mayRefill = earliest != Long.MIN_VALUE && !failures.hasDelivered();
            if (firstBare.isPresent() && lastTyped.isEmpty() && !mayRefill) throw emptied(typed.table);
            return firstBare.isPresent() ? OptionalLong.of(firstBare.getAsLong() - 1) : last;
        } catch (SQLException e) {
            throw failures.of(e);
        }
    }

    /** The first window whose rows the query's table has lost. */
    private OptionalLong findFirstBare(long newest) throws SQLException, IOException {
        String search = "SELECT window_number FROM " + table
                + " WHERE query = ? AND window_number BETWEEN ? AND ? AND %s ORDER BY 1 LIMIT 1";
        long wanted = Math.max(earliest, lastTyped.orElse(Long.MIN_VALUE) + 1);
        long from = session.number(search.formatted("true"), List.of(query, wanted, newest))
                .orElse(Long.MAX_VALUE);
        for (; from <= newest; from += SEARCHED_WINDOWS) {
            OptionalLong bare =
                    session.number(search.formatted(HAS_TYPED_ROWS), List.of(query, from, from + SEARCHED_WINDOWS - 1));
            if (bare.isPresent()) return bare;
        }
        return OptionalLong.empty();
    }

    @Override
    public void skipBefore(long window) {
        earliest = window;
    }

    /** Only the user knows whether a restore will come, which would fail on rows that were delivered again. */
    private IOException emptied(String name) {
        return new IOException("PostgreSQL: " + name + " has lost all its rows of " + query
                + "; restore them, or start the sink again with --from and the first window that it should deliver");
    }

    /** A restore fails on a table that has been made and filled meanwhile. */
    private void prepare(String name, String columns) throws SQLException, IOException {
        if (!failures.hasDelivered()) createIfAbsent(name, columns);
        else if (!exists(name))
            throw new IOException(
                    "PostgreSQL: " + name + " is gone; restore it, or restart the sink to begin a new one");
    }

    private void demandKey(String name) throws SQLException, IOException {
        if (!session.holds(HAS_KEY, name))
            throw new IOException("PostgreSQL: " + name + " has no primary key, as while it is being restored");
    }

    /** A restore's rows show only once its COPY has ended. */
    private void demandNoFilling(String name) throws SQLException, IOException {
        if (session.holds("NOT EXISTS (SELECT FROM " + name + ") AND " + IS_BEING_WRITTEN, name))
            throw new IOException("PostgreSQL: " + name + " is empty, and another session is filling it");
    }

    private boolean exists(String name) throws SQLException, IOException {
        return session.holds("to_regclass(?) IS NOT NULL", name);
    }

    /** Even CREATE TABLE IF NOT EXISTS needs the right to create. */
    private void createIfAbsent(String name, String columns) throws SQLException, IOException {
        if (exists(name)) return;
        try {
            session.run("CREATE TABLE " + name + " (" + columns + ")", List.of());
        } catch (SQLException e) {
            // Another sink may have made it meanwhile.
            if (!exists(name)) throw e;
        }
    }

    @Override
    public void write(WindowReader.Window window) throws IOException {
        try {
            // An earlier release's table lacks this column. It is added only when needed, since that takes the owner's
            // rights.
            if (window.event().has("partial") && !session.columnsOf(table).containsKey("partial"))
                session.addColumn(table, "partial", "boolean NOT NULL DEFAULT false");
            if (typed != null) typed.fit(window);
            boolean hasTypedRows = typed != null && !window.rows().isEmpty();
            if (isRecorded(window) && !hasTypedRows) return;
            if ((typed != null && hasTypedRows) ? insertTyped(window, typed) : insertAsJson(window)) {
                if (!isRecorded(window)) last = OptionalLong.of(window.window());
                if (hasTypedRows && mayReadTyped) lastTyped = OptionalLong.of(window.window());
            }
            // Otherwise another sink may have been first.
            else if (resume().orElse(Long.MIN_VALUE) < window.window())
                throw new IOException("PostgreSQL: the table has lost its newest windows");
            else if (hasOtherRows(window)) throw ofAnotherSink(table, window);
            failures.delivered();
        } catch (SQLException e) {
            throw failures.of(e);
        }
    }

    /** Whether what another sink has written for a window shows that it gets other rows, as another tenant's does. */
    private boolean hasOtherRows(WindowReader.Window window) throws SQLException, IOException {
        List<List<String>> found = session.run(
                "SELECT rows FROM " + table + " WHERE query = ? AND window_number = ?",
                List.of(query, window.window()));
        if (found.isEmpty()) return false;
        JsonNode rows = JSON.readTree(found.getFirst().getFirst());
        if (!rows.isNull()) return !rows.toString().equals(window.rows().toString());
        return window.rows().isEmpty() || (typed != null && mayReadTyped && typed.hasOtherRows(window));
    }

    private static MalformedException ofAnotherSink(String name, WindowReader.Window window) {
        return new MalformedException(name + " has other rows for window " + window.window()
                + ", as from another sink; give each sink a --table in a schema of its own");
    }

    /** If so, only its typed rows are missing. */
    private boolean isRecorded(WindowReader.Window window) {
        return window.window() >= firstBare.orElse(Long.MAX_VALUE) && window.window() <= last.orElse(Long.MIN_VALUE);
    }

    private boolean insertAsJson(WindowReader.Window window) throws SQLException, IOException {
        try {
            return insert(window, window.rows().toString(), null);
        } catch (SQLException e) {
            if (!NOT_IN_ENCODING.equals(e.getSQLState())) throw e;
            return insert(window, ASCII.writeValueAsString(window.rows()), null);
        }
    }

    /** The query's table has these very rows already if only this one has lost its newest windows. */
    private boolean insertTyped(WindowReader.Window window, TypedRows apart) throws SQLException, IOException {
        String rows = TypedRows.values(window).toString();
        for (String statement : List.of(apart.insert(window, "written"), apart.insertMissing(window, "written")))
            try {
                return isRecorded(window) ? refill(window, rows, statement) : insert(window, rows, statement);
            } catch (SQLException e) {
                if (!KEY_TAKEN.equals(e.getSQLState())) throw e;
            }
        throw ofAnotherSink(apart.table, window);
    }

    /** The condition of each write, since a restore may change the tables and leave the connection open. It adds its parameters. */
    private String asLastSeen(List<@Nullable Object> values) {
        values.addAll(List.of(table, query, last.orElse(Long.MIN_VALUE), last.orElse(Long.MAX_VALUE)));
        String windows = HAS_KEY + " AND " + (last.isEmpty() ? "NOT " : "") + "EXISTS (SELECT FROM " + table
                + " WHERE query = ? AND window_number BETWEEN ? AND ?)";
        if (typed == null) return windows;
        values.add(typed.table);
        return windows + " AND " + HAS_KEY
                + (lastTyped.isPresent() ? " AND " + typed.reaches(lastTyped.getAsLong()) : "");
    }

    private boolean refill(WindowReader.Window window, String rows, String apart) throws SQLException, IOException {
        var values = new ArrayList<@Nullable Object>(List.of(query, window.window()));
        String sql = "WITH written AS (SELECT window_start FROM " + table
                + " WHERE query = ? AND window_number = ? AND " + HAS_TYPED_ROWS + " AND " + asLastSeen(values)
                + "), typed AS (" + apart + ") SELECT FROM written";
        values.add(rows);
        return !session.run(sql, values).isEmpty();
    }

    /** @param apart a statement that takes the rows in this table's place */
    private boolean insert(WindowReader.Window window, String rows, @Nullable String apart)
            throws SQLException, IOException {
        JsonNode event = window.event();
        boolean partial = event.has("partial");
        var values = new ArrayList<@Nullable Object>(List.of(query, window.window(), window.window()));
        values.add(event.path("missing_sources").asInt());
        values.add(event.path("more_rows").asLong());
        values.add(Objects.toString(event.get("left_out_sites"), null));
        values.add(apart == null ? rows : "null");
        String sql = "WITH written AS (INSERT INTO " + table
                + " (query, window_number, window_start, missing_sources, more_rows, left_out_sites, rows"
                + (partial ? ", partial" : "") + ")"
                + " SELECT ?, ?, to_timestamp(?), ?, ?, ?::json, ?::json"
                + (partial ? ", true" : "")
                + " WHERE " + asLastSeen(values) + " ON CONFLICT DO NOTHING RETURNING window_start)"
                + (apart == null ? "" : ", typed AS (" + apart + ")")
                + " SELECT FROM written";
        if (apart != null) values.add(rows);
        return !session.run(sql, values).isEmpty();
    }

    @Override
    public void close() {
        session.close();
    }
}
