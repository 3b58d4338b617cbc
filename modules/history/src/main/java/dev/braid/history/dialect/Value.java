package dev.braid.history.dialect;

import dev.braid.history.job.ValueType;
import java.math.BigDecimal;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A translated expression.
 *
 * @param sql the engine's, which can stand as an operand
 * @param plain that of a constant, or null if it is NULL
 * @param onTyped is told the type that a parameter gets
 */
record Value(
        SqlType type,
        String sql,
        boolean isConstant,
        @Nullable String plain,
        @Nullable Consumer<SqlType> onTyped) {
    static final Value NULL = constant(SqlType.UNKNOWN, null);

    /** Some translations repeat their operands. */
    private static final int MOST_CHARACTERS = 1 << 20;

    Value {
        if (sql.length() > MOST_CHARACTERS) throw Dialect.tooDeep();
    }

    Value(SqlType type, String sql) {
        this(type, sql, false, null, null);
    }

    static Value condition(String sql) {
        return new Value(SqlType.BOOL, "(" + sql + ")");
    }

    static Value cast(String sql, SqlType type) {
        return new Value(type, "CAST(" + sql + " AS " + type.inEngine() + ")");
    }

    static Value constant(SqlType type, @Nullable String plain) {
        String sql = plain == null
                ? cast("NULL", type).sql
                : switch (type.kind()) {
                    case TEXT, TEXTS, INET, CIDR -> quoted(plain);
                    case DATE -> "(DATE '1970-01-01' + (" + plain + "))";
                    case TIMESTAMP, TIMESTAMPTZ -> "make_timestamptz(CAST(" + plain + " AS BIGINT))";
                    default -> cast(quoted(plain), type).sql;
                };
        return new Value(type, sql, true, plain, null);
    }

    static Value numeric(String plain) {
        var number = new BigDecimal(plain);
        boolean fits = number.scale() <= SqlType.MOST_SCALE && number.precision() - number.scale() <= 20;
        return constant(fits ? SqlType.fixed(number.scale()) : SqlType.NUMERIC, plain);
    }

    static String quoted(String text) {
        return "'" + text.replace("'", "''") + "'";
    }

    static String identifier(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    boolean isNull() {
        return isConstant && plain == null;
    }

    /** What it sorts by. */
    String orderKey() {
        return type.isAddress() ? "java_address_key(" + sql + ")" : equalityKey();
    }

    /** What is equal if and only if its values are. */
    String equalityKey() {
        if (!type.hasSpellings()) return sql;
        return (type.kind() == ValueType.NUMERIC ? "java_number_key(" : "interval_key(") + sql + ")";
    }

    /** Its plain text, as functions in Java take it. */
    String plainSql() {
        String number = switch (type.kind()) {
            case DATE -> sql + " - DATE '1970-01-01'";
            case TIMESTAMP, TIMESTAMPTZ -> "epoch_us(" + sql + ")";
            default -> sql;
        };
        return cast(number, SqlType.TEXT).sql;
    }
}
