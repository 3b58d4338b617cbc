package dev.braid.cluster.paxos;

import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A proposer's tally for one ballot. It is handed members' states, in any order and any number of times.
 *
 * <p>The proposer must be a member, and must sync its own promise or vote before it asks others for theirs. Its own
 * answer is part of every majority here: otherwise a member that has since lost its disk could complete one unseen.
 *
 * @param <M> names a member
 */
public final class Proposal<M, V> {
    private final Ballot ballot;
    private final M self;
    private final int majority;
    private final Set<M> promises = new HashSet<>();
    private final Set<M> votes = new HashSet<>();
    private Acceptor<V> highest = Acceptor.blank();
    private @Nullable V value;

    public Proposal(Ballot ballot, M self, int members) {
        this.ballot = ballot;
        this.self = self;
        this.majority = members / 2 + 1;
    }

    public Ballot ballot() {
        return ballot;
    }

    /** Counts a member's synced state, as its answer to either kind of request. */
    public void hear(M member, Acceptor<V> state) {
        highest = highest.merge(state);
        if (state.promised().equals(ballot)) promises.add(member);
        if (state.accepted().equals(ballot)) votes.add(member);
    }

    /** Whether a majority has promised, so that a value may be picked. */
    public boolean promised() {
        return isQuorum(promises);
    }

    /** Fixes the value to propose: the highest vote heard of, or else the proposer's own wish. */
    public V pick(Supplier<V> wish) {
        if (!promised()) throw new IllegalStateException("no majority has promised " + ballot);
        if (value == null) value = Objects.requireNonNullElseGet(highest.value(), wish);
        return value;
    }

    /** Null until {@link #pick}. */
    public @Nullable V value() {
        return value;
    }

    /** Whether the picked value is decided for ever. */
    public boolean chosen() {
        return value != null && isQuorum(votes);
    }

    /** Whether some member has promised a higher ballot, so that this one may never finish. */
    public boolean outbid() {
        return highest.promised().isAbove(ballot);
    }

    /** The ballot that a later attempt has to beat. */
    public Ballot highestSeen() {
        return ballot.max(highest.promised());
    }

    private boolean isQuorum(Set<M> members) {
        return members.size() >= majority && members.contains(self);
    }
}
