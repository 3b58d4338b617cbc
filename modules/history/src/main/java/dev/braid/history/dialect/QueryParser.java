package dev.braid.history.dialect;

import dev.braid.history.dialect.Tokens.Kind;
import dev.braid.history.dialect.Tree.*;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Parses the clauses of a SELECT. */
final class QueryParser {
    private final Tokens in;
    private final ExpressionParser expressions;

    private QueryParser(Tokens in) {
        this.in = in;
        expressions = new ExpressionParser(in, this);
    }

    static Query parse(String sql) {
        var in = new Tokens(sql);
        if (List.of("select", "with", "values", "from", "(").stream().noneMatch(in::isAt))
            throw Refusal.mistake("give exactly one SELECT");
        Query query = new QueryParser(in).query();
        boolean ended = false;
        while (in.skip(";")) ended = true;
        if (!in.isAt(Kind.END)) throw ended ? Refusal.mistake("give exactly one SELECT") : in.unexpected();
        return query;
    }

    Query query() {
        List<With> with = List.of();
        if (in.skip("with")) {
            boolean mayRecur = in.skip("recursive");
            with = in.list(() -> with(mayRecur));
        }
        Query inner = union();
        List<Order> order = List.of();
        if (in.skip("order", "by", "all")) order = List.of(expressions.direction(new Star(null)));
        else if (in.skip("order", "by")) order = in.list(expressions::order);
        Expression limit = limit();
        Expression offset = in.skip("offset") ? expressions.expression() : null;
        if (offset != null && !in.skip("rows")) in.skip("row");
        if (limit == null) limit = limit();
        var outer = new Query(with, inner.body(), order, limit, offset);
        if (outer.isBare()) return inner;
        // PostgreSQL would merge the clauses, which nobody means.
        if (!inner.isBare())
            throw Refusal.of(
                    "clauses around parentheses that have their own WITH, ORDER BY, LIMIT or OFFSET",
                    "write SELECT * FROM before the parentheses");
        return outer;
    }

    private @Nullable Expression limit() {
        if (in.skip("limit")) return in.skip("all") ? new Text(null) : expressions.expression();
        if (!in.skip("fetch", "first") && !in.skip("fetch", "next")) return null;
        Expression count = in.isAt("row") || in.isAt("rows") ? new Numeral("1") : expressions.expression();
        if (!in.skip("rows")) in.expect("row");
        if (in.isAt("with", "ties")) throw Refusal.of("WITH TIES", "filter on rank() instead");
        in.expect("only");
        return count;
    }

    private With with(boolean mayRecur) {
        String name = in.name();
        List<String> columns = names();
        in.expect("as");
        if (!in.skip("not", "materialized")) in.skip("materialized");
        return new With(name, columns, in.inParentheses(this::query), mayRecur);
    }

    private List<String> names() {
        return in.isAt("(") ? in.inParentheses(() -> in.list(in::name)) : List.of();
    }

    private Query union() {
        Query left = intersection();
        while (in.isAt("union") || in.isAt("except"))
            left = new Query(new SetOperation(keyword(), keepsAll(), left, intersection()));
        return left;
    }

    private Query intersection() {
        Query left = term();
        while (in.isAt("intersect")) left = new Query(new SetOperation(keyword(), keepsAll(), left, term()));
        return left;
    }

    private String keyword() {
        return in.next().text().toUpperCase(Locale.ROOT);
    }

    private boolean keepsAll() {
        return !in.skip("distinct") && in.skip("all");
    }

    private Query term() {
        if (in.isAt("(")) return in.inParentheses(this::query);
        if (in.skip("values")) return new Query(new Values(in.list(() -> in.inParentheses(expressions::list))));
        boolean isDistinct = false;
        List<Expression> distinctOn = List.of();
        List<Item> items = List.of(new Item(new Star(null), null));
        if (!in.isAt("from")) {
            in.expect("select");
            isDistinct = !in.skip("all") && in.skip("distinct");
            if (isDistinct && in.skip("on")) distinctOn = in.inParentheses(expressions::list);
            items = in.list(this::item);
        }
        return new Query(new Select(
                isDistinct,
                distinctOn,
                items,
                in.skip("from") ? sources() : null,
                clause("where"),
                in.skip("group", "by") ? groups() : null,
                clause("having"),
                in.skip("window") ? in.list(this::namedWindow) : List.of(),
                clause("qualify")));
    }

    private @Nullable Expression clause(String keyword) {
        return in.skip(keyword) ? expressions.expression() : null;
    }

    private Item item() {
        if (in.skip("*")) return new Item(new Star(null), null);
        return new Item(expressions.expression(), in.skip("as") ? in.label() : in.isAtName() ? in.name() : null);
    }

    private List<Expression> groups() {
        return in.skip("all") ? List.of(new Star(null)) : in.list(this::group);
    }

    private Expression group() {
        if (in.skip("(", ")")) return new Row(List.of());
        if (!in.skip("grouping", "sets")) return expressions.expression();
        return new Call("grouping sets", in.inParentheses(() -> in.list(this::group)));
    }

    private NamedWindow namedWindow() {
        String name = in.name();
        in.expect("as");
        return new NamedWindow(name, in.inParentheses(expressions::window));
    }

    private From sources() {
        From all = joins();
        while (in.skip(",")) all = new Join("CROSS", all, joins(), null, List.of(), false);
        return all;
    }

    private From joins() {
        From left = source();
        while (true) {
            if (in.skip("cross", "join")) {
                left = new Join("CROSS", left, source(), null, List.of(), false);
                continue;
            }
            boolean isNatural = in.skip("natural");
            if (!isNatural
                    && List.of("join", "inner", "left", "right", "full").stream()
                            .noneMatch(in::isAt)) return left;
            String kind = in.isAt("left") || in.isAt("right") || in.isAt("full") ? keyword() : "INNER";
            in.skip(kind.equals("INNER") ? "inner" : "outer");
            in.expect("join");
            From right = source();
            if (isNatural) left = new Join(kind, left, right, null, List.of(), true);
            else if (in.skip("using"))
                left = new Join(kind, left, right, null, in.inParentheses(() -> in.list(in::name)), false);
            else {
                in.expect("on");
                left = new Join(kind, left, right, expressions.expression(), List.of(), false);
            }
        }
    }

    private From source() {
        boolean isLateral = in.skip("lateral");
        if (in.isAtQuery()) return new Derived(in.inParentheses(this::query), isLateral, alias());
        if (in.isAt("(")) return in.inParentheses(this::joins);
        String schema = null, name = in.name();
        if (in.isAt("(")) return new Series(name, in.inParentheses(expressions::list), alias());
        for (int dots = 0; dots < 2 && in.skip("."); dots++) {
            schema = name;
            name = in.label();
        }
        return new Relation(schema, name, alias());
    }

    private Alias alias() {
        return in.skip("as") || in.isAtName() ? new Alias(in.name(), names()) : new Alias(null, List.of());
    }
}
