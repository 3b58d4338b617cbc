package dev.braid.world;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One direction between two machines. Tests set its fields. */
public final class VirtualPath {
    public final Machine from;
    public final Machine to;

    public long delayNanos = 100_000;

    /** Up to this much more delay. Packets stay in order. */
    public long jitterNanos;

    /** The chance of losing a packet, from 0 to 1. */
    public double loss;

    /** The mean length of a run of losses, in packets. At 1, losses are independent. */
    public double lossBurst = 1;

    public double duplication;

    /** The chance that a packet is held back for up to 10 ms, so that others pass it. */
    public double reordering;

    /** The chance that a packet arrives with a bit flipped. */
    public double corruption;

    /** Longer datagrams are dropped. */
    public int largestBytes = Integer.MAX_VALUE;

    /** How many cuts lie on it. Any cut drops everything, packets in flight too. */
    public int cuts;

    /** The same for cuts that spare TCP. */
    int datagramCuts;

    /** The same for cuts that spare datagrams. */
    int connectionCuts;

    public @Nullable CappedLink bottleneck;

    /** What was offered, headers and dropped packets included. */
    public long bytes;

    public long packets;
    public long dropped;

    long lastArrivalNanos;
    private boolean losing;

    VirtualPath(Machine from, Machine to) {
        this.from = from;
        this.to = to;
    }

    boolean dropsDatagrams() {
        return cuts > 0 || datagramCuts > 0;
    }

    boolean losesNext(RandomGenerator random) {
        if (loss <= 0) return false;
        double chance = lossBurst <= 1 ? loss : losing ? 1 - 1 / lossBurst : loss / (lossBurst * (1 - loss));
        losing = random.nextDouble() < chance;
        return losing;
    }
}
