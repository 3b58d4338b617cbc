package dev.braid.history.job;

import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.util.Locale;

/** The types of an answer's values, as PostgreSQL numbers and names them. Any other is given as text. */
public enum ValueType {
    BOOL(16, "boolean"),
    INT2(21, "smallint"),
    INT4(23, "integer"),
    INT8(20, "bigint"),
    FLOAT8(701, "double precision"),
    NUMERIC(1700, "numeric"),
    TEXT(25, "text"),
    DATE(1082, "date"),
    TIMESTAMP(1114, "timestamp without time zone"),
    TIMESTAMPTZ(1184, "timestamp with time zone"),
    INTERVAL(1186, "interval");

    /** The text of a timestamp. One with a time zone is in UTC, and ends in {@link #UTC}. */
    public static final DateTimeFormatter TIME = new DateTimeFormatterBuilder()
            .appendPattern("uuuu-MM-dd HH:mm:ss")
            .appendFraction(ChronoField.MICRO_OF_SECOND, 0, 6, true)
            .toFormatter(Locale.ROOT);

    public static final String UTC = "+00";

    public final int oid;
    public final String sqlName;

    ValueType(int oid, String sqlName) {
        this.oid = oid;
        this.sqlName = sqlName;
    }

    public static LocalDateTime timeOf(String text) {
        return LocalDateTime.parse(text.endsWith(UTC) ? text.substring(0, text.length() - UTC.length()) : text, TIME);
    }

    public static ValueType ofDuckDb(String type) {
        return switch (type) {
            case "BOOLEAN" -> BOOL;
            case "TINYINT", "UTINYINT", "SMALLINT" -> INT2;
            case "USMALLINT", "INTEGER" -> INT4;
            case "UINTEGER", "BIGINT" -> INT8;
            case "FLOAT", "DOUBLE" -> FLOAT8;
            case "UBIGINT", "HUGEINT", "UHUGEINT" -> NUMERIC;
            case "DATE" -> DATE;
            case "TIMESTAMP" -> TIMESTAMP;
            case "TIMESTAMP WITH TIME ZONE" -> TIMESTAMPTZ;
            case "INTERVAL" -> INTERVAL;
            default -> type.startsWith("DECIMAL(") && type.endsWith(")") ? NUMERIC : TEXT;
        };
    }
}
