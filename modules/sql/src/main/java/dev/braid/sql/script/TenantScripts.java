package dev.braid.sql.script;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Others' changes wait for a tenant's. So its conditions must cost little to plan and to test, whatever its rows hold. */
public final class TenantScripts {
    /** Matching may compare each of these with each character of a tenant's rows. */
    private static final int MOST_PATTERN_CHARACTERS = 100;

    private static final int MOST_TOKENS = 5000;
    private static final Pattern PLAIN_SIGN = Pattern.compile("[-+*/%=<>!(),.]+");
    private static final List<String> COSTLY_WORDS =
            List.of("SELECT", "TABLE", "VALUES", "CASE", "SIMILAR", "ILIKE", "RLIKE", "REGEXP");
    private static final List<String> BEFORE_PARENTHESES = List.of("WHERE", "AND", "OR", "NOT", "IN", "BETWEEN");

    private TenantScripts() {}

    /** Why a tenant may not run a script, or null if it may. */
    public static @Nullable String problemWith(String script) {
        List<SqlToken> tokens = tokensOfDeletes(script);
        if (tokens.size() > MOST_TOKENS)
            return "a tenant's DELETEs have " + MOST_TOKENS + " words and signs at most in one script";
        int patternCharacters = 0;
        for (int index = 0; index + 1 < tokens.size(); index++) {
            SqlToken token = tokens.get(index), next = tokens.get(index + 1);
            if (!isPlain(token, next))
                return "a tenant's DELETE can compare columns and constants, but has no subquery, function or "
                        + token.describe();
            if (!token.is("LIKE")) continue;
            patternCharacters += 1 + next.text().length();
            if (!isWholeText(tokens, index + 1) || patternCharacters > MOST_PATTERN_CHARACTERS)
                return "a tenant's LIKE takes a quoted pattern, and those of a script have under "
                        + MOST_PATTERN_CHARACTERS + " characters";
        }
        return null;
    }

    /** Each statement's end in a semicolon, or in the end of the script. */
    private static List<SqlToken> tokensOfDeletes(String script) {
        var lexer = new Lexer(script);
        var tokens = new ArrayList<SqlToken>();
        boolean inDelete = false;
        SqlToken token;
        do {
            token = lexer.next();
            inDelete |= token.is("DELETE");
            if (inDelete) tokens.add(token);
            inDelete &= !token.is(";");
        } while (token.kind() != SqlToken.Kind.END && tokens.size() <= MOST_TOKENS);
        return tokens;
    }

    private static boolean isPlain(SqlToken token, SqlToken next) {
        return switch (token.kind()) {
            case SIGN -> token.is(";") || PLAIN_SIGN.matcher(token.text()).matches();
            case WORD, QUOTED_NAME ->
                next.is("(")
                        ? BEFORE_PARENTHESES.stream().anyMatch(token::is)
                        : COSTLY_WORDS.stream().noneMatch(token::is);
            case STRING, END -> true;
        };
    }

    /** Quoted texts that follow each other are joined. */
    private static boolean isWholeText(List<SqlToken> tokens, int index) {
        return tokens.get(index).kind() == SqlToken.Kind.STRING
                && tokens.get(index + 1).kind() != SqlToken.Kind.STRING;
    }
}
