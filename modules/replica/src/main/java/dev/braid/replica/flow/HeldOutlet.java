package dev.braid.replica.flow;

import dev.braid.overlay.FrameStreams;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An outlet that holds frames back until they may go. Those that wait are bounded by what the subscriber wants. */
public abstract class HeldOutlet implements FrameStreams.Outlet {
    private final TreeMap<Long, byte[]> held = new TreeMap<>();
    private final FrameStreams.Outlet outlet;

    protected HeldOutlet(FrameStreams.Outlet outlet) {
        this.outlet = outlet;
    }

    protected abstract boolean mayPass(long window);

    /** Called when either end closes the stream. */
    protected void closed() {}

    /** Opens the source that feeds this outlet. */
    public final FrameStreams.@Nullable Source open(
            Function<FrameStreams.Outlet, FrameStreams.@Nullable Source> opener) {
        FrameStreams.Source source = opener.apply(this);
        return source == null ? null : new WatchedSource(source, this);
    }

    /** Call when a frame that waits may have become free to go. */
    public final void release() {
        while (!held.isEmpty() && mayPass(held.firstKey())) {
            Map.Entry<Long, byte[]> first = held.pollFirstEntry();
            outlet.offer(first.getKey(), first.getValue());
        }
    }

    @Override
    public final void offer(long window, byte[] frame) {
        held.put(window, frame);
        release();
    }

    /** A guess counts for nothing until its frame passes. */
    @Override
    public final void guess(long window, byte[] frame) {
        outlet.guess(window, frame);
    }

    @Override
    public final boolean needed(long window) {
        return outlet.needed(window);
    }

    @Override
    public final void gone(long window) {
        outlet.gone(window);
    }

    @Override
    public final void close() {
        forget();
        outlet.close();
    }

    private void forget() {
        held.clear();
        closed();
    }

    private record WatchedSource(FrameStreams.Source source, HeldOutlet outlet) implements FrameStreams.Source {
        @Override
        public void want(long window) {
            source.want(window);
        }

        @Override
        public void unwant(long window) {
            outlet.held.remove(window);
            source.unwant(window);
        }

        @Override
        public void close() {
            outlet.forget();
            source.close();
        }
    }
}
