package dev.braid.runner;

import dev.braid.agent.formats.Format;
import dev.braid.client.RowValues;
import dev.braid.frame.Batch;
import dev.braid.frame.Field;
import dev.braid.frame.RowRules;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.frame.Type;
import dev.braid.wire.MalformedException;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gathers single rows, in any order, into a batch for each source and window. */
final class RowBatcher implements Format.Sink {
    /** Rows take several times less room once they are in batches. */
    private static final int MOST_LOOSE_ROWS = 200_000;

    private record Key(Timeline.Feed feed, String source, long window) {}

    private final InputFile file;
    private final Schema schema;
    private final Timeline timeline;
    private final Rows row;
    private final Map<Key, Rows> loose = new LinkedHashMap<>();
    private int looseRows;

    RowBatcher(InputFile file, Schema schema, Timeline timeline) {
        this.file = file;
        this.schema = schema;
        this.timeline = timeline;
        row = new Rows(schema);
    }

    /** The stream's columns, and then the optional source, site and region. */
    Schema rowSchema() {
        var fields = new ArrayList<>(schema.fields());
        for (String name : StreamDefinition.IMPLICIT_COLUMNS) fields.add(new Field(name, Type.VARCHAR, true));
        return new Schema(fields);
    }

    @Override
    public void row(List<@Nullable Object> values) {
        row.truncate(0);
        RowValues.append(row, values.subList(0, schema.size()));
        RowRules.check(row, 0, Long.MAX_VALUE / 2, (_, problem) -> {
            throw new MalformedException(problem);
        });
        Timeline.Feed feed = file.feed(text(values.get(schema.size() + 2)), text(values.get(schema.size() + 1)));
        String source = Objects.requireNonNullElse(text(values.get(schema.size())), feed.site());
        var key = new Key(feed, source, Windows.of(row.longs(0).get(0)));
        loose.computeIfAbsent(key, _ -> new Rows(schema)).addFrom(row, 0);
        if (++looseRows == MOST_LOOSE_ROWS) flush();
    }

    private static @Nullable String text(@Nullable Object value) {
        return value == null || value.toString().isEmpty() ? null : value.toString();
    }

    void flush() {
        loose.forEach((key, rows) -> timeline.add(
                key.feed(),
                Batch.of(
                        key.source(),
                        Windows.startMillis(key.window()),
                        Windows.endMillis(key.window()),
                        false,
                        rows)));
        loose.clear();
        looseRows = 0;
    }
}
