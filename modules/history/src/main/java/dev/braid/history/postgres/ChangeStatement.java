package dev.braid.history.postgres;

import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.history.ask.Questions;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Respells a client's INSERT or DELETE for a script, which takes plain constants. Drivers write values as text, whose type comes from a
 * cast, or from the column that it goes into or is compared with. Any other stays text, which a script never takes for a number.
 */
final class ChangeStatement {
    private static final Pattern CAST = Pattern.compile(
            ": : ([a-z][a-z0-9]*(?: precision| varying| with(?:out)? time zone)?) (?:\\( (\\d{1,4}) (?:, (\\d{1,2}) )?\\) )?(\\[ ] )?");
    private static final Set<ClientType> SPELLED_OTHERWISE = EnumSet.of(
            ClientType.BOOL,
            ClientType.FLOAT4,
            ClientType.FLOAT8,
            ClientType.DATE,
            ClientType.TIMESTAMP,
            ClientType.TIMESTAMPTZ);
    private static final int MOST_CAST_WORDS = 12;
    private static final List<String> COMPARING = List.of("=", "<", ">", "!");

    /** @param end the place after it */
    private record Cast(int oid, @Nullable String size, int scale, int end) {}

    private final String table;
    private final Schema columns;
    private final List<String> tokens = new ArrayList<>();
    private final List<String> gapsBefore = new ArrayList<>();
    private final List<String> words;

    /** For each place, that of the parenthesis which it is in, or -1, and how many commas of that one come before it. */
    private final int[] opener, item;

    /** The place of an INSERT's VALUES, or -1. */
    private final int valuesAt;

    ChangeStatement(ClientStatement statement, Function<String, Schema> tables) {
        String gap = "";
        for (int at = 0; at < statement.tokens().size(); at++) {
            String token = statement.tokens().get(at);
            if (statement.spells(at, "public", ".") || statement.spells(at, "\"public\"", ".")) at++;
            else if (statement.spells(at, "/", "/")) throw new Unanswered(Cause.BAD_SQL, "there is no operator //");
            else if (token.equals(ClientStatement.BLANK)) gap = token;
            else {
                tokens.add(token);
                gapsBefore.add(gap);
                gap = "";
            }
        }
        words = new ClientStatement(tokens).words();
        if (words.size() < 3) throw new Unanswered(Cause.BAD_SQL, "the statement names no table");
        table = ClientStatement.nameOf(words.get(2));
        columns = tables.apply(table);
        opener = new int[words.size()];
        item = new int[words.size()];
        valuesAt = matchParentheses();
    }

    /** By their numbers, for those whose place says. */
    Map<Integer, Integer> parameterTypes() {
        var types = new HashMap<Integer, Integer>();
        for (int at = 0; at < words.size(); at++) {
            int parameter = ClientStatement.parameterOf(word(at));
            if (parameter == 0) continue;
            int oid = castAt(at + 1) instanceof Cast cast ? cast.oid : impliedAt(at, at + 1);
            if (oid != Argument.UNTYPED) types.putIfAbsent(parameter, oid);
        }
        return types;
    }

    Change with(List<Argument> arguments) {
        var text = new ArrayList<>(tokens);
        long length = 0;
        for (int at = 0; at < words.size(); at++) {
            int parameter = ClientStatement.parameterOf(word(at));
            if (parameter > arguments.size()) throw new Unanswered(Cause.BAD_SQL, word(at) + " has no value");
            if (parameter > 0) respell(at, arguments.get(parameter - 1), text);
            else if (ClientStatement.textOf(tokens.get(at)) instanceof String value)
                respell(at, new Argument(Argument.UNTYPED, value), text);
            else if (word(at).equals("null") && castAt(at + 1) != null)
                respell(at, new Argument(Argument.UNTYPED, null), text);
            length += text.get(at).length();
            if (length > Questions.MOST_SQL_BYTES)
                throw new Unanswered(Cause.TOO_COSTLY, "the statement is too long with its values");
        }
        if (word(0).equals("delete")) {
            List<String> besidesValues = IntStream.range(0, words.size())
                    .mapToObj(
                            at -> text.get(at).equals(tokens.get(at)) && ClientStatement.textOf(tokens.get(at)) == null
                                    ? word(at)
                                    : "")
                    .toList();
            new DeleteCondition(besidesValues, this::columnAt).check();
            return new Change(table, "", join(text, 0, words.size()), null);
        }
        long rows = countRows(text);
        return new Change(table, join(text, 0, valuesAt + 1), join(text, valuesAt + 1, words.size()), rows);
    }

    private int matchParentheses() {
        var open = new ArrayDeque<int[]>();
        int[] level = {-1, 0};
        int values = -1;
        for (int at = 0; at < words.size(); at++) {
            if (word(at).equals(")")) {
                if (open.isEmpty()) throw new Unanswered(Cause.BAD_SQL, "a ) closes nothing");
                level = open.pop();
            }
            opener[at] = level[0];
            item[at] = level[1];
            if (word(at).equals(",")) level[1]++;
            if (word(at).equals("(")) {
                open.push(level);
                level = new int[] {at, 0};
            }
            if (values < 0 && open.isEmpty() && word(at).equals("values") && word(0).equals("insert")) values = at;
        }
        if (!open.isEmpty()) throw new Unanswered(Cause.BAD_SQL, "a ( is never closed");
        return values;
    }

    /** It checks their form, since the rows of several statements are joined. */
    private long countRows(List<String> text) {
        var outline = new StringBuilder();
        for (int at = valuesAt + 1; at < words.size(); at++) {
            if (opener[at] < 0) outline.append(word(at));
            // Drivers put each value in parentheses.
            else if (word(at).equals("(") || word(at).equals(")")) text.set(at, " ");
            else if (word(at).equals(",") && opener[opener[at]] >= 0) outline.append('?');
        }
        if (outline.indexOf(")onconflict") >= 0)
            throw new Unanswered(
                    Cause.UNSUPPORTED, "leave out ON CONFLICT: a row always replaces the one with its key");
        if (valuesAt < 0 || !(outline + ",").replace("(),", "").isEmpty())
            throw new Unanswered(Cause.UNSUPPORTED, "INSERT takes only VALUES, with rows of constants");
        return (outline.length() + 1L) / 3;
    }

    private void respell(int at, Argument given, List<String> text) {
        Cast cast = castAt(at + 1);
        int end = cast == null ? at + 1 : cast.end;
        Argument value = cast == null ? given.orAs(impliedAt(at, end)) : converted(given, cast);
        int from = at;
        // A script would obey the offset in TIMESTAMP '…', which PostgreSQL passes over.
        if (cast == null && typeBefore(at) instanceof Cast named) {
            value = given.castTo(named.oid);
            from = named.end;
        }
        if (valuesAt >= 0
                && oidOf(insertedInto(from)) == ClientType.TEXT.oid
                && value.text() != null
                && SPELLED_OTHERWISE.contains(ClientType.of(value.oid())))
            throw new Unanswered(Cause.UNSUPPORTED, "a text column takes no time, boolean or float; send its text");
        String constant;
        if (value.isArray() && quantifierOf(at, end) >= 0) {
            from = quantifierOf(at, end++);
            String not = word(from).equals("=") ? "" : "NOT ";
            List<Argument> items = value.items();
            // A list can't be empty. Whether something is null is never null.
            constant = items.isEmpty()
                    ? " IS NULL IS " + not + "NULL"
                    : items.stream().map(Argument::inScript).collect(Collectors.joining(", ", " " + not + "IN (", ")"));
        } else {
            constant = value.inScript();
            if (word(at - 2).equals("=")
                    && word(at - 1).equals("(")
                    && word(end).equals(")")) {
                from--;
                end++;
            }
        }
        for (int place = from; place < end; place++) text.set(place, "");
        // Without the blanks it could become part of a word or a number beside it.
        text.set(
                at,
                constant.startsWith("'") && tokens.get(at).startsWith("'") ? constant : " " + constant.strip() + " ");
    }

    private static Argument converted(Argument given, Cast cast) {
        String text = given.text();
        if (text == null || cast.size == null) return given.castTo(cast.oid);
        int size = Integer.parseInt(cast.size);
        if (cast.oid == ClientType.NUMERIC.oid) {
            BigDecimal rounded = Argument.number(text).setScale(cast.scale, RoundingMode.HALF_UP);
            if (rounded.precision() <= size) return new Argument(cast.oid, rounded.toPlainString());
        } else if (cast.oid == ClientType.VARCHAR.oid && text.length() <= size) return new Argument(cast.oid, text);
        throw new Unanswered(Cause.UNSUPPORTED, "a cast may not cut a value short here");
    }

    /** A type that is named before its text. Its {@code end} is where that name begins. */
    private @Nullable Cast typeBefore(int at) {
        for (int start : List.of(at - 1, at - 4))
            if (start >= 0
                    && ClientType.named(String.join(" ", words.subList(start, at))) instanceof ClientType type
                    && type != ClientType.INTERVAL) return new Cast(type.oid, null, 0, start);
        return null;
    }

    private @Nullable Cast castAt(int at) {
        if (!word(at).equals(":")) return null;
        Matcher cast =
                CAST.matcher(String.join(" ", words.subList(at, Math.min(words.size(), at + MOST_CAST_WORDS))) + " ");
        if (!cast.lookingAt()) return null;
        if (!(ClientType.named(cast.group(1)) instanceof ClientType type))
            throw new Unanswered(Cause.UNSUPPORTED, "no column has the type " + cast.group(1));
        return new Cast(
                cast.group(4) == null ? type.oid : type.arrayOid,
                cast.group(2),
                cast.group(3) == null ? 0 : Integer.parseInt(cast.group(3)),
                at + (int) cast.group().chars().filter(c -> c == ' ').count());
    }

    /** The type that a value between these places should have. */
    private int impliedAt(int at, int end) {
        if (valuesAt >= 0) return oidOf(insertedInto(at));
        if (quantifierOf(at, end) >= 0)
            return columnAt(quantifierOf(at, end) - 1) instanceof Field column
                    ? ClientType.of(column.type()).arrayOid
                    : Argument.UNTYPED;
        while (word(at - 1).equals("(")
                && word(end).equals(")")
                && !word(at - 2).equals("in")) {
            at--;
            end++;
        }
        int sign = at;
        while (COMPARING.contains(word(sign - 1))) sign--;
        if (word(at - 1).equals("between")) sign = at - 1;
        else if (word(at - 1).equals("and") && word(at - 3).equals("between")) sign = at - 3;
        else if (word(opener[at] - 1).equals("in") && List.of("(", ",").contains(word(at - 1))) sign = opener[at] - 1;
        if (sign < at) return oidOf(columnAt(word(sign - 1).equals("not") ? sign - 2 : sign - 1));

        int after = end;
        while (COMPARING.contains(word(after))) after++;
        // After a type's name, as in TIMESTAMP '…', it must stay as it is.
        if (after == end || !List.of("where", "and", "or", "not", "(").contains(word(at - 1))) return Argument.UNTYPED;
        return oidOf(columnAt(word(after + 1).equals(".") ? after + 2 : after));
    }

    /** The place of the sign, if a value is all that {@code = ANY (…)} or {@code <> ALL (…)} has, or else -1. */
    private int quantifierOf(int at, int end) {
        if (!word(at - 1).equals("(") || !word(end).equals(")")) return -1;
        String signs = (COMPARING.contains(word(at - 4)) ? word(at - 4) : "") + word(at - 3);
        if (word(at - 2).equals("any") && signs.equals("=")) return at - 3;
        return word(at - 2).equals("all") && List.of("<>", "!=").contains(signs) ? at - 4 : -1;
    }

    private @Nullable Field insertedInto(int at) {
        if (at < valuesAt || opener[at] < 0 || !List.of("(", ",").contains(word(at - 1))) return null;
        while (opener[opener[at]] >= 0) at = opener[at];
        if (word(3).equals("(")) return columnAt(4 + 2 * item[at]);
        return item[at] < columns.size() ? columns.field(item[at]) : null;
    }

    private @Nullable Field columnAt(int at) {
        String name = ClientStatement.nameOf(word(at));
        return columns.fields().stream()
                .filter(field -> field.name().toLowerCase(Locale.ROOT).equals(name))
                .findFirst()
                .orElse(null);
    }

    private static int oidOf(@Nullable Field column) {
        return column == null ? Argument.UNTYPED : ClientType.of(column.type()).oid;
    }

    private String word(int at) {
        return at >= 0 && at < words.size() ? words.get(at) : "";
    }

    private String join(List<String> text, int from, int end) {
        var joined = new StringBuilder();
        for (int at = from; at < end; at++) joined.append(gapsBefore.get(at)).append(text.get(at));
        return joined.toString();
    }
}
