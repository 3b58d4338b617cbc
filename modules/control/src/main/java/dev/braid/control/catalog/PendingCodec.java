package dev.braid.control.catalog;

import dev.braid.catalog.Query;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Encodes the operations that have begun and not ended: handovers, their scripts, and failures. */
final class PendingCodec {
    private static final int NO_SUCCESSOR = 0;
    /** As 0.2 wrote it: with no length, so it can't have later fields. */
    private static final int INLINE_SUCCESSOR = 1;

    private static final int FRAMED_SUCCESSOR = 2;

    /** @param scriptsWithNoText release 0.4 only named the handovers that belong to scripts, so these can't be completed */
    record Handovers(List<Handover> all, List<PendingScript> scriptsWithNoText) {}

    private PendingCodec() {}

    static void writeHandover(WireWriter out, Handover handover) {
        out.text(handover.name()).varint(handover.earliestEnd());
        Query successor = handover.successor();
        out.u8(successor == null ? NO_SUCCESSOR : FRAMED_SUCCESSOR);
        if (successor != null) {
            var plan = new WireWriter();
            var query = new WireWriter();
            QueryCodec.writePlan(plan, successor.plan());
            QueryCodec.writeQuery(query, successor);
            out.bytes(plan.toBytes()).bytes(query.toBytes());
        }
        Fields.writeTexts(out, handover.admits());
        Fields.writeOptional(out, handover.stoppedBecause(), WireWriter::text);
        out.bool(handover.urgent()).varint(handover.sinceVersion());
    }

    static Handovers readHandovers(WireReader in) {
        List<Handover> all = Fields.readList(in, PendingCodec::readHandover);
        List<String> ofScripts = in.remaining() > 0 ? Fields.readTexts(in) : List.of();
        return new Handovers(
                all,
                all.stream()
                        .filter(handover -> ofScripts.contains(handover.name()))
                        .map(handover -> new PendingScript(handover.sinceVersion(), List.of(handover.name()), ""))
                        .toList());
    }

    private static Handover readHandover(WireReader in) {
        String name = in.text();
        long earliestEnd = in.varint();
        Query successor = readSuccessor(in);
        List<String> admits = Fields.readTexts(in);
        String stoppedBecause = Fields.readOptional(in, WireReader::text);
        Handover.Purpose purpose;
        if (stoppedBecause != null) purpose = new Handover.Stop(stoppedBecause);
        else if (successor == null) purpose = new Handover.Drop();
        else if (successor.id() == 0) purpose = new Handover.Replace(successor);
        else purpose = new Handover.Renew(successor, admits);
        return new Handover(name, purpose, earliestEnd, in.bool(), in.varint());
    }

    private static @Nullable Query readSuccessor(WireReader in) {
        return switch (in.u8()) {
            case NO_SUCCESSOR -> null;
            case INLINE_SUCCESSOR -> QueryCodec.readBaseQuery(in, QueryCodec.readBasePlan(in));
            case FRAMED_SUCCESSOR -> {
                QueryPlan plan = QueryCodec.readPlan(new WireReader(in.bytes()));
                yield QueryCodec.readQuery(new WireReader(in.bytes()), plan);
            }
            default -> throw new MalformedException("a handover was written by a later release");
        };
    }

    static void writeScript(WireWriter out, PendingScript script) {
        Fields.writeTexts(out.varint(script.sinceVersion()), script.replaced());
        out.text(script.sql());
    }

    static PendingScript readScript(WireReader in) {
        return new PendingScript(in.varint(), Fields.readTexts(in), in.text());
    }

    static void writeFailures(WireWriter out, SortedMap<Long, PendingStop> failures) {
        out.list(
                failures.entrySet(),
                (_, failure) -> out.varint(failure.getKey())
                        .text(failure.getValue().reason())
                        .varint(failure.getValue().impossibleWindow()));
    }

    static SortedMap<Long, PendingStop> readFailures(WireReader in) {
        var failures = new TreeMap<Long, PendingStop>();
        for (int left = in.bounded(in.remaining()); left > 0; left--)
            failures.put(in.varint(), new PendingStop(in.text(), in.varint()));
        return Collections.unmodifiableSortedMap(failures);
    }
}
