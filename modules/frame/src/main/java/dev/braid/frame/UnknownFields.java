package dev.braid.frame;

import java.util.regex.Pattern;

/**
 * A row may have fields that are not columns, and may leave columns out. One that does both may have misspelt a column,
 * which would silently become a null, and that may mean a lost packet.
 */
public final class UnknownFields {
    private static final int MOST_QUOTED_CHARS = 60;

    /** The digits of seconds since 1970, or of a date or a time of day in any order. */
    private static final Pattern TIME = Pattern.compile("\\d{9}|\\d[eE]|\\d:\\d\\d|\\d[-/]\\d+[-/]\\d");

    private UnknownFields() {}

    public static boolean isUnknown(String field, Schema schema) {
        return schema.indexOf(field) < 0 && !StreamDefinition.IMPLICIT_COLUMNS.contains(field);
    }

    /** A row needs no {@code ts}, so only a field with such a value may be a misspelling of it. */
    public static boolean couldBeTime(String value) {
        return TIME.matcher(value).find();
    }

    /** Why a row that has an unknown field and lacks a column is refused. */
    public static String complaint(String unknown, String missing) {
        return "there is no column " + unknown.substring(0, Math.min(MOST_QUOTED_CHARS, unknown.length())) + ", and "
                + missing + " is missing";
    }
}
