package dev.braid.overlay.link;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.overlay.Routes;
import dev.braid.overlay.datagram.Header;
import dev.braid.overlay.datagram.Route;
import dev.braid.overlay.datagram.Session;
import dev.braid.overlay.geography.Nearness;
import dev.braid.overlay.packet.Ack;
import dev.braid.overlay.packet.AckDelay;
import dev.braid.overlay.packet.Note;
import dev.braid.overlay.packet.PacketChunk;
import dev.braid.overlay.packet.PathHeader;
import dev.braid.overlay.packet.SendQueue;
import dev.braid.overlay.path.Path;
import dev.braid.overlay.path.PathSet;
import dev.braid.overlay.path.PrimaryPath;
import dev.braid.overlay.time.Alarm;
import dev.braid.overlay.time.Nanos;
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

    /** What is known of the direct path. */
    public record Direct(
            boolean measured, boolean up, long roundTripNanos, double loss, boolean congested, long unansweredNanos) {}

    private final Links links;
    private final Node node;
    private final Nearness reach;
    private final Session session;
    private final SendQueue sendQueue;
    private final PathSet paths;
    private final PacketWriter packets;
    private final Dispatcher dispatcher;
    private final Runnable flushTask = this::flush;
    private final Alarm alarm;
    /** The chunks that wait for a packet to ride on. */
    private final List<PacketChunk> riders = new ArrayList<>();

    private long ridersDueAt;
    /** Answers that are due before then go at the next flush. */
    private long answerBy;

    private long cluster = Membership.NONE;
    private List<Long> recoveries = List.of();
    private boolean flushDue;
    private boolean closed;
    private long usedAt;
    private long heardAt;
    private double bytesPerSecond;

    Peer(Links links, Node node) {
        long now = links.loop.nanos();
        this.links = links;
        this.node = node;
        reach = links.geography.reach(node);
        session = new Session(
                links.loop.random(),
                links.protocol,
                links.geography.self().id().code(),
                node.id().code());
        sendQueue = new SendQueue();
        paths = new PathSet(links.loop.random(), links.geography, links.detours, links.pacer, node, sendQueue, now);
        packets = new PacketWriter(links, session);
        dispatcher = new Dispatcher(links.pacer, reach, sendQueue, paths, packets, this::flushSoon, now);
        // Through the deferred flush, so that after a pause the waiting acknowledgements are read before any timeout.
        alarm = new Alarm(links.loop, this::flushSoon);
        usedAt = now - Nanos.AGES;
        heardAt = answerBy = now;
    }

    @Override
    public NodeId id() {
        return node.id();
    }

    public Node node() {
        return node;
    }

    @Override
    public Nearness reach() {
        return reach;
    }

    @Override
    public void send(PacketChunk chunk) {
        enqueue(chunk, links.loop.nanos());
        flushSoon();
    }

    private void enqueue(PacketChunk chunk, long now) {
        if (!inUse(now)) {
            if (now - heardAt > SESSION_SILENCE_NANOS) session.unpair();
            paths.resume(now);
        }
        usedAt = now;
        sendQueue.add(chunk);
    }

    @Override
    public void sendWithAnswer(PacketChunk chunk) {
        if (riders.isEmpty()) ridersDueAt = links.loop.nanos() + AckDelay.LEISURELY.holdNanos;
        riders.add(chunk);
        flushSoon();
    }

    @Override
    public void sortAgain() {
        sendQueue.sortAgain();
        flushSoon();
    }

    @Override
    public void tookOver() {
        paths.primary.path().bottleneck.tookOver();
    }

    @Override
    public boolean narrow() {

        return paths.primary.path().bottleneck.narrow(links.loop.nanos());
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
        return paths.selector.randomLoss(links.loop.nanos());
    }

    @Override
    public boolean jammed() {
        return links.conditions.starved() || paths.primary.path().jammed(links.loop.nanos());
    }

    public boolean wasHeardWithin(long nanos) {
        return links.loop.nanos() - heardAt <= nanos;
    }

    public Direct direct() {
        Path path = paths.direct;
        return new Direct(
                path.delays.measured(),
                path.delays.measured() && !path.down(),
                path.delays.recentRoundTripNanos(),
                path.feedback.loss(),
                path.bottleneck.full(links.loop.nanos()),
                path.unansweredNanos(links.loop.nanos()));
    }

    /** A path that has yet to answer for the first time is not. */
    public boolean directIsDown() {
        return paths.direct.down();
    }

    /** Null while nothing is being sent. */
    public Routes.@Nullable Flow flow() {
        long now = links.loop.nanos();
        if (!inUse(now)) return null;
        PrimaryPath primary = paths.primary;
        var used = new ArrayList<List<NodeId>>();
        for (Path path : paths.selector.carriers(now))
            used.add(links.geography.relays(path.forward).stream().map(Node::id).toList());
        long sinceMillis = links.loop.wallMillis() - (now - primary.changedAt()) / Nanos.MILLI;
        return new Routes.Flow(
                id(), used, paths.selector.reason(now), sinceMillis, primary.changes(), Math.round(bytesPerSecond));
    }

    void refusedBy(int relay, boolean exhausted, long now) {
        if (inUse(now) && paths.refusedBy(relay, exhausted, now)) flushSoon();
    }

    /** Returns false for a datagram that has been seen before, or is out of date. */
    boolean receive(Header header, WireReader in) {
        long now = links.loop.nanos();
        boolean challenge = header.kind() == Header.Kind.CHALLENGE;
        int refusedEcho = challenge ? in.i32() : 0;
        PathHeader packet = PathHeader.read(in, header.route());
        Session.Verdict verdict = session.judge(header, refusedEcho, now);
        if (verdict == Session.Verdict.STALE) return false;
        if (verdict == Session.Verdict.UNKNOWN) {
            packets.challenge(header, packet, now);
            return true;
        }
        Ack ack = null;
        if (verdict == Session.Verdict.PAIRED && challenge) {
            cluster = Membership.NONE;
            while (in.remaining() > 0) {
                if (in.oneOf(Links.TYPES) == PacketChunk.Type.ACK) ack = Ack.read(in);
                else readCluster(in);
            }
            if (partFromStranger()) return true;
            // The end that accepts a challenge judges it. If that names no cluster, the peer must judge later.
            if (cluster == Membership.NONE) nameCluster();
        } else if (verdict == Session.Verdict.PAIRED) cluster = Membership.NONE;
        heardAt = now;
        flushSoon();
        if (verdict == Session.Verdict.PAIRED) restart(header.route(), now);
        if (ack != null) paths.acknowledged(ack, now);
        if (packet != null) {
            packets.arrived(packet, in.remaining() == 0, now);
            paths.hint(header.route(), packet.back(), now);
            if (in.remaining() == 0 && paths.isPutInDoubtBy(header.route())) packets.probe(paths.direct, true, now);
        }
        while (in.remaining() > 0) {
            PacketChunk.Type type = in.oneOf(Links.TYPES);
            if (type == PacketChunk.Type.PADDING) break;
            if (type == PacketChunk.Type.CLUSTER) {
                readCluster(in);
                if (partFromStranger()) break;
            } else if (type != PacketChunk.Type.ACK) links.dispatch(this, type, in);
            else paths.acknowledged(Ack.read(in), now);
        }
        return true;
    }

    /** A session from before this node had a catalog may be with any cluster. */
    void joinedCluster() {
        if (session.paired() && !partFromStranger() && cluster == Membership.NONE) nameCluster();
    }

    private void nameCluster() {
        if (links.membership.cluster() != Membership.NONE)
            send(Note.fleeting(links.membership.introduce(Note.begin(PacketChunk.Type.CLUSTER)), links.loop));
    }

    private void readCluster(WireReader in) {
        cluster = in.i64();
        recoveries = in.list(WireReader::varint);
    }

    void endSession() {
        session.withdraw();
    }

    private boolean partFromStranger() {
        if (!links.membership.refuses(id(), cluster, recoveries)) return false;
        session.unpair();
        return true;
    }

    /** Whether there is something to say to the peer, and no word from it. */
    boolean isSilent(long nanos) {
        long now = links.loop.nanos();
        return inUse(now) && now - heardAt > nanos;
    }

    Header inquiry() {
        return session.inquiry();
    }

    private void restart(Route arrivedBy, long now) {
        packets.forgetArrivals();
        paths.restart(arrivedBy, now);
        links.incompatible().forget(id());
        links.restarted(this);
    }

    /** Returns false once the link has been idle for long enough to forget it. */
    boolean tick(long now) {
        packets.tick();

        bytesPerSecond +=
                (dispatcher.takeSentBytes() * ((double) Nanos.SECOND / Links.TICK_NANOS) - bytesPerSecond) / 8;
        if (inUse(now)) {
            paths.tick(bytesPerSecond, now);

            if (paths.selector.lead(now) == null) sendQueue.sortAgain();
            for (Path path : paths.all()) {
                if (!paths.dueForProbe(path, now)) continue;
                packets.probe(path, path == paths.primary.path(), now);
                flushSoon();
            }
            if (!paths.allSound() || !sendQueue.isEmpty()) flushSoon();
        }
        return now - heardAt < FORGET_NANOS || inUse(now);
    }

    void close() {
        closed = true;
        dispatcher.hold();
        alarm.cancel();
        links.heldAnswers.forget(this);
    }

    void answerAllDueBy(long horizon) {
        answerBy = horizon;
        flushSoon();
    }

    private boolean inUse(long now) {
        return now - usedAt < IN_USE_NANOS || !sendQueue.isEmpty();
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
        long horizon = Nanos.later(answerBy, now);
        answerBy = now;
        if (sendQueue.hasUrgent() || answerDueAt(now) - horizon <= 0) {
            for (PacketChunk rider : riders) enqueue(rider, now);
            riders.clear();
        }
        boolean inUse = inUse(now);
        if (inUse) paths.review(now);
        dispatcher.hold();
        long wakeAt = session.paired() ? dispatcher.send(now) : now + Nanos.AGES;
        for (int i = 0; i < all.size(); i++) {
            Path path = all.get(i);
            if (inUse && (paths.needsProof(path, now) || (!session.paired() && path.idle() && !path.down())))
                packets.probe(path, path == paths.primary.path(), now);
            if (!path.idle()) wakeAt = Nanos.earlier(wakeAt, path.timeoutAt(now));
        }
        if (wakeAt - now < Nanos.AGES) alarm.moveTo(wakeAt);
        else alarm.cancel();

        packets.acknowledgeDueBy(horizon, now);
        long answerAt = answerDueAt(now);
        if (answerAt - now < Nanos.AGES) links.heldAnswers.hold(this, answerAt);
        else links.heldAnswers.forget(this);
    }

    private long answerDueAt(long now) {
        long dueAt = packets.answerDueAt(now);
        return riders.isEmpty() ? dueAt : Nanos.earlier(dueAt, ridersDueAt);
    }
}
