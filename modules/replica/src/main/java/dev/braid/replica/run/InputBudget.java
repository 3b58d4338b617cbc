package dev.braid.replica.run;

import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;

/** Shares a node's room for waiting input among the runs that are behind. */
public final class InputBudget {
    static final int LIVE_WINDOWS = 5;
    private static final int LEAST_WINDOWS = 2;
    private static final int MOST_WINDOWS = 64;

    /** What may pile up for as long as another input is missing, which can be hours. */
    private static final long STALLED_BYTES = 4 << 20;

    /** What a run that nobody waits for may have under way. Its producers hold as much, until it has arrived. */
    private static final long BACKGROUND_BYTES = 4 << 20;

    /** Inputs that ran further ahead of each other would take turns at leaving a narrow link idle. */
    private static final long IN_STEP_BYTES = 64 << 10;

    /** What the trios of its region together may be sending a run. Two members send each frame, and the socket holds 8 MiB with its overhead. */
    private static final long IN_FLIGHT_BYTES = 1 << 20;

    /** The send windows of so few fit the socket by themselves. */
    private static final int FEW_TRIOS = 3;

    /** For what may be under way while runs are taking it in. */
    final Heap.Room room;

    private int wideRuns;

    public InputBudget(Heap heap) {
        room = heap.room(HeapUse.RECEIVED_FRAMES);
    }

    /** A run counts as steady before its first pace and after its last. */
    void paceChanged(Pace from, Pace to) {
        if (from.wide() != to.wide()) wideRuns += to.wide() ? 1 : -1;
    }

    /** One run's part of what may be under way. */
    long flowingBytes() {
        return room.limitBytes() / Math.max(2, wideRuns);
    }

    /** Whether a run holds so much that its frames must have outgrown what their windows were allowed by. */
    boolean isOverrun(long heldBytes) {
        return heldBytes > flowingBytes() * 3 / 2;
    }

    /** Of so many windows from one on. Senders keep track of each, so asking far into the future only costs them. */
    public static int worthAsking(int windows, long from, long present) {
        return (int) Math.min(windows, Math.max(0, present - from) + LIVE_WINDOWS);
    }

    /** How many frames of this size one of so many trios may have under way. Each would otherwise send as if it were alone. */
    static int inFlight(int trios, long frameBytes) {
        if (trios <= FEW_TRIOS || frameBytes == 0) return MOST_WINDOWS;
        return Math.clamp(IN_FLIGHT_BYTES / trios / frameBytes, LEAST_WINDOWS, MOST_WINDOWS);
    }

    /** How many windows an input may be ahead of its run. No run gets over half, since others may yet fall behind. */
    int lookAhead(Pace pace, long bytesPerWindow, boolean pilingUp) {
        if (bytesPerWindow == 0) return LIVE_WINDOWS;
        long bytes = (pace.wide() && pilingUp ? STALLED_BYTES : room.limitBytes()) / Math.max(2, wideRuns);
        if (pace.background())
            bytes = Math.min(bytes, Math.clamp(LIVE_WINDOWS * bytesPerWindow, IN_STEP_BYTES, BACKGROUND_BYTES));
        return Math.clamp(bytes / bytesPerWindow, LEAST_WINDOWS, pace.wide() ? MOST_WINDOWS : LIVE_WINDOWS);
    }
}
