package dev.braid.history.dialect;

import dev.braid.history.job.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** One entry of functions.txt, which explains the notation. */
record Signature(Role role, boolean isBeyond, List<String> parameters, String result, String template) {
    enum Role {
        FUNCTION,
        AGGREGATE,
        WITHIN_GROUP,
        WINDOW
    }

    private static final Set<String> OPEN_PARAMETERS = Set.of("any", "other", "astext");
    private static final Pattern PLACEHOLDER = Pattern.compile("\\$([a-z]*)(\\d?)");
    private static final Pattern CHECKED_FLOAT =
            Pattern.compile("CAST\\(finite(\\(.*\\)) AS DOUBLE\\)", Pattern.DOTALL);

    boolean isRefusal() {
        return result.equals("refused");
    }

    /** @param readsAddresses whether an address may stand for its text, which PostgreSQL doesn't allow */
    boolean accepts(List<Value> arguments, boolean readsAddresses) {
        if (parameters.equals(List.of("..."))) return true;
        if (parameters.size() != arguments.size()) return false;
        if (result.equals("fixed*")
                && arguments.stream().mapToInt(value -> value.type().scale()).sum() > SqlType.MOST_SCALE) return false;
        return IntStream.range(0, arguments.size())
                .allMatch(i -> accepts(parameters.get(i), arguments.get(i), readsAddresses));
    }

    private static boolean accepts(String parameter, Value argument, boolean readsAddresses) {
        SqlType type = argument.type();
        if (parameter.startsWith("'"))
            return argument.isConstant()
                    && type.kind() == ValueType.TEXT
                    && (argument.plain() == null
                            || parameter.equals(Value.quoted(argument.plain().toLowerCase(Locale.ROOT))));
        return switch (parameter) {
            case "any", "other", "astext" -> true;
            case "fixed" -> type.isInteger() || type.isFixed();
            case "places" ->
                type.isInteger()
                        && type.widensTo(SqlType.INT4)
                        && argument.plain() instanceof String places
                        && !places.startsWith("-")
                        && Integer.parseInt(places) <= SqlType.MOST_SCALE;
            default ->
                type.isUnknown()
                        || type.widensTo(typeOf(parameter))
                        || (readsAddresses && type.isAddress() && parameter.equals("text"));
        };
    }

    /** Unknown for a parameter that takes any type. */
    SqlType typeAt(int place) {
        return place < parameters.size() ? typeOf(parameters.get(place)) : SqlType.UNKNOWN;
    }

    private static SqlType typeOf(String parameter) {
        if (parameter.startsWith("'")) return SqlType.TEXT;
        if (parameter.startsWith("fixed")) return SqlType.NUMERIC;
        if (parameter.equals("places")) return SqlType.INT4;
        return Objects.requireNonNullElse(SqlType.named(parameter), SqlType.UNKNOWN);
    }

    /**
     * @param aggregate completes the arguments of an aggregate or a window function
     * @param isDescending the order within the group
     */
    Value apply(List<Value> given, UnaryOperator<String> aggregate, boolean isDescending) {
        List<Value> arguments = converted(given);
        var sql = new StringBuilder();
        String[] pieces = template.split("[{}]", -1);
        for (int i = 0; i < pieces.length; i++) {
            String piece = PLACEHOLDER
                    .matcher(pieces[i])
                    .replaceAll(found -> Matcher.quoteReplacement(
                            switch (found.group(1)) {
                                case "sign" -> isDescending ? "-1" : "1";
                                case "direction" -> isDescending ? "DESC" : "ASC";
                                // Without one the engine can skip files.
                                case "escape" ->
                                    arguments.get(1).plain() instanceof String like && !like.contains("\\")
                                            ? ""
                                            : " ESCAPE '\\'";
                                default -> form(found.group(1), arguments.get(Integer.parseInt(found.group(2)) - 1));
                            }));
            sql.append(i % 2 == 0 ? piece : aggregate.apply(piece));
        }
        boolean lacksAWord = IntStream.range(0, given.size())
                .anyMatch(i -> parameters.get(i).startsWith("'") && given.get(i).isNull());
        SqlType type = resultOf(arguments);
        if (lacksAWord) return Value.cast("CASE WHEN false THEN " + sql + " END", type);
        return type.equals(SqlType.BOOL) && role == Role.FUNCTION && !template.startsWith("java_")
                ? Value.condition(sql.toString())
                : Value.cast(sql.toString(), type);
    }

    private static String form(String form, Value argument) {
        return switch (form) {
            case "" -> argument.sql();
            case "p" -> argument.plainSql();
            case "o" -> argument.orderKey();
            case "e" -> argument.equalityKey();
            case "kind" -> Value.quoted(argument.type().kind().name());
            // An infinity goes on through such arithmetic, so only the last step needs to look for it.
            case "bare" -> CHECKED_FLOAT.matcher(argument.sql()).replaceFirst("$1");
            default -> {
                if (!argument.isConstant()) throw Refusal.of("an ntile that varies", "give it a number");
                yield argument.sql();
            }
        };
    }

    private List<Value> converted(List<Value> given) {
        var arguments = new ArrayList<Value>();
        for (int i = 0; i < given.size(); i++) arguments.add(converted(parameters.get(i), given.get(i)));
        for (String shared : result.equals("fixed*") ? List.<String>of() : List.of("any", "fixed")) {
            List<Integer> places = IntStream.range(0, given.size())
                    .filter(i -> parameters.get(i).equals(shared))
                    .boxed()
                    .toList();
            if (places.isEmpty()) continue;
            List<Value> values = places.stream().map(arguments::get).toList();
            List<Value> alike = shared.equals("any") ? Casts.alike(values) : Casts.comparable(values);
            for (int i = 0; i < places.size(); i++) arguments.set(places.get(i), alike.get(i));
        }
        return arguments;
    }

    private static Value converted(String parameter, Value argument) {
        if (parameter.startsWith("'")) {
            return new Value(Casts.known(argument).type(), parameter);
        }
        if (parameter.equals("any")) return argument;
        if (parameter.equals("other")) return Casts.known(argument);
        if (parameter.equals("fixed")) {
            // A column's DECIMAL is narrower, and would overflow sooner.
            Value fixed = Casts.numeric(argument);
            return fixed.isConstant() ? fixed : Value.cast(fixed.sql(), fixed.type());
        }
        if (parameter.equals("text") && argument.type().isAddress()) return Casts.shown(argument);
        return Casts.exactly(argument, OPEN_PARAMETERS.contains(parameter) ? SqlType.TEXT : typeOf(parameter));
    }

    SqlType resultOf(List<Value> arguments) {
        return switch (result) {
            case "same", "fixed" ->
                arguments.get(parameters.getFirst().startsWith("'") ? 1 : 0).type();
            case "second" -> arguments.get(1).type();
            case "fixed*" ->
                SqlType.fixed(arguments.get(0).type().scale()
                        + arguments.get(1).type().scale());
            case "fixed#" ->
                SqlType.fixed(
                        Integer.parseInt(Objects.requireNonNull(arguments.get(1).plain())));
            default ->
                result.startsWith("fixed") ? SqlType.fixed(Integer.parseInt(result.substring(5))) : typeOf(result);
        };
    }
}
