package dev.braid.overlay.link;

import dev.braid.overlay.link.Chunk.Lane;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/** The chunks that wait for one peer. Their owners bound them: messages by bytes, and frames by the subscriber's limit. */
final class Outbox {
    private static final Comparator<Chunk> BY_RANK =
            (a, b) -> a.rank() != b.rank() ? Long.compare(a.rank(), b.rank()) : Long.compare(a.order, b.order);

    private final Queue<Chunk> urgent = new ArrayDeque<>();
    private final Queue<Chunk> bulk = new PriorityQueue<>(BY_RANK);
    private final Queue<Chunk> catchUp = new PriorityQueue<>(BY_RANK);
    final Burst burst;
    private long bulkBytes;
    private long urgentBytes;
    private int pressing;
    private long nextOrder;

    Outbox(long now) {
        burst = new Burst(now);
    }

    void add(Chunk chunk, long now) {
        chunk.order = nextOrder++;
        enqueue(chunk);
        if (chunk.lane() == Lane.BULK) burst.queued(chunk, now);
    }

    void resend(Chunk chunk) {
        if (chunk.pending() && !chunk.queued) enqueue(chunk);
    }

    boolean has(Lane lane) {
        Queue<Chunk> queue = queue(lane);
        while (!queue.isEmpty() && !queue.element().pending()) remove(queue);
        return !queue.isEmpty();
    }

    boolean isEmpty() {
        return !has(Lane.URGENT) && !has(Lane.BULK) && !has(Lane.CATCH_UP);
    }

    /** Whether the urgent chunks would leave room in their packet, and can all wait a little. */
    boolean mayBundle() {
        return pressing == 0 && urgentBytes < Chunk.MAX_BYTES;
    }

    /** Takes one packet's worth. */
    List<Chunk> take(Lane lane) {
        Queue<Chunk> queue = queue(lane);
        var chunks = new ArrayList<Chunk>(2);
        int room = Chunk.MAX_BYTES;
        while (has(lane) && queue.element().size() <= room) {
            room -= queue.element().size();
            chunks.add(remove(queue));
        }
        return chunks;
    }

    /** One stripe's part of the burst. The lane must have a chunk. */
    Burst.Size burstSize(Lane lane, int stripes, boolean jammed, long now) {
        return burst.size(queue(lane).element(), bulkBytes, stripes, jammed, now);
    }

    /** Puts each chunk in its present lane, and drops those that are obsolete. */
    void sortAgain() {
        var all = new ArrayList<Chunk>();
        for (Lane lane : Lane.values()) while (has(lane)) all.add(remove(queue(lane)));
        all.forEach(this::enqueue);
    }

    private void enqueue(Chunk chunk) {
        Lane lane = chunk.lane();
        chunk.queued = true;
        queue(lane).add(chunk);
        count(queue(lane), chunk, 1);
    }

    private Chunk remove(Queue<Chunk> queue) {
        Chunk chunk = queue.remove();
        chunk.queued = false;
        count(queue, chunk, -1);
        return chunk;
    }

    @SuppressWarnings("ReferenceEquality")
    private void count(Queue<Chunk> queue, Chunk chunk, int sign) {
        if (queue == bulk) bulkBytes += (long) sign * chunk.size();
        if (queue == urgent) urgentBytes += (long) sign * chunk.size();
        if (queue == urgent && chunk.pressing()) pressing += sign;
    }

    private Queue<Chunk> queue(Lane lane) {
        return lane == Lane.URGENT ? urgent : lane == Lane.BULK ? bulk : catchUp;
    }
}
