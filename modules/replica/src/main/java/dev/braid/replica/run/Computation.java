package dev.braid.replica.run;

import dev.braid.catalog.Partition;
import dev.braid.operators.StageRunner;
import dev.braid.operators.plan.LatestTable;
import dev.braid.replica.Coverage;
import dev.braid.replica.flow.Envelope;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.output.Frame;
import dev.braid.wire.Digest;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The part of a run that lives on worker threads: the runner, and the coverage of the window that it is gathering. */
final class Computation {
    /** One zone's frames for the window, which may be the last over their edge. */
    record Delivery(int edgeIndex, boolean lagged, List<byte[]> frames, boolean last) {}

    /** A part of one trio's share of a table. If it is {@code sliced}, a slice takes only its own keys. */
    record Seed(LatestTable table, boolean sliced, byte[] part) {}

    /** What a step does with the window once it has fed it. */
    enum Ending {
        STAY_OPEN,
        /** It only builds history, so nobody needs its frame. */
        PASS,
        FINISH
    }

    /** One hand-off's work, in the order in which it is done. */
    record Step(
            boolean advance,
            boolean snapshot,
            List<Seed> seeds,
            List<Delivery> deliveries,
            Ending ending,
            List<Integer> partCounts) {}

    /** What came of it. The digest is the whole frame's. */
    record Result(
            @Nullable Snapshot snapshot,
            @Nullable Frame frame,
            @Nullable Digest digest,
            long stateBytes) {}

    private final QueryCode code;
    private final Partition partition;
    private final int stage;
    private final LongConsumer meter;
    private Snapshot origin;
    private @Nullable StageRunner runner;
    private Coverage coverage = Coverage.COMPLETE;

    Computation(QueryCode code, Partition partition, Snapshot origin, LongConsumer meter) {
        this.meter = meter;
        this.code = code;
        this.partition = partition;
        stage = partition.stage();
        this.origin = origin;
    }

    Result perform(Step step) {
        StageRunner running = runner();
        if (step.advance()) running.advance();
        Snapshot snapshot = step.snapshot() ? new Snapshot(running.window(), running.snapshot()) : null;
        for (Seed seed : step.seeds()) running.seed(seed.table(), rowsOf(seed));
        for (Delivery delivery : step.deliveries()) {
            for (byte[] frame : delivery.frames()) {
                Envelope envelope = Envelope.decode(frame);
                if (!delivery.lagged()) coverage = coverage.merge(envelope.coverage());
                running.accept(delivery.edgeIndex(), envelope.payload());
            }
            if (delivery.last()) running.complete(delivery.edgeIndex());
        }
        Coverage covered = coverage;
        if (step.ending() != Ending.STAY_OPEN) coverage = Coverage.COMPLETE;
        if (step.ending() != Ending.FINISH) return new Result(snapshot, null, null, running.stateBytes());
        long window = running.window();
        Frame frame = Frame.divided(window, new Envelope(covered, running.finish()), code, stage, step.partCounts());
        return new Result(snapshot, frame, Digest.of(frame.whole()), running.stateBytes());
    }

    private byte[] rowsOf(Seed seed) {
        byte[] rows = Envelope.decode(seed.part()).payload();
        if (!seed.sliced()) return rows;
        return code.get()
                .slice(seed.table().siteStage(), rows, partition.slices())
                .get(partition.slice());
    }

    private StageRunner runner() {
        if (runner == null) {
            byte[] state = origin.bytes();
            runner = state == null
                    ? code.get().stageRunner(stage, origin.window())
                    : code.get().restore(stage, state);
            origin = Snapshot.empty(origin.window());
            runner.meter(meter);
        }
        return runner;
    }
}
