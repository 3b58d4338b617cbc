package dev.braid.history.engine;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.history.job.Job;
import dev.braid.history.store.StoredColumn;
import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The SELECT around a place that reads a stream. */
final class Clauses {
    private static final String AGGREGATES =
            "SELECT function_name FROM duckdb_functions() WHERE function_type = 'aggregate'";

    private static @Nullable Set<String> aggregateNames;

    private final Database database;
    private final Reading reading;
    private final Job.Relation stream;
    private final ObjectNode select;
    private final Set<String> aggregates;
    private final Set<String> columns = new LinkedHashSet<>();

    Clauses(Database database, Reading reading, Job.Relation stream) throws SQLException {
        this.database = database;
        this.reading = reading;
        this.stream = stream;
        select = Objects.requireNonNullElseGet(reading.select(), Syntax.JSON::createObjectNode);
        aggregates = aggregatesOf(database);
        for (StoredColumn column : stream.columns()) columns.add(Syntax.folded(column.name()));
    }

    /** Listing them takes 20 ms. */
    private static Set<String> aggregatesOf(Database database) throws SQLException {
        if (aggregateNames == null) aggregateNames = Set.copyOf(database.values(AGGREGATES));
        return aggregateNames;
    }

    static boolean has(JsonNode node, Predicate<JsonNode> wanted) {
        return wanted.test(node) || node.valueStream().anyMatch(child -> has(child, wanted));
    }

    static boolean hasClass(JsonNode node, String... classes) {
        return has(node, each -> List.of(classes).contains(each.path("class").asText()));
    }

    /** A whole number that is written as such. */
    static @Nullable Long numberOf(JsonNode node) {
        return numberOf(node, 15);
    }

    static @Nullable Long numberOf(JsonNode node, int mostDigits) {
        String text = node.at("/literal/text").asText();
        return node.at("/literal/kind").asText().equals("INTEGER") && text.matches("[0-9]{1," + mostDigits + "}")
                ? Long.valueOf(text)
                : null;
    }

    Reading reading() {
        return reading;
    }

    /** Empty if there is none. */
    ObjectNode select() {
        return select;
    }

    /** In lower case. */
    Set<String> columns() {
        return columns;
    }

    /** Whether the stream is all of its FROM, and the sites can try all of its WHERE. */
    boolean isDecidedAtSites() {
        return select.at("/from_table/type").asText().equals("BASE_TABLE")
                && reading.conditions().stream().allMatch(this::isOfOneRow);
    }

    boolean isAggregate(JsonNode node) {
        return node.path("class").asText().equals("FUNCTION") && aggregates.contains(Syntax.functionOf(node));
    }

    boolean isOfOneRow(JsonNode expression) {
        return reading.dependsOnlyOn(expression, columns) && !has(expression, this::isAggregate);
    }

    /** The stream's column that the node names, if any. */
    @Nullable
    String columnOf(JsonNode node) {
        return reading.columnOf(node) instanceof String name && columns.contains(name) ? name : null;
    }

    JsonNode modifier(String type) {
        return select.path("modifiers")
                .valueStream()
                .filter(each -> each.path("type").asText().equals(type))
                .findFirst()
                .orElse(Syntax.JSON.missingNode());
    }

    String sqlOf(JsonNode expression) throws SQLException {
        return Syntax.sqlOf(database, expression);
    }

    /** The FROM and WHERE of a part. */
    String source() throws SQLException {
        return reading.filter(database, "public." + Database.name(stream.name()), reading.conditionsOn(columns));
    }
}
