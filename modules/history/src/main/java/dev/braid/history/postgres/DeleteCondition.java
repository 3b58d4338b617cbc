package dev.braid.history.postgres;

import dev.braid.frame.Field;
import dev.braid.frame.Type;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A DELETE runs in the dialect of scripts, and the SELECT that previews it in PostgreSQL's. They differ in functions, casts, the order of nulls
 * and what a failed calculation gives. So a condition may only have the forms that mean the same in both.
 */
final class DeleteCondition {
    private static final Set<String> SHARED = Set.of(
            "(",
            ")",
            ",",
            ".",
            "=",
            "<",
            ">",
            "!",
            "and",
            "or",
            "not",
            "is",
            "null",
            "true",
            "false",
            "unknown",
            "distinct",
            "from",
            "in",
            "between",
            "escape",
            "contains");
    private static final Pattern NUMBER = Pattern.compile("\\d+(e\\d*)?");
    private static final Pattern DIVISOR = Pattern.compile("[1-9]\\d{0,17}");

    private final List<String> words;
    private final IntFunction<@Nullable Field> columnAt;

    /** @param words in lower case, with an empty one for each that was read as part of a value */
    DeleteCondition(List<String> words, IntFunction<@Nullable Field> columnAt) {
        this.words = words;
        this.columnAt = columnAt;
    }

    void check() {
        if (!words.contains("where")) return;
        for (int at = words.indexOf("where") + 1; at < words.size(); at++)
            if (!isShared(at))
                throw new Unanswered(
                        Cause.UNSUPPORTED,
                        "a DELETE here may only compare its table's columns and constants, so it can't have " + word(at)
                                + ". Find the rows with SELECT, and delete them by their keys");
    }

    private boolean isShared(int at) {
        String word = word(at);
        if (word.matches("\\d+e\\d*")) return standsAloneBesideAColumn(at);
        if (word.equals("like")) return isFixedPattern(at + 1);
        if (SHARED.contains(word) || isValue(at)) return true;
        // A sum of constants, or a sign. With a column it could overflow in some rows.
        if (word.equals("-") || word.equals("+")) {
            int operand = at + 1;
            while (word(operand).equals("(")) operand++;
            return isValue(operand)
                    && columnAt.apply(at - 1) == null
                    && !word(at - 1).equals(")")
                    && !word(at - 2).equals("%");
        }
        if (word.equals("%"))
            return columnAt.apply(at - 1) instanceof Field column
                    && column.type().kind() == Type.Kind.BIGINT
                    && DIVISOR.matcher(word(at + 1)).matches()
                    && !word(at + 2).equals(".");
        int name = word(at + 1).equals(".") ? at + 2 : at;
        return columnAt.apply(name) != null && !word(name + 1).equals("(");
    }

    /** A column's backslashes would escape in only one of the dialects. */
    private boolean isFixedPattern(int from) {
        int at = from;
        while (word(at).equals("(")) at++;
        return word(at).isEmpty();
    }

    /** A script takes a number with an exponent for a double, and PostgreSQL for an exact one. They agree on it only against a double. */
    private boolean standsAloneBesideAColumn(int number) {
        int at = number - 1, next = number + (word(number).endsWith("e") ? 3 : 1);
        if (word(at).equals(".")) at -= isValue(at - 1) ? 2 : 1;
        if (word(at).equals("-")) at--;
        int sign = at;
        while (Set.of("=", "<", ">", "!").contains(word(at))) at--;
        return at < sign
                && !word(next).matches("[-+]")
                && columnAt.apply(at) instanceof Field column
                && column.type().kind() == Type.Kind.DOUBLE;
    }

    private boolean isValue(int at) {
        String word = word(at);
        return word.isEmpty() || NUMBER.matcher(word).matches();
    }

    private String word(int at) {
        return at < words.size() ? words.get(at) : ";";
    }
}
