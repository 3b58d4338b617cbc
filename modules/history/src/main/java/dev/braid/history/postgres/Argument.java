package dev.braid.history.postgres;

import dev.braid.frame.NetText;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import dev.braid.history.values.ArrayText;
import dev.braid.wire.MalformedException;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A client's value. For a script, it is read here as PostgreSQL reads its type.
 *
 * @param text null for NULL
 */
record Argument(int oid, @Nullable String text) {
    /** The type of a value that takes the one which its place calls for. */
    static final int UNTYPED = 0;

    private static final int MOST_DIGITS = 400;
    private static final Pattern TIME = Pattern.compile(
            "(\\d{4}-\\d\\d-\\d\\d)(?:[ T](\\d\\d:\\d\\d[\\d:.]*))? ?(?:UTC|(Z|[+-][\\d:]+))?",
            Pattern.CASE_INSENSITIVE);
    private static final DateTimeFormatter LOCAL = new DateTimeFormatterBuilder()
            .appendPattern("uuuu-MM-dd HH:mm:ss")
            .appendFraction(ChronoField.MICRO_OF_SECOND, 0, 6, true)
            .toFormatter(Locale.ROOT);

    /** With this type, if it has none. */
    Argument orAs(int implied) {
        return oid == UNTYPED ? new Argument(implied, text) : this;
    }

    Argument castTo(int wanted) {
        return new Argument(
                wanted,
                text != null && !isArray() && ClientType.of(oid) instanceof ClientType type ? plain(type, text) : text);
    }

    boolean isArray() {
        return ClientType.of(oid) instanceof ClientType type && type.arrayOid == oid;
    }

    /** Those of an array. */
    List<Argument> items() {
        int type = Objects.requireNonNull(ClientType.of(oid)).oid;
        return ArrayText.items(text == null ? "{NULL}" : text).stream()
                .map(item -> new Argument(type, item.orElse(null)))
                .toList();
    }

    /** As a constant of a question. Drivers send addresses as text too, so a text takes the type of its place. */
    String inQuestion() {
        String quoted = text == null ? "NULL" : Values.quote(text);
        if (!(ClientType.of(oid) instanceof ClientType type)) return quoted;
        if (text != null && isArray())
            return items().stream().map(Argument::inQuestion).collect(Collectors.joining(", ", "ARRAY[", "]"));
        if (isArray() || type == ClientType.TEXT || type == ClientType.VARCHAR) return quoted;
        if (type != ClientType.FLOAT4) return quoted + "::" + type.names.getFirst();
        return new Argument(ClientType.FLOAT8.oid, text == null ? null : plain(type, text)).inQuestion();
    }

    /** As a constant of a script. */
    String inScript() {
        if (text == null) return "NULL";
        if (!(ClientType.of(oid) instanceof ClientType type)) return Values.quote(text);
        if (isArray() || type == ClientType.INTERVAL)
            throw new Unanswered(Cause.UNSUPPORTED, "no column holds an interval or an array");
        String value = plain(type, text);
        return switch (type) {
            case BOOL -> value;
            // The blank keeps a minus from making a comment with one before it.
            case INT2, INT4, INT8, OID, NUMERIC -> " " + value;
            case FLOAT4, FLOAT8 -> " " + value + (value.contains("E") ? "" : "E0");
            case DATE -> "TIMESTAMP '" + value + " 00:00:00'";
            case TIMESTAMP, TIMESTAMPTZ -> "TIMESTAMP '" + value + "'";
            case TEXT, VARCHAR, INET, CIDR, INTERVAL -> Values.quote(value);
        };
    }

    static BigDecimal number(String text) {
        if (text.length() > MOST_DIGITS) throw new NumberFormatException("too many digits");
        var number = new BigDecimal(text.strip());
        if (Math.abs(number.scale()) > MOST_DIGITS) throw new NumberFormatException("too many digits");
        return number;
    }

    /** The one spelling that both dialects read alike. */
    private static String plain(ClientType type, String text) {
        String bare = text.strip();
        try {
            return switch (type) {
                case BOOL ->
                    switch (bare.toLowerCase(Locale.ROOT)) {
                        case "t", "true", "y", "yes", "on", "1" -> "true";
                        case "f", "false", "n", "no", "off", "0" -> "false";
                        default -> throw new MalformedException("neither true nor false");
                    };
                case INT2 -> Short.toString(Short.parseShort(bare));
                case INT4 -> Integer.toString(Integer.parseInt(bare));
                case INT8, OID -> Long.toString(Long.parseLong(bare));
                case FLOAT4, FLOAT8 ->
                    bare.matches("(?i)nan|[+-]?inf(inity)?")
                            ? bare
                            : Double.toString(
                                    type == ClientType.FLOAT4
                                            ? number(bare).floatValue()
                                            : number(bare).doubleValue());
                case NUMERIC -> number(bare).toPlainString();
                case DATE -> time(bare, false).toLocalDate().toString();
                case TIMESTAMP, TIMESTAMPTZ ->
                    bare.matches("-?infinity") ? bare : LOCAL.format(time(bare, type == ClientType.TIMESTAMPTZ));
                case INET ->
                    NetText.formatAddress(NetText.address(bare.replaceFirst(bare.contains(":") ? "/128$" : "/32$", ""))
                            .unmapped());
                case CIDR -> NetText.formatPrefix(NetText.meaning(bare));
                case TEXT, VARCHAR, INTERVAL -> text;
            };
        } catch (NumberFormatException | DateTimeException | MalformedException _) {
            throw new Unanswered(
                    Cause.BAD_VALUE,
                    Values.quote(bare.substring(0, Math.min(bare.length(), 100))) + " is no " + type.names.getFirst());
        }
    }

    /** PostgreSQL passes over the offset of a type that has none. */
    private static LocalDateTime time(String text, boolean inUtc) {
        Matcher parts = TIME.matcher(text.toUpperCase(Locale.ROOT));
        if (!parts.matches()) throw new DateTimeException(text);
        var local = LocalDateTime.parse(parts.group(1) + "T" + Objects.requireNonNullElse(parts.group(2), "00:00"));
        return inUtc && parts.group(3) != null
                ? local.minusSeconds(ZoneOffset.of(parts.group(3)).getTotalSeconds())
                : local;
    }
}
