package dev.braid.ingest.seal;

import dev.braid.ingest.store.SourceId;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * What a window holds: its batches, and the sources given up on in it.
 *
 * @param newcomers those of the missing that began in the window, and owe nothing before their first batch in the seal
 */
public record Seal(BatchSet batches, List<SourceId> missing, List<SourceId> newcomers) {
    /** Stands where release 0.2 stored a catalog version, in votes too, and later ones 0. */
    private static final long NEWCOMERS_FOLLOW = Long.MAX_VALUE;

    public Seal(BatchSet batches, List<SourceId> missing) {
        this(batches, missing, List.of());
    }

    public static Seal read(WireReader in) {
        BatchSet batches = BatchSet.read(in);
        List<SourceId> missing = in.list(SourceId::read);
        var newcomers = new ArrayList<SourceId>();
        if (in.varint() == NEWCOMERS_FOLLOW) for (SourceId source : missing) if (in.bool()) newcomers.add(source);
        return new Seal(batches, missing, List.copyOf(newcomers));
    }

    void write(WireWriter out, boolean withKeys) {
        batches.write(out, withKeys);
        writeSources(out, missing);
        out.varint(newcomers.isEmpty() ? 0 : NEWCOMERS_FOLLOW);
        Set<SourceId> marked = Set.copyOf(newcomers);
        if (!marked.isEmpty()) for (SourceId source : missing) out.bool(marked.contains(source));
    }

    Seal with(BatchSet sameBatches) {
        return new Seal(sameBatches, missing, newcomers);
    }

    static void writeSources(WireWriter out, List<SourceId> sources) {
        out.varint(sources.size());
        for (SourceId source : sources) source.write(out);
    }
}
