package dev.braid.operators.run;

import dev.braid.frame.Column;
import dev.braid.frame.LongColumn;
import dev.braid.frame.NetColumn;
import dev.braid.frame.Rows;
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
import dev.braid.operators.node.FrameParts;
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
import dev.braid.operators.plan.StageTable;
import dev.braid.operators.plan.TableBranch;
import dev.braid.operators.scan.ScannedGroups;
import dev.braid.operators.scan.Use;
import dev.braid.operators.table.LatestCompactor;
import dev.braid.operators.vector.Boxes;
import dev.braid.operators.vector.Limits;
import dev.braid.operators.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs a plan's stages as pipelines of shared, precompiled loops. No code is generated. */
public final class InterpretedQuery implements CompiledQuery {
    record Prepared(Program program, List<Shape> shapes, List<Partitioning> partitionings) {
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
    final Coding coding;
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
        return new SiteRun(this, stage, region, site);
    }

    @Override
    public StageRunner stageRunner(int stage, long firstWindow) {
        var context = new WindowContext("", "");
        context.window = firstWindow;
        return pipeline(stage, context, Map.of());
    }

    @Override
    public StageRunner restore(int stage, List<byte[]> snapshots, LongConsumer meter) {
        Pipeline pipeline = pipeline(stage, new WindowContext("", ""), Map.of());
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
            byte[] rows = sections.get(i);
            shares.add(FrameParts.of(
                    producer.section(i), producer.program().sliceKey(i), rows, ranges, FrameReader.coding(rows)));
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

    /** @param scanned by operator, the aggregates that it reads from a shared scan */
    Pipeline pipeline(int stage, WindowContext context, Map<Integer, Use> scanned) {
        Prepared it = prepare(stage);
        var builder = new GraphBuilder(
                it.program().operators(),
                it.shapes(),
                it.partitionings(),
                latePaths().in(stage),
                context);
        scanned.forEach((index, use) -> builder.built[index] = builder.add(new ScannedGroups(use)));
        List<Operator> operators = it.program().operators();
        if (operators.getLast() instanceof Operator.Bundle(List<Operator.Output> sections))
            return new Pipeline(
                    context,
                    builder,
                    sections.stream()
                            .map(section -> output(builder, section, stage))
                            .toList(),
                    it,
                    coding);
        int index = operators.size() - 1;
        FrameOutput output;
        if (stage < prepared.length - 1)
            output = output(
                    builder, Outputs.of(plan, stage, other -> prepare(other).program()), stage);
        else output = finalOutput(builder, index, it.program());
        FrameOutput late =
                plan.stages().get(stage).scope() == Stage.Scope.SITE ? null : builder.lateOutput(index, coding);
        return new Pipeline(context, builder, List.of(output), it, coding).passingLateRows(late);
    }

    boolean feedsLatest(int siteStage) {
        return StageTable.all(plan).stream()
                .filter(table -> !table.isOfPanes())
                .anyMatch(table -> StageTable.sources(plan, table.stage(), table.operator())
                        .contains(plan.stages().get(siteStage)));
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

    private FrameOutput output(GraphBuilder builder, Operator.Output output, int stage) {
        boolean dense = coding == Coding.DENSE;
        if (dense
                && plan.hasPassingFrames(stage)
                && prepare(stage).shapes().get(output.input()).aggregation() != null)
            return builder.output(output.input(), List.of(), true, Coding.GROUPS);
        if (!dense || output.resultOrder() == null) return builder.output(output.input(), List.of(), dense, coding);
        return output.tenantColumn() instanceof Integer tenantColumn
                ? builder.tenantsResult(
                        output.input(), output.resultOrder(), output.shownColumns(), tenantColumn, false)
                : builder.result(output.input(), output.resultOrder(), output.shownColumns(), false);
    }

    synchronized Prepared prepare(int stage) {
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
}
