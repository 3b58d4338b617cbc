package dev.braid.sql.script;

import dev.braid.operators.plan.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** A cursor over the tokens of one statement. */
final class SqlTokens {
    private final List<SqlToken> tokens;
    private int next;

    /** The last token is the statement's end. */
    SqlTokens(List<SqlToken> tokens) {
        this.tokens = tokens;
    }

    SqlToken peek() {
        return tokens.get(next);
    }

    SqlToken peekSecond() {
        return tokens.get(Math.min(next + 1, tokens.size() - 1));
    }

    SqlToken take() {
        SqlToken token = peek();
        if (token.kind() != SqlToken.Kind.END) next++;
        return token;
    }

    boolean skip(String wordOrSign) {
        boolean found = peek().is(wordOrSign);
        if (found) next++;
        return found;
    }

    void expect(String wordOrSign) {
        if (!skip(wordOrSign)) throw expected(wordOrSign);
    }

    SqlToken take(SqlToken.Kind kind, String what) {
        if (peek().kind() != kind) throw expected(what);
        return take();
    }

    SqlToken name(String what) {
        return peek().kind() == SqlToken.Kind.QUOTED_NAME ? take() : take(SqlToken.Kind.WORD, what);
    }

    int number(String what) {
        if (!peek().text().matches("[0-9]{1,9}")) throw expected(what);
        return Integer.parseInt(take().text());
    }

    /** Reads {@code (item, item, …)}. */
    <T> List<T> list(Supplier<T> item) {
        var items = new ArrayList<T>();
        expect("(");
        do items.add(item.get());
        while (skip(","));
        if (!skip(")")) throw expected("a comma or )");
        return items;
    }

    void expectEnd() {
        take(SqlToken.Kind.END, "a semicolon");
    }

    SqlException expected(String what) {
        return peek().at().refuse("expected " + what + ", but found " + peek().describe());
    }
}
