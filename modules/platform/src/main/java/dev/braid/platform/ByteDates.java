package dev.braid.platform;

import java.util.ArrayDeque;

/** When a connection's bytes came, so that a pipelined request isn't dated by when its turn comes. */
public final class ByteDates {
    private static final int MOST_MARKS = 1024;

    private record Mark(long offset, long nanos) {}

    private final ArrayDeque<Mark> marks = new ArrayDeque<>(1);
    private long nanos;

    public ByteDates(long openedNanos) {
        nanos = openedNanos;
    }

    /** Notes that no byte from this offset on has come before now. */
    public void mark(long offset, long nowNanos) {
        while (!marks.isEmpty() && marks.getLast().offset >= offset) marks.removeLast();
        if (marks.size() == MOST_MARKS) marks.removeLast();
        marks.add(new Mark(offset, nowNanos));
    }

    /** The earliest that this byte can have come. It forgets those before it. */
    public long advanceTo(long offset) {
        while (!marks.isEmpty() && marks.getFirst().offset <= offset) nanos = marks.remove().nanos;
        return nanos;
    }
}
