package dev.braid.history.engine;

import dev.braid.frame.Column;
import dev.braid.frame.Field;
import dev.braid.frame.LongColumn;
import dev.braid.frame.NetColumn;
import dev.braid.frame.NetText;
import dev.braid.frame.OtherFields;
import dev.braid.frame.Schema;
import dev.braid.frame.TextColumn;
import dev.braid.frame.Type;
import dev.braid.history.job.Job;
import dev.braid.history.store.RawColumns;
import dev.braid.history.store.SpoolWriter;
import dev.braid.history.store.StoredColumn;
import dev.braid.history.values.JavaFunction;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives older files the columns that their stream has gained since, from their rows' other fields, by the code that queries use. */
final class AddedColumns {
    private final Database database;
    private final List<Field> fields;
    private final BitSet registered = new BitSet();

    AddedColumns(Database database, List<Job.Declared> stream) {
        this.database = database;
        fields = stream.stream()
                .map(column -> new Field(column.name(), Type.parse(column.type()), true))
                .toList();
    }

    /** The scan with those columns, in the place of its other fields. Where a file has none, reading such a column fails the question. */
    String fillIn(Scans.Scan scan) throws SQLException {
        List<StoredColumn> stored = StoredColumn.of(RawColumns.of(new Schema(fields)));
        var items = new StringBuilder(
                scan.hasOtherFields() ? "SELECT * EXCLUDE (" + RawColumns.OTHER_FIELDS + ")" : "SELECT *");
        for (int c = fields.size() - 1;
                c > 0 && SpoolWriter.shapeOf(new Schema(fields.subList(0, c + 1))) != scan.shape();
                c--) {
            String text =
                    scan.hasOtherFields() ? functionFor(c) + "(" + RawColumns.OTHER_FIELDS + ")" : unknown(c, scan);
            String value = text + "::" + Scans.typeInJson(stored.get(c));
            items.append(", ")
                    .append(Scans.fromJson(value, stored.get(c)))
                    .append(" AS ")
                    .append(Database.name(stored.get(c).name()));
        }
        return items + " FROM (" + scan.sql() + ")";
    }

    private String unknown(int column, Scans.Scan scan) {
        Instant end = Instant.ofEpochSecond(scan.endWindow());
        return "error("
                + Database.text("the files of the rows before " + end + " don't say whether those had "
                        + fields.get(column).name() + ". To do without, add: ts >= '" + end + "'")
                + ")";
    }

    private String functionFor(int column) throws SQLException {
        String name = "braid_added_" + column;
        Field field = fields.get(column);
        if (!registered.get(column))
            database.addFunction(name, new JavaFunction(1, others -> textOf(others[0], field)));
        registered.set(column);
        return name;
    }

    private static @Nullable String textOf(String others, Field field) {
        Column value = Column.of(field.type());
        OtherFields.appendValue(others, field, value);
        if (value.isNull(0)) return null;
        return switch (value) {
            case TextColumn texts -> texts.get(0);
            case NetColumn nets ->
                field.type().equals(Type.CIDR)
                        ? NetText.formatPrefix(nets.get(0).unmapped())
                        : NetText.formatAddress(nets.get(0).unmapped());
            case LongColumn longs ->
                field.type().equals(Type.DOUBLE)
                        ? Double.toString(Double.longBitsToDouble(longs.get(0)))
                        : BigDecimal.valueOf(longs.get(0), field.type().scale()).toPlainString();
        };
    }
}
