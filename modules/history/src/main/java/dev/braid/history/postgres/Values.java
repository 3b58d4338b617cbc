package dev.braid.history.postgres;

import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import dev.braid.history.job.ValueType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Values in the protocol's two forms, text and binary. */
final class Values {
    private static final int UNSPECIFIED = 0;
    private static final int FLOAT4 = 700;
    private static final int VARCHAR = 1043;
    private static final int NEGATIVE = 0x4000;
    private static final int MOST_DIGITS = 11;
    private static final BigInteger DIGIT = BigInteger.valueOf(10_000);
    private static final LocalDateTime EPOCH = LocalDateTime.of(2000, 1, 1, 0, 0);
    private static final Pattern INTERVAL = Pattern.compile(
            "(?:(-?\\d+) years? ?)?(?:(-?\\d+) months? ?)?(?:(-?\\d+) days? ?)?(?:(-)?(\\d+):(\\d+):([\\d.]+))?");

    private Values() {}

    static String quote(String text) {
        return "'" + text.replace("'", "''") + "'";
    }

    /** A parameter as SQL. One of unspecified type stays a bare string, which takes the type that its place calls for. */
    static String expression(int oid, @Nullable ByteBuffer value, boolean binary) {
        ValueType type = Arrays.stream(ValueType.values())
                .filter(each -> each.oid == oid)
                .findFirst()
                .orElse(oid == FLOAT4 ? ValueType.FLOAT8 : ValueType.TEXT);
        if (value == null) return type == ValueType.TEXT ? "NULL" : "NULL::" + type.sqlName;
        if (binary && type == ValueType.TEXT && oid != type.oid && oid != VARCHAR && oid != UNSPECIFIED)
            throw new Unanswered(Cause.UNSUPPORTED, "a parameter of the type " + oid + " must be sent as text");
        String text = binary ? textOf(type, value) : Wire.utf8(value);
        return switch (type) {
            case TEXT -> quote(text);
            case NUMERIC -> quote(text) + "::DECIMAL(38, " + Math.max(0, new BigDecimal(text).scale()) + ")";
            default -> quote(text) + "::" + type.sqlName;
        };
    }

    static byte[] encode(ValueType type, String text, boolean binary) {
        if (!binary)
            return (type == ValueType.INTERVAL ? text.replace("month", "mon") : text).getBytes(StandardCharsets.UTF_8);
        return switch (type) {
            case BOOL -> new byte[] {(byte) (text.equals("t") ? 1 : 0)};
            case INT2 -> ByteBuffer.allocate(2).putShort(Short.parseShort(text)).array();
            case INT4 -> ByteBuffer.allocate(4).putInt(Integer.parseInt(text)).array();
            case INT8 -> ByteBuffer.allocate(8).putLong(Long.parseLong(text)).array();
            case FLOAT8 ->
                ByteBuffer.allocate(8).putDouble(Double.parseDouble(text)).array();
            case NUMERIC -> numeric(new BigDecimal(text));
            case TEXT -> text.getBytes(StandardCharsets.UTF_8);
            case DATE ->
                ByteBuffer.allocate(4)
                        .putInt((int) ChronoUnit.DAYS.between(EPOCH.toLocalDate(), LocalDate.parse(text)))
                        .array();
            case TIMESTAMP, TIMESTAMPTZ ->
                ByteBuffer.allocate(8)
                        .putLong(ChronoUnit.MICROS.between(EPOCH, ValueType.timeOf(text)))
                        .array();
            case INTERVAL -> interval(text);
        };
    }

    private static String textOf(ValueType type, ByteBuffer in) {
        return switch (type) {
            case BOOL -> in.get() != 0 ? "t" : "f";
            case INT2 -> Short.toString(in.getShort());
            case INT4 -> Integer.toString(in.getInt());
            case INT8 -> Long.toString(in.getLong());
            case FLOAT8 -> Double.toString(in.remaining() == Float.BYTES ? in.getFloat() : in.getDouble());
            case NUMERIC -> numeric(in).toPlainString();
            case TEXT -> Wire.utf8(in);
            case DATE -> EPOCH.toLocalDate().plusDays(in.getInt()).toString();
            case TIMESTAMP, TIMESTAMPTZ -> ValueType.TIME.format(EPOCH.plus(in.getLong(), ChronoUnit.MICROS));
            case INTERVAL -> in.getLong() + " microseconds " + in.getInt() + " days " + in.getInt() + " months";
        };
    }

    /** Digits of base 10,000, with the power of the first. */
    private static byte[] numeric(BigDecimal number) {
        int fractionDigits = Math.ceilDiv(number.scale(), 4);
        var digits = new ArrayList<Short>();
        for (BigInteger left = number.abs().setScale(4 * fractionDigits).unscaledValue();
                left.signum() > 0;
                left = left.divide(DIGIT)) digits.addFirst(left.mod(DIGIT).shortValue());
        int weight = digits.isEmpty() ? 0 : digits.size() - fractionDigits - 1;
        while (!digits.isEmpty() && digits.getLast() == 0) digits.removeLast();
        ByteBuffer out = ByteBuffer.allocate(8 + 2 * digits.size())
                .putShort((short) digits.size())
                .putShort((short) weight)
                .putShort((short) (number.signum() < 0 ? NEGATIVE : 0))
                .putShort((short) number.scale());
        digits.forEach(out::putShort);
        return out.array();
    }

    private static BigDecimal numeric(ByteBuffer in) {
        int count = in.getShort();
        int weight = in.getShort();
        int sign = in.getShort();
        int scale = in.getShort();
        if (sign != 0 && sign != NEGATIVE)
            throw new Unanswered(Cause.UNSUPPORTED, "a numeric parameter must be finite");
        if (count > MOST_DIGITS || Math.abs(weight) > MOST_DIGITS || Math.abs(scale) > 4 * MOST_DIGITS)
            throw new Unanswered(Cause.UNSUPPORTED, "a numeric parameter may have 38 digits at most");
        BigInteger digits = BigInteger.ZERO;
        for (int i = 0; i < count; i++) digits = digits.multiply(DIGIT).add(BigInteger.valueOf(in.getShort()));
        return new BigDecimal(sign == 0 ? digits : digits.negate(), 4 * (count - weight - 1)).setScale(scale);
    }

    private static byte[] interval(String text) {
        Matcher parts = INTERVAL.matcher(text);
        if (!parts.matches()) throw new Unanswered(Cause.UNSUPPORTED, "the interval " + text + " has no binary form");
        long micros = (whole(parts, 5) * 60 + whole(parts, 6)) * 60_000_000
                + new BigDecimal(Objects.requireNonNullElse(parts.group(7), "0"))
                        .movePointRight(6)
                        .longValue();
        return ByteBuffer.allocate(16)
                .putLong(parts.group(4) == null ? micros : -micros)
                .putInt((int) whole(parts, 3))
                .putInt((int) (12 * whole(parts, 1) + whole(parts, 2)))
                .array();
    }

    private static long whole(Matcher parts, int group) {
        return Long.parseLong(Objects.requireNonNullElse(parts.group(group), "0"));
    }
}
