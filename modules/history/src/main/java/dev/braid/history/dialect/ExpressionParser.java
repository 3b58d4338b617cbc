package dev.braid.history.dialect;

import dev.braid.history.dialect.Tokens.Kind;
import dev.braid.history.dialect.Tree.*;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses expressions, with PostgreSQL's precedence. */
record ExpressionParser(Tokens in, QueryParser queries) {
    static final Set<String> COMPARISONS = Set.of("=", "<>", "<", "<=", ">", ">=");

    private static final Set<String> UNITS = Set.of("year", "month", "day", "hour", "minute", "second");
    private static final Set<String> CLOCKS = Set.of("current_timestamp", "localtimestamp", "current_date");

    /** From the loosest. */
    private enum Level {
        NONE,
        OR,
        AND,
        NOT,
        IS,
        COMPARISON,
        LIKE,
        OTHER,
        SUM,
        PRODUCT,
        POWER,
        ZONE,
        SIGN,
        CAST
    }

    Expression expression() {
        return above(Level.NONE);
    }

    List<Expression> list() {
        return in.list(this::expression);
    }

    Order order() {
        return direction(expression());
    }

    Order direction(Expression term) {
        boolean isDescending = !in.skip("asc") && in.skip("desc");
        return new Order(term, isDescending, in.skip("nulls", "first") || (!in.skip("nulls", "last") && isDescending));
    }

    private Expression above(Level floor) {
        Expression left = prefixed();
        for (Level level = nextLevel(); level.compareTo(floor) > 0; level = nextLevel()) {
            left = continued(left, level);
            if (level == Level.COMPARISON && nextLevel() == level && !(left instanceof Quantified))
                throw in.unexpected();
        }
        return left;
    }

    private Level nextLevel() {
        if (in.isAt("::") || in.isAt("[")) return Level.CAST;
        String text = in.peek(0).text();
        if (in.isAt(Kind.OPERATOR))
            return switch (text) {
                case "+", "-" -> Level.SUM;
                case "*", "/", "%" -> Level.PRODUCT;
                case "^" -> Level.POWER;
                default -> COMPARISONS.contains(text) ? Level.COMPARISON : Level.OTHER;
            };
        return switch (in.isAt(Kind.WORD) ? text : "") {
            case "or" -> Level.OR;
            case "and" -> Level.AND;
            case "is", "isnull", "notnull" -> Level.IS;
            case "not", "between", "in", "like", "ilike", "similar" -> Level.LIKE;
            case "at" -> in.has(1, "time") ? Level.ZONE : Level.NONE;
            default -> Level.NONE;
        };
    }

    private Expression continued(Expression left, Level level) {
        if (in.skip("::")) return cast(left);
        if (in.skip("[")) {
            var item = new Operator("[]", left, expression());
            in.expect("]");
            return item;
        }
        if (in.skip("at", "time", "zone")) return new Call("timezone", List.of(above(level), left));
        if (level == Level.IS) return test(left);
        if (level == Level.LIKE) return in.skip("not") ? not(match(left, true)) : match(left, false);
        String name = in.next().text();
        if (level == Level.OR || level == Level.AND) {
            var operands = new ArrayList<>(List.of(left));
            do operands.add(above(level));
            while (in.skip(name));
            return new Operator(name, operands);
        }
        return isAtQuantifier() ? quantified(left, name, false) : new Operator(name, left, above(level));
    }

    private boolean isAtQuantifier() {
        return in.isAt("any", "(") || in.isAt("some", "(") || in.isAt("all", "(");
    }

    private Expression quantified(Expression left, String operator, boolean isNegated) {
        return new Quantified(left, operator, in.next().text().equals("all") != isNegated, parenthesised());
    }

    private static Expression not(Expression operand) {
        return new Operator("not", operand);
    }

    private Expression test(Expression left) {
        if (in.skip("isnull")) return new Operator("is null", left);
        if (in.skip("notnull")) return not(new Operator("is null", left));
        in.expect("is");
        boolean isNegated = in.skip("not");
        Expression test;
        if (in.skip("distinct", "from")) test = new Operator("is distinct from", left, above(Level.IS));
        else if (in.isAt("null") || in.isAt("true") || in.isAt("false") || in.isAt("unknown"))
            test = new Operator("is " + in.next().text(), left);
        else throw in.unexpected();
        return isNegated ? not(test) : test;
    }

    private Expression match(Expression left, boolean isNegated) {
        if (in.skip("between")) {
            Expression low = above(Level.LIKE);
            in.expect("and");
            return new Operator("and", new Operator(">=", left, low), new Operator("<=", left, above(Level.LIKE)));
        }
        if (in.skip("in"))
            return in.isAtQuery()
                    ? new Quantified(left, "=", false, parenthesised())
                    : new InList(left, in.inParentheses(this::list));
        if (!in.isAt("like") && !in.isAt("ilike") && !in.isAt("similar", "to")) throw in.unexpected();
        String name = in.skip("similar", "to") ? "similar to" : in.next().text();
        if (isAtQuantifier()) return quantified(left, name, isNegated);
        Expression pattern = above(Level.LIKE);
        return in.skip("escape")
                ? new Operator(name, left, pattern, above(Level.LIKE))
                : new Operator(name, left, pattern);
    }

    private Expression prefixed() {
        if (in.skip("not")) return not(above(Level.NOT));
        if (in.skip("+")) return new Operator("+", above(Level.SIGN));
        if (!in.skip("-")) return primary();
        Expression operand = above(Level.SIGN);
        return operand instanceof Numeral(String text)
                ? new Numeral(text.startsWith("-") ? text.substring(1) : "-" + text)
                : new Operator("-", operand);
    }

    private Expression parenthesised() {
        if (in.isAtQuery()) return new Subquery(in.inParentheses(queries::query));
        List<Expression> items = in.inParentheses(this::list);
        return items.size() == 1 ? items.getFirst() : new Row(items);
    }

    private Expression primary() {
        if (in.isAt("(")) return parenthesised();
        if (in.isAt(Kind.TEXT)) return new Text(in.next().text());
        if (in.isAt(Kind.NUMBER)) return new Numeral(in.next().text());
        if (in.isAt(Kind.PARAMETER))
            return new Parameter(Integer.parseInt(in.next().text()));
        if (in.skip("null")) return new Text(null);
        if (in.isAt("true") || in.isAt("false"))
            return new Truth(in.next().text().equals("true"));
        if (in.skip("case")) return choice();
        if (in.isAt("exists", "(") && in.skip("exists")) return new Exists(in.inParentheses(queries::query));
        if (in.skip("array", "[")) {
            var array = new Array(in.isAt("]") ? List.of() : list());
            in.expect("]");
            return array;
        }
        if (in.skip("cast"))
            return in.inParentheses(() -> {
                Expression operand = expression();
                in.expect("as");
                return cast(operand);
            });
        if (CLOCKS.stream().anyMatch(in::isAt)) return new Call(in.next().text(), List.of());
        if (in.isAt("interval") && (in.peek(1).kind() == Kind.TEXT || in.peek(1).kind() == Kind.NUMBER))
            return interval();
        if (in.isAtName()
                && (in.peek(1).kind() == Kind.TEXT
                        || in.isAt("double", "precision")
                        || in.isAt("timestamp", "with", "time")
                        || in.isAt("timestamp", "without", "time"))) {
            String type = typeName();
            if (!in.isAt(Kind.TEXT)) throw in.unexpected();
            return new Cast(new Text(in.next().text()), type, List.of(), false);
        }
        in.skip("pg_catalog", ".");
        if (in.has(1, "(") && (in.isAtName() || in.isAt("left") || in.isAt("right")))
            return call(in.next().text());
        if (in.has(3, ".")) in.skip("public", ".");
        String name = in.name();
        if (!in.skip(".")) return new Name(null, name);
        return in.skip("*") ? new Star(name) : new Name(name, in.label());
    }

    private Expression interval() {
        in.expect("interval");
        boolean isBare = in.isAt(Kind.NUMBER);
        String text = in.next().text();
        if (isBare || UNITS.stream().anyMatch(unit -> in.isAt(unit) || in.isAt(unit + "s"))) {
            // PostgreSQL takes a plural for an alias.
            if (!text.matches("[+-]?\\d+") || (!isBare && UNITS.stream().noneMatch(in::isAt)))
                throw Refusal.of("a unit after such an interval", "write it inside, as in INTERVAL '1.5 hours'");
            text += " " + in.label();
        }
        return new Cast(new Text(text), "interval", List.of(), false);
    }

    private Expression choice() {
        Expression operand = in.isAt("when") ? null : expression();
        var conditions = new ArrayList<Expression>();
        var results = new ArrayList<Expression>();
        // Beside its cases a quoted operand is text, whatever they are.
        if (operand instanceof Text) operand = new Cast(operand, "text", List.of(), false);
        do {
            in.expect("when");
            conditions.add(operand == null ? expression() : new Operator("=", operand, expression()));
            in.expect("then");
            results.add(expression());
        } while (in.isAt("when"));
        Expression otherwise = in.skip("else") ? expression() : new Text(null);
        in.expect("end");
        return new Case(conditions, results, otherwise);
    }

    private String typeName() {
        in.skip("pg_catalog", ".");
        if (in.skip("double", "precision")) return "float8";
        if (in.skip("character", "varying")) return "varchar";
        if (in.skip("timestamp", "with", "time", "zone")) return "timestamptz";
        return in.skip("timestamp", "without", "time", "zone") ? "timestamp" : in.name();
    }

    private Expression cast(Expression operand) {
        String type = typeName();
        if (type.equals("interval") && UNITS.stream().anyMatch(in::isAt)) throw in.unexpected();
        List<Integer> sizes = in.isAt("(") ? in.inParentheses(() -> in.list(this::size)) : List.of();
        return new Cast(operand, type, sizes, in.skip("[", "]"));
    }

    private int size() {
        if (!in.isAt(Kind.NUMBER) || !in.peek(0).text().matches("\\d{1,8}")) throw in.unexpected();
        return Integer.parseInt(in.next().text());
    }

    private Expression call(String name) {
        in.expect("(");
        if (spelledOut(name) instanceof Call call) {
            in.expect(")");
            return call;
        }
        boolean isDistinct = !in.skip("all") && in.skip("distinct");
        boolean isOfRows = name.equals("count") && !isDistinct && in.skip("*");
        List<Expression> arguments = isOfRows || in.isAt(")") ? List.of() : list();
        List<Order> order = in.skip("order", "by") ? in.list(this::order) : List.of();
        in.expect(")");
        boolean isWithinGroup = order.isEmpty() && in.skip("within", "group", "(", "order", "by");
        if (isWithinGroup) {
            order = List.of(order());
            in.expect(")");
        }
        Expression filter = null;
        if (in.skip("filter", "(")) {
            in.skip("where");
            filter = expression();
            in.expect(")");
        }
        Window window = null;
        if (in.skip("over"))
            window = in.isAt("(") ? in.inParentheses(this::window) : new Window(in.name(), List.of(), List.of(), null);
        return new Call(name, arguments, isDistinct, order, isWithinGroup, filter, window);
    }

    /** The functions that have keywords between their arguments. */
    private @Nullable Call spelledOut(String name) {
        var arguments = new ArrayList<Expression>();
        switch (name) {
            case "extract" -> {
                arguments.add(new Text(in.next().text()));
                in.expect("from");
                arguments.add(expression());
            }
            case "position" -> {
                arguments.add(above(Level.LIKE));
                in.expect("in");
                arguments.addFirst(above(Level.LIKE));
            }
            case "substring" -> {
                arguments.addAll(list());
                if (in.skip("from")) arguments.add(expression());
                else if (in.isAt("for")) arguments.add(new Numeral("1"));
                if (in.skip("for")) arguments.add(expression());
            }
            case "trim" -> {
                String side = in.skip("leading") ? "ltrim" : in.skip("trailing") ? "rtrim" : "btrim";
                in.skip("both");
                if (!in.isAt("from")) arguments.addAll(list());
                if (in.skip("from")) arguments.addFirst(expression());
                return new Call(side, arguments);
            }
            default -> {
                return null;
            }
        }
        return new Call(name, arguments);
    }

    Window window() {
        String base = in.isAtName() && !in.isAt("partition") && !isAtFrame() ? in.name() : null;
        List<Expression> partition = in.skip("partition", "by") ? list() : List.of();
        List<Order> order = in.skip("order", "by") ? in.list(this::order) : List.of();
        if (!isAtFrame()) return new Window(base, partition, order, null);
        String unit = in.next().text().toUpperCase(Locale.ROOT);
        boolean hasBoth = in.skip("between");
        Bound start = bound();
        if (hasBoth) in.expect("and");
        return new Window(
                base, partition, order, new Frame(unit, start, hasBoth ? bound() : new Bound(null, "CURRENT ROW")));
    }

    private boolean isAtFrame() {
        return in.isAt("rows") || in.isAt("range") || in.isAt("groups");
    }

    private Bound bound() {
        if (in.skip("current", "row")) return new Bound(null, "CURRENT ROW");
        Expression offset = in.skip("unbounded") ? null : above(Level.AND);
        if (!in.isAt("preceding") && !in.isAt("following")) throw in.unexpected();
        return new Bound(
                offset, (offset == null ? "UNBOUNDED " : " ") + in.next().text().toUpperCase(Locale.ROOT));
    }
}
