package dev.braid.agent;

import dev.braid.agent.formats.Format;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Plays recorded rows at their own pace, starting now. Files are often out of order, so it sorts as far ahead as its
 * buffer reaches.
 */
final class Replay implements Format.Sink {
    private static final int SORTED_ROWS = 200_000;

    /** Longer silences in the recording are cut to this. */
    private static final long LONGEST_GAP_NANOS = 2_000_000_000L;

    private record Held(long millis, long order, List<@Nullable Object> values) {}

    private final PriorityQueue<Held> held =
            new PriorityQueue<>(Comparator.comparingLong(Held::millis).thenComparingLong(Held::order));
    private final Format.Sink sink;
    private final double speed;
    private long taken;
    private long lastMillis = Long.MIN_VALUE;
    private long dueNanos;

    Replay(Format.Sink sink, double speed) {
        this.sink = sink;
        this.speed = speed;
    }

    @Override
    public void row(List<@Nullable Object> values) throws IOException {
        held.add(new Held(values.getFirst() instanceof Long millis ? millis : 0, taken++, values));
        if (held.size() > SORTED_ROWS) playNext();
    }

    void finish() throws IOException {
        while (!held.isEmpty()) playNext();
    }

    private void playNext() throws IOException {
        Held next = held.remove();
        if (lastMillis == Long.MIN_VALUE) dueNanos = System.nanoTime();
        else dueNanos += Math.clamp((long) ((double) (next.millis() - lastMillis) * 1e6 / speed), 0, LONGEST_GAP_NANOS);
        lastMillis = Math.max(lastMillis, next.millis());
        while (dueNanos - System.nanoTime() > 0) LockSupport.parkNanos(dueNanos - System.nanoTime());
        sink.row(next.values());
    }
}
