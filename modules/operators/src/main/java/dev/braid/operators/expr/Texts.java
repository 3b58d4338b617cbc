package dev.braid.operators.expr;

import dev.braid.frame.Type;
import dev.braid.operators.function.FunctionCalls;
import dev.braid.operators.plan.Op;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/** Functions on text. Positions count code points. */
final class Texts extends RowKernel {
    /** A longer result is null, so that nested calls can't exhaust memory. */
    static final int MOST_CHARS = FunctionCalls.MOST_CHARS;

    private final Op op;

    Texts(Op op) {
        this.op = op;
    }

    /** Replaces each lone surrogate as encoding would, so that text is the same before and after a frame. */
    static String wellFormed(String text) {
        return new String(text.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8);
    }

    static @Nullable String bounded(String text) {
        return text.length() > MOST_CHARS ? null : text;
    }

    @Override
    @Nullable
    Object compute(Object[] args, Type result) {
        String text = (String) args[0];
        return switch (op) {
            case CONCAT -> concat(args);
            case CHAR_LENGTH -> (long) text.codePointCount(0, text.length());
            case UPPER -> changeCase(text, true);
            case LOWER -> changeCase(text, false);
            case SUBSTRING -> substring(text, whole(args[1]), args.length > 2 ? whole(args[2]) : Long.MAX_VALUE / 2);
            case POSITION -> position(text, (String) args[1]);
            case REPLACE -> replace(text, (String) args[1], (String) args[2]);
            case TRIM, TRIM_LEADING, TRIM_TRAILING -> trim(text, args.length > 1 ? (String) args[1] : " ");
            case SPLIT_PART -> splitPart(text, (String) args[1], whole(args[2]));
            case STARTS_WITH -> text.startsWith((String) args[1]);
            case ENDS_WITH -> text.endsWith((String) args[1]);
            case LIKE -> like(text, (String) args[1], args.length > 2 ? (String) args[2] : "");
            default -> throw new IllegalStateException(op + " is not on text");
        };
    }

    private static long whole(Object number) {
        return (int) ((Number) number).doubleValue();
    }

    private static @Nullable String concat(Object[] parts) {
        var joined = new StringBuilder();
        for (Object part : parts) if (joined.append((String) part).length() > MOST_CHARS) return null;
        return joined.toString();
    }

    /** A code point at a time, so the result depends on no locale or context. */
    private static String changeCase(String text, boolean upper) {
        var changed = new StringBuilder(text.length());
        for (int i = 0; i < text.length(); i += Character.charCount(text.codePointAt(i))) {
            int point = text.codePointAt(i);
            changed.appendCodePoint(upper ? Character.toUpperCase(point) : Character.toLowerCase(point));
        }
        return changed.toString();
    }

    /** As in standard SQL, positions before the first count towards the length. */
    private static @Nullable String substring(String text, long start, long length) {
        if (length < 0) return null;
        int points = text.codePointCount(0, text.length());
        int from = Math.clamp(start - 1, 0, points);
        int to = Math.clamp(start - 1 + length, 0, points);
        return text.substring(text.offsetByCodePoints(0, from), text.offsetByCodePoints(0, to));
    }

    private static long position(String sought, String text) {
        int at = text.indexOf(sought);
        return at < 0 ? 0 : text.codePointCount(0, at) + 1L;
    }

    private static @Nullable String replace(String text, String sought, String replacement) {
        if (sought.isEmpty()) return text;
        long length = text.length();
        for (int at = text.indexOf(sought); at >= 0; at = text.indexOf(sought, at + sought.length()))
            length += replacement.length() - sought.length();
        return length > MOST_CHARS ? null : text.replace(sought, replacement);
    }

    private String trim(String text, String unwanted) {
        int from = 0;
        int to = text.length();
        while (op != Op.TRIM_TRAILING && from < to && unwanted.indexOf(text.codePointAt(from)) >= 0)
            from += Character.charCount(text.codePointAt(from));
        while (op != Op.TRIM_LEADING && from < to && unwanted.indexOf(text.codePointBefore(to)) >= 0)
            to -= Character.charCount(text.codePointBefore(to));
        return text.substring(from, to);
    }

    private static String splitPart(String text, String separator, long part) {
        var parts = new ArrayList<String>();
        int from = 0;
        for (int at; !separator.isEmpty() && (at = text.indexOf(separator, from)) >= 0; from = at + separator.length())
            parts.add(text.substring(from, at));
        parts.add(text.substring(from));
        long index = part < 0 ? parts.size() + part : part - 1;
        return index < 0 || index >= parts.size() ? "" : parts.get((int) index);
    }

    /** Goes back only to the latest %, so no pattern takes exponential time. */
    private boolean like(String text, String pattern, String escape) {
        int at = 0;
        int next = 0;
        int resumePattern = -1;
        int resumeText = 0;
        for (long steps = 1; at < text.length() || next < pattern.length(); steps++) {
            if (steps % WORK_BETWEEN_REPORTS == 0) progress.run();
            if (next < pattern.length()) {
                boolean escaped = !escape.isEmpty()
                        && pattern.startsWith(escape, next)
                        && next + escape.length() < pattern.length();
                int literal = escaped ? next + escape.length() : next;
                int wanted = pattern.codePointAt(literal);
                if (!escaped && wanted == '%') {
                    resumePattern = ++next;
                    resumeText = at;
                    continue;
                }
                if (at < text.length() && (wanted == text.codePointAt(at) || (!escaped && wanted == '_'))) {
                    at += Character.charCount(text.codePointAt(at));
                    next = literal + Character.charCount(wanted);
                    continue;
                }
            }
            if (resumePattern < 0 || resumeText == text.length()) return false;
            resumeText += Character.charCount(text.codePointAt(resumeText));
            at = resumeText;
            next = resumePattern;
        }
        return true;
    }
}
