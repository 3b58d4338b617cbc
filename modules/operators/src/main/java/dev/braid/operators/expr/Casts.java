package dev.braid.operators.expr;

import dev.braid.frame.Net;
import dev.braid.frame.NetText;
import dev.braid.frame.Type;
import dev.braid.operators.vector.Boxes;
import dev.braid.operators.vector.Vector;
import dev.braid.wire.MalformedException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Conversions between types. What has no equal in the new type is null. */
public final class Casts implements Kernel {
    /** Longer text is no number, and would be slow to read as one. */
    private static final int MOST_NUMBER_CHARS = 400;

    private static final int LONG_DIGITS = 19;

    @Override
    public void apply(Vector[] args, Vector out, int count) {
        Vector source = args[0];
        Type from = source.type();
        Type to = out.type();
        if (isInteger(from) && to.kind() == Type.Kind.DOUBLE) toDoubles(source.values(), out.values(), count);
        else if ((isInteger(from) && isInteger(to)) || (from.kind() == Type.Kind.INET && to.kind() == Type.Kind.CIDR))
            out.append(0, source, count);
        else
            for (int row = 0; row < count; row++)
                if (!out.isNull(row)) Boxes.set(out, row, convert(Boxes.getPresent(source, row), from, to));
    }

    /** Converts a {@link Boxes boxed} value. {@code from} only decides how it is written as text. */
    public static @Nullable Object convert(Object value, Type from, Type to) {
        if (to.kind() == Type.Kind.VARCHAR) return toText(value, from);
        if (value instanceof String text) return parse(text.strip(), to);
        if (value instanceof Net net)
            return switch (to.kind()) {
                case CIDR -> net;
                case INET -> new Net(net.high(), net.low(), net.isV6() ? Net.V6 + 128 : 32);
                default -> null;
            };
        return switch (to.kind()) {
            case BOOLEAN ->
                value instanceof Boolean ? value : (Object) (exact(value).signum() != 0);
            case BIGINT, TIMESTAMP -> toLong(value);
            case DECIMAL -> rounded(exact(value), to.scale());
            case DOUBLE ->
                value instanceof Number number
                        ? number.doubleValue()
                        : exact(value).doubleValue();
            case VARCHAR, INET, CIDR -> null;
        };
    }

    /** A number or boolean as a decimal. A double counts as the shortest decimal that names it. */
    public static BigDecimal exact(Object value) {
        return switch (value) {
            case BigDecimal number -> number;
            case Long number -> BigDecimal.valueOf(number);
            case Double number -> BigDecimal.valueOf(number);
            case Boolean truth -> truth ? BigDecimal.ONE : BigDecimal.ZERO;
            default -> throw new IllegalArgumentException("a " + value.getClass() + " is no number");
        };
    }

    static double roundHalfAway(double value) {
        double fraction = value % 1;
        return value - fraction + (Math.abs(fraction) >= 0.5 ? Math.signum(value) : 0);
    }

    private static boolean isInteger(Type type) {
        return type.kind() == Type.Kind.BIGINT || type.kind() == Type.Kind.TIMESTAMP;
    }

    private static void toDoubles(long[] values, long[] result, int count) {
        for (int i = 0; i < count; i++) result[i] = Double.doubleToRawLongBits((double) values[i]);
    }

    private static @Nullable Long toLong(Object value) {
        if (value instanceof Long number) return number;
        if (value instanceof Double number)
            return number >= -0x1p63 && number < 0x1p63 ? (long) roundHalfAway(number) : null;
        BigDecimal whole = rounded(exact(value), 0);
        return whole == null ? null : whole.longValueExact();
    }

    private static @Nullable BigDecimal rounded(BigDecimal value, int scale) {
        // Rescaling 1e999999999 would take minutes, so sizes are judged first.
        long digits = (long) value.precision() - value.scale() + scale;
        if (value.signum() == 0 || digits < 0) return BigDecimal.valueOf(0, scale);
        if (digits > LONG_DIGITS) return null;
        BigDecimal result = value.setScale(scale, RoundingMode.HALF_UP);
        return result.unscaledValue().bitLength() < Long.SIZE ? result : null;
    }

    private static String toText(Object value, Type from) {
        return switch (value) {
            case Net net -> from.kind() == Type.Kind.INET ? NetText.formatAddress(net) : NetText.formatPrefix(net);
            case BigDecimal number -> number.toPlainString();
            case Long millis
            when from.kind() == Type.Kind.TIMESTAMP ->
                DateTimeFormatter.ISO_LOCAL_DATE_TIME
                        .format(LocalDateTime.ofInstant(Instant.ofEpochMilli(millis), ZoneOffset.UTC))
                        .replace('T', ' ');
            default -> value.toString();
        };
    }

    private static @Nullable Object parse(String text, Type to) {
        if (text.length() > MOST_NUMBER_CHARS) return null;
        try {
            return switch (to.kind()) {
                case BOOLEAN ->
                    switch (text.toLowerCase(Locale.ROOT)) {
                        case "true", "t", "1" -> true;
                        case "false", "f", "0" -> false;
                        default -> null;
                    };
                case TIMESTAMP -> text.indexOf('-', 1) > 0 ? parseTime(text) : Long.parseLong(text);
                case INET -> NetText.address(text).unmapped();
                case CIDR -> NetText.meaning(text);
                case BIGINT, DECIMAL, DOUBLE, VARCHAR -> convert(new BigDecimal(text), to, to);
            };
        } catch (NumberFormatException | DateTimeException | ArithmeticException | MalformedException _) {
            return null;
        }
    }

    /** ISO 8601, with a space or a T, in UTC unless it has an offset. */
    public static long parseTime(String text) {
        String iso = text.replace(' ', 'T');
        int time = iso.indexOf('T');
        if (time < 0)
            return LocalDate.parse(iso).atStartOfDay().toInstant(ZoneOffset.UTC).toEpochMilli();
        boolean zoned = iso.endsWith("Z") || iso.indexOf('+', time) > 0 || iso.indexOf('-', time) > 0;
        return OffsetDateTime.parse(zoned ? iso : iso + "Z").toInstant().toEpochMilli();
    }
}
