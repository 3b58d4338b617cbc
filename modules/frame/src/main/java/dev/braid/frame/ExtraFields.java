package dev.braid.frame;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * The values of some rows that were in no column of the stream, as the node that parsed them knew it. They are kept by name,
 * as JSON, so a reader that has such a column gets them, however late that node heard of it.
 */
final class ExtraFields {
    private static final int MAX_NAMES = 10_000;
    private static final JsonFactory JSON = new JsonFactory();

    /** Stands for the fields of rows that were stored without them. It is written as no bytes. */
    static final ExtraFields FORGOTTEN = new ExtraFields();

    private final List<String> names = new ArrayList<>();
    private final Map<String, Integer> numbers = new HashMap<>();

    /** For each value, its name's number and its text. */
    private final WireWriter values = new WireWriter(0);

    /** Where each row's values end. */
    private int[] ends = new int[0];

    private int rows;

    /** Adds a value to the row that {@link #endRow} will end. */
    void add(String name, String json) {
        Integer number = numbers.get(name);
        if (number == null) {
            if (names.size() == MAX_NAMES)
                throw new MalformedException("the batch has over " + MAX_NAMES + " fields that are not columns");
            number = names.size();
            names.add(name);
            numbers.put(name, number);
        }
        values.varint(number).text(json);
    }

    void endRow() {
        if (rows == ends.length) ends = Arrays.copyOf(ends, Math.max(16, 2 * rows));
        ends[rows++] = values.size();
    }

    boolean isEmpty() {
        return values.size() == 0;
    }

    /** These rows, in this order. */
    ExtraFields select(int[] chosen) {
        var selected = new ExtraFields();
        if (isEmpty()) return selected;
        for (int row : chosen) {
            forEach(row, selected::add);
            selected.endRow();
        }
        return selected;
    }

    /** A row's fields that are no columns of this schema either. */
    SortedMap<String, String> beyond(Schema schema, int row) {
        var fields = new TreeMap<String, String>();
        forEach(row, (name, json) -> {
            if (schema.indexOf(name) < 0) fields.put(name, json);
        });
        return fields;
    }

    /** Appends a value for each row. One that doesn't fit the column is null, as if the column had come after it. */
    void appendTo(Column column, Field field, int count) {
        if (equals(FORGOTTEN)) throw new Batch.UnknownColumn(field.name());
        for (int row = 0; row < count; row++) {
            var fields = new HashMap<String, String>();
            if (numbers.containsKey(field.name())) forEach(row, fields::put);
            if (fields.get(field.name()) instanceof String json) append(json, field.type(), column);
            else column.addNull();
        }
    }

    private static void append(String value, Type type, Column column) {
        try (JsonParser json = JSON.createParser(value)) {
            appendNext(json, type, column);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void appendNext(JsonParser json, Type type, Column column) throws IOException {
        try {
            JsonValues.append(json, json.nextToken(), type, column);
            if (!RowRules.valid(type.kind(), column, column.size() - 1)) column.setNull(column.size() - 1);
        } catch (MalformedException _) {
            column.addNull();
        }
    }

    byte[] toBytes() {
        var out = new WireWriter(values.size() + rows + 64).list(names, WireWriter::text);
        for (int row = 0; row < rows; row++) out.varint(ends[row] - startOf(row));
        return out.raw(values.array(), 0, values.size()).toBytes();
    }

    static ExtraFields read(WireReader in, int rows) {
        if (in.remaining() == 0) return FORGOTTEN;
        var extras = new ExtraFields();
        extras.names.addAll(in.list(WireReader::text));
        for (String name : extras.names) extras.numbers.put(name, extras.numbers.size());
        extras.ends = new int[rows];
        extras.rows = rows;
        for (int row = 0; row < rows; row++) extras.ends[row] = extras.startOf(row) + in.bounded(in.remaining());
        extras.values.raw(in.raw(in.remaining()));
        return extras;
    }

    private void forEach(int row, BiConsumer<String, String> visitor) {
        if (isEmpty()) return;
        var in = new WireReader(values.array(), startOf(row), ends[row] - startOf(row));
        while (in.remaining() > 0) visitor.accept(names.get(in.bounded(names.size() - 1)), in.text());
    }

    private int startOf(int row) {
        return row == 0 ? 0 : ends[row - 1];
    }
}
