package dev.braid.replica.table;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.FrameStreams;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gathers all the parts of a share, for a reader that is no stage. */
public final class WholeFetch implements TableFetch.Listener {
    private final TableFetch fetch;
    private final Runnable progress;
    private final Consumer<@Nullable List<byte[]>> reply;
    private final List<byte[]> frames = new ArrayList<>();
    private boolean closed;

    /** The reply is null if the share can't be had. */
    public WholeFetch(
            FrameStreams streams,
            TableName name,
            long window,
            List<NodeId> members,
            Runnable progress,
            Consumer<@Nullable List<byte[]>> reply) {
        this.progress = progress;
        this.reply = reply;
        fetch = new TableFetch(streams, name, AsOf.startOf(window), members, this);
        fetch.urgent(true);
    }

    public void close() {
        if (!closed) fetch.close();
        closed = true;
    }

    @Override
    public void progressed() {
        progress.run();
    }

    @Override
    public void partArrived() {
        frames.add(Objects.requireNonNull(fetch.poll()).rows());
        if (fetch.isDone()) end(frames);
    }

    @Override
    public void gone(long window) {
        end(null);
    }

    @Override
    public void disputed(String reason) {
        end(null);
    }

    private void end(@Nullable List<byte[]> outcome) {
        if (closed) return;
        close();
        reply.accept(outcome);
    }
}
