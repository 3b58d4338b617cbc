package dev.braid.history.engine;

import com.fasterxml.jackson.databind.JsonNode;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A part that sends the rows which pass the conditions. If only the first few count, each trio sends only its own first. */
record RowsAtSites(Clauses clauses) {
    /** Whether the SELECT can use no column without naming it. */
    boolean namesItsColumns() {
        JsonNode select = clauses.select();
        return !select.isEmpty()
                && !Clauses.hasClass(select, "STAR", "POSITIONAL_REFERENCE")
                && !select.findValuesAsText("ref_type").contains("NATURAL")
                && namePaths()
                        .noneMatch(path -> path.size() == 1
                                && path.get(0)
                                        .asText()
                                        .equalsIgnoreCase(clauses.reading().alias()));
    }

    private Stream<JsonNode> namePaths() {
        return Stream.of("column_names", "using_columns").flatMap(field -> clauses.select().findValues(field).stream());
    }

    /** Null unless the tree shows every column that the SELECT can use. */
    @Nullable
    String withNamedColumns() throws SQLException {
        if (!namesItsColumns() || Clauses.has(clauses.select(), Syntax::isDotCall)) return null;
        var named = new HashSet<String>();
        namePaths().flatMap(JsonNode::valueStream).forEach(name -> named.add(Syntax.folded(name.asText())));
        String columns = clauses.columns().stream()
                .filter(named::contains)
                .map(Database::name)
                .collect(Collectors.joining(", "));
        return "SELECT " + (columns.isEmpty() ? "site" : columns) + clauses.source() + firstRows();
    }

    String withAllColumns() throws SQLException {
        return "SELECT " + clauses.columns().stream().map(Database::name).collect(Collectors.joining(", "))
                + clauses.source() + firstRows();
    }

    /** An ORDER BY and a LIMIT, or nothing. */
    private String firstRows() throws SQLException {
        JsonNode limit = clauses.modifier("LIMIT_MODIFIER");
        Long count =
                limit.path("limit_type").asText().equals("ROW_COUNT") ? Clauses.numberOf(limit.path("limit")) : null;
        Long skipped = limit.path("offset").isObject() ? Clauses.numberOf(limit.path("offset")) : Long.valueOf(0);
        if (count == null || skipped == null || !givesARowForEachRow()) return "";
        var order = new StringJoiner(", ", " ORDER BY ", "").setEmptyValue("");
        for (JsonNode term : clauses.modifier("ORDER_MODIFIER").path("orders")) {
            boolean countsAStar = Clauses.numberOf(term.path("expression")) != null
                    && Clauses.hasClass(clauses.select().path("select_list"), "STAR");
            JsonNode expression = clauses.itemFor(term.path("expression"));
            if (countsAStar || !clauses.isOfOneRow(expression)) return "";
            if (!Clauses.hasClass(expression, "COLUMN_REF")) continue;
            String nulls = term.path("null_order").asText();
            order.add(clauses.sqlOf(expression)
                    + (term.path("type").asText().equals("DESCENDING") ? " DESC " : " ")
                    + (nulls.startsWith("NULLS") ? nulls.replace('_', ' ') : ""));
        }
        return order + " LIMIT " + (count + skipped);
    }

    private boolean givesARowForEachRow() {
        JsonNode select = clauses.select();
        boolean dropsRows = !select.path("group_sets").isEmpty()
                || select.path("aggregate_handling").asText().equals("FORCE_AGGREGATES")
                || select.path("having").isObject()
                || select.path("qualify").isObject()
                || clauses.modifier("DISTINCT_MODIFIER").isObject();
        return !dropsRows
                && clauses.isDecidedAtSites()
                && select.path("select_list")
                        .valueStream()
                        .allMatch(item -> isBareStar(item) || clauses.isOfOneRow(item));
    }

    private static boolean isBareStar(JsonNode item) {
        return item.path("class").asText().equals("STAR")
                && !item.path("columns").asBoolean()
                && item.path("replace_list").isEmpty()
                && item.path("rename_list").isEmpty();
    }
}
