package dev.braid.history.dialect;

import static java.util.stream.Collectors.joining;

import dev.braid.history.values.Address;
import java.util.ArrayList;
import java.util.List;

/** Comparisons, and the logic that joins them. A column is left bare where it can be, so that its files can be skipped. */
final class Comparisons {
    private Comparisons() {}

    static Value of(String operator, Value left, Value right) {
        boolean isEquality = operator.equals("=") || operator.equals("<>") || operator.equals("IS DISTINCT FROM");
        List<Value> both = alike(List.of(left, right));
        return Value.condition(both.stream()
                .map(value -> isEquality ? value.equalityKey() : value.orderKey())
                .collect(joining(" " + operator + " ")));
    }

    static Value in(Value operand, List<Value> items) {
        var all = new ArrayList<>(List.of(operand));
        all.addAll(items);
        List<Value> alike = alike(all);
        return Value.condition(alike.getFirst().equalityKey()
                + alike.stream()
                        .skip(1)
                        .map(item ->
                                item.type().isInteger() && item.plain() != null ? item.plain() : item.equalityKey())
                        .collect(joining(", ", " IN (", ")")));
    }

    /** Rows compare by their first items that differ. */
    static Value ofRows(String operator, List<Value> left, List<Value> right) {
        if (left.size() != right.size()) throw Refusal.mistake("rows of different lengths can't be compared");
        if (left.size() == 1) return of(operator, left.getFirst(), right.getFirst());
        Value rest = ofRows(operator, left.subList(1, left.size()), right.subList(1, right.size()));
        Value equal = of("=", left.getFirst(), right.getFirst());
        if (operator.equals("=")) return join("AND", List.of(equal, rest));
        if (operator.equals("<>")) return join("OR", List.of(not(equal), rest));
        Value first = of(operator, left.getFirst(), right.getFirst());
        return Value.condition("CASE WHEN " + equal.sql() + " THEN " + rest.sql() + " ELSE " + first.sql() + " END");
    }

    static Value join(String connective, List<Value> conditions) {
        return Value.condition(conditions.stream().map(Comparisons::truth).collect(joining(" " + connective + " ")));
    }

    static Value not(Value condition) {
        return Value.condition("NOT " + truth(condition));
    }

    static String truth(Value condition) {
        return Casts.implicit(condition, SqlType.BOOL).sql();
    }

    /** PostgreSQL makes a prefix an inet to compare it. Writing the constants as prefixes comes to the same. */
    private static List<Value> alike(List<Value> values) {
        boolean hasPrefixes = values.stream().anyMatch(value -> value.type().equals(SqlType.CIDR))
                && values.stream()
                        .allMatch(value -> value.type().equals(SqlType.CIDR)
                                || value.type().isUnknown()
                                || (value.isConstant() && value.type().isAddress()));
        return hasPrefixes ? values.stream().map(Comparisons::asPrefix).toList() : Casts.comparable(values);
    }

    private static Value asPrefix(Value value) {
        if (!value.isConstant()) return value;
        String plain = Casts.exactly(value, value.type().isUnknown() ? SqlType.INET : value.type())
                .plain();
        return Value.constant(
                SqlType.CIDR, plain == null ? null : Address.read(plain).plain(true));
    }
}
