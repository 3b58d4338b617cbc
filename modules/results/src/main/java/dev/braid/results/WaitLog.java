package dev.braid.results;

import dev.braid.replica.protocol.HoldUps;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;

/** What a query's next window was waiting for, over time. An answer has come through every stage, so it counts for the time before it. */
final class WaitLog {
    private static final int MOST_STRETCHES = 256;
    private static final int MOST_SITES = 8;

    private record Stretch(long untilMillis, HoldUps holdUps) {}

    private final Deque<Stretch> stretches = new ArrayDeque<>();

    void add(long nowMillis, HoldUps holdUps) {
        if (holdUps.kind() == HoldUps.Kind.UNKNOWN) return;
        var brief = new HoldUps(
                holdUps.kind(), holdUps.sites().stream().limit(MOST_SITES).toList());
        if (!stretches.isEmpty() && stretches.getLast().holdUps().equals(brief)) stretches.removeLast();
        stretches.add(new Stretch(nowMillis, brief));
        if (stretches.size() > MOST_STRETCHES) stretches.removeFirst();
    }

    /** A window also waits while earlier ones do. It forgets the time before this one was due. */
    LateSpell.Delay delayOf(String query, long window, long dueMillis, long nowMillis) {
        while (!stretches.isEmpty() && stretches.getFirst().untilMillis() <= dueMillis) stretches.removeFirst();
        var waits = new LinkedHashMap<HoldUps, Long>();
        long from = dueMillis;
        for (Stretch stretch : stretches) {
            long until = Math.min(stretch.untilMillis(), nowMillis);
            waits.merge(stretch.holdUps(), Math.max(0, until - from), Long::sum);
            from = Math.max(from, until);
        }
        HoldUps longest = waits.keySet().stream()
                .max(Comparator.<HoldUps>comparingLong(each -> share(waits, each.kind()))
                        .thenComparingLong(waits::get))
                .orElse(HoldUps.UNKNOWN);
        return new LateSpell.Delay(
                query,
                window,
                nowMillis - dueMillis,
                share(waits, HoldUps.Kind.SEAL),
                share(waits, HoldUps.Kind.STAGE),
                share(waits, HoldUps.Kind.NETWORK) + share(waits, HoldUps.Kind.ISOLATION),
                longest);
    }

    private static long share(Map<HoldUps, Long> waits, HoldUps.Kind kind) {
        return waits.entrySet().stream()
                .filter(wait -> wait.getKey().kind() == kind)
                .mapToLong(Map.Entry::getValue)
                .sum();
    }
}
