package dev.braid.ingest.recovery;

import dev.braid.cluster.NodeId;
import dev.braid.ingest.seal.AcceptorState;
import dev.braid.ingest.store.Frontiers;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;

/** What a member tells a peer at the start of a session: all that the peer must not go back on if it is starting. */
public record Greeting(List<NodeId> members, Frontiers progress, long backedBefore, List<AcceptorState> undecided) {
    public static Greeting read(WireReader in) {
        return new Greeting(
                in.list(name -> new NodeId(name.text())),
                Frontiers.read(in),
                in.varint(),
                in.list(AcceptorState::read));
    }

    public void write(WireWriter out) {
        progress.write(out.list(members, (to, member) -> to.text(member.name())));
        out.varint(backedBefore).list(undecided, (to, reported) -> reported.write(to, true));
    }
}
