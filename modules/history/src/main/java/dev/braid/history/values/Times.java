package dev.braid.history.values;

import dev.braid.history.job.ValueType;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.TextStyle;
import java.time.temporal.IsoFields;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Times, as microseconds since 1970. */
final class Times {
    static final long SECOND = 1_000_000;
    static final long DAY = 86_400 * SECOND;

    private static final Pattern TIME = Pattern.compile(
            "(\\d{4,6})-(\\d\\d?)-(\\d\\d?)(?:[ T](\\d\\d?):(\\d\\d)(?::(\\d\\d)(\\.\\d{1,9})?)?)?"
                    + "(?: ?(?:UTC|GMT|Z)|(?:(?<=:\\d\\d|\\.\\d{1,9})| )([+-](?:0\\d|1[0-5])(?:\\d\\d|(?::\\d\\d){0,2})))?( BC)?",
            Pattern.CASE_INSENSITIVE);
    private static final Pattern FIELD = Pattern.compile(
            "\\G(?:\"([^\"\\\\]*)\"|(YYYY|IYYY|HH24|HH12|Month|Mon|Day|Dy|MM|DD(?!D)|MI|SS(?!S)|MS|US|IW|AM|PM|Q)|([-/:., T](?<!T(?=[HMZhmz]))))");
    private static final Pattern PERCENT_FIELD = Pattern.compile("%.?|[^%]+");
    private static final Map<String, String> PERCENT_FIELDS =
            Map.of("%Y", "YYYY", "%m", "MM", "%d", "DD", "%H", "HH24", "%M", "MI", "%S", "SS", "%b", "Mon", "%a", "Dy");
    private static final Set<String> ZONES = ZoneId.getAvailableZoneIds();

    private Times() {}

    /** PostgreSQL passes over the offset of a type that has none. */
    static long read(String text, boolean isZoned) {
        Matcher parts = TIME.matcher(text);
        if (!parts.matches() || whole(parts, 1) == 0) throw new DateTimeException(text);
        int year = parts.group(9) == null ? whole(parts, 1) : 1 - whole(parts, 1);
        long seconds = LocalDate.of(year, whole(parts, 2), whole(parts, 3))
                .atTime(whole(parts, 4), whole(parts, 5), whole(parts, 6))
                .toEpochSecond(isZoned && parts.group(8) != null ? ZoneOffset.of(parts.group(8)) : ZoneOffset.UTC);
        double fraction = Double.parseDouble(Objects.requireNonNullElse(parts.group(7), "0"));
        return micros(seconds, (long) Math.rint(fraction * SECOND));
    }

    /** The earliest times are in a second whose start no long can hold. */
    private static long micros(long seconds, long more) {
        int carry = seconds < 0 ? 1 : 0;
        return Math.addExact(Math.multiplyExact(seconds + carry, SECOND), more - carry * SECOND);
    }

    private static int whole(Matcher parts, int group) {
        return Integer.parseInt(Objects.requireNonNullElse(parts.group(group), "0"));
    }

    static String write(long micros, ValueType type) {
        LocalDateTime time = local(micros);
        String text =
                year(time.getYear()) + "-" + padded(time.getMonthValue(), 2) + "-" + padded(time.getDayOfMonth(), 2);
        if (type != ValueType.DATE) text += " " + clock(Math.floorMod(micros, DAY));
        return text + (type == ValueType.TIMESTAMPTZ ? "+00" : "") + (time.getYear() > 0 ? "" : " BC");
    }

    /** Hours, minutes and seconds, of a length that is not negative. */
    static String clock(long micros) {
        long seconds = micros / SECOND;
        String text = padded(seconds / 3600, 2) + ":" + padded(seconds / 60 % 60, 2) + ":" + padded(seconds % 60, 2);
        return micros % SECOND == 0
                ? text
                : text + "." + padded(micros % SECOND, 6).replaceFirst("0+$", "");
    }

    /** {@code to_char}. */
    static String format(long micros, String format) {
        LocalDateTime time = local(micros);
        var text = new StringBuilder();
        Matcher field = FIELD.matcher(format);
        for (int at = 0; at < format.length(); at = field.end()) {
            if (!field.find())
                throw new IllegalArgumentException(
                        "to_char lacks the pattern " + format.substring(at)
                                + "; write YYYY, MM, DD, HH24, MI, SS, MS, US, Mon, Dy, IW or Q, and other text in double quotes");
            if (field.group(2) instanceof String name) text.append(field(time, name));
            else text.append(Objects.requireNonNullElse(field.group(1), field.group()));
        }
        return text.toString();
    }

    /** {@code strftime}. */
    static String formatWithPercents(long micros, String format) {
        return PERCENT_FIELD.matcher(format).replaceAll(piece -> {
            if (!piece.group().startsWith("%")) return Matcher.quoteReplacement(piece.group());
            if (PERCENT_FIELDS.get(piece.group()) instanceof String name) return field(local(micros), name);
            throw new IllegalArgumentException("strftime lacks the pattern " + piece.group() + "; write to_char");
        });
    }

    private static String field(LocalDateTime time, String name) {
        return switch (name) {
            case "YYYY" -> year(time.getYear());
            case "IYYY" -> year(time.get(IsoFields.WEEK_BASED_YEAR));
            case "Q" -> padded(time.get(IsoFields.QUARTER_OF_YEAR), 1);
            case "MM" -> padded(time.getMonthValue(), 2);
            case "Mon" -> time.getMonth().getDisplayName(TextStyle.SHORT, Locale.US);
            case "Month" -> "%-9s".formatted(time.getMonth().getDisplayName(TextStyle.FULL, Locale.US));
            case "IW" -> padded(time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR), 2);
            case "DD" -> padded(time.getDayOfMonth(), 2);
            case "Dy" -> time.getDayOfWeek().getDisplayName(TextStyle.SHORT, Locale.US);
            case "Day" -> "%-9s".formatted(time.getDayOfWeek().getDisplayName(TextStyle.FULL, Locale.US));
            case "HH24" -> padded(time.getHour(), 2);
            case "HH12" -> padded((time.getHour() + 11) % 12 + 1, 2);
            case "AM", "PM" -> time.getHour() < 12 ? "AM" : "PM";
            case "MI" -> padded(time.getMinute(), 2);
            case "SS" -> padded(time.getSecond(), 2);
            case "MS" -> padded(time.getNano() / 1_000_000, 3);
            default -> padded(time.getNano() / 1000, 6);
        };
    }

    /** What the clocks of a zone show at a moment. */
    static long inZone(String zone, long micros) {
        return micros
                + SECOND
                        * zoneAt(zone, micros)
                                .getRules()
                                .getOffset(local(micros).toInstant(ZoneOffset.UTC))
                                .getTotalSeconds();
    }

    /** The moment at which they show a time. If they do so twice, it is the later. */
    static long fromZone(String zone, long micros) {
        return ZonedDateTime.of(local(micros), zoneAt(zone, micros))
                                .withLaterOffsetAtOverlap()
                                .toEpochSecond()
                        * SECOND
                + Math.floorMod(micros, SECOND);
    }

    /** PostgreSQL reads offsets and abbreviations in ways of its own, and builds of the zones' data differ before 1970. */
    private static ZoneId zoneAt(String zone, long micros) {
        if (zone.equalsIgnoreCase("UTC")) return ZoneOffset.UTC;
        if (!zone.contains("/") || !ZONES.contains(zone))
            throw new IllegalArgumentException("name the time zone " + zone + " as in 'Europe/Amsterdam', or 'UTC'");
        if (micros < DAY) throw new IllegalArgumentException("time zones are known only after 1970-01-01");
        return ZoneId.of(zone);
    }

    private static LocalDateTime local(long micros) {
        return LocalDateTime.ofEpochSecond(
                Math.floorDiv(micros, SECOND), (int) Math.floorMod(micros, SECOND) * 1000, ZoneOffset.UTC);
    }

    /** There is no year 0. */
    private static String year(int year) {
        return padded(year > 0 ? year : 1 - year, 4);
    }

    private static String padded(long number, int digits) {
        String text = Long.toString(number);
        return "0".repeat(Math.max(0, digits - text.length())) + text;
    }
}
