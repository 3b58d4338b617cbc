package dev.braid.agent;

import dev.braid.agent.formats.Format;
import dev.braid.client.RowValues;
import dev.braid.frame.Field;
import dev.braid.frame.JsonRows;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Prints rows as JSON lines with their recorded times. Rows of one key and time are set a millisecond apart, in order. */
final class RowPrinter implements Format.Sink {
    private static final int MOST_REMEMBERED_KEYS = 500_000;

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
        out.println(new String(JsonRows.object(rows, 0), StandardCharsets.UTF_8));
        rows.truncate(0);
        if (out.checkError()) throw new IOException("the output is cut short");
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
