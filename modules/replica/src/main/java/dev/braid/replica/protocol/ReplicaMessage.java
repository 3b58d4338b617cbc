package dev.braid.replica.protocol;

import dev.braid.catalog.Partition;
import dev.braid.cluster.NodeId;
import dev.braid.overlay.Messenger;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;

/** What replicas tell each other and the console nodes. None of it is sent while every window is on time. */
public sealed interface ReplicaMessage {
    int VERSION = 1;

    Partition partition();

    /** Asks a replica where it is, and about one window. */
    record Ask(Partition partition, long window, Messenger.Channel replyOn) implements ReplicaMessage {}

    /**
     * The answer.
     *
     * @param next the first window that it has not finished, or 0 while it is still building its history
     * @param holds whether it has the frame of the window that was asked about
     * @param snapshotWindows how many windows of input weigh as much as its snapshot
     * @param divides whether it gives snapshots to the replicas of other slices, now or once it has its input again
     */
    record Status(Partition partition, long next, boolean holds, int snapshotWindows, boolean divides, HoldUps holdUps)
            implements ReplicaMessage {
        /** It can't give a snapshot soon. */
        public static final int NO_SNAPSHOT = Integer.MAX_VALUE;

        private static final int HOLDS = 1;
        private static final int DIVIDES = 2;
    }

    /**
     * Names some of a partition's state: the keys of one of {@code slices} slices, as of {@code window} or as soon after as can be.
     *
     * @param stored whether it is the checkpoint of that very window, which outlasts the replica
     */
    record StateName(Partition partition, long window, boolean stored, int slice, int slices) {}

    /** A message about some state. */
    sealed interface OfState extends ReplicaMessage {
        StateName name();

        @Override
        default Partition partition() {
            return name().partition();
        }
    }

    /** Asking for the first piece has the snapshot made. */
    record AskPiece(StateName name, int offset, boolean hurried) implements OfState {}

    /** Part of a runner's state as it was before {@code window}. */
    record Piece(StateName name, long snapshotId, long window, int totalBytes, int offset, byte[] bytes)
            implements OfState {}

    /** The node doesn't have the snapshot. It is {@code coming} if it is being encoded. */
    record NoPiece(StateName name, boolean coming) implements OfState {}

    /** Asks a node to run a replica for a few seconds more, because these are silent. */
    record StandIn(Partition partition, List<NodeId> silent) implements ReplicaMessage {}

    /** Replicas of the query have given different frames. A final replica that reads only one of them can't see that. */
    record Dispute(Partition partition, String reason) implements ReplicaMessage {}

    default byte[] encode() {
        Partition partition = partition();
        var out = new WireWriter().u8(VERSION);
        out.varint(partition.query()).varint(partition.stage()).text(partition.zone());
        out.varint(partition.slice()).varint(partition.slices()).varint(partition.variant());
        switch (this) {
            case Ask ask -> out.u8(0).varint(ask.window()).varint(ask.replyOn().ordinal());
            case Status status ->
                status.holdUps()
                        .write(out.u8(1)
                                .varint(status.next())
                                .u8((status.holds() ? Status.HOLDS : 0) | (status.divides() ? Status.DIVIDES : 0))
                                .varint(status.snapshotWindows()));
            case AskPiece ask ->
                write(out.u8(2), ask.name()).varint(ask.offset()).bool(ask.hurried());
            case Piece piece ->
                write(out.u8(3), piece.name())
                        .i64(piece.snapshotId())
                        .varint(piece.window())
                        .varint(piece.totalBytes())
                        .varint(piece.offset())
                        .bytes(piece.bytes());
            case NoPiece none -> write(out.u8(6), none.name()).bool(none.coming());
            case StandIn call -> out.u8(4).list(call.silent(), (item, node) -> item.text(node.name()));
            case Dispute dispute -> out.u8(5).text(dispute.reason());
        }
        return out.toBytes();
    }

    static ReplicaMessage decode(byte[] bytes) {
        var in = new WireReader(bytes);
        int version = in.u8();
        if (version != VERSION) throw new MalformedException("unknown replica message format " + version);
        var partition = new Partition(in.varint(), count(in), in.text(), count(in), count(in), in.varint());
        int kind = in.u8();
        return switch (kind) {
            case 0 -> new Ask(partition, in.varint(), in.oneOf(Messenger.Channel.values()));
            case 1 -> {
                long next = in.varint();
                int flags = in.u8();
                yield new Status(
                        partition,
                        next,
                        (flags & Status.HOLDS) != 0,
                        count(in),
                        (flags & Status.DIVIDES) != 0,
                        HoldUps.read(in));
            }
            case 2 -> new AskPiece(name(partition, in), count(in), in.bool());
            case 3 -> new Piece(name(partition, in), in.i64(), in.varint(), count(in), count(in), in.bytes());
            case 4 -> new StandIn(partition, in.list(item -> new NodeId(item.text())));
            case 5 -> new Dispute(partition, in.text());
            case 6 -> new NoPiece(name(partition, in), in.bool());
            default -> throw new MalformedException("unknown replica message " + kind);
        };
    }

    private static WireWriter write(WireWriter out, StateName name) {
        return out.varint(name.window())
                .bool(name.stored())
                .varint(name.slice())
                .varint(name.slices());
    }

    private static StateName name(Partition partition, WireReader in) {
        return new StateName(partition, in.varint(), in.bool(), count(in), count(in));
    }

    private static int count(WireReader in) {
        return in.bounded(Integer.MAX_VALUE);
    }
}
