package dev.braid.sql.script;

import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.frame.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads lists of columns, and a stream's options. */
public final class StreamSyntax {
    public static final int MAX_COLUMNS = 64;
    private static final int MAX_PRECISION = 18;
    private static final long MAX_GRACE_MILLIS = 24 * 3_600_000L;
    private static final List<String> OPTIONS =
            List.of("grace", "failover", "failover_grace", "outage_grace", "retention");
    private static final long LEAST_RETENTION_MILLIS = 60_000;
    private static final long MOST_RETENTION_MILLIS = 3660 * 86_400_000L;
    private static final Pattern DURATION =
            Pattern.compile("([0-9]{1,9}) *(?:(ms|milliseconds?)|(s|seconds?)|(m|min|minutes?)|(h|hours?)|(d|days?))");
    private static final long[] UNIT_MILLIS = {1, 1000, 60_000, 3_600_000, 86_400_000};

    private StreamSyntax() {}

    static StreamDefinition stream(String name, SqlTokens in) {
        Position at = in.peek().at();
        var fields = new ArrayList<>(columns(in));
        int ts = new Schema(fields).indexOf("ts");
        if (ts < 0 || !fields.remove(ts).type().equals(Type.TIMESTAMP))
            throw at.refuse("a stream needs the column ts TIMESTAMP");
        fields.addFirst(new Field("ts", Type.TIMESTAMP, false));
        var schema = new Schema(List.copyOf(fields));
        var stream = StreamDefinition.withDefaultGraces(name, schema);
        if (in.skip("WITH")) return options(in).applyTo(stream);
        in.expectEnd();
        return stream;
    }

    static Statement.StreamOptions options(SqlTokens in) {
        var millis = new HashMap<String, Long>();
        in.list(() -> option(in, millis));
        in.expectEnd();
        return new Statement.StreamOptions(Map.copyOf(millis));
    }

    static Field addedColumn(SqlTokens in) {
        Position at = in.peek().at();
        Field field = column(in, true, new HashSet<>());
        if (!field.nullable()) throw at.refuse("an added column can't be NOT NULL, since the saved rows lack it");
        in.expectEnd();
        return new Field(field.name(), field.type(), true, true);
    }

    private static List<Field> columns(SqlTokens in) {
        var seen = new HashSet<String>();
        return in.list(() -> column(in, true, seen));
    }

    static Field column(SqlTokens in, boolean ofStream, Set<String> seen) {
        SqlToken name = in.name("a column's name");
        String folded = name.text().toLowerCase(Locale.ROOT);
        if (ofStream && StreamDefinition.IMPLICIT_COLUMNS.contains(folded))
            throw name.at().refuse("every stream already has the columns source, site and region");
        if (ofStream && (folded.equals("window_start") || folded.equals("window_end")))
            throw name.at().refuse("the name " + folded + " is kept for windows");
        if (folded.isEmpty() || folded.length() > 128)
            throw name.at().refuse("a column's name has 1 to 128 characters");
        if (!seen.add(folded)) throw name.at().refuse("there is already a column " + name.text());
        if (seen.size() > MAX_COLUMNS) throw name.at().refuse("at most " + MAX_COLUMNS + " columns are allowed");
        Type type = type(in);
        boolean required = in.skip("NOT");
        if (required) in.expect("NULL");
        else in.skip("NULL");
        return new Field(name.text(), type, !required);
    }

    private static Type type(SqlTokens in) {
        SqlToken word = in.take(SqlToken.Kind.WORD, "a type");
        return switch (word.text().toUpperCase(Locale.ROOT)) {
            case "BOOLEAN" -> Type.BOOLEAN;
            case "BIGINT", "INT", "INTEGER" -> Type.BIGINT;
            case "VARCHAR", "STRING", "TEXT" -> Type.VARCHAR;
            case "INET" -> Type.INET;
            case "CIDR" -> Type.CIDR;
            case "DOUBLE" -> {
                in.skip("PRECISION");
                yield Type.DOUBLE;
            }
            case "TIMESTAMP" -> {
                if (in.peek().is("(") && !in.list(() -> in.number("3")).equals(List.of(3)))
                    throw word.at().refuse("timestamps are in milliseconds: write TIMESTAMP or TIMESTAMP(3)");
                yield Type.TIMESTAMP;
            }
            case "DECIMAL", "NUMERIC" -> {
                List<Integer> sizes = in.list(() -> in.number("a number of digits"));
                if (sizes.size() != 2) throw word.at().refuse("write DECIMAL(precision, scale)");
                yield decimal(sizes.get(0), sizes.get(1), word.at());
            }
            default ->
                throw word.at()
                        .refuse(
                                "unknown type " + word.text()
                                        + "; there are BOOLEAN, BIGINT, DOUBLE, DECIMAL(p, s), TIMESTAMP, VARCHAR, INET and CIDR");
        };
    }

    public static Type decimal(int precision, int scale, Position at) {
        if (precision > MAX_PRECISION || scale > precision || scale < 0)
            throw at.refuse(
                    "a decimal has at most " + MAX_PRECISION + " digits, and no more than that after its point");
        return Type.decimal(scale);
    }

    private static String option(SqlTokens in, Map<String, Long> graces) {
        SqlToken key = in.take();
        String name = key.text().toLowerCase(Locale.ROOT);

        if (!OPTIONS.contains(name))
            throw key.at().refuse("unknown option " + key.describe() + "; there are " + String.join(", ", OPTIONS));
        in.expect("=");
        long millis = switch (name) {
            case "failover" -> skipNone(in) ? 0 : failoverMillis(in);
            case "retention" -> skipNone(in) ? 0 : retentionMillis(in);
            default -> millis(in);
        };
        if (graces.put(name, millis) != null) throw key.at().refuse(name + " is given twice");
        return name;
    }

    /** A stream has 0 if it declares none. One that declares 0 offers each batch to two nodes at once, as with the header. */
    private static long failoverMillis(SqlTokens in) {
        SqlToken value = in.peek();

        long millis = millis(in);
        if (millis > StreamDefinition.MOST_FAILOVER_MILLIS)
            throw value.at().refuse("a failover time may be at most 5 s");
        return Math.max(1, millis);
    }

    private static boolean skipNone(SqlTokens in) {
        boolean isNone =
                in.peek().kind() == SqlToken.Kind.STRING && in.peek().text().equalsIgnoreCase("none");
        if (isNone) in.take();
        return isNone;
    }

    static long retentionMillis(SqlTokens in) {
        Position at = in.peek().at();
        long millis = durationMillis(in);
        if (millis < LEAST_RETENTION_MILLIS || millis > MOST_RETENTION_MILLIS)
            throw at.refuse("retention must be from a minute to ten years, such as '30 d'");
        return millis;
    }

    static long millis(SqlTokens in) {
        Position at = in.peek().at();
        long millis = durationMillis(in);
        if (millis > MAX_GRACE_MILLIS) throw at.refuse("a grace or a wait may be at most 24 hours");
        return millis;
    }

    static long durationMillis(SqlTokens in) {
        SqlToken value = in.take(SqlToken.Kind.STRING, "a time such as '500 ms'");
        Matcher parts = DURATION.matcher(value.text().strip().toLowerCase(Locale.ROOT));
        if (!parts.matches()) throw value.at().refuse("expected a time such as '500 ms', '10 s' or '5 min'");
        int unit = 0;
        while (parts.group(unit + 2) == null) unit++;
        return Long.parseLong(parts.group(1)) * UNIT_MILLIS[unit];
    }
}
