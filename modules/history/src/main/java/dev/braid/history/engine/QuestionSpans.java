package dev.braid.history.engine;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.history.store.Span;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the seconds to which a question's comparisons with fixed times confine a column. It errs towards more. */
record QuestionSpans(Database database, Reading reading, String column) {
    private static final long MICROS = 1_000_000;

    static Span of(Database database, Reading reading, String column) {
        return new QuestionSpans(database, reading, column).ofAll(reading.conditions());
    }

    private Span ofAll(List<JsonNode> conditions) {
        return conditions.stream().map(this::ofOne).reduce(Span.ALWAYS, Span::within);
    }

    private Span ofOne(JsonNode condition) {
        JsonNode left = condition.path("left");
        JsonNode right = condition.path("right");
        List<JsonNode> children = condition.path("children").valueStream().toList();
        return switch (condition.path("type").asText()) {
            case "CONJUNCTION_AND" -> ofAll(children);
            case "CONJUNCTION_OR" ->
                children.stream().map(this::ofOne).reduce(Span::around).orElseThrow();
            case "COMPARE_EQUAL" -> ordered(left, right, 0).within(ordered(right, left, 0));
            case "COMPARE_LESSTHAN" -> ordered(left, right, 1);
            case "COMPARE_LESSTHANOREQUALTO" -> ordered(left, right, 0);
            case "COMPARE_GREATERTHAN" -> ordered(right, left, 1);
            case "COMPARE_GREATERTHANOREQUALTO" -> ordered(right, left, 0);
            case "COMPARE_BETWEEN" ->
                ordered(condition.path("lower"), condition.path("input"), 0)
                        .within(ordered(condition.path("input"), condition.path("upper"), 0));
            default -> Span.ALWAYS;
        };
    }

    /** One comes at least so long before the other. */
    private Span ordered(JsonNode earlier, JsonNode later, long apartMicros) {
        if (column.equals(reading.columnOf(earlier)) && microsOf(later) instanceof Long most)
            return Span.ALWAYS.within(new Span(0, Math.floorDiv(most - apartMicros, MICROS) + 1));
        if (column.equals(reading.columnOf(later)) && microsOf(earlier) instanceof Long least)
            return Span.ALWAYS.within(new Span(Math.floorDiv(least, MICROS), Long.MAX_VALUE));
        return Span.ALWAYS;
    }

    private @Nullable Long microsOf(JsonNode expression) {
        if (!reading.dependsOnlyOn(expression, Set.of())) return null;
        // This is how a time that is written out, or now(), is translated.
        JsonNode arguments = expression.path("arguments");
        if (Syntax.functionOf(expression).equals("make_timestamptz")
                && arguments.size() == 1
                && arguments.at("/0/expression/type_expr/type_name").asText().equals("BIGINT")
                && Clauses.numberOf(arguments.at("/0/expression/child"), 18) instanceof Long micros) return micros;
        try {
            return database.value("SELECT epoch_us(" + Syntax.sqlOf(database, expression) + "::TIMESTAMPTZ)")
                            instanceof String micros
                    ? Long.valueOf(micros)
                    : null;
        } catch (SQLException _) {
            // The question itself fails later, in its own words.
            return null;
        }
    }
}
