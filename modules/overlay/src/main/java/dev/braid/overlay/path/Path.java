package dev.braid.overlay.path;

import dev.braid.overlay.congestion.Bottleneck;
import dev.braid.overlay.congestion.Congestion;
import dev.braid.overlay.congestion.CongestionDetector;
import dev.braid.overlay.congestion.DelayEstimator;
import dev.braid.overlay.congestion.NodeConditions;
import dev.braid.overlay.congestion.SendWindow;
import dev.braid.overlay.congestion.SentPacket;
import dev.braid.overlay.datagram.Route;
import dev.braid.overlay.geography.Nearness;
import dev.braid.overlay.packet.Ack;
import dev.braid.overlay.packet.AckDelay;
import dev.braid.overlay.packet.Lane;
import dev.braid.overlay.packet.PacketChunk;
import dev.braid.overlay.packet.PathHeader;
import dev.braid.overlay.packet.SendQueue;
import dev.braid.overlay.time.Nanos;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One way to a peer and back, and the packets under way on it. Each silence is a strike: one makes the path suspect,
 * and three take it down. Only the arrival of a packet as large as the missing ones clears them.
 */
public final class Path {
    enum State {
        UNTRIED,
        UP,
        /** It has missed an answer, and other paths stand in for it. */
        SUSPECT,
        DOWN
    }

    private static final int STRIKES_TO_FALL = 3;
    private static final int LAST_CHANCE_PROBES = 8;

    /** Every IP path carries this much. */
    private static final int SAFE_BYTES = 512;

    private static final int SIZE_TOLERANCE_BYTES = 48;
    private static final int MAX_OVERDUE = 1024;
    private static final long BACKOFF_NANOS = 50 * Nanos.MILLI;
    private static final long QUEUED_NANOS = 80 * Nanos.MILLI;
    private static final long CUT_SILENCE_NANOS = 1200 * Nanos.MILLI;
    private static final long EXCUSED_NANOS = 5 * Nanos.SECOND;
    private static final long CUT_MEMORY_NANOS = 10 * Nanos.SECOND;
    private static final long QUEUE_MEMORY_NANOS = 10 * Nanos.SECOND;

    final int id;
    public final Route forward;
    final Route back;
    public final DelayEstimator delays;
    public final CongestionDetector feedback;
    public final Bottleneck bottleneck;

    /** Null unless it was chosen from route reports, to fail apart from the direct path. */
    Detours.@Nullable Purpose nominatedFor;

    /** Whether it passes a third region in place of the link from this one to the peer's. */
    boolean avoidsDirectLink;

    private final TimeoutBackoff backoff;
    private final SendQueue sendQueue;
    private final SendWindow window;
    private final Silence silence = new Silence();
    private final ArrayDeque<SentPacket> flight = new ArrayDeque<>();
    /** Given up on, though a late acknowledgement can still save their resending. */
    private final ArrayDeque<SentPacket> overdue = new ArrayDeque<>();

    private long flightBytes;
    private long nextSequence;
    private int strikes;
    private boolean doubted;
    private long doubtedAt;
    private int doubtedBytes;
    private boolean proven;

    private long struckAt;
    // These three are times of sending.
    private long firstMissAt;
    private long lastMissAt;
    private long answeredSendAt;
    private long answeredAt;
    private long answeredLateAt;
    private long queuedAt;
    private long lostInJamAt;
    private long cutAt;
    private long sentAt;
    private long upSince;

    Path(
            int id,
            Route forward,
            Route back,
            DelayEstimator delays,
            Nearness reach,
            Bottleneck bottleneck,
            NodeConditions conditions,
            TimeoutBackoff backoff,
            SendQueue sendQueue,
            long now) {
        this.id = id;
        this.forward = forward;
        this.back = back;
        this.sendQueue = sendQueue;
        this.backoff = backoff;
        this.delays = delays;
        this.bottleneck = bottleneck;

        feedback = new CongestionDetector(reach, delays, bottleneck, conditions);
        window = new SendWindow(reach);
        cutAt = answeredLateAt = now - Nanos.AGES;
        struckAt = answeredSendAt =
                firstMissAt = lastMissAt = answeredAt = queuedAt = lostInJamAt = sentAt = now - Nanos.AGES;
    }

    public PathHeader nextHeader(AckDelay answer, long now) {
        return new PathHeader(id, nextSequence++, Nanos.stamp(now), answer, back);
    }

    public void sent(SentPacket packet) {
        flight.add(packet);
        flightBytes += packet.bytes;

        sentAt = packet.sentAt;
    }

    void acknowledged(Ack ack, long now) {
        if (ack.newest() < 0 || ack.newest() >= nextSequence) return;
        long expected = delays.roundTripNanos();
        boolean wasMeasured = delays.measured();
        delays.add(ack, now);
        feedback.answered(now);
        if (delays.roundTripNanos() - delays.leastRoundTripNanos() > QUEUED_NANOS) queuedAt = now;
        answeredAt = now;
        // What a cut has lost says nothing of the link's room.
        boolean wasCut = silence.isTooLongForAJam();
        silence.end();
        answeredSendAt = now - delays.newestRoundTripNanos();
        boolean steady = wasMeasured && strikes < 2;
        if (doubtedBytes == 0) prove(now);
        else if (excused(now)) strikes = 0;

        while (!overdue.isEmpty() && overdue.element().sequence <= ack.newest()) {
            SentPacket packet = overdue.remove();
            if (!ack.covers(packet.sequence)) {

                if (!wasCut) feedback.lost(packet, steady && ack.lacksOnly(packet.sequence), true, now);
                continue;
            }
            feedback.arrived(packet, now);
            answeredLateAt = now;
            // A jam, there and back, explains some lateness without a busy peer.
            long askedAt = packet.routine ? packet.answerAt : packet.sentAt;
            if (wasMeasured && packet.sequence == ack.newest())
                backoff.answeredLate(2 * (now - askedAt - expected - 2 * feedback.allowanceNanos(now)), now);
            arrived(packet, now);
        }
        SentPacket unexplained = null;
        long before = flightBytes;
        while (!flight.isEmpty() && flight.element().sequence <= ack.newest()) {
            SentPacket packet = flight.remove();
            flightBytes -= packet.bytes;
            if (ack.covers(packet.sequence)) {
                feedback.arrived(packet, now);
                window.arrived(packet.bytes, before);
                arrived(packet, now);
                if (unexplained != null && packet.bytes >= unexplained.bytes - SIZE_TOLERANCE_BYTES) unexplained = null;
            } else {
                window.lost(feedback.lost(packet, steady && ack.lacksOnly(packet.sequence), false, now));
                if (!packet.copy) packet.chunks.forEach(PacketChunk::lost);
                resend(packet);
                if (packet.bytes > SAFE_BYTES) unexplained = packet;
            }
        }
        if (unexplained != null && unexplained.sentAt - struckAt >= 0) strike(unexplained, now);
    }

    private void arrived(SentPacket packet, long now) {
        for (int i = 0; i < packet.chunks.size(); i++) packet.chunks.get(i).settle();

        if (packet.bytes >= doubtedBytes - SIZE_TOLERANCE_BYTES) prove(now);
    }

    private void prove(long now) {
        if (strikes > 1 || !proven) upSince = now;
        proven = true;
        doubted = false;
        strikes = 0;
        doubtedBytes = 0;
    }

    /** Whether the path still delivers, but through a jam. */
    public boolean jammed(long now) {
        if (silence.isTooLongForAJam()) return false;
        long unanswered = forward.isDirect() && back.isDirect() ? bottleneck.silenceNanos(now) : now - answeredAt;
        return congested(now) && unanswered < CUT_SILENCE_NANOS && !(suspect() && now - doubtedAt > EXCUSED_NANOS);
    }

    /** The same, and the jam loses packets. */
    boolean overrun(long now) {
        // On a link that comes and goes, the next silence is the next cut.
        if (now - cutAt < CUT_MEMORY_NANOS) return false;
        return (feedback.nodeState(now) == Congestion.State.OVERFLOWING || bottleneck.rationed(now)) && jammed(now);
    }

    private boolean congested(long now) {
        return bottleneck.congestion.present(now) || (feedback.nodeCongested(now) && queuedLately(now));
    }

    /** Whether it offers no way out of a jam. */
    boolean full(long now) {
        return congested(now) || now - lostInJamAt < QUEUE_MEMORY_NANOS;
    }

    boolean queuedLately(long now) {
        return now - queuedAt < QUEUE_MEMORY_NANOS;
    }

    private void strike(SentPacket missed, long now) {
        if (feedback.nodeCongested(now)) lostInJamAt = now;
        if (!doubted) doubtedAt = now;
        doubted = true;
        if (missed.bytes > SAFE_BYTES) doubtedBytes = Math.max(doubtedBytes, missed.bytes);
        if (excused(now)) return;
        if (strikes++ == 0) firstMissAt = missed.sentAt;
        lastMissAt = missed.sentAt;
        struckAt = now;
    }

    /** A full queue explains a loss, and a detour would load two more links. But some packet of that size must get through. */
    private boolean excused(long now) {
        return overrun(now) && now - doubtedAt < EXCUSED_NANOS;
    }

    private void resend(SentPacket packet) {
        if (!packet.copy) for (PacketChunk chunk : packet.chunks) sendQueue.resend(chunk);
    }

    public boolean awaitsPromptAnswer() {
        return awaitsPromptAnswers(1);
    }

    public boolean awaitsSeveralAnswers() {
        return awaitsPromptAnswers(2);
    }

    private boolean awaitsPromptAnswers(int count) {
        for (SentPacket packet : flight) if (!packet.routine && --count == 0) return true;
        return false;
    }

    public boolean idle() {
        return flight.isEmpty();
    }

    /** When the oldest packet under way is overdue. While acknowledgements keep coming, it is only in a queue. */
    public long timeoutAt(long now) {
        long answerAt = flight.element().answerAt;
        for (SentPacket packet : flight) {
            if (packet.sentAt - answerAt >= -AckDelay.SOON.holdNanos) break;
            answerAt = Nanos.earlier(answerAt, packet.answerAt);
        }
        long unanswered = answerAt + delays.timeoutNanos();
        long silent = answeredAt + 2 * AckDelay.SOON.holdNanos + delays.roundTripNanos() / 4;
        return Nanos.later(unanswered, silent)
                + Math.max(backoff.nanos(now), feedback.allowanceNanos(now))
                + Math.min(strikes, STRIKES_TO_FALL) * BACKOFF_NANOS;
    }

    public void timeOut(long now) {
        SentPacket largest = flight.element();
        for (SentPacket packet : flight) if (packet.bytes > largest.bytes) largest = packet;
        silence.add(flight);
        if (silence.isTooLongForAJam()) cutAt = now;
        feedback.timedOut(flight, now);
        strike(largest, now);
        abandon();
    }

    /** Lets a better path take what was sent here as a last resort. The packets stay, as probes. */
    void handOver() {
        for (SentPacket packet : flight) {
            resend(packet);
            packet.copy = true;
        }
    }

    /** Hands everything under way back to the outbox. */
    void abandon() {
        for (SentPacket packet : flight) resend(packet);
        overdue.addAll(flight);
        flight.clear();
        flightBytes = 0;
        while (!overdue.isEmpty()
                && (overdue.size() > MAX_OVERDUE || sentAt - overdue.element().sentAt > 3 * Nanos.SECOND))
            overdue.remove();
    }

    /** This path starts as the other does, so it too must show that it carries the packets which that one has lost. */
    void shareDoubt(Path other) {
        doubtedBytes = other.doubtedBytes;
    }

    void retire() {
        strikes = STRIKES_TO_FALL;
        abandon();
    }

    /** Takes a path that fell long ago for merely untried. */
    void pardon() {
        if (!down()) return;
        strikes = 0;
        proven = false;
    }

    /** The peer has a new session, so no acknowledgement of an earlier packet says that its chunks were taken. */
    void restart(long now) {
        abandon();
        for (SentPacket packet : overdue) packet.chunks = List.of();
        delays.forgetClock(now);
        pardon();
        doubtedBytes = 0;
    }

    /** A jam may excuse a silence, but bulk for a peer that has stopped would keep that jam going by itself. */
    public boolean hasRoom(Lane lane) {
        boolean silent = doubted && answeredAt - doubtedAt < 0;
        return window.hasRoom(lane, flightBytes)
                && (!(suspect() || silent)
                        || flightBytes
                                < (lane == Lane.URGENT ? 16L : bottleneck.paced() ? 4 : 1) * PacketChunk.MAX_BYTES);
    }

    /** Whether the sender will soon need an acknowledgement to go on. */
    public boolean crowded(Lane lane) {
        return !sound() || !window.hasRoom(lane, 2 * flightBytes);
    }

    /** A path in doubt is probed at once, and one that is down only when it has answered or a tick says so. */
    boolean needsProof() {
        return idle() && !sound() && (!down() || answeredAt - struckAt > 0);
    }

    /** Probes are small until one gets through, because a dead path needs no more. */
    public int probeBytes(long now) {
        if (feedback.nodeCongested(now)) return 0;
        return answeredSinceStrike() ? doubtedBytes : 0;
    }

    private boolean answeredSinceStrike() {
        return answeredAt - struckAt > 0;
    }

    /** The last chance of a path that has worked is a train, so that a short run of loss seldom takes it down. */
    public int probes(boolean primary, long now) {
        if (strikes != STRIKES_TO_FALL - 1) return 1;
        return primary && proven && !feedback.nodeCongested(now) ? LAST_CHANCE_PROBES : 2;
    }

    State state() {
        if (strikes == 0) return proven ? State.UP : State.UNTRIED;
        return strikes < STRIKES_TO_FALL ? State.SUSPECT : State.DOWN;
    }

    public boolean sound() {
        return state() == State.UP;
    }

    boolean suspect() {
        return strikes > 0;
    }

    /** Whether its last silence was only a late answer. */
    boolean wasOnlyLate() {
        return sound() && answeredLateAt - struckAt >= 0;
    }

    boolean missedOnce() {
        return strikes == 1;
    }

    public boolean down() {
        return state() == State.DOWN;
    }

    /** Whether the peer has answered on the other path what left after the packet that is missing here. If so, the peer is not to blame. */
    boolean failedBeside(Path other) {
        return suspect() && other.answeredSendAt - firstMissAt >= -Nanos.MILLI;
    }

    /** Whether this path stays down though the other is back, which rules out a peer that was merely away. */
    boolean staysDownBeside(Path other) {
        return down() && failedBeside(other) && lastMissAt - other.upSince > 0;
    }

    /** Whether nothing has left on this path since the other fell silent. */
    boolean untestedSinceFailureOf(Path other) {
        return other.suspect() && sentAt - other.firstMissAt < 0;
    }

    /** How long ago the first packet of the present silence left. */
    long missingNanos(long now) {
        return suspect() ? now - firstMissAt : 0;
    }

    long upNanos(long now) {
        return proven && !down() ? now - upSince : 0;
    }

    long quietNanos(long now) {
        return now - sentAt;
    }

    public long unansweredNanos(long now) {
        return now - answeredAt;
    }

    /** The round trip, raised by loss beyond what coding hides. */
    long cost() {
        return (long) (delays.recentRoundTripNanos() * (1 + 15 * Math.max(0, feedback.loss() - 0.12)));
    }
}
