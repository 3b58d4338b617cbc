package dev.braid.lab.check;

import dev.braid.lab.data.MadeRows;
import dev.braid.lab.plan.CheckedQuery;
import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.LabFiles;
import dev.braid.lab.plan.Plan;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/** The right answers, from DuckDB. It goes through the windows in order, holding the raw rows of one. */
final class Oracle implements AutoCloseable {
    private static final int BASELINE_WINDOWS = 30;
    private static final int CHANGE_WINDOWS = 60;
    private static final int INCIDENT_WINDOWS = 10;
    private static final double ROWS_PER_LOADER = 200_000;

    private final Input input;
    private final List<String> sometimesLeftOut;
    private final DuckDBConnection database;
    private final String remember = LabFiles.resource("oracle/remember.sql");
    private final int loaders;
    private final boolean hasSecondLevel;
    private long window;

    Oracle(Plan plan, Clock clock, Input input, List<String> sometimesLeftOut, Path spillDirectory)
            throws SQLException {
        this.input = input;
        this.sometimesLeftOut = sometimesLeftOut;
        window = clock.firstWindow() - 1;
        hasSecondLevel = plan.scenario().queries().lanternet().contains(CheckedQuery.SECOND_LEVEL);
        int processors = Runtime.getRuntime().availableProcessors();
        loaders = Math.clamp((long) (plan.scenario().probes().rowsPerSecond() / ROWS_PER_LOADER), 1, processors);
        var settings = new Properties();
        settings.setProperty("threads", Integer.toString(loaders));
        settings.setProperty("preserve_insertion_order", "false");
        settings.setProperty("temp_directory", spillDirectory.toString());
        database = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:", settings);
        execute(LabFiles.resource("oracle/tables.sql"));
        try (DuckDBAppender sources = database.createAppender("sources")) {
            for (Input.Played one : input.played()) {
                Plan.Site site = one.source().site();
                sources.beginRow()
                        .append(one.source().index())
                        .append(site.name())
                        .append(site.region())
                        .append(cohortOf(site.name()))
                        .endRow();
            }
        }
    }

    /** Moves forward to a window, skipping what is too old to matter to it. */
    void advanceTo(long target) throws SQLException {
        long first = hasSecondLevel ? target - INCIDENT_WINDOWS + 1 : target;
        for (window = Math.max(window + 1, first - CHANGE_WINDOWS); ; window++) {
            loadChanges();
            if (window >= first - BASELINE_WINDOWS) {
                execute("TRUNCATE measurements");
                IntStream.range(0, loaders).parallel().forEach(this::loadMeasurements);
                execute(forWindow(remember));
            }
            if (hasSecondLevel && window >= first)
                execute(forWindow("INSERT INTO past_anomalies SELECT :window, region, net, score FROM ("
                        + CheckedQuery.named(CheckedQuery.MAIN).oracleSql()
                        + ") JOIN (SELECT DISTINCT net FROM kept) ON prefix = prefix_text(net)"));
            if (window >= target) return;
        }
    }

    /** The present window's rows, with each value as JSON, as if the left-out sites had never sent anything. */
    List<SortedMap<String, String>> answer(CheckedQuery query, List<String> leftOutSites) throws SQLException {
        execute("TRUNCATE left_out");
        for (String site : leftOutSites) execute("INSERT INTO left_out VALUES (" + cohortOf(site) + ")");
        var rows = new ArrayList<SortedMap<String, String>>();
        try (Statement statement = database.createStatement();
                ResultSet result = statement.executeQuery(forWindow(query.oracleSql()))) {
            while (result.next()) {
                var cells = new TreeMap<String, String>();
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    Object value = result.getObject(column);
                    cells.put(
                            result.getMetaData().getColumnLabel(column),
                            value instanceof String text ? '"' + text + '"' : String.valueOf(value));
                }
                rows.add(cells);
            }
        }
        return rows;
    }

    private void loadChanges() throws SQLException {
        var made = new MadeRows();
        try (DuckDBAppender table = database.createAppender("route_changes")) {
            for (Input.Played one : input.played())
                if (one.source().feed())
                    input.visit(
                            one,
                            window,
                            made,
                            (source, rows, row) -> table.beginRow()
                                    .append(window)
                                    .append(cohortOf(source.site().name()))
                                    .append(rows.addresses[row])
                                    .append(rows.details[row])
                                    .endRow());
        }
    }

    private void loadMeasurements(int loader) {
        var made = new MadeRows();
        try (DuckDBConnection own = database.duplicate();
                DuckDBAppender table = own.createAppender("measurements")) {
            for (int i = loader; i < input.played().size(); i += loaders) {
                Input.Played one = input.played().get(i);
                if (one.source().feed()) continue;
                input.visit(one, window, made, (source, rows, row) -> {
                    table.beginRow().append(source.index()).append(rows.addresses[row]);
                    if (rows.values[row] == MadeRows.NULL) table.appendNull();
                    else table.append(rows.values[row]);
                    table.endRow();
                });
            }
        } catch (SQLException e) {
            throw new IllegalStateException("the oracle could not load window " + window, e);
        }
    }

    private int cohortOf(String site) {
        return 1 + sometimesLeftOut.indexOf(site);
    }

    private String forWindow(String sql) {
        return sql.replace(":window", Long.toString(window));
    }

    private void execute(String sql) throws SQLException {
        try (Statement statement = database.createStatement()) {
            statement.execute(sql);
        }
    }

    @Override
    public void close() throws SQLException {
        database.close();
    }
}
