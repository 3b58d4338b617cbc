package dev.braid.lab.check;

import dev.braid.lab.plan.Scenario;

/** Seconds of a scenario, from one up to another. */
public record Span(long from, long until) {
    /** Reads {@code FROM:UNTIL}. */
    public static Span parse(String text) {
        String[] ends = text.split(":");
        if (ends.length != 2) throw new IllegalArgumentException("expected FROM:UNTIL");
        return new Span(Long.parseLong(ends[0]), Long.parseLong(ends[1]));
    }

    static Span of(Scenario.Phase phase) {
        return new Span(phase.from(), phase.until());
    }

    boolean contains(long second) {
        return second >= from && second < until;
    }

    /** One of so many nearly equal parts, counted from 0. */
    public Span part(int index, int parts) {
        return new Span(from + (until - from) * index / parts, from + (until - from) * (index + 1) / parts);
    }
}
