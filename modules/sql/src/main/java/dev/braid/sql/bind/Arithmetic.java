package dev.braid.sql.bind;

import dev.braid.frame.Type;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.calcite.avatica.util.TimeUnit;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/** The types of sums, products and quotients, and the parts of a time. */
final class Arithmetic {
    private static final Map<SqlKind, Op> OPS = Map.of(
            SqlKind.PLUS, Op.ADD,
            SqlKind.MINUS, Op.SUBTRACT,
            SqlKind.TIMES, Op.MULTIPLY,
            SqlKind.DIVIDE, Op.DIVIDE,
            SqlKind.MOD, Op.MOD);

    private static final List<TimeUnit> UNITS = List.of(TimeUnit.SECOND, TimeUnit.MINUTE, TimeUnit.HOUR, TimeUnit.DAY);

    private Arithmetic() {}

    static Expr negate(Expr operand, SqlNode where) {
        Expr number = Typing.number(operand, where);
        return Expr.call(Op.NEGATE, number.type(), number);
    }

    static Expr binary(SqlCall call, List<Expr> operands) {
        Op op = Objects.requireNonNull(OPS.get(call.getKind()));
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

    /** {@code FLOOR(time TO unit)}, in UTC. */
    static Expr floor(Expr time, SqlIntervalQualifier unit) {
        if (!UNITS.contains(unit.getUnit())) throw SqlNodes.refuse(unit, "the units are SECOND, MINUTE, HOUR and DAY");
        return Expr.call(Op.SUBTRACT, Type.TIMESTAMP, time, millisInto(unit.getUnit(), time));
    }

    /** {@code EXTRACT(unit FROM time)}, in UTC. */
    static Expr extract(Expr time, SqlIntervalQualifier unit) {
        int index = UNITS.subList(0, UNITS.size() - 1).indexOf(unit.getUnit());
        if (index < 0) throw SqlNodes.refuse(unit, "the units are SECOND, MINUTE and HOUR");
        return Expr.call(Op.DIVIDE, Type.BIGINT, millisInto(UNITS.get(index + 1), time), millis(unit.getUnit()));
    }

    /** Never negative, even before 1970. */
    private static Expr millisInto(TimeUnit unit, Expr time) {
        Expr signed = Expr.call(Op.MOD, Type.BIGINT, time, millis(unit));
        return Expr.call(Op.MOD, Type.BIGINT, Expr.call(Op.ADD, Type.BIGINT, signed, millis(unit)), millis(unit));
    }

    private static Expr millis(TimeUnit unit) {
        return Expr.of(unit.multiplier.longValueExact());
    }
}
