package dev.braid.frame;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** {@link ExtraFields} outside their batch: a JSON object for each row that has any. */
public final class OtherFields {
    private static final JsonFactory JSON = new JsonFactory();

    /** No sender's field begins so, since arrays aren't kept. */
    private static final String ORDER = "{\"\":[";

    private OtherFields() {}

    /** Of a batch that is no relay's, the fields that are no columns of this schema. Null if it was sent with none. */
    public static @Nullable TextColumn of(Batch batch, Schema schema) {
        ExtraFields extras = batch.extras();
        if (extras.isEmpty()) return null;
        var objects = new TextColumn();
        for (int row = 0; row < batch.rowCount(); row++) {
            Map<String, String> fields = extras.beyond(schema, row);
            if (fields.isEmpty()) objects.addNull();
            else
                objects.add(
                        fields.entrySet().stream().map(OtherFields::member).collect(Collectors.joining(",", "{", "}")));
        }
        return objects;
    }

    /** Appends the value that a row's object gives to a column that was added later, just as its batch would. */
    public static void appendValue(String object, Field field, Column column) {
        try (JsonParser json = JSON.createParser(object)) {
            json.nextToken();
            while (json.nextFieldName() instanceof String name) {
                if (name.equals(field.name())) {
                    ExtraFields.appendNext(json, field.type(), column);
                    return;
                }
                json.nextToken();
                json.skipChildren();
            }
            column.addNull();
        } catch (IOException e) {
            throw new MalformedException("a row's other fields are no JSON object: " + e.getMessage());
        }
    }

    /** A row's object, if it has one, with a further number. */
    public static String with(@Nullable String object, String name, long value) {
        return "{" + member(Map.entry(name, Long.toString(value))) + (object == null ? "}" : "," + object.substring(1));
    }

    /** A row's object, if it has one, with its {@link InputOrder}. That is counted from its {@code ts}, which takes fewer digits. */
    public static String withOrder(@Nullable String object, Rows rows, int row) {
        long ts = rows.longs(0).get(row);
        return ORDER + (ts - rows.order().ownMillis(row)) + "," + (rows.order().place(row) - ts * 1000)
                + (object == null ? "]}" : "]," + object.substring(1));
    }

    /** Gives the last of some rows the order that {@link #withOrder} put into its object, if any. */
    public static void restoreOrder(String object, Rows rows) {
        if (!object.startsWith(ORDER)) return;
        int row = rows.size() - 1, comma = object.indexOf(',');
        long ts = rows.longs(0).get(row);
        rows.order()
                .set(
                        row,
                        ts - Long.parseLong(object, ORDER.length(), comma, 10),
                        ts * 1000 + Long.parseLong(object, comma + 1, object.indexOf(']'), 10));
    }

    private static String member(Map.Entry<String, String> field) {
        return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(field.getKey())) + "\":"
                + field.getValue();
    }
}
