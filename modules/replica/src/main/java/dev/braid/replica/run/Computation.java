package dev.braid.replica.run;

import dev.braid.catalog.Partition;
import dev.braid.catalog.TableUse;
import dev.braid.operators.FrozenState;
import dev.braid.operators.StageRunner;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.vector.Limits;
import dev.braid.replica.Coverage;
import dev.braid.replica.flow.FrameEnvelope;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.output.Frame;
import dev.braid.wire.Digest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The part of a run that lives on worker threads: the runner, and the coverage of the window that it is gathering. */
final class Computation {
    /** One zone's frames for the window, which may be the last over their edge. */
    record Delivery(int edgeIndex, boolean lagged, List<byte[]> frames, boolean last) {}

    /** All the frames of one edge for a window that only builds history. */
    record Past(int edgeIndex, long window, List<byte[]> frames) {}

    /** Some of a table's rows, which are worked out on the worker thread. */
    record Seed(int operator, boolean mayHaveOtherSlices, Supplier<byte[]> rows) {}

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
            List<Function<StageRunner, FrozenState>> freezers,
            List<Seed> seeds,
            List<Delivery> deliveries,
            Ending ending,
            List<KeyRange> ranges) {}

    /** What came of it. The digest is the whole frame's. */
    record Result(
            List<FrozenState> frozen,
            @Nullable Frame frame,
            @Nullable Digest digest,
            long stateBytes,
            boolean dividesState,
            Set<Integer> optionalEdges,
            boolean needsOptionalEdges) {}

    private final QueryCode code;
    private final Partition partition;
    private final int stage;
    private final LongConsumer meter;
    private final Map<Integer, Long> tableStarts = new HashMap<>();
    private final List<TableUse> tables;
    private final Limits.Gauge gauge = new Limits.Gauge();
    private Snapshot origin;
    private boolean dividesState;
    private @Nullable StageRunner runner;
    private Coverage coverage = Coverage.COMPLETE;

    /** The window's frames so far, if it may be guessed, and so may have to be taken again. */
    private @Nullable List<Delivery> kept;

    private long keptBytes;

    /** While there is one, the runner has unconfirmed rows. Only {@link #confirm} lets them stay. */
    private @Nullable Result guess;

    Computation(Assignment assignment, Origin start, LongConsumer meter) {
        this.meter = bytes -> meter.accept(bytes + keptBytes);
        code = assignment.code;
        partition = assignment.partition;
        tables = assignment.tableUses();
        for (TableUse use : tables) tableStarts.put(use.operator(), use.table().firstSeenIn());
        start.baselines().forEach((operator, baseline) -> tableStarts.put(operator, baseline.fromWindow()));
        stage = partition.stage();
        origin = start.state();
    }

    Result perform(Step step) {
        return gauge.run(() -> work(step));
    }

    /** Only between windows. Says whether the next may be guessed. */
    boolean allowGuesses(boolean wanted) {
        kept = wanted && runner().canRewind() ? new ArrayList<>() : null;
        keptBytes = 0;
        return kept != null;
    }

    /** What the window would come to with these frames too. It must have begun. */
    Result guess(List<Delivery> assumed, List<KeyRange> ranges) {
        return gauge.run(() -> {
            takeBackGuess();
            runner().divide(Frame.withWhole(ranges));
            assumed.forEach(this::feed);
            guess = end(Ending.FINISH, ranges, List.of());
            return guess;
        });
    }

    /** Only between steps. The frames that the last guess assumed have come, so the window is finished. */
    Result confirm() {
        Result confirmed = Objects.requireNonNull(guess);
        guess = null;
        return confirmed;
    }

    /** Returns how much state it then has. */
    long replay(List<Past> pasts) {
        return gauge.run(() -> {
            for (Past past : pasts)
                runner().replay(
                                past.edgeIndex,
                                past.window,
                                past.frames.stream()
                                        .map(frame ->
                                                FrameEnvelope.decode(frame).payload())
                                        .toList());
            return runner().stateBytes();
        });
    }

    /** See {@link StageRunner#pastWindows}. Only between steps, and after the first. */
    Map<Integer, Integer> pastWindows() {
        return runner().pastWindows();
    }

    /** How near its limits the work has come since the last call. Only between steps. */
    Limits.Strain takeStrain() {
        return gauge.take();
    }

    private Result work(Step step) {
        StageRunner running = runner();
        takeBackGuess();
        if (step.advance()) running.advance();
        List<FrozenState> frozen =
                step.freezers().stream().map(freezer -> freezer.apply(running)).toList();
        running.divide(Frame.withWhole(step.ranges()));
        for (Seed seed : step.seeds()) running.seed(seed.operator(), ownRows(seed));
        for (Delivery delivery : step.deliveries()) {
            if (kept != null && step.ending() == Ending.STAY_OPEN) {
                kept.add(delivery);
                for (byte[] frame : delivery.frames()) keptBytes += frame.length;
            }
            feed(delivery);
        }
        return end(step.ending(), step.ranges(), frozen);
    }

    private void takeBackGuess() {
        if (guess == null) return;
        guess = null;
        runner().rewind();
        Objects.requireNonNull(kept).forEach(this::feed);
    }

    private void feed(Delivery delivery) {
        StageRunner running = runner();
        // An optional input may or may not have come, and what it leaves out reaches the result by the others.
        boolean isCovered = !delivery.lagged() && !running.optionalInputs().contains(delivery.edgeIndex());
        for (byte[] frame : delivery.frames()) {
            FrameEnvelope envelope = FrameEnvelope.decode(frame);
            if (isCovered) coverage = coverage.merge(envelope.coverage());
            running.accept(delivery.edgeIndex(), envelope.payload());
            for (byte[] rows : envelope.late()) running.acceptLate(delivery.edgeIndex(), rows);
        }
        if (delivery.last()) running.complete(delivery.edgeIndex());
    }

    private Result end(Ending ending, List<KeyRange> ranges, List<FrozenState> frozen) {
        StageRunner running = runner();
        Coverage covered = coverage;
        if (ending != Ending.STAY_OPEN) coverage = Coverage.COMPLETE;
        if (ending != Ending.FINISH)
            return new Result(
                    frozen,
                    null,
                    null,
                    running.stateBytes(),
                    dividesState,
                    running.optionalInputs(),
                    running.needsOptionalInputs());
        long window = running.window();
        Frame frame = Frame.of(window, covered, running, code, stage).divided(ranges, code, stage);
        return new Result(
                frozen,
                frame,
                Digest.of(frame.whole()),
                running.stateBytes(),
                dividesState,
                running.optionalInputs(),
                running.needsOptionalInputs());
    }

    private byte[] ownRows(Seed seed) {
        byte[] rows = seed.rows().get();
        return seed.mayHaveOtherSlices()
                ? code.get().shareOfTable(stage, seed.operator(), rows, partition.slice(), partition.slices())
                : rows;
    }

    private StageRunner runner() {
        if (runner == null) {
            runner = origin.isEmpty()
                    ? code.get().stageRunner(stage, origin.window())
                    : code.get().restore(stage, origin.parts(), meter);
            tableStarts.forEach(runner::startTable);
            for (TableUse use : tables) {
                if (use.table().isKeyed()) runner.forgetDeletions(use.operator());
                if (!use.table().hasFinalSums()) runner.reviseSums(use.operator());
            }
            dividesState = code.get().dividesState(stage);
            origin = Snapshot.empty(origin.window());
            runner.meter(meter);
        }
        return runner;
    }
}
