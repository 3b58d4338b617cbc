package dev.braid.overlay.link;

import dev.braid.overlay.link.Chunk.Lane;
import java.util.random.RandomGenerator;

/** Decides when a path may take its next packet, and tells loss in a full queue from random loss. */
final class Congestion {
    private static final long QUEUE_IN_SIGHT_NANOS = 30 * Nanos.MILLI;
    /** A large packet takes this long at 1 Mbit/s. */
    private static final long SLOW_PACKET_NANOS = 12 * Nanos.MILLI;

    private static final long OVERFLOW_QUEUE_NANOS = 150 * Nanos.MILLI;
    private static final long DROPPED_TAIL_QUEUE_NANOS = 450 * Nanos.MILLI;
    private static final int LEAST_TAIL_PACKETS = 3;
    /** More than this is taken for overflow even with no queue in sight, since some bottlenecks hardly buffer. */
    private static final double MAX_RANDOM_LOSS = 0.35;

    private static final double HEAVY_LOSS = 0.08;
    private static final long OVERLOAD_MEMORY_NANOS = 30 * Nanos.SECOND;

    private final Reach reach;
    private final Timetable live;
    private final boolean detour;
    private final Cable firstCable;
    private final Weather weather;
    private final Spread spread;
    private final Leftovers leftovers;
    private final Pacer bulkPacer;

    private final FlightLimit flightLimit;
    private final Loss loss = new Loss();
    private long overflowAt;
    private long overflowingSince;
    private long overloadAt;

    Congestion(
            Reach reach,
            boolean detour,
            Timetable live,
            Cable firstCable,
            Weather weather,
            RandomGenerator random,
            long now) {
        this.weather = weather;
        this.live = live;
        this.detour = detour;
        this.firstCable = firstCable;
        this.reach = reach;
        flightLimit = new FlightLimit(reach);
        // A detour's traffic comes on top of what its cables carried before, so it starts with care.
        spread = new Spread(reach != Reach.WORLD ? 0 : (detour ? 350 : 100) * Nanos.MILLI, random, now);
        leftovers = new Leftovers(reach, live, firstCable, random, now);
        bulkPacer = new Pacer(8 * Nanos.MILLI, now);
        overflowAt = overloadAt = now - Nanos.AGES;
    }

    boolean hasRoom(Lane lane, long flightBytes) {
        return flightLimit.hasRoom(lane, flightBytes);
    }

    /** When the next packet of a burst that began at {@code burstAt} may leave. */
    long bulkReadyAt(long burstAt, long now) {
        return Nanos.later(
                bulkPacer.readyAt(now), burstAt + (reach == Reach.WORLD ? spread.headStartNanos(jammed(now)) : 0));
    }

    long catchUpReadyAt(long now) {
        return leftovers.readyAt(now);
    }

    /** Learns from the newest packet of an acknowledgement, the one whose delay it gives. */
    void timed(Packet packet, Delays delays, long now) {
        if (packet.bytes > Chunk.MAX_BYTES / 2) delays.wasLarge(now);
        if (packet.lane != Lane.CATCH_UP) return;
        long queue = delays.newestQueueNanos() - delays.peerStallNanos() - delays.packetNanos();
        leftovers.sawQueue(packet.sentAt, spreads(now) ? Math.max(0, queue) : 0, now);
    }

    /**
     * @param burst this path's part of the flow's burst
     * @param dueAt when the packet would have left, had this node not been busy
     */
    void sent(Lane lane, int bytes, Burst.Size burst, long dueAt, long now) {
        if (lane == Lane.BULK && spreads(now)) {
            bulkPacer.spendSince(dueAt, bytes, spread.bytesPerSecond(burst, cableJammed(now), now), now);
            live.recur(now);
            if (spread.usedShare() > 0.5) firstCable.spared(now);
            // While detours take two thirds of the load, a cable that needs a third of the time is still too narrow.
            if (overloaded(now) && spread.usedShare() > 0.33) overloadAt = now;
        }
        if (lane == Lane.CATCH_UP && reach != Reach.SITE) leftovers.sent(bytes, now);
    }

    /** Inside a region a busy process is a likelier cause of delay than a queue, so only overflow counts there. */
    private boolean spreads(long now) {
        return reach == Reach.WORLD || (reach == Reach.REGION && now - overflowAt < OVERLOAD_MEMORY_NANOS);
    }

    void arrived(Packet packet, long flightBytes, Delays delays, long now) {
        boolean queued = queueInSight(delays);
        loss.count(false, queued || jammed(now));
        if (reach != Reach.SITE) weather.arrived();
        if (packet.lane == Lane.BULK && spreads(now))
            spread.sawQueue(delays.burstQueueNanos() - delays.peerStallNanos());

        if (packet.sentAt - overflowAt > 0) flightLimit.arrived(packet, flightBytes, queued);
    }

    void lost(Packet packet, long flightBytes, Delays delays, long now) {
        flightLimit.lost();
        boolean overflow = queueInSight(delays) || slowCable(delays) || loss.share() > MAX_RANDOM_LOSS;
        loss.count(true, overflow || jammed(now));
        blameJam(now);
        if (!overflow) return;
        if (reach == Reach.WORLD && queueInSight(delays)) firstCable.filled(now);
        if (packet.lane == Lane.CATCH_UP) leftovers.sawQueue(packet.sentAt, Nanos.SECOND / 4, now);
        // The queue would have grown longer than it could show.
        if (packet.lane == Lane.BULK) spread.sawQueue(delays.standingQueueNanos() + OVERFLOW_QUEUE_NANOS);
        if (packet.sentAt - overflowAt <= 0) return;
        overflowed(packet, now);
        flightLimit.overflowed(Math.max(flightBytes, packet.flightBytes));
    }

    private void overflowed(Packet packet, long now) {
        if (!overflowedLately(now) || spread.usedShare() < 0.9) overflowingSince = now;
        overflowAt = now;
        // Bulk that comes back from its detours is a trial, and one overflow settles it.
        boolean relapse = packet.lane == Lane.BULK && now - overloadAt < 2 * OVERLOAD_MEMORY_NANOS;
        if (relapse || now - overflowingSince > 2 * Nanos.SECOND) overloadAt = now;
    }

    /**
     * A short queue passes the head of a burst and drops the rest, so it shows in one answer and is then a silence. Either
     * sign alone has other causes, but the two together are overflow.
     */
    void timedOut(Packet first, int packets, Delays delays, long now) {
        long queue = delays.newestQueueNanos() - delays.peerStallNanos();
        boolean tail = reach == Reach.WORLD && first.lane == Lane.BULK && packets >= LEAST_TAIL_PACKETS;
        if (!tail || queue < QUEUE_IN_SIGHT_NANOS || overflowedLately(now) || jammed(now)) return;
        spread.sawQueue(queue + DROPPED_TAIL_QUEUE_NANOS);
        overflowed(first, now);
    }

    private void blameJam(long now) {
        if (jammed(now)) weather.jam.lostPacket();
        if (cableJammed(now) && !detour) firstCable.jam.lostPacket();
    }

    boolean jamOverflows(long now) {
        return reach == Reach.WORLD && weather.jam.overflows(now);
    }

    /** A queue that appears all at once sets off timeouts, so late answers are often the only news of it. */
    void overdue(Packet packet, boolean arrived, Delays delays, long now) {
        if (!arrived) blameJam(now);
        long queue = delays.standingQueueNanos();
        if (packet.lane == Lane.BULK && spreads(now) && queueInSight(delays))
            spread.sawQueue(
                    arrived ? delays.burstQueueNanos() - delays.peerStallNanos() : queue + OVERFLOW_QUEUE_NANOS);
    }

    void answered(Delays delays, long now) {
        if (reach != Reach.WORLD) return;
        if (!detour) firstCable.answered(now);
        if (!queueInSight(delays)) return;
        long queue = delays.standingQueueNanos() - delays.peerStallNanos();
        weather.sawQueue(queue, now);
        if (queue > OVERFLOW_QUEUE_NANOS) firstCable.filled(now);
        if (!detour) firstCable.jam.sawQueue(queue, now);
    }

    /** Whether the cable that the path starts on is jammed, by the word of any flow. */
    boolean cableJammed(long now) {
        return reach == Reach.WORLD && firstCable.jam.holds(now);
    }

    boolean narrow(long now) {
        return reach == Reach.WORLD && firstCable.narrow(now);
    }

    /** Whether the cable is narrow, and bulk needs most of each second on it. */
    boolean tight(long now) {
        return narrow(now) && spread.usedShare() > 0.75;
    }

    /** The longest queue that the last second's bulk met. */
    long bulkQueueNanos() {
        return spread.recentQueueNanos();
    }

    long cableSilenceNanos(long now) {
        return firstCable.unansweredNanos(now);
    }

    boolean jammed(long now) {
        return reach == Reach.WORLD && weather.jammed(now);
    }

    long allowanceNanos(long now) {
        return reach == Reach.WORLD ? weather.allowanceNanos(now) : 0;
    }

    /** A packet is missing though the next one came. */
    void lostAlone(Delays delays, long now) {
        if (reach != Reach.SITE && !queueInSight(delays) && !slowCable(delays) && !overflowedLately(now))
            weather.lostAtRandom(now);
    }

    /** A quiet flow learns of nearly all its losses by timeout, and its path would otherwise be reported as sound. */
    void timedOutAlone(Delays delays, long now) {
        loss.count(true, true);
        lostAlone(delays, now);
    }

    /** Whether a second copy of a small frame is worth its bytes here. */
    boolean wantsDoubles(long now) {
        return reach != Reach.SITE && weather.lossy() && !overflowedLately(now);
    }

    boolean overflowedLately(long now) {
        return now - overflowAt < 3 * Nanos.SECOND;
    }

    /** A queue there may hold only a packet or two, and overflow without ever showing as a delay. */
    private static boolean slowCable(Delays delays) {
        return delays.packetNanos() > SLOW_PACKET_NANOS;
    }

    /** A delay that never drains may just be a longer path, unless it comes with heavy loss. */
    private boolean queueInSight(Delays delays) {
        return (loss.share() > HEAVY_LOSS ? delays.standingQueueNanos() : delays.burstQueueNanos())
                > QUEUE_IN_SIGHT_NANOS;
    }

    /** Whether a queue has lately kept overflowing with bursts spread as far as they can be. */
    boolean overloaded(long now) {
        return now - overloadAt < OVERLOAD_MEMORY_NANOS;
    }

    boolean knowsLoss() {
        return loss.known();
    }

    double loss() {
        return loss.share();
    }

    /** Zero while queues overflow, when more redundancy would make things worse. */
    double randomLoss(long now) {
        return overflowedLately(now) || jammed(now) ? 0 : loss.randomShare();
    }
}
