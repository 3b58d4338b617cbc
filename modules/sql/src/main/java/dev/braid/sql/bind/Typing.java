package dev.braid.sql.bind;

import dev.braid.frame.NetText;
import dev.braid.frame.Type;
import dev.braid.operators.expr.Casts;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.sql.algebra.Lists;
import dev.braid.wire.MalformedException;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.calcite.sql.SqlNode;

/** Which types go together, and what they give. */
final class Typing {
    /** The types that {@code CAST} knows beyond standard SQL's. */
    static final Map<String, Type> NAMED =
            Map.of("INET", Type.INET, "CIDR", Type.CIDR, "STRING", Type.VARCHAR, "TEXT", Type.VARCHAR);

    static final int MAX_SCALE = 18;

    private Typing() {}

    static boolean isNumber(Type type) {
        return type.equals(Type.BIGINT) || type.equals(Type.DOUBLE) || type.kind() == Type.Kind.DECIMAL;
    }

    static boolean isNet(Type type) {
        return type.equals(Type.INET) || type.equals(Type.CIDR);
    }

    static boolean isNull(Expr expr) {
        return expr instanceof Expr.Literal literal && literal.text() == null;
    }

    /** The type that can hold all of them. A null or a quoted text goes along with the others. */
    static Type common(List<Expr> exprs, SqlNode where) {
        List<Expr> typed = Lists.filter(exprs, expr -> !adapts(expr));
        if (typed.isEmpty()) typed = Lists.filter(exprs, expr -> !isNull(expr));
        if (typed.isEmpty()) typed = Lists.filter(exprs, expr -> !adapts(expr) || expr.equals(exprs.getFirst()));
        Type type = typed.getFirst().type();
        for (Expr expr : typed) type = wider(type, expr.type(), where);
        return type;
    }

    private static boolean adapts(Expr expr) {
        return expr instanceof Expr.Literal && expr.type().equals(Type.VARCHAR);
    }

    static Type wider(Type a, Type b, SqlNode where) {
        if (a.equals(b)) return a;
        if (isNet(a) && isNet(b)) return Type.CIDR;
        if (!isNumber(a) || !isNumber(b))
            throw SqlNodes.refuse(where, a + " and " + b + " don't go together; use CAST on one of them");
        return a.equals(Type.DOUBLE) || b.equals(Type.DOUBLE)
                ? Type.DOUBLE
                : Type.decimal(Math.max(a.scale(), b.scale()));
    }

    /** Gives nulls and quoted texts the type of the others, which the engine can compare as they are. */
    static List<Expr> comparable(List<Expr> exprs, SqlNode where) {
        Type type = common(exprs, where);
        return Lists.map(exprs, expr -> adapts(expr) ? to(isNet(type) ? netType(expr) : type, expr, where) : expr);
    }

    private static Type netType(Expr literal) {
        return String.valueOf(((Expr.Literal) literal).text()).contains("/") ? Type.CIDR : Type.INET;
    }

    /** Brings an expression to a type that holds it. */
    static Expr to(Type type, Expr expr, SqlNode where) {
        if (expr.type().equals(type)) return expr;
        if (isNull(expr)) return new Expr.Literal(null, type);
        if (adapts(expr) && (isNet(type) || type.equals(Type.TIMESTAMP)))
            return parse(Objects.requireNonNull(((Expr.Literal) expr).text()), type, where);
        if (adapts(expr) || !wider(type, expr.type(), where).equals(type))
            throw SqlNodes.refuse(where, "expected " + type + ", but found " + expr.type());
        return Expr.call(Op.CAST, type, expr);
    }

    /** An address or a prefix, whichever it is. */
    static Expr net(Expr expr, SqlNode where) {
        if (isNet(expr.type())) return expr;
        if (!adapts(expr)) throw SqlNodes.refuse(where, "expected INET or CIDR, but found " + expr.type());
        return to(netType(expr), expr, where);
    }

    static Expr number(Expr expr, SqlNode where) {
        if (isNumber(expr.type())) return expr;
        if (!isNull(expr)) throw SqlNodes.refuse(where, "expected a number, but found " + expr.type());
        return new Expr.Literal(null, Type.BIGINT);
    }

    static Expr cast(Type type, Expr expr, SqlNode where) {
        Type from = expr.type();
        if (from.equals(type) || isNull(expr) || (adapts(expr) && (isNet(type) || type.equals(Type.TIMESTAMP))))
            return to(type, expr, where);
        boolean possible = from.equals(Type.VARCHAR)
                || type.equals(Type.VARCHAR)
                || (isNumber(from) && isNumber(type))
                || (isNet(from) && isNet(type));
        if (!possible) throw SqlNodes.refuse(where, from + " can't be cast to " + type);
        return Expr.call(Op.CAST, type, expr);
    }

    private static Expr parse(String text, Type type, SqlNode where) {
        try {
            if (type.equals(Type.TIMESTAMP))
                return new Expr.Literal(Long.toString(Casts.parseTime(text.strip())), type);
            return new Expr.Literal(
                    type.equals(Type.INET)
                            ? NetText.formatAddress(NetText.address(text).unmapped())
                            : NetText.formatPrefix(NetText.meaning(text)),
                    type);
        } catch (MalformedException | DateTimeParseException | ArithmeticException e) {
            throw SqlNodes.refuse(where, "'" + text + "' is no " + type + ": " + e.getMessage());
        }
    }
}
