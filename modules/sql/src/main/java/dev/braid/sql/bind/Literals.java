package dev.braid.sql.bind;

import dev.braid.frame.Type;
import dev.braid.operators.plan.Expr;
import java.math.BigDecimal;
import java.util.Objects;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlIntervalLiteral;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlTimestampLiteral;
import org.apache.calcite.sql.SqlUnknownLiteral;
import org.apache.calcite.sql.type.SqlTypeName;

/** Reads constants. */
final class Literals {
    private Literals() {}

    /** A null is typed as text until it meets another type. An interval is its milliseconds. */
    static Expr bind(SqlLiteral literal) {
        if (literal instanceof SqlNumericLiteral number) return number(number);
        if (literal instanceof SqlIntervalLiteral) return Expr.of(intervalMillis(literal));
        if (literal instanceof SqlCharStringLiteral) return text(literal.getValueAs(String.class));
        if (literal instanceof SqlUnknownLiteral typed && typed.tag.equals("TIMESTAMP"))
            return Typing.to(Type.TIMESTAMP, text(typed.getValue()), literal);
        if (literal instanceof SqlTimestampLiteral time && time.getTypeName() == SqlTypeName.TIMESTAMP)
            return Typing.to(Type.TIMESTAMP, text(time.toFormattedString()), literal);
        if (literal.getTypeName() == SqlTypeName.NULL) return new Expr.Literal(null, Type.VARCHAR);
        if (literal.getTypeName() == SqlTypeName.BOOLEAN)
            return new Expr.Literal(Objects.toString(literal.getValue(), null), Type.BOOLEAN);
        throw SqlNodes.refuse(literal, "this kind of constant is not supported");
    }

    static Expr text(String value) {
        return new Expr.Literal(value, Type.VARCHAR);
    }

    private static Expr number(SqlNumericLiteral literal) {
        BigDecimal value = literal.getValueAs(BigDecimal.class);
        if (!literal.isExact()) {
            if (!Double.isFinite(value.doubleValue())) throw SqlNodes.refuse(literal, "this number is too large");
            return new Expr.Literal(Double.toString(value.doubleValue()), Type.DOUBLE);
        }
        if (value.scale() > Typing.MAX_SCALE || value.unscaledValue().bitLength() > 63)
            throw SqlNodes.refuse(
                    literal, "this number has too many digits; write it with an exponent to get a DOUBLE");
        return new Expr.Literal(value.toPlainString(), value.scale() == 0 ? Type.BIGINT : Type.decimal(value.scale()));
    }

    static long intervalMillis(SqlNode node) {
        if (!(node instanceof SqlIntervalLiteral literal)
                || literal.getTypeName().isYearMonth())
            throw SqlNodes.refuse(node, "expected a constant interval of days or less, such as INTERVAL '30' SECOND");
        return literal.getValueAs(Long.class);
    }

    static long count(SqlNode node, long most, String what) {
        if (node instanceof SqlNumericLiteral literal && literal.isInteger()) {
            BigDecimal value = literal.getValueAs(BigDecimal.class);
            if (value.signum() >= 0 && value.compareTo(BigDecimal.valueOf(most)) <= 0) return value.longValueExact();
        }
        throw SqlNodes.refuse(node, what + " must be a whole number from 0 to " + most);
    }
}
