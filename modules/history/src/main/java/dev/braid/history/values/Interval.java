package dev.braid.history.values;

import java.math.BigDecimal;
import java.util.HashSet;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.DoubleUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An interval. Its three parts are kept apart, since months and days differ in length. */
public record Interval(int months, int days, long micros) {
    private static final Pattern PART = Pattern.compile(
            "\\G *(?:([+-]?)(\\d+):([0-5]\\d)(?::([0-5]\\d(?:\\.\\d{1,6})?))?$|([+-]?\\d+(?:\\.\\d+)?) *([a-z]+)(?: |$))");

    /** Throws {@link IllegalArgumentException} or {@link ArithmeticException} for what it can't read exactly. */
    public static Interval read(String text) {
        String rest = text.matches("[+-]?\\d+(\\.\\d+)?") ? text + " s" : text.toLowerCase(Locale.ROOT);
        var sum = new Interval(0, 0, 0);
        var units = new HashSet<Interval>();
        Matcher part = PART.matcher(rest);
        do {
            if (!part.find()) throw new IllegalArgumentException(text);
            sum = sum.plus(part.group(2) == null ? ofUnit(part, units) : ofClock(part, sum));
        } while (part.end() < rest.length());
        return sum;
    }

    private static Interval ofClock(Matcher part, Interval before) {
        if (before.micros != 0) throw new IllegalArgumentException("two times");
        long micros = new BigDecimal(part.group(2))
                .multiply(BigDecimal.valueOf(3600))
                .add(BigDecimal.valueOf(60 * Long.parseLong(part.group(3))))
                .add(new BigDecimal(Objects.requireNonNullElse(part.group(4), "0")))
                .movePointRight(6)
                .longValueExact();
        return new Interval(0, 0, part.group(1).equals("-") ? -micros : micros);
    }

    private static Interval ofUnit(Matcher part, Set<Interval> seen) {
        Interval unit = unit(part.group(6));
        if (!seen.add(unit)) throw new IllegalArgumentException("a unit twice");
        var count = new BigDecimal(part.group(5));
        BigDecimal[] days = count.multiply(BigDecimal.valueOf(unit.days)).divideAndRemainder(BigDecimal.ONE);
        return new Interval(
                count.multiply(BigDecimal.valueOf(unit.months)).intValueExact(),
                days[0].intValueExact(),
                count.multiply(BigDecimal.valueOf(unit.micros))
                        .add(days[1].multiply(BigDecimal.valueOf(Times.DAY)))
                        .longValueExact());
    }

    private static Interval unit(String name) {
        return switch (name) {
            case "y", "yr", "yrs", "year", "years" -> new Interval(12, 0, 0);
            case "mon", "mons", "month", "months" -> new Interval(1, 0, 0);
            case "w", "week", "weeks" -> new Interval(0, 7, 0);
            case "d", "day", "days" -> new Interval(0, 1, 0);
            case "h", "hr", "hrs", "hour", "hours" -> new Interval(0, 0, 3600 * Times.SECOND);
            case "m", "min", "mins", "minute", "minutes" -> new Interval(0, 0, 60 * Times.SECOND);
            case "s", "sec", "secs", "second", "seconds" -> new Interval(0, 0, Times.SECOND);
            case "ms", "millisecond", "milliseconds" -> new Interval(0, 0, 1000);
            case "us", "microsecond", "microseconds" -> new Interval(0, 0, 1);
            default -> throw new IllegalArgumentException(name);
        };
    }

    private Interval plus(Interval other) {
        return new Interval(
                Math.addExact(months, other.months),
                Math.addExact(days, other.days),
                Math.addExact(micros, other.micros));
    }

    /** Multiplies or divides it. A fraction of a month becomes days, and one of a day becomes time. */
    Interval scaled(DoubleUnaryOperator scale) {
        double allMonths = scale.applyAsDouble(months), allDays = scale.applyAsDouble(days);
        int wholeMonths = Math.toIntExact(whole(allMonths)), wholeDays = Math.toIntExact(whole(allDays));
        double daysOfMonths = toMillionths((allMonths - wholeMonths) * 30);
        double seconds = toMillionths((allDays - wholeDays + daysOfMonths - (int) daysOfMonths) * 86_400);
        int daysOfSeconds = (int) (seconds / 86_400);
        seconds -= daysOfSeconds * 86_400;
        return new Interval(
                wholeMonths,
                Math.addExact(wholeDays, daysOfSeconds + (int) daysOfMonths),
                whole(Math.rint(scale.applyAsDouble((double) micros) + seconds * Times.SECOND)));
    }

    private static long whole(double value) {
        if (Double.isNaN(value) || Math.abs(value) >= 0x1p63) throw new ArithmeticException("interval out of range");
        return (long) value;
    }

    private static double toMillionths(double value) {
        return Math.rint(value * 1e6) / 1e6;
    }

    String plain() {
        return months + " months " + days + " days " + micros + " microseconds";
    }

    /** A part that follows a negative one shows its sign. */
    String text() {
        var text = new StringJoiner(" ");
        String plus = "";
        int[] counts = {months / 12, months % 12, days};
        String[] units = {" year", " mon", " day"};
        for (int i = 0; i < counts.length; i++) {
            if (counts[i] == 0) continue;
            text.add((counts[i] > 0 ? plus : "") + counts[i] + units[i] + (counts[i] == 1 ? "" : "s"));
            plus = counts[i] < 0 ? "+" : "";
        }
        if (micros != 0 || text.length() == 0) text.add((micros < 0 ? "-" : plus) + Times.clock(Math.absExact(micros)));
        return text.toString();
    }
}
