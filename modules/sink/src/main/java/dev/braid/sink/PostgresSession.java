package dev.braid.sink;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.jdbcurlresolver.PgPassParser;
import org.slf4j.LoggerFactory;

/** A connection on which each statement is a transaction, ends in time, and leaves nothing behind at the server or a pooler. */
final class PostgresSession implements AutoCloseable {
    /** With the usual minute, a link of 300 kbit/s is enough for any window. */
    private static final int CHARS_FOR_EACH_TIMEOUT = 2 << 20;

    /** A server that waits for a lock doesn't notice that its client has left, so it must give up first. */
    private static final String LIMIT_LOCK_WAITS = "SELECT set_config('lock_timeout', '%d', true)"
            + " WHERE current_setting('lock_timeout')::interval NOT BETWEEN '1 ms' AND '%<d ms'; ";

    /** A write may wait for two tables in turn, and then for another sink's row. */
    private static final int MOST_LOCK_WAITS = 3;

    private final Connection connection;

    PostgresSession(String url, @Nullable String password) throws SQLException {
        var properties = new Properties();
        properties.setProperty("socketTimeout", "60");
        // Behind a pooler, each statement may get another session, so none may keep a named statement.
        properties.setProperty("prepareThreshold", "0");
        if (password != null) properties.setProperty("password", password);
        else passwordOnFile(url).ifPresent(found -> properties.setProperty("password", found));
        connection = DriverManager.getConnection(url, properties);
    }

    /** The driver looks a list of hosts up as one name. */
    static Optional<String> passwordOnFile(String url) {
        Properties parts = Driver.parseURL(url, null);
        if (parts == null) return Optional.empty();
        String[] hosts = parts.getProperty("PGHOST").split(",", -1);
        String[] ports = parts.getProperty("PGPORT").split(",", -1);
        return IntStream.range(0, Math.min(hosts.length, ports.length))
                .mapToObj(i -> PgPassParser.getPassword(
                        hosts[i], ports[i], parts.getProperty("PGDBNAME"), parts.getProperty("user")))
                .filter(Objects::nonNull)
                .findFirst();
    }

    boolean holds(String condition, String... parameters) throws SQLException, IOException {
        return !run("SELECT WHERE " + condition, List.of(parameters)).isEmpty();
    }

    OptionalLong number(String sql, List<?> parameters) throws SQLException, IOException {
        return run(sql, parameters).stream()
                .mapToLong(row -> Long.parseLong(row.getFirst()))
                .findFirst();
    }

    /** Returns the rows, as text. */
    List<List<String>> run(String sql, List<? extends @Nullable Object> parameters) throws SQLException, IOException {
        long chars = 0;
        for (Object parameter : parameters) if (parameter instanceof String text) chars += text.length();
        int timeoutMillis = connection.getNetworkTimeout();
        long millis = timeoutMillis * (1 + chars / CHARS_FOR_EACH_TIMEOUT);
        String limited = LIMIT_LOCK_WAITS.formatted(timeoutMillis / (MOST_LOCK_WAITS + 1)) + sql;
        // The socket's timeout covers only reading. An interrupt closes a virtual thread's socket, even under TLS.
        try (var thread = Executors.newVirtualThreadPerTaskExecutor()) {
            return thread.invokeAny(
                    List.<Callable<List<List<String>>>>of(() -> secondResult(limited, parameters)),
                    millis > 0 ? millis : Long.MAX_VALUE,
                    TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof SQLException cause) throw cause;
            throw new IllegalStateException(e);
        } catch (TimeoutException e) {
            throw new IOException("PostgreSQL: no answer within " + millis / 1000 + " s", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    private List<List<String>> secondResult(String sql, List<? extends @Nullable Object> parameters)
            throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int i = 0; i < parameters.size(); i++) statement.setObject(i + 1, parameters.get(i));
            statement.execute();
            var rows = new ArrayList<List<String>>();
            if (!statement.getMoreResults()) return rows;
            ResultSet found = statement.getResultSet();
            while (found.next()) {
                var row = new ArrayList<String>();
                for (int i = 1; i <= found.getMetaData().getColumnCount(); i++) row.add(found.getString(i));
                rows.add(row);
            }
            return rows;
        }
    }

    /** The type of each of a table's columns, by its name. */
    Map<String, String> columnsOf(String table) throws SQLException, IOException {
        String list = "SELECT attname, format_type(atttypid, atttypmod)"
                + " FROM pg_attribute WHERE attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped";
        return run(list, List.of(table)).stream().collect(Collectors.toMap(List::getFirst, List::getLast));
    }

    void addColumn(String table, String name, String type) throws SQLException, IOException {
        try {
            run("ALTER TABLE " + table + " ADD COLUMN IF NOT EXISTS " + name + " " + type, List.of());
        } catch (SQLException e) {
            throw new SQLException("adding the column " + name + ": " + e.getMessage(), e.getSQLState(), e);
        }
    }

    @Override
    public void close() {
        try {
            connection.close();
        } catch (SQLException e) {
            LoggerFactory.getLogger(PostgresSession.class).debug("Closing failed", e);
        }
    }
}
