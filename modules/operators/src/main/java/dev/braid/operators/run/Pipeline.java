package dev.braid.operators.run;

import dev.braid.operators.FrozenState;
import dev.braid.operators.StageRunner;
import dev.braid.operators.codec.Bundles;
import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.FrameReader;
import dev.braid.operators.codec.LateFrame;
import dev.braid.operators.node.GroupNode;
import dev.braid.operators.node.InputNode;
import dev.braid.operators.node.OperatorNode;
import dev.braid.operators.node.ScanNode;
import dev.braid.operators.node.Seeded;
import dev.braid.operators.node.TopNode;
import dev.braid.operators.node.ValuesNode;
import dev.braid.operators.node.WindowContext;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.run.InterpretedQuery.Prepared;
import dev.braid.operators.scan.ScannedGroups;
import dev.braid.operators.scan.SharedScan;
import dev.braid.operators.table.LatestNode;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Limits;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One partition of a stage, running. */
final class Pipeline implements StageRunner {
    /** Such a frame may have too few rows to be measured by their count. */
    private static final int LARGE_FRAME_BYTES = 256 << 10;

    final Snapshots snapshots;

    private final List<FrameOutput> outputs;
    private final WindowContext context;
    private final List<OperatorNode> nodes;
    private final Map<Integer, List<InputNode>> inputs;
    private final Map<Integer, Seeded> tables;

    private final LateGraph lateGraph;
    private final Set<Integer> optionalInputs;
    private final Map<Integer, InputPast> pasts;
    private final Prepared prepared;
    private final boolean bundled;
    private final boolean replicated;
    private final boolean canRewind;
    private @Nullable FrameOutput lateOutput;
    private List<byte[]> late = List.of();
    private List<KeyRange> ranges = List.of(KeyRange.ALL);

    /** Whether rows of this window may have reached the outputs. */
    private boolean isWriting;

    private @Nullable Map<KeyRange, byte[]> frames;
    private @Nullable LongConsumer meter;
    private int unmeasuredRows;

    Pipeline(WindowContext context, GraphBuilder builder, List<FrameOutput> outputs, Prepared prepared, Coding coding) {
        this.outputs = outputs;
        this.prepared = prepared;
        bundled = prepared.isBundled();
        this.context = context;
        nodes = builder.nodes;
        inputs = builder.inputs;
        tables = builder.tables;
        lateGraph = builder.late;
        snapshots = new Snapshots(context, builder.nodes, builder.sliceKeys, this::emitted);

        replicated = coding == Coding.DENSE;

        for (OperatorNode node : nodes.reversed())
            for (OperatorNode source : node.sources) source.leadsToProbe |= node.leadsToProbe;
        optionalInputs = builder.optionalEdges();
        pasts = builder.pasts();
        canRewind = builder.canRewind();
        context.measureWith(this::measure);
    }

    Pipeline passingLateRows(@Nullable FrameOutput output) {
        lateOutput = output;
        return this;
    }

    @Override
    public List<byte[]> lateRows() {
        return late;
    }

    @Override
    public void forgetDeletions(int operator) {
        if (tables.get(operator) instanceof LatestNode node) node.forgetDeletions();
    }

    @Override
    public void reviseSums(int operator) {
        if (tables.get(operator) instanceof LatestNode node) node.reviseSums();
    }

    @Override
    public Set<Integer> optionalInputs() {
        return optionalInputs;
    }

    @Override
    public boolean needsOptionalInputs() {
        return !optionalInputs.isEmpty() && nodes.stream().anyMatch(OperatorNode::needsOptionalSources);
    }

    @Override
    public long window() {
        return context.window;
    }

    @Override
    public void seed(int operator, byte[] rows) {
        if (tables.get(operator) instanceof Seeded node) node.seed(rows);
        measure();
    }

    @Override
    public void startTable(int operator, long window) {
        if (tables.get(operator) instanceof Seeded node) node.startAt(window);
    }

    @Override
    public byte[] table(int operator) {
        return Objects.requireNonNull(tables.get(operator)).rows();
    }

    @Override
    public void accept(int input, byte[] inputFrame) {
        if (frames != null) throw new IllegalStateException("window " + window() + " has finished");
        List<InputNode> readers = inputs.getOrDefault(input, List.of());
        List<byte[]> sections = bundled ? Bundles.split(inputFrame) : List.of();
        for (InputNode node : readers) node.accept(bundled ? sections.get(node.section) : inputFrame);
        if (!bundled) outputs.getFirst().leaveOut(FrameReader.moreRows(inputFrame));
        if (inputFrame.length >= LARGE_FRAME_BYTES) measure();
    }

    @Override
    public Map<Integer, Integer> pastWindows() {
        return pasts.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, past -> past.getValue().windows()));
    }

    @Override
    public void replay(int input, long window, List<byte[]> frames) {
        context.window = window;
        Objects.requireNonNull(pasts.get(input)).replay(() -> frames.forEach(past -> accept(input, past)));
        context.window++;
        measure();
    }

    @Override
    public void acceptLate(int input, byte[] rows) {
        Limits.lifted(() -> {
            lateGraph.accept(input, LateFrame.decode(rows));
            return this;
        });
        measure();
    }

    /**
     * Which rows wait at a join counts against a limit, and must not depend on the order of inputs. So no left side is
     * drained early, and no right side is called finished.
     */
    @Override
    public void complete(int input) {
        isWriting = true;
        for (InputNode completed : inputs.getOrDefault(input, List.of())) completed.drained = true;
        for (OperatorNode node : nodes) {
            if (isFed(node) && !node.leadsToProbe) drain(node);
            node.anticipate();
        }
    }

    @Override
    public byte[] finish() {
        return Objects.requireNonNull(finishParts().get(KeyRange.ALL));
    }

    @Override
    public void divide(List<KeyRange> wanted) {
        if (isWriting || wanted.equals(ranges)) return;
        ranges = wanted;
        for (int i = 0; i < outputs.size(); i++)
            outputs.get(i).divide(prepared.program().sliceKey(i), wanted);
    }

    @Override
    public Map<KeyRange, byte[]> finishParts() {
        if (frames != null) return frames;
        isWriting = true;
        for (OperatorNode node : nodes) {
            drain(node);
            node.finished = true;
        }
        List<byte[]> parts =
                prepared.joined(outputs.stream().map(FrameOutput::take).toList());
        frames = new TreeMap<>();
        for (int i = 0; i < parts.size(); i++) frames.put(ranges.get(i), parts.get(i));
        if (!lateGraph.nodes.isEmpty()) late = Limits.lifted(() -> lateGraph.finish(lateOutput));
        if (replicated) for (byte[] part : parts) Limits.checkFrame(part.length);
        measure();
        return frames;
    }

    @Override
    public boolean canRewind() {
        return canRewind;
    }

    @Override
    public void rewind() {
        if (!canRewind || frames == null)
            throw new IllegalStateException("window " + window() + " can't be taken back");
        for (OperatorNode node : nodes) {
            node.rewind();
            node.finished = node.drained = false;
        }
        frames = null;
        isWriting = false;
        measure();
    }

    @Override
    public void advance() {
        finishParts();
        clear();
    }

    /** The context has batches that it has yet to read. */
    void expectBatches() {
        for (OperatorNode node : nodes) if (node instanceof ScanNode) node.drained = false;
    }

    /** Its next window's groups are in this scan. */
    void readFrom(SharedScan scan) {
        scan.sort();
        for (OperatorNode node : nodes) if (node instanceof ScannedGroups groups) groups.readFrom(scan);
    }

    boolean hasSeenLongTexts() {
        return nodes.stream().anyMatch(node -> node instanceof ScanNode scan && scan.hasSeenLongTexts());
    }

    /** Takes the context's batches as far as the nodes that gather rows. The stage must be {@linkplain Divisibility divisible}. */
    void scan() {
        for (OperatorNode node : nodes) {
            boolean isDue = switch (node) {
                case ScanNode _, ValuesNode _ -> true;
                case GroupNode _, TopNode _ -> false;
                default -> isFed(node);
            };
            if (!isDue) continue;
            drain(node);
            node.finished = true;
        }
    }

    /** The other stays as it is. */
    void absorb(Pipeline other) {
        for (int i = 0; i < nodes.size(); i++) nodes.get(i).absorb(other.nodes.get(i));
    }

    private static boolean isFed(OperatorNode node) {
        for (OperatorNode source : node.sources) if (!source.drained) return false;
        return node.sources.length > 0;
    }

    void clear() {
        for (OperatorNode node : nodes) {
            node.advance();
            node.finished = node.drained = false;
        }
        frames = null;
        isWriting = false;
        context.window++;
        measure();
    }

    @Override
    public FrozenState freeze() {
        return snapshots.freeze();
    }

    @Override
    public FrozenState checkpoint(boolean mayBeIncrement) {
        return snapshots.checkpoint(mayBeIncrement);
    }

    @Override
    public long stateBytes() {
        long bytes = 0;
        for (OperatorNode node : nodes) bytes += node.stateBytes();
        return bytes;
    }

    @Override
    public void meter(LongConsumer given) {
        meter = given;
        for (OperatorNode node : nodes) node.emitted = this::emitted;
        for (OperatorNode node : lateGraph.nodes) node.emitted = this::emitted;
        measure();
    }

    private static void drain(OperatorNode node) {
        if (!node.drained) node.finish();
        node.drained = true;
    }

    private void emitted(int rows) {
        unmeasuredRows += rows;
        // Measuring visits every node, and in a shared stage hundreds of them pass on the same rows.
        if (unmeasuredRows >= Chunk.ROWS * (1 + nodes.size() / 16)) measure();
    }

    private void measure() {
        unmeasuredRows = 0;
        if (meter == null) return;
        long working = lateGraph.workingBytes();
        for (FrameOutput output : outputs) working += output.bytes();
        for (OperatorNode node : nodes) working += node.workingBytes();
        // A window's tables have spare room, and are copied when they are sorted.
        meter.accept(stateBytes() + context.textBytes() + 2 * working);
    }
}
