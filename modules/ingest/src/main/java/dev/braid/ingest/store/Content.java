package dev.braid.ingest.store;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;

/**
 * A record's bytes: those that are in memory, and then those that lie in a log. A large batch is stored, copied and passed around in
 * this form, so that it takes a few kilobytes wherever it waits. See journal/pieces.md.
 */
public record Content(byte[] head, List<BatchPiece> pieces) {
    /** The store keeps a batch of more bytes in pieces. */
    public static final int LARGE_BYTES = 256 << 10;

    public static final Content EMPTY = of(new byte[0]);

    public static Content of(byte[] whole) {
        return new Content(whole, List.of());
    }

    /** Its pieces lie in the log of whoever wrote it. */
    public static Content read(WireReader in) {
        return new Content(in.bytes(), in.bool() ? in.list(BatchPiece::read) : List.of());
    }

    public void write(WireWriter out) {
        out.bytes(head).bool(!isWhole());
        if (!isWhole()) out.list(pieces, (_, piece) -> piece.write(out));
    }

    /** Whether the head is all of it. */
    public boolean isWhole() {
        return pieces.isEmpty();
    }

    public int size() {
        int size = head.length;
        for (int i = 0; i < pieces.size(); i++) size += pieces.get(i).length();
        return size;
    }

    public boolean isLarge() {
        return size() > LARGE_BYTES;
    }

    /** The most that storing it adds to the log which has its pieces. */
    public int roomBytes() {
        int cuts = head.length / Pieces.PIECE_BYTES;
        return head.length + (pieces.size() + 2 * cuts) * BatchPiece.MOST_ENCODED_BYTES;
    }
}
