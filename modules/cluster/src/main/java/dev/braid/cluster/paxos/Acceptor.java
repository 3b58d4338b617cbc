package dev.braid.cluster.paxos;

import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What one member has promised and accepted for one decision. Immutable. A member syncs a new state before anyone hears
 * of it, and answers every request with its state, granted or not.
 *
 * @param value null exactly if nothing was accepted
 */
public record Acceptor<V>(
        Ballot promised, Ballot accepted, @Nullable V value) {
    public static <V> Acceptor<V> blank() {
        return new Acceptor<>(Ballot.NONE, Ballot.NONE, null);
    }

    /** The state after a request to promise: this same object if nothing changes. */
    public Acceptor<V> promise(Ballot ballot) {
        return ballot.isAbove(promised) ? new Acceptor<>(ballot, accepted, value) : this;
    }

    /** The state after a request to accept: this same object if nothing changes. */
    public Acceptor<V> accept(Ballot ballot, V proposed) {
        return promised.isAbove(ballot) || !ballot.isAbove(accepted) ? this : new Acceptor<>(ballot, ballot, proposed);
    }

    /**
     * The higher promise and the higher vote of the two. A starting member merges from enough others to meet every
     * majority that it was once part of, because its own disk may be empty or old.
     */
    public Acceptor<V> merge(Acceptor<V> other) {
        Acceptor<V> voted = other.accepted.isAbove(accepted) ? other : this;
        return new Acceptor<>(promised.max(other.promised), voted.accepted, voted.value);
    }

    public void write(WireWriter out, BiConsumer<WireWriter, V> writeValue) {
        promised.write(out);
        out.bool(value != null);
        if (value == null) return;
        accepted.write(out);
        writeValue.accept(out, value);
    }

    public static <V> Acceptor<V> read(WireReader in, Function<WireReader, V> readValue) {
        Ballot promised = Ballot.read(in);
        if (!in.bool()) return new Acceptor<>(promised, Ballot.NONE, null);
        Ballot accepted = Ballot.read(in);
        if (accepted.isAbove(promised)) throw new MalformedException("a vote is above its promise");
        return new Acceptor<>(promised, accepted, readValue.apply(in));
    }
}
