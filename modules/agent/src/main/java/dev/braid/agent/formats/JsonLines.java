package dev.braid.agent.formats;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.frame.UnknownFields;
import dev.braid.wire.MalformedException;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** JSON objects whose fields are the columns. A column that is left out is null. */
public final class JsonLines implements Format {
    private static final int MOST_UNKNOWN_NAMES = 1000;

    private final Set<String> unknownNames = ConcurrentHashMap.newKeySet();
    private final Schema schema;
    private final TextValues values;

    public JsonLines(Schema schema, TextValues values) {
        this.schema = schema;
        this.values = values;
    }

    @Override
    public void read(BufferedReader text, Sink sink) throws IOException {
        Records.objects(text, sink, object -> {
            var row = new ArrayList<@Nullable Object>();
            for (Field field : schema.fields()) row.add(value(object, field));
            for (Map.Entry<String, JsonNode> other : object.properties())
                if (UnknownFields.isUnknown(other.getKey(), schema)
                        && !other.getValue().isNull()
                        && unknownNames.size() < MOST_UNKNOWN_NAMES) unknownNames.add(other.getKey());
            sink.row(row);
        });
    }

    @Override
    public boolean hasPassedOver(String column) {
        return unknownNames.contains(column);
    }

    private static boolean couldBeFor(Field column, JsonNode value) {
        return !column.name().equals("ts") || value.isContainerNode() || UnknownFields.couldBeTime(value.asText());
    }

    private @Nullable Object value(JsonNode object, Field field) {
        JsonNode value = object.path(field.name());
        if (value.isMissingNode() && !field.added() && !StreamDefinition.IMPLICIT_COLUMNS.contains(field.name()))
            for (Map.Entry<String, JsonNode> other : object.properties())
                if (UnknownFields.isUnknown(other.getKey(), schema) && couldBeFor(field, other.getValue()))
                    throw new MalformedException(UnknownFields.complaint(other.getKey(), field.name()));
        if (value.isContainerNode()) throw new MalformedException(field.name() + " must be a single value");
        if (value.isMissingNode() || value.isNull()) return null;
        return switch (field.type().kind()) {
            case VARCHAR -> value.asText();
            case BIGINT, DECIMAL, DOUBLE ->
                value.isNumber() ? TextValues.plainNumber(value.asText()) : values.parse(field, value.asText());
            case TIMESTAMP, BOOLEAN, INET, CIDR -> values.parse(field, Records.plainText(value));
        };
    }
}
