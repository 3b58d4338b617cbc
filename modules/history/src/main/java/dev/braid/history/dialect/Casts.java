package dev.braid.history.dialect;

import dev.braid.history.job.ValueType;
import dev.braid.history.values.Texts;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/** Changes of type. The engine makes none by itself, since each that PostgreSQL implies is written out here. */
final class Casts {
    private Casts() {}

    static Value implicit(Value value, SqlType to) {
        if (!value.type().isUnknown() && !value.type().widensTo(to))
            throw Refusal.mistake("a value is of the type " + value.type() + " where " + to + " is needed; cast it");
        return exactly(value, to);
    }

    /** Text, if nothing has given it a type. */
    static Value known(Value value) {
        return value.type().isUnknown() ? exactly(value, SqlType.TEXT) : value;
    }

    static Value explicit(Value value, String name, List<Integer> sizes) {
        if (!(SqlType.named(name) instanceof SqlType to))
            throw Refusal.of(
                    "the type " + name,
                    "write boolean, smallint, integer, bigint, numeric, float8, text, date, timestamp, timestamptz, interval, inet or cidr");
        Value cast = to.kind() == ValueType.NUMERIC ? numeric(value) : exactly(value, to);
        if (sizes.isEmpty()) return cast;
        int size = sizes.getFirst(), scale = sizes.size() > 1 ? sizes.get(1) : 0;
        if (name.equals("varchar") && sizes.size() == 1 && size > 0)
            return new Value(to, "left(" + cast.sql() + ", " + size + ")");
        if (to.kind() != ValueType.NUMERIC || sizes.size() > 2 || size > 38 || scale > SqlType.MOST_SCALE)
            throw Refusal.of("the type " + name + " of that size", "leave the size out, and write round or date_trunc");
        Value rounded = Functions.call("round", cast, Value.constant(SqlType.INT4, Integer.toString(scale)));
        return Value.cast("CAST(" + rounded.sql() + " AS DECIMAL(" + size + ", " + scale + "))", rounded.type());
    }

    /** A numeric that is held in the way that suits it. */
    static Value numeric(Value value) {
        SqlType from = value.type();
        if (from.kind() == ValueType.NUMERIC) return value;
        if (from.isUnknown() && value.plain() instanceof String text)
            return Value.numeric(Texts.read(ValueType.NUMERIC, text));
        return exactly(value, from.isInteger() || from.isUnknown() ? SqlType.fixed(0) : SqlType.NUMERIC);
    }

    static Value exactly(Value value, SqlType to) {
        SqlType from = value.type();
        if (from.equals(to)) return value;
        if (value.onTyped() != null) value.onTyped().accept(to);
        if (from.isUnknown())
            return Value.constant(to, value.plain() instanceof String text ? Texts.read(to.kind(), text) : null);
        if (value.isConstant() && (from.isInteger() || from.kind() == ValueType.NUMERIC) && from.widensTo(to))
            return Value.constant(to, value.plain() instanceof String number ? widened(number, to) : null);
        if (from.isInteger() && to.kind() == ValueType.NUMERIC && !to.equals(SqlType.fixed(0)))
            return exactly(exactly(value, SqlType.fixed(0)), to);
        // Only comparisons and sums ask for more places, and nothing for fewer.
        if (from.isFixed() && to.scale() > from.scale()) return Value.cast(value.sql(), to);
        return Functions.cast(value, to);
    }

    private static String widened(String number, SqlType to) {
        return to.isFixed()
                ? new BigDecimal(number)
                        .setScale(to.scale(), RoundingMode.UNNECESSARY)
                        .toPlainString()
                : Texts.read(to.kind(), number);
    }

    /** Its text, as a client gets it. */
    static Value shown(Value value) {
        if (value.type().equals(SqlType.BOOL)) return new Value(SqlType.TEXT, "left(" + value.plainSql() + ", 1)");
        if (!value.type().isAddress()) return exactly(value, SqlType.TEXT);
        return new Value(SqlType.TEXT, "java_write('INET', " + value.sql() + ")");
    }

    /** The values in the one type that CASE, UNION and their like give them. Each keeps its own places. */
    static List<Value> alike(List<Value> values) {
        SqlType kind = common(values);
        List<Value> read = kind.kind() == ValueType.NUMERIC
                ? values.stream().map(Casts::numeric).toList()
                : List.of();
        List<SqlType> held = read.stream()
                .filter(value -> !value.isNull())
                .map(Value::type)
                .distinct()
                .toList();
        SqlType type = held.size() == 1 ? held.getFirst() : kind;
        return (read.isEmpty() ? values : read)
                .stream()
                        .map(value ->
                                value.isNull() && !read.isEmpty() ? Value.constant(type, null) : exactly(value, type))
                        .toList();
    }

    /** The same, for comparing them, where places don't count. */
    static List<Value> comparable(List<Value> values) {
        SqlType kind = common(values);
        if (kind.kind() != ValueType.NUMERIC)
            return values.stream().map(value -> exactly(value, kind)).toList();
        List<Value> read = values.stream().map(Casts::numeric).toList();
        SqlType type = read.stream().allMatch(value -> value.type().isFixed()) ? widest(read) : SqlType.NUMERIC;
        return read.stream().map(value -> exactly(value, type)).toList();
    }

    static SqlType widest(List<Value> fixed) {
        return SqlType.fixed(
                fixed.stream().mapToInt(value -> value.type().scale()).max().orElse(0));
    }

    private static SqlType common(List<Value> values) {
        SqlType common = SqlType.UNKNOWN;
        for (Value value : values) {
            SqlType type = value.type();
            if (type.isUnknown()) continue;
            if (common.isUnknown() || common.widensTo(type)) common = type;
            else if (!type.widensTo(common))
                throw Refusal.mistake("the types " + common + " and " + type + " don't go together; cast one of them");
        }
        return SqlType.of(common.kind());
    }
}
