package dev.braid.history.engine;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.history.job.Job;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import dev.braid.history.store.Span;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Refuses a question that could read a window which the node lacks. Wherever it reads such a relation, the conditions
 * that are on that relation's time alone are tried on each second of each gap.
 */
record GapCheck(Database database, List<Job.Relation> relations) {
    private static final Set<String> UNREPEATABLE = Set.of("random", "uuid", "uuidv4", "uuidv7", "gen_random_uuid");

    void check(JsonNode node) throws SQLException, IOException {
        switch (node.path("type").asText()) {
            case "BASE_TABLE" -> checkTable(node, List.of());
            case "SELECT_NODE" -> {
                checkSource(node.path("from_table"), conjuncts(node.path("where_clause")));
                for (var field : node.properties()) if (!field.getKey().equals("from_table")) check(field.getValue());
            }
            default -> {
                for (JsonNode child : node) check(child);
            }
        }
    }

    /** @param conditions a row of the source that fails one has no effect on the answer */
    private void checkSource(JsonNode source, List<JsonNode> conditions) throws SQLException, IOException {
        switch (source.path("type").asText()) {
            case "BASE_TABLE" -> checkTable(source, conditions);
            case "JOIN" -> {
                String join = source.path("ref_type").asText() + " "
                        + source.path("join_type").asText();
                boolean inner = join.equals("REGULAR INNER") || join.equals("CROSS INNER");
                checkSource(source.path("left"), inner || join.equals("REGULAR LEFT") ? conditions : List.of());
                checkSource(source.path("right"), inner ? conditions : List.of());
                check(source.path("condition"));
            }
            default -> check(source);
        }
    }

    private void checkTable(JsonNode table, List<JsonNode> conditions) throws SQLException, IOException {
        String name = table.path("table_name").asText();
        String alias = table.path("alias").asText().isEmpty()
                ? name
                : table.path("alias").asText();
        boolean renamesColumns = !table.path("column_name_alias").isEmpty();
        List<JsonNode> onTime = conditions.stream()
                .filter(condition -> !renamesColumns && isOnTimeAlone(condition, alias))
                .toList();
        for (Job.Relation relation : relations)
            if (relation.name().equalsIgnoreCase(name))
                for (Span gap : relation.gaps()) if (reaches(gap, alias, onTime)) throw lack(relation, gap);
    }

    private boolean reaches(Span gap, String alias, List<JsonNode> conditions) throws SQLException, IOException {
        if (conditions.isEmpty()) return true;
        JsonNode probe = Syntax.parse(
                database,
                "SELECT 1 FROM (SELECT to_timestamp(range) AS " + Scans.TIME + " FROM range(" + gap.from() + ", "
                        + gap.to() + ")) AS " + Database.name(alias) + " WHERE true AND true LIMIT 1");
        ((ObjectNode) probe.at("/statements/0/node/where_clause"))
                .withArray("children")
                .addAll(conditions);
        String sql = database.value("SELECT json_deserialize_sql(" + Database.text(probe.toString()) + ")");
        return sql == null || database.value(sql) != null;
    }

    private static List<JsonNode> conjuncts(JsonNode condition) {
        if (!condition.isObject()) return List.of();
        if (!condition.path("type").asText().equals("CONJUNCTION_AND")) return List.of(condition);
        var all = new ArrayList<JsonNode>();
        for (JsonNode child : condition.path("children")) all.addAll(conjuncts(child));
        return all;
    }

    private static boolean isOnTimeAlone(JsonNode node, String alias) {
        return switch (node.path("class").asText()) {
            case "SUBQUERY", "STAR", "POSITIONAL_REFERENCE" -> false;
            case "COLUMN_REF" -> {
                List<String> path = node.path("column_names")
                        .valueStream()
                        .map(JsonNode::asText)
                        .toList();
                String column = String.join(".", path);
                yield column.equalsIgnoreCase(Scans.TIME)
                        || column.equalsIgnoreCase(alias + "." + Scans.TIME)
                        || column.equalsIgnoreCase("current_timestamp")
                        || column.equalsIgnoreCase("current_date");
            }
            default ->
                !UNREPEATABLE.contains(node.path("function_name").asText())
                        && node.valueStream().allMatch(child -> isOnTimeAlone(child, alias));
        };
    }

    private static Unanswered lack(Job.Relation relation, Span gap) {
        Instant first = Instant.ofEpochSecond(gap.from());
        if (gap.from() >= relation.span().to())
            return new Unanswered(
                    Cause.LACKS_A_SPAN,
                    "this node has no results of " + relation.name() + " from " + first
                            + " on; `braid why-stale` says why. To do without, add: window_time < '" + first + "'");
        Instant last = Instant.ofEpochSecond(gap.to() - 1);
        return new Unanswered(
                Cause.LACKS_A_SPAN,
                "this node lacks the results of " + relation.name() + " from " + first + " to " + last
                        + ". It fetches them if another node has them. To do without, add: window_time NOT BETWEEN '"
                        + first + "' AND '" + last + "'");
    }
}
