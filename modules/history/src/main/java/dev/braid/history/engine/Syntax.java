package dev.braid.history.engine;

import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A question as DuckDB parses it. It may be one SELECT that reads plain names. The database that runs it is confined as
 * well, so a mistake here shows no more than the files of the queries that it names.
 */
final class Syntax {
    static final ObjectMapper JSON = new ObjectMapper();

    private static final Set<String> QUERY_NODES =
            Set.of("SELECT_NODE", "SET_OPERATION_NODE", "RECURSIVE_CTE_NODE", "CTE_NODE");
    private static final Set<String> TABLE_FUNCTIONS = Set.of("range", "generate_series", "unnest");

    /** Those that read settings or DuckDB's catalog, or take SQL as text. */
    private static final Pattern FORBIDDEN_FUNCTIONS = Pattern.compile(
            "current_setting|getenv|getvariable|write_log|stats|get_block_size|json_(de)?serialize_.*|pg_get_viewdef");

    private static final Pattern CAPITALS = Pattern.compile("[A-Z]+");

    final JsonNode tree;

    private final Set<JsonNode> relations = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<String> catalogNames = new HashSet<>();
    private final Set<String> functions = new HashSet<>();

    Syntax(Database parser, String sql) throws SQLException, IOException {
        tree = parse(parser, sql);
        if (tree.path("error").asBoolean() && tree.path("error_type").asText().equals("parser"))
            throw new Unanswered(Cause.BAD_SQL, tree.path("error_message").asText());
        if (tree.path("statements").size() != 1) throw new Unanswered(Cause.BAD_SQL, "give exactly one SELECT");
        check(tree.path("statements"), Set.of());
    }

    static JsonNode parse(Database parser, String sql) throws SQLException, IOException {
        if (sql.indexOf('\0') >= 0) throw new Unanswered(Cause.BAD_SQL, "the statement has a zero byte");
        try {
            return JSON.readTree(parser.value("SELECT json_serialize_sql(" + Database.text(sql) + ")"));
        } catch (StreamConstraintsException _) {
            throw new Unanswered(Cause.TOO_COSTLY, "the statement is nested too deeply");
        }
    }

    /** Whether a node of the tree names a relation, and not a WITH clause or the catalog. */
    boolean isRelation(JsonNode table) {
        return relations.contains(table);
    }

    /** The text of a parsed query. */
    static String sqlOfQuery(Database database, JsonNode query) throws SQLException {
        ObjectNode tree = JSON.createObjectNode().put("error", false);
        tree.putArray("statements").addObject().set("node", query);
        return Objects.requireNonNull(
                database.value("SELECT json_deserialize_sql(" + Database.text(tree.toString()) + ")"));
    }

    /** The text of a parsed expression, in parentheses. */
    static String sqlOf(Database database, JsonNode expression) throws SQLException {
        ObjectNode query =
                JSON.createObjectNode().put("type", "SELECT_NODE").put("aggregate_handling", "STANDARD_HANDLING");
        query.putObject("cte_map").putArray("map");
        query.putArray("select_list").add(((ObjectNode) expression).deepCopy().put("alias", ""));
        query.putObject("from_table").put("type", "EMPTY");
        return "(" + sqlOfQuery(database, query).substring("SELECT ".length()) + ")";
    }

    /** PostgreSQL names a column that is a bare call after its function. Null for any other. */
    @Nullable
    String nameOfCall(int column, int columns) {
        JsonNode items = tree.at("/statements/0/node/select_list");
        JsonNode item = items.path(column);
        boolean bareCall = item.path("type").asText().equals("FUNCTION")
                && !item.path("is_operator").asBoolean()
                && item.path("alias").asText().isEmpty();
        return items.size() == columns && bareCall ? functionOf(item).replace("count_star", "count") : null;
    }

    Set<String> catalogNames() {
        return catalogNames;
    }

    Set<String> functions() {
        return functions;
    }

    /** @param local the names that WITH clauses have given */
    private void check(JsonNode node, Set<String> local) {
        String type = node.path("type").asText();
        if (type.endsWith("_NODE") && !QUERY_NODES.contains(type)) throw forbidden("only SELECT is allowed");
        switch (type) {
            case "BASE_TABLE" -> checkName(node, local);
            case "TABLE_FUNCTION" -> {
                String function = functionOf(node.path("function"));
                if (!TABLE_FUNCTIONS.contains(function))
                    throw forbidden(
                            function + " is not allowed in FROM; only " + new TreeSet<>(TABLE_FUNCTIONS) + " are");
            }
            case "SHOW_REF" -> {
                if (!node.path("query").isObject())
                    throw forbidden("SHOW is not allowed; read information_schema.tables");
            }
            default -> {
                if (FORBIDDEN_FUNCTIONS.matcher(functionOf(node)).matches())
                    throw forbidden("the function " + functionOf(node) + " is not allowed");
                functions.add(functionOf(node));
            }
        }
        if (!node.has("cte_map")) {
            for (JsonNode child : node) check(child, local);
            return;
        }
        var known = new HashSet<>(local);
        for (JsonNode clause : node.path("cte_map").path("map")) {
            check(clause, known);
            known.add(lowerCase(clause.path("key")));
        }
        for (var field : node.properties()) {
            // Only the second half of a recursive clause may read the clause itself.
            var inScope = new HashSet<>(known);
            if (type.equals("RECURSIVE_CTE_NODE") && field.getKey().equals("right"))
                inScope.add(lowerCase(node.path("cte_name")));
            if (!field.getKey().equals("cte_map")) check(field.getValue(), inScope);
        }
    }

    private void checkName(JsonNode table, Set<String> local) {
        JsonNode path = table.path("qualified_name").path("path");
        String name = lowerCase(table.path("table_name"));
        String schema = path.size() > 1 ? lowerCase(path.get(path.size() - 2)) : "";
        if (schema.isEmpty() && local.contains(name)) return;
        if (Catalogs.has(schema, name)) catalogNames.add(name);
        else if (schema.isEmpty() || schema.equals("public")) relations.add(table);
        else throw new Unanswered(Cause.UNKNOWN_NAME, "there is no " + schema + "." + name);
    }

    /** A name as DuckDB compares it, which ignores the case of only the letters A to Z. */
    static String folded(String name) {
        return CAPITALS.matcher(name).replaceAll(capitals -> capitals.group().toLowerCase(Locale.ROOT));
    }

    static String functionOf(JsonNode node) {
        return lowerCase(node.path("function_name"));
    }

    private static String lowerCase(JsonNode text) {
        return text.asText().toLowerCase(Locale.ROOT);
    }

    private static Unanswered forbidden(String reason) {
        return new Unanswered(Cause.BAD_SQL, reason);
    }
}
