package dev.braid.frame;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.List;

/** Writes rows as JSON objects with every column, nulls too. Timestamps are milliseconds since the epoch. */
public final class JsonRows {
    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
            .build();

    private interface Content {
        void write(JsonGenerator json) throws IOException;
    }

    private JsonRows() {}

    /** An array of the rows, in UTF-8 and on one line. */
    public static byte[] array(Rows rows) {
        return render(json -> writeArray(rows, json));
    }

    /** One row, in UTF-8 and on one line. */
    public static byte[] object(Rows rows, int row) {
        return render(json -> writeObject(rows, row, json));
    }

    /** A line of an export, with its line feed: the batch as it was sent, and its late windows. */
    public static byte[] exportLine(Batch batch, Schema schema, List<Long> lateWindows) {
        var rows = new Rows(schema);
        batch.appendTo(rows);
        return render(json -> {
            json.writeStartObject();
            json.writeStringField("source", batch.source());
            json.writeNumberField("from", batch.from());
            json.writeNumberField("until", batch.until());
            if (batch.last()) json.writeBooleanField("last", true);
            OneOff oneOff = batch.oneOff();
            if (oneOff != null) json.writeStringField("one_off", oneOff.id().toString());
            json.writeFieldName("rows");
            writeArray(rows, json);
            json.writeArrayFieldStart("late_windows");
            for (long window : lateWindows) json.writeNumber(window);
            json.writeEndArray();
            json.writeEndObject();
            json.writeRaw('\n');
        });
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
        json.writeStartObject();
        for (int c = 0; c < rows.schema().size(); c++) {
            Field field = rows.schema().field(c);
            json.writeFieldName(field.name());
            if (rows.column(c).isNull(row)) json.writeNull();
            else writeValue(field.type(), rows, c, row, json);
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
