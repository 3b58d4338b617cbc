package dev.braid.frame;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** Writes rows as JSON objects with every column, nulls too. Timestamps are milliseconds since the epoch. */
public final class JsonRows {
    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
            .build();

    private interface Content {
        void write(JsonGenerator json) throws IOException;
    }

    private interface Element {
        void read(JsonParser json) throws IOException;
    }

    private JsonRows() {}

    /** An array of the rows, in UTF-8 and on one line. */
    public static byte[] array(Rows rows) {
        return render(json -> writeArray(rows, json));
    }

    /**
     * Reads an array of objects. A column that one leaves out is null.
     *
     * @throws MalformedException naming the first bad row, counted from 1
     */
    public static Rows read(byte[] array, Schema schema) {
        var rows = new Rows(schema);
        readArray(array, json -> readObject(json, rows));
        return rows;
    }

    /** The same, but each row comes apart, and a null gives no row. */
    public static List<Rows> readEach(byte[] array, Schema schema, int most) {
        var each = new ArrayList<Rows>();
        readArray(array, json -> {
            if (each.size() == most) throw new MalformedException("there may be only " + most);
            each.add(new Rows(schema));
            if (json.currentToken() != JsonToken.VALUE_NULL) readObject(json, each.getLast());
        });
        return each;
    }

    private static void readArray(byte[] array, Element element) {
        try (JsonParser json = JSON.createParser(array)) {
            if (json.nextToken() != JsonToken.START_ARRAY)
                throw new MalformedException("the rows must be a JSON array");
            for (int row = 0; json.nextToken() != JsonToken.END_ARRAY; row++) {
                try {
                    element.read(json);
                } catch (MalformedException e) {
                    throw new MalformedException("row " + (row + 1) + ": " + e.getMessage());
                }
            }
            if (json.nextToken() != null) throw new MalformedException("something follows the rows");
        } catch (JsonProcessingException e) {
            throw new MalformedException("the rows are " + JsonSyntax.problem(e));
        } catch (IOException e) {
            throw new MalformedException("the rows are not JSON in UTF-8");
        }
    }

    /** Appends the object that starts at the parser's token. */
    private static void readObject(JsonParser json, Rows rows) throws IOException {
        JsonValues.expect(json.currentToken() == JsonToken.START_OBJECT, "an object");
        Schema schema = rows.schema();
        int row = rows.size();
        for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
            int column = schema.indexOf(name);
            if (column < 0) throw new MalformedException("there is no column " + name);
            if (rows.column(column).size() > row) throw new MalformedException(name + " is given twice");
            append(json, json.nextToken(), schema.field(column), rows.column(column));
        }
        for (int column = 0; column < schema.size(); column++)
            if (rows.column(column).size() == row)
                append(json, JsonToken.VALUE_NULL, schema.field(column), rows.column(column));
    }

    /** Appends one value, given as JSON, to a field's column, or throws {@link MalformedException}. */
    public static void appendValue(String value, Field field, Column column) {
        try (JsonParser json = JSON.createParser(value)) {
            append(json, json.nextToken(), field, column);
        } catch (IOException e) {
            throw new MalformedException(field.name() + " can't be " + value);
        }
    }

    private static void append(JsonParser json, JsonToken token, Field field, Column column) throws IOException {
        if (token == JsonToken.VALUE_NULL && !field.nullable())
            throw new MalformedException(field.name() + " can't be null");
        try {
            JsonValues.append(json, token, field.type(), column);
            if (column instanceof LongColumn longs && field.type().kind() == Type.Kind.DOUBLE)
                JsonValues.expect(Double.isFinite(Double.longBitsToDouble(longs.get(column.size() - 1))), "finite");
        } catch (MalformedException e) {
            throw new MalformedException(field.name() + ": " + e.getMessage());
        }
    }

    /** How many of the first rows fit in an {@link #array} of so many bytes. It keeps no text, and stops at the limit. */
    public static int countWithin(Rows rows, int mostBytes) {
        return widths(rows, mostBytes).length;
    }

    /** The bytes of each of those rows, with the comma or bracket before it. */
    public static int[] widths(Rows rows, long mostBytes) {
        var counter = new OutputStream() {
            long bytes;

            @Override
            public void write(int b) {
                bytes++;
            }

            @Override
            public void write(byte[] part, int offset, int length) {
                bytes += length;
            }
        };
        var widths = new int[rows.size()];
        try (JsonGenerator json = JSON.createGenerator(counter)) {
            json.writeStartArray();
            long start = 0;
            for (int row = 0; row < rows.size(); row++) {
                writeObject(rows, row, json);
                long end = counter.bytes + json.getOutputBuffered();
                // The closing bracket takes a byte too.
                if (end >= mostBytes) return Arrays.copyOf(widths, row);
                widths[row] = (int) (end - start);
                start = end;
            }
            return widths;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** One row, in UTF-8 and on one line. */
    public static byte[] object(Rows rows, int row) {
        return render(json -> writeObject(rows, row, json));
    }

    /** A whole {@link ExportLine}, for a batch that is known to be small. */
    public static byte[] exportLine(Batch batch, Schema schema, List<Long> lateWindows) {
        return new ExportLine(batch, schema, lateWindows, OptionalLong.empty()).next(Integer.MAX_VALUE);
    }

    static JsonGenerator generator(OutputStream out) {
        try {
            return JSON.createGenerator(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] render(Content content) {
        var out = new ByteArrayBuilder();
        try (JsonGenerator json = JSON.createGenerator(out)) {
            content.write(json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return out.toByteArray();
    }

    private static void writeArray(Rows rows, JsonGenerator json) throws IOException {
        json.writeStartArray();
        for (int row = 0; row < rows.size(); row++) writeObject(rows, row, json);
        json.writeEndArray();
    }

    private static void writeObject(Rows rows, int row, JsonGenerator json) throws IOException {
        writeObject(rows, row, Map.of(), json);
    }

    /** @param extras further fields, with their values as JSON */
    static void writeObject(Rows rows, int row, Map<String, String> extras, JsonGenerator json) throws IOException {
        json.writeStartObject();
        for (int c = 0; c < rows.schema().size(); c++) {
            Field field = rows.schema().field(c);
            json.writeFieldName(field.name());
            if (rows.column(c).isNull(row)) json.writeNull();
            else writeValue(field.type(), rows, c, row, json);
        }
        for (Map.Entry<String, String> extra : extras.entrySet()) {
            json.writeFieldName(extra.getKey());
            json.writeRawValue(extra.getValue());
        }
        json.writeEndObject();
    }

    private static void writeValue(Type type, Rows rows, int column, int row, JsonGenerator json) throws IOException {
        switch (type.kind()) {
            case BIGINT, TIMESTAMP -> json.writeNumber(rows.longs(column).get(row));
            case BOOLEAN -> json.writeBoolean(rows.longs(column).get(row) != 0);
            case DOUBLE ->
                json.writeNumber(Double.longBitsToDouble(rows.longs(column).get(row)));
            case DECIMAL ->
                json.writeNumber(BigDecimal.valueOf(rows.longs(column).get(row), type.scale()));
            case VARCHAR -> json.writeString(rows.texts(column).get(row));
            case INET ->
                json.writeString(NetText.formatAddress(rows.nets(column).get(row)));
            case CIDR -> json.writeString(NetText.formatPrefix(rows.nets(column).get(row)));
        }
    }
}
