package dev.braid.history.engine;

import com.fasterxml.jackson.databind.JsonNode;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** A part that sends the rows which pass the conditions. If only the first few count, each trio sends only its own first. */
record RowsAtSites(Clauses clauses) {
    /** With the columns that the SELECT names. */
    String part() throws SQLException {
        var named = new HashSet<String>();
        for (JsonNode name : clauses.select().findParents("column_names")) named.add(clauses.columnOf(name));
        String columns = clauses.columns().stream()
                .filter(named::contains)
                .map(Database::name)
                .collect(Collectors.joining(", "));
        return "SELECT " + (columns.isEmpty() ? "site" : columns) + clauses.source() + firstRows();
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
            JsonNode expression = term.path("expression");
            if (!clauses.isOfOneRow(expression)) return "";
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
                || select.path("having").isObject()
                || select.path("qualify").isObject()
                || clauses.modifier("DISTINCT_MODIFIER").isObject();
        return !dropsRows
                && clauses.isDecidedAtSites()
                && select.path("select_list").valueStream().allMatch(clauses::isOfOneRow);
    }
}
