package dev.braid.history.dialect;

import static java.util.stream.Collectors.joining;

import dev.braid.history.dialect.Signature.Role;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.ValueType;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The list of functions, operators and casts, and PostgreSQL's rules for choosing among those of one name. */
final class Functions {
    private static final Pattern ENTRY = Pattern.compile("([^(]+)\\((.*?)\\) (\\S+) = (.*)");
    private static final Map<String, List<Signature>> BY_NAME = read();

    private Functions() {}

    static boolean isAggregate(String name) {
        return BY_NAME.getOrDefault(name, List.of()).stream().anyMatch(each -> each.role() != Role.FUNCTION);
    }

    /** Of a function that is no aggregate. */
    static Value call(String name, Value... arguments) {
        return choose(name, List.of(arguments), false).apply(List.of(arguments), "(%s)"::formatted, false);
    }

    static Value operate(String name, List<Value> operands) {
        return choose(name, operands, true).apply(operands, "(%s)"::formatted, false);
    }

    static Value cast(Value value, SqlType to) {
        String from = value.type().isFixed()
                ? "fixed"
                : Tokens.folded(value.type().kind().name());
        for (Signature cast : BY_NAME.getOrDefault("::", List.of()))
            if (cast.parameters().getFirst().equals(from)
                    && cast.resultOf(List.of()).equals(to)) return cast.apply(List.of(value), "(%s)"::formatted, false);
        throw Refusal.of("a cast from " + value.type() + " to " + to, "go by way of another type, such as text");
    }

    static Signature choose(String name, List<Value> arguments, boolean isOperator) {
        List<Signature> named = BY_NAME.getOrDefault(name, List.of());
        List<Signature> fitting = named.stream()
                .filter(each -> !each.isBeyond() && each.accepts(arguments, false))
                .toList();
        if (fitting.isEmpty())
            fitting =
                    named.stream().filter(each -> each.accepts(arguments, true)).toList();
        if (isOperator) fitting = withBothAlike(fitting, arguments);
        fitting = most(
                fitting,
                arguments,
                (wanted, given) -> !given.isUnknown() && wanted.kind() == given.kind() && !wanted.isUnknown());
        fitting = most(
                fitting,
                arguments,
                (wanted, given) -> !given.isUnknown()
                        && !wanted.isUnknown()
                        && (wanted.kind() == given.kind() || wanted.isPreferred()));
        fitting = most(fitting, arguments, (wanted, given) -> given.isUnknown() && wanted.equals(SqlType.TEXT));
        boolean isAmbiguous = isAmbiguous(fitting, arguments);
        fitting = most(fitting, arguments, (wanted, given) -> given.isUnknown() && wanted.isPreferred());
        String call =
                name + arguments.stream().map(value -> value.type().toString()).collect(joining(", ", "(", ")"));
        if (fitting.isEmpty()) throw lacking(call, named);
        if (isAmbiguous) throw Refusal.mistake(call + " could mean several things; cast its arguments");
        if (fitting.getFirst().isRefusal())
            throw Refusal.of(call, fitting.getFirst().template());
        return fitting.getFirst();
    }

    /** An operand without a type is first taken to have the other's. */
    private static List<Signature> withBothAlike(List<Signature> fitting, List<Value> operands) {
        List<ValueType> known = operands.stream()
                .filter(value -> !value.type().isUnknown())
                .map(value -> value.type().kind())
                .toList();
        if (operands.size() != 2 || known.size() != 1) return fitting;
        List<Signature> alike = fitting.stream()
                .filter(each -> each.typeAt(0).equals(SqlType.of(known.getFirst()))
                        && each.typeAt(1).equals(each.typeAt(0)))
                .toList();
        return alike.isEmpty() ? fitting : alike;
    }

    private static boolean isAmbiguous(List<Signature> fitting, List<Value> arguments) {
        return IntStream.range(0, arguments.size())
                .filter(i -> arguments.get(i).type().isUnknown())
                .anyMatch(i -> fitting.stream()
                                .map(each -> each.typeAt(i).ladder())
                                .distinct()
                                .count()
                        > 1);
    }

    /** Those with the most arguments that pass a test. */
    private static List<Signature> most(
            List<Signature> fitting, List<Value> arguments, BiPredicate<SqlType, SqlType> test) {
        ToLongFunction<Signature> passes = each -> IntStream.range(0, arguments.size())
                .filter(i -> test.test(each.typeAt(i), arguments.get(i).type()))
                .count();
        long best = fitting.stream().mapToLong(passes).max().orElse(0);
        return fitting.stream().filter(each -> passes.applyAsLong(each) == best).toList();
    }

    private static Unanswered lacking(String call, List<Signature> named) {
        if (named.isEmpty()) return Refusal.of(call, "docs/history.md lists the functions and operators that it has");
        return Refusal.of(
                call,
                named.stream()
                        .filter(each -> !each.isRefusal())
                        .map(each -> String.join(", ", each.parameters())
                                .replace("fixed", "numeric")
                                .replace("places", "int4")
                                .replaceAll("astext|other", "any"))
                        .distinct()
                        .limit(30)
                        .collect(joining("), (", "it takes (", ")")));
    }

    private static Map<String, List<Signature>> read() {
        var all = new HashMap<String, List<Signature>>();
        String section = "";
        for (String line : lines()) {
            if (line.startsWith("[")) section = line;
            Matcher entry = ENTRY.matcher(line);
            if (line.startsWith("# ") || !entry.matches()) continue;
            Role role = section.startsWith("[aggregates")
                    ? Role.AGGREGATE
                    : section.startsWith("[within")
                            ? Role.WITHIN_GROUP
                            : section.startsWith("[windows") ? Role.WINDOW : Role.FUNCTION;
            for (String name : entry.group(1).split(",", -1))
                for (List<String> parameters : choices(entry.group(2)))
                    all.computeIfAbsent(name, _ -> new ArrayList<>())
                            .add(new Signature(
                                    role, section.contains("beyond"), parameters, entry.group(3), entry.group(4)));
        }
        return all;
    }

    private static List<List<String>> choices(String parameters) {
        List<List<String>> all = List.of(List.of());
        for (String parameter : parameters.isEmpty() ? new String[0] : parameters.split(", ", -1)) {
            var longer = new ArrayList<List<String>>();
            for (List<String> start : all)
                for (String choice : parameter.split("\\|", -1)) {
                    longer.add(new ArrayList<>(start));
                    longer.getLast().add(choice.equals("same") ? start.getFirst() : choice);
                }
            all = longer;
        }
        return all;
    }

    private static List<String> lines() {
        try (InputStream list = Objects.requireNonNull(Functions.class.getResourceAsStream("functions.txt"))) {
            return new String(list.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
