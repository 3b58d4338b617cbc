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

    /** A row's fields that were no columns when its file was written, and its times that no engine could read, as JSON. */
    public static final String OTHER_FIELDS = "braid_other_fields";

    /** The version in the names of files that have the other fields. Release 0.5 wrote 0. */
    public static final long LAYOUT = 1;

    private RawColumns() {}

    /** The stream's own, then the source, the other fields and the arrival. Files have the site and region as well. */
    public static Schema of(Schema stream) {
        return of(stream, LAYOUT);
    }

    public static Schema of(Schema stream, long layout) {
        boolean hasOtherFields = layout == LAYOUT;
        var fields = new ArrayList<Field>();
        for (Field field : stream.fields()) {
            boolean clashes = List.of(LATE, ARRIVAL, OTHER_FIELDS)
                    .contains(field.name().toLowerCase(Locale.ROOT).replaceFirst("_+$", ""));
            fields.add(new Field(
                    clashes ? field.name() + "_" : field.name(),
                    field.type(),
                    field.nullable()
                            || (hasOtherFields
                                    && !fields.isEmpty()
                                    && field.type().equals(Type.TIMESTAMP))));
        }
        fields.add(new Field("source", Type.VARCHAR, false));
        if (hasOtherFields) fields.add(new Field(OTHER_FIELDS, Type.VARCHAR, true));
        fields.add(new Field(ARRIVAL, Type.TIMESTAMP, true));
        return new Schema(List.copyOf(fields));
    }

    /** The files' columns that questions see, under the names that they see. */
    public static Schema withShownNames(Schema stream) {
        return new Schema(of(stream).fields().stream()
                .filter(field -> !List.of(OTHER_FIELDS, ARRIVAL).contains(field.name()))
                .map(field -> isLikeAHiddenOne(field.name())
                        ? new Field(
                                field.name().substring(0, field.name().length() - 1), field.type(), field.nullable())
                        : field)
                .toList());
    }

    public static String fileNameOfShown(String column) {
        return isLikeAHiddenOne(column) ? column + "_" : column;
    }

    private static boolean isLikeAHiddenOne(String column) {
        return List.of(ARRIVAL, OTHER_FIELDS)
                .contains(column.toLowerCase(Locale.ROOT).replaceFirst("_+$", ""));
    }

    /** As questions see them. */
    public static List<StoredColumn> shown(Schema stream) {
        var columns = new ArrayList<>(StoredColumn.of(withShownNames(stream)));
        columns.addAll(List.of(
                new StoredColumn("site", "VARCHAR"),
                new StoredColumn("region", "VARCHAR"),
                new StoredColumn(LATE, "BOOLEAN")));
        return columns;
    }
}
