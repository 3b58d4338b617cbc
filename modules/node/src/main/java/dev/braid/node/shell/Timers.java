package dev.braid.node.shell;

import dev.braid.platform.Loop;
import java.util.TreeSet;

/**
 * The loop's timers. Waking a sleeping node costs more than most of them do, so each may run a little late, and the loop
 * wakes only when one can wait no longer. All that are due then run, and those that repeat tend to stay together.
 */
final class Timers {
    /** A timer may be late by this part of its delay, up to the limit. */
    private static final int SLACK_DIVISOR = 16;

    static final long MOST_SLACK_NANOS = 4_000_000;

    /** About a year, which keeps the differences between times from overflowing. */
    static final long LONGEST_NANOS = 1L << 55;

    private final class Entry implements Loop.Timer, Comparable<Entry> {
        final long number = added++;
        final long dueNanos;
        final long slackNanos;
        final Runnable task;

        Entry(long nowNanos, long delayNanos, Runnable task) {
            dueNanos = nowNanos + delayNanos;
            slackNanos = Math.min(delayNanos / SLACK_DIVISOR, MOST_SLACK_NANOS);
            this.task = task;
        }

        @Override
        public void cancel() {
            entries.remove(this);
        }

        @Override
        public int compareTo(Entry other) {
            return Long.signum(dueNanos != other.dueNanos ? dueNanos - other.dueNanos : number - other.number);
        }
    }

    private final TreeSet<Entry> entries = new TreeSet<>();
    private long added;

    Loop.Timer add(long nowNanos, long delayNanos, Runnable task) {
        var entry = new Entry(nowNanos, Math.clamp(delayNanos, 0, LONGEST_NANOS), task);
        entries.add(entry);
        return entry;
    }

    /** How long the loop may sleep, which is 0 if a timer is due already. */
    long sleepNanos(long nowNanos) {
        long sleep = LONGEST_NANOS;
        for (Entry entry : entries) {
            long untilDue = entry.dueNanos - nowNanos;
            if (untilDue <= 0) return 0;
            if (untilDue >= sleep) break;
            sleep = Math.min(sleep, untilDue + entry.slackNanos);
        }
        return sleep;
    }

    /** Runs those that are due, in order. One that they add waits for the next call, even if it is due at once. */
    void runDue(long nowNanos) {
        for (long firstNew = added; !entries.isEmpty(); ) {
            Entry first = entries.first();
            if (first.dueNanos - nowNanos > 0 || first.number >= firstNew) return;
            entries.pollFirst();
            first.task.run();
        }
    }
}
