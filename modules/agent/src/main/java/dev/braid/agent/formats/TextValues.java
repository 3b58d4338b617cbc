package dev.braid.agent.formats;

import dev.braid.frame.Field;
import dev.braid.frame.Type;
import dev.braid.wire.MalformedException;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Year;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TimeZone;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads values as people and spreadsheets write them, and refuses the spellings that could mean two things. */
public final class TextValues {
    private static final Set<String> NULLS = Set.of("", "null", "na", "n/a", "#n/a", "nan", "none", "-", "\\n");
    private static final int LONGEST_NULL =
            Collections.max(NULLS, Comparator.comparingInt(String::length)).length();
    private static final int MOST_DIGITS = 30;
    private static final Pattern AMBIGUOUS = Pattern.compile("[+-]?[1-9]\\d{0,2}[.,]\\d{3}");
    private static final Pattern GROUPED =
            Pattern.compile("[+-]?[1-9]\\d{0,2}([., '\u00a0\u202f])\\d{3}(\\1\\d{3})*((?!\\1)[.,]\\d+)?");
    /** As milliseconds, these would be in the 1970s. */
    private static final Pattern COMPACT_TIME =
            Pattern.compile("20\\d\\d(0[1-9]|1[0-2])[0-3]\\d[0-2]\\d[0-5]\\d(\\.\\d*)?");

    private static final ZonedDateTime SAMPLE_TIME = ZonedDateTime.parse("2027-11-22T13:44:55.678Z");

    private static final DateTimeFormatter UNAMBIGUOUS = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .appendPattern("[uuuu-M-d][uuuu/M/d][d.M.uuuu][d MMM uuuu][MMM d, uuuu]['T'][ ]H:mm")
            .optionalStart()
            .appendPattern(":ss")
            .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
            .optionalEnd()
            .appendPattern("[ ][XXX][XX][X][VV]")
            .toFormatter(Locale.ENGLISH)
            .withResolverStyle(ResolverStyle.STRICT);

    private final DateTimeFormatter times;
    private final ZoneId zone;
    private final boolean tsCounts;

    /**
     * @param timePattern one of {@link DateTimeFormatter}'s
     * @param zone for times that name none
     * @param tsCounts false if {@code ts} only sets the pace, so that a change of the clocks need not stop the input
     */
    public TextValues(@Nullable String timePattern, ZoneId zone, boolean tsCounts) {
        times = timePattern == null ? UNAMBIGUOUS : strict(timePattern);
        this.zone = zone;
        this.tsCounts = tsCounts;
    }

    /** The JDK's default would turn 30 February into the 28th. */
    private static DateTimeFormatter strict(String pattern) {
        try {
            return new DateTimeFormatterBuilder()
                    .parseCaseInsensitive()
                    .appendPattern(pattern)
                    .parseDefaulting(ChronoField.ERA, 1)
                    .toFormatter(Locale.ROOT)
                    .withResolverStyle(ResolverStyle.STRICT);
        } catch (IllegalArgumentException e) {
            throw new MalformedException("--time-pattern: " + e.getMessage());
        }
    }

    /** A sign, digits, a point and an exponent, as programs write them. Every number comes here, and a regular expression is slow. */
    private static boolean isPlain(String text) {
        int start = afterSign(text, 0), point = afterDigits(text, start), end = point;
        if (text.startsWith(".", point)) end = afterDigits(text, point + 1);
        int whole = point - start, places = Math.max(0, end - point - 1);
        if (whole + places == 0 || whole > MOST_DIGITS || places > MOST_DIGITS) return false;
        if (end == text.length()) return true;
        int exponent = afterSign(text, end + 1), digits = text.length() - exponent;
        return "eE".indexOf(text.charAt(end)) >= 0
                && digits >= 1
                && digits <= 3
                && afterDigits(text, exponent) == text.length();
    }

    private static int afterSign(String text, int at) {
        return at < text.length() && (text.charAt(at) == '-' || text.charAt(at) == '+') ? at + 1 : at;
    }

    private static int afterDigits(String text, int start) {
        int at = start;
        while (at < text.length() && text.charAt(at) >= '0' && text.charAt(at) <= '9') at++;
        return at;
    }

    static BigDecimal plainNumber(String text) {
        if (!isPlain(text)) throw new MalformedException("\"" + text + "\" is not a number");
        return new BigDecimal(text);
    }

    @Nullable
    Object parse(Field field, String written) {
        String text = written.strip();
        if (field.type().kind() != Type.Kind.VARCHAR
                && text.length() <= LONGEST_NULL
                && NULLS.contains(text.toLowerCase(Locale.ROOT))) return null;
        try {
            return switch (field.type().kind()) {
                case VARCHAR -> written.isEmpty() ? null : written;
                case INET, CIDR -> text;
                case TIMESTAMP -> millis(text, tsCounts || !field.name().equals("ts"));
                case BIGINT, DECIMAL, DOUBLE -> number(text, field.type());
                case BOOLEAN -> bool(text);
            };
        } catch (MalformedException e) {
            throw new MalformedException(field.name() + ": " + e.getMessage());
        }
    }

    long millis(String text) {
        return millis(text, tsCounts);
    }

    /** Another column may be in seconds since 1970 or a fraction of them, so a number need not fit the pattern. */
    private long millis(String text, boolean counts) {
        boolean number = isPlain(text);
        if (number && times.equals(UNAMBIGUOUS)) return epochMillis(text);
        try {
            return instant(text, counts).toEpochMilli();
        } catch (DateTimeException | ArithmeticException e) {
            if (number && resemblesPattern(text))
                throw new MalformedException(
                        text + " doesn't fit --time-pattern; it may be no real date, or have lost a leading 0");
            if (number) return epochMillis(text);
            throw new MalformedException(
                    "\"" + text + "\" is not a time that can be read only one way. Write it like 2027-01-05 10:40:00,"
                            + " or give its form, as in --time-pattern 'dd/MM/yyyy HH:mm'");
        }
    }

    private Instant instant(String text, boolean counts) {
        TemporalAccessor time = times.parse(times.equals(UNAMBIGUOUS) && !text.contains(":") ? text + " 0:00" : text);
        ZoneId named = time.query(TemporalQueries.zoneId());
        if (time.query(TemporalQueries.offset()) != null) return Instant.from(time);
        boolean isBareDate = time.query(TemporalQueries.localTime()) == null
                && Arrays.stream(ChronoField.values())
                        .noneMatch(field -> field.isTimeBased() && time.isSupported(field));
        LocalDateTime local = isBareDate ? LocalDate.from(time).atStartOfDay() : LocalDateTime.from(time);
        ZoneId where = named != null ? named : zone;
        List<ZoneOffset> offsets = where.getRules().getValidOffsets(local);
        if (counts && named != null && offsets.size() == 1 && namesOtherSeason(text, local.atZone(named)))
            throw new MalformedException(
                    text + " names a zone that " + named + " doesn't keep on that day; write it with its offset");
        if (offsets.size() == 1 || !counts) return local.atZone(where).toInstant();
        // A pattern with the zone's abbreviation tells CET from CEST.
        List<ZoneOffset> written = offsets.stream()
                .filter(offset -> times.withLocale(Locale.ENGLISH)
                        .format(ZonedDateTime.ofLocal(local, where, offset))
                        .equalsIgnoreCase(text))
                .toList();
        if (written.size() == 1) return local.toInstant(written.getFirst());
        throw new MalformedException(
                text + " comes twice or never in " + where + ", as the clocks change then; write it with its offset"
                        + (named != null ? "" : ", or give an offset as --zone"));
    }

    /** The JDK takes EST or CET for a region with summer time, though some places keep them all year. */
    private static boolean namesOtherSeason(String text, ZonedDateTime time) {
        TimeZone region = TimeZone.getTimeZone(time.getZone());
        boolean isSummer = time.getZone().getRules().isDaylightSavings(time.toInstant());
        String words = " " + text.toUpperCase(Locale.ROOT).replaceAll("[^\\w/]+|(?<=:\\d\\d)", " ") + " ";
        for (int style : new int[] {TimeZone.SHORT, TimeZone.LONG}) {
            String other = region.getDisplayName(!isSummer, style, Locale.ENGLISH);
            if (!other.equals(region.getDisplayName(isSummer, style, Locale.ENGLISH))
                    && words.contains(" " + other.toUpperCase(Locale.ROOT) + " ")) return true;
        }
        return false;
    }

    /** Whether a number has as many digits as the pattern's dates, or is one of them without its first 0. */
    private boolean resemblesPattern(String number) {
        String sample = times.format(SAMPLE_TIME);
        if (!isPlain(sample)) return false;
        if (wholeDigits(new BigDecimal(number)) == wholeDigits(new BigDecimal(sample))) return true;
        try {
            return Math.abs(times.parse("0" + number, Year::from).getValue() - SAMPLE_TIME.getYear()) < 100;
        } catch (DateTimeException _) {
            return false;
        }
    }

    private static int wholeDigits(BigDecimal number) {
        return number.precision() - number.scale();
    }

    /** The unit is whichever puts it between 1973 and 2286. Dates of 14 or 17 digits would come after that. */
    private static long epochMillis(String text) {
        var number = new BigDecimal(text);
        int digits = wholeDigits(number);
        if (number.signum() <= 0 || digits < 9 || digits > 20)
            throw new MalformedException(text + " is not a time since 1970 in seconds or a fraction of them");
        if ((digits - 9) % 3 == 2
                || text.startsWith("0")
                || (text.startsWith("20") && COMPACT_TIME.matcher(text).matches()))
            throw new MalformedException(
                    text + " looks like a date; give its form, as in --time-pattern yyyyMMddHHmmss");
        if (number.scale() < 0) throw lostDigits(text);
        return number.movePointRight(3 - 3 * ((digits - 9) / 3)).longValue();
    }

    private static BigDecimal number(String text, Type type) {
        if ((text.contains(",") || (type.kind() == Type.Kind.BIGINT && text.contains(".")))
                && AMBIGUOUS.matcher(text).matches())
            throw new MalformedException(
                    text
                            + " could have a decimal mark or a thousands mark; write it with no thousands mark, and a point for decimals");
        BigDecimal number = isPlain(text)
                ? new BigDecimal(text)
                : plainNumber(ungrouped(text).replace(',', '.'));
        // Programs write a round number as 1e+05. A spreadsheet cuts one short by itself only from 12 digits on.
        boolean isRound = number.precision() == 1 && wholeDigits(number) < 12;
        if (number.scale() < 0 && !isRound && type.kind() != Type.Kind.DOUBLE) throw lostDigits(text);
        return number;
    }

    private static String ungrouped(String text) {
        var grouped = GROUPED.matcher(text);
        return grouped.matches() ? text.replace(grouped.group(1), "") : text;
    }

    private static MalformedException lostDigits(String text) {
        return new MalformedException(
                text + " has lost its last digits, as happens in a spreadsheet; save the column as text");
    }

    private static boolean bool(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "t", "yes", "y", "1" -> true;
            case "false", "f", "no", "n", "0" -> false;
            default -> throw new MalformedException("\"" + text + "\" is not true or false");
        };
    }
}
