package dev.braid.frame;

/**
 * A row may have fields that are not columns, and may leave columns out. One that does both may have misspelt a column,
 * which would silently become a null, and that may mean a lost packet.
 */
public final class UnknownFields {
    private static final int MOST_QUOTED_CHARS = 60;

    private UnknownFields() {}

    public static boolean isUnknown(String field, Schema schema) {
        return schema.indexOf(field) < 0 && !StreamDefinition.IMPLICIT_COLUMNS.contains(field);
    }

    /** Why a row that has an unknown field and lacks a column is refused. */
    public static String complaint(String unknown, String missing) {
        return "there is no column " + unknown.substring(0, Math.min(MOST_QUOTED_CHARS, unknown.length())) + ", and "
                + missing + " is missing";
    }
}
