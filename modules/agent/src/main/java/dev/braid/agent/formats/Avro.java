package dev.braid.agent.formats;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.UUID;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * Records as Confluent's serializers write them: a schema's id, in front or in a header, and Avro. Each is read as the JSON object that it stands for.
 * Avro's own reader would believe the lengths in a record, and a few bytes can claim billions of nulls.
 */
public final class Avro extends MessageFormat {
    private static final JsonNodeFactory JSON = JsonNodeFactory.instance;
    private static final String ID_HEADER = "__value_schema_id";
    private static final int MOST_DEPTH = 100;
    private static final int MOST_VALUES = 1_000_000;
    private static final int MOST_DECIMAL_BYTES = 64;

    private final SchemaRegistry registry;
    private final JsonLines objects;

    public Avro(SchemaRegistry registry, JsonLines objects) {
        this.registry = registry;
        this.objects = objects;
    }

    @Override
    public void read(byte[] message, Sink sink) throws IOException {
        byte[] header = sink.header(ID_HEADER);
        var head = ByteBuffer.wrap(header == null ? message : header);
        int version = head.hasRemaining() ? head.get() : -1;
        Object id;
        if (version == 0 && head.remaining() >= Integer.BYTES) id = head.getInt();
        else if (version == 1 && header != null && head.remaining() == 2 * Long.BYTES)
            id = new UUID(head.getLong(), head.getLong());
        else {
            sink.bad(new MalformedException(
                    header == null
                            ? "it doesn't begin with a zero and a schema's id"
                            : ID_HEADER + " is no schema's id"));
            return;
        }
        Schema schema = registry.schema(id, sink);
        try {
            objects.read(new Reader(message, header == null ? head.position() : 0).record(schema), sink);
        } catch (MalformedException e) {
            sink.bad(e);
        }
    }

    @Override
    public boolean hasPassedOver(String column) {
        return objects.hasPassedOver(column);
    }

    private static final class Reader {
        private final BinaryDecoder in;
        private final int size;
        private int values;

        Reader(byte[] message, int from) {
            size = message.length - from;
            in = DecoderFactory.get().binaryDecoder(message, from, size, null);
        }

        JsonNode record(Schema schema) {
            try {
                JsonNode record = value(schema, 0);
                if (!record.isObject() || !in.isEnd()) throw new MalformedException("it is not one record");
                return record;
            } catch (IOException
                    | AvroRuntimeException
                    | UnsupportedOperationException
                    | IndexOutOfBoundsException
                    | DateTimeException
                    | ArithmeticException
                    | NumberFormatException _) {
                throw new MalformedException("it doesn't fit its schema, " + schema.getFullName());
            }
        }

        private JsonNode value(Schema schema, int depth) throws IOException {
            if (depth > MOST_DEPTH || ++values > MOST_VALUES)
                throw new MalformedException("it is over 100 levels deep, or has over a million values");
            return switch (schema.getType()) {
                case NULL -> JSON.nullNode();
                case BOOLEAN -> JSON.booleanNode(in.readBoolean());
                case INT, LONG -> whole(in.readLong(), schema.getLogicalType());
                case FLOAT -> JSON.numberNode(in.readFloat());
                case DOUBLE -> JSON.numberNode(in.readDouble());
                case STRING -> JSON.textNode(text());
                case BYTES -> binary(bytes(in.readLong()), schema.getLogicalType());
                case FIXED -> binary(bytes(schema.getFixedSize()), schema.getLogicalType());
                case ENUM -> JSON.textNode(schema.getEnumSymbols().get(in.readEnum()));
                case UNION -> value(schema.getTypes().get(in.readIndex()), depth);
                case RECORD -> {
                    ObjectNode record = JSON.objectNode();
                    for (Schema.Field field : schema.getFields())
                        record.set(field.name(), value(field.schema(), depth + 1));
                    yield record;
                }
                case ARRAY -> {
                    ArrayNode items = JSON.arrayNode();
                    for (long count = in.readArrayStart(); count > 0; count = in.arrayNext())
                        for (long i = 0; i < count; i++) items.add(value(schema.getElementType(), depth + 1));
                    yield items;
                }
                case MAP -> {
                    ObjectNode map = JSON.objectNode();
                    for (long count = in.readMapStart(); count > 0; count = in.mapNext())
                        for (long i = 0; i < count; i++) map.set(text(), value(schema.getValueType(), depth + 1));
                    yield map;
                }
            };
        }

        /** The quick way of decoding puts U+FFFD for bad bytes, and the strict one throws. */
        private String text() throws IOException {
            byte[] bytes = bytes(in.readLong());
            var text = new String(bytes, StandardCharsets.UTF_8);
            return text.indexOf(0xFFFD) < 0
                    ? text
                    : StandardCharsets.UTF_8
                            .newDecoder()
                            .decode(ByteBuffer.wrap(bytes))
                            .toString();
        }

        private byte[] bytes(long length) throws IOException {
            if (length < 0 || length > size) throw new IOException("too long");
            var bytes = new byte[(int) length];
            in.readFixed(bytes);
            return bytes;
        }

        /** The schema says a time's unit, so it isn't left to be told from its digits. */
        private static JsonNode whole(long number, @Nullable LogicalType type) {
            String name = type == null ? "" : type.getName();
            if (name.equals("date"))
                return JSON.textNode(LocalDate.ofEpochDay(number).toString());
            if (name.startsWith("time-")) return JSON.pojoNode(new JsonLines.TimeOfDay(number));
            if (!name.contains("timestamp-")) return JSON.numberNode(number);
            Instant time = Instant.EPOCH.plus(
                    number,
                    name.endsWith("millis")
                            ? ChronoUnit.MILLIS
                            : name.endsWith("micros") ? ChronoUnit.MICROS : ChronoUnit.NANOS);
            return name.startsWith("local")
                    ? JSON.textNode(
                            LocalDateTime.ofInstant(time, ZoneOffset.UTC).toString())
                    : JSON.pojoNode(time);
        }

        /** Other bytes are no column's value. */
        private static JsonNode binary(byte[] bytes, @Nullable LogicalType type) {
            if (type instanceof LogicalTypes.Decimal decimal && bytes.length <= MOST_DECIMAL_BYTES)
                return JSON.numberNode(new BigDecimal(new BigInteger(bytes), decimal.getScale()));
            if (type == null || !type.getName().equals("uuid")) return JSON.arrayNode();
            var halves = ByteBuffer.wrap(bytes);
            return JSON.textNode(new UUID(halves.getLong(), halves.getLong()).toString());
        }
    }
}
