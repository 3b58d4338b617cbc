package dev.braid.agent.formats;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.POJONode;
import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.frame.Type;
import dev.braid.frame.UnknownFields;
import dev.braid.wire.MalformedException;
import java.io.BufferedReader;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** JSON objects whose fields are the columns. A column that is left out is null. */
public final class JsonLines implements Format {
    private static final int MOST_UNKNOWN_NAMES = 1000;
    private static final Pattern TIME_NAME = Pattern.compile("(?i)[@_]*(ts|time|time_?stamp|date_?time)");

    private final Set<String> unknownNames = ConcurrentHashMap.newKeySet();
    private final Schema schema;
    private final TextValues values;

    private final Map<String, FieldPath> paths = new HashMap<>();

    /** What the paths lead through, within a record. */
    private final Set<JsonPointer> enteredObjects = new LinkedHashSet<>();

    /** Those, and what the paths lead to. */
    private final Set<JsonPointer> onPaths = new HashSet<>();

    /** Since midnight, in the unit of its Avro schema. */
    record TimeOfDay(long count) {}

    /** @param isOptional whether a record may lack it. Otherwise a misspelt path would make every value null. */
    private record FieldPath(JsonPointer pointer, boolean isOptional) {
        static FieldPath of(String text) {
            String path = text.replaceFirst("\\?$", "");
            return new FieldPath(
                    path.startsWith("/")
                            ? JsonPointer.compile(path)
                            : JsonPointer.empty().appendProperty(path),
                    text.endsWith("?"));
        }

        JsonNode in(JsonNode object) {
            JsonNode value = object;
            for (JsonPointer rest = pointer; !rest.matches() && !value.isNull(); rest = rest.tail())
                value = value.isArray() ? value.path(rest.getMatchingIndex()) : value.path(rest.getMatchingProperty());
            if (value.isMissingNode() && !isOptional) throw new MalformedException("it has no " + pointer);
            return value;
        }
    }

    public JsonLines(Schema schema, TextValues values) {
        this(schema, values, Map.of());
    }

    /** @param fieldsOfColumns for some columns, another field's name or a JSON Pointer */
    public JsonLines(Schema schema, TextValues values, Map<String, String> fieldsOfColumns) {
        fieldsOfColumns.forEach((column, field) -> paths.put(column, FieldPath.of(field)));
        for (FieldPath path : paths.values())
            for (JsonPointer at = path.pointer; !at.matches(); at = at.head()) {
                onPaths.add(at);
                if (!at.equals(path.pointer)) enteredObjects.add(at);
            }
        this.schema = schema;
        this.values = values;
    }

    @Override
    public void read(BufferedReader text, Sink sink) throws IOException {
        Records.objects(text, sink, object -> read(object, sink));
    }

    void read(JsonNode object, Sink sink) throws IOException {
        var row = new ArrayList<@Nullable Object>(schema.size());
        for (Field field : schema.fields()) row.add(value(object, field, sink));
        for (Map.Entry<String, JsonNode> other : object.properties())
            if (isUnknown(other.getKey()) && !other.getValue().isNull() && unknownNames.size() < MOST_UNKNOWN_NAMES)
                unknownNames.add(other.getKey());
        sink.row(row);
    }

    @Override
    public boolean hasPassedOver(String column) {
        return unknownNames.contains(column);
    }

    private boolean isUnknown(String field) {
        if (!UnknownFields.isUnknown(field, schema)) return false;
        for (FieldPath path : paths.values()) if (field.equals(path.pointer.getMatchingProperty())) return false;
        return true;
    }

    /** Only Avro has binary fractions, which may not be finite. A float's shortest digits would change a large whole number. */
    private static Number numberOf(JsonNode value) {
        if (value.isLong() || value.isInt()) return value.longValue();
        double binary = value.isDouble() || value.isFloat() ? value.doubleValue() : Double.NaN;
        if (value.isDouble() || (binary == Math.rint(binary) && Math.abs(binary) < 0x1p63)) return binary;
        return value.isFloat() ? Double.valueOf(value.asText()) : TextValues.plainNumber(value.asText());
    }

    /** Where a record has a time already, only a field that is called a time, too, casts doubt on that. */
    private static boolean couldBeFor(Field column, String name, JsonNode value, Sink sink) {
        if (!column.name().equals("ts")) return true;
        if (sink.hasTime() && !TIME_NAME.matcher(name).matches()) return false;
        return value.isContainerNode() || UnknownFields.couldBeTime(value.asText());
    }

    /** Throws if a field that fills no column may have been meant for this one: in the record, or beside one that a path leads to. */
    private void checkLeftOut(Field column, JsonNode record, Sink sink) {
        for (Map.Entry<String, JsonNode> other : record.properties())
            if (isUnknown(other.getKey()) && couldBeFor(column, other.getKey(), other.getValue(), sink))
                throw new MalformedException(UnknownFields.complaint(other.getKey(), column.name()));
        for (JsonPointer object : enteredObjects)
            for (Map.Entry<String, JsonNode> other : record.at(object).properties()) {
                JsonPointer field = object.appendProperty(other.getKey());
                boolean isForTime = column.name().equals("ts");
                if (!onPaths.contains(field)
                        && !(isForTime && other.getValue().isContainerNode())
                        && couldBeFor(column, other.getKey(), other.getValue(), sink))
                    throw new MalformedException(UnknownFields.complaint(field.toString(), column.name()));
            }
    }

    private @Nullable Object value(JsonNode object, Field field, Sink sink) {
        FieldPath path = paths.get(field.name());
        JsonNode value = path != null ? path.in(object) : object.path(field.name());
        if (value.isMissingNode()
                && path == null
                && !field.added()
                && !StreamDefinition.IMPLICIT_COLUMNS.contains(field.name())) checkLeftOut(field, object, sink);
        if (value.isContainerNode()) throw new MalformedException(field.name() + " must be a single value");
        if (value.isMissingNode() || value.isNull()) return null;
        if (value instanceof POJONode held && held.getPojo() instanceof Instant time)
            return field.type().equals(Type.TIMESTAMP) ? (Object) time.toEpochMilli() : time.toString();
        if (value instanceof POJONode held && held.getPojo() instanceof TimeOfDay(long count)) {
            if (field.type().equals(Type.TIMESTAMP))
                throw new MalformedException(field.name() + " is a time of day, with no date");
            value = LongNode.valueOf(count);
        }
        return switch (field.type().kind()) {
            case VARCHAR -> value.asText();
            case BIGINT, DECIMAL, DOUBLE -> value.isNumber() ? numberOf(value) : values.parse(field, value.asText());
            case TIMESTAMP, BOOLEAN, INET, CIDR -> values.parse(field, Records.plainText(value));
        };
    }
}
