package dev.braid.history.store;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.operators.TenantLayout;
import dev.braid.results.ResultWindow;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * Writes windows as lines of JSON, after one line that gives their columns. The rows are the bytes that consoles got, so
 * it costs a node little more than a copy.
 */
public final class SpoolWriter implements AutoCloseable {
    private static final JsonFactory JSON = new JsonFactory();

    private final CRC32C written = new CRC32C();
    private final OutputStream file;
    private final JsonGenerator json;
    private final boolean hasDecimals;

    public SpoolWriter(Path path, Schema columns) throws IOException {
        file = new BufferedOutputStream(new CheckedOutputStream(Files.newOutputStream(path), written), 1 << 16);
        json = JSON.createGenerator(file).disable(JsonGenerator.Feature.FLUSH_PASSED_TO_STREAM);
        json.setRootValueSeparator(null);
        hasDecimals = columns.fields().stream().anyMatch(field -> field.type().kind() == Type.Kind.DECIMAL);
        json.writeStartObject();
        json.writeArrayFieldStart("columns");
        for (StoredColumn column : StoredColumn.of(columns)) {
            json.writeStartObject();
            json.writeStringField("name", column.name());
            json.writeStringField("type", column.type());
            json.writeEndObject();
        }
        json.writeEndArray();
        endLine();
    }

    public static int shapeOf(Schema columns) {
        return shapeOf(StoredColumn.of(columns));
    }

    public static int shapeOf(List<StoredColumn> columns) {
        var crc = new CRC32C();
        for (StoredColumn column : columns)
            crc.update((column.name() + "\0" + column.type() + "\0").getBytes(StandardCharsets.UTF_8));
        return (int) crc.getValue();
    }

    public void write(ResultWindow window) throws IOException {
        json.writeStartObject();
        json.writeNumberField("window", window.window());
        json.writeNumberField("missing_sources", window.missingSources());
        json.writeBooleanField("partial", window.partial());
        json.writeNumberField("more_rows", window.moreRows());
        if (window.moreRows() > 0 && window.tenants() instanceof TenantLayout tenants)
            writeOwnersLosses(tenants.moreRowsByOffset(), window.rowsJson());
        writeNames("left_out_sites", window.leftOutSites());
        json.writeFieldName("rows");
        if (hasDecimals) quoteFractions(window.rowsJson());
        else copy(window.rowsJson());
        endLine();
    }

    /** Closes the file, and gives the checksum for its piece's name. */
    public int finish() throws IOException {
        close();
        return (int) written.getValue();
    }

    @Override
    public void close() throws IOException {
        json.close();
    }

    /** For each row, the {@code more_rows} that its tenant saw. One tenant must not learn of another's, or be refused for them. */
    private void writeOwnersLosses(NavigableMap<Long, Long> losses, byte[] rows) throws IOException {
        json.writeArrayFieldStart("owners_more_rows");
        try (JsonParser in = JSON.createParser(rows)) {
            for (in.nextToken(); in.nextToken() == JsonToken.START_OBJECT; in.skipChildren())
                json.writeNumber(Objects.requireNonNull(
                                losses.floorEntry(in.currentTokenLocation().getByteOffset()))
                        .getValue());
        }
        json.writeEndArray();
    }

    private void writeNames(String field, List<String> names) throws IOException {
        json.writeStringField(field, String.join(",", names));
    }

    private void copy(byte[] rows) throws IOException {
        json.writeRawValue("");
        json.flush();
        file.write(rows);
    }

    /** DuckDB reads a number with a point as a double, which has fewer digits than a decimal. */
    private void quoteFractions(byte[] rows) throws IOException {
        try (JsonParser in = JSON.createParser(rows)) {
            while (in.nextToken() instanceof JsonToken token) {
                if (token == JsonToken.VALUE_NUMBER_FLOAT) json.writeString(in.getText());
                else json.copyCurrentEvent(in);
            }
        }
    }

    private void endLine() throws IOException {
        json.writeEndObject();
        json.writeRaw('\n');
    }
}
