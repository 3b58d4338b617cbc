package dev.braid.frame;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.SerializedString;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Appends JSON objects to rows. A column that an object leaves out is null. One thread at a time. */
public final class JsonRowReader {
    /** The digits of seconds since 1970, or of a date or a time of day in any order. */
    private static final Pattern TIME = Pattern.compile("\\d{9}|\\d[eE]|\\d:\\d\\d|\\d[-/]\\d+[-/]\\d");

    private final Rows rows;
    private final Schema schema;
    private final SerializedString[] names;
    private @Nullable String problem;
    private @Nullable String unknown;
    private @Nullable String unknownTime;

    public JsonRowReader(Rows rows) {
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
    public @Nullable String read(JsonParser json) throws IOException {
        if (json.currentToken() != JsonToken.START_OBJECT) {
            json.skipChildren();
            return "a row must be an object";
        }
        int row = rows.size();
        problem = null;
        unknown = null;
        unknownTime = null;
        for (int expected = 0; ; ) {
            boolean inOrder =
                    json.nextFieldName(names[Math.min(expected, names.length - 1)]) && expected < names.length;
            if (json.currentToken() != JsonToken.FIELD_NAME) break;
            int column = inOrder ? expected : schema.indexOf(json.currentName());
            readValue(json, column, row);
            if (column >= 0) expected = column + 1;
        }
        for (int column = 0; column < names.length; column++)
            if (rows.column(column).size() == row) leaveOut(column);
        if (problem != null) rows.truncate(row);
        return problem;
    }

    private void readValue(JsonParser json, int column, int row) throws IOException {
        String name = json.currentName();
        JsonToken token = json.nextToken();
        if (column < 0 && UnknownFields.isUnknown(name, schema)) {
            unknown = name;
            if (couldBeTime(json, token)) unknownTime = name;
        }
        if (column >= 0)
            try {
                JsonValues.expect(rows.column(column).size() == row, "given once");
                JsonValues.append(json, token, schema.field(column).type(), rows.column(column));
            } catch (MalformedException e) {
                if (problem == null) problem = schema.field(column).name() + ": " + e.getMessage();
            }
        if (token.isStructStart()) json.skipChildren();
    }

    private static boolean couldBeTime(JsonParser json, JsonToken token) throws IOException {
        return token.isStructStart() || TIME.matcher(json.getText()).find();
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
