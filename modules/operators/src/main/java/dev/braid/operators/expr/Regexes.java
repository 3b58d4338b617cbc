package dev.braid.operators.expr;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.braid.frame.Type;
import dev.braid.operators.plan.Op;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Regular expressions, which take time in proportion to the text. Patterns may come from rows, so their size is bounded too. */
public final class Regexes extends RowKernel {
    private static final int MOST_CHARS = 1000;

    /** RE2/J writes counted repetitions out, and has no limit of its own on nested ones. */
    private static final int MOST_WRITTEN_OUT = 10_000;

    /** What the patterns that it keeps compiled may add up to, written out. */
    private static final int KEPT_SIZE = 100_000;

    private static final int RECENT = 1024;
    private static final int LONGEST_RECENT = 256;

    /** A count, and the end of a group if that is what it repeats. */
    private static final Pattern COUNT = Pattern.compile("(\\)|\\\\E)?\\{(?:\\d+,)?(\\d{1,4}),?\\}");

    private record Answer(Object[] args, @Nullable Object result) {}

    private final Op op;
    private final Map<String, Optional<Matcher>> matchers = new HashMap<>();

    /** A match takes microseconds, and texts such as AS paths come in runs. */
    private final @Nullable Answer[] recent = new Answer[RECENT];

    private long keptSize;

    Regexes(Op op) {
        this.op = op;
    }

    /** How many groups a pattern has. Throws {@link IllegalArgumentException} with the reason if it can't be used. */
    public static int groupsOf(String pattern) {
        return compile(pattern).groupCount();
    }

    private static Pattern compile(String pattern) {
        if (pattern.length() > MOST_CHARS)
            throw new IllegalArgumentException("it has over " + MOST_CHARS + " characters");
        if (writtenOut(pattern) > MOST_WRITTEN_OUT)
            throw new IllegalArgumentException("its counts in braces make it too large");
        try {
            return Pattern.compile(pattern);
        } catch (PatternSyntaxException e) {
            throw new IllegalArgumentException(e.getDescription(), e);
        }
    }

    /** At least its length with every repetition written out. Only the counts of groups can be nested. */
    private static long writtenOut(String pattern) {
        double size = pattern.length();
        int single = 1;
        for (Matcher count = COUNT.matcher(pattern); count.find(); ) {
            int times = Math.max(1, Integer.parseInt(count.group(2)));
            if (count.group(1) == null) single = Math.max(single, times);
            else size *= times;
        }
        return (long) Math.min(size * single, MOST_WRITTEN_OUT + 1);
    }

    @Override
    @Nullable
    Object compute(Object[] args, Type type) {
        int slot = Arrays.hashCode(args) & (RECENT - 1);
        if (recent[slot] instanceof Answer known && Arrays.equals(known.args(), args)) return known.result();
        Object result = evaluate(args);
        if (isShort(args[0]) && isShort(result)) recent[slot] = new Answer(args.clone(), result);
        else progress.run();
        return result;
    }

    private static boolean isShort(@Nullable Object value) {
        return !(value instanceof String text) || text.length() <= LONGEST_RECENT;
    }

    private @Nullable Object evaluate(Object[] args) {
        String text = (String) args[0];
        if (!(matcherOf((String) args[1]).orElse(null) instanceof Matcher matcher)) return null;
        matcher.reset(text);
        return switch (op) {
            case REGEXP_MATCHES -> matcher.find();
            case REGEXP_EXTRACT -> extract(matcher, args.length > 2 ? (Long) args[2] : 0);
            case REGEXP_REPLACE -> replace(matcher, text, (String) args[2], args.length > 3);
            default -> throw new IllegalStateException(op + " takes no pattern");
        };
    }

    private Optional<Matcher> matcherOf(String pattern) {
        if (keptSize > KEPT_SIZE) {
            matchers.clear();
            keptSize = 0;
        }
        return matchers.computeIfAbsent(pattern, _ -> {
            keptSize += Math.max(pattern.length(), writtenOut(pattern));
            try {
                return Optional.of(compile(pattern).matcher(""));
            } catch (IllegalArgumentException _) {
                return Optional.empty();
            }
        });
    }

    private static @Nullable String extract(Matcher matcher, long group) {
        if (group < 0 || group > matcher.groupCount()) return null;
        return matcher.find() ? group(matcher, (int) group) : "";
    }

    private static String group(Matcher matcher, int group) {
        return group > matcher.groupCount() ? "" : Objects.requireNonNullElse(matcher.group(group), "");
    }

    private @Nullable String replace(Matcher matcher, String text, String replacement, boolean all) {
        var result = new StringBuilder();
        int copied = 0;
        boolean replaced = false;
        while ((all || !replaced) && result.length() <= Texts.MOST_CHARS && matcher.find()) {
            // As in RE2, an empty match doesn't count right after another, or inside a character.
            if (replaced && matcher.end() == copied) continue;
            if (matcher.start() < text.length() && Character.isLowSurrogate(text.charAt(matcher.start()))) continue;
            expand(replacement, matcher, result.append(text, copied, matcher.start()));
            copied = matcher.end();
            replaced = true;
            if (!isShort(text)) progress.run();
        }
        return Texts.bounded(result.append(text, copied, text.length()).toString());
    }

    private static void expand(String replacement, Matcher matcher, StringBuilder result) {
        for (int i = 0; i < replacement.length() && result.length() <= Texts.MOST_CHARS; i++) {
            boolean escaped = replacement.charAt(i) == '\\' && i + 1 < replacement.length();
            char next = replacement.charAt(escaped ? ++i : i);
            if (escaped && next >= '0' && next <= '9') result.append(group(matcher, next - '0'));
            else result.append(next);
        }
    }
}
