package dev.braid.ingest;

import dev.braid.ingest.store.Label;
import dev.braid.wire.Digest;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/** The stub of a receipt: where the batch lies that two machines had on disk. */
public record Stub(String shard, long window, Digest key) {
    public static Stub of(String shard, Label batch) {
        return new Stub(shard, batch.firstWindow(), batch.key());
    }

    static Stub read(WireReader in) {
        return new Stub(in.text(), in.varint(), in.digest());
    }

    WireWriter write(WireWriter out) {
        return out.text(shard).varint(window).digest(key);
    }
}
