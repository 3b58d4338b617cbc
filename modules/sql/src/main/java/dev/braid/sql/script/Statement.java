package dev.braid.sql.script;

import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.operators.plan.QueryOptions;

/**
 * One {@code CREATE} or {@code ALTER} statement.
 *
 * @param at where its name is
 * @param sql its whole text
 */
public record Statement(String name, Position at, String sql, boolean replace, Body body) {
    /** What it creates. */
    public sealed interface Body {}

    /** A stream. */
    public record Stream(StreamDefinition definition) implements Body {}

    /** A name for a {@code SELECT}. */
    public record View(Select select) implements Body {}

    /** A {@code SELECT} that runs once a window. */
    public record Query(QueryOptions options, RankingMode ranking, Select select) implements Body {}

    /** {@code ALTER STREAM … ADD COLUMN}. */
    public record AddedColumn(Field field) implements Body {}

    /** Fixed rows. */
    public record Table(Schema schema, Select values) implements Body {}

    /** A static Java method. */
    public record Function(String className, String method) implements Body {}

    /** Text for Calcite, and where it starts. */
    public record Select(String text, Position at) {}
}
