package dev.braid.replica.table;

import dev.braid.catalog.StopReasons;
import dev.braid.cluster.NodeId;
import dev.braid.overlay.FrameStreams;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Receives a trio's share of a table, as it stood when a window began, from any of the trio's members. */
public final class TableFetch implements FrameStreams.Sink {
    private static final int FIRST_PARTS = 4;
    private static final int AHEAD_BYTES = 2 << 20;
    private static final int MOST_PARTS_AHEAD = 16;

    /** Hears what the members say. */
    public interface Listener {
        void partArrived();

        default void progressed() {}

        default void beingPrepared() {}

        /** No member can give the table as of that window. */
        void gone(long window);

        void disputed(String reason);
    }

    private final long window;
    private final Listener listener;
    private final FrameStreams.Subscription subscription;
    private final ArrayDeque<SharePart> parts = new ArrayDeque<>();
    private boolean done;
    private int taken;
    private int allowed = FIRST_PARTS;

    public TableFetch(FrameStreams streams, TableName name, AsOf asOf, List<NodeId> members, Listener listener) {
        window = asOf.window();
        this.listener = listener;
        subscription = streams.subscribe(name.key(asOf), window, members, this);
        subscription.allowBefore(window + allowed);
    }

    /** Whether it takes all the room that live frames leave, or travels as catch-up. */
    public void urgent(boolean urgent) {
        subscription.neededFrom(urgent ? 0 : Long.MAX_VALUE);
    }

    public void members(List<NodeId> members) {
        subscription.senders(members);
    }

    /** The next part, if it has come. */
    public @Nullable SharePart poll() {
        SharePart part = parts.poll();
        if (part == null) return null;
        taken++;
        done = part.isLast();
        allowed = Math.max(allowed, taken + 1 + Math.min(MOST_PARTS_AHEAD, AHEAD_BYTES / part.rows().length));
        if (!done) subscription.allowBefore(window + allowed);
        return part;
    }

    public boolean isDone() {
        return done;
    }

    public void close() {
        subscription.close();
    }

    @Override
    public void progressed() {
        listener.progressed();
    }

    @Override
    public void beingPrepared() {
        listener.beingPrepared();
    }

    @Override
    public void frame(long number, byte[] part) {
        parts.add(SharePart.decode(part));
        listener.partArrived();
    }

    @Override
    public void mismatch(long number, NodeId one, NodeId other) {
        listener.disputed(StopReasons.dispute(one, other, window, "a table"));
    }

    @Override
    public void gone(long number) {
        listener.gone(window);
    }
}
