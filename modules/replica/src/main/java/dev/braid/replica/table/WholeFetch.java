package dev.braid.replica.table;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.FrameStreams;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gathers all the parts of a share, for a reader that is no stage. */
public final class WholeFetch implements TableFetch.Listener {
    /** So much is fetched however full the heap is. Few fetches run at once. */
    private static final long SMALL_BYTES = 4 << 20;

    private final TableFetch fetch;
    private final Heap.Room room;
    private final Runnable progress;
    private final Consumer<String> noRoom;
    private final Consumer<@Nullable List<byte[]>> reply;
    private final List<byte[]> frames = new ArrayList<>();
    private boolean closed;

    /** The reply is null if the share can't be had. */
    public WholeFetch(
            Heap heap,
            FrameStreams streams,
            TableName name,
            long window,
            List<NodeId> members,
            Runnable progress,
            Consumer<String> noRoom,
            Consumer<@Nullable List<byte[]>> reply) {
        room = heap.room(HeapUse.FETCHED_TABLES);
        this.progress = progress;
        this.noRoom = noRoom;
        this.reply = reply;
        fetch = new TableFetch(streams, name, AsOf.startOf(window), members, this);
        fetch.urgent(true);
    }

    public void close() {
        if (!closed) fetch.close();
        closed = true;
        frames.clear();
        room.set(0);
    }

    @Override
    public void progressed() {
        progress.run();
    }

    @Override
    public void beingPrepared() {
        progress.run();
    }

    @Override
    public void partArrived() {
        if (closed) return;
        byte[] rows = Objects.requireNonNull(fetch.poll()).rows();
        frames.add(rows);
        room.add(rows.length);
        if (room.heldBytes() > SMALL_BYTES && room.isOver()) {
            String reason = "this node's heap has room for only " + (room.limitBytes() >> 20)
                    + " MiB of its rows; ask a node with more";
            close();
            noRoom.accept(reason);
        } else if (fetch.isDone()) end(List.copyOf(frames));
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
