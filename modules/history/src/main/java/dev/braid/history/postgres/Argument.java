package dev.braid.history.postgres;

import dev.braid.frame.NetText;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import dev.braid.history.job.ValueType;
import dev.braid.wire.MalformedException;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A client's value. It is read here as PostgreSQL reads its type, since the engine would round what doesn't fit.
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
    private static final Pattern FRACTION = Pattern.compile("(?=.*[.eE])[+-]?+\\.?\\d[\\d.]*+([eE][+-]?\\d+)?");
    private static final Pattern ITEM = Pattern.compile(
            "\\G\\s*+(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"\\s*+|([^\"\\\\{},]++))(?:,|}\\z)", Pattern.DOTALL);

    /** Whether the engine could misread it as a bare string. Others are spared the look at their place. */
    boolean needsType() {
        if (oid != UNTYPED || text == null) return false;
        Matcher time = TIME.matcher(text);
        return text.startsWith("{")
                || FRACTION.matcher(text.strip()).matches()
                || (time.matches() && time.group(2) == null && time.group(3) != null);
    }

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
        String array = text == null ? "{NULL}" : text.strip();
        var items = new ArrayList<Argument>();
        if (array.equals("{}")) return items;
        for (Matcher item = ITEM.matcher(array.startsWith("{") ? array.substring(1) : ""); item.find(); ) {
            if (item.group(1) instanceof String quoted)
                items.add(new Argument(type, quoted.replaceAll("(?s)\\\\(.)", "$1")));
            else
                items.add(new Argument(
                        type,
                        item.group(2).strip().equalsIgnoreCase("null")
                                ? null
                                : item.group(2).strip()));
            if (item.group().endsWith("}")) return items;
        }
        throw new Unanswered(Cause.BAD_SQL, "an array must have one dimension, as in {1,2}");
    }

    /** As the engine of questions takes it. */
    String inQuestion() {
        ClientType type = ClientType.of(oid);
        if (type == null) return text == null ? "NULL" : Values.quote(text);
        String name = switch (type) {
            case TEXT, VARCHAR, INET, CIDR -> "text";
            case FLOAT4 -> "float8";
            default -> type.names.getFirst();
        };
        if (isArray()) {
            String list = text == null
                    ? "NULL"
                    : items().stream().map(Argument::inQuestion).collect(Collectors.joining(", ", "[", "]"));
            // Each numeric has its own scale.
            return list.contains("DECIMAL") && type == ClientType.NUMERIC ? list : list + "::" + name + "[]";
        }
        String value = text == null ? "NULL" : Values.quote(plain(type, text));
        if (type == ClientType.NUMERIC && text != null) return value + "::" + decimalFor(plain(type, text));
        return name.equals("text") ? value : value + "::" + name;
    }

    /**
     * The engine's type for a number without an exponent. Where two types need over 38 digits together, the engine rounds, so this one
     * leaves room for any column's places. With under 19 digits, its products could overflow.
     */
    static String decimalFor(String number) {
        long digits = number.chars().filter(Character::isDigit).count();
        int places = number.contains(".") ? number.length() - 1 - number.indexOf('.') : 0;
        return "DECIMAL(" + Math.clamp(digits, 19, 38) + ", " + places + ")";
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
                    bare.matches("-?infinity")
                            ? bare
                            : ValueType.TIME.format(time(bare, type == ClientType.TIMESTAMPTZ));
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
