package dev.braid.overlay.link;

import dev.braid.overlay.link.Chunk.Guard;
import dev.braid.overlay.link.Chunk.Lane;
import dev.braid.wire.Windows;
import java.util.List;

/** Empties one peer's outbox onto its paths, lane by lane, as fast as they allow. */
final class Dispatcher {
    private static final long STARVED_NANOS = 100 * Nanos.MILLI;
    // Small frames are under way from just before a window's end, by a wrong clock, to a little after it.
    private static final long SMALL_FRAMES_MILLIS = 300;
    private static final long EARLY_MILLIS = 25;
    private static final long MAX_ARREARS_NANOS = 100 * Nanos.MILLI;

    private final Links links;
    private final Reach reach;
    private final Outbox outbox;
    private final Paths paths;
    private final Packets packets;
    private final Bundling bundling;
    private long bulkDueAt;
    private long sentBytes;

    Dispatcher(Links links, Reach reach, Outbox outbox, Paths paths, Packets packets, long now) {
        this.links = links;
        this.reach = reach;
        this.outbox = outbox;
        this.paths = paths;
        this.packets = packets;
        bundling = new Bundling(now);
        bulkDueAt = now + Nanos.AGES;
    }

    /** Sends what may go now, and returns when more may. */
    long send(long now) {
        long urgentDueAt = sendUrgent(now);
        bulkDueAt = sendPaced(Lane.BULK, now);
        return Nanos.earlier(Nanos.earlier(urgentDueAt, bulkDueAt), sendPaced(Lane.CATCH_UP, now));
    }

    /** What it has sent since the last call. */
    long takeSentBytes() {
        long bytes = sentBytes;
        sentBytes = 0;
        return bytes;
    }

    /** Returns when what it has left to wait for company must go. */
    private long sendUrgent(long now) {
        Path lead = outbox.has(Lane.URGENT) ? paths.choice.lead(now) : null;
        while (lead != null && outbox.has(Lane.URGENT) && lead.hasRoom(Lane.URGENT)) {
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
            sentBytes += packets.data(lead, Lane.URGENT, chunks, urgentAnswer(lead, raced), false, now);
            List<Path> copies = raced ? paths.choice.copies(lead, guard, now) : List.of();
            for (int i = 0; i < copies.size(); i++)
                sentBytes +=
                        packets.data(copies.get(i), Lane.URGENT, chunks, urgentAnswer(copies.get(i), true), true, now);
        }
        return now + Nanos.AGES;
    }

    /** A raced frame has other ways to arrive. So has what a trio says, and a site's network seldom loses anything. */
    private Answer urgentAnswer(Path path, boolean raced) {
        if (path.crowded(Lane.URGENT)) return Answer.NOW;
        return (reach == Reach.SITE ? path.packetsInFlight() < 2 : raced) ? Answer.LEISURELY : Answer.SOON;
    }

    /** Deals packets out to the paths in turn while they have room, and returns when a pacer will allow more. */
    private long sendPaced(Lane lane, long now) {
        long wakeAt = now + Nanos.AGES;
        if (!outbox.has(lane) || (lane == Lane.CATCH_UP && outbox.has(Lane.BULK))) return wakeAt;
        long dueAt = now - Math.clamp(now - bulkDueAt, 0, MAX_ARREARS_NANOS);
        List<Path> stripes = paths.choice.stripes(now);
        if (stripes.isEmpty()) return wakeAt;
        Burst.Size burst = outbox.burstSize(lane, stripes.size(), cableIsFull(now), now);
        for (boolean sent = true; sent; ) {
            sent = false;
            for (int i = 0; i < stripes.size() && outbox.has(lane); i++) {
                Path path = stripes.get(i);
                if (!path.hasRoom(lane) || readyAt(path, lane, now) - now > 0) continue;
                List<Chunk> chunks = outbox.take(lane);
                boolean ackNow = path.crowded(lane)
                        ? !path.sound() || !outbox.has(lane)
                        : reach != Reach.SITE && (lane == Lane.CATCH_UP || !outbox.has(lane));
                int bytes = packets.data(path, lane, chunks, ackNow ? Answer.NOW : Answer.SOON, false, now);
                path.congestion.sent(lane, bytes, burst, dueAt, now);
                sentBytes += bytes;
                sent = true;
            }
        }
        for (Path path : stripes) {
            if (!outbox.has(lane) || !path.hasRoom(lane)) continue;

            wakeAt = Nanos.earlier(wakeAt, readyAt(path, lane, now));
        }
        return wakeAt;
    }

    /** Ends that stall look like a jam too, but their backlog must be sent in the moments when they run. */
    private boolean cableIsFull(long now) {
        long stall = Math.max(links.stallMillis() * Nanos.MILLI, paths.direct.delays.peerStallNanos());
        Congestion direct = paths.direct.congestion;
        return (direct.jammed(now) || (paths.primary.isDirect() && direct.tight(now))) && stall < STARVED_NANOS;
    }

    private long readyAt(Path path, Lane lane, long now) {
        if (lane == Lane.BULK) return path.congestion.bulkReadyAt(outbox.burst.beganAt(), now);
        // Other nodes send small frames over the cable just after each window's end, and this one can't see them.
        long reserved =
                SMALL_FRAMES_MILLIS - Math.floorMod(links.loop.wallMillis() + EARLY_MILLIS, Windows.LENGTH_MILLIS);
        if (reserved > 0 && path.congestion.narrow(now)) return now + reserved * Nanos.MILLI;
        return path.congestion.catchUpReadyAt(now);
    }
}
