package dev.braid.ingest.seal;

import dev.braid.cluster.paxos.Acceptor;
import dev.braid.ingest.store.SourceId;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a member stands on a window that it has closed. It is request and answer in one: a peer that hears of a higher
 * promise joins it, and one that hears of a vote casts the same.
 *
 * @param onTime left out on disk and in greetings
 * @param missing the sources that the member gave up on
 */
public record AcceptorState(
        long window, Acceptor<Seal> acceptor, @Nullable BatchSet onTime, List<SourceId> missing) {
    public static AcceptorState read(WireReader in) {
        return new AcceptorState(
                in.varint(),
                Acceptor.read(in, Seal::read),
                in.bool() ? BatchSet.read(in) : null,
                in.list(SourceId::read));
    }

    public void write(WireWriter out, boolean withKeys) {
        acceptor.write(out.varint(window), (to, seal) -> seal.write(to, withKeys));
        out.bool(onTime != null);
        if (onTime != null) onTime.write(out, withKeys);
        Seal.writeSources(out, missing);
    }
}
