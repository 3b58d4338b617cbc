package dev.braid.history.engine;

import static dev.braid.history.engine.Database.text;
import static java.util.stream.Collectors.joining;

import dev.braid.history.job.Job;
import dev.braid.history.job.ValueType;
import dev.braid.history.store.StoredColumn;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The tables that list the relations and their columns, and the functions that go with them. See the scripts. */
final class Catalogs {
    /** Those of DuckDB's own {@code information_schema} that show no path and no setting. */
    private static final Set<String> STANDARD = Set.of("tables", "columns", "schemata");

    private static final List<String> SCRIPTS = List.of("postgres.sql", "addresses.sql", "times.sql");

    /** Our own are quicker, but only with DuckDB's does a condition skip files. */
    private static final Set<String> OF_TIMES = Set.of("date_trunc", "epoch");

    private static final Map<String, String> TABLES = read("VIEW|TABLE");
    private static final Map<String, String> FUNCTIONS = read("MACRO");

    private Catalogs() {}

    static boolean has(String schema, String name) {
        return switch (schema) {
            case "information_schema" -> STANDARD.contains(name);
            case "" -> TABLES.containsKey(name);
            default -> false;
        };
    }

    /** Creates those that a question names. */
    static void create(Database database, Syntax question, List<Job.Relation> relations) throws SQLException {
        var functions = new HashSet<>(question.functions());
        functions.removeIf(function -> OF_TIMES.contains(function) && question.callsInACondition(function));
        List<String> statements = Stream.concat(
                        question.catalogNames().stream().map(TABLES::get), macrosFor(functions).stream())
                .filter(Objects::nonNull)
                .toList();
        if (statements.stream().anyMatch(statement -> statement.contains("braid_"))) list(database, relations);
        for (String statement : statements) database.execute(statement);
    }

    /** With those that they use, in the scripts' order. */
    private static List<String> macrosFor(Set<String> functions) {
        var needed = new ArrayList<String>();
        for (String name : List.copyOf(FUNCTIONS.keySet()).reversed())
            if (functions.contains(name) || needed.stream().anyMatch(later -> later.contains(name + "(")))
                needed.addFirst(FUNCTIONS.get(name));
        return needed;
    }

    private static void list(Database database, List<Job.Relation> relations) throws SQLException {
        var rows = new ArrayList<String>();
        for (Job.Relation relation : relations) {
            // The same in every question, since clients look a name up and then ask by its number.
            String table = Integer.toUnsignedLong(relation.name().hashCode()) + ", " + text(relation.name());
            int place = 1;
            if (relation.kind() == Job.Kind.RESULTS) rows.add(row(table, Scans.TIME, place++, ValueType.TIMESTAMPTZ));
            for (StoredColumn column : relation.columns())
                rows.add(row(
                        table,
                        Scans.nameIn(relation.kind(), column.name()),
                        place++,
                        ValueType.ofDuckDb(column.type())));
        }
        database.execute(
                "CREATE TEMP TABLE braid_columns (table_oid BIGINT, table_name TEXT, column_name TEXT, place INT, type_oid BIGINT)");
        if (!rows.isEmpty()) database.execute("INSERT INTO braid_columns VALUES " + String.join(", ", rows));
        database.execute(Stream.of(ValueType.values())
                .map(type -> "(" + type.oid + ", " + text(type.name().toLowerCase(Locale.ROOT)) + ", "
                        + text(type.sqlName) + ")")
                .collect(joining(
                        ", ", "CREATE TEMP TABLE braid_types AS FROM (VALUES ", ") t(oid, typname, sql_name)")));
    }

    private static String row(String table, String column, int place, ValueType type) {
        return "(" + table + ", " + text(column) + ", " + place + ", " + type.oid + ")";
    }

    private static Map<String, String> read(String kinds) {
        var statements = new LinkedHashMap<String, String>();
        for (String name : SCRIPTS)
            try (InputStream script = Objects.requireNonNull(Catalogs.class.getResourceAsStream(name))) {
                Matcher statement = Pattern.compile("CREATE TEMP (?:" + kinds + ") (\\w+)[^;]*")
                        .matcher(new String(script.readAllBytes(), StandardCharsets.UTF_8));
                while (statement.find()) statements.put(statement.group(1), statement.group());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        return statements;
    }
}
