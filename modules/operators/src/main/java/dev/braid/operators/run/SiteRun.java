package dev.braid.operators.run;

import dev.braid.frame.Batch;
import dev.braid.frame.LateRows;
import dev.braid.frame.Schema;
import dev.braid.operators.OpenWindow;
import dev.braid.operators.SiteRunner;
import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.LateFrame;
import dev.braid.operators.node.WindowContext;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.run.InterpretedQuery.Prepared;
import dev.braid.operators.scan.SharedScan;
import dev.braid.operators.scan.Use;
import dev.braid.operators.vector.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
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
        uses = query.coding == Coding.DENSE ? Use.allOf(operators()) : Map.of();
        idle();
    }

    public static SharedScan sharedScan(List<? extends SiteRunner> runners) {
        List<SiteRun> all = runners.stream().map(SiteRun.class::cast).toList();
        if (!all.stream().allMatch(SiteRun::canShare)) throw new IllegalArgumentException("these stages can't share");
        return new SharedScan(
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
        return closing(window, batches, from -> finish(window, from));
    }

    @Override
    public List<Supplier<byte[]>> encoders(long window, List<Batch> batches, List<KeyRange> ranges) {
        return closing(window, batches, from -> encoders(window, from, ranges));
    }

    /** Whatever throws is left half way through a window, so it is not used again. */
    private <T> T closing(long window, List<Batch> batches, Function<@Nullable SharedScan, T> work) {
        try {
            if (canShare()) own().scan(window, batches);
            else context.batches = batches;
            T result = work.apply(own);
            clear();
            return result;
        } catch (RuntimeException | Error failure) {
            idle = null;
            own = null;
            scanBytes = 0;
            throw failure;
        } finally {
            context.batches = List.of();
        }
    }

    private byte[] finish(long window, @Nullable SharedScan from) {
        Pipeline pipeline = idle();
        idle = null;
        context.window = window;
        if (from == null) pipeline.expectBatches();
        else pipeline.readFrom(from);
        byte[] frame = pipeline.finish();
        keep(pipeline);
        return frame;
    }

    private void keep(Pipeline pipeline) {
        idle = pipeline.hasSeenLongTexts() ? null : pipeline;
        idle().clear();
    }

    @Override
    public void clear() {
        isOpen = false;
        if (own != null) own.clear();
        else keep(idle());
    }

    private List<Supplier<byte[]>> encoders(long window, @Nullable SharedScan from, List<KeyRange> ranges) {
        if (ranges.contains(KeyRange.ALL))
            return withWhole(finish(window, from), ranges).stream()
                    .<Supplier<byte[]>>map(part -> () -> part)
                    .toList();
        Prepared it = query.prepare(stage);
        List<FrameOutput> outputs = idle().outputs;
        for (int i = 0; i < outputs.size(); i++) outputs.get(i).keepRows(it.section(i));
        finish(window, from);
        List<List<Supplier<byte[]>>> sections = IntStream.range(0, outputs.size())
                .mapToObj(i -> outputs.get(i).divideKept(it.program().sliceKey(i), ranges))
                .toList();
        return IntStream.range(0, ranges.size())
                .<Supplier<byte[]>>mapToObj(range -> () -> encode(it, sections, range))
                .toList();
    }

    private static byte[] encode(Prepared it, List<List<Supplier<byte[]>>> sections, int range) {
        byte[] part = it.joined(sections.stream()
                        .map(section -> List.of(section.get(range).get()))
                        .toList())
                .getFirst();
        Limits.checkFrame(part.length);
        return part;
    }

    @Override
    public List<Supplier<byte[]>> peek(OpenWindow from, long window, List<KeyRange> ranges) {
        if (canShare()) return encoders(window, from instanceof SharedScan shared ? shared : own(), ranges);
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

    private List<byte[]> withWhole(byte[] frame, List<KeyRange> ranges) {
        var others = new ArrayList<>(ranges);
        others.remove(KeyRange.ALL);
        var parts = new ArrayList<byte[]>(others.isEmpty() ? List.of() : query.slice(stage, frame, others));
        parts.add(ranges.indexOf(KeyRange.ALL), frame);
        return parts;
    }

    private SharedScan own() {
        if (own == null) {
            own = sharedScan(List.of(this));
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
