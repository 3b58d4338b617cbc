package dev.braid.history.engine;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One place where a question names a relation.
 *
 * @param select the SELECT in whose FROM it stands, if it does so directly or through joins
 * @param conditions a row that fails one has no effect on the answer
 */
record Reading(ObjectNode table, @Nullable ObjectNode select, List<JsonNode> conditions) {
    private static final Set<String> ROW_WISE = Set.of(
            "", "BETWEEN", "CASE", "CAST", "COMPARISON", "CONJUNCTION", "CONSTANT", "FUNCTION", "OPERATOR", "TYPE");

    static List<Reading> allIn(Syntax syntax) {
        var all = new ArrayList<Reading>();
        find(syntax.tree, all);
        all.removeIf(reading -> !syntax.isRelation(reading.table));
        return all;
    }

    String name() {
        return table.path("table_name").asText();
    }

    String alias() {
        return table.path("alias").asText().isEmpty()
                ? name()
                : table.path("alias").asText();
    }

    /** Those of its conditions that need nothing but some of its columns, which are in lower case. */
    List<JsonNode> conditionsOn(Set<String> columns) {
        return conditions.stream()
                .filter(condition -> dependsOnlyOn(condition, columns))
                .toList();
    }

    /** Whether an expression has the same value wherever a row with the same values in these columns is. */
    boolean dependsOnlyOn(JsonNode node, Set<String> columns) {
        if (columnOf(node) instanceof String column) return columns.contains(column);
        return isRowWise(node) && node.valueStream().allMatch(child -> dependsOnlyOn(child, columns));
    }

    static boolean isRowWise(JsonNode node) {
        return ROW_WISE.contains(node.path("class").asText());
    }

    /** The name in lower case, if the node is one that may be a column of this relation. */
    @Nullable
    String columnOf(JsonNode node) {
        if (!node.path("class").asText().equals("COLUMN_REF")) return null;
        JsonNode path = node.path("column_names");
        boolean mayBeOwn =
                path.size() == 1 || (path.size() == 2 && path.get(0).asText().equalsIgnoreCase(alias()));
        return mayBeOwn ? Syntax.folded(path.get(path.size() - 1).asText()) : null;
    }

    /** A FROM and a WHERE that try some of its conditions on other rows. */
    String filter(Database database, String rows, List<JsonNode> some) throws SQLException {
        var sql = new StringBuilder(" FROM " + rows + " AS " + Database.name(alias()) + " WHERE true");
        for (JsonNode condition : some) sql.append(" AND ").append(Syntax.sqlOf(database, condition));
        return sql.toString();
    }

    private static void find(JsonNode node, List<Reading> all) {
        switch (node.path("type").asText()) {
            case "BASE_TABLE" -> all.add(new Reading((ObjectNode) node, null, List.of()));
            case "SELECT_NODE" -> {
                findInSource(node.path("from_table"), (ObjectNode) node, conjuncts(node.path("where_clause")), all);
                for (var field : node.properties())
                    if (!field.getKey().equals("from_table")) find(field.getValue(), all);
            }
            default -> {
                for (JsonNode child : node) find(child, all);
            }
        }
    }

    private static void findInSource(JsonNode source, ObjectNode select, List<JsonNode> conditions, List<Reading> all) {
        switch (source.path("type").asText()) {
            case "BASE_TABLE" -> all.add(new Reading((ObjectNode) source, select, conditions));
            case "JOIN" -> {
                String join = source.path("ref_type").asText() + " "
                        + source.path("join_type").asText();
                boolean inner = join.equals("REGULAR INNER") || join.equals("CROSS INNER");
                findInSource(
                        source.path("left"),
                        select,
                        inner || join.equals("REGULAR LEFT") ? conditions : List.of(),
                        all);
                findInSource(source.path("right"), select, inner ? conditions : List.of(), all);
                for (var field : source.properties())
                    if (!Set.of("left", "right").contains(field.getKey())) find(field.getValue(), all);
            }
            default -> find(source, all);
        }
    }

    static List<JsonNode> conjuncts(JsonNode condition) {
        if (!condition.isObject()) return List.of();
        if (!condition.path("type").asText().equals("CONJUNCTION_AND")) return List.of(condition);
        var all = new ArrayList<JsonNode>();
        for (JsonNode child : condition.path("children")) all.addAll(conjuncts(child));
        return all;
    }
}
