package dev.braid.replica.protocol;

import dev.braid.catalog.Partition;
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
     * @param waitingFor the sites that hold it up
     */
    record Status(Partition partition, long next, boolean holds, int snapshotWindows, List<String> waitingFor)
            implements ReplicaMessage {
        /** It can't give a snapshot soon. */
        public static final int NO_SNAPSHOT = Integer.MAX_VALUE;
    }

    /** Asks for a piece of a snapshot. The id 0 asks for the first piece of a fresh one. */
    record AskPiece(Partition partition, long snapshotId, int offset, boolean hurried) implements ReplicaMessage {}

    /** Part of a runner's state as it was before {@code window}. */
    record Piece(Partition partition, long snapshotId, long window, int totalBytes, int offset, byte[] bytes)
            implements ReplicaMessage {}

    /** Asks a node to run a replica for a few seconds more, because those in the catalog are silent. */
    record StandIn(Partition partition) implements ReplicaMessage {}

    /** Replicas of the query have given different frames. A final replica that reads only one of them can't see that. */
    record Dispute(Partition partition, String reason) implements ReplicaMessage {}

    default byte[] encode() {
        Partition partition = partition();
        var out = new WireWriter().u8(VERSION);
        out.varint(partition.query()).varint(partition.stage()).text(partition.zone());
        out.varint(partition.slice()).varint(partition.slices());
        switch (this) {
            case Ask ask -> out.u8(0).varint(ask.window()).varint(ask.replyOn().ordinal());
            case Status status ->
                out.u8(1)
                        .varint(status.next())
                        .bool(status.holds())
                        .varint(status.snapshotWindows())
                        .list(status.waitingFor(), WireWriter::text);
            case AskPiece ask ->
                out.u8(2).i64(ask.snapshotId()).varint(ask.offset()).bool(ask.hurried());
            case Piece piece ->
                out.u8(3)
                        .i64(piece.snapshotId())
                        .varint(piece.window())
                        .varint(piece.totalBytes())
                        .varint(piece.offset())
                        .bytes(piece.bytes());
            case StandIn _ -> out.u8(4);
            case Dispute dispute -> out.u8(5).text(dispute.reason());
        }
        return out.toBytes();
    }

    static ReplicaMessage decode(byte[] bytes) {
        var in = new WireReader(bytes);
        int version = in.u8();
        if (version != VERSION) throw new MalformedException("unknown replica message format " + version);
        var partition = new Partition(in.varint(), count(in), in.text(), count(in), count(in));
        int kind = in.u8();
        return switch (kind) {
            case 0 -> new Ask(partition, in.varint(), in.oneOf(Messenger.Channel.values()));
            case 1 -> new Status(partition, in.varint(), in.bool(), count(in), in.list(WireReader::text));
            case 2 -> new AskPiece(partition, in.i64(), count(in), in.bool());
            case 3 -> new Piece(partition, in.i64(), in.varint(), count(in), count(in), in.bytes());
            case 4 -> new StandIn(partition);
            case 5 -> new Dispute(partition, in.text());
            default -> throw new MalformedException("unknown replica message " + kind);
        };
    }

    private static int count(WireReader in) {
        return in.bounded(Integer.MAX_VALUE);
    }
}
