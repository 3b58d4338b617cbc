package dev.braid.history.job;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows that answer a question.
 *
 * @param values row after row, each value as {@link #writeValue} wrote it, in the text that PostgreSQL would give
 * @param leftOutSites those that some window which the question could read left out
 */
public record Answer(List<Column> columns, int rowCount, byte[] values, List<String> leftOutSites) {
    /** A node holds a whole answer in memory. */
    public static final int MOST_BYTES = 8 << 20;

    public static final Answer NONE = new Answer(List.of(), 0, new byte[0]);

    /** A column of an answer. */
    public record Column(String name, ValueType type) {}

    public Answer(List<Column> columns, int rowCount, byte[] values) {
        this(columns, rowCount, values, List.of());
    }

    public Answer leavingOut(List<String> sites) {
        return new Answer(columns, rowCount, values, sites);
    }

    public static void writeValue(WireWriter out, @Nullable String value) {
        out.bool(value != null);
        if (value != null) out.text(value);
    }

    public static @Nullable String readValue(WireReader in) {
        return in.bool() ? in.text() : null;
    }

    /** One column of text. */
    public static Answer ofTexts(String column, List<String> texts) {
        var values = new WireWriter();
        texts.forEach(text -> writeValue(values, text));
        return new Answer(List.of(new Column(column, ValueType.TEXT)), texts.size(), values.toBytes());
    }

    public void writeTo(WireWriter out) {
        out.list(
                columns, (_, column) -> out.text(column.name()).u8(column.type().ordinal()));
        out.varint(rowCount).bytes(values).list(leftOutSites, WireWriter::text);
    }

    public static Answer readFrom(WireReader in) {
        List<Column> columns = in.list(_ -> new Column(in.text(), in.oneOf(ValueType.values())));
        return new Answer(columns, in.bounded(Integer.MAX_VALUE), in.bytes(), in.list(WireReader::text));
    }
}
