package dev.braid.history.job;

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
    INTERVAL(1186, "interval"),
    INET(869, "inet"),
    CIDR(650, "cidr"),
    /** Only a question about the catalog gives one. */
    TEXTS(1009, "text[]");

    public final int oid;
    public final String sqlName;

    ValueType(int oid, String sqlName) {
        this.oid = oid;
        this.sqlName = sqlName;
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
            case "VARCHAR[]" -> TEXTS;
            default -> type.startsWith("DECIMAL(") && type.endsWith(")") ? NUMERIC : TEXT;
        };
    }
}
