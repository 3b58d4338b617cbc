package dev.braid.history.job;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows that answer a question.
 *
 * @param values row after row, each value as {@link #writeValue} wrote it, in the text that PostgreSQL would give
 */
public record Answer(List<Column> columns, int rowCount, byte[] values, Remarks remarks) {
    /** A node holds a whole answer in memory. */
    public static final int MOST_BYTES = 8 << 20;

    public static final Answer NONE = new Answer(List.of(), 0, new byte[0]);

    /** A column of an answer. */
    public record Column(String name, ValueType type) {}

    /**
     * What the windows that the question could read said besides their rows.
     *
     * @param cut the queries of which one had {@code more_rows}
     * @param partial those of which one was partial
     * @param stale those whose newest windows are overdue, each with the first that the answer lacks
     */
    public record Remarks(List<String> leftOutSites, List<String> cut, List<String> partial, Map<String, Long> stale) {
        public static final Remarks NONE = new Remarks(List.of(), List.of(), List.of(), Map.of());
    }

    public Answer(List<Column> columns, int rowCount, byte[] values) {
        this(columns, rowCount, values, Remarks.NONE);
    }

    public Answer with(Remarks said) {
        return new Answer(columns, rowCount, values, said);
    }

    public Answer leavingOut(List<String> sites) {
        return with(new Remarks(sites, remarks.cut, remarks.partial, remarks.stale));
    }

    public List<String> leftOutSites() {
        return remarks.leftOutSites;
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
        out.varint(rowCount).bytes(values);
        for (List<String> names : List.of(remarks.leftOutSites, remarks.cut, remarks.partial))
            out.list(names, WireWriter::text);
        out.list(
                List.copyOf(remarks.stale.entrySet()),
                (_, end) -> out.text(end.getKey()).varint(end.getValue()));
    }

    public static Answer readFrom(WireReader in) {
        List<Column> columns = in.list(_ -> new Column(in.text(), in.oneOf(ValueType.values())));
        return new Answer(
                columns,
                in.bounded(Integer.MAX_VALUE),
                in.bytes(),
                new Remarks(
                        in.list(WireReader::text),
                        in.list(WireReader::text),
                        in.list(WireReader::text),
                        readStale(in)));
    }

    private static Map<String, Long> readStale(WireReader in) {
        var stale = new TreeMap<String, Long>();
        for (var end : in.list(_ -> Map.entry(in.text(), in.varint()))) stale.put(end.getKey(), end.getValue());
        return stale;
    }
}
