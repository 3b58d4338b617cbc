package dev.braid.history.store;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** The windows from {@code from} up to, but without, {@code to}. */
public record Span(long from, long to) {
    /** Wider than any time that a row can have. */
    public static final Span ALWAYS = new Span(0, 999_999_999_999L);

    public static final Span NEVER = new Span(0, 0);

    public static Span read(WireReader in) {
        return new Span(in.i64(), in.i64());
    }

    public WireWriter writeTo(WireWriter out) {
        return out.i64(from).i64(to);
    }

    public Span before(long window) {
        return new Span(from, Math.min(to, window));
    }

    public Span since(long window) {
        return new Span(Math.max(from, window), to);
    }

    /** For messages. */
    public String inWords() {
        return "from " + Instant.ofEpochSecond(from) + " to " + Instant.ofEpochSecond(to);
    }

    public boolean hasWindows() {
        return from < to;
    }

    public boolean overlaps(Span other) {
        return within(other).hasWindows();
    }

    public boolean contains(Span other) {
        return from <= other.from && other.to <= to;
    }

    public Span within(Span other) {
        return new Span(Math.max(from, other.from), Math.min(to, other.to));
    }

    /** The least span that has both. */
    public Span around(Span other) {
        if (!hasWindows()) return other;
        return other.hasWindows() ? new Span(Math.min(from, other.from), Math.max(to, other.to)) : this;
    }

    /** What is left of it without some spans, which are in order. */
    public List<Span> without(List<Span> others) {
        var left = new ArrayList<Span>();
        long next = from;
        for (Span other : others) {
            left.add(new Span(next, Math.min(other.from, to)));
            next = Math.max(next, other.to);
        }
        left.add(new Span(next, to));
        return left.stream().filter(Span::hasWindows).toList();
    }
}
