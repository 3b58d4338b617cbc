package dev.braid.ingest.store;

import dev.braid.wire.Digest;
import dev.braid.wire.WireReader;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/** Reads the {@link Content} of entries' records. A large batch comes in pieces however it was written, and anything else whole. */
final class Contents {
    /** More than a record's type, its label and a batch's head take. */
    private static final int START_BYTES = 16 << 10;

    private Contents() {}

    /** Null if the record is damaged. */
    static @Nullable Content read(RecordFile records, Entry entry, Pieces.Reader pieces) {
        if (entry.label().kind() == Label.Kind.BATCH
                && records.length(entry.position) > Content.LARGE_BYTES + START_BYTES)
            return cutInPlace(records, entry);
        return records.read(entry.position) instanceof WireReader body ? of(body, pieces) : null;
    }

    static @Nullable Content of(WireReader body, Pieces.Reader pieces) {
        boolean isPieced = body.u8() == Segment.RecordType.PIECED_ENTRY.ordinal();
        Label.read(body);
        if (!isPieced) return Content.of(body.raw(body.remaining()));
        Content content = Content.read(body);
        if (content.isLarge()) return content;
        return Pieces.join(content, pieces) instanceof byte[] whole ? Content.of(whole) : null;
    }

    /** Releases up to 0.4 wrote a batch of any size as one record. */
    private static @Nullable Content cutInPlace(RecordFile records, Entry entry) {
        int length = records.intactLength(entry.position), bodyAt = entry.position + RecordFile.HEADER_BYTES;
        WireReader start = length == 0 ? null : records.bytes(bodyAt, START_BYTES);
        if (start == null) return null;
        start.u8();
        Label.read(start);
        byte[] head = start.raw(Pieces.HEAD_BYTES);
        var pieces = new ArrayList<BatchPiece>();
        for (int from = START_BYTES - start.remaining(), size; from < length; from += size) {
            size = Pieces.endOfPiece(from, length) - from;
            WireReader in = records.bytes(bodyAt + from, size);
            if (in == null) return null;
            Digest digest = Digest.of(in.array(), in.position(), size);
            int checksum = RecordFile.checksum(in.array(), in.position(), size);
            pieces.add(new BatchPiece(digest, size, checksum, entry.segment.salt, bodyAt + from));
        }
        return new Content(head, pieces);
    }
}
