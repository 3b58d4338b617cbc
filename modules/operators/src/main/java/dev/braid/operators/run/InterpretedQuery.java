package dev.braid.operators.run;

import dev.braid.frame.Batch;
import dev.braid.frame.Column;
import dev.braid.frame.LateRows;
import dev.braid.frame.LongColumn;
import dev.braid.frame.NetColumn;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.TextColumn;
import dev.braid.operators.Compactor;
import dev.braid.operators.CompiledQuery;
import dev.braid.operators.QueryLimitException;
import dev.braid.operators.SiteRunner;
import dev.braid.operators.StageRunner;
import dev.braid.operators.codec.Bundles;
import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.FrameReader;
import dev.braid.operators.codec.FrameWriter;
import dev.braid.operators.codec.LateFrame;
import dev.braid.operators.history.PaneSet;
import dev.braid.operators.history.PanesCompactor;
import dev.braid.operators.node.CanonicalFrames;
import dev.braid.operators.node.Shape;
import dev.braid.operators.node.Slicer;
import dev.braid.operators.node.WindowContext;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.LatePaths;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.Outputs;
import dev.braid.operators.plan.Partitioning;
import dev.braid.operators.plan.Program;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.SliceKey;
import dev.braid.operators.plan.Stage;
import dev.braid.operators.plan.TableBranch;
import dev.braid.operators.table.LatestCompactor;
import dev.braid.operators.vector.Boxes;
import dev.braid.operators.vector.Limits;
import dev.braid.operators.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs a plan's stages as pipelines of shared, precompiled loops. No code is generated. */
public final class InterpretedQuery implements CompiledQuery {
    private record Prepared(Program program, List<Shape> shapes, List<Partitioning> partitionings) {
        Shape output() {
            return shapes.getLast();
        }

        boolean isBundled() {
            return program.operators().getLast() instanceof Operator.Bundle;
        }

        /** A frame that is no bundle counts as its one section. */
        Shape section(int index) {
            return isBundled() ? output().sections().get(index) : output();
        }

        /** Each slice's frame, from each section's parts. */
        List<byte[]> joined(List<List<byte[]>> sections) {
            if (!isBundled()) return sections.getFirst();
            return IntStream.range(0, sections.getFirst().size())
                    .mapToObj(slice -> Bundles.join(
                            sections.stream().map(parts -> parts.get(slice)).toList()))
                    .toList();
        }
    }

    private final QueryPlan plan;
    private final Coding coding;
    private final @Nullable Prepared[] prepared;
    private @Nullable LatePaths latePaths;

    /** With the quick coding, only the final stage's frames are canonical. */
    public InterpretedQuery(QueryPlan plan, Coding coding) {
        this.plan = plan;
        this.coding = coding;
        prepared = new Prepared[plan.stages().size()];
    }

    @Override
    public SiteRunner siteRunner(int stage, String region, String site) {
        for (Operator it : prepare(stage).program().operators())
            if (it.historyWindows() > 0 || it.keepsTable())
                throw new IllegalArgumentException("a site stage can't keep rows between windows");
        return new AtSite(stage, new WindowContext(region, site));
    }

    @Override
    public StageRunner stageRunner(int stage, long firstWindow) {
        var context = new WindowContext("", "");
        context.window = firstWindow;
        return pipeline(stage, context);
    }

    @Override
    public StageRunner restore(int stage, List<byte[]> snapshots, LongConsumer meter) {
        Pipeline pipeline = pipeline(stage, new WindowContext("", ""));
        pipeline.meter(meter);
        pipeline.snapshots.load(snapshots);
        return pipeline;
    }

    @Override
    public boolean dividesState(int stage) {
        Prepared it = prepare(stage);
        List<Operator> operators = it.program().operators();
        return IntStream.range(0, operators.size())
                .filter(index -> operators.get(index).historyWindows() > 0
                        || operators.get(index).keepsTable())
                .noneMatch(index -> it.partitionings().get(index) instanceof Partitioning.Unknown);
    }

    @Override
    public byte[] shareOfTable(int stage, int operator, byte[] rows, int slice, int slices) {
        if (slices == 1) return rows;
        Prepared it = prepare(stage);
        return switch (it.partitionings().get(operator)) {
            case Partitioning.Whole _ -> rows;
            case Partitioning.ByKeys(SliceKey key) -> {
                FrameReader reader = it.shapes().get(operator).newReader();
                BiFunction<byte[], Coding, byte[]> share = (frame, its) -> {
                    var writer = new FrameWriter(its);
                    reader.read(frame, Slicer.keeping(key, new KeyRange(slice, slices), writer));
                    return writer.take();
                };
                if (it.program().operators().get(operator) instanceof Operator.Latest)
                    yield share.apply(rows, Coding.QUICK);
                SortedMap<Long, byte[]> panes = PaneSet.decode(rows);
                panes.replaceAll((_, frame) -> share.apply(frame, Coding.DENSE));
                yield PaneSet.encode(panes);
            }
            case Partitioning.Unknown _ -> throw new QueryLimitException("its table can't be divided among slices");
        };
    }

    @Override
    public Compactor compactor(TableBranch table) {
        Shape shape = prepare(table.siteStage()).output();
        if (table.kept() instanceof Operator.Panes panes) return new PanesCompactor(shape, panes.rollup());
        return new LatestCompactor(
                shape,
                (Operator.Latest) table.kept(),
                plan.stages().get(table.siteStage()).keyedTable() != null);
    }

    @Override
    public List<byte[]> slice(int stage, byte[] frame, List<KeyRange> ranges) {
        if (ranges.equals(List.of(KeyRange.ALL))) return List.of(frame);
        Prepared producer = prepare(stage);
        if (!producer.isBundled() && LateFrame.isOne(frame)) {
            LateFrame late = LateFrame.decode(frame);
            return slice(stage, late.rows(), ranges).stream()
                    .map(rows -> new LateFrame(late.window(), rows).encode())
                    .toList();
        }
        List<byte[]> sections = producer.isBundled() ? Bundles.split(frame) : List.of(frame);
        var shares = new ArrayList<List<byte[]>>();
        for (int i = 0; i < sections.size(); i++) {
            Coding its = producer.isBundled() ? FrameReader.coding(sections.get(i)) : coding;
            shares.add(Slicer.slice(producer.section(i), producer.program().sliceKey(i), sections.get(i), ranges, its));
        }
        return producer.joined(shares);
    }

    @Override
    public byte[] combine(int stage, List<byte[]> frames) {
        return Limits.lifted(() -> CanonicalFrames.combined(prepare(stage).output(), frames));
    }

    @Override
    public Rows resultRows(byte[] frame) {
        var rows = new Rows(plan.output());
        prepare(prepared.length - 1).output().newReader().read(frame, chunk -> {
            for (int c = 0; c < plan.output().size(); c++) append(chunk.column(c), chunk.size(), rows.column(c));
        });
        return rows;
    }

    @Override
    public long moreRows(byte[] frame) {
        return FrameReader.moreRows(frame).stream().mapToLong(Long::longValue).sum();
    }

    @Override
    public OptionalInt tenantIndex() {
        return plan.tenantIndex();
    }

    private static void append(Vector vector, int count, Column column) {
        for (int row = 0; row < count; row++) {
            if (vector.isNull(row)) column.addNull();
            else
                switch (column) {
                    case LongColumn longs -> longs.add(vector.values()[row]);
                    case TextColumn texts -> texts.add(vector.texts()[row]);
                    case NetColumn nets -> nets.add(Boxes.net(vector, row));
                }
        }
    }

    private Pipeline pipeline(int stage, WindowContext context) {
        Prepared it = prepare(stage);
        var builder = new GraphBuilder(
                it.program().operators(),
                it.shapes(),
                it.partitionings(),
                latePaths().in(stage),
                context);
        List<Operator> operators = it.program().operators();
        if (operators.getLast() instanceof Operator.Bundle(List<Operator.Output> sections))
            return new Pipeline(context, builder, outputs(builder, sections, stage), true, coding);
        int index = operators.size() - 1;
        FrameOutput output;
        if (stage < prepared.length - 1)
            output = output(
                    builder, Outputs.of(plan, stage, other -> prepare(other).program()));
        else output = finalOutput(builder, index, it.program());
        FrameOutput late =
                plan.stages().get(stage).scope() == Stage.Scope.SITE ? null : builder.lateOutput(index, coding);
        return new Pipeline(context, builder, List.of(output), false, coding).passingLateRows(late);
    }

    private synchronized LatePaths latePaths() {
        if (latePaths == null) latePaths = new LatePaths(plan);
        return latePaths;
    }

    private FrameOutput finalOutput(GraphBuilder builder, int index, Program program) {
        if (coding != Coding.DENSE) return builder.output(index, program.order(), true, coding);
        if (tenantIndex().isEmpty()) return builder.result(index, program.order(), program.shownColumns(), true);
        return builder.tenantsResult(
                index, program.order(), program.shownColumns(), tenantIndex().getAsInt(), true);
    }

    /** What a final stage reads must have the bytes that its query's own stage would send. */
    private List<FrameOutput> outputs(GraphBuilder builder, List<Operator.Output> sections, int stage) {
        boolean forFinalStage = plan.stages().getLast().inputs().stream().anyMatch(edge -> edge.from() == stage);
        return sections.stream()
                .map(section -> forFinalStage || coding == Coding.QUICK
                        ? output(builder, section)
                        : builder.output(section.input(), List.of(), true, Coding.RELATIVE))
                .toList();
    }

    private FrameOutput output(GraphBuilder builder, Operator.Output output) {
        boolean dense = coding == Coding.DENSE;
        if (!dense || output.resultOrder() == null) return builder.output(output.input(), List.of(), dense, coding);
        return output.tenantColumn() instanceof Integer tenantColumn
                ? builder.tenantsResult(
                        output.input(), output.resultOrder(), output.shownColumns(), tenantColumn, false)
                : builder.result(output.input(), output.resultOrder(), output.shownColumns(), false);
    }

    private synchronized Prepared prepare(int stage) {
        Prepared known = prepared[stage];
        if (known != null) return known;
        Stage planned = plan.stages().get(stage);
        Program program = Program.decode(planned.program());
        List<Shape> shapes = TypeChecker.of(
                program.operators(),
                edge -> prepare(planned.inputs().get(edge).from()).output());
        prepared[stage] = known = new Prepared(
                program,
                shapes,
                Partitioning.of(
                        plan,
                        stage,
                        other -> other == stage ? program : prepare(other).program()));
        return known;
    }

    private final class AtSite implements SiteRunner {
        private static final int LONG_ROW_BYTES = 256;
        private static final int MOST_KEPT_BYTES = 256 << 10;

        private final int stage;
        private final WindowContext context;
        private @Nullable Pipeline idle;
        private @Nullable LongConsumer meter;
        private long longRowBytes;

        AtSite(int stage, WindowContext context) {
            this.stage = stage;
            this.context = context;
            idle = pipeline(stage, context);
        }

        @Override
        public void meter(LongConsumer given) {
            meter = given;
            idle().meter(given);
        }

        @Override
        public byte[] run(long window, List<Batch> batches) {
            // A pipeline that throws is left half way through a window, so it is not used again.
            Pipeline pipeline = idle();
            idle = null;
            context.window = window;
            context.batches = batches;
            byte[] frame = pipeline.finish();
            pipeline.advance();
            context.batches = List.of();
            idle = pipeline;
            noteLongRows(batches);
            letGoOfLongTexts();
            return frame;
        }

        private void noteLongRows(List<Batch> batches) {
            for (Batch batch : batches)
                longRowBytes += Math.max(0, batch.size() - (long) LONG_ROW_BYTES * batch.rowCount());
        }

        /** Each operator's scratch columns refer to the texts of its last chunk, which no meter counts. */
        private void letGoOfLongTexts() {
            if (longRowBytes > MOST_KEPT_BYTES) {
                idle = null;
                idle();
            }
            longRowBytes = 0;
        }

        @Override
        public List<Supplier<byte[]>> encoders(long window, List<Batch> batches, List<KeyRange> ranges) {
            if (ranges.contains(KeyRange.ALL))
                return withWhole(run(window, batches), ranges).stream()
                        .<Supplier<byte[]>>map(part -> () -> part)
                        .toList();
            Prepared it = prepare(stage);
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
        public boolean isDivisible() {
            return coding == Coding.DENSE
                    && Divisibility.isDivisible(prepare(stage).program().operators());
        }

        @Override
        public void scan(long window, List<Batch> share) {
            context.window = window;
            context.batches = share;
            idle().scan();
            noteLongRows(share);
            context.batches = List.of();
        }

        @Override
        public void absorb(SiteRunner other) {
            var share = (AtSite) other;
            idle().absorb(share.idle());
            longRowBytes += share.longRowBytes;
            share.letGoOfLongTexts();
        }

        @Override
        public List<byte[]> runLate(List<LateRows> arrivals) {
            Schema schema = prepare(stage).program().operators().stream()
                    .filter(Operator.Scan.class::isInstance)
                    .map(scan -> ((Operator.Scan) scan).schema())
                    .findFirst()
                    .orElseThrow();
            // A backlog is not to stop a query. The ingest rate bounds it.
            return Limits.lifted(() -> {
                var frames = new ArrayList<byte[]>();
                LateRows.forEachWindow(
                        arrivals, schema, (own, batches) -> frames.add(new LateFrame(own, run(own, batches)).encode()));
                return frames;
            });
        }

        private List<byte[]> withWhole(byte[] frame, List<KeyRange> ranges) {
            var others = new ArrayList<>(ranges);
            others.remove(KeyRange.ALL);
            var parts = new ArrayList<byte[]>(others.isEmpty() ? List.of() : slice(stage, frame, others));
            parts.add(ranges.indexOf(KeyRange.ALL), frame);
            return parts;
        }

        private Pipeline idle() {
            if (idle == null) {
                idle = pipeline(stage, context);
                if (meter != null) idle.meter(meter);
            }
            return idle;
        }
    }
}
