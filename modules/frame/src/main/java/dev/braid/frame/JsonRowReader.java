package dev.braid.frame;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.io.SerializedString;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Appends JSON objects to rows. A column that an object leaves out is null. One thread at a time. */
final class JsonRowReader {
    private final Rows rows;
    private final Schema schema;
    private final SerializedString[] names;
    private final List<String> extras = new ArrayList<>();
    private @Nullable String source;
    private @Nullable String problem;
    private @Nullable String unknown;
    private @Nullable String unknownTime;

    JsonRowReader(Rows rows) {
        this.rows = rows;
        schema = rows.schema();
        names = schema.fields().stream()
                .map(field -> new SerializedString(field.name()))
                .toArray(SerializedString[]::new);
    }

    /**
     * Consumes the value that starts at the parser's current token. Returns null if that added a row, and otherwise
     * what is wrong with it. {@link RowRules} has the checks that remain.
     */
    @Nullable
    String read(JsonParser json, RowNotes notes) throws IOException {
        if (json.currentToken() != JsonToken.START_OBJECT) {
            json.skipChildren();
            return "a row must be an object";
        }
        int row = rows.size();
        extras.clear();
        source = null;
        problem = null;
        unknown = null;
        unknownTime = null;
        for (int expected = 0; ; ) {
            boolean inOrder =
                    json.nextFieldName(names[Math.min(expected, names.length - 1)]) && expected < names.length;
            if (json.currentToken() != JsonToken.FIELD_NAME) break;
            int column = inOrder ? expected : schema.indexOf(json.currentName());
            readValue(json, column, row, notes);
            if (column >= 0) expected = column + 1;
        }
        for (int column = 0; column < names.length; column++)
            if (rows.column(column).size() == row) leaveOut(column);
        if (problem != null) rows.truncate(row);
        else notes.addRow(source, extras);
        return problem;
    }

    private void readValue(JsonParser json, int column, int row, RowNotes notes) throws IOException {
        String name = json.currentName();
        JsonToken token = json.nextToken();
        boolean isNull = token == JsonToken.VALUE_NULL;
        try {
            if (column >= 0) {
                notes.hasLaterFields |= !isNull && schema.field(column).added();
                JsonValues.expect(rows.column(column).size() == row, "given once");
                JsonValues.append(json, token, schema.field(column).type(), rows.column(column));
            } else if (UnknownFields.isUnknown(name, schema)) {
                notes.hasLaterFields |= !isNull;
                readUnknown(json, name, token);
            } else if (name.equals("source") && !isNull) {
                notes.hasLaterFields = true;
                readSource(json, token);
            }
        } catch (MalformedException e) {
            if (problem == null) problem = name + ": " + e.getMessage();
        }
        if (token.isStructStart()) json.skipChildren();
    }

    /** Keeps the value if some column could hold it. */
    private void readUnknown(JsonParser json, String name, JsonToken token) throws IOException {
        unknown = name;
        if (couldBeTime(json, token)) unknownTime = name;
        if (token == JsonToken.VALUE_NULL || token.isStructStart() || json.isNaN()) return;
        String text = json.getText();
        if (!JsonValues.isUnicode(name) || !JsonValues.isUnicode(text)) return;
        extras.add(name);
        extras.add(
                token == JsonToken.VALUE_STRING
                        ? '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"'
                        : text);
    }

    /** A probe's number is as good as its name. */
    private void readSource(JsonParser json, JsonToken token) throws IOException {
        source = token == JsonToken.VALUE_NUMBER_INT ? json.getText() : JsonValues.text(json, token);
        JsonValues.expect(RowSieve.isSource(source), "text of " + RowSieve.SOURCE_RULE);
    }

    private static boolean couldBeTime(JsonParser json, JsonToken token) throws IOException {
        return token.isStructStart() || UnknownFields.couldBeTime(json.getText());
    }

    /** A row with no {@code ts} may be given the present, so only a field that could be its time casts doubt on it. */
    private void leaveOut(int column) {
        rows.column(column).addNull();
        String name = schema.field(column).name();
        String suspect = name.equals("ts") ? unknownTime : unknown;
        if (problem == null && suspect != null && !schema.field(column).added())
            problem = UnknownFields.complaint(suspect, name);
    }
}
