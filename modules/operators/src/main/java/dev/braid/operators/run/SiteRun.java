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
import dev.braid.operators.vector.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A site stage, running. */
public final class SiteRun implements SiteRunner {
    private static final int LONG_ROW_BYTES = 256;
    private static final int MOST_KEPT_BYTES = 256 << 10;

    private final InterpretedQuery query;
    private final int stage;
    private final String region;
    private final String site;
    private final WindowContext context;
    private @Nullable Pipeline idle;
    private @Nullable LongConsumer meter;
    private long longRowBytes;
    private long heldBytes;

    SiteRun(InterpretedQuery query, int stage, String region, String site) {
        this.query = query;
        this.stage = stage;
        this.region = region;
        this.site = site;
        context = new WindowContext(region, site);
        idle = query.pipeline(stage, context);
    }

    public static OpenWindow sharedScan(List<SiteRunner> runners) {
        if (runners.size() != 1) throw new IllegalArgumentException("these stages can't share");
        var only = (SiteRun) runners.getFirst();
        return new SiteRun(only.query, only.stage, only.region, only.site);
    }

    @Override
    public void meter(LongConsumer given) {
        meter = given;
        idle().meter(this::hold);
    }

    private void hold(long bytes) {
        heldBytes = bytes;
        if (meter != null) meter.accept(bytes);
    }

    @Override
    public byte[] run(long window, List<Batch> batches) {
        // A pipeline that throws is left half way through a window, so it is not used again.
        Pipeline pipeline = idle();
        idle = null;
        context.window = window;
        context.batches = batches;
        pipeline.expectBatches();
        byte[] frame = pipeline.finish();
        context.batches = List.of();
        idle = pipeline;
        noteLongRows(batches);
        clear();
        return frame;
    }

    private void noteLongRows(List<Batch> batches) {
        for (Batch batch : batches)
            longRowBytes += Math.max(0, batch.size() - (long) LONG_ROW_BYTES * batch.rowCount());
    }

    @Override
    public void clear() {
        // Each operator's scratch columns refer to the texts of its last chunk, which no meter counts.
        if (longRowBytes > MOST_KEPT_BYTES) idle = null;
        longRowBytes = 0;
        idle().clear();
    }

    @Override
    public List<Supplier<byte[]>> encoders(long window, List<Batch> batches, List<KeyRange> ranges) {
        if (ranges.contains(KeyRange.ALL))
            return withWhole(run(window, batches), ranges).stream()
                    .<Supplier<byte[]>>map(part -> () -> part)
                    .toList();
        Prepared it = query.prepare(stage);
        List<FrameOutput> outputs = idle().outputs;
        for (int i = 0; i < outputs.size(); i++) outputs.get(i).keepRows(it.section(i));
        run(window, batches);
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
        var copy = new SiteRun(query, stage, region, site);
        if (meter instanceof LongConsumer given) copy.meter(bytes -> given.accept(heldBytes + bytes));
        copy.idle().absorb(((SiteRun) from).idle());
        List<Supplier<byte[]>> encoders = copy.encoders(window, List.of(), ranges);
        hold(heldBytes);
        return encoders;
    }

    @Override
    public boolean isDivisible() {
        return query.coding == Coding.DENSE && Divisibility.isDivisible(operators());
    }

    @Override
    public void scan(long window, List<Batch> batches) {
        context.window = window;
        context.batches = batches;
        idle().expectBatches();
        idle().scan();
        noteLongRows(batches);
        context.batches = List.of();
    }

    @Override
    public void absorb(OpenWindow other) {
        var share = (SiteRun) other;
        idle().absorb(share.idle());
        longRowBytes += share.longRowBytes;
        share.clear();
    }

    @Override
    public List<byte[]> runLate(List<LateRows> arrivals) {
        Schema schema = operators().stream()
                .filter(Operator.Scan.class::isInstance)
                .map(scan -> ((Operator.Scan) scan).schema())
                .findFirst()
                .orElseThrow();
        // It may still have the open window that has just been peeked at.
        var apart = new SiteRun(query, stage, region, site);
        if (meter instanceof LongConsumer given) apart.meter(bytes -> given.accept(heldBytes + bytes));
        // A backlog is not to stop a query. The ingest rate bounds it.
        return Limits.lifted(() -> {
            var frames = new ArrayList<byte[]>();
            LateRows.forEachWindow(
                    arrivals,
                    schema,
                    (own, batches) -> frames.add(new LateFrame(own, apart.run(own, batches)).encode()));
            hold(heldBytes);
            return frames;
        });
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

    private Pipeline idle() {
        if (idle == null) {
            idle = query.pipeline(stage, context);
            if (meter != null) idle.meter(this::hold);
        }
        return idle;
    }
}
