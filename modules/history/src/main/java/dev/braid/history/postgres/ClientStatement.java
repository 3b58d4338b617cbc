package dev.braid.history.postgres;

import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One statement of a client, as tokens. It is only split and respelled here. What it may do is decided on the text that
 * results, like any other question's.
 *
 * @param tokens a blank stands for each run of space or comment
 */
record ClientStatement(List<String> tokens) {
    static final String BLANK = " ";

    /** What is never closed runs to the end, so that nothing is searched twice. The engine then refuses it. */
    private static final Pattern TOKEN = Pattern.compile(
            "(?<blank>(?:\\s++|--[^\\n]*+|/\\*.*?\\*/)++)|[eE]'(?:[^'\\\\]++|\\\\.|'')*+'?|'(?:[^']++|'')*+'?|\"(?:[^\"]++|\"\")*+\""
                    + "|/\\*.*+|(?<tag>\\$(?:\\p{L}\\w*+)?\\$).*?(?:\\k<tag>|\\z)|\\$\\d++|[\\p{L}\\p{N}_][\\p{L}\\p{N}_$]*+|.",
            Pattern.DOTALL);

    private static final Pattern QUOTED_NUMBER = Pattern.compile("'-?\\d*+\\.?(\\d*+)'");
    private static final int NUMERIC_SCALE = 12;
    private static final Set<String> OBJECT_TYPES = Set.of("regclass", "regnamespace", "regtype");
    private static final Pattern ALIAS = Pattern.compile(
            "(?i)(?!(where|group|having|order|limit|offset|union|except|intersect|join|inner|left|right|full|cross|natural|on|using|with|window|fetch)$)\\w+");
    private static final Pattern PARAMETER = Pattern.compile("\\$[1-9]\\d{0,3}");

    static List<ClientStatement> split(String script) {
        var statements = new ArrayList<ClientStatement>();
        var tokens = new ArrayList<String>();
        for (Matcher token = TOKEN.matcher(script); token.find(); ) {
            if (token.group().equals(";")) {
                statements.add(new ClientStatement(List.copyOf(tokens)));
                tokens.clear();
            } else tokens.add(token.group("blank") == null ? token.group() : BLANK);
        }
        statements.add(new ClientStatement(tokens));
        statements.removeIf(statement -> statement.tokens.stream().allMatch(BLANK::equals));
        return statements;
    }

    /** Its tokens in lower case, without blanks. */
    List<String> words() {
        return tokens.stream()
                .filter(token -> !token.equals(BLANK))
                .map(token -> token.toLowerCase(Locale.ROOT))
                .toList();
    }

    int parameterCount() {
        return tokens.stream().mapToInt(ClientStatement::parameterOf).max().orElse(0);
    }

    /** The text for the engine, with these expressions in the place of its parameters. */
    String sql(List<String> arguments, int mostLength) {
        if (parameterCount() > arguments.size())
            throw new Unanswered(Cause.BAD_SQL, "$" + parameterCount() + " has no value");
        if (withColumnsOfFunctions() instanceof ClientStatement respelled) return respelled.sql(arguments, mostLength);
        var sql = new StringBuilder();
        for (int at = 0; at < tokens.size(); ) {
            if (sql.length() > mostLength)
                throw new Unanswered(Cause.TOO_COSTLY, "the statement is too long with its values");
            if (spells(at, "operator", "(", "pg_catalog", ".")) {
                for (at += 4; at < tokens.size() && !tokens.get(at).equals(")"); at++) sql.append(tokens.get(at));
                at++;
            } else if (spells(at, "collate", BLANK, "pg_catalog", ".", "default")) at += 5;
            else if (spells(at, "pg_catalog", ".")) at += 2;
            else if (OBJECT_TYPES.contains(tokens.get(at))) {
                sql.append("text");
                at++;
            } else if (isBareNumeric(at))
                sql.append("DECIMAL(38, ").append(scaleOfCast(at++)).append(')');
            else if (spells(at, "current_setting", "(") && spells(at + 3, ")")) {
                sql.append(Values.quote(Settings.get(tokens.get(at + 2))));
                at += 4;
            } else {
                String token = tokens.get(at++);
                sql.append(parameterOf(token) == 0 ? token : "(" + arguments.get(parameterOf(token) - 1) + ")");
            }
        }
        return sql.toString();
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

    /** DuckDB would round such a cast to three places. */
    private boolean isBareNumeric(int at) {
        if (!spells(at, "numeric") && !spells(at, "decimal")) return false;
        int next = spells(at + 1, BLANK) ? at + 2 : at + 1;
        return spells(at - 2, ":", ":") ? !spells(next, "(") : spells(at - 2, "as", BLANK) && spells(next, ")");
    }

    private int scaleOfCast(int at) {
        Matcher number = QUOTED_NUMBER.matcher(at < 3 ? "" : tokens.get(at - 3));
        return number.matches() ? number.group(1).length() : NUMERIC_SCALE;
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
