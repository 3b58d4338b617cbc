package dev.braid.ingest;

import dev.braid.ingest.serve.Intake;
import dev.braid.ingest.store.SourceId;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/** A source's word that it is alive, and needs a failover time for the windows up to {@code until}. It is never stored. */
public record HeadsUp(SourceId source, long until, int failoverMillis) {
    /** As for a batch. */
    public static final long MOST_AHEAD_MILLIS = Intake.MAX_AHEAD_MILLIS;

    /** No heads-up makes a lease longer than this. */
    public static final long LONGEST_LEASE_MILLIS = 5000;

    public static HeadsUp read(WireReader in) {
        return new HeadsUp(SourceId.read(in), in.varint(), in.bounded(Ingest.MOST_FAILOVER_MILLIS));
    }

    public WireWriter write(WireWriter out) {
        source.write(out);
        return out.varint(until).varint(failoverMillis);
    }
}
