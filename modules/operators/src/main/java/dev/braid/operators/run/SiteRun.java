package dev.braid.operators.run;

import dev.braid.frame.Batch;
import dev.braid.frame.LateRows;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.operators.OpenWindow;
import dev.braid.operators.SiteRunner;
import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.LateFrame;
import dev.braid.operators.node.WindowContext;
import dev.braid.operators.plan.AggregateCall;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.scan.SharedScan;
import dev.braid.operators.scan.Use;
import dev.braid.operators.vector.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A site stage, running. If it can, it leaves its rows to a {@link SharedScan}, and its pipeline begins with their groups. */
public final class SiteRun implements SiteRunner {
    private final InterpretedQuery query;
    private final int stage;
    private final String region;
    private final String site;
    private final WindowContext context;
    private final Map<Integer, Use> uses;
    private @Nullable Pipeline idle;

    /** For this stage alone. It takes no room while the stage reads another. */
    private @Nullable SharedScan own;

    private @Nullable LongConsumer meter;
    private long pipelineBytes;
    private long scanBytes;
    private boolean isOpen;

    SiteRun(InterpretedQuery query, int stage, String region, String site) {
        this.query = query;
        this.stage = stage;
        this.region = region;
        this.site = site;
        context = new WindowContext(region, site);
        context.feedsLatest = query.feedsLatest(stage);
        // A shared scan drops the rows' input order.
        boolean needsOrder = context.feedsLatest && operators().stream().anyMatch(SiteRun::takesGreatestTime);
        uses = query.coding == Coding.DENSE && !needsOrder ? Use.allOf(operators()) : Map.of();
        idle();
    }

    private static boolean takesGreatestTime(Operator operator) {
        return operator instanceof Operator.Aggregate aggregate
                && aggregate.calls().stream()
                        .anyMatch(call -> call.kind() == AggregateCall.Kind.MAX
                                && call.type().equals(Type.TIMESTAMP));
    }

    public static Supplier<SharedScan> sharedScans(List<? extends SiteRunner> runners) {
        List<SiteRun> all = runners.stream().map(SiteRun.class::cast).toList();
        if (!all.stream().allMatch(SiteRun::canShare)) throw new IllegalArgumentException("these stages can't share");
        return SharedScan.plan(
                all.stream().flatMap(SiteRun::schemas).toList(),
                all.stream().flatMap(run -> run.uses.values().stream()).toList(),
                all.getFirst().region,
                all.getFirst().site);
    }

    @Override
    public boolean canShare() {
        return !uses.isEmpty();
    }

    @Override
    public void meter(LongConsumer given) {
        meter = given;
        idle().meter(this::holdForPipeline);
    }

    private void holdForPipeline(long bytes) {
        pipelineBytes = bytes;
        holdBeside(0);
    }

    private void holdBeside(long bytes) {
        if (meter != null) meter.accept(pipelineBytes + scanBytes + bytes);
    }

    @Override
    public byte[] run(long window, List<Batch> batches) {
        return encoders(window, batches, List.of(KeyRange.ALL)).getFirst().get();
    }

    @Override
    public List<Supplier<byte[]>> encoders(long window, List<Batch> batches, List<KeyRange> ranges) {
        // Whatever throws is left half way through a window, so it is not used again.
        try {
            if (canShare()) own().scan(window, batches);
            else context.batches = batches;
            List<Supplier<byte[]>> result = encoders(window, own, ranges);
            clear();
            return result;
        } catch (RuntimeException | Error failure) {
            idle = null;
            dropOwn();
            throw failure;
        } finally {
            context.batches = List.of();
        }
    }

    private List<Supplier<byte[]>> encoders(long window, @Nullable SharedScan from, List<KeyRange> ranges) {
        Pipeline pipeline = idle();
        idle = null;
        context.window = window;
        if (from == null) pipeline.expectBatches();
        else pipeline.readFrom(from);
        pipeline.divide(ranges);
        Map<KeyRange, byte[]> parts = pipeline.finishParts();
        keep(pipeline);
        return ranges.stream()
                .map(parts::get)
                .<Supplier<byte[]>>map(part -> () -> part)
                .toList();
    }

    private void keep(Pipeline pipeline) {
        idle = pipeline.hasSeenLongTexts() ? null : pipeline;
        idle().clear();
    }

    @Override
    public void clear() {
        isOpen = false;
        if (own != null) own.clear();
        else if (!canShare()) keep(idle());
    }

    @Override
    public List<Supplier<byte[]>> peek(OpenWindow from, long window, List<KeyRange> ranges) {
        if (from instanceof SharedScan shared) {
            if (!isOpen) dropOwn();
            return encoders(window, shared, ranges);
        }
        if (canShare()) return encoders(window, own(), ranges);
        SiteRun copy = apart();
        copy.idle().absorb(idle());
        List<Supplier<byte[]>> encoders = copy.encoders(window, List.of(), ranges);
        holdBeside(0);
        return encoders;
    }

    @Override
    public boolean isDivisible() {
        return canShare() || (query.coding == Coding.DENSE && Divisibility.isDivisible(operators()));
    }

    @Override
    public void scan(long window, List<Batch> batches) {
        isOpen = true;
        if (canShare()) {
            own().scan(window, batches);
            return;
        }
        context.window = window;
        context.batches = batches;
        idle().expectBatches();
        idle().scan();
        context.batches = List.of();
    }

    @Override
    public void absorb(OpenWindow other) {
        isOpen = true;
        var share = (SiteRun) other;
        if (canShare()) own().absorb(share.own());
        else idle().absorb(share.idle());
        share.clear();
    }

    @Override
    public List<byte[]> runLate(List<LateRows> arrivals) {
        SiteRun runner = isOpen ? apart() : this;
        // A backlog is not to stop a query. The ingest rate bounds it.
        return Limits.lifted(() -> {
            var frames = new ArrayList<byte[]>();
            LateRows.forEachWindow(
                    arrivals,
                    schemas().findFirst().orElseThrow(),
                    (window, batches) -> frames.add(new LateFrame(window, runner.run(window, batches)).encode()));
            holdBeside(0);
            return frames;
        });
    }

    /** Another runner, for work that must leave the open window as it is. */
    private SiteRun apart() {
        var other = new SiteRun(query, stage, region, site);
        other.meter(this::holdBeside);
        return other;
    }

    private Stream<Schema> schemas() {
        return operators().stream()
                .filter(Operator.Scan.class::isInstance)
                .map(scan -> ((Operator.Scan) scan).schema());
    }

    private List<Operator> operators() {
        return query.prepare(stage).program().operators();
    }

    private void dropOwn() {
        own = null;
        scanBytes = 0;
    }

    private SharedScan own() {
        if (own == null) {
            own = sharedScans(List.of(this)).get();
            own.meter(bytes -> {
                scanBytes = bytes;
                holdBeside(0);
            });
        }
        return own;
    }

    private Pipeline idle() {
        if (idle == null) {
            idle = query.pipeline(stage, context, uses);
            if (meter != null) idle.meter(this::holdForPipeline);
        }
        return idle;
    }
}
