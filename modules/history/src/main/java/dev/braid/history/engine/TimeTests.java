package dev.braid.history.engine;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every test that a translated question makes of results' times, through any subquery, join or WITH clause. Each may be where its span ends.
 * The translation gives every source an alias of its own, and names it before every column.
 */
final class TimeTests {
    private static final Set<String> FILTERS = Set.of("where_clause", "having", "qualify", "condition");

    /** These choose or order a call's rows, and lend it no value. */
    private static final Set<String> ASIDES =
            Set.of("filter", "filter_expr", "order_bys", "orders", "arg_orders", "partitions");

    private static final int MOST_STEPS = 10_000;

    private enum Origin {
        TIME,
        /** A sum or difference, which can move a time that exists into those that are overdue. */
        SHIFT,
        OTHER
    }

    private static final Pattern PATTERN_TEST = Pattern.compile(".*(~~|like).*|starts_with");
    private static final Set<String> EXTREMES =
            Set.of("min", "max", "arg_min", "arg_max", "arg_min_null", "arg_max_null");

    /** Over a bare {@code window_time}. Rows must pass these. */
    final List<JsonNode> filters = new ArrayList<>();

    /** Both outcomes of each other test, in the same form. */
    final List<JsonNode> outcomes = new ArrayList<>();

    /** Whether results' times are compared with each other, so that a bound on some can hold for others. */
    boolean linksTimes;

    /** Whether a time is compared with something that only the answer would show. */
    boolean hasUnknownBound;

    private final Set<String> results;
    private final Map<String, JsonNode> sources = new HashMap<>();
    private int steps;

    /** @param results the aliases under which the question reads results that have none of the overdue windows */
    TimeTests(Syntax syntax, Set<String> results) {
        this.results = results;
        noteSources(syntax.tree);
        visit(syntax.tree, false);
    }

    private void noteSources(JsonNode node) {
        if (node.has("sample") && node.has("alias"))
            sources.put(node.path("alias").asText(), node);
        for (JsonNode clause : node.at("/cte_map/map"))
            sources.put(clause.path("key").asText(), clause.path("value"));
        node.forEach(this::noteSources);
    }

    private void visit(JsonNode node, boolean isInFilter) {
        if (node.has("setop_type") && !node.path("setop_type").asText().equals("UNION"))
            hasUnknownBound |= isOfTime(itemsOf(node));
        if (node.path("type").asText().equals("TABLE_FUNCTION")) hasUnknownBound |= isOfTime(Stream.of(node));
        if (isLink(node)) linksTimes = true;
        else if (isOfTime(operandsOf(node)) && (isInFilter || !onlyDescribesAGroup(node))) {
            if (overBareTime(node) instanceof JsonNode test) outcomes.addAll(List.of(test, negated(test)));
            else hasUnknownBound = true;
        }
        if (node.isArray()) node.forEach(item -> visit(item, isInFilter));
        for (var field : node.properties())
            if (!FILTERS.contains(field.getKey())) visit(field.getValue(), isInFilter);
            else
                for (JsonNode conjunct : Reading.conjuncts(field.getValue()))
                    if (overBareTime(conjunct) instanceof JsonNode test && test.findValue("column_names") != null)
                        filters.add(test);
                    else visit(conjunct, true);
    }

    /** Such as the age of its newest time. That chooses no rows. */
    private static boolean onlyDescribesAGroup(JsonNode test) {
        return test.findValue("subquery_type") == null
                && test.findValue("partitions") == null
                && test.findValuesAsText("function_name").stream().anyMatch(EXTREMES::contains);
    }

    private boolean isOfTime(Stream<JsonNode> expressions) {
        return originsOf(expressions).contains(Origin.TIME);
    }

    /** Whether it compares only times that exist. A shifted one may be where a span begins, and not where it ends. */
    private boolean isLink(JsonNode node) {
        String type = node.path("type").asText();
        int start = type.startsWith("COMPARE_GREATERTHAN") ? 1 : type.startsWith("COMPARE_LESSTHAN") ? 0 : -1;
        List<JsonNode> operands = operandsOf(node).toList();
        for (int place = 0; place < operands.size(); place++) {
            Set<Origin> origins = originsOf(Stream.of(operands.get(place)));
            if (place == start) origins.remove(Origin.SHIFT);
            if (!origins.equals(Set.of(Origin.TIME))) return false;
        }
        return !operands.isEmpty();
    }

    private static boolean isComparison(JsonNode node) {
        return node.path("type").asText().startsWith("COMPARE_")
                || PATTERN_TEST.matcher(Syntax.functionOf(node)).matches();
    }

    /** None unless it is a comparison. */
    private static Stream<JsonNode> operandsOf(JsonNode node) {
        if (node.path("class").asText().equals("SUBQUERY"))
            return node.path("child").isObject()
                    ? Stream.concat(Stream.of(node.path("child")), itemsOf(node))
                    : Stream.empty();
        if (!isComparison(node)) return Stream.empty();
        if (node.has("arguments")) return node.path("arguments").valueStream();
        return Stream.concat(
                Stream.of("left", "right", "input", "lower", "upper")
                        .filter(node::has)
                        .map(node::path),
                node.path("children").valueStream());
    }

    /** What a query selects, or what those in a set operation, a subquery or a WITH clause do. */
    private static Stream<JsonNode> itemsOf(JsonNode node) {
        if (node.has("select_list")) return node.path("select_list").valueStream();
        return Stream.concat(
                        Stream.of("subquery", "query", "query_node", "node", "left", "right")
                                .map(node::path),
                        node.path("children").valueStream())
                .filter(JsonNode::isObject)
                .flatMap(TimeTests::itemsOf);
    }

    private boolean isResultsTime(JsonNode names) {
        return results.contains(names.path(0).asText())
                && names.path(1).asText().equals(Scans.TIME);
    }

    /** The expressions that give a column. A relation's own have none. */
    private List<JsonNode> definitionsOf(JsonNode names) {
        JsonNode source = sources.get(names.path(0).asText());
        if (source != null && source.has("table_name"))
            source = source.path("schema_name").asText().isEmpty()
                    ? sources.get(source.path("table_name").asText())
                    : null;
        if (source == null) return List.of();
        // The sides of a set operation name their columns alike only after the mark, where the place is.
        String name = names.path(1).asText(), place = name.substring(Math.max(0, name.lastIndexOf('#')));
        return itemsOf(source)
                .filter(item -> item.path("alias").asText().endsWith(place))
                .toList();
    }

    private Set<Origin> originsOf(Stream<JsonNode> expressions) {
        var origins = EnumSet.noneOf(Origin.class);
        var followed = new HashSet<JsonNode>();
        for (var due = new ArrayDeque<>(expressions.toList()); due.poll() instanceof JsonNode node; )
            if (node.get("column_names") instanceof JsonNode names) {
                if (!followed.add(names)) continue;
                List<JsonNode> definitions = definitionsOf(names);
                if (definitions.isEmpty()) origins.add(isResultsTime(names) ? Origin.TIME : Origin.OTHER);
                due.addAll(definitions);
            } else if (node.path("subquery_type").asText().equals("SCALAR"))
                itemsOf(node).forEach(due::add);
            else if (node.has("subquery_type")
                    || isComparison(node)
                    || Set.of("count", "make_timestamptz").contains(Syntax.functionOf(node))) origins.add(Origin.OTHER);
            else if (node.isArray()) node.forEach(due::add);
            else {
                if (Set.of("+", "-").contains(Syntax.functionOf(node))) origins.add(Origin.SHIFT);
                for (var field : node.properties()) if (!ASIDES.contains(field.getKey())) due.add(field.getValue());
            }
        return origins;
    }

    /** The expression with its columns' definitions in their places, or null if it needs more than one row's time. */
    private @Nullable JsonNode overBareTime(JsonNode node) {
        if (node.isValueNode()) return node;
        if (node.get("column_names") instanceof JsonNode names) {
            if (isResultsTime(names)) {
                ObjectNode bare = node.deepCopy();
                bare.put("alias", "").putArray("column_names").add(Scans.TIME);
                return bare;
            }
            List<JsonNode> definitions = definitionsOf(names);
            return definitions.size() == 1 && isOfTime(Stream.of(node)) && steps++ < MOST_STEPS
                    ? overBareTime(definitions.getFirst())
                    : null;
        }
        if (!Reading.isRowWise(node)
                || Syntax.functionOf(node).equals("count")
                || operandsOf(node).filter(each -> isOfTime(Stream.of(each))).count() > 1) return null;
        JsonNode copy = node.isArray() ? Syntax.JSON.createArrayNode() : Syntax.JSON.createObjectNode();
        for (JsonNode item : node.isArray() ? node : List.<JsonNode>of()) {
            if (!(overBareTime(item) instanceof JsonNode bare)) return null;
            ((ArrayNode) copy).add(bare);
        }
        for (var field : node.properties()) {
            if (!(overBareTime(field.getValue()) instanceof JsonNode bare)) return null;
            ((ObjectNode) copy).set(field.getKey(), bare);
        }
        return copy;
    }

    private static JsonNode negated(JsonNode test) {
        ObjectNode not = Syntax.JSON.createObjectNode().put("class", "OPERATOR").put("type", "OPERATOR_NOT");
        not.putArray("children").add(test);
        return not;
    }
}
