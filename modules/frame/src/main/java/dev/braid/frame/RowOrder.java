package dev.braid.frame;

import dev.braid.wire.Digest;
import java.util.List;
import java.util.stream.IntStream;

/** One order for any rows, so that the same rows have the same bytes. Stored identities rest on it, so it never changes. */
public final class RowOrder {
    private RowOrder() {}

    private static Digest digest(Batch batch, Schema schema) {
        var rows = new Rows(schema);
        batch.appendTo(rows);
        return Batch.digestOf(
                new Batch.Head(batch.source(), batch.from(), batch.until(), batch.last(), batch.oneOff(), null),
                rows,
                of(rows));
    }

    /** Equal for two batches that differ at most in the order of their rows, whichever empty columns the stream ends with. */
    public static Digest identity(Batch batch, Schema schema) {
        List<Field> fields = schema.fields();
        return digest(
                batch,
                new Schema(IntStream.range(0, fields.size())
                        .mapToObj(i ->
                                new Field(fields.get(i).name(), fields.get(i).type(), true, i > 0))
                        .toList()));
    }

    /** The numbers of the rows, in this order. */
    static int[] of(Rows rows) {
        return IntStream.range(0, rows.size())
                .boxed()
                .sorted((one, other) -> compare(rows, one, other))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    private static int compare(Rows rows, int one, int other) {
        int order = 0;
        for (int index = 0; order == 0 && index < rows.schema().size(); index++)
            order = compare(rows.column(index), one, other);
        return order != 0
                ? order
                : Long.compare(rows.order().place(one), rows.order().place(other));
    }

    private static int compare(Column column, int one, int other) {
        if (column.isNull(one) || column.isNull(other))
            return Boolean.compare(column.isNull(one), column.isNull(other));
        return switch (column) {
            case LongColumn longs -> Long.compare(longs.get(one), longs.get(other));
            case TextColumn texts -> texts.get(one).compareTo(texts.get(other));
            case NetColumn nets -> {
                int order = Long.compare(nets.highs()[one], nets.highs()[other]);
                if (order == 0) order = Long.compare(nets.lows()[one], nets.lows()[other]);
                yield order != 0 ? order : Short.compare(nets.shapes()[one], nets.shapes()[other]);
            }
        };
    }
}
