package dev.braid.frame;

import dev.braid.wire.Digest;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;

/** Finds a request's rows in a stored batch with other bytes: in another order or encoding, or parsed with other columns. */
public final class SameRows {
    private final Schema schema;

    /** The added columns that the stored batch can't tell about. */
    private final BitSet dropped = new BitSet();

    private final boolean withExtras;
    private final boolean withSources;

    private SameRows(Batch stored, boolean keptAllFields, Schema schema) {
        this.schema = schema;
        withExtras = keptAllFields;
        withSources = keptAllFields || stored.isRelay();
        if (keptAllFields) return;
        var rows = new Rows(schema);
        stored.appendTo(rows);
        for (int c = 0; c < schema.size(); c++)
            dropped.set(c, schema.field(c).added() && BatchColumns.isAllNull(rows.column(c)));
    }

    /**
     * Whether the stored batch has every row of the offered one, as often. It decodes both, which must {@link Batch#fits fit}
     * the schema.
     *
     * @param keptAllFields false if a release before 0.5 stored it, and dropped whatever was no column then
     */
    public static boolean areIn(Batch stored, boolean keptAllFields, Batch offered, Schema schema) {
        var comparison = new SameRows(stored, keptAllFields, schema);
        Iterator<Digest> held = comparison.sortedRows(stored).iterator();
        for (Digest row : comparison.sortedRows(offered)) if (!skipTo(row, held)) return false;
        return true;
    }

    /** Equal for rows that have the same values in these columns, in whatever form they were sent. */
    public static Digest digestOf(Rows rows, int row, List<Integer> columns) {
        var out = new WireWriter();
        for (int column : columns) writeMeaning(rows, column, row, out);
        return Digest.of(out.array(), 0, out.size());
    }

    private static void writeMeaning(Rows rows, int column, int row, WireWriter out) {
        Column values = rows.column(column);
        if (values instanceof NetColumn nets) {
            Net net = nets.get(row).unmapped();
            out.bool(nets.isNull(row)).i64(net.high()).i64(net.low()).varint(net.shape());
        } else if (rows.schema().field(column).type().equals(Type.DOUBLE)) {
            // Adding zero turns minus zero into zero.
            double number = Double.longBitsToDouble(rows.longs(column).get(row)) + 0.0;
            out.bool(values.isNull(row)).i64(Double.doubleToRawLongBits(number));
        } else write(values, row, out);
    }

    private static boolean skipTo(Digest wanted, Iterator<Digest> sorted) {
        while (sorted.hasNext()) if (sorted.next().equals(wanted)) return true;
        return false;
    }

    private List<Digest> sortedRows(Batch batch) {
        var digests = new ArrayList<Digest>(batch.rowCount());
        var out = new WireWriter();
        var rows = new Rows(schema);
        for (Batch part : batch.parts()) {
            rows.truncate(0);
            part.appendTo(rows);
            ExtraFields extras = part.extras();
            for (int row = 0; row < rows.size(); row++) {
                out.clear().text(withSources ? part.source() : "");
                for (int c = 0; c < schema.size(); c++) if (!dropped.get(c)) write(rows.column(c), row, out);
                if (withExtras)
                    extras.beyond(schema, row)
                            .forEach((name, json) -> out.text(name).text(json));
                digests.add(Digest.of(out.array(), 0, out.size()));
            }
        }
        digests.sort(null);
        return digests;
    }

    private static void write(Column column, int row, WireWriter out) {
        out.bool(column.isNull(row));
        switch (column) {
            case LongColumn longs -> out.i64(longs.get(row));
            case TextColumn texts -> out.text(texts.get(row));
            case NetColumn nets ->
                out.i64(nets.highs()[row]).i64(nets.lows()[row]).varint(nets.shapes()[row]);
        }
    }
}
