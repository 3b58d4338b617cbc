package dev.braid.sql.bind;

import dev.braid.frame.Type;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.apache.calcite.avatica.util.TimeUnit;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlNode;

/** The parts of a time. */
final class Times {
    static final String DATE_TRUNC = "DATE_TRUNC";

    private static final List<TimeUnit> UNITS = List.of(TimeUnit.SECOND, TimeUnit.MINUTE, TimeUnit.HOUR, TimeUnit.DAY);

    /** 1970 began on a Thursday. */
    private static final long SINCE_MONDAY_MILLIS = Duration.ofDays(3).toMillis();

    private Times() {}

    /** {@code DATE_TRUNC('unit', time)}, in UTC. */
    static Expr truncate(Expr unit, Expr time, SqlNode where) {
        String name = unit instanceof Expr.Literal literal
                ? String.valueOf(literal.text()).toUpperCase(Locale.ROOT)
                : "";
        Expr millis = switch (name) {
            case "SECOND", "MINUTE", "HOUR", "DAY" -> millisInto(TimeUnit.valueOf(name), time);
            case "WEEK" ->
                millisInto(TimeUnit.WEEK, Expr.call(Op.ADD, Type.TIMESTAMP, time, Expr.of(SINCE_MONDAY_MILLIS)));
            case "MONTH" -> millisIntoMonths(1, time);
            case "QUARTER" -> millisIntoMonths(3, time);
            case "YEAR" -> millisIntoMonths(12, time);
            default ->
                throw SqlNodes.refuse(
                        where,
                        "the units are 'second', 'minute', 'hour', 'day', 'week', 'month', 'quarter' and 'year'");
        };
        return Expr.call(Op.SUBTRACT, Type.TIMESTAMP, time, millis);
    }

    /** {@code TIMESTAMPDIFF(unit, from, to)}, in whole units. */
    static Expr between(SqlIntervalQualifier unit, Expr from, Expr to) {
        if (!UNITS.contains(unit.getUnit())) throw SqlNodes.refuse(unit, "the units are SECOND, MINUTE, HOUR and DAY");
        return Expr.call(Op.DIVIDE, Type.BIGINT, Expr.call(Op.SUBTRACT, Type.BIGINT, to, from), millis(unit.getUnit()));
    }

    /** The remainder changes nothing, but shows how far back a condition can reach. */
    private static Expr millisIntoMonths(int months, Expr time) {
        Expr millis = Expr.call(Op.MILLIS_INTO_MONTHS, Type.BIGINT, time, Expr.of(months));
        return Expr.call(
                Op.MOD,
                Type.BIGINT,
                millis,
                Expr.of(Duration.ofDays(31L * months).toMillis()));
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
