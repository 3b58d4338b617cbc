package dev.braid.sql.script;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A {@code SELECT} without the word {@code ASOF} before its joins, which Calcite would take for a table's name, or want in another form.
 *
 * @param text with blanks in its place, so that positions stay
 * @param joins which of the words {@code JOIN} had it, counted from 0
 */
public record AsOfSyntax(String text, List<Integer> joins) {
    public static AsOfSyntax of(String select) {
        var tokens = new ArrayList<SqlToken>();
        var lexer = new Lexer(select);
        for (SqlToken token = lexer.next(); token.kind() != SqlToken.Kind.END; token = lexer.next()) tokens.add(token);
        var text = new StringBuilder(select);
        var joins = new ArrayList<Integer>();
        for (int i = 0, join = 0; i < tokens.size(); i++) {
            if (!joins.isEmpty() && tokens.get(i).is("MATCH_CONDITION"))
                throw tokens.get(i).at().refuse("compare the times in ON, as in ON a.key = b.key AND a.ts >= b.ts");
            if (!tokens.get(i).is("JOIN")) continue;
            int word = i - 1;
            while (word > 0 && isAny(tokens.get(word), "LEFT", "RIGHT", "FULL", "OUTER", "INNER")) word--;
            if (word > 0
                    && tokens.get(word).is("ASOF")
                    && !isAny(tokens.get(word - 1), "AS", "FROM", "JOIN", ",", ".", "=")) {
                text.replace(tokens.get(word).start(), tokens.get(word).end(), "    ");
                joins.add(join);
            }
            join++;
        }
        return new AsOfSyntax(text.toString(), joins);
    }

    private static boolean isAny(SqlToken token, String... words) {
        return Stream.of(words).anyMatch(token::is);
    }
}
