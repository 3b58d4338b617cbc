package dev.braid.lab.watch;

import dev.braid.lab.plan.Clock;
import dev.braid.lab.record.WatchRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** What came in one of a console's two streams of a query, over all its connections. */
final class ConsoleStream {
    private static final int NOTABLE_SILENCE_MILLIS = 1200;

    final String query;
    final long from;
    private final int console;
    private final IntStream.Builder steps = IntStream.builder();
    private final IntStream.Builder delays = IntStream.builder();
    private final IntStream.Builder flags = IntStream.builder();
    private final List<WatchRecord.Connection> connections = new ArrayList<>();
    private final List<WatchRecord.Alarm> alarms = new ArrayList<>();
    private final List<WatchRecord.Silence> silences = new ArrayList<>();
    private long latest;
    private boolean stale;
    private long statusMillis;

    ConsoleStream(int console, String query, long from) {
        this.console = console;
        this.query = query;
        this.from = from;
        latest = from - 1;
    }

    long latest() {
        return latest;
    }

    void opened(String node) {
        stale = false;
        statusMillis = System.currentTimeMillis();
        connections.add(new WatchRecord.Connection(node, statusMillis));
    }

    void window(long now, Answers.Heard heard) {
        long window = heard.answer().window();
        steps.add(Math.clamp(window - latest, Integer.MIN_VALUE, Integer.MAX_VALUE));
        delays.add(Math.clamp(now - Clock.endOf(window), Integer.MIN_VALUE, Integer.MAX_VALUE));
        flags.add((heard.late() ? WatchRecord.LATE : 0) | (stale ? WatchRecord.WHILE_STALE : 0));
        latest = window;
    }

    void status(long now, boolean saysStale) {
        if (saysStale && !stale) alarms.add(new WatchRecord.Alarm(now, latest + 1));
        if (now - statusMillis > NOTABLE_SILENCE_MILLIS) silences.add(new WatchRecord.Silence(statusMillis, now));
        stale = saysStale;
        statusMillis = now;
    }

    WatchRecord.Subscription record() {
        return new WatchRecord.Subscription(
                console,
                query,
                from,
                steps.build().toArray(),
                delays.build().toArray(),
                flags.build().toArray(),
                connections,
                alarms,
                silences);
    }
}
