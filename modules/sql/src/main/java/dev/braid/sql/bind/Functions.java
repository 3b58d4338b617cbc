package dev.braid.sql.bind;

import dev.braid.frame.Type;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.sql.algebra.Exprs;
import dev.braid.sql.algebra.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** The built-in scalar functions that are called by name. */
final class Functions {
    /**
     * How a function is called.
     *
     * @param parameters a letter for each: n a number, i an integer, s a text, a an address or prefix, t a timestamp.
     *     Those after a bar may be left out. A star is one or more of any common type, and a plus one or more as texts.
     * @param result null for the type of the first argument
     */
    record Signature(Op op, String parameters, @Nullable Type result) {}

    static final Map<String, Signature> BY_NAME = signatures();

    /** Functions with syntax or types of their own, which Calcite knows. */
    private static final Set<String> SPECIAL = Set.of(
            "NULLIF", "MOD", "TRIM", "POSITION", "DESCRIPTOR", "EXISTS", TextArray.FUNCTION, TextArray.CARDINALITY);

    private static final Set<String> NOT_DETERMINISTIC = Set.of(("RAND RANDOM RAND_INTEGER UUID NOW PROCTIME"
                    + " CURRENT_TIMESTAMP CURRENT_TIME CURRENT_DATE LOCALTIME LOCALTIMESTAMP CURRENT_WATERMARK"
                    + " ANY_VALUE FIRST_VALUE LAST_VALUE FIRST LAST LISTAGG STRING_AGG ARRAY_AGG COLLECT")
            .split(" "));

    private Functions() {}

    private static Map<String, Signature> signatures() {
        var all = new TreeMap<String, Signature>();
        BiConsumer<String, Signature> named = (names, signature) -> {
            for (String name : names.split(" ")) all.put(name, signature);
        };
        for (Op op : List.of(Op.COALESCE, Op.GREATEST, Op.LEAST)) all.put(op.name(), new Signature(op, "*", null));
        for (Op op : List.of(Op.SQRT, Op.CBRT, Op.EXP, Op.LN, Op.LOG2, Op.LOG10))
            all.put(op.name(), new Signature(op, "n", Type.DOUBLE));
        for (Op op : List.of(Op.SIN, Op.COS, Op.TAN, Op.ASIN, Op.ACOS, Op.ATAN))
            all.put(op.name(), new Signature(op, "n", Type.DOUBLE));
        named.accept("ABS", new Signature(Op.ABS, "n", null));
        named.accept("SIGN", new Signature(Op.SIGN, "n", Type.BIGINT));
        named.accept("FLOOR", new Signature(Op.FLOOR, "n", null));
        named.accept("CEIL CEILING", new Signature(Op.CEIL, "n", null));
        named.accept("ROUND", new Signature(Op.ROUND, "n|i", null));
        named.accept("TRUNCATE TRUNC", new Signature(Op.TRUNCATE, "n|i", null));
        named.accept("POWER POW", new Signature(Op.POWER, "nn", Type.DOUBLE));
        named.accept("ATAN2", new Signature(Op.ATAN2, "nn", Type.DOUBLE));
        named.accept("BITAND", new Signature(Op.BIT_AND, "ii", Type.BIGINT));
        named.accept("BITOR", new Signature(Op.BIT_OR, "ii", Type.BIGINT));
        named.accept("BITXOR", new Signature(Op.BIT_XOR, "ii", Type.BIGINT));
        named.accept("CONCAT", new Signature(Op.CONCAT, "+", Type.VARCHAR));
        named.accept("CHAR_LENGTH CHARACTER_LENGTH LENGTH", new Signature(Op.CHAR_LENGTH, "s", Type.BIGINT));
        named.accept("UPPER", new Signature(Op.UPPER, "s", Type.VARCHAR));
        named.accept("LOWER", new Signature(Op.LOWER, "s", Type.VARCHAR));
        named.accept("SUBSTRING SUBSTR", new Signature(Op.SUBSTRING, "si|i", Type.VARCHAR));
        named.accept("REPLACE", new Signature(Op.REPLACE, "sss", Type.VARCHAR));
        named.accept("SPLIT_PART", new Signature(Op.SPLIT_PART, "ssi", Type.VARCHAR));
        named.accept("STARTS_WITH", new Signature(Op.STARTS_WITH, "ss", Type.BOOLEAN));
        named.accept("ENDS_WITH", new Signature(Op.ENDS_WITH, "ss", Type.BOOLEAN));
        named.accept("REGEXP_MATCHES REGEXP_LIKE", new Signature(Op.REGEXP_MATCHES, "ss", Type.BOOLEAN));
        named.accept("REGEXP_EXTRACT", new Signature(Op.REGEXP_EXTRACT, "ss|i", Type.VARCHAR));
        named.accept("REGEXP_REPLACE", new Signature(Op.REGEXP_REPLACE, "sss|s", Type.VARCHAR));
        named.accept("PREFIX", new Signature(Op.PREFIX, "aii", Type.CIDR));
        named.accept("CONTAINS", new Signature(Op.CONTAINS, "aa", Type.BOOLEAN));
        named.accept("FAMILY", new Signature(Op.FAMILY, "a", Type.BIGINT));
        named.accept("PREFIX_LENGTH", new Signature(Op.PREFIX_LENGTH, "a", Type.BIGINT));
        named.accept("EPOCH_MS", new Signature(Op.CAST, "t", Type.BIGINT));
        named.accept("FROM_EPOCH_MS", new Signature(Op.CAST, "i", Type.TIMESTAMP));
        named.accept("THIS_SECOND", new Signature(Op.WINDOW_START, "", Type.TIMESTAMP));
        return Collections.unmodifiableMap(all);
    }

    static boolean isBuiltIn(String name) {
        String upper = name.toUpperCase(Locale.ROOT);
        return BY_NAME.containsKey(upper)
                || SPECIAL.contains(upper)
                || NOT_DETERMINISTIC.contains(upper)
                || AggregateBinder.KINDS.containsKey(upper)
                || OverBinder.RANKINGS.containsKey(upper)
                || WindowBinder.PARAMETERS.containsKey(upper)
                || upper.equals(Times.DATE_TRUNC)
                || upper.equals(OverBinder.LAG)
                || upper.equals(JoinBinder.LONGEST_MATCH);
    }

    static void checkDeterministic(String name, SqlNode where) {
        if (NOT_DETERMINISTIC.contains(name))
            throw SqlNodes.refuse(
                    where,
                    name + " depends on the clock, on chance or on the order of arrival, so replicas would disagree; "
                            + "for the time use THIS_SECOND(), and to pick a value use MIN, MAX or ARG_MAX");
    }

    static Expr call(Signature function, List<Expr> given, SqlCall where) {
        List<Expr> args = arguments(function.parameters(), given, where);
        Patterns.check(function.op(), args, where);
        Type result =
                function.result() != null ? function.result() : args.getFirst().type();
        if (result.kind() != Type.Kind.DECIMAL || function.op() == Op.ABS)
            return new Expr.Call(function.op(), args, result);
        if (function.parameters().equals("*")) return choice(function.op(), given, args, result);
        return new Expr.Call(function.op(), args, rounded(result, args));
    }

    /** A number that has no room for more decimals becomes null, and must not be skipped as if it had been one. */
    private static Expr choice(Op op, List<Expr> given, List<Expr> widened, Type result) {
        var cases = new ArrayList<Expr>();
        for (int i = 0; i < given.size(); i++) {
            Expr present = Exprs.not(Exprs.test(Op.IS_NULL, given.get(i)));
            if (op == Op.COALESCE) cases.addAll(List.of(present, widened.get(i)));
            else if (!given.get(i).type().equals(result))
                cases.addAll(
                        List.of(Exprs.test(Op.AND, present, Exprs.test(Op.IS_NULL, widened.get(i))), widened.get(i)));
        }
        Expr plain = new Expr.Call(op, widened, result);
        if (given.equals(widened)) return plain;
        cases.add(op == Op.COALESCE ? new Expr.Literal(null, result) : plain);
        return new Expr.Call(Op.CASE, List.copyOf(cases), result);
    }

    /** A rounded decimal has no more digits than were kept. */
    private static Type rounded(Type decimal, List<Expr> args) {
        if (args.size() == 1) return Type.decimal(0);
        return args.get(1) instanceof Expr.Literal(String digits, var _) && digits != null
                ? Type.decimal(Math.clamp(Long.parseLong(digits), 0, decimal.scale()))
                : decimal;
    }

    private static List<Expr> arguments(String parameters, List<Expr> given, SqlCall where) {
        boolean any = parameters.equals("*") || parameters.equals("+");
        String letters = parameters.replace("|", "");
        int least = parameters.contains("|") ? parameters.indexOf('|') : letters.length();
        if (given.size() < least || (!any && given.size() > letters.length())) {
            String count =
                    any ? "1 or more" : least == letters.length() ? "" + least : least + " or " + letters.length();
            throw SqlNodes.refuse(
                    where, SqlNodes.name(where) + " takes " + count + " argument(s), not " + given.size());
        }
        if (parameters.equals("+")) return Lists.map(given, arg -> Typing.cast(Type.VARCHAR, arg, where));
        if (any) {
            Type type = Typing.common(given, where);
            return Lists.map(given, arg -> Typing.to(type, arg, where));
        }
        List<SqlNode> nodes = SqlNodes.parts(where);
        return Lists.map(Lists.upTo(given.size()), i -> switch (letters.charAt(i)) {
            case 'n' -> Typing.number(given.get(i), nodes.get(i));
            case 'a' -> Typing.net(given.get(i), nodes.get(i));
            case 'i' -> Typing.to(Type.BIGINT, given.get(i), nodes.get(i));
            case 't' -> Typing.to(Type.TIMESTAMP, given.get(i), nodes.get(i));
            default -> Typing.to(Type.VARCHAR, given.get(i), nodes.get(i));
        });
    }

    static Expr call(JavaFunction function, List<Expr> given, SqlCall where) {
        List<Type> parameters = function.parameters();
        if (given.size() != parameters.size())
            throw SqlNodes.refuse(
                    where, SqlNodes.name(where) + " takes " + parameters.size() + " argument(s), not " + given.size());
        List<Expr> args =
                Lists.map(Lists.upTo(given.size()), i -> Typing.to(parameters.get(i), given.get(i), where.operand(i)));
        return new Expr.UserCall(function.className(), function.method(), args, function.result());
    }
}
