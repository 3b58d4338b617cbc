package dev.braid.sql.bind;

import dev.braid.frame.Type;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/** The types of sums, products and quotients. */
final class Arithmetic {
    private static final Map<SqlKind, Op> OPS = Map.of(
            SqlKind.PLUS, Op.ADD,
            SqlKind.MINUS, Op.SUBTRACT,
            SqlKind.TIMES, Op.MULTIPLY,
            SqlKind.DIVIDE, Op.DIVIDE,
            SqlKind.MOD, Op.MOD);

    private Arithmetic() {}

    static Expr negate(Expr operand, SqlNode where) {
        Expr number = Typing.number(operand, where);
        return Expr.call(Op.NEGATE, number.type(), number);
    }

    static Expr binary(SqlCall call, List<Expr> operands) {
        Op op = Objects.requireNonNull(OPS.get(call.getKind()));
        if (op == Op.SUBTRACT && operands.get(1).type().equals(Type.TIMESTAMP))
            return Expr.call(op, Type.BIGINT, Typing.to(Type.TIMESTAMP, operands.get(0), call), operands.get(1));
        if (op == Op.ADD && operands.get(1).type().equals(Type.TIMESTAMP))
            return Expr.call(op, Type.TIMESTAMP, operands.get(1), Typing.to(Type.BIGINT, operands.get(0), call));
        if ((op == Op.ADD || op == Op.SUBTRACT) && operands.get(0).type().equals(Type.TIMESTAMP))
            return Expr.call(op, Type.TIMESTAMP, operands.get(0), Typing.to(Type.BIGINT, operands.get(1), call));
        Expr a = Typing.number(operands.get(0), call.operand(0));
        Expr b = Typing.number(operands.get(1), call.operand(1));
        Type type = Typing.wider(a.type(), b.type(), call);
        if (type.kind() == Type.Kind.DECIMAL && op == Op.DIVIDE) type = Type.DOUBLE;
        if (type.kind() == Type.Kind.DECIMAL && op == Op.MULTIPLY)
            type = Type.decimal(a.type().scale() + b.type().scale());
        if (type.scale() > Typing.MAX_SCALE)
            throw SqlNodes.refuse(
                    call, "this product has over 18 digits after its point; ROUND or CAST a factor first");
        return Expr.call(op, type, a, b);
    }
}
