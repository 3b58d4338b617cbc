package dev.braid.ingest.store;

import dev.braid.wire.Digest;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/**
 * Some bytes of a batch, and where one member's log has them. Several records may share a piece.
 *
 * @param digest names the bytes at every member
 * @param salt names the segment
 */
public record BatchPiece(Digest digest, int length, int checksum, long salt, int position) {
    static final int MOST_ENCODED_BYTES = 40;

    public static BatchPiece read(WireReader in) {
        return new BatchPiece(
                in.digest(), in.bounded(Content.LARGE_BYTES), in.i32(), in.i64(), in.bounded(Integer.MAX_VALUE));
    }

    public void write(WireWriter out) {
        out.digest(digest).varint(length).i32(checksum).i64(salt).varint(position);
    }
}
