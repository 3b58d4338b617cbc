package dev.braid.ingest.seal;

import dev.braid.ingest.store.SourceId;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;

/** What a window holds: its batches, and the sources given up on in it. */
public record Seal(BatchSet batches, List<SourceId> missing) {
    public static Seal read(WireReader in) {
        var seal = new Seal(BatchSet.read(in), in.list(SourceId::read));
        // Release 0.2 stored a catalog version here, in votes too.
        in.varint();
        return seal;
    }

    void write(WireWriter out, boolean withKeys) {
        batches.write(out, withKeys);
        writeSources(out, missing);
        out.varint(0);
    }

    Seal with(BatchSet sameBatches) {
        return new Seal(sameBatches, missing);
    }

    static void writeSources(WireWriter out, List<SourceId> sources) {
        out.varint(sources.size());
        for (SourceId source : sources) source.write(out);
    }
}
