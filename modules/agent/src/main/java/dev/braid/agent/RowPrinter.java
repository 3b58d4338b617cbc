package dev.braid.agent;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.agent.formats.Format;
import dev.braid.client.ExactJson;
import dev.braid.client.RowValues;
import dev.braid.frame.Field;
import dev.braid.frame.JsonRows;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Prints rows as JSON lines with their recorded times. Rows of one key and time are set a millisecond apart, in order. */
final class RowPrinter implements Format.Sink {
    private static final int MOST_REMEMBERED_KEYS = 500_000;

    /** A reader tells a number's unit by its digits, so a time outside 1973 to 2286 is written as a date. */
    private static final long LEAST_PLAIN_MILLIS = 100_000_000_000L;

    private static final long MOST_PLAIN_MILLIS = 9_999_999_999_999L;
    private static final ObjectMapper JSON = ExactJson.mapper().build();

    private record Newest(long recordedMillis, long printedMillis) {}

    private final RowLayout layout;
    private final PrintWriter out;
    private final Rows plain;
    private final Rows withSource;
    private final Map<Object, Newest> newest = new LinkedHashMap<>(16, 0.75f, true);

    RowPrinter(RowLayout layout, PrintWriter out) {
        this.layout = layout;
        this.out = out;
        plain = new Rows(layout.schema());
        withSource = new Rows(withSource(layout.schema()));
    }

    static Schema withSource(Schema schema) {
        var fields = new ArrayList<>(schema.fields());
        fields.add(new Field("source", Type.VARCHAR, true));
        return new Schema(fields);
    }

    @Override
    public void row(List<@Nullable Object> values) throws IOException {
        long millis = values.getFirst() instanceof Long recorded ? recorded : System.currentTimeMillis();
        values.set(0, layout.key(values) instanceof Object key ? inOrder(key, millis) : millis);
        boolean sourced = layout.source(values) != null;
        Rows rows = sourced ? withSource : plain;
        RowValues.append(rows, sourced ? values : layout.columns(values));
        out.println(lineOf(rows));
        rows.truncate(0);
        if (out.checkError()) throw new IOException("the output is cut short");
    }

    private static String lineOf(Rows rows) throws IOException {
        String line = new String(JsonRows.object(rows, 0), StandardCharsets.UTF_8);
        for (int column = 0; column < rows.schema().size(); column++) {
            Field field = rows.schema().field(column);
            if (!field.type().equals(Type.TIMESTAMP) || rows.column(column).isNull(0)) continue;
            long millis = rows.longs(column).get(0);
            if (millis >= LEAST_PLAIN_MILLIS && millis <= MOST_PLAIN_MILLIS) continue;
            var object = (ObjectNode) JSON.readTree(line);
            line = JSON.writeValueAsString(
                    object.put(field.name(), Instant.ofEpochMilli(millis).toString()));
        }
        return line;
    }

    private long inOrder(Object key, long millis) {
        Newest before = newest.get(key);
        if (before != null && millis < before.recordedMillis()) return millis;
        long printed = before == null ? millis : Math.max(millis, before.printedMillis() + 1);
        newest.put(key, new Newest(millis, printed));
        if (newest.size() > MOST_REMEMBERED_KEYS)
            newest.remove(newest.keySet().iterator().next());
        return printed;
    }
}
