package dev.braid.overlay.link;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.overlay.Routes;
import dev.braid.overlay.datagram.Header;
import dev.braid.overlay.link.Chunk.Guard;
import dev.braid.overlay.link.Chunk.Lane;
import dev.braid.wire.WireReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The link to another node. Everything that happens to it in one pass of the loop is answered in one flush. */
public final class Peer implements Link {
    /** Paths are probed for this long after the last chunk was queued. */
    private static final long IN_USE_NANOS = 5 * Nanos.SECOND;
    /** A session this silent is not used again, well before the peer may forget it and lose what we send. */
    private static final long SESSION_SILENCE_NANOS = 20 * Nanos.SECOND;

    private static final long FORGET_NANOS = SESSION_SILENCE_NANOS + 10 * Nanos.SECOND;

    private static final long STARVED_NANOS = 100 * Nanos.MILLI;
    private static final long MAX_ARREARS_NANOS = 100 * Nanos.MILLI;

    /** What is known of the direct path. */
    public record Direct(boolean measured, boolean up, long roundTripNanos, double loss, long unansweredNanos) {}

    private final Links links;
    private final Node node;
    private final Reach reach;
    private final Session session;
    private final Outbox outbox;
    private final Paths paths;
    private final Packets packets;
    private final Bundling bundling;
    private final Runnable flushTask = this::flush;
    private final Alarm alarm;
    private boolean flushDue;
    private boolean closed;
    private long usedAt;
    private long heardAt;
    private long bulkDueAt;
    private long bytesSinceTick;
    private double bytesPerSecond;

    Peer(Links links, Node node) {
        long now = links.loop.nanos();
        this.links = links;
        this.node = node;
        reach = links.geography.reach(node);
        session = new Session(
                links.loop.random(),
                links.geography.self().id().code(),
                node.id().code());
        outbox = new Outbox(now);
        paths = new Paths(links, node, reach, outbox, now);
        packets = new Packets(links, session);
        bundling = new Bundling(now);
        // Through the deferred flush, so that after a pause the waiting acknowledgements are read before any timeout.
        alarm = new Alarm(links.loop, this::flushSoon);
        usedAt = now - Nanos.AGES;
        heardAt = now;
        bulkDueAt = now + Nanos.AGES;
    }

    @Override
    public NodeId id() {
        return node.id();
    }

    public Node node() {
        return node;
    }

    @Override
    public Reach reach() {
        return reach;
    }

    @Override
    public void send(Chunk chunk) {
        long now = links.loop.nanos();
        if (!inUse(now)) {
            if (now - heardAt > SESSION_SILENCE_NANOS) session.unpair();
            paths.resume(now);
        }
        usedAt = now;
        outbox.add(chunk, now);
        flushSoon();
    }

    @Override
    public void sortAgain() {
        outbox.sortAgain();
        flushSoon();
    }

    @Override
    public long unreachableNanos() {
        long now = links.loop.nanos();
        return inUse(now) ? paths.unreachableNanos(now) : 0;
    }

    @Override
    public long roundTripNanos() {
        return paths.primary.path().delays.roundTripNanos();
    }

    @Override
    public double randomLoss() {
        return paths.randomLoss(links.loop.nanos());
    }

    public Direct direct() {
        Path path = paths.direct;
        return new Direct(
                path.delays.measured(),
                path.delays.measured() && !path.down(),
                path.delays.recentRoundTripNanos(),
                path.congestion.loss(),
                path.unansweredNanos(links.loop.nanos()));
    }

    /** Null while nothing is being sent. */
    public Routes.@Nullable Flow flow() {
        long now = links.loop.nanos();
        if (!inUse(now)) return null;
        Primary primary = paths.primary;
        var used = new ArrayList<List<NodeId>>();
        for (Path path : paths.carriers(now))
            used.add(links.geography.relays(path.forward).stream().map(Node::id).toList());
        long sinceMillis = links.loop.wallMillis() - (now - primary.changedAt()) / Nanos.MILLI;
        String reason = used.isEmpty() ? "no path answers" : primary.reason();
        return new Routes.Flow(id(), used, reason, sinceMillis, primary.changes(), Math.round(bytesPerSecond));
    }

    public void refusedBy(NodeId relay) {
        paths.refusedBy(relay.code(), links.loop.nanos());
        flushSoon();
    }

    /** Returns false for a datagram that has been seen before, or is out of date. */
    boolean receive(Header header, WireReader in) {
        long now = links.loop.nanos();
        int refusedEcho = header.kind() == Header.Kind.CHALLENGE ? in.i32() : 0;
        PathHeader packet = PathHeader.read(in, header.route());
        Session.Verdict verdict = session.judge(header, refusedEcho, now);
        if (verdict == Session.Verdict.STALE) return false;
        if (verdict == Session.Verdict.UNKNOWN) {
            packets.challenge(header, packet, now);
            return true;
        }
        heardAt = now;
        flushSoon();
        if (verdict == Session.Verdict.PAIRED) restart(now);
        if (packet != null) {
            packets.arrived(packet, now);
            paths.hint(header.route(), packet.back(), now);
        }
        while (in.remaining() > 0) {
            Chunk.Type type = in.oneOf(Links.TYPES);
            if (type == Chunk.Type.PADDING) break;
            if (type != Chunk.Type.ACK) links.dispatch(this, type, in);
            else paths.acknowledged(Ack.read(in), now);
        }
        return true;
    }

    private void restart(long now) {
        packets.forgetArrivals();
        paths.restart(now);
        links.restarted(this);
    }

    /** Returns false once the link has been idle for long enough to forget it. */
    boolean tick(long now) {
        packets.tick();
        bytesPerSecond += (bytesSinceTick * ((double) Nanos.SECOND / Links.TICK_NANOS) - bytesPerSecond) / 8;
        bytesSinceTick = 0;
        if (inUse(now)) {
            paths.tick(now);
            paths.claim(bytesPerSecond, now);
            if (paths.lead(now) == null) outbox.sortAgain();
            for (Path path : paths.all()) if (paths.dueForProbe(path, now)) packets.probe(path, now);
            flushSoon();
        }
        return now - heardAt < FORGET_NANOS || inUse(now);
    }

    void close() {
        closed = true;
        alarm.cancel();
    }

    private boolean inUse(long now) {
        return now - usedAt < IN_USE_NANOS || !outbox.isEmpty();
    }

    private void flushSoon() {
        if (!flushDue) links.loop.defer(flushTask);
        flushDue = true;
    }

    private void flush() {
        flushDue = false;
        if (closed) return;
        long now = links.loop.nanos();
        List<Path> all = paths.all();
        for (int i = 0; i < all.size(); i++)
            if (!all.get(i).idle() && all.get(i).timeoutAt(now) - now <= 0)
                all.get(i).timeOut(now);
        boolean inUse = inUse(now);
        if (inUse) paths.review(now);
        long wakeAt = now + Nanos.AGES;
        if (session.paired()) {
            wakeAt = sendUrgent(now);
            bulkDueAt = sendPaced(Lane.BULK, now);
            wakeAt = Nanos.earlier(wakeAt, bulkDueAt);
            wakeAt = Nanos.earlier(wakeAt, sendPaced(Lane.CATCH_UP, now));
        }
        for (int i = 0; i < all.size(); i++) {
            Path path = all.get(i);
            if (inUse && (paths.needsProof(path) || (!session.paired() && path.idle() && !path.down())))
                packets.probe(path, now);
            if (!path.idle()) wakeAt = Nanos.earlier(wakeAt, path.timeoutAt(now));
        }
        wakeAt = Nanos.earlier(wakeAt, packets.acknowledgeDue(now));
        if (wakeAt - now < Nanos.AGES) alarm.needed(wakeAt, now);
        else alarm.cancel();
    }

    /** Returns when what it has left to wait for company must go. */
    private long sendUrgent(long now) {
        Path lead = outbox.has(Lane.URGENT) ? paths.lead(now) : null;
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
            bytesSinceTick += packets.data(lead, Lane.URGENT, chunks, urgentAnswer(lead, raced), false, now);
            List<Path> copies = raced ? paths.copies(lead, guard, now) : List.of();
            for (int i = 0; i < copies.size(); i++)
                bytesSinceTick +=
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
        List<Path> stripes = paths.stripes(now);
        long burstBytes = outbox.burstBytes(cableJammed(now), now) / Math.max(1, stripes.size());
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
                path.congestion.sent(lane, bytes, burstBytes, dueAt, now);
                bytesSinceTick += bytes;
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
    private boolean cableJammed(long now) {
        long stall = Math.max(links.stallMillis() * Nanos.MILLI, paths.direct.delays.peerStallNanos());
        return paths.direct.congestion.jammed(now) && stall < STARVED_NANOS;
    }

    private long readyAt(Path path, Lane lane, long now) {
        return lane == Lane.BULK
                ? path.congestion.bulkReadyAt(outbox.burstAt(), now)
                : path.congestion.catchUpReadyAt(now);
    }
}
