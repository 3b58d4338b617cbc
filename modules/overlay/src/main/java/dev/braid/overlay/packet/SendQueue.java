package dev.braid.overlay.packet;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The chunks that wait for one peer. Their owners bound the bytes of those that are still needed. */
public final class SendQueue {
    public static final Comparator<PacketChunk> BY_PRIORITY = (a, b) -> a.queuedIn != b.queuedIn
            ? a.queuedIn.compareTo(b.queuedIn)
            : a.rank() != b.rank() ? Long.compare(a.rank(), b.rank()) : Long.compare(a.order, b.order);

    private static final int LEAST_SWEPT_CHUNKS = 1024;

    private final Queue<PacketChunk> urgent = new ArrayDeque<>();
    private final Queue<PacketChunk> paced = new PriorityQueue<>(BY_PRIORITY);
    private final long[] bytes = new long[Lane.values().length];
    private long newestWindow = Long.MIN_VALUE;

    private int pressing;
    private long nextOrder;
    private int sweepAt = LEAST_SWEPT_CHUNKS;

    public void add(PacketChunk chunk) {
        if (paced.size() >= sweepAt) sweep();
        chunk.order = nextOrder++;
        enqueue(chunk);
        if (chunk.queuedIn == Lane.BULK) newestWindow = Math.max(newestWindow, chunk.window());
    }

    public void resend(PacketChunk chunk) {
        if (chunk.pending() && !chunk.queued) enqueue(chunk);
    }

    public boolean hasUrgent() {
        return head(urgent) != null;
    }

    @Nullable
    public PacketChunk nextPaced() {
        return head(paced);
    }

    public boolean isEmpty() {
        return !hasUrgent() && nextPaced() == null;
    }

    public long bytes(Lane lane) {
        return bytes[lane.ordinal()];
    }

    /** The newest window of any frame that was queued as bulk. */
    public long newestWindow() {
        return newestWindow;
    }

    /** Whether the urgent chunks would leave room in their packet, and can all wait a little. */
    public boolean mayBundle() {
        return pressing == 0 && bytes(Lane.URGENT) < PacketChunk.MAX_BYTES;
    }

    /** Takes one packet's worth of a lane that is first in its queue. */
    public List<PacketChunk> take(Lane lane) {
        Queue<PacketChunk> queue = lane == Lane.URGENT ? urgent : paced;
        var chunks = new ArrayList<PacketChunk>(2);
        int room = PacketChunk.MAX_BYTES;
        for (PacketChunk next = head(queue);
                next != null && next.queuedIn == lane && next.size() <= room;
                next = head(queue)) {
            room -= next.size();
            chunks.add(remove(queue));
        }
        return chunks;
    }

    /** Puts each chunk in its present lane, and drops those that are obsolete. */
    public void sortAgain() {
        var all = new ArrayList<PacketChunk>();
        while (hasUrgent()) all.add(remove(urgent));
        while (nextPaced() != null) all.add(remove(paced));
        all.forEach(this::enqueue);
    }

    /** Obsolete chunks leave at the head, which those of a starved lane never reach. */
    private void sweep() {
        var kept = new ArrayList<PacketChunk>();
        for (PacketChunk chunk : paced) {
            if (chunk.pending()) kept.add(chunk);
            else {
                chunk.queued = false;
                count(chunk, -1);
            }
        }
        paced.clear();
        paced.addAll(kept);
        sweepAt = Math.max(LEAST_SWEPT_CHUNKS, 2 * kept.size());
    }

    private @Nullable PacketChunk head(Queue<PacketChunk> queue) {
        while (!queue.isEmpty() && !queue.element().pending()) remove(queue);
        return queue.peek();
    }

    private void enqueue(PacketChunk chunk) {
        chunk.queuedIn = chunk.lane();
        chunk.queued = true;
        (chunk.queuedIn == Lane.URGENT ? urgent : paced).add(chunk);

        count(chunk, 1);
    }

    private PacketChunk remove(Queue<PacketChunk> queue) {
        PacketChunk chunk = queue.remove();
        chunk.queued = false;
        count(chunk, -1);
        return chunk;
    }

    private void count(PacketChunk chunk, int sign) {
        bytes[chunk.queuedIn.ordinal()] += (long) sign * chunk.size();
        if (chunk.queuedIn == Lane.URGENT && chunk.pressing()) pressing += sign;
    }
}
