package dev.braid.replica.flow;

import dev.braid.overlay.FrameStreams;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Streams that hold back their frames from some window on. Those that wait are bounded by what subscribers want. */
final class LimitedOutlets {
    private final Set<Limited> open = new LinkedHashSet<>();

    /** Opens a source whose frames reach the outlet only while they are below the limit. */
    FrameStreams.@Nullable Source open(
            Function<FrameStreams.Outlet, FrameStreams.@Nullable Source> opener,
            FrameStreams.Outlet outlet,
            LongSupplier limit) {
        var limited = new Limited(outlet, limit);
        FrameStreams.Source source = opener.apply(limited);
        if (source == null) return null;
        open.add(limited);
        return new WatchedSource(source, limited);
    }

    /** Call when a limit may have risen. */
    void release() {
        for (Limited limited : List.copyOf(open)) limited.release();
    }

    private final class Limited implements FrameStreams.Outlet {
        final TreeMap<Long, byte[]> held = new TreeMap<>();
        private final FrameStreams.Outlet outlet;
        private final LongSupplier limit;

        Limited(FrameStreams.Outlet outlet, LongSupplier limit) {
            this.outlet = outlet;
            this.limit = limit;
        }

        @Override
        public void offer(long window, byte[] frame) {
            held.put(window, frame);
            release();
        }

        @Override
        public boolean needed(long window) {
            return outlet.needed(window);
        }

        @Override
        public void gone(long window) {
            outlet.gone(window);
        }

        @Override
        public void close() {
            forget();
            outlet.close();
        }

        void forget() {
            held.clear();
            open.remove(this);
        }

        void release() {
            while (!held.isEmpty() && held.firstKey() < limit.getAsLong()) {
                Map.Entry<Long, byte[]> first = held.pollFirstEntry();
                outlet.offer(first.getKey(), first.getValue());
            }
        }
    }

    private record WatchedSource(FrameStreams.Source source, Limited limited) implements FrameStreams.Source {
        @Override
        public void want(long window) {
            source.want(window);
        }

        @Override
        public void unwant(long window) {
            limited.held.remove(window);
            source.unwant(window);
        }

        @Override
        public void close() {
            limited.forget();
            source.close();
        }
    }
}
