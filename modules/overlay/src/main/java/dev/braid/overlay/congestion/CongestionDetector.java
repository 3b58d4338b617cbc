package dev.braid.overlay.congestion;

import dev.braid.overlay.geography.Nearness;
import dev.braid.overlay.time.Nanos;
import java.util.Queue;

/** Reads one path's acknowledgements for its bottleneck: it tells a queue from a busy peer, and overflow from random loss. */
public final class CongestionDetector {
    static final long QUEUE_IN_SIGHT_NANOS = 30 * Nanos.MILLI;

    private static final long STALLING_NANOS = 100 * Nanos.MILLI;
    private static final long MAX_STARVED_NANOS = 3 * Nanos.SECOND;
    private static final int STALLS_IN_A_ROUND_TRIP = 4;
    private static final long MAX_ALLOWANCE_NANOS = 300 * Nanos.MILLI;
    /** More than this is taken for overflow even with no queue in sight, since some bottlenecks hardly buffer. */
    private static final double MAX_RANDOM_LOSS = 0.35;

    static final double HEAVY_LOSS = 0.08;

    private final Nearness reach;
    private final DelayEstimator delays;
    private final Bottleneck bottleneck;
    private final NodeConditions node;
    private final LossEstimator loss = new LossEstimator();
    private long doubtedNanos;

    public CongestionDetector(Nearness reach, DelayEstimator delays, Bottleneck bottleneck, NodeConditions node) {
        this.reach = reach;
        this.delays = delays;
        this.bottleneck = bottleneck;
        this.node = node;
    }

    /** An acknowledgement has come, and the delays know it. */
    public void answered(long now) {
        boolean endIsBusy = blamesBusyEnd(now);
        bottleneck.answered(endIsBusy ? 0 : delays.newestQueueNanos() - delays.peerStallNanos(), now);
        bottleneck.fetch.sawReversal(delays.reversalNanos(), now);
        if (reach != Nearness.WORLD || endIsBusy) return;
        long newest = believesDelay(now) ? delays.newestBurstQueueNanos() - delays.peerStallNanos() : 0;
        long queue = Math.max(
                node.confirmedQueueNanos(delays, newest, now),
                queueInSight() ? delays.standingQueueNanos() - delays.peerStallNanos() : 0);
        long believed = bottleneck.believedQueueNanos(queue, now);
        doubtedNanos = believed < queue ? Math.max(doubtedNanos, queue) : 0;
        sawQueue(believed, now);
    }

    private void sawQueue(long nanos, long now) {
        node.congestion.sawQueue(nanos, now);
        bottleneck.congestion.sawQueue(nanos, now);
    }

    /** It shows that the delay before it was a queue. */
    private void sawLoss(long now) {
        if (doubtedNanos > 0) sawQueue(doubtedNanos, now);
        doubtedNanos = 0;
        if (reach == Nearness.WORLD) node.congestion.sawLoss();
        bottleneck.congestion.sawLoss();
    }

    public void arrived(SentPacket packet, long now) {
        bottleneck.count(false);
        loss.count(false, queueInSight() || nodeCongested(now));
        if (reach != Nearness.SITE) node.count(false, now);

        if (packet.controller == null) return;
        long queue = queueInSight() && overflowedLately(now) ? delays.standingQueueNanos() : delays.burstQueueNanos();
        if (!believesDelay(now)) packet.controller.delivered(packet, 0, 0, now);
        else
            packet.controller.delivered(
                    packet,
                    bottleneck.believedQueueNanos(Math.max(0, queue - delays.peerStallNanos()), now),
                    Math.max(0, delays.lastingQueueNanos() - queue),
                    now);
    }

    /**
     * A busy machine queues packets in every burst, and slowing all that goes to its region would only add to the delay. So there the
     * cable must first drop some. See journal/stalls-and-queues.md.
     */
    private boolean blamesBusyEnd(long now) {
        long memoryNanos = bottleneck.paced() ? Congestion.REMEMBERED_NANOS : Bottleneck.OVERFLOW_MEMORY_NANOS;
        return hasBusyEnd(now) && bottleneck.sinceOverflowNanos(now) > memoryNanos;
    }

    public boolean hasBusyEnd(long now) {
        return delays.peerBusy() || node.busy(now);
    }

    /** Inside a region, and between machines that stall, a busy process is the likelier cause until packets are dropped. */
    private boolean believesDelay(long now) {
        long stall = Math.max(delays.peerStallNanos(), node.stallMillis() * Nanos.MILLI);
        return (reach == Nearness.WORLD && stall < STALLING_NANOS && !blamesBusyEnd(now))
                || bottleneck.sinceOverflowNanos(now) < Bottleneck.OVERFLOW_MEMORY_NANOS;
    }

    /**
     * A later packet has arrived. Returns whether a full queue is to blame.
     *
     * @param alone whether the packets on both sides of it arrived
     * @param timedOut whether it had been given up on already, as all are in a cut
     */
    public boolean lost(SentPacket packet, boolean alone, boolean timedOut, long now) {
        boolean queued = queueInSight();
        boolean refused = bottleneck.rationed(now) && bottleneck.congestion.present(now);
        if (!refused) bottleneck.count(true);
        // A short queue shows in single answers only, as a pause does. Beside heavy loss, one is believed.
        boolean shortQueue = bottleneck.loss() > HEAVY_LOSS && bottleneck.queuedLately(now);
        boolean overflow = !refused && (queued || shortQueue || (bottleneck.loss() > MAX_RANDOM_LOSS && !timedOut));

        if (!refused && (!timedOut || alone)) loss.count(true, overflow || timedOut || nodeCongested(now));
        if (alone && reach != Nearness.SITE && !overflow && !overflowedLately(now)) node.count(true, now);
        sawLoss(now);
        if (!overflow) return false;
        bottleneck.overflowed(now);
        if (packet.controller != null) packet.controller.dropped(packet, queued ? delays.standingQueueNanos() : 0, now);
        return true;
    }

    /** A full queue drops the tail of a burst, so it shows in the last answers and is then a silence. */
    public void timedOut(Queue<SentPacket> flight, long now) {
        if (reach != Nearness.WORLD || blamesBusyEnd(now)) return;
        if (believesDelay(now)) sawLoss(now);
        if (!bottleneck.queuedLately(now) && nodeState(now) != Congestion.State.OVERFLOWING) return;
        for (SentPacket packet : flight) {
            if (packet.controller == null) continue;
            packet.presumedDropped = true;
            packet.controller.dropped(packet, 0, now);
        }
    }

    /** A delay that never drains may just be a longer path, unless it comes with heavy loss. */
    private boolean queueInSight() {
        return (loss.share() > HEAVY_LOSS ? delays.standingQueueNanos() : delays.burstQueueNanos())
                > QUEUE_IN_SIGHT_NANOS;
    }

    public boolean overflowedLately(long now) {
        return bottleneck.sinceOverflowNanos(now) < 3 * Nanos.SECOND;
    }

    /** Whether any of this node's ways to other regions is congested, if this is one of them. */
    public boolean nodeCongested(long now) {
        return nodeState(now) != Congestion.State.CLEAR;
    }

    public Congestion.State nodeState(long now) {
        return reach == Nearness.WORLD ? node.congestion.state(now) : Congestion.State.CLEAR;
    }

    /** How much longer an answer may take because of queues that this path has not met yet, or of a starved machine. */
    public long allowanceNanos(long now) {
        if (node.starved()) return Math.min(STALLS_IN_A_ROUND_TRIP * node.starvedNanos(), MAX_STARVED_NANOS);
        return reach == Nearness.WORLD ? Math.min(node.congestion.longestQueueNanos(now), MAX_ALLOWANCE_NANOS) : 0;
    }

    /** Whether a second copy of a small frame is worth its bytes here. */
    public boolean wantsDoubles(long now) {
        return reach != Nearness.SITE && node.lossy() && !overflowedLately(now) && !nodeCongested(now);
    }

    public boolean knowsLoss() {
        return loss.known();
    }

    public double loss() {
        return loss.share();
    }

    /** Zero while queues overflow, when more redundancy would make things worse. */
    public double randomLoss(long now) {
        return overflowedLately(now) || nodeCongested(now) || !bottleneck.hasRoom(now) || bottleneck.rationed(now)
                ? 0
                : loss.randomShare();
    }
}
