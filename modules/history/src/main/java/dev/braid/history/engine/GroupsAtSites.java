package dev.braid.history.engine;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A part that sends groups, with the states of their aggregates, which the SELECT is changed to combine. What a DISTINCT
 * aggregate reads becomes a further key at the sites.
 */
final class GroupsAtSites {
    /** Those whose states are known to combine, in any order. */
    private static final Pattern COMBINED = Pattern.compile(
            "count|count_star|sum|avg|min|max|bool_(and|or)|bit_(and|or|xor)|stddev_(pop|samp)|var_(pop|samp)|arg_(min|max)|any_value|list|quantile_cont|approx_(quantile|count_distinct)");

    private static final List<String> AFTER_GROUPING = List.of("select_list", "having", "qualify", "modifiers");

    private final Clauses clauses;

    /** By their expressions, as {@link #plain} gives them. */
    private final Map<JsonNode, String> keyNames = new LinkedHashMap<>();

    private final Map<JsonNode, String> stateNames = new LinkedHashMap<>();
    private boolean fits = true;

    GroupsAtSites(Clauses clauses) {
        this.clauses = clauses;
    }

    @Nullable
    String part() throws SQLException {
        ObjectNode select = clauses.select();
        if (!clauses.isDecidedAtSites()) return null;
        for (String field : AFTER_GROUPING) if (Clauses.hasClass(select.path(field), "SUBQUERY")) return null;
        for (JsonNode key : keys()) if (Clauses.hasClass(key, "COLUMN_REF") || !clauses.isOfOneRow(key)) addKey(key);
        if (keyNames.isEmpty() && !hasAggregates()) return null;
        Map<JsonNode, String> ownKeys = Map.copyOf(keyNames);
        select.set("group_expressions", overGroups(select.path("group_expressions"), ownKeys));
        for (String field : AFTER_GROUPING) select.set(field, overGroups(select.path(field), ownKeys));
        select.putNull("where_clause");
        if (!fits) return null;
        var items = new StringJoiner(", ", "SELECT ", "");
        for (var key : keyNames.entrySet())
            items.add(clauses.sqlOf(key.getKey()) + " AS " + Database.name(key.getValue()));
        for (var state : stateNames.entrySet())
            items.add(clauses.sqlOf(state.getKey()) + " AS " + Database.name(state.getValue()));
        String places = IntStream.rangeClosed(1, keyNames.size())
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(", "));
        return items + clauses.source() + " GROUP BY " + (places.isEmpty() ? "()" : places) + " HAVING count(*) > 0";
    }

    private boolean hasAggregates() {
        return AFTER_GROUPING.stream()
                .anyMatch(field -> Clauses.has(clauses.select().path(field), clauses::isAggregate));
    }

    private List<JsonNode> keys() {
        JsonNode select = clauses.select();
        JsonNode distinct = clauses.modifier("DISTINCT_MODIFIER");
        boolean isOnlyDistinct = distinct.isObject()
                && distinct.path("distinct_on_targets").isEmpty()
                && select.path("group_sets").isEmpty()
                && !hasAggregates()
                && !Clauses.hasClass(select, "WINDOW");
        return select.path(isOnlyDistinct ? "select_list" : "group_expressions")
                .valueStream()
                .toList();
    }

    /** A column keeps its name, so that it shadows and is shadowed as before. */
    private JsonNode addKey(JsonNode key) {
        fits &= clauses.isOfOneRow(key);
        String name = Objects.requireNonNullElse(clauses.columnOf(key), "#key" + keyNames.size());
        return column(keyNames.computeIfAbsent(plain(key), _ -> name));
    }

    /** A copy that reads the part's keys and states. */
    private JsonNode overGroups(JsonNode node, Map<JsonNode, String> keys) {
        if (clauses.columnOf(node) != null) {
            fits &= keys.containsKey(plain(node));
            return node;
        }
        if (clauses.isAggregate(node))
            return combined((ObjectNode) node).put("alias", node.path("alias").asText());
        if (node.has("class") && keys.get(plain(node)) instanceof String name)
            return column(name).put("alias", node.path("alias").asText());
        return withChildren(node, child -> overGroups(child, keys));
    }

    private ObjectNode combined(ObjectNode call) {
        String function = Syntax.functionOf(call);
        fits &= call.valueStream().allMatch(clauses::isOfOneRow);
        if (call.path("distinct").asBoolean()) {
            ObjectNode copy = call.deepCopy();
            if (copy.path("filter").isObject()) copy.set("filter", addKey(copy.path("filter")));
            for (JsonNode list : List.of(copy.path("arguments"), copy.at("/order_bys/orders")))
                for (JsonNode each : list)
                    if (Clauses.hasClass(each, "COLUMN_REF"))
                        ((ObjectNode) each).set("expression", addKey(each.path("expression")));
            return copy;
        }
        // An order would be lost.
        fits &= COMBINED.matcher(function).matches()
                && call.at("/order_bys/orders").isEmpty();
        String name = "#state" + stateNames.size();
        JsonNode state =
                column(stateNames.computeIfAbsent(((ObjectNode) plain(call)).put("export_state", true), _ -> name));
        return call("finalize", call("combine_aggr", state));
    }

    /** A copy without what may differ between two spellings of one expression. */
    private JsonNode plain(JsonNode node) {
        if (clauses.columnOf(node) instanceof String name) return column(name);
        JsonNode copy = withChildren(node, this::plain);
        return copy instanceof ObjectNode object
                ? object.remove(List.of("alias", "query_location", "query_location_length"))
                : copy;
    }

    private static JsonNode withChildren(JsonNode node, UnaryOperator<JsonNode> change) {
        if (node.isArray())
            return Syntax.JSON
                    .createArrayNode()
                    .addAll(node.valueStream().map(change).toList());
        if (!node.isObject()) return node;
        ObjectNode copy = Syntax.JSON.createObjectNode();
        for (var field : node.properties()) copy.set(field.getKey(), change.apply(field.getValue()));
        return copy;
    }

    private static ObjectNode column(String name) {
        ObjectNode column =
                Syntax.JSON.createObjectNode().put("class", "COLUMN_REF").put("type", "COLUMN_REF");
        column.putArray("column_names").add(name);
        return column;
    }

    private static ObjectNode call(String function, JsonNode argument) {
        ObjectNode call = Syntax.JSON
                .createObjectNode()
                .put("class", "FUNCTION")
                .put("type", "FUNCTION")
                .put("function_name", function);
        call.putObject("qualified_name").putArray("path").add(function);
        call.putObject("order_bys").put("type", "ORDER_MODIFIER").putArray("orders");
        call.putArray("arguments").addObject().put("name", "").set("expression", argument);
        return call;
    }
}
