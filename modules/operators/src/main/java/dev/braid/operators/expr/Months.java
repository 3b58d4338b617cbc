package dev.braid.operators.expr;

import dev.braid.operators.vector.Vector;
import java.time.LocalDate;

/** See {@link dev.braid.operators.plan.Op#MILLIS_INTO_MONTHS}. */
final class Months implements Kernel {
    private static final long DAY_MILLIS = 86_400_000;

    @Override
    public void apply(Vector[] args, Vector out, int count) {
        long[] times = args[0].values();
        long[] months = args[1].values();
        for (int i = 0; i < count; i++) {
            LocalDate day = LocalDate.ofEpochDay(Math.floorDiv(times[i], DAY_MILLIS));
            LocalDate first = day.withDayOfMonth(1).minusMonths((day.getMonthValue() - 1) % months[i]);
            out.values()[i] = times[i] - first.toEpochDay() * DAY_MILLIS;
        }
    }
}
