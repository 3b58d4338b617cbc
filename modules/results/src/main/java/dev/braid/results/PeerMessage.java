package dev.braid.results;

import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;

/** How console nodes give each other windows. */
sealed interface PeerMessage {
    /** Replicas answer on the same channel, and the first byte tells the two apart. */
    int FORMAT = 65;

    long query();

    /** Asks for up to {@code most} windows. A console is waiting for those that are {@code urgent}. */
    record Fetch(long query, long from, int most, boolean urgent) implements PeerMessage {}

    /**
     * The answer.
     *
     * @param windows consecutive stored windows, starting at {@code from}; none if that one is not held
     * @param lacksBefore it holds nothing from {@code from} up to this window
     * @param next the first window that has not reached it
     * @param recentFrom it keeps the windows from this one on whatever the retention, since they came in the last minute
     */
    record Found(long query, long from, List<byte[]> windows, long lacksBefore, long next, long recentFrom)
            implements PeerMessage {}

    default byte[] encode() {
        var out = new WireWriter().u8(FORMAT).varint(query());
        switch (this) {
            case Fetch fetch ->
                out.u8(0).varint(fetch.from()).varint(fetch.most()).bool(fetch.urgent());
            case Found found ->
                out.u8(1)
                        .varint(found.from())
                        .list(found.windows(), WireWriter::bytes)
                        .varint(found.lacksBefore())
                        .varint(found.next())
                        .varint(found.recentFrom());
        }
        return out.toBytes();
    }

    static boolean isOne(byte[] bytes) {
        return bytes.length > 0 && bytes[0] == FORMAT;
    }

    static PeerMessage decode(byte[] bytes) {
        var in = new WireReader(bytes, 1, bytes.length - 1);
        long query = in.varint();
        int kind = in.u8();
        return switch (kind) {
            case 0 -> new Fetch(query, in.varint(), in.bounded(Integer.MAX_VALUE), in.bool());
            case 1 -> new Found(query, in.varint(), in.list(WireReader::bytes), in.varint(), in.varint(), in.varint());
            default -> throw new MalformedException("unknown results message " + kind);
        };
    }
}
