package dev.braid.history.parquet;

import static org.apache.parquet.format.Type.BOOLEAN;
import static org.apache.parquet.format.Type.BYTE_ARRAY;
import static org.apache.parquet.format.Type.DOUBLE;
import static org.apache.parquet.format.Type.INT64;

import dev.braid.frame.Field;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.platform.Release;
import dev.braid.wire.WireWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MilliSeconds;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;

/** A Parquet file that grows by row groups. It is no use after an exception. */
public final class ParquetWriter implements AutoCloseable {
    private static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);

    static final String NOTES = "braid";

    private final Schema schema;
    private final SortedMap<String, String> constants;
    private final GrowingFile file;
    private final ChunkWriter chunks = new ChunkWriter();
    private final List<RowGroup> groups = new ArrayList<>();
    private List<KeyValue> notes = List.of();

    /** @param constants further columns, each with one value in all rows */
    public ParquetWriter(Path path, Schema schema, Map<String, String> constants) throws IOException {

        this.schema = schema;
        this.constants = new TreeMap<>(constants);
        file = new GrowingFile(path);
        file.append(MAGIC, MAGIC.length);
    }

    /** Adds the first so many of these rows as a group, in this order. */
    public void write(Rows rows, int[] order, int count) throws IOException {
        var columns = new ArrayList<ColumnChunk>();
        for (int c = 0; c < schema.size(); c++)
            columns.add(chunks.write(schema.field(c), rows.column(c), order, count, file));
        for (var constant : constants.entrySet())
            columns.add(chunks.writeConstant(textField(constant.getKey()), constant.getValue(), count, file));
        groups.add(new RowGroup(
                columns,
                columns.stream()
                        .mapToLong(chunk -> chunk.getMeta_data().getTotal_uncompressed_size())
                        .sum(),
                count));
    }

    public int groups() {
        return groups.size();
    }

    /** Puts something into the footer that only {@link ParquetReader#notes} reads. */
    public void note(byte[] bytes) {
        notes = List.of(new KeyValue(NOTES).setValue(Base64.getEncoder().encodeToString(bytes)));
    }

    public void finish() throws IOException {
        file.finish(footer());
    }

    /** Makes a whole file of the groups so far. More may follow in this one. */
    public void copyTo(Path copy) throws IOException {
        file.copyTo(copy, footer());
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    static SchemaElement elementOf(Field field) {
        SchemaElement element = new SchemaElement(field.name())
                .setRepetition_type(field.nullable() ? FieldRepetitionType.OPTIONAL : FieldRepetitionType.REQUIRED);
        int scale = field.type().scale();
        return switch (field.type().kind()) {
            case BOOLEAN -> element.setType(BOOLEAN);
            case BIGINT -> element.setType(INT64);
            case DOUBLE -> element.setType(DOUBLE);
            case DECIMAL ->
                element.setType(INT64)
                        .setConverted_type(ConvertedType.DECIMAL)
                        .setScale(scale)
                        .setPrecision(18)
                        .setLogicalType(LogicalType.DECIMAL(new DecimalType(scale, 18)));
            case TIMESTAMP ->
                element.setType(INT64)
                        .setConverted_type(ConvertedType.TIMESTAMP_MILLIS)
                        .setLogicalType(
                                LogicalType.TIMESTAMP(new TimestampType(true, TimeUnit.MILLIS(new MilliSeconds()))));
            case VARCHAR, INET, CIDR ->
                element.setType(BYTE_ARRAY)
                        .setConverted_type(ConvertedType.UTF8)
                        .setLogicalType(LogicalType.STRING(new StringType()));
        };
    }

    private static Field textField(String name) {
        return new Field(name, Type.VARCHAR, false);
    }

    private byte[] footer() throws IOException {
        var elements = new ArrayList<SchemaElement>();
        for (Field field : schema.fields()) elements.add(elementOf(field));
        for (String name : constants.keySet()) elements.add(elementOf(textField(name)));
        int columns = elements.size();
        elements.addFirst(new SchemaElement("rows").setNum_children(columns));
        var out = new ByteArrayOutputStream();
        Util.writeFileMetaData(
                new FileMetaData(
                                2,
                                elements,
                                groups.stream().mapToLong(RowGroup::getNum_rows).sum(),
                                groups)
                        .setKey_value_metadata(notes)
                        .setCreated_by("braid version " + Release.VERSION)
                        .setColumn_orders(Collections.nCopies(columns, ColumnOrder.TYPE_ORDER(new TypeDefinedOrder()))),
                out);
        return new WireWriter()
                .raw(out.toByteArray())
                .i32(out.size())
                .raw(MAGIC)
                .toBytes();
    }
}
