package dev.braid.gateway.live;

import dev.braid.frame.Schema;
import dev.braid.platform.Loop;
import dev.braid.results.ResultSeries;
import dev.braid.results.ResultWindow;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A feed whose windows the test adds. With a read delay, it answers as if from disk. */
public final class MemoryFeed implements ResultSeries {
    private final Loop loop;
    private final NavigableMap<Long, ResultWindow> windows = new TreeMap<>();
    private final List<Runnable> listeners = new ArrayList<>();
    private long next;
    private String ended;
    private long lateness;
    long readNanos;
    int reads;

    public MemoryFeed(Loop loop, long first) {
        this.loop = loop;
        next = first;
    }

    public void add(String rows) {
        windows.put(
                next,
                new ResultWindow(
                        next++,
                        0,
                        List.of(),
                        rows.getBytes(StandardCharsets.UTF_8),
                        0,
                        false,
                        lateness,
                        null,
                        Schema.of()));
        listeners.forEach(Runnable::run);
    }

    /** From the next window on. */
    public void allowLateness(long windows) {
        lateness = windows;
    }

    @Override
    public long latenessWindows(long window) {
        return windows.containsKey(window) ? windows.get(window).latenessWindows() : lateness;
    }

    void forgetBefore(long window) {
        windows.headMap(window).clear();
    }

    public void end(String reason) {
        ended = reason;
        listeners.forEach(Runnable::run);
    }

    @Override
    public long oldestKept() {
        return windows.isEmpty() ? next : windows.firstKey();
    }

    @Override
    public long nextWindow() {
        return next;
    }

    @Override
    public String endedBecause() {
        return ended;
    }

    @Override
    public void read(long from, Consumer<List<ResultWindow>> reply, Runnable gone) {
        reads++;
        Runnable answer = () -> {
            if (from < oldestKept()) gone.run();
            else reply.accept(List.copyOf(windows.subMap(from, from + 7).values()));
        };
        if (readNanos == 0) answer.run();
        else loop.schedule(readNanos, answer);
    }

    @Override
    public long bytesToLoad(long from) {
        return readNanos > 0 && windows.containsKey(from) ? windows.get(from).rowsJson().length : 0;
    }

    @Override
    public List<String> waitingFor() {
        return List.of("syd");
    }

    @Override
    public void watch(Runnable listener) {
        listeners.add(listener);
    }
}
