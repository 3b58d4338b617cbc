package dev.braid.agent;

import dev.braid.agent.formats.Format;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Plays recorded rows at their own pace, starting now. Files are often out of order, so it sorts as far ahead as its
 * buffer reaches. A change of routes is made only when it is played, so that sessions follow what has been sent.
 */
final class Replay implements Format.Sink {
    private static final int SORTED_ROWS = 200_000;

    /** Longer silences in the recording are cut to this. */
    private static final long LONGEST_GAP_NANOS = 2_000_000_000L;

    private record Held(long millis, long order, Format.Change change) {}

    private final PriorityQueue<Held> held =
            new PriorityQueue<>(Comparator.comparingLong(Held::millis).thenComparingLong(Held::order));
    private final Format.Sink sink;
    private final Format.Sink check;
    private final double speed;
    private long taken;
    private long lastMillis = Long.MIN_VALUE;
    private long dueNanos;

    /** @param check sees each plain row before it is held back, while its line is still known */
    Replay(Format.Sink sink, Format.Sink check, double speed) {
        this.check = check;
        this.sink = sink;
        this.speed = speed;
    }

    @Override
    public void row(List<@Nullable Object> values) throws IOException {
        long millis = values.getFirst() instanceof Long recorded ? recorded : System.currentTimeMillis();
        var timed = new ArrayList<>(values);
        timed.set(0, millis);
        check.row(timed);
        change(millis, rows -> rows.row(values));
    }

    @Override
    public void change(long millis, Format.Change change) throws IOException {
        held.add(new Held(millis, taken++, change));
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
        next.change().make(sink);
    }
}
