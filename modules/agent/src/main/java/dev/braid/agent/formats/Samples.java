package dev.braid.agent.formats;

import dev.braid.frame.Field;
import dev.braid.frame.NetText;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes rows of metrics' samples. */
public final class Samples {
    /** Begins an attribute that is a list or bytes. No valid text is a lone surrogate. */
    static final String NO_SINGLE_VALUE = "\uDC80";

    private static final String PING = "probe_icmp_duration_seconds";

    private final @Nullable Schema schema;
    private final Map<String, String> labelsOfColumns;
    private final TextValues values;

    /** @param schema with {@code source}, or null for the {@link Measurements} in blackbox_exporter's pings */
    public Samples(@Nullable Schema schema, Map<String, String> labelsOfColumns, TextValues values) {
        this.schema = schema;
        this.labelsOfColumns = labelsOfColumns;
        this.values = values;
    }

    void add(String metric, Map<String, String> labels, long millis, Number value, SampleId id, Format.Sink sink)
            throws IOException {
        try {
            if (schema != null) sink.sample(row(schema, metric, labels, millis, value, id), id);
            else if (metric.equals(PING) && "rtt".equals(labels.get("phase")))
                sink.sample(ping(labels, millis, value), id);
        } catch (MalformedException e) {
            sink.bad(new MalformedException(metric + ": " + e.getMessage()));
        }
    }

    private List<@Nullable Object> row(
            Schema columns, String metric, Map<String, String> labels, long millis, Number value, SampleId id) {
        var row = new ArrayList<@Nullable Object>(columns.size() + 1);
        for (Field field : columns.fields())
            row.add(
                    labelsOfColumns.get(field.name()) instanceof String label
                            ? valueOf(field, labels.get(label))
                            : switch (field.name().toLowerCase(Locale.ROOT)) {
                                case "ts" -> millis;
                                case "metric" -> metric;
                                case "value" -> finite(value);
                                default -> valueOf(field, labelOf(field.name(), labels));
                            });
        row.add(id.series());
        return row;
    }

    /** A column's case doesn't matter in SQL, so any spelling does if none is the same. */
    private static @Nullable String labelOf(String column, Map<String, String> labels) {
        if (labels.get(column) instanceof String same) return same;
        String least = null;
        for (String name : labels.keySet())
            if (name.equalsIgnoreCase(column) && (least == null || name.compareTo(least) < 0)) least = name;
        return least == null ? null : labels.get(least);
    }

    /** A site takes no other, and would reject the row only after its sender had been told that it is saved. */
    private static Number finite(Number number) {
        if (!Double.isFinite(number.doubleValue())) throw new MalformedException(number + " is not a finite number");
        return number;
    }

    private @Nullable Object valueOf(Field field, @Nullable String label) {
        if (label == null) return null;
        if (label.startsWith(NO_SINGLE_VALUE)) throw new MalformedException(field.name() + " must be a single value");
        if (field.type().equals(Type.VARCHAR)) return label;
        // A program wrote it, so a point is a decimal point.
        return field.type().equals(Type.DOUBLE) || field.type().kind() == Type.Kind.DECIMAL
                ? finite(TextValues.plainNumber(label))
                : values.parse(field, label);
    }

    /** The exporter gives a lost ping no time, which reads as 0. */
    private List<@Nullable Object> ping(Map<String, String> labels, long millis, Number value) {
        String label = labelsOfColumns.getOrDefault("target", "instance");
        if (!(labels.get(label) instanceof String target)) throw new MalformedException("it has no label " + label);
        double seconds = value.doubleValue();
        if (!Double.isFinite(seconds) || seconds < 0) throw new MalformedException(value + " s is no round trip");
        var row = new ArrayList<>(Measurements.row(
                millis,
                NetText.address(target),
                seconds == 0 ? null : BigDecimal.valueOf(seconds).movePointRight(3)));
        row.add(labels.get(labelsOfColumns.getOrDefault("source", "source")));
        return row;
    }
}
