package dev.braid.replica.output;

import dev.braid.overlay.FrameStreams;
import dev.braid.replica.flow.FrameEnvelope;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.flow.StreamName;
import dev.braid.replica.resources.Worker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;

/** A partition's outgoing streams, the windows that they want and have not been given, and its newest few frames. */
public final class Outlets {
    /** No such window. It is above every real one. */
    public static final long NONE = Long.MAX_VALUE;

    private final QueryCode code;
    private final int stage;
    private final Worker worker;
    private final LongConsumer wanted;
    private final FrameCache cache;

    /** The windows whose frames some consumer wants in other parts. */
    private final Set<Long> dividing = new HashSet<>();

    /** These take turns, so that a replay doesn't hold up a live window. */
    private final ArrayDeque<Frame> oldToDivide = new ArrayDeque<>();

    /** Replaced on every change, since the overlay may open or close a stream during an offer. */
    private List<Outflow> outflows = List.of();

    /** The listener hears of each want that the cache can't meet. */
    public Outlets(QueryCode code, int stage, Worker worker, FrameCache cache, LongConsumer wanted) {
        this.cache = cache;
        this.code = code;
        this.stage = stage;
        this.worker = worker;
        this.wanted = wanted;
    }

    public FrameStreams.Source open(StreamName name, FrameStreams.Outlet outlet) {
        var outflow = new Outflow(name, outlet);
        var grown = new ArrayList<>(outflows);
        grown.add(outflow);
        outflows = grown;
        return outflow;
    }

    /** Into how many parts consumers want frames divided. */
    public List<Integer> partCounts() {
        var counts = new ArrayList<Integer>();
        for (Outflow outflow : outflows) {
            int parts = outflow.name.parts();
            if (parts > 1 && !counts.contains(parts)) counts.add(parts);
        }
        return counts;
    }

    public void publish(Frame frame) {
        long window = frame.window();
        cache.put(frame, code.isProtected());
        for (Outflow outflow : outflows) {
            if (!outflow.wants.contains(window)) continue;
            byte[] bytes = frame.part(outflow.name.part(), outflow.name.parts());
            if (bytes == null) {
                divide(frame);
            } else {
                outflow.wants.remove(window);
                outflow.outlet.offer(window, bytes);
            }
        }
    }

    public boolean has(long window) {
        return cache.get(window) != null;
    }

    /** Tells those who want a window that it will never come from here. */
    public void gone(long window) {
        for (Outflow outflow : outflows) if (outflow.wants.remove(window)) outflow.outlet.gone(window);
    }

    /** The lowest wanted window from this one on. */
    public long firstWanted(long from) {
        long first = NONE;
        for (Outflow outflow : outflows) {
            Long window = outflow.wants.ceiling(from);
            while (window != null && dividing.contains(window)) window = outflow.wants.higher(window);
            if (window != null) first = Math.min(first, window);
        }
        return first;
    }

    /** Whether a consumer waits for the window as live traffic. */
    public boolean needed(long window) {
        for (Outflow outflow : outflows) if (outflow.outlet.needed(window)) return true;
        return false;
    }

    /** The highest wanted window, or 0. */
    public long lastWanted() {
        long last = 0;
        for (Outflow outflow : outflows) if (!outflow.wants.isEmpty()) last = Math.max(last, outflow.wants.last());
        return last;
    }

    public void close() {
        List<Outflow> closing = outflows;
        outflows = List.of();
        cache.clear();
        for (Outflow outflow : closing) outflow.outlet.close();
    }

    private void divide(Frame frame) {
        if (!dividing.add(frame.window())) return;
        if (cache.isAmongNewest(frame.window())) startDividing(frame, () -> {});
        else {
            oldToDivide.add(frame);
            if (oldToDivide.size() == 1) divideOld();
        }
    }

    private void divideOld() {
        if (oldToDivide.isEmpty()) return;
        startDividing(oldToDivide.getFirst(), () -> {
            oldToDivide.removeFirst();
            divideOld();
        });
    }

    private void startDividing(Frame frame, Runnable then) {
        List<Integer> counts = partCounts();
        worker.run(
                needed(frame.window()) && worker.mayBeLive(frame.window()),
                () -> Frame.divided(frame.window(), FrameEnvelope.decode(frame.whole()), code, stage, counts),
                divided -> {
                    dividing.remove(frame.window());
                    publish(divided);
                    then.run();
                });
    }

    private final class Outflow implements FrameStreams.Source {
        final StreamName name;
        final FrameStreams.Outlet outlet;
        final TreeSet<Long> wants = new TreeSet<>();

        Outflow(StreamName name, FrameStreams.Outlet outlet) {
            this.name = name;
            this.outlet = outlet;
        }

        @Override
        public void want(long window) {
            wants.add(window);
            Frame cached = cache.get(window);
            if (cached != null) publish(cached);
            else wanted.accept(window);
        }

        @Override
        public void unwant(long window) {
            wants.remove(window);
        }

        @Override
        public void close() {
            var rest = new ArrayList<>(outflows);
            rest.remove(this);
            outflows = rest;
        }
    }
}
