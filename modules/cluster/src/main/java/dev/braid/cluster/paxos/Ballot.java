package dev.braid.cluster.paxos;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.random.RandomGenerator;

/**
 * Names one attempt to decide a value. The nonce is drawn at random for every attempt, so a node that has lost its disk,
 * or started from an old one, can't use a ballot again for another value.
 */
public record Ballot(long round, long nonce) implements Comparable<Ballot> {
    /** Below every attempt. */
    public static final Ballot NONE = new Ballot(0, 0);

    /** A fresh ballot above this one. */
    public Ballot next(RandomGenerator random) {
        return new Ballot(round + 1, random.nextLong());
    }

    public static Ballot read(WireReader in) {
        return new Ballot(in.bounded(Integer.MAX_VALUE), in.i64());
    }

    public void write(WireWriter out) {
        out.varint(round).i64(nonce);
    }

    public boolean isAbove(Ballot other) {
        return compareTo(other) > 0;
    }

    public Ballot max(Ballot other) {
        return other.isAbove(this) ? other : this;
    }

    @Override
    public int compareTo(Ballot other) {
        return round != other.round ? Long.compare(round, other.round) : Long.compare(nonce, other.nonce);
    }
}
