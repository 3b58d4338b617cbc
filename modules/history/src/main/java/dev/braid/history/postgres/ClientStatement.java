package dev.braid.history.postgres;

import dev.braid.history.ask.Questions;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One statement of a client, as tokens. It is only split and respelled here. What it may do is decided on the text that
 * results, like any other question's.
 *
 * @param tokens a blank stands for each run of space or comment
 */
record ClientStatement(List<String> tokens) {
    static final String BLANK = " ";

    /** PostgreSQL's tokens, but for block comments, which nest. What is never closed runs to the end, so that nothing is searched twice. */
    private static final Pattern TOKEN = Pattern.compile(
            "(?<blank>\\s++|--[^\\n\\r]*+|/\\*)|[eE]'(?:[^'\\\\]++|\\\\.|'')*+'|(?![eE]')(?:'(?:[^']++|'')*+'|\"(?:[^\"]++|\"\")*+\""
                    + "|(?<tag>\\$(?:[\\p{L}_][\\p{L}\\w]*+)?\\$).*?\\k<tag>|\\$\\d++|[\\p{L}\\p{N}_][\\p{L}\\p{N}_$]*+|[^'\"$])|(?<open>.++)",
            Pattern.DOTALL);

    private static final Pattern COMMENT_MARK = Pattern.compile("/\\*|\\*/");
    private static final Pattern ESCAPE = Pattern.compile("''|\\\\(.)", Pattern.DOTALL);
    private static final int MOST_OPERAND_TOKENS = 1000;
    private static final int MOST_PATTERN_STEPS_PER_TOKEN = 8;
    private static final Set<String> OBJECT_TYPES = Set.of("regclass", "regnamespace", "regtype", "regproc");
    private static final Pattern ALIAS = Pattern.compile(
            "(?i)(?!(where|group|having|order|limit|offset|union|except|intersect|join|inner|left|right|full|cross|natural|on|using|with|window|fetch)$)\\w+");
    private static final Pattern PARAMETER = Pattern.compile("\\$[1-9]\\d{0,3}");
    private static final Pattern ARRAY_PARAMETER = Pattern.compile(
            "\\b(?:any|all|some) \\( \\$(\\d{1,4}) \\)|\\$(\\d{1,4}) : : \\w+ (?:precision |varying )?\\[");

    static List<ClientStatement> split(String script) {
        var statements = new ArrayList<ClientStatement>();
        var tokens = new ArrayList<String>();
        Matcher token = TOKEN.matcher(script);
        boolean followsText = false;
        for (int at = 0;
                token.find(at);
                at = token.group().equals("/*") ? endOfComment(script, token.end()) : token.end()) {
            if (token.group("open") != null) throw new Unanswered(Cause.BAD_SQL, "a quote is never closed");
            if (token.group("blank") != null) {
                if (tokens.isEmpty() || !tokens.getLast().equals(BLANK)) tokens.add(BLANK);
                continue;
            }
            // Across lines PostgreSQL joins them. On one line the engine would take the second for a name.
            if (followsText && isText(token.group())) throw new Unanswered(Cause.BAD_SQL, "join two texts with ||");
            followsText = isText(token.group());
            if (token.group().equals(";")) {
                statements.add(new ClientStatement(List.copyOf(tokens)));
                tokens.clear();
            } else tokens.add(token.group());
        }
        statements.add(new ClientStatement(tokens));
        statements.removeIf(statement -> statement.tokens.stream().allMatch(BLANK::equals));
        return statements;
    }

    static ClientStatement only(String text) {
        List<ClientStatement> all = split(text);
        if (all.size() > 1) throw new Unanswered(Cause.BAD_SQL, "a prepared statement can't be several");
        return all.isEmpty() ? new ClientStatement(List.of()) : all.getFirst();
    }

    private static int endOfComment(String script, int from) {
        int depth = 1;
        for (Matcher mark = COMMENT_MARK.matcher(script).region(from, script.length()); mark.find(); ) {
            depth += mark.group().equals("/*") ? 1 : -1;
            if (depth == 0) return mark.end();
        }
        throw new Unanswered(Cause.BAD_SQL, "a comment is never closed");
    }

    private static boolean isText(String token) {
        return token.endsWith("'") || (token.startsWith("$") && token.endsWith("$"));
    }

    /** What a quoted text says, or null for another token. */
    static @Nullable String textOf(String token) {
        if (!isText(token)) return null;
        if (token.startsWith("'")) return token.substring(1, token.length() - 1).replace("''", "'");
        if (token.startsWith("$")) {
            int tag = token.indexOf('$', 1) + 1;
            return token.substring(tag, token.length() - tag);
        }
        return ESCAPE.matcher(token.substring(2, token.length() - 1)).replaceAll(escape -> {
            int known = "'\\nrt".indexOf(Objects.requireNonNullElse(escape.group(1), "'"));
            if (known < 0) throw new Unanswered(Cause.UNSUPPORTED, "write the character itself for " + escape.group());
            return Matcher.quoteReplacement("'\\\n\r\t".substring(known, known + 1));
        });
    }

    static String nameOf(String token) {
        return token.startsWith("\"")
                ? token.substring(1, token.length() - 1).replace("\"\"", "\"")
                : token.toLowerCase(Locale.ROOT);
    }

    List<String> withoutBlanks() {
        return tokens.stream().filter(token -> !token.equals(BLANK)).toList();
    }

    /** The same in lower case. */
    List<String> words() {
        return withoutBlanks().stream()
                .map(token -> token.toLowerCase(Locale.ROOT))
                .toList();
    }

    String firstWord() {
        return tokens.stream()
                .filter(token -> !token.equals(BLANK))
                .findFirst()
                .orElse("")
                .toLowerCase(Locale.ROOT);
    }

    /** The numbers of the parameters that stand for arrays: those in ANY or ALL, or with a cast to one. */
    Set<Integer> arrayParameters() {
        String outline =
                words().stream().map(word -> isText(word) ? "''" : word).collect(Collectors.joining(" "));
        return ARRAY_PARAMETER
                .matcher(outline)
                .results()
                .map(use -> Integer.valueOf(Objects.requireNonNullElse(use.group(1), use.group(2))))
                .collect(Collectors.toSet());
    }

    int parameterCount() {
        return tokens.stream().mapToInt(ClientStatement::parameterOf).max().orElse(0);
    }

    /** The text for the engine, with these expressions in the place of its parameters. */
    String sql(List<String> arguments, UnaryOperator<String> settings) {
        if (parameterCount() > arguments.size())
            throw new Unanswered(Cause.BAD_SQL, "$" + parameterCount() + " has no value");
        if (withColumnsOfFunctions() instanceof ClientStatement respelled) return respelled.sql(arguments, settings);
        var sql = new StringBuilder();
        Set<String> words = Set.copyOf(words());
        for (int at = 0; at < tokens.size(); ) {
            if (sql.length() > Questions.MOST_SQL_BYTES)
                throw new Unanswered(Cause.TOO_COSTLY, "the statement is too long with its values");
            if (spells(at, "operator", "(", "pg_catalog", ".")) {
                for (at += 4; at < tokens.size() && !tokens.get(at).equals(")"); at++) sql.append(tokens.get(at));
                at++;
            } else if (spells(at, "collate", BLANK, "pg_catalog", ".", "default")) at += 5;
            else if (spells(at, "pg_catalog", ".") || spells(at, "information_schema", ".", "_pg_expandarray")) at += 2;
            else if (spells(at, ".", "indkey", "[")) {
                // PostgreSQL counts these from 0.
                sql.append(".indkey[1 + ");
                at += 3;
            } else if (spells(at, "json_build_object", "(") && words.contains("pg_sequence")) {
                sql.append("json_object");
                at++;
            } else if (OBJECT_TYPES.contains(tokens.get(at).toLowerCase(Locale.ROOT))
                    && (spells(at - 1, ":") || spells(at - 2, "pg_catalog") || spells(at - 2, "as"))) {
                sql.append("text");
                at++;
            } else if (spells(at, "current_setting", "(") && spells(at + 3, ")")) {
                sql.append(Values.quote(settings.apply(Settings.unquoted(tokens.get(at + 2)))));
                at += 4;
            } else if (spells(at, "current_setting", "(") && words.contains("amname")) {
                // SQLAlchemy names this setting by a parameter.
                sql.append("pg_access_method_setting");
                at++;
            } else {
                String token = tokens.get(at++);
                sql.append(parameterOf(token) == 0 ? token : "(" + arguments.get(parameterOf(token) - 1) + ")");
            }
        }
        return sql.toString();
    }

    /** PostgreSQL's LIKE escapes with a backslash unless it is told otherwise, and neither scripts nor questions about the catalog do. */
    ClientStatement withEscapes(List<Argument> arguments) {
        var ends = new TreeSet<Integer>();
        List<Boolean> valueEscapes = arguments.stream()
                .map(argument -> String.valueOf(argument.text()).contains("\\"))
                .toList();
        var escaping = new BitSet();
        for (int at = 0; at < tokens.size(); at++) {
            int parameter = parameterOf(tokens.get(at));
            boolean hasValue = parameter > 0 && parameter <= arguments.size();
            escaping.set(
                    at,
                    hasValue ? valueEscapes.get(parameter - 1) : tokens.get(at).contains("\\"));
        }
        // Patterns may nest, so they share one allowance of steps.
        int stepsLeft = MOST_PATTERN_STEPS_PER_TOKEN * tokens.size();
        for (int like = 0; like < tokens.size(); like++) {
            if (!spells(like, "like") && !spells(like, "ilike")) continue;
            int end = endOfOperand(like + 1);
            if ((stepsLeft -= end - like) < 0) throw patternTooLong();
            if (!escaping.get(like, end).isEmpty() && !spells(end, "escape")) ends.add(end);
        }
        var respelled = new ArrayList<>(tokens);
        for (int end : ends.reversed()) respelled.addAll(end, List.of(BLANK, "ESCAPE", BLANK, "'\\'", BLANK));
        return new ClientStatement(respelled);
    }

    /** It ends at a word that follows a value, or at a sign that binds less than LIKE. */
    private int endOfOperand(int from) {
        boolean followsValue = false;
        int end = Math.min(tokens.size(), from + MOST_OPERAND_TOKENS);
        for (int at = from, depth = 0; at < end; at++) {
            String token = tokens.get(at).toLowerCase(Locale.ROOT);
            if (token.equals(BLANK)) continue;
            boolean isWord = Character.isLetterOrDigit(token.charAt(0)) && !isText(token);
            if (depth == 0 && ((isWord && followsValue) || ")],=<>".contains(token))) return at;
            if (List.of("(", "[", "case").contains(token)) depth++;
            if (List.of(")", "]", "end").contains(token)) depth--;
            followsValue = isWord || token.length() > 1 || ")]".contains(token);
        }
        if (end < tokens.size()) throw patternTooLong();
        return end;
    }

    private static Unanswered patternTooLong() {
        return new Unanswered(Cause.TOO_COSTLY, "the pattern of a LIKE is too long an expression");
    }

    /**
     * In PostgreSQL's FROM, a function's alias also names its one column, and the function need not return a set. Grafana's lists
     * rely on both. Null if there is nothing to respell.
     */
    private @Nullable ClientStatement withColumnsOfFunctions() {
        record Level(int openedAt, boolean isInFrom) {}
        var respelled = new ArrayList<>(tokens);
        var outer = new ArrayDeque<Level>();
        boolean isInFrom = false;
        for (int at = 0; at < tokens.size(); at++)
            switch (tokens.get(at).toLowerCase(Locale.ROOT)) {
                case "from", "join" -> isInFrom = !spells(at - 2, "distinct");
                case "select", "on", "where", "group", "having", "order" -> isInFrom = false;
                case "(" -> {
                    outer.push(new Level(at, isInFrom));
                    isInFrom = false;
                }
                case ")" -> {
                    if (!(outer.poll() instanceof Level level)) return null;
                    isInFrom = level.isInFrom;
                    if (isInFrom) nameColumn(level.openedAt - 1, at, respelled);
                }
                default -> {}
            }
        return respelled.equals(tokens) ? null : new ClientStatement(respelled);
    }

    private void nameColumn(int function, int end, List<String> respelled) {
        int aliasAt = spells(end + 1, BLANK, "as", BLANK) ? end + 4 : end + 2;
        int next = spells(aliasAt + 1, BLANK) ? aliasAt + 2 : aliasAt + 1;
        if (aliasAt >= tokens.size() || !ALIAS.matcher(tokens.get(aliasAt)).matches() || spells(next, "(")) return;
        if (spells(function, "string_to_array")) {
            respelled.set(function, "(SELECT string_to_array");
            respelled.set(end, "))");
        } else if (!spells(function, "generate_series") && !spells(function, "unnest")) return;
        respelled.set(aliasAt, tokens.get(aliasAt) + "(" + tokens.get(aliasAt) + ")");
    }

    boolean spells(int at, String... words) {
        for (int i = 0; i < words.length; i++)
            if (at < 0 || at + i >= tokens.size() || !tokens.get(at + i).equalsIgnoreCase(words[i])) return false;
        return true;
    }

    static int parameterOf(String token) {
        return PARAMETER.matcher(token).matches() ? Integer.parseInt(token.substring(1)) : 0;
    }
}
