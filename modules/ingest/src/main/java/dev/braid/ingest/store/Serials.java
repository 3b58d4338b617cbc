package dev.braid.ingest.store;

import dev.braid.cluster.NodeId;
import dev.braid.wire.Digest;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;

/** How far each member's log has been synced, as far as someone knows. Each sync has a serial number, which it puts on the disk. */
public record Serials(List<Synced> members) {
    public static final Serials NONE = new Serials(List.of());

    /** @param member see {@link #idOf} */
    public record Synced(int member, long serial) {}

    /** Shorter than its name, since every receipt has three. */
    public static int idOf(NodeId member) {
        return (int) Digest.of(member.name()).low();
    }

    public static Serials of(int member, long serial) {
        return new Serials(List.of(new Synced(member, serial)));
    }

    /** 0 if nothing is known of that member. */
    public long at(int member) {
        for (int i = 0; i < members.size(); i++) if (members.get(i).member == member) return members.get(i).serial;
        return 0;
    }

    /** What this knows of these members, and of no others. */
    public Serials among(List<NodeId> nodes) {
        return new Serials(nodes.stream()
                .map(node -> new Synced(idOf(node), at(idOf(node))))
                .toList());
    }

    /** The greater for each of its own members. */
    public Serials raisedTo(Serials other) {
        Synced[] raised = null;
        for (int i = 0; i < members.size(); i++) {
            Synced own = members.get(i);
            long theirs = other.at(own.member);
            if (theirs <= own.serial) continue;
            if (raised == null) raised = members.toArray(new Synced[0]);
            raised[i] = new Synced(own.member, theirs);
        }
        return raised == null ? this : new Serials(List.of(raised));
    }

    public static Serials read(WireReader in) {
        return new Serials(in.list(_ -> new Synced(in.i32(), in.varint())));
    }

    public WireWriter write(WireWriter out) {
        return out.list(members, (to, synced) -> to.i32(synced.member).varint(synced.serial));
    }
}
