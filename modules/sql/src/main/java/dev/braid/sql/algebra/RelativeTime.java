package dev.braid.sql.algebra;

import dev.braid.wire.Windows;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A number as multiples of some rows' times, plus a constant that lies between two bounds. */
record RelativeTime(Map<Moment, Double> factors, double least, double most) {
    static final RelativeTime UNKNOWN = new RelativeTime(Map.of(), Double.NaN, Double.NaN);

    /** A time column, with how far from the start of this second it can lie, in milliseconds. Each is equal only to itself. */
    static final class Moment {
        static final Moment NOW = ofSecond(new Object());

        /** The same object for times that come from the same rows. */
        final Object rows;

        final long earliest;
        final long latest;

        /** Whether a window function chose its rows. */
        final boolean windowed;

        private Moment(Object rows, long earliest, long latest, boolean windowed) {
            this.rows = rows;
            this.earliest = earliest;
            this.latest = latest;
            this.windowed = windowed;
        }

        static Moment ofRows(Object rows) {
            return new Moment(rows, 0, Windows.LENGTH_MILLIS - 1, false);
        }

        static Moment ofSecond(Object rows) {
            return new Moment(rows, 0, 0, false);
        }

        boolean isStartOfThisSecond() {
            return earliest == 0 && latest == 0;
        }

        /** This time in the rows of the windows from {@code oldest} to {@code newest} before this one. */
        Moment earlier(int oldest, int newest) {
            return new Moment(
                    rows,
                    earliest - Windows.startMillis(oldest),
                    latest - Windows.startMillis(newest),
                    windowed || oldest > 0);
        }

        private Moment floored() {
            return new Moment(rows, earliest, Windows.startMillis(Windows.of(latest)), windowed);
        }
    }

    /** Where a difference is zero, the first time is after the second by between these many milliseconds. */
    record Gap(Moment first, Moment second, long least, long most) {}

    /** Where a difference is zero, the time is this many milliseconds after the epoch, at the earliest. */
    record FixedTime(Moment time, long millis) {}

    static RelativeTime of(Moment moment) {
        return new RelativeTime(Map.of(moment, 1.0), 0, 0);
    }

    static RelativeTime constant(double value) {
        return new RelativeTime(Map.of(), value, value);
    }

    /** Some function of these, of which only the times that it reads are known. */
    static RelativeTime dependingOn(List<RelativeTime> parts) {
        var factors = new LinkedHashMap<Moment, Double>();
        for (RelativeTime part : parts) for (Moment moment : part.factors.keySet()) factors.put(moment, Double.NaN);
        return new RelativeTime(factors, Double.NaN, Double.NaN);
    }

    boolean isShiftedMoment() {
        return List.copyOf(factors.values()).equals(List.of(1.0)) && !Double.isNaN(least);
    }

    /** One moment that lies wherever any of these shifted ones can. */
    static RelativeTime spanning(List<RelativeTime> times, Object rows) {
        long earliest = Long.MAX_VALUE;
        long latest = Long.MIN_VALUE;
        boolean windowed = false;
        for (RelativeTime time : times) {
            Moment moment = time.factors.keySet().iterator().next();
            earliest = Math.min(earliest, moment.earliest + (long) time.least);
            latest = Math.max(latest, moment.latest + (long) time.most);
            windowed |= moment.windowed;
        }
        return of(new Moment(rows, earliest, latest, windowed));
    }

    RelativeTime map(UnaryOperator<Moment> change) {
        var changed = new LinkedHashMap<Moment, Double>();
        factors.forEach((moment, factor) -> changed.put(change.apply(moment), factor));
        return new RelativeTime(changed, least, most);
    }

    RelativeTime times(double number) {
        var scaled = new LinkedHashMap<>(factors);
        scaled.replaceAll((_, factor) -> factor * number);
        return new RelativeTime(
                scaled, Math.min(least * number, most * number), Math.max(least * number, most * number));
    }

    RelativeTime times(RelativeTime other) {
        if (factors.isEmpty()) return other.times(value());
        return other.factors.isEmpty() ? times(other.value()) : dependingOn(List.of(this, other));
    }

    RelativeTime over(RelativeTime other) {
        return other.factors.isEmpty() ? times(1 / other.value()) : dependingOn(List.of(this, other));
    }

    /** As a whole number, which is a coarser time if this counts units longer than a second. */
    RelativeTime rounded() {
        double factor = factors.size() == 1 ? factors.values().iterator().next() : Double.NaN;
        double beyondSecond = Math.abs(factor) * (Math.rint(1 / Math.abs(factor)) - Windows.LENGTH_MILLIS);
        return beyondSecond > 0 ? new RelativeTime(factors, least - beyondSecond, most) : this;
    }

    /** Whether it reads the times of different rows, all of this second. */
    boolean relatesRowsOfThisSecond() {
        return factors.keySet().stream().noneMatch(moment -> moment.windowed)
                && factors.keySet().stream()
                                .map(moment -> moment.rows)
                                .distinct()
                                .count()
                        > 1;
    }

    RelativeTime minus(RelativeTime other) {
        var left = new LinkedHashMap<>(factors);
        other.factors.forEach((moment, factor) -> left.merge(moment, -factor, (a, b) -> a + b == 0 ? null : a + b));
        return new RelativeTime(left, least - other.most, most - other.least);
    }

    /** Null unless this is a multiple of one time less another, plus a constant. */
    @Nullable
    Gap gap() {
        List<Map.Entry<Moment, Double>> terms = List.copyOf(factors.entrySet());
        if (terms.size() != 2 || !Double.isFinite(least + most)) return null;
        if (terms.getFirst().getValue() < 0) terms = terms.reversed();
        double factor = terms.getFirst().getValue();
        if (factor == 0 || factor != -terms.getLast().getValue()) return null;
        return new Gap(
                terms.getFirst().getKey(), terms.getLast().getKey(), millis(-most / factor), millis(-least / factor));
    }

    /** Null unless this is a multiple of one time, plus a constant. */
    @Nullable
    FixedTime fixedTime() {
        if (factors.size() != 1) return null;
        Map.Entry<Moment, Double> term = factors.entrySet().iterator().next();
        double earliest = Math.min(-least / term.getValue(), -most / term.getValue());
        return Double.isFinite(earliest) ? new FixedTime(term.getKey(), millis(earliest)) : null;
    }

    /** Bounded, so that no sum of them overflows. */
    private static long millis(double exact) {
        return Math.clamp(Math.round(exact), -1L << 48, 1L << 48);
    }

    RelativeTime floored(double unitMillis) {
        RelativeTime seconds = map(Moment::floored);
        return new RelativeTime(seconds.factors, least - (unitMillis - Windows.LENGTH_MILLIS), most);
    }

    private double value() {
        return factors.isEmpty() && least == most ? least : Double.NaN;
    }
}
