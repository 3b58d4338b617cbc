package dev.braid.history.values;

import dev.braid.history.job.Unanswered;
import dev.braid.history.job.ValueType;
import dev.braid.wire.MalformedException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Converts between PostgreSQL's text for a value and its plain one, which the engine can cast. A plain date is in days since 1970,
 * and a plain time in microseconds. Of PostgreSQL's many spellings, only the usual ones are read.
 */
public final class Texts {
    private static final int MOST_DIGITS = 1000;
    private static final Pattern WHOLE = Pattern.compile("[+-]?[0-9]+");
    private static final Pattern NUMBER = Pattern.compile("[+-]?(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][+-]?\\d{1,3})?");
    private static final String BLANKS = " \t\n\013\f\r";

    private Texts() {}

    public static String read(ValueType type, String text) {
        if (type == ValueType.TEXT) return text;
        try {
            if (text.length() > MOST_DIGITS) throw new NumberFormatException();
            String bare = bare(text);
            return switch (type) {
                case BOOL -> truth(bare);
                case INT2 -> Short.toString(Short.parseShort(matching(WHOLE, bare)));
                case INT4 -> Integer.toString(Integer.parseInt(matching(WHOLE, bare)));
                case INT8 -> Long.toString(Long.parseLong(matching(WHOLE, bare)));
                case NUMERIC -> new BigDecimal(matching(NUMBER, bare)).toPlainString();
                case FLOAT8 -> Double.toString(floatOf(bare));
                case DATE -> Long.toString(Math.floorDiv(Times.read(bare, false), Times.DAY));
                case TIMESTAMP, TIMESTAMPTZ -> Long.toString(Times.read(bare, type == ValueType.TIMESTAMPTZ));
                case INTERVAL -> Interval.read(bare).plain();
                case INET -> Address.read(text).plain(false);
                case CIDR -> Address.read(text).requireNetwork().plain(true);
                case TEXT, TEXTS -> text;
            };
        } catch (IllegalArgumentException | ArithmeticException | DateTimeException | MalformedException _) {
            throw new Unanswered(
                    Unanswered.Cause.BAD_VALUE,
                    "'" + text.substring(0, Math.min(text.length(), 100)) + "' is no " + type.sqlName
                            + exampleOf(type));
        }
    }

    public static String write(ValueType type, String plain) {
        return switch (type) {
            case BOOL -> plain.substring(0, 1);
            case INT2, INT4, INT8, NUMERIC, TEXT, TEXTS -> plain;
            case FLOAT8 -> ofFloat(floatOf(plain));
            case DATE -> Times.write(Math.multiplyExact(Long.parseLong(plain), Times.DAY), type);
            case TIMESTAMP, TIMESTAMPTZ -> Times.write(Long.parseLong(plain), type);
            case INTERVAL -> Interval.read(plain).text();
            case INET, CIDR -> Address.respelled(plain);
        };
    }

    private static String bare(String text) {
        int start = 0, end = text.length();
        while (start < end && BLANKS.indexOf(text.charAt(start)) >= 0) start++;
        while (start < end && BLANKS.indexOf(text.charAt(end - 1)) >= 0) end--;
        return text.substring(start, end);
    }

    private static String exampleOf(ValueType type) {
        return switch (type) {
            case INT2, INT4, INT8 -> "; write a fraction without quotes";
            case DATE, TIMESTAMP, TIMESTAMPTZ -> " in the form '2027-01-31 23:59:00+00'";
            case INTERVAL -> " in the form '1 day 2 hours'";
            default -> "";
        };
    }

    private static String matching(Pattern pattern, String text) {
        if (!pattern.matcher(text).matches()) throw new NumberFormatException();
        return text;
    }

    private static String truth(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "t", "true", "y", "yes", "on", "1" -> "true";
            case "f", "false", "n", "no", "off", "0" -> "false";
            default -> throw new IllegalArgumentException();
        };
    }

    static double floatOf(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "nan", "-nan" -> Double.NaN;
            case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
            case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
            default -> {
                double value = Double.parseDouble(matching(NUMBER, text));
                if (Double.isInfinite(value) || (value == 0 && new BigDecimal(text).signum() != 0))
                    throw new NumberFormatException("out of the range of double precision");
                yield value;
            }
        };
    }

    /** The fewest digits that lie strictly nearer to it than to its neighbours. */
    private static String ofFloat(double value) {
        if (!Double.isFinite(value)) return Double.toString(value);
        if (value == 0) return 1 / value < 0 ? "-0" : "0";
        BigDecimal digits = BigDecimal.valueOf(value).stripTrailingZeros();
        if (Math.abs(value) >= 0x1p53 || Math.abs(value) < Double.MIN_NORMAL) digits = strictlyShortest(value);
        int exponent = digits.precision() - digits.scale() - 1;
        if (exponent >= -4 && exponent < 15) return digits.toPlainString();
        return digits.scaleByPowerOfTen(-exponent).toPlainString() + String.format(Locale.ROOT, "e%+03d", exponent);
    }

    private static BigDecimal strictlyShortest(double value) {
        var exact = new BigDecimal(value);
        for (int digits = 1; ; digits++) {
            BigDecimal rounded = exact.round(new MathContext(digits, RoundingMode.HALF_EVEN));
            boolean isInward = rounded.abs().compareTo(exact.abs()) < 0;
            var gap = new BigDecimal(Math.ulp(isInward ? Math.nextDown(Math.abs(value)) : value));
            if (rounded.subtract(exact).abs().multiply(BigDecimal.TWO).compareTo(gap) < 0)
                return rounded.stripTrailingZeros();
        }
    }
}
