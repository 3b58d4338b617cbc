package dev.braid.overlay.congestion;

import dev.braid.overlay.packet.PacketChunk;
import dev.braid.overlay.packet.SendQueue;
import dev.braid.overlay.time.Nanos;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The flows that wait at a bottleneck for one controller, and the clock that spaces their packets. */
final class PacedLine {
    /** Packets that are due within this much of each other leave together. */
    private static final long GROUP_NANOS = 8 * Nanos.MILLI;

    private static final long MAX_ARREARS_NANOS = 100 * Nanos.MILLI;

    private final @Nullable RateController controller;
    private final List<RelayShare> relays;
    private Pacer.@Nullable Flow first;
    private @Nullable PacketChunk head;
    private long waitingBytes;
    private long window;
    private long freeAt;
    private long groupAt;
    /** When the pacer was told to come back. */
    private long dueAt;

    /** @param controller null where nothing is paced */
    PacedLine(@Nullable RateController controller, List<RelayShare> relays, long now) {
        this.controller = controller;
        this.relays = relays;
        freeAt = now;
        groupAt = now - Nanos.AGES;
        dueAt = now + Nanos.AGES;
    }

    /** The bottleneck lines its flows up afresh for each packet. */
    void clear() {
        if (head == null) dueAt = freeAt + Nanos.AGES;
        first = null;
        head = null;
        waitingBytes = 0;
        window = Long.MIN_VALUE;
    }

    void offer(Pacer.Flow flow, PacketChunk next) {
        if (head != null && SendQueue.BY_PRIORITY.compare(next, head) > 0) return;
        first = flow;
        head = next;
    }

    void add(long bytes, long newestWindow) {
        waitingBytes += bytes;
        window = Math.max(window, newestWindow);
    }

    boolean isEmpty() {
        return head == null;
    }

    long freeAt() {
        return freeAt;
    }

    /** Sends the first packet if it is due, and returns {@code now} if it did. Otherwise it returns when that will be. */
    long send(long notBefore, long now) {
        if (first == null || head == null) return now + Nanos.AGES;
        long readyAt = Nanos.later(notBefore, now == groupAt ? freeAt - GROUP_NANOS : freeAt);
        if (controller != null && notBefore - now <= 0)
            readyAt = Nanos.later(readyAt, controller.opensAt(waitingBytes, window, now));
        if (!head.isProtected()) for (RelayShare relay : relays) readyAt = Nanos.later(readyAt, relay.readyAt(now));
        if (readyAt - now > 0) {
            dueAt = readyAt;
            return readyAt;
        }
        SentPacket packet = first.send(head.queuedIn, now);

        for (RelayShare relay : relays) relay.spend(packet.bytes, now);
        if (controller == null) return now;
        packet.controller = controller;
        // A timer that rang late must not stretch the burst, so the packet counts from when it was due.
        freeAt = Nanos.later(freeAt, now - Math.clamp(now - dueAt, 0, MAX_ARREARS_NANOS))
                + (long) (packet.bytes * (Nanos.SECOND / controller.sent(packet)));
        groupAt = now;
        return now;
    }
}
