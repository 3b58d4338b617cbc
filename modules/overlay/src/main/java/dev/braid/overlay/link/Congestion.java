package dev.braid.overlay.link;

import dev.braid.overlay.link.Chunk.Lane;
import dev.braid.platform.Network;
import java.util.random.RandomGenerator;

/** Decides when a path may take its next packet, and tells loss in a full queue from random loss. */
final class Congestion {
    private static final long MIN_WINDOW_BYTES = 8L * Network.MAX_DATAGRAM_BYTES;
    private static final long MAX_WINDOW_BYTES = 16 << 20;
    /** Two busy loops take about 12 ms to answer each other, in which a trio's copies can come to this much. */
    private static final long MAX_SITE_WINDOW_BYTES = 2 << 20;

    private static final long URGENT_EXTRA_BYTES = 64 << 10;
    private static final long QUEUE_IN_SIGHT_NANOS = 30 * Nanos.MILLI;
    private static final long OVERFLOW_QUEUE_NANOS = 150 * Nanos.MILLI;
    /** More than this is taken for overflow even with no queue in sight, since some bottlenecks hardly buffer. */
    private static final double MAX_RANDOM_LOSS = 0.35;

    private static final double HEAVY_LOSS = 0.08;

    private final Reach reach;
    private final long initialWindowBytes;
    private final Timetable live;
    private final Weather weather;
    private final Spread spread;
    private final Leftovers leftovers;
    private final Pacer bulkPacer;

    private long windowBytes;
    private long overflowAt;
    private long overflowingSince;
    private long overloadAt;
    private double loss;
    private double randomLoss;
    private int randomSamples;

    Congestion(Reach reach, boolean detour, Timetable live, Weather weather, RandomGenerator random, long now) {
        this.weather = weather;
        this.live = live;
        this.reach = reach;
        initialWindowBytes = reach == Reach.SITE ? 256 << 10 : 1 << 20;
        windowBytes = initialWindowBytes;
        // A detour's traffic comes on top of what its cables carried before, so it starts with care.
        spread = new Spread(reach != Reach.WORLD ? 0 : (detour ? 350 : 100) * Nanos.MILLI, now);
        leftovers = new Leftovers(reach, live, random, now);
        bulkPacer = new Pacer(8 * Nanos.MILLI, now);
        overflowAt = overloadAt = now - Nanos.AGES;
    }

    boolean hasRoom(Lane lane, long flightBytes) {
        if (lane == Lane.URGENT) return flightBytes < windowBytes + URGENT_EXTRA_BYTES;
        return flightBytes < (lane == Lane.BULK ? windowBytes : windowBytes / 2);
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
        if (packet.lane != Lane.CATCH_UP) return;
        long queue = delays.newestQueueNanos() - delays.peerStallNanos();
        leftovers.sawQueue(packet.sentAt, spreads(now) ? Math.max(0, queue) : 0, now);
    }

    /**
     * @param burstBytes this path's part of the flow's burst
     * @param dueAt when the packet would have left, had this node not been busy
     */
    void sent(Lane lane, int bytes, long burstBytes, long dueAt, long now) {
        if (lane == Lane.BULK && spreads(now)) {
            bulkPacer.spendSince(dueAt, bytes, spread.bytesPerSecond(burstBytes, now), now);
            live.recur(now);
            // While detours take two thirds of the load, a cable that needs a third of the time is still too narrow.
            if (overloaded(now) && spread.usedShare() > 0.33) overloadAt = now;
        }
        if (lane == Lane.CATCH_UP && reach != Reach.SITE) leftovers.sent(bytes, now);
    }

    /** Inside a region a busy process is a likelier cause of delay than a queue, so only overflow counts there. */
    private boolean spreads(long now) {
        return reach == Reach.WORLD || (reach == Reach.REGION && now - overflowAt < 30 * Nanos.SECOND);
    }

    void arrived(Packet packet, long flightBytes, Delays delays, long now) {
        boolean queued = queueInSight(delays);
        count(0, queued || jammed(now));
        if (reach != Reach.SITE) weather.arrived();
        if (packet.lane == Lane.BULK && spreads(now))
            spread.sawQueue(delays.burstQueueNanos() - delays.peerStallNanos());

        long ceiling = Math.max(initialWindowBytes, 3 * flightBytes);
        if (reach == Reach.SITE)
            ceiling = packet.lane == Lane.BULK ? Math.min(ceiling, MAX_SITE_WINDOW_BYTES) : initialWindowBytes;
        if (packet.sentAt - overflowAt > 0 && windowBytes < Math.min(ceiling, MAX_WINDOW_BYTES))
            windowBytes += packet.bytes / (queued ? 16 : 2);
    }

    void lost(Packet packet, long flightBytes, Delays delays, long now) {
        // Inside a site what overflows is the peer's socket, which shows no queue first.
        if (reach == Reach.SITE) windowBytes = Math.min(windowBytes, initialWindowBytes);
        boolean overflow = queueInSight(delays) || loss > MAX_RANDOM_LOSS;
        count(1, overflow || jammed(now));
        if (!overflow) return;
        if (packet.lane == Lane.CATCH_UP) leftovers.sawQueue(packet.sentAt, Nanos.SECOND / 4, now);
        // The queue would have grown longer than it could show.
        if (packet.lane == Lane.BULK) spread.sawQueue(delays.standingQueueNanos() + OVERFLOW_QUEUE_NANOS);
        if (packet.sentAt - overflowAt <= 0) return;
        if (!overflowedLately(now) || spread.usedShare() < 0.9) overflowingSince = now;
        overflowAt = now;
        if (now - overflowingSince > 2 * Nanos.SECOND) overloadAt = now;
        windowBytes =
                Math.max(MIN_WINDOW_BYTES, Math.min(windowBytes, Math.max(flightBytes, packet.flightBytes)) * 7 / 10);
    }

    /** A queue that appears all at once sets off timeouts, so late answers are often the only news of it. */
    void overdue(Packet packet, boolean arrived, Delays delays, long now) {
        long queue = delays.standingQueueNanos();
        if (packet.lane == Lane.BULK && spreads(now) && queueInSight(delays))
            spread.sawQueue(
                    arrived ? delays.burstQueueNanos() - delays.peerStallNanos() : queue + OVERFLOW_QUEUE_NANOS);
    }

    void answered(Delays delays, long now) {
        if (reach == Reach.WORLD && queueInSight(delays))
            weather.sawQueue(delays.standingQueueNanos() - delays.peerStallNanos(), now);
    }

    boolean jammed(long now) {
        return reach == Reach.WORLD && weather.jammed(now);
    }

    long allowanceNanos(long now) {
        return reach == Reach.WORLD ? weather.allowanceNanos(now) : 0;
    }

    /** A packet is missing though the next one came. */
    void lostAlone(Delays delays, long now) {
        if (reach != Reach.SITE && !queueInSight(delays) && !overflowedLately(now)) weather.lostAtRandom(now);
    }

    /** Whether a second copy of a small frame is worth its bytes here. */
    boolean wantsDoubles(long now) {
        return reach != Reach.SITE && weather.lossy() && !overflowedLately(now);
    }

    boolean overflowedLately(long now) {
        return now - overflowAt < 3 * Nanos.SECOND;
    }

    /** A delay that never drains may just be a longer path, unless it comes with heavy loss. */
    private boolean queueInSight(Delays delays) {
        return (loss > HEAVY_LOSS ? delays.standingQueueNanos() : delays.burstQueueNanos()) > QUEUE_IN_SIGHT_NANOS;
    }

    private void count(int lost, boolean explained) {
        loss += (lost - loss) / 64;
        if (explained) return;
        randomSamples = Math.min(randomSamples + 1, 400);
        randomLoss += (lost - randomLoss) / Math.max(50, randomSamples);
    }

    /** Whether a queue has lately kept overflowing with bursts spread as far as they can be. */
    boolean overloaded(long now) {
        return now - overloadAt < 30 * Nanos.SECOND;
    }

    boolean knowsLoss() {
        return randomSamples > 100;
    }

    double loss() {
        return loss;
    }

    /** Zero while queues overflow, when more redundancy would make things worse. */
    double randomLoss(long now) {
        return overflowedLately(now) || jammed(now) ? 0 : randomLoss;
    }
}
