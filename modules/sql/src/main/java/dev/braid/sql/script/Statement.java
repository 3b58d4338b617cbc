package dev.braid.sql.script;

import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.operators.plan.QueryOptions;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.wire.Windows;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One statement.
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

    /** {@code ALTER STREAM … SET}, or a new stream's options: their times, by their names. */
    public record StreamOptions(Map<String, Long> millis) implements Alteration {
        public StreamDefinition applyTo(StreamDefinition stream) {
            return new StreamDefinition(
                    stream.name(),
                    stream.schema(),
                    millis.getOrDefault("grace", stream.graceMillis()),
                    millis.getOrDefault("failover_grace", stream.failoverGraceMillis()),
                    millis.getOrDefault("outage_grace", stream.outageGraceMillis()),
                    Math.toIntExact(millis.getOrDefault("failover", (long) stream.failoverMillis())),
                    Math.ceilDiv(
                            millis.getOrDefault("retention", stream.retentionWindows() * Windows.LENGTH_MILLIS),
                            Windows.LENGTH_MILLIS),
                    0);
        }
    }

    /** Fixed rows. */
    public record Table(Schema schema, Select values) implements Body {}

    /** Rows that statements change. */
    public record KeyedTable(
            Schema schema, List<Integer> key, @Nullable String tenantColumn, TableDefinition.TenantAccess tenantAccess)
            implements Body {}

    /** Changes the rows of the table with the statement's name. */
    public sealed interface Change extends Body {}

    /** @param columns empty for all, in their order */
    public record Insert(List<Word> columns, List<List<Constant>> rows) implements Change {}

    /**
     * @param rows those that go, or null for all
     * @param equalities by their columns in lower case, if the condition is only such, joined by AND. Else it is empty.
     */
    public record Delete(@Nullable Select rows, Map<String, Constant> equalities) implements Change {}

    /** @param kind STREAM, VIEW, TABLE or FUNCTION */
    public record Drop(String kind, boolean ifExists) implements Body {}

    /** A name, and where it is. */
    public record Word(String text, Position at) {}

    /** Quoted text, or else a number, true, false or null as JSON has them. */
    public record Constant(String text, boolean isQuoted, Position at) {}

    /** A static Java method. */
    public record Function(String className, String method) implements Body {}

    /** Text for Calcite, and where it starts. */
    public record Select(String text, Position at) {}
}
