package dev.braid.overlay.link;

import dev.braid.overlay.congestion.Pacer;
import dev.braid.overlay.congestion.SentPacket;
import dev.braid.overlay.geography.Nearness;
import dev.braid.overlay.packet.AckDelay;
import dev.braid.overlay.packet.Lane;
import dev.braid.overlay.packet.PacketChunk;
import dev.braid.overlay.packet.PacketChunk.Guard;
import dev.braid.overlay.packet.SendQueue;
import dev.braid.overlay.path.Path;
import dev.braid.overlay.path.PathSet;
import dev.braid.overlay.time.Nanos;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Empties one peer's outbox onto its paths: urgent chunks at once, and the others through the pacer. */
final class Dispatcher {
    private final Pacer pacer;
    private final Nearness reach;
    private final SendQueue sendQueue;
    private final PathSet paths;
    private final PacketWriter packets;
    private final Coalescer coalescer;
    private final Runnable afterPacedSend;
    private List<Path> stripes = List.of(), catchUpStripes = List.of();

    private long sentBytes;

    Dispatcher(
            Pacer pacer,
            Nearness reach,
            SendQueue sendQueue,
            PathSet paths,
            PacketWriter packets,
            Runnable afterPacedSend,
            long now) {
        this.pacer = pacer;
        this.reach = reach;
        this.sendQueue = sendQueue;
        this.paths = paths;
        this.packets = packets;
        this.afterPacedSend = afterPacedSend;
        coalescer = new Coalescer(now);
    }

    /** Sends what may go now, and returns when the urgent chunks that wait for company must go. */
    long send(long now) {
        long dueAt = sendUrgent(now);
        stripes = sendQueue.nextPaced() == null ? List.of() : paths.selector.stripes(now);
        catchUpStripes = sendQueue.bytes(Lane.CATCH_UP) == 0 ? List.of() : paths.selector.catchUpStripes(now);
        for (Path path : stripes) pacer.offer(path.bottleneck, new Stripe(this, path));
        for (Path path : catchUpStripes) pacer.offer(path.bottleneck, new Stripe(this, path));
        return dueAt;
    }

    /** Takes the peer out of the pacer's lines until the next call of {@link #send}. */
    void hold() {
        stripes = catchUpStripes = List.of();
    }

    /** What it has sent since the last call. */
    long takeSentBytes() {
        long bytes = sentBytes;
        sentBytes = 0;
        return bytes;
    }

    private long sendUrgent(long now) {
        Path lead = sendQueue.hasUrgent() ? paths.selector.lead(now) : null;
        while (lead != null && sendQueue.hasUrgent() && lead.hasRoom(Lane.URGENT)) {
            if (sendQueue.mayBundle()) {
                if (coalescer.readyAt() - now > 0) return coalescer.readyAt();
                coalescer.sent(now);
            }
            List<PacketChunk> chunks = sendQueue.take(Lane.URGENT);
            Guard guard = Guard.NONE;
            boolean routine = true;
            for (int i = 0; i < chunks.size(); i++) {
                PacketChunk chunk = chunks.get(i);
                if (chunk.guard().compareTo(guard) > 0) guard = chunk.guard();
                routine &= chunk.routine();
            }
            boolean raced = guard != Guard.NONE;
            write(
                    lead,
                    Lane.URGENT,
                    chunks,
                    urgentAnswer(lead, routine && !lead.feedback.nodeCongested(now), raced),
                    false,
                    now);
            if (!raced) continue;

            for (Path path : paths.selector.copies(lead, guard, now))
                write(path, Lane.URGENT, chunks, urgentAnswer(path, false, true), true, now);
        }
        return now + Nanos.AGES;
    }

    /** A raced frame has other ways to arrive. So has what a trio says, and a site's network seldom loses anything. */
    private AckDelay urgentAnswer(Path path, boolean routine, boolean raced) {
        if (path.crowded(Lane.URGENT)) return AckDelay.NOW;
        if (routine) return AckDelay.NEXT_ROUND;
        return (reach == Nearness.SITE ? !path.awaitsSeveralAnswers() : raced) ? AckDelay.LEISURELY : AckDelay.SOON;
    }

    private SentPacket write(Path path, Lane lane, List<PacketChunk> chunks, AckDelay answer, boolean copy, long now) {
        SentPacket packet = packets.data(path, lane, chunks, answer, copy, now);
        sentBytes += packet.bytes + PacketWriter.ENVELOPE_BYTES;
        return packet;
    }

    private record Stripe(Dispatcher owner, Path path) implements Pacer.Flow {
        @Override
        public @Nullable PacketChunk next() {
            PacketChunk chunk = owner.sendQueue.nextPaced();
            if (chunk == null || !path.hasRoom(chunk.queuedIn)) return null;
            return (chunk.queuedIn == Lane.CATCH_UP ? owner.catchUpStripes : owner.stripes).contains(path)
                    ? chunk
                    : null;
        }

        @Override
        public long waitingBytes(Lane lane) {
            return owner.stripes.contains(path) ? owner.sendQueue.bytes(lane) / owner.stripes.size() : 0;
        }

        @Override
        public long newestWindow() {
            return owner.sendQueue.newestWindow();
        }

        @Override
        public SentPacket send(Lane lane, long now) {

            List<PacketChunk> chunks = owner.sendQueue.take(lane);
            boolean last = owner.sendQueue.nextPaced() == null;
            boolean ackNow = path.crowded(lane) ? last || !path.sound() : last && owner.reach != Nearness.SITE;
            if (!path.awaitsPromptAnswer()) owner.afterPacedSend.run();
            return owner.write(path, lane, chunks, ackNow ? AckDelay.NOW : AckDelay.SOON, false, now);
        }
    }
}
