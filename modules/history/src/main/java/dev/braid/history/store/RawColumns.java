package dev.braid.history.store;

import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The columns of a stream's files. */
public final class RawColumns {
    public static final String TIME = "ts";
    public static final String LATE = "late";

    /** The start of the window in which a late row arrived. Null for a row that was on time. */
    public static final String ARRIVAL = "arrival_time";

    /** A row's fields that were no columns when its file was written, for those that are added later. */
    public static final String OTHER_FIELDS = "other_fields";

    private RawColumns() {}

    /** The stream's own, then the source, the other fields and the arrival. Files have the site and region as well. */
    public static Schema of(Schema stream) {
        var fields = new ArrayList<Field>();
        for (Field field : stream.fields()) {
            boolean clashes = List.of(LATE, ARRIVAL, OTHER_FIELDS)
                    .contains(field.name().toLowerCase(Locale.ROOT).replaceFirst("_+$", ""));
            fields.add(new Field(clashes ? field.name() + "_" : field.name(), field.type(), field.nullable()));
        }
        fields.add(new Field("source", Type.VARCHAR, false));
        fields.add(new Field(OTHER_FIELDS, Type.VARCHAR, true));
        fields.add(new Field(ARRIVAL, Type.TIMESTAMP, true));
        return new Schema(List.copyOf(fields));
    }

    /** As questions see them. */
    public static List<StoredColumn> shown(Schema stream) {
        var columns = new ArrayList<>(StoredColumn.of(of(stream)));
        columns.removeIf(column -> List.of(OTHER_FIELDS, ARRIVAL).contains(column.name()));
        columns.addAll(List.of(
                new StoredColumn("site", "VARCHAR"),
                new StoredColumn("region", "VARCHAR"),
                new StoredColumn(LATE, "BOOLEAN")));
        return columns;
    }
}
