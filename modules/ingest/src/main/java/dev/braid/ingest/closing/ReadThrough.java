package dev.braid.ingest.closing;

import dev.braid.ingest.Ingest;
import dev.braid.platform.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A node's read-through time: the moment up to which every request that reached its machine has been handed to ingest.
 * It is measured by sending a marker the way that a request takes, so it lags or stops by itself when the node is busy or
 * paused. Throughout this package, a time named {@code At} is in milliseconds on the clock of {@link #nowAt}.
 */
public final class ReadThrough {
    public static final long NEVER = Long.MIN_VALUE / 2;

    private static final int MOST_MARKERS = 256;

    /** All that had reached the machine by a marker's first moment had been read from the sockets when it ended. */
    private record Marker(long coversNanos, long endedNanos) {}

    private final Loop loop;
    private final long originNanos;
    private final AtomicLong requestAt;
    private final ArrayDeque<Marker> markers = new ArrayDeque<>();
    private Ingest.Readers readers;
    private List<Runnable> waiting = new ArrayList<>();
    private boolean marking;
    private long markingSinceNanos;
    private long lastMarkerNanos;
    private long throughNanos;
    private long stalledAt, wokeAt = NEVER;

    public ReadThrough(Loop loop) {
        this(loop, loop.nanos(), new AtomicLong(NEVER), loop::nanos);
    }

    private ReadThrough(Loop loop, long originNanos, AtomicLong requestAt, Ingest.Readers readers) {
        this.requestAt = requestAt;
        this.loop = loop;
        this.originNanos = throughNanos = originNanos;
        this.readers = readers;
    }

    /** The read-through time of another of the node's loops, on the same clock. */
    public ReadThrough forLoop(Loop other, Ingest.Readers itsReaders) {
        return new ReadThrough(other, originNanos, requestAt, itsReaders);
    }

    public void readBy(Ingest.Readers given) {
        readers = given;
    }

    /** How long a request now waits between reaching the machine and reaching ingest. */
    public long lagNanos() {
        long now = loop.nanos();
        long inSockets = Math.max(lastMarkerNanos, marking ? now - markingSinceNanos : 0);
        return inSockets + queuedNanos();
    }

    /** How long ago the oldest body that has yet to reach ingest was read. */
    public long queuedNanos() {
        return Math.max(0, loop.nanos() - readers.oldestUntakenNanos());
    }

    /** Sends a marker, and calls back once it has passed the sockets. */
    public void refresh(Runnable passed) {
        waiting.add(passed);
        if (!marking) mark();
    }

    /** The loop has not run since then. */
    public void stoodStillSince(long sinceAt) {
        stalledAt = stalledMillis() > 0 ? Math.min(stalledAt, sinceAt) : sinceAt;
        wokeAt = nowAt();
        refresh(() -> {});
    }

    /** How long a request that is read now may have lain in its socket through a stall, or 0 once all those have been read. */
    public long stalledMillis() {
        if (wokeAt != NEVER && at() >= wokeAt) wokeAt = NEVER;
        if (wokeAt == NEVER) return 0;
        if (!marking) refresh(() -> {});
        return nowAt() - stalledAt;
    }

    public void noteRequest() {
        requestAt.setRelease(nowAt());
    }

    /** When a source last sent anything to this very node. */
    public long requestAt() {
        return requestAt.get();
    }

    public long nowAt() {
        return (loop.nanos() - originNanos) / 1_000_000;
    }

    /** The read-through time, as of the last marker that has passed the parsers too. */
    public long at() {
        if (!markers.isEmpty()) {
            long oldest = readers.oldestUntakenNanos();
            while (!markers.isEmpty() && oldest - markers.peek().endedNanos >= 0)
                throughNanos += Math.max(0, markers.remove().coversNanos - throughNanos);
        }
        return (throughNanos - originNanos) / 1_000_000;
    }

    /** Whether the last marker has yet to pass the parsers. */
    boolean isBehindAMarker() {
        at();
        return !markers.isEmpty();
    }

    private void mark() {
        marking = true;
        markingSinceNanos = loop.nanos();
        List<Runnable> callbacks = waiting;
        waiting = new ArrayList<>();
        long coversNanos = admittedBy(markingSinceNanos);
        loop.afterPendingInput(() -> readers.markOtherLoops(() -> passed(admittedBy(coversNanos), callbacks)));
    }

    /** A marker doesn't wait for new connections, and so covers only the time before they came. */
    private long admittedBy(long nanos) {
        long oldest = readers.oldestUnadmittedNanos().orElse(nanos);
        return oldest - nanos < 0 ? oldest : nanos;
    }

    private void passed(long coversNanos, List<Runnable> callbacks) {
        long now = loop.nanos();
        lastMarkerNanos = now - markingSinceNanos;
        if (markers.size() == MOST_MARKERS) markers.removeLast();
        markers.add(new Marker(coversNanos, now));
        callbacks.forEach(Runnable::run);
        marking = false;
        if (!waiting.isEmpty()) mark();
    }
}
