package dev.braid.ingest;

import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Serials;
import dev.braid.wire.Digest;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/**
 * The stub of a receipt: where the batch lies that two machines had on disk.
 *
 * @param synced how far the shard's disks were then, which speaks for the earlier receipts too
 */
public record Stub(String shard, long window, Digest key, Serials synced) {
    public Stub(String shard, long window, Digest key) {
        this(shard, window, key, Serials.NONE);
    }

    public static Stub of(String shard, Label batch, Serials synced) {
        return new Stub(shard, batch.firstWindow(), batch.key(), synced);
    }

    /** It must come last, since senders keep marks of release 0.7, which had no serials. */
    static Stub read(WireReader in) {
        return new Stub(in.text(), in.varint(), in.digest(), in.remaining() == 0 ? Serials.NONE : Serials.read(in));
    }

    WireWriter write(WireWriter out) {
        return synced.write(out.text(shard).varint(window).digest(key));
    }
}
