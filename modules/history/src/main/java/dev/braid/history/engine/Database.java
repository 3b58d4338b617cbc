package dev.braid.history.engine;

import dev.braid.history.values.JavaFunction;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBPreparedStatement;
import org.duckdb.QueryProgress;
import org.jspecify.annotations.Nullable;

/** An empty DuckDB in memory, which reads SQL as PostgreSQL does wherever it has a setting for that. */
final class Database implements AutoCloseable {
    private final Connection connection;
    private final Map<String, String> definitions = new HashMap<>();
    private volatile @Nullable PreparedStatement watched;

    Database(long memoryBytes, int threads) throws SQLException {
        var settings = new Properties();
        settings.setProperty("memory_limit", memoryBytes + "B");
        settings.setProperty("threads", Integer.toString(threads));
        // By default 128 more threads read ahead. They would pass the cap, and cost a look-up a fifth of its time.
        settings.setProperty("async_threads", "0");
        settings.setProperty("temp_directory", "");
        settings.setProperty("autoinstall_known_extensions", "false");
        settings.setProperty("autoload_known_extensions", "false");
        // Results are not streamed, since the driver then loses the cause of a failure.
        connection = DriverManager.getConnection("jdbc:duckdb:", settings);
        execute("""
                SET TimeZone = 'UTC';
                SET integer_division = true;
                SET ieee_floating_point_ops = false;
                SET default_null_order = 'nulls_last_on_asc_first_on_desc';
                SET parquet_metadata_cache = true;
                SET enable_external_file_cache = false;
                SET read_ahead_depth = 0;
                SET enable_progress_bar = true;
                SET enable_progress_bar_print = false;
                SET progress_bar_time = 0;
                CREATE SCHEMA public;
                USE public""");
    }

    static String text(String value) {
        return "'" + value.replace("'", "''") + "'";
    }

    static String name(String identifier) {
        return '"' + identifier.replace("\"", "\"\"") + '"';
    }

    /** From now on it reaches no other file, no extension and no network, and no setting can change. */
    void confineTo(@Nullable String directory) throws SQLException {
        if (directory != null) execute("SET allowed_directories = [" + text(directory) + "]");
        execute("SET enable_external_access = false; SET lock_configuration = true");
    }

    /** It is not called for nulls. */
    void addFunction(String name, JavaFunction function) throws SQLException {
        if (definitions.put(name, "") != null) return;
        try (var builder = DuckDBFunctions.scalarFunction()) {
            for (int i = 0; i < function.arity(); i++) builder.withParameter(String.class);
            builder.withName(name)
                    .withReturnType(String.class)
                    .withVectorizedFunction(new JavaCalls(function))
                    .register(connection);
        }
    }

    /** Runs the statement whose {@link #progress} is the job's. */
    void executeWatched(PreparedStatement statement) throws SQLException {
        watched = statement;
        try {
            statement.execute();
        } finally {
            synchronized (this) {
                watched = null;
            }
        }
    }

    /** From 0 to 1. Any thread may call it. */
    synchronized double progress() {
        try {
            return watched instanceof DuckDBPreparedStatement statement
                            && statement.getQueryProgress() instanceof QueryProgress done
                    ? Math.clamp(done.getPercentage() / 100, 0, 1)
                    : 0;
        } catch (SQLException _) {
            return 0;
        }
    }

    void execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    /** Runs a statement that creates or replaces something, unless that stands as it says. A failure spoils the database. */
    void define(String name, String sql) throws SQLException {
        if (!sql.equals(definitions.put(name, sql))) execute(sql);
    }

    PreparedStatement prepare(String sql) throws SQLException {
        return connection.prepareStatement(sql);
    }

    /** A statement's first column. */
    List<String> values(String sql) throws SQLException {
        var values = new ArrayList<String>();
        try (PreparedStatement statement = prepare(sql);
                ResultSet rows = statement.executeQuery()) {
            while (rows.next()) values.add(rows.getString(1));
        }
        return values;
    }

    /** The first value of a statement's first row. */
    @Nullable
    String value(String sql) throws SQLException {
        try (PreparedStatement statement = prepare(sql);
                ResultSet rows = statement.executeQuery()) {
            return rows.next() ? rows.getString(1) : null;
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
