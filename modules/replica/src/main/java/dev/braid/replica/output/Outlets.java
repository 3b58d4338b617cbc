package dev.braid.replica.output;

import dev.braid.operators.plan.KeyRange;
import dev.braid.overlay.FrameStreams;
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
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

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

    private LongFunction<@Nullable Frame> borrowed = _ -> null;

    /** The listener hears of each want that the cache can't meet. */
    public Outlets(QueryCode code, int stage, Worker worker, FrameCache cache, LongConsumer wanted) {
        this.cache = cache;
        this.code = code;
        this.stage = stage;
        this.worker = worker;
        this.wanted = wanted;
    }

    /** Meets wants before this window from the cache of another partition, whose frames must have the same bytes. */
    public void borrowFrom(Outlets lender, long beforeWindow) {
        FrameCache its = lender.cache;
        borrowed = window -> window < beforeWindow ? its.get(window) : null;
    }

    public FrameStreams.Source open(StreamName name, FrameStreams.Outlet outlet) {
        var outflow = new Outflow(name, outlet);
        var grown = new ArrayList<>(outflows);
        grown.add(outflow);
        outflows = grown;
        return outflow;
    }

    /** The key ranges that consumers read, or the whole if there is none. */
    public List<KeyRange> ranges() {
        var ranges = new TreeSet<KeyRange>();
        for (Outflow outflow : outflows) ranges.add(outflow.range);
        return ranges.isEmpty() ? List.of(KeyRange.ALL) : List.copyOf(ranges);
    }

    public void publish(Frame made) {
        long window = made.window();
        Frame frame = cache.get(window) instanceof Frame cached ? cached.with(made) : made;
        cache.put(frame, code.isProtected());
        for (Outflow outflow : outflows) if (outflow.wants.contains(window)) outflow.serve(frame);
    }

    /** Sends ahead what a window's frame will probably be. It is not kept, so no want is ever met with it. */
    public void guess(Frame guess) {
        for (Outflow outflow : outflows)
            if (guess.parts().get(outflow.range) instanceof byte[] part) outflow.outlet.guess(guess.window(), part);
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
        List<KeyRange> ranges = ranges();
        worker.run(
                needed(frame.window()) && worker.mayBeLive(frame.window()),
                () -> frame.divided(ranges, code, stage),
                divided -> {
                    dividing.remove(frame.window());
                    publish(divided);
                    then.run();
                });
    }

    private final class Outflow implements FrameStreams.Source {
        final KeyRange range;
        final FrameStreams.Outlet outlet;
        final TreeSet<Long> wants = new TreeSet<>();

        Outflow(StreamName name, FrameStreams.Outlet outlet) {
            range = new KeyRange(name.part(), name.parts());
            this.outlet = outlet;
        }

        @Override
        public void want(long window) {
            wants.add(window);
            Frame cached = cache.get(window);
            if (cached == null) cached = borrowed.apply(window);
            if (cached != null) serve(cached);
            else wanted.accept(window);
        }

        void serve(Frame frame) {
            if (frame.parts().get(range) instanceof byte[] part) {
                wants.remove(frame.window());
                outlet.offer(frame.window(), part);
            } else if (frame.sourceOf(range) != null) divide(frame);
            else wanted.accept(frame.window());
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
