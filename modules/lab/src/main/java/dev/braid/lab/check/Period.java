package dev.braid.lab.check;

import dev.braid.lab.plan.Scenario;

/** Seconds of a scenario, from one up to another. */
public record Period(long from, long until) {
    /** Reads {@code FROM:UNTIL}. */
    public static Period parse(String text) {
        String[] ends = text.split(":");
        if (ends.length != 2) throw new IllegalArgumentException("expected FROM:UNTIL");
        return new Period(Long.parseLong(ends[0]), Long.parseLong(ends[1]));
    }

    static Period of(Scenario.Phase phase) {
        return new Period(phase.from(), phase.until());
    }

    boolean contains(long second) {
        return second >= from && second < until;
    }

    /** One of so many nearly equal parts, counted from 0. */
    public Period part(int index, int parts) {
        return new Period(from + (until - from) * index / parts, from + (until - from) * (index + 1) / parts);
    }
}
