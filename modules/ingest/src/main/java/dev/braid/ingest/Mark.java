package dev.braid.ingest;

import dev.braid.cluster.Shard;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/**
 * What a witness keeps of a receipt. With it, a trio whose disks have gone back finds out that it has lost batches.
 *
 * @param cluster tells clusters with one secret apart
 * @param givenIn the window in which the receipt was given
 * @param sealedBefore the trio's {@linkplain Ingest#marks high-water mark} at the time, or 0
 */
public record Mark(long cluster, long givenIn, long sealedBefore, Stub stub) {
    public static Mark read(WireReader in) {
        return new Mark(in.i64(), in.varint(), in.varint(), Stub.read(in));
    }

    public WireWriter write(WireWriter out) {
        return stub.write(out.i64(cluster).varint(givenIn).varint(sealedBefore));
    }

    public String trio() {
        return Shard.trioOf(stub.shard());
    }
}
