package dev.braid.sql.script;

import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.operators.plan.QueryOptions;
import java.util.Map;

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

    /** A change to a stream that exists. */
    public sealed interface Alteration extends Body {}

    /** {@code ALTER STREAM … ADD COLUMN}. */
    public record AddedColumn(Field field) implements Alteration {}

    /** {@code ALTER STREAM … SET}, or a new stream's options: how long sites wait for its sources, by the options' names. */
    public record Waits(Map<String, Long> millis) implements Alteration {
        public StreamDefinition applyTo(StreamDefinition stream) {
            return new StreamDefinition(
                    stream.name(),
                    stream.schema(),
                    millis.getOrDefault("grace", stream.graceMillis()),
                    millis.getOrDefault("failover_grace", stream.failoverGraceMillis()),
                    millis.getOrDefault("outage_grace", stream.outageGraceMillis()),
                    Math.toIntExact(millis.getOrDefault("failover", (long) stream.failoverMillis())));
        }
    }

    /** Fixed rows. */
    public record Table(Schema schema, Select values) implements Body {}

    /** A static Java method. */
    public record Function(String className, String method) implements Body {}

    /** Text for Calcite, and where it starts. */
    public record Select(String text, Position at) {}
}
