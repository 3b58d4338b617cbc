package dev.braid.gateway.live;

import dev.braid.platform.Loop;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Gives turns to the subscriptions that are far behind. However many there are, they share a quarter of the loop's time and a
 * few reads, so live windows and receipts don't wait for them.
 */
final class ReplayQueue {
    private static final int REST_PER_WORK = 3;

    /** Rests are saved up to this length, which a timer can keep. */
    private static final long LEAST_REST_NANOS = 3_000_000;

    private static final int MOST_READS = 8;

    /** A read that takes longer is waiting for another node, and no longer keeps others from the disk. */
    private static final long READ_NANOS = 200_000_000;

    private final Loop loop;
    private final SequencedSet<Subscription> wantingToRead = new LinkedHashSet<>();
    private final SequencedSet<Subscription> wantingToSend = new LinkedHashSet<>();
    private final Map<Subscription, Long> readingSince = new LinkedHashMap<>();
    private long restNanos;
    private boolean due;

    ReplayQueue(Loop loop) {
        this.loop = loop;
    }

    /** Asks for a turn. One that has windows at hand goes first, so that few are in memory. */
    void add(Subscription subscription, boolean hasWindows) {
        (hasWindows ? wantingToSend : wantingToRead).add(subscription);
        wake();
    }

    void remove(Subscription subscription) {
        readingSince.remove(subscription);
        wantingToRead.remove(subscription);
        wantingToSend.remove(subscription);
        wake();
    }

    /** Call now and then, since time alone can free a read. */
    void wake() {
        if (due || (wantingToSend.isEmpty() && !mayRead())) return;
        due = true;
        if (restNanos < LEAST_REST_NANOS) {
            loop.defer(this::giveTurn);
        } else {
            loop.schedule(restNanos, this::giveTurn);
            restNanos = 0;
        }
    }

    private boolean mayRead() {
        readingSince.values().removeIf(since -> loop.nanos() - since > READ_NANOS);
        return !wantingToRead.isEmpty() && readingSince.size() < MOST_READS;
    }

    private void giveTurn() {
        long start = loop.nanos();
        Subscription next =
                !wantingToSend.isEmpty() ? wantingToSend.removeFirst() : mayRead() ? wantingToRead.removeFirst() : null;
        if (next != null && next.takeTurn()) readingSince.put(next, start);
        restNanos += REST_PER_WORK * Math.min(loop.nanos() - start, READ_NANOS);
        due = false;
        wake();
    }
}
