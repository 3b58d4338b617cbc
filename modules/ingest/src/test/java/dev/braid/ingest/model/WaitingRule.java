package dev.braid.ingest.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;

/**
 * "How long a site waits" in docs/http.md, for sources that keep their word until they crash. It uses none of ingest's code. From what was sent
 * and what failed, it says which batches must be on time, who is missing, and by when each window must close.
 */
public record WaitingRule(List<Run> runs, Trouble trouble) {
    private static final long SECOND = 1000, HEADS_UP = 150;

    public record Batch(long from, long until, long savedAt, List<Long> lateWindows) {}

    /** A source from its first batch to its last, or to its crash. */
    public record Run(
            String stream,
            String source,
            long grace,
            long failoverGrace,
            long failover,
            long span,
            long slowClock,
            long openFrom,
            boolean crashes,
            List<Batch> batches) {
        long until() {
            return batches.getLast().until;
        }

        long lease() {
            return failover > 0 ? grace + failover : Math.max(grace, failoverGrace);
        }

        boolean isMissingFrom(long window) {
            return crashes && window == Math.max(until(), openFrom) / SECOND;
        }
    }

    /** A time in which a node or the site's path was at fault. Requests may be lost in it, so it can earn {@code failover_grace}. */
    public record Trouble(long from, long until) {
        public static final Trouble NONE = new Trouble(0, 0);
    }

    /** Every batch must be on time from its run's {@code open_from} on. */
    public List<String> lateBatches() {
        var late = new ArrayList<String>();
        for (Run run : runs)
            for (Batch batch : run.batches)
                if (batch.lateWindows.stream().anyMatch(window -> window >= run.openFrom / SECOND))
                    late.add(run.source + " " + batch);
        return late;
    }

    public long missingFrom(long window, String stream) {
        return runs.stream()
                .filter(run -> run.stream.equals(stream) && run.isMissingFrom(window))
                .map(Run::source)
                .distinct()
                .count();
    }

    /** Waits run side by side, so a window closes with its slowest source, or just after the window before. */
    public TreeMap<Long, Long> closingTimes(long first, long last) {
        var times = new TreeMap<Long, Long>();
        long time = 0;
        for (long window = first; window <= last; window++) {
            long start = window * SECOND, end = start + SECOND;
            time = Math.max(time, end);
            for (Run run : runs)
                for (Batch batch : run.batches)
                    if (batch.from < end && batch.until >= start) time = Math.max(time, batch.savedAt);
            for (long before = 0; before < time; ) {
                before = time;
                for (Run run : runs) if (run.isMissingFrom(window)) time = Math.max(time, leaseEnd(run, end, before));
            }
            times.put(window, time);
        }
        return times;
    }

    /** @param heldUntil trouble that begins while the window waits for others counts too */
    private long leaseEnd(Run run, long windowEnd, long heldUntil) {
        long reached = runs.stream()
                .filter(each -> each.source.equals(run.source))
                .flatMap(each -> each.batches.stream())
                .mapToLong(Batch::until)
                .filter(until -> until < windowEnd)
                .max()
                .orElse(run.until());
        long due = reached + run.span,
                owedSince = Math.max(run.grace > SECOND ? reached + run.grace : due, lastAtWork(run));
        long start = Math.max(Math.max(windowEnd, due - run.grace / 2), lastAtWork(run));
        long end =
                Math.max(Math.max(start + run.lease(), due + run.slowClock + HEADS_UP), mostAreHeardAfter(owedSince));
        boolean isTroubled =
                trouble.from <= Math.max(end, heldUntil) && trouble.until + run.failoverGrace >= run.until();
        if (!isTroubled) return end;
        return Math.max(
                end, Math.max(start, mostAreHeardAfter(trouble.until)) + Math.max(run.lease(), run.failoverGrace));
    }

    /** A batch just beyond a gap may have overtaken the one that fills it, so that starts the lease again too. */
    private long lastAtWork(Run run) {
        long time = run.batches.stream().mapToLong(Batch::savedAt).max().orElseThrow();
        for (Run next : runs) {
            long gap = next.batches.getFirst().from - run.until();
            if (next.source.equals(run.source) && gap >= 0 && gap <= run.grace + run.span)
                time = Math.max(time, next.batches.getFirst().savedAt);
        }
        return time;
    }

    private long mostAreHeardAfter(long time) {
        var firsts = new TreeMap<String, Long>();
        for (Run run : runs) {
            firsts.putIfAbsent(run.source, Long.MAX_VALUE / 2);
            for (Batch batch : run.batches) if (batch.until >= time) firsts.merge(run.source, batch.savedAt, Math::min);
        }
        return firsts.values().stream()
                .sorted(Comparator.naturalOrder())
                .toList()
                .get(firsts.size() / 2);
    }
}
