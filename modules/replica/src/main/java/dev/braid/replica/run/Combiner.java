package dev.braid.replica.run;

import dev.braid.catalog.Partition;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.Stage;
import dev.braid.overlay.FrameStreams;
import dev.braid.replica.flow.Dataflow;
import dev.braid.replica.flow.FrameEnvelope;
import dev.braid.replica.flow.Horizons;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.flow.TrioGroup;
import dev.braid.replica.protocol.HoldUps;
import dev.braid.replica.resources.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Gives a key range of a {@link TrioGroup}'s frames as one stream, for as long as somebody reads that. It keeps nothing and only goes
 * forward. Whatever else it is asked for it calls gone, and its consumer then reads the trios themselves.
 */
final class Combiner implements FrameStreams.Source, ZoneInput.Listener {
    /** Consumers leave at the first large frame. This bounds what a burst can bring before they have. */
    private static final long MOST_HELD_BYTES = 1 << 20;

    final Partition partition;

    private final StageContext context;

    private final QueryCode code;
    private final FrameStreams.Outlet outlet;
    private final Consumer<String> disputed;
    private final Consumer<Combiner> closed;
    private final TreeSet<Long> wants = new TreeSet<>();
    private final List<ZoneInput> inputs = new ArrayList<>();
    private final Worker worker;
    private Dataflow dataflow;
    private long next;
    private boolean busy;
    private boolean hasNews;

    /** @param partition has the group for its zone, and the {@link KeyRange} for its slice */
    Combiner(
            StageContext context,
            Dataflow dataflow,
            Partition partition,
            QueryCode code,
            FrameStreams.Outlet outlet,
            Consumer<String> disputed,
            Consumer<Combiner> closed) {
        this.context = context;
        this.dataflow = dataflow;
        this.partition = partition;
        this.code = code;
        this.outlet = outlet;
        this.disputed = disputed;
        this.closed = closed;
        worker = new Worker(context.meter(), code, _ -> {
            busy = false;
            giveUp();
        });
    }

    void follow(Dataflow changed) {
        dataflow = changed;
        for (ZoneInput input : inputs) input.connect(List.of(dataflow.trioProducer(partition.in(input.zone))));
        context.loop().defer(this::pump);
    }

    HoldUps holdUps() {
        return inputs.stream().map(input -> input.holdUps(context.poller())).reduce(HoldUps.NONE, HoldUps::and);
    }

    long next() {
        return next;
    }

    void withdraw() {
        close();
        outlet.close();
    }

    @Override
    public void want(long window) {
        wants.add(window);
        context.loop().defer(this::pump);
    }

    @Override
    public void unwant(long window) {
        if (wants.remove(window)) context.loop().defer(this::pump);
    }

    @Override
    public void close() {
        worker.stop();
        wants.clear();
        closeInputs();
        closed.accept(this);
    }

    @Override
    public void arrived(ZoneInput input) {
        hasNews = true;
        if (inputs.stream().mapToLong(ZoneInput::heldBytes).sum() > MOST_HELD_BYTES) giveUp();
        else pump();
    }

    @Override
    public void guessed() {
        hasNews = true;
        pump();
    }

    @Override
    public void gone(long window) {
        giveUp();
    }

    @Override
    public void disputed(String reason) {
        disputed.accept(reason);
    }

    private void pump() {
        if (busy || wants.isEmpty()) return;
        if (inputs.isEmpty()) openInputs();
        while (!wants.isEmpty() && wants.getFirst() < next) outlet.gone(wants.removeFirst());
        for (; !wants.isEmpty() && next < wants.getFirst(); next++) inputs.forEach(ZoneInput::skip);
        // Raised as each frame comes, a limit travels with the acknowledgement.
        long limit = Horizons.limit(code.query(), partition.stage());
        for (ZoneInput input : inputs)
            input.allowBefore(Math.min(limit, Math.min(input.fetchedBefore(), next + 1) + InputBudget.LIVE_WINDOWS));
        if (!wants.contains(next)) return;
        long window = next;
        if (inputs.stream().allMatch(input -> input.readyBytes() >= 0)) {
            next++;
            combine(ZoneInput::take, frame -> {
                worker.endWindow();
                if (wants.remove(window)) outlet.offer(window, frame);
            });
        } else if (hasNews && inputs.stream().allMatch(input -> input.likely() != null)) {
            hasNews = false;
            combine(input -> Objects.requireNonNull(input.likely()), frame -> outlet.guess(window, frame));
        }
    }

    private void combine(Function<ZoneInput, List<byte[]>> framesOf, Consumer<byte[]> done) {
        List<byte[]> frames = inputs.stream().map(framesOf).map(List::getFirst).toList();
        busy = true;
        worker.run(
                true,
                () -> FrameEnvelope.combine(frames, rows -> code.get().combine(partition.stage(), rows)),
                frame -> {
                    busy = false;
                    done.accept(frame);
                    pump();
                });
    }

    private void openInputs() {
        next = wants.getFirst();
        var edge = new Stage.Edge(partition.stage(), false, true, 0);
        for (String trio : TrioGroup.named(partition.zone()).trios())
            inputs.add(new ZoneInput(context, partition, code::isProtected, 0, edge, trio, next, next, this));
        follow(dataflow);
    }

    private void giveUp() {
        closeInputs();
        while (!wants.isEmpty()) outlet.gone(wants.removeFirst());
    }

    private void closeInputs() {
        inputs.forEach(ZoneInput::close);
        inputs.clear();
    }
}
