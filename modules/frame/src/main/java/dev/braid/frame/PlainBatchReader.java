package dev.braid.frame;

import dev.braid.frame.PlainJson.Token;
import dev.braid.wire.MalformedException;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Reads a batch in {@link PlainJson}, several times as fast as a general parser. It gives up on any other body, and on
 * one with a row that it can't read, so only the general parser says what is wrong.
 */
final class PlainBatchReader {
    private static final Token SOURCE = Token.name("source");
    private static final Token SITE = Token.name("site");
    private static final Token REGION = Token.name("region");
    private static final Token FROM = Token.name("from");
    private static final Token UNTIL = Token.name("until");
    private static final Token LAST = Token.name("last");
    private static final Token ROWS = Token.name("rows");
    private static final Token LATE_WINDOWS = Token.name("late_windows");

    private final Rows rows;
    private final int mostRows;
    private final Token[] names;
    private final Token[] nextNames;
    private final Type[] types;

    PlainBatchReader(Rows rows, int mostRows) {
        this.rows = rows;
        this.mostRows = mostRows;
        names = new Token[rows.schema().size()];
        nextNames = new Token[names.length];
        types = new Type[names.length];
        for (int c = 0; c < names.length; c++) {
            names[c] = Token.name(rows.schema().field(c).name());
            nextNames[c] = Token.nextName(rows.schema().field(c).name());
            types[c] = rows.schema().field(c).type();
        }
    }

    /** Replaces the rows with the body's. Returns null if it gives up. */
    @Nullable
    BatchHeader read(byte[] body) {
        rows.truncate(0);
        var json = new PlainJson(body);
        var header = new BatchHeader();
        try {
            for (boolean more = json.open('{', '}'); more; more = json.more('}')) readField(json, header);
        } catch (PlainJson.NotPlain | MalformedException e) {
            return null;
        }
        return json.atEnd() ? header : null;
    }

    private void readField(PlainJson json, BatchHeader header) {
        if (json.take(SOURCE)) header.source = json.text();
        else if (json.take(FROM)) header.from = json.integer();
        else if (json.take(UNTIL)) header.until = json.integer();
        else if (json.take(ROWS)) readRows(json, header);
        else if (json.take(LAST)) header.last = json.bool();
        else if (json.take(SITE)) header.site = json.takeNull() ? header.site : json.text();
        else if (json.take(REGION)) header.region = json.takeNull() ? header.region : json.text();
        else {
            PlainJson.require(json.take(LATE_WINDOWS));
            header.lateWindows = new ArrayList<>();
            for (boolean more = json.open('[', ']'); more; more = json.more(']')) {
                PlainJson.require(header.lateWindows.size() < mostRows);
                header.lateWindows.add(json.integer());
            }
        }
    }

    private void readRows(PlainJson json, BatchHeader header) {
        PlainJson.require(!header.hasRows);
        header.hasRows = true;
        int row = 0;
        for (boolean more = json.open('[', ']'); more; more = json.more(']')) readRow(json, row++);
    }

    private void readRow(PlainJson json, int row) {
        PlainJson.require(row < mostRows);
        int given = 0;
        for (int index = json.open('{', '}') ? takeName(json, 0) : -1; index >= 0; index = nextName(json, index + 1)) {
            Column column = rows.column(index);
            PlainJson.require(column.size == row);
            if (json.takeNull()) column.addNull();
            else readValue(json, types[index], column);
            given++;
        }
        if (given == names.length) return;
        for (int c = 0; c < names.length; c++)
            if (rows.column(c).size == row) rows.column(c).addNull();
    }

    /** The column of a row's next field, or -1 at its end. */
    private int nextName(PlainJson json, int likely) {
        if (likely < names.length && json.take(nextNames[likely])) return likely;
        return json.more('}') ? takeName(json, likely) : -1;
    }

    private int takeName(PlainJson json, int likely) {
        if (likely < names.length && json.take(names[likely])) return likely;
        for (int c = 0; c < names.length; c++) if (json.take(names[c])) return c;
        throw new PlainJson.NotPlain();
    }

    private static void readValue(PlainJson json, Type type, Column column) {
        switch (type.kind()) {
            case BIGINT, TIMESTAMP -> ((LongColumn) column).add(json.integer());
            case DECIMAL -> ((LongColumn) column).add(JsonValues.decimal(json.decimal(), type.scale()));
            case DOUBLE -> ((LongColumn) column).add(Double.doubleToLongBits(Double.parseDouble(json.decimal())));
            case BOOLEAN -> ((LongColumn) column).add(json.bool() ? 1 : 0);
            case VARCHAR -> ((TextColumn) column).add(json.text());
            case INET -> ((NetColumn) column).add(json.address());
            case CIDR -> ((NetColumn) column).add(json.prefix());
        }
    }
}
