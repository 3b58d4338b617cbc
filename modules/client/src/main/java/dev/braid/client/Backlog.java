package dev.braid.client;

import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The order in which a spool's files are sent. Those that can still be on time go first, the oldest first, since the site
 * may be holding its windows for them. Those whose windows have closed go in a lane of their own, which yields.
 *
 * <p>A site that gets a last batch stops waiting for its source, unless it has a later one. So a last batch waits for the
 * receipt of the batch after it, and then frees only the gap between the two. It also waits for those before it in its lane,
 * since a request that left during an outage could arrive at any time.
 */
final class Backlog {
    static final int MOST_LATE_IN_FLIGHT = 2;

    /** On a path so long that live files always queue, the late ones still get this share. */
    static final int LIVE_FOR_EACH_LATE = 8;

    enum Lane {
        LIVE,
        LATE
    }

    private enum State {
        WAITING,
        TAKEN,
        /** A last batch that may not leave yet. */
        HELD
    }

    /** One file's place in the order. */
    static final class Cut {
        final Path file;
        private final long after;
        private final long until;
        private @Nullable Cut next;
        private Lane lane = Lane.LIVE;
        private State state = State.WAITING;
        private boolean last;

        private Cut(Path file, long after, long until) {
            this.after = after;
            this.file = file;
            this.until = until;
        }
    }

    /** A file that one thread is sending, until it gives the turn to {@link #settle} or {@link #putBack}. */
    record Turn(Cut cut, Lane lane) {}

    private final SequencedSet<Cut> live = new LinkedHashSet<>();
    private final SequencedSet<Cut> late = new LinkedHashSet<>();

    /** Those of {@link LateRows}, which go in the late lane, and are no part of their writer's runs. */
    private final SequencedSet<Cut> carried = new LinkedHashSet<>();

    private @Nullable Cut newest;
    private long closedUntil;
    private int lateInFlight;
    private int liveSinceLate;

    synchronized void add(Path file, long until) {
        var cut = new Cut(file, newest == null ? 0 : newest.until, until);
        if (newest != null) newest.next = cut;
        newest = cut;
        live.add(cut);
        notifyAll();
    }

    /** @param after the writer's time when it took the rows */
    synchronized void addCarried(Path file, long after) {
        var cut = new Cut(file, after, after);
        cut.lane = Lane.LATE;
        carried.add(cut);
        notifyAll();
    }

    synchronized int carriedCount() {
        return carried.size();
    }

    synchronized boolean isEmpty() {
        return live.isEmpty() && late.isEmpty() && carried.isEmpty();
    }

    /** The time before which every file is settled. */
    synchronized long settledUntil() {
        SequencedSet<Cut> oldest = late.isEmpty() ? live : late;
        long own = !oldest.isEmpty() ? oldest.getFirst().after : newest == null ? 0 : newest.until;
        return carried.isEmpty() ? own : Math.min(own, carried.getFirst().after);
    }

    /** The site has closed its windows up to this time. */
    synchronized void closedUntil(long millis) {
        closedUntil = Math.max(closedUntil, millis);
        while (!live.isEmpty() && live.getFirst().until <= millis) {
            late.add(live.removeFirst());
            late.getLast().lane = Lane.LATE;
        }
        notifyAll();
    }

    /** As far as a batch that came too late has shown. */
    synchronized long closedUntil() {
        return closedUntil;
    }

    synchronized Turn take() throws InterruptedException {
        for (; ; wait()) {
            Cut cut = lateHasRoom() ? nextOf(late) : null;
            if (cut == null && lateHasRoom()) cut = nextOf(carried);
            if (cut != null) {
                lateInFlight++;
                liveSinceLate = 0;
            } else cut = nextOf(live);
            if (cut == null) continue;
            cut.state = State.TAKEN;
            return new Turn(cut, cut.lane);
        }
    }

    /** Whether a request may leave now. One that has changed its lane makes way. */
    synchronized boolean mayLeave(Turn turn, boolean last) {
        return turn.lane() == turn.cut().lane && (!last || mayEndRun(turn.cut()));
    }

    /** Keeps a file until it may leave. */
    synchronized void putBack(Turn turn, boolean last) {
        turn.cut().last = last;
        turn.cut().state = last ? State.HELD : State.WAITING;
        end(turn);
    }

    synchronized void settle(Turn turn) {
        if (!carried.remove(turn.cut())) unsettled(turn.cut().lane).remove(turn.cut());
        // A file that stays for long would otherwise keep all its successors in memory.
        turn.cut().next = null;
        if (turn.lane() == Lane.LIVE) liveSinceLate = Math.min(LIVE_FOR_EACH_LATE, liveSinceLate + 1);
        end(turn);
    }

    private void end(Turn turn) {
        if (turn.lane() == Lane.LATE) lateInFlight--;
        notifyAll();
    }

    private boolean lateHasRoom() {
        if (lateInFlight == MOST_LATE_IN_FLIGHT) return false;
        return live.size() <= SendSchedule.MOST_IN_FLIGHT || liveSinceLate == LIVE_FOR_EACH_LATE;
    }

    private @Nullable Cut nextOf(SequencedSet<Cut> lane) {
        for (Cut cut : lane) if (cut.state == State.WAITING || (cut.state == State.HELD && mayEndRun(cut))) return cut;
        return null;
    }

    /** If another last batch follows it directly, the start of that run is saved already. */
    private boolean mayEndRun(Cut cut) {
        SequencedSet<Cut> lane = unsettled(cut.lane);
        if (lane.isEmpty() || !cut.equals(lane.getFirst())) return false;
        return cut.next == null || cut.next.last || !unsettled(cut.next.lane).contains(cut.next);
    }

    private SequencedSet<Cut> unsettled(Lane lane) {
        return lane == Lane.LIVE ? live : late;
    }
}
