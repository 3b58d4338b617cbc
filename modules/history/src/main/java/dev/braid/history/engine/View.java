package dev.braid.history.engine;

import static dev.braid.history.engine.Database.name;

import dev.braid.history.dialect.Dialect;
import dev.braid.history.dialect.SqlType;
import dev.braid.history.job.Job;
import dev.braid.history.job.ValueType;
import dev.braid.history.store.RawColumns;
import dev.braid.history.store.SpoolWriter;
import dev.braid.history.store.StoredColumn;
import java.io.IOException;
import java.sql.PreparedStatement;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * A relation as a question sees it, with the columns of all its versions. No value is ever converted: an earlier column
 * whose name now has another type gets its own type after that name.
 */
final class View {
    private static final String NOTES = """
        NULL::INTEGER AS window_row, NULL::INTEGER AS window_missing_sources, NULL::BOOLEAN AS window_partial,
        NULL::BIGINT AS window_more_rows, NULL::VARCHAR AS window_left_out_sites""";

    private final Database database;
    private final Job.Relation relation;
    private final Map<String, String> types = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    View(Database database, Job.Relation relation) {
        this.database = database;
        this.relation = relation;
    }

    /** Gives its columns. */
    List<Dialect.Column> create(AddedColumns added) throws SQLException, IOException {
        return create(added, Scans::spool);
    }

    List<Dialect.Column> create(AddedColumns added, Scans.Spools spools) throws SQLException, IOException {
        var nulls = new ArrayList<String>();
        if (relation.kind() == Job.Kind.RESULTS) nulls.add("NULL::TIMESTAMPTZ AS " + Scans.TIME);
        for (StoredColumn column : relation.columns())
            nulls.add("NULL::" + column.type() + " AS "
                    + name(shownName(Scans.nameIn(relation.kind(), column.name()), column.type())));
        if (relation.kind() == Job.Kind.RESULTS) nulls.add(NOTES);
        var parts = new ArrayList<>(List.of("SELECT " + String.join(", ", nulls) + " WHERE false"));
        int shape = SpoolWriter.shapeOf(relation.columns());
        String notes = String.join(", ", Scans.NOTES);
        String shown = switch (relation.kind()) {
            case RESULTS -> "*";
            case TABLE -> "* EXCLUDE (" + Scans.TIME + ", " + notes + ")" + namesGivenBack(Scans::storedName);
            case RAW_ROWS ->
                "* EXCLUDE (" + RawColumns.ARRIVAL + ")" + namesGivenBack(RawColumns::fileNameOfShown) + ", "
                        + RawColumns.ARRIVAL + " IS NOT NULL AS " + RawColumns.LATE;
        };
        List<Scans.Scan> scans = Scans.of(relation.kind(), relation.files(), relation.span(), spools);
        for (Scans.Scan scan : scans) {
            String rows = "SELECT " + shown + " FROM ("
                    + (relation.kind() == Job.Kind.RAW_ROWS ? added.fillIn(scan) : scan.sql()) + ")";
            // A stream only ever gains columns.
            parts.add(scan.shape() == shape || relation.kind() == Job.Kind.RAW_ROWS ? rows : renamed(rows));
        }

        String named = name(relation.name()) + " AS SELECT * FROM (" + Scans.union(parts) + ")";
        // In a view, the optimiser could try the question's expressions on others' rows, and an error would show them.
        if (relation.owner() instanceof Job.Owner(String column, String tenant))
            database.execute("CREATE TABLE " + named + " WHERE " + name(Scans.nameIn(relation.kind(), column)) + " = "
                    + Database.text(tenant));
        else database.define(Syntax.folded(name(relation.name())), "CREATE OR REPLACE VIEW " + named);
        // Describing one row of nulls is far quicker, and all parts have just its columns.
        boolean isUniform =
                relation.kind() != Job.Kind.RAW_ROWS && scans.stream().allMatch(scan -> scan.shape() == shape);
        return columns(isUniform ? parts.getFirst() : "FROM public." + name(relation.name()));
    }

    /** A column that lost its name to one of the files' own would let a subquery take that name for the outer query's. */
    private String namesGivenBack(UnaryOperator<String> inFiles) {
        var names = new StringJoiner(", ", " RENAME (", ")").setEmptyValue("");
        for (StoredColumn column : relation.columns())
            if (!inFiles.apply(column.name()).equals(column.name()))
                names.add(name(inFiles.apply(column.name())) + " AS " + name(column.name()));
        return names.toString();
    }

    private List<Dialect.Column> columns(String rows) throws SQLException {
        var addresses = new TreeMap<String, ValueType>(String.CASE_INSENSITIVE_ORDER);
        relation.addresses().forEach((column, type) -> addresses.put(Scans.nameIn(relation.kind(), column), type));
        var columns = new ArrayList<Dialect.Column>();
        try (PreparedStatement statement = database.prepare(rows)) {
            ResultSetMetaData held = statement.getMetaData();
            for (int i = 1; i <= held.getColumnCount(); i++) {
                String column = held.getColumnName(i);
                String type = held.getColumnTypeName(i);
                ValueType kind = type.equals("VARCHAR") && addresses.get(column) instanceof ValueType address
                        ? address
                        : ValueType.ofDuckDb(type);
                boolean isNote = relation.kind() == Job.Kind.RESULTS && Scans.NOTES.contains(column);
                // A row's place would tell of other tenants' rows.
                if (isNote && relation.owner() != null && column.equals("window_row")) continue;
                columns.add(new Dialect.Column(
                        column,
                        kind == ValueType.NUMERIC ? SqlType.fixed(held.getScale(i)) : SqlType.of(kind),
                        isNote));
            }
        }
        columns.sort(Comparator.comparing(Dialect.Column::isHidden));
        return columns;
    }

    private String renamed(String rows) throws SQLException {
        var items = new ArrayList<String>();
        try (PreparedStatement statement = database.prepare(rows)) {
            ResultSetMetaData columns = statement.getMetaData();
            for (int i = 1; i <= columns.getColumnCount(); i++)
                items.add(name(columns.getColumnName(i)) + " AS "
                        + name(shownName(columns.getColumnName(i), columns.getColumnTypeName(i))));
        }
        return "SELECT " + String.join(", ", items) + " FROM (" + rows + ")";
    }

    private String shownName(String column, String type) {
        String suffix = "_" + type.toLowerCase(Locale.ROOT).replaceAll("\\W+", "_");
        String shown = column;
        while (!types.computeIfAbsent(shown, _ -> type).equals(type)) shown += suffix;
        return shown;
    }
}
