package dev.braid.history.values;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Regular expressions, in the part that PostgreSQL's and the engine's have in common. */
final class Patterns {
    private static final String SET = "\\[\\^?(?:\\w-\\w|[^\\[\\]\\\\^-])++-?]";
    private static final String REPEAT = "(?:[*+?]|\\{\\d\\d?(?:,\\d?\\d?)?})";
    private static final Pattern PIECE = Pattern.compile(
            "\\G(?:(?:\\\\[d \\p{Punct}]|" + SET + "|[^\\\\\\[\\]{}(|^$*+?])" + REPEAT + "?|\\((?:\\?:)?|[|^$])");
    private static final Pattern SIMILAR_PIECE = Pattern.compile(SET + "|\\\\.?|[%_.^$\\[]", Pattern.DOTALL);

    private Patterns() {}

    static String checked(String pattern) {
        Matcher piece = PIECE.matcher(pattern);
        for (int at = 0; at < pattern.length(); at = piece.end())
            if (!piece.find())
                throw new IllegalArgumentException("one-off SQL lacks the pattern " + pattern.substring(at)
                        + "; write characters, sets such as [a-z], \\d, groups, |, ^, $ and greedy repeats");
        return "(?s)" + pattern;
    }

    static String ofSimilar(String pattern) {
        return checked("^(?:"
                + SIMILAR_PIECE
                        .matcher(pattern)
                        .replaceAll(piece -> Matcher.quoteReplacement(
                                switch (piece.group()) {
                                    case "%" -> ".*";
                                    case "_" -> ".";
                                    case ".", "^", "$" -> "\\" + piece.group();
                                    case "[", "\\", "\\\"" ->
                                        throw new IllegalArgumentException("write ~ in place of SIMILAR TO " + pattern);
                                    default -> piece.group();
                                }))
                + ")$");
    }
}
