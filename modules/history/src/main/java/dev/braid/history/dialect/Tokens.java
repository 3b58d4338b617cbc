package dev.braid.history.dialect;

import dev.braid.history.job.Unanswered;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A statement's tokens, by PostgreSQL's rules, and a parser's place in them. */
final class Tokens {
    enum Kind {
        WORD,
        QUOTED,
        TEXT,
        NUMBER,
        PARAMETER,
        OPERATOR,
        MARK,
        END
    }

    record Token(Kind kind, String text) {}

    private static final Pattern TOKEN = Pattern.compile(
            "[ \\t\\n\\r\\f\\x0B]++|--[^\\n\\r]*+|(?<comment>/\\*)|[eE]'(?<escaped>(?:[^'\\\\]++|\\\\.|'')*+)'"
                    + "|'(?<text>(?:[^']++|'')*+)'|\"(?<quoted>(?:[^\"]++|\"\")++)\""
                    + "|(?<tag>\\$(?:[\\p{L}_][\\p{L}\\w]*+)?\\$)(?<dollars>.*?)\\k<tag>|\\$(?<parameter>\\d{1,4}+)"
                    + "|(?<number>(?>(?:\\d++\\.?+\\d*+|\\.\\d++)(?:[eE][+-]?\\d++)?))(?![\\p{L}_])"
                    + "|(?<word>[\\p{L}_][\\p{L}\\p{N}_$]*+)|(?<operator>(?:(?!--|/\\*)[-+*/<>=~!@#%^&|`?]){1,8})"
                    + "|(?<mark>::|[(),;.\\[\\]])",
            Pattern.DOTALL);
    private static final Pattern COMMENT_MARK = Pattern.compile("/\\*|\\*/");
    private static final Pattern ESCAPE = Pattern.compile("''|\\\\(.)", Pattern.DOTALL);
    private static final Pattern CAPITALS = Pattern.compile("[A-Z]+");
    private static final Token END = new Token(Kind.END, "");

    /** These name nothing unless they are quoted. */
    private static final Set<String> RESERVED = Set.of("""
        all and any array as asc asof between case cast collate cross current_date current_time current_timestamp \
        current_user desc distinct else end except false fetch for from full group having ilike in inner intersect \
        into is isnull join lateral left like limit localtime localtimestamp natural not notnull null offset on only \
        or order outer qualify right select session_user similar some symmetric table tablesample then true union \
        user using when where window with""".split(" "));

    private final List<Token> tokens = new ArrayList<>();
    private final List<Integer> starts = new ArrayList<>();
    private final String sql;
    private int at;

    Tokens(String sql) {
        this.sql = sql;
        if (sql.indexOf('\0') >= 0) throw Refusal.mistake("the statement has a zero byte");
        Matcher match = TOKEN.matcher(sql);
        for (int from = 0; from < sql.length(); ) {
            if (!match.region(from, sql.length()).lookingAt())
                throw Refusal.mistake(
                        placeOf(from) + "syntax error at " + sql.substring(from, Math.min(sql.length(), from + 20)));
            int start = from;
            from = match.group("comment") == null ? take(match) : endOfComment(sql, match.end());
            if (starts.size() < tokens.size()) starts.add(start);
        }
    }

    /** As a script's mistake begins. */
    private String placeOf(int offset) {
        long line = 1 + sql.chars().limit(offset).filter(each -> each == '\n').count();
        return "line " + line + ", column " + (offset - sql.lastIndexOf('\n', offset - 1)) + ": ";
    }

    /** Gives where the next token may begin. */
    private int take(Matcher match) {
        if (match.group("operator") instanceof String signs) {
            // As in `a<-1`.
            if (!signs.matches(".*[~!@#%^&|`?].*")) signs = signs.replaceFirst("(?<=.)[+-]+$", "");
            tokens.add(new Token(Kind.OPERATOR, signs.equals("!=") ? "<>" : signs));
            return match.start() + signs.length();
        }
        if (match.group("escaped") instanceof String text) add(Kind.TEXT, unescaped(text));
        else if (match.group("text") instanceof String text) add(Kind.TEXT, text.replace("''", "'"));
        else if (match.group("dollars") instanceof String text) add(Kind.TEXT, text);
        else if (match.group("quoted") instanceof String name) add(Kind.QUOTED, name.replace("\"\"", "\""));
        else if (match.group("parameter") instanceof String number) add(Kind.PARAMETER, number);
        else if (match.group("number") instanceof String number) add(Kind.NUMBER, number);
        else if (match.group("word") instanceof String word) add(Kind.WORD, folded(word));
        else if (match.group("mark") instanceof String mark) add(Kind.MARK, mark);
        return match.end();
    }

    private void add(Kind kind, String text) {
        tokens.add(new Token(kind, text));
    }

    /** Only the letters A to Z have a case in names. */
    static String folded(String name) {
        return CAPITALS.matcher(name).replaceAll(capitals -> capitals.group().toLowerCase(Locale.ROOT));
    }

    private static String unescaped(String text) {
        return ESCAPE.matcher(text).replaceAll(escape -> {
            int known = "'\\nrt".indexOf(escape.group(1) == null ? "'" : escape.group(1));
            if (known < 0) throw Refusal.of("the escape " + escape.group(), "write the character itself");
            return Matcher.quoteReplacement("'\\\n\r\t".substring(known, known + 1));
        });
    }

    private static int endOfComment(String sql, int from) {
        int depth = 1;
        for (Matcher mark = COMMENT_MARK.matcher(sql).region(from, sql.length()); mark.find(); ) {
            depth += mark.group().equals("/*") ? 1 : -1;
            if (depth == 0) return mark.end();
        }
        throw Refusal.mistake("a comment is never closed");
    }

    Token peek(int ahead) {
        return at + ahead < tokens.size() ? tokens.get(at + ahead) : END;
    }

    Token next() {
        if (at == tokens.size()) throw unexpected();
        return tokens.get(at++);
    }

    boolean isAt(Kind kind) {
        return peek(0).kind == kind;
    }

    /** Whether these keywords or signs come next. */
    boolean isAt(String... words) {
        for (int i = 0; i < words.length; i++) if (!has(i, words[i])) return false;
        return true;
    }

    boolean has(int ahead, String word) {
        Token token = peek(ahead);
        return token.text.equals(word) && token.kind != Kind.QUOTED && token.kind != Kind.TEXT;
    }

    boolean skip(String... words) {
        if (!isAt(words)) return false;
        at += words.length;
        return true;
    }

    void expect(String... words) {
        for (String word : words) if (!skip(word)) throw unexpected();
    }

    boolean isAtName() {
        return isAt(Kind.QUOTED) || (isAt(Kind.WORD) && !RESERVED.contains(peek(0).text));
    }

    String name() {
        if (!isAtName()) throw unexpected();
        return next().text;
    }

    /** After AS or a dot, even a reserved word is a name. */
    String label() {
        return isAt(Kind.WORD) ? next().text : name();
    }

    <T> List<T> list(Supplier<T> item) {
        var items = new ArrayList<T>();
        do items.add(item.get());
        while (skip(","));
        return items;
    }

    <T> T inParentheses(Supplier<T> content) {
        expect("(");
        T value = content.get();
        expect(")");
        return value;
    }

    /** Whether the parenthesis that comes next holds a query, and not an expression or a join that begins with one. */
    boolean isAtQuery() {
        int opened = 0;
        while (has(opened, "(")) opened++;
        int first = opened;
        if (opened == 0 || List.of("select", "with", "values", "from").stream().noneMatch(word -> has(first, word)))
            return false;
        for (int ahead = opened, depth = opened; opened > 1 && at + ahead < tokens.size(); ahead++) {
            if (has(ahead, "(")) depth++;
            if (!has(ahead, ")") || --depth >= opened) continue;
            opened = depth;
            int after = ahead + 1;
            if (List.of(")", "union", "intersect", "except", "order", "limit", "offset", "fetch").stream()
                    .noneMatch(word -> has(after, word))) return false;
        }
        return true;
    }

    Unanswered unexpected() {
        String text = peek(0).text;
        return Refusal.mistake(
                isAt(Kind.END)
                        ? placeOf(sql.stripTrailing().length()) + "syntax error at the end of the statement"
                        : placeOf(starts.get(at)) + "syntax error at \""
                                + text.substring(0, Math.min(text.length(), 40))
                                + "\", or a form that one-off SQL lacks");
    }
}
