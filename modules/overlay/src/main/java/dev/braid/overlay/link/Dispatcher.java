package dev.braid.overlay.link;

import dev.braid.overlay.link.Chunk.Guard;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Empties one peer's outbox onto its paths: urgent chunks at once, and the others through the pacer. */
final class Dispatcher {
    private final Pacer pacer;
    private final Reach reach;
    private final Outbox outbox;
    private final Paths paths;
    private final Packets packets;
    private final Bundling bundling;
    private final Runnable afterPacedSend;
    private List<Path> stripes = List.of();
    /** What a window of the streams that insist on catching up comes to. */
    long insistedBytes;

    private long sentBytes;

    Dispatcher(
            Pacer pacer, Reach reach, Outbox outbox, Paths paths, Packets packets, Runnable afterPacedSend, long now) {
        this.pacer = pacer;
        this.reach = reach;
        this.outbox = outbox;
        this.paths = paths;
        this.packets = packets;
        this.afterPacedSend = afterPacedSend;
        bundling = new Bundling(now);
    }

    /** Sends what may go now, and returns when the urgent chunks that wait for company must go. */
    long send(long now) {
        long dueAt = sendUrgent(now);
        stripes = outbox.nextPaced() == null ? List.of() : paths.choice.stripes(now);
        for (Path path : stripes) pacer.offer(path.bottleneck, new Stripe(this, path));
        return dueAt;
    }

    /** Takes the peer out of the pacer's lines until the next call of {@link #send}. */
    void hold() {
        stripes = List.of();
    }

    /** What it has sent since the last call. */
    long takeSentBytes() {
        long bytes = sentBytes;
        sentBytes = 0;
        return bytes;
    }

    private long sendUrgent(long now) {
        Path lead = outbox.hasUrgent() ? paths.choice.lead(now) : null;
        while (lead != null && outbox.hasUrgent() && lead.hasRoom(Lane.URGENT)) {
            if (outbox.mayBundle()) {
                if (bundling.readyAt() - now > 0) return bundling.readyAt();
                bundling.sent(now);
            }
            List<Chunk> chunks = outbox.take(Lane.URGENT);
            Guard guard = Guard.NONE;
            for (int i = 0; i < chunks.size(); i++)
                if (chunks.get(i).guard().compareTo(guard) > 0)
                    guard = chunks.get(i).guard();
            boolean raced = guard != Guard.NONE;
            write(lead, Lane.URGENT, chunks, urgentAnswer(lead, raced), false, now);
            if (!raced) continue;
            if (reach == Reach.WORLD) pacer.quiet.sentSmallFrames(now);
            for (Path path : paths.choice.copies(lead, guard, now))
                write(path, Lane.URGENT, chunks, urgentAnswer(path, true), true, now);
        }
        return now + Nanos.AGES;
    }

    /** A raced frame has other ways to arrive. So has what a trio says, and a site's network seldom loses anything. */
    private Answer urgentAnswer(Path path, boolean raced) {
        if (path.crowded(Lane.URGENT)) return Answer.NOW;
        return (reach == Reach.SITE ? path.packetsInFlight() < 2 : raced) ? Answer.LEISURELY : Answer.SOON;
    }

    private Packet write(Path path, Lane lane, List<Chunk> chunks, Answer answer, boolean copy, long now) {
        Packet packet = packets.data(path, lane, chunks, answer, copy, now);
        sentBytes += packet.bytes + Packets.ENVELOPE_BYTES;
        return packet;
    }

    private record Stripe(Dispatcher owner, Path path) implements Pacer.Flow {
        @Override
        public @Nullable Chunk next() {
            Chunk chunk = owner.stripes.contains(path) ? owner.outbox.nextPaced() : null;
            return chunk != null && path.hasRoom(chunk.queuedIn) ? chunk : null;
        }

        @Override
        public long waitingBytes(Lane lane) {
            return owner.outbox.bytes(lane) / Math.max(1, owner.stripes.size());
        }

        @Override
        public long insistedBytes() {
            return owner.insistedBytes / Math.max(1, owner.stripes.size());
        }

        @Override
        public long newestWindow() {
            return owner.outbox.newestWindow();
        }

        @Override
        public Packet send(Lane lane, long now) {

            List<Chunk> chunks = owner.outbox.take(lane);
            boolean last = owner.outbox.nextPaced() == null;
            boolean ackNow = path.crowded(lane) ? last || !path.sound() : last && owner.reach != Reach.SITE;
            if (path.idle()) owner.afterPacedSend.run();
            return owner.write(path, lane, chunks, ackNow ? Answer.NOW : Answer.SOON, false, now);
        }
    }
}
