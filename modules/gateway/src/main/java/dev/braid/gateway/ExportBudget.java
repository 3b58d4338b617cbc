package dev.braid.gateway;

import java.util.ArrayList;
import java.util.List;

/** One kind of room that exports take turns at. One share of any size is given while nobody else has any. */
final class ExportBudget {
    private final long limit;
    private final List<Runnable> waiting = new ArrayList<>();
    private long taken;

    ExportBudget(long limit) {
        this.limit = limit;
    }

    /** If there is no room, it calls {@code retry} once some has been given back. */
    boolean hasRoom(long share, Runnable retry) {
        if (taken == 0 || taken + share <= limit) return true;
        waiting.add(retry);
        return false;
    }

    void take(long share) {
        taken += share;
    }

    void giveBack(long share) {
        if (share == 0) return;
        taken -= share;
        List<Runnable> woken = List.copyOf(waiting);
        waiting.clear();
        woken.forEach(Runnable::run);
    }
}
