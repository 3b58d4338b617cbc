package dev.braid.ingest.store;

import dev.braid.cluster.NodeId;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;

/**
 * How far two members have come in shutting the third out, or in letting it back in. A member's fence only advances, so
 * of two members' fences the later one holds, even if one of their disks is old.
 *
 * @param attempt tells apart two attempts at one epoch, of which a lost disk has forgotten the first
 * @param fencers the two that go on, in order
 */
public record Fence(long epoch, long attempt, List<NodeId> fencers, Phase phase) {
    /** Stored and sent by ordinal. */
    public enum Phase {
        /** The member has shut the third out, and each fencer holds all that the other held. */
        PREPARED,
        /** Both have prepared, so either may start from the other alone. */
        STANDING,
        /** The member vouches for nobody any more, and still shuts the third out. */
        LIFTING,
        /** Neither fencer vouches any more, so the third counts again. */
        LIFTED
    }

    public static final Fence NONE = new Fence(0, 0, List.of(), Phase.LIFTED);

    private static final Phase[] PHASES = Phase.values();

    public static Fence read(WireReader in) {
        var fence = new Fence(in.varint(), in.i64(), in.list(name -> new NodeId(name.text())), in.oneOf(PHASES));
        if (fence.fencers.size() != 2 && !fence.equals(NONE)) throw new MalformedException("a fence takes two members");
        return fence;
    }

    public void write(WireWriter out) {
        out.varint(epoch)
                .i64(attempt)
                .list(fencers, (to, node) -> to.text(node.name()))
                .u8(phase.ordinal());
    }

    public Fence next(long newAttempt, NodeId one, NodeId other) {
        return new Fence(
                epoch + 1,
                newAttempt,
                one.compareTo(other) < 0 ? List.of(one, other) : List.of(other, one),
                Phase.PREPARED);
    }

    public Fence in(Phase later) {
        return new Fence(epoch, attempt, fencers, later);
    }

    public boolean isAfter(Fence other) {
        if (epoch != other.epoch) return epoch > other.epoch;
        return attempt != other.attempt ? attempt > other.attempt : phase.compareTo(other.phase) > 0;
    }

    Fence max(Fence other) {
        return other.isAfter(this) ? other : this;
    }
}
