package dev.braid.history.engine;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.history.job.Job;
import dev.braid.history.job.Split;
import dev.braid.history.job.Unanswered;
import dev.braid.history.store.RawColumns;
import dev.braid.history.store.Span;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Replaces each place where a question reads a stream by a part that runs at the sites. It takes the first way that leaves the
 * answer with the same types: groups, or else rows.
 */
record Divider(Database database, Translated question, Job.Divide job) {
    private static final int MOST_PARTS = 8;
    private static final Set<String> PLACE_COLUMNS = Set.of("site", "region");

    private interface Way {
        /** The part's text, if the way applies. It may change the SELECT around the reading to suit. */
        @Nullable
        String part() throws SQLException;
    }

    Split split() throws SQLException {
        database.confineTo(job.directory());
        List<String> types = typesOf(question.translation().sql());
        var parts = new ArrayList<Split.Part>();
        for (Reading reading : Reading.allIn(question.syntax()))
            for (Job.Relation stream : job.relations()) {
                if (stream.kind() != Job.Kind.RAW_ROWS || !stream.name().equalsIgnoreCase(reading.name())) continue;
                if (parts.size() == MOST_PARTS)
                    throw new Unanswered(
                            Unanswered.Cause.TOO_COSTLY,
                            "a question may read streams in " + MOST_PARTS + " places at most");
                List<String> sites = sitesOf(reading, stream.name());
                Span bounds = QuestionSpans.of(database, reading, RawColumns.TIME);
                var clauses = new Clauses(database, reading, stream);
                boolean namesItsColumns = !question.translation().starred().contains(reading.alias());
                String sql = replace(clauses, parts.size(), types);
                parts.add(new Split.Part(
                        stream.name(),
                        stream.columns(),
                        sql,
                        bounds.hasWindows() ? sites : List.of(),
                        !bounds.hasWindows() || namesItsSites(reading, stream.name()),
                        namesItsColumns,
                        bounds));
            }
        return new Split(rewritten(), parts);
    }

    private String replace(Clauses clauses, int part, List<String> types) throws SQLException {
        ObjectNode table = clauses.reading().table();
        ObjectNode select = clauses.select();
        ObjectNode original = Syntax.JSON.createObjectNode().setAll(select);
        table.put("alias", clauses.reading().alias());
        table.put("catalog_name", "").put("schema_name", Parts.SCHEMA).put("table_name", Parts.nameOf(part));
        table.putObject("qualified_name").putArray("path").add(Parts.SCHEMA).add(Parts.nameOf(part));
        String problem = "its types would change";
        for (Way way : List.<Way>of(new GroupsAtSites(clauses)::part, new RowsAtSites(clauses)::part)) {
            try {
                if (way.part() instanceof String sql) {
                    Parts.createView(database, part, sql, List.of());
                    if (typesOf(rewritten()).equals(types)) return sql;
                }
            } catch (SQLException e) {
                problem = e.getMessage();
            }
            select.setAll(original);
        }
        throw new Unanswered(Unanswered.Cause.UNSUPPORTED, "the question can't be divided among the sites: " + problem);
    }

    private List<String> sitesOf(Reading reading, String stream) throws SQLException {
        String places = job.places().stream()
                .filter(place -> place.stream().equals(stream))
                .map(place -> "(" + Database.text(place.site()) + ", " + Database.text(place.region()) + ")")
                .collect(Collectors.joining(", "));
        if (places.isEmpty()) return List.of();
        return database.values("SELECT site"
                + reading.filter(
                        database,
                        "(FROM (VALUES " + places + ") t(site, region))",
                        reading.conditionsOn(PLACE_COLUMNS)));
    }

    private boolean namesItsSites(Reading reading, String stream) {
        List<String> known = job.places().stream()
                .filter(place -> place.stream().equals(stream))
                .map(Job.Place::site)
                .toList();
        return reading.conditions().stream().anyMatch(condition -> confines(reading, condition, known));
    }

    private static boolean confines(Reading reading, JsonNode condition, List<String> sites) {
        List<JsonNode> children = condition.path("children").valueStream().toList();
        return switch (condition.path("type").asText()) {
            case "CONJUNCTION_OR" -> children.stream().allMatch(each -> confines(reading, each, sites));
            case "COMPARE_EQUAL" ->
                isSiteAmong(reading, List.of(condition.path("left"), condition.path("right")), sites);
            case "COMPARE_IN" -> isSiteAmong(reading, children, sites);
            default -> false;
        };
    }

    private static boolean isSiteAmong(Reading reading, List<JsonNode> operands, List<String> sites) {
        return "site".equals(reading.columnOf(operands.getFirst()))
                && operands.stream()
                        .skip(1)
                        .allMatch(value ->
                                sites.contains(value.at("/literal/text").asText()));
    }

    private String rewritten() throws SQLException {
        return Syntax.sqlOfQuery(database, question.syntax().tree.at("/statements/0/node"));
    }

    private List<String> typesOf(String sql) throws SQLException {
        try (PreparedStatement statement = database.prepare(sql)) {
            var types = new ArrayList<String>();
            for (int i = 1; i <= statement.getMetaData().getColumnCount(); i++)
                types.add(statement.getMetaData().getColumnTypeName(i));
            return types;
        }
    }
}
