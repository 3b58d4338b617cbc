package dev.braid.sql.script;

import java.util.function.ObjIntConsumer;

/** Cuts a script into tokens: enough to find its statements, and to read the parts that Calcite has no grammar for. */
final class Lexer {
    private static final String CURLY_QUOTES = "‘’‚“”„«»";

    private final String script;
    private final ObjIntConsumer<Position> blockComments;
    private int offset;
    private int line = 1;
    private int column = 1;

    Lexer(String script) {
        this(script, (_, _) -> {});
    }

    /** @param blockComments is told where each begins, and at which offset */
    Lexer(String script, ObjIntConsumer<Position> blockComments) {
        this.script = script;
        this.blockComments = blockComments;
        if (script.startsWith("\uFEFF")) offset = 1;
    }

    SqlToken next() {
        skipBlanksAndComments();
        int start = offset;
        var at = new Position(line, column);
        if (offset == script.length()) return new SqlToken(SqlToken.Kind.END, "", start, start, at);
        char first = script.charAt(offset);
        if (first == '\'' || first == '"') {
            String text = quoted(first, at);
            return new SqlToken(
                    first == '"' ? SqlToken.Kind.QUOTED_NAME : SqlToken.Kind.STRING, text, start, offset, at);
        }
        if (Character.isSpaceChar(first) || Character.isISOControl(first) || first == '\uFFFD')
            throw at.refuse("U+%04X can't stand here; retype it, or save the script as UTF-8".formatted((int) first));
        if (CURLY_QUOTES.indexOf(first) >= 0)
            throw at.refuse(first + " is a curly quote; retype it as ' around a text, or \" around a name");
        step();
        while (isWordPart(first) && offset < script.length() && isWordPart(script.charAt(offset))) step();
        SqlToken.Kind kind = isWordPart(first) ? SqlToken.Kind.WORD : SqlToken.Kind.SIGN;
        return new SqlToken(kind, script.substring(start, offset), start, offset, at);
    }

    private static boolean isWordPart(char c) {
        return Character.isLetterOrDigit(c) || c == '_';
    }

    private String quoted(char quote, Position at) {
        var text = new StringBuilder();
        step();
        while (offset < script.length()) {
            char c = step();
            if (c == quote) {
                if (offset == script.length() || script.charAt(offset) != quote) return text.toString();
                step();
            }
            text.append(c);
        }
        throw at.refuse("this " + quote + " is never closed");
    }

    private void skipBlanksAndComments() {
        while (offset < script.length()) {
            if (Character.isWhitespace(script.charAt(offset))) step();
            else if (script.startsWith("--", offset) || script.startsWith("//", offset)) {
                int commentLine = line;
                while (offset < script.length() && line == commentLine) step();
            } else if (script.startsWith("/*", offset)) {
                int close = script.indexOf("*/", offset + 2);
                if (close < 0) throw new Position(line, column).refuse("this comment is never closed");
                blockComments.accept(new Position(line, column), offset);
                while (offset < close + 2) step();
            } else return;
        }
    }

    private char step() {
        char c = script.charAt(offset++);
        if (c == '\n' || (c == '\r' && !script.startsWith("\n", offset))) {
            line++;
            column = 1;
        } else column++;
        return c;
    }
}
