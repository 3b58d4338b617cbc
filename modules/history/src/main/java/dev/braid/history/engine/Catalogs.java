package dev.braid.history.engine;

import static dev.braid.history.engine.Database.name;
import static dev.braid.history.engine.Database.text;
import static java.util.stream.Collectors.joining;

import dev.braid.history.dialect.Dialect;
import dev.braid.history.job.Job;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.ValueType;
import dev.braid.history.store.StoredColumn;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables that list the relations and their columns, and the functions that go with them. See the scripts. */
final class Catalogs {
    /** Those of DuckDB's own {@code information_schema} that show no path and no setting. */
    private static final Set<String> STANDARD =
            Set.of("tables", "columns", "schemata", "table_constraints", "key_column_usage");

    private static final Map<String, String> TABLES = Macros.read("postgres.sql", "VIEW|TABLE");
    private static final Map<String, String> FUNCTIONS = Macros.read("postgres.sql", "MACRO");

    /** What the engine knows of the session, and answers by itself. */
    private static final Set<String> OF_THE_SESSION = Set.of(
            "current_schema",
            "current_schemas",
            "current_catalog",
            "current_database",
            "current_user",
            "session_user",
            "current_role",
            "user");

    private Catalogs() {}

    static boolean has(String schema, String name) {
        return switch (schema) {
            case "information_schema" -> STANDARD.contains(name);
            case "" -> TABLES.containsKey(name);
            default -> false;
        };
    }

    /**
     * The parsed text, if it asks about the catalog or the session, and reads no relation. Drivers ask so in much of PostgreSQL's SQL,
     * and no other server has these rows to compare with, so the engine gets such a text as it is.
     */
    static @Nullable Syntax questionIn(Database parser, String sql) throws SQLException, IOException {
        if (!Dialect.mayAskAboutCatalog(sql)) return null;
        Syntax syntax;
        try {
            syntax = new Syntax(parser, sql);
        } catch (Unanswered _) {
            return null;
        }
        boolean asks = !syntax.catalogNames().isEmpty()
                || syntax.functions().stream()
                        .anyMatch(name -> FUNCTIONS.containsKey(name) || OF_THE_SESSION.contains(name))
                || (syntax.tree.findParents("column_names").stream()
                                .anyMatch(name -> OF_THE_SESSION.contains(
                                        Syntax.folded(name.at("/column_names/0").asText())))
                        && syntax.tree
                                .at("/statements/0/node/from_table/type")
                                .asText()
                                .equals("EMPTY"));
        if (Reading.allIn(syntax).isEmpty()) return asks ? syntax : null;
        if (syntax.catalogNames().isEmpty()) return null;
        throw new Unanswered(
                Unanswered.Cause.UNSUPPORTED, "ask about the catalog and about rows in separate questions");
    }

    /** Creates those that a question names. */
    static void create(Database database, Syntax question, List<Job.Relation> relations)
            throws SQLException, IOException {
        database.execute("ATTACH ':memory:' AS braid; CREATE SCHEMA braid.public; USE braid.public; DETACH memory");
        for (Job.Relation relation : relations) {
            if (relation.kind() == Job.Kind.TABLE) database.execute(declarationOf(relation));
            else new View(database, relation).create(new AddedColumns(database, List.of()));
        }
        List<String> statements = Stream.concat(
                        question.catalogNames().stream().map(TABLES::get),
                        question.functions().stream().map(FUNCTIONS::get))
                .filter(Objects::nonNull)
                .toList();
        if (statements.stream().anyMatch(statement -> statement.contains("braid_"))) list(database, relations);
        for (String statement : statements) database.execute(statement);
    }

    private static String declarationOf(Job.Relation table) {
        Job.Constraints constraints = table.constraints();
        String columns = table.columns().stream()
                .map(column -> name(column.name()) + " " + column.type()
                        + (constraints.notNull().contains(column.name()) ? " NOT NULL" : ""))
                .collect(joining(", "));
        String key = constraints.key().stream().map(Database::name).collect(joining(", "));
        return "CREATE TABLE " + name(table.name()) + " (" + columns + ", PRIMARY KEY (" + key + "))";
    }

    private static void list(Database database, List<Job.Relation> relations) throws SQLException {
        var rows = new ArrayList<String>();
        for (Job.Relation relation : relations) {
            // The same in every question, since clients look a name up and then ask by its number.
            String table = Integer.toUnsignedLong(relation.name().hashCode()) + ", " + text(relation.name());
            int place = 1;
            if (relation.kind() == Job.Kind.RESULTS)
                rows.add(row(table, Scans.TIME, place++, ValueType.TIMESTAMPTZ, false, 0));
            for (StoredColumn column : relation.columns())
                rows.add(row(
                        table,
                        Scans.nameIn(relation.kind(), column.name()),
                        place++,
                        relation.addresses().getOrDefault(column.name(), ValueType.ofDuckDb(column.type())),
                        relation.constraints().notNull().contains(column.name()),
                        relation.constraints().key().indexOf(column.name()) + 1));
        }
        database.execute(
                "CREATE TEMP TABLE braid_columns (table_oid BIGINT, table_name TEXT, column_name TEXT, place SMALLINT, type_oid BIGINT,"
                        + " not_null BOOLEAN, key_place SMALLINT)");
        if (!rows.isEmpty()) database.execute("INSERT INTO braid_columns VALUES " + String.join(", ", rows));
        database.execute(Stream.of(ValueType.values())
                .filter(type -> type != ValueType.TEXTS)
                .map(type -> "(" + type.oid + ", " + text(type.name().toLowerCase(Locale.ROOT)) + ", "
                        + text(type.sqlName) + ")")
                .collect(joining(
                        ", ", "CREATE TEMP TABLE braid_types AS FROM (VALUES ", ") t(oid, typname, sql_name)")));
    }

    private static String row(String table, String column, int place, ValueType type, boolean notNull, int keyPlace) {
        return "(" + table + ", " + text(column) + ", " + place + ", " + type.oid + ", " + notNull + ", " + keyPlace
                + ")";
    }
}
