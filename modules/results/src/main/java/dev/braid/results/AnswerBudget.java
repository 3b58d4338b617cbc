package dev.braid.results;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.Messenger;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stored windows that are being read for other console nodes, or are on their way there. A peer asks again whether or not
 * an answer is coming, so a question that finds no room is passed over.
 */
final class AnswerBudget {
    private static final long PEER_BYTES = 2 << 20;
    private static final long LANE_BYTES = 12 << 20;
    private static final long SMALL_BYTES = 256 << 10;

    /** Each has its own room, so that small answers don't wait for large ones, nor awaited ones for the background's. */
    private record Lane(Messenger.Priority priority, boolean small) {}

    private record Share(Lane lane, NodeId peer) {}

    private final Map<Lane, Long> lanes = new HashMap<>();
    private final Map<Share, Long> shares = new HashMap<>();

    /** What gives the room back, or null if there is none. An answer with no windows always has room. */
    @Nullable
    Runnable take(NodeId peer, Messenger.Priority priority, long bytes) {
        if (bytes == 0) return () -> {};
        var share = new Share(new Lane(priority, bytes <= SMALL_BYTES), peer);
        if (lanes.getOrDefault(share.lane(), 0L) >= LANE_BYTES || shares.getOrDefault(share, 0L) >= PEER_BYTES)
            return null;
        add(share, bytes);
        return () -> add(share, -bytes);
    }

    private void add(Share share, long bytes) {
        lanes.merge(share.lane(), bytes, Long::sum);
        shares.merge(share, bytes, (held, more) -> held + more == 0 ? null : held + more);
    }
}
