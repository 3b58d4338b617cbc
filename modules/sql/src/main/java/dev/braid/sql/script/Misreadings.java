package dev.braid.sql.script;

import java.util.stream.Stream;

/**
 * Refuses what other dialects give a meaning, and Calcite would silently read as something else. Only new scripts are
 * checked, so stored definitions keep the meaning that they had.
 */
public final class Misreadings {
    private Misreadings() {}

    public static void check(String script) {
        var lexer = new Lexer(script, (at, start) -> checkComment(script, at, start));
        SqlToken token = lexer.next();
        SqlToken before = token;
        boolean inQuery = false;
        while (token.kind() != SqlToken.Kind.END) {
            SqlToken next = lexer.next();
            inQuery = !token.is(";")
                    && (inQuery || Stream.of("SELECT", "VALUES", "DELETE").anyMatch(token::is));
            if (inQuery) check(script, before, token, next);
            before = token;
            token = next;
        }
    }

    private static void check(String script, SqlToken before, SqlToken token, SqlToken next) {
        checkSlashes(script, token, next);
        if (token.kind() == SqlToken.Kind.WORD && Character.isDigit(token.text().charAt(0))) checkNumber(script, token);
        if (next.is("JOIN")
                && Stream.of("ANTI", "SEMI", "POSITIONAL").anyMatch(token::is)
                && Stream.of("AS", "FROM", "JOIN", ",", ".", "=").noneMatch(before::is))
            throw token.at()
                    .refuse(token.text() + " JOIN is not supported; use EXISTS or NOT EXISTS, "
                            + "or write AS before a table's name");
    }

    /** In standard SQL, what follows the end of an inner comment is still a comment. */
    private static void checkComment(String script, Position at, int start) {
        int end = script.indexOf("*/", start + 2) + 1;
        if (script.indexOf("/*", start + 2, end) >= 0 && script.indexOf("*/", end) >= 0)
            throw at.refuse("this comment has another /* in it; begin each of its lines with -- instead");
    }

    /** After a value on its line, two slashes may be meant to divide it. */
    private static void checkSlashes(String script, SqlToken token, SqlToken next) {
        if (token.kind() == SqlToken.Kind.SIGN && !token.is(")")) return;
        if (script.substring(token.end(), next.start()).matches("(?s)[ \\t]*//.*"))
            throw token.at()
                    .refuse(
                            "// can't follow this; divide with /, which truncates integers, or start a comment with --");
    }

    private static void checkNumber(String script, SqlToken number) {
        String ahead = script.substring(number.end(), Math.min(script.length(), number.end() + 2));
        boolean signedExponent = number.text().matches("[0-9]+[eE]") && ahead.matches("[-+][0-9]");
        if (!signedExponent && !number.text().matches("[0-9]+([eE][0-9]+)?"))
            throw number.at()
                    .refuse(number.text() + " is no number; write decimal digits alone, and a space before a name");
        if (ahead.matches("(?s)\\.[^0-9eE]?"))
            throw number.at()
                    .refuse("write " + number.text() + ".0 for a decimal, or leave out the point for an integer");
    }
}
