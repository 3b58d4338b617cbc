package dev.braid.replica.flow;

import dev.braid.overlay.FrameStreams;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Streams that hold back their frames from some window on. */
final class LimitedOutlets {
    private final Set<HeldOutlet> open = new LinkedHashSet<>();

    /** Opens a source whose frames reach the outlet only while they are below the limit. */
    FrameStreams.@Nullable Source open(
            Function<FrameStreams.Outlet, FrameStreams.@Nullable Source> opener,
            FrameStreams.Outlet outlet,
            LongSupplier limit) {
        var limited = new HeldOutlet(outlet) {
            @Override
            protected boolean mayPass(long window) {
                return window < limit.getAsLong();
            }

            @Override
            protected void closed() {
                open.remove(this);
            }
        };
        FrameStreams.Source source = limited.open(opener);
        if (source != null) open.add(limited);
        return source;
    }

    /** Call when a limit may have risen. */
    void release() {
        for (HeldOutlet limited : List.copyOf(open)) limited.release();
    }
}
