package dev.braid.ingest.overlap;

import dev.braid.cluster.paxos.Acceptor;
import dev.braid.ingest.store.Label;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Where one member stands on two overlapping batches, on disk and on the wire. Members copy these records like batches,
 * so one that has lost its disk gets its promises and votes back with them.
 *
 * @param decided whether the acceptor's value is the verdict
 */
record DisputeRecord(Label low, Label high, Claim onLow, Claim onHigh, Acceptor<Verdict> acceptor, boolean decided) {
    private static final Claim[] CLAIMS = Claim.values();
    private static final Verdict[] VERDICTS = Verdict.values();

    static DisputeRecord read(WireReader in) {
        var record = new DisputeRecord(
                Label.read(in),
                Label.read(in),
                in.oneOf(CLAIMS),
                in.oneOf(CLAIMS),
                Acceptor.read(in, value -> value.oneOf(VERDICTS)),
                in.bool());
        if (!record.low.overlaps(record.high) || (record.decided && record.acceptor.value() == null))
            throw new MalformedException("a dispute lacks its overlap or its verdict");
        return record;
    }

    byte[] toBytes() {
        var out = new WireWriter();
        low.write(out);
        high.write(out);
        out.u8(onLow.ordinal()).u8(onHigh.ordinal());
        acceptor.write(out, (to, verdict) -> to.u8(verdict.ordinal()));
        return out.bool(decided).toBytes();
    }

    Dispute.Id id() {
        return new Dispute.Id(low.key(), high.key());
    }

    @Nullable
    Label loser() {
        Verdict verdict = decided ? acceptor.value() : null;
        return verdict == Verdict.LOW_LOSES ? low : verdict == Verdict.HIGH_LOSES ? high : null;
    }
}
