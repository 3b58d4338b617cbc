package dev.braid.lab.record;

import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;

/**
 * What one host's consoles got.
 *
 * @param changedAfter for a query that someone outside the scenario replaced or dropped, the last window that is recorded
 */
public record WatchRecord(
        String host,
        long firstWindow,
        List<Answer> answers,
        List<Subscription> subscriptions,
        SortedMap<Long, Integer> lag,
        List<Finding> findings,
        SortedMap<String, Long> changedAfter) {
    public static final int LATE = 1;
    public static final int WHILE_STALE = 2;

    /** One of the different things that some console was told about a window; there should be only one. */
    public record Answer(String query, long window, long digest, int rows, int missingSources, List<String> leftOut) {}

    /**
     * One of a console's two streams of a query, across its connections. For each window that came, in the order of
     * arrival, there is its distance from the one before, its delay and its flags: small numbers that compress well.
     */
    public record Subscription(
            int console,
            String query,
            long from,
            int[] steps,
            int[] delays,
            int[] flags,
            List<Connection> connections,
            List<Alarm> alarms,
            List<Silence> silences) {

        /** Without what came from the first window after this one on. */
        public Subscription upTo(long lastWindow) {
            int count = (int) Arrays.stream(windows())
                    .takeWhile(window -> window <= lastWindow)
                    .count();
            return new Subscription(
                    console,
                    query,
                    from,
                    Arrays.copyOf(steps, count),
                    Arrays.copyOf(delays, count),
                    Arrays.copyOf(flags, count),
                    connections,
                    alarms.stream()
                            .filter(alarm -> alarm.awaitedWindow() <= lastWindow)
                            .toList(),
                    silences);
        }

        public long[] windows() {
            long[] windows = new long[steps.length];
            long window = from - 1;
            for (int i = 0; i < steps.length; i++) {
                window += steps[i];
                windows[i] = window;
            }
            return windows;
        }
    }

    public record Connection(String node, long openedMillis) {}

    /** A status that said stale while the connection was waiting for this window. */
    public record Alarm(long atMillis, long awaitedWindow) {}

    /** A time of over a second with no status. */
    public record Silence(long fromMillis, long untilMillis) {}
}
