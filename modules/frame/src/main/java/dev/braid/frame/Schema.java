package dev.braid.frame;

import dev.braid.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The columns of some rows. A stream's first column is {@code ts}, a timestamp that is never null. */
public record Schema(List<Field> fields) {
    private static final Pattern COLUMN = Pattern.compile(
            "(\\S+) +(BOOLEAN|BIGINT|DOUBLE|TIMESTAMP|VARCHAR|INET|CIDR|DECIMAL *\\(\\d+, *(1?\\d)\\))( +NOT +NULL)?",
            Pattern.CASE_INSENSITIVE);

    public static Schema of(Field... fields) {
        return new Schema(List.of(fields));
    }

    /** Reads what {@link #describe()} writes, in any case of letters, or throws {@link MalformedException}. */
    public static Schema parse(String text) {
        var fields = new ArrayList<Field>();
        for (String column : text.split(",(?![^(]*\\))")) {
            Matcher parts = COLUMN.matcher(column.strip());
            if (!parts.matches())
                throw new MalformedException("\"" + column.strip() + "\" is not a column, such as rtt_us BIGINT");
            Type type = parts.group(3) != null
                    ? Type.decimal(Integer.parseInt(parts.group(3)))
                    : new Type(Type.Kind.valueOf(parts.group(2).toUpperCase(Locale.ROOT)), 0);
            fields.add(new Field(parts.group(1), type, parts.group(4) == null));
        }
        return new Schema(List.copyOf(fields));
    }

    /** The columns as SQL declares them: {@code ts TIMESTAMP NOT NULL, rtt_us BIGINT}. */
    public String describe() {
        return fields.stream()
                .map(field -> field.name() + " " + field.type() + (field.nullable() ? "" : " NOT NULL"))
                .collect(Collectors.joining(", "));
    }

    /** Whether a batch that was encoded for the described columns decodes rightly for these. */
    public boolean encodesLike(String description) {
        try {
            // A name with a space or a comma in it can be described, but not parsed.
            return description.equals(describe()) || encodesLike(parse(description));
        } catch (MalformedException _) {
            return false;
        }
    }

    private boolean encodesLike(Schema other) {
        return (size() == other.size()
                        || (size() > other.size() && field(other.size()).added()))
                && IntStream.range(0, other.size())
                        .allMatch(i -> field(i).name().equals(other.field(i).name())
                                && field(i).type().equals(other.field(i).type()));
    }

    public int size() {
        return fields.size();
    }

    public Field field(int index) {
        return fields.get(index);
    }

    /** The column's position, or -1. */
    public int indexOf(String name) {
        for (int i = 0; i < fields.size(); i++) if (fields.get(i).name().equals(name)) return i;
        return -1;
    }
}
