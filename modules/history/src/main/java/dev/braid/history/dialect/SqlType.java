package dev.braid.history.dialect;

import dev.braid.history.job.ValueType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A type of PostgreSQL's, and how the engine holds it.
 *
 * @param scale that of all values of a numeric, which is then a DECIMAL. One whose values differ in that is held as text.
 */
public record SqlType(ValueType kind, int scale) {
    /** With more, a DECIMAL has too little room before the point. */
    static final int MOST_SCALE = 18;

    private static final int OPEN = -1;

    /** Of a quoted constant, a NULL or a parameter, which takes its type from its place. */
    static final SqlType UNKNOWN = new SqlType(ValueType.TEXT, OPEN);

    static final SqlType NUMERIC = new SqlType(ValueType.NUMERIC, OPEN);
    static final SqlType BOOL = of(ValueType.BOOL);
    static final SqlType INT4 = of(ValueType.INT4);
    static final SqlType INT8 = of(ValueType.INT8);
    static final SqlType FLOAT8 = of(ValueType.FLOAT8);
    static final SqlType TEXT = of(ValueType.TEXT);
    static final SqlType TIMESTAMPTZ = of(ValueType.TIMESTAMPTZ);
    static final SqlType INTERVAL = of(ValueType.INTERVAL);
    static final SqlType INET = of(ValueType.INET);
    static final SqlType CIDR = of(ValueType.CIDR);

    /** Each type is cast implicitly to those after it, and the last is the one that PostgreSQL prefers. */
    private static final List<List<ValueType>> LADDERS = List.of(
            List.of(ValueType.INT2, ValueType.INT4, ValueType.INT8, ValueType.NUMERIC, ValueType.FLOAT8),
            List.of(ValueType.DATE, ValueType.TIMESTAMP, ValueType.TIMESTAMPTZ),
            List.of(ValueType.CIDR, ValueType.INET));

    public static SqlType of(ValueType kind) {
        return new SqlType(kind, kind == ValueType.NUMERIC ? OPEN : 0);
    }

    public static SqlType fixed(int scale) {
        return new SqlType(ValueType.NUMERIC, scale);
    }

    static @Nullable SqlType named(String name) {
        ValueType kind = switch (name) {
            case "bool", "boolean" -> ValueType.BOOL;
            case "int2", "smallint" -> ValueType.INT2;
            case "int4", "int", "integer" -> ValueType.INT4;
            case "int8", "bigint" -> ValueType.INT8;
            case "numeric", "decimal" -> ValueType.NUMERIC;
            case "float8", "float", "double" -> ValueType.FLOAT8;
            case "text", "varchar" -> ValueType.TEXT;
            case "date" -> ValueType.DATE;
            case "timestamp" -> ValueType.TIMESTAMP;
            case "timestamptz" -> ValueType.TIMESTAMPTZ;
            case "interval" -> ValueType.INTERVAL;
            case "inet" -> ValueType.INET;
            case "cidr" -> ValueType.CIDR;
            default -> null;
        };
        return kind == null ? null : of(kind);
    }

    boolean isUnknown() {
        return equals(UNKNOWN);
    }

    boolean isFixed() {
        return kind == ValueType.NUMERIC && scale != OPEN;
    }

    boolean isInteger() {
        return kind == ValueType.INT2 || kind == ValueType.INT4 || kind == ValueType.INT8;
    }

    boolean isAddress() {
        return kind == ValueType.INET || kind == ValueType.CIDR;
    }

    /** Whether equal values can be held differently, as 1.0 and 1.00 are, or a day and 24 hours. */
    boolean hasSpellings() {
        return equals(NUMERIC) || equals(INTERVAL);
    }

    boolean widensTo(SqlType other) {
        return ladder().indexOf(other.kind) >= ladder().indexOf(kind);
    }

    boolean isPreferred() {
        return ladder().getLast() == kind;
    }

    List<ValueType> ladder() {
        return LADDERS.stream()
                .filter(ladder -> ladder.contains(kind))
                .findFirst()
                .orElse(List.of(kind));
    }

    String inEngine() {
        return switch (kind) {
            case BOOL -> "BOOLEAN";
            case INT2 -> "SMALLINT";
            case INT4 -> "INTEGER";
            case INT8 -> "BIGINT";
            case FLOAT8 -> "DOUBLE";
            case NUMERIC -> isFixed() ? "DECIMAL(38, " + scale + ")" : "VARCHAR";
            case TEXT, TEXTS, INET, CIDR -> "VARCHAR";
            case DATE -> "DATE";
            case TIMESTAMP, TIMESTAMPTZ -> "TIMESTAMPTZ";
            case INTERVAL -> "INTERVAL";
        };
    }

    @Override
    public String toString() {
        return isUnknown() ? "unknown" : kind.sqlName;
    }
}
