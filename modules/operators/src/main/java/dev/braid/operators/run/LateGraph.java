package dev.braid.operators.run;

import dev.braid.operators.codec.FrameReader;
import dev.braid.operators.codec.LateFrame;
import dev.braid.operators.history.CarryNode;
import dev.braid.operators.node.GroupNode;
import dev.braid.operators.node.InputNode;
import dev.braid.operators.node.OperatorNode;
import dev.braid.operators.node.TopNode;
import dev.braid.operators.node.WindowContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The nodes on a stage's {@link dev.braid.operators.plan.LatePaths}. They run after the others, on one earlier window's rows at a time. */
final class LateGraph {
    private record Delivery(int edge, byte[] rows) {}

    /** Producers first. */
    final List<OperatorNode> nodes = new ArrayList<>();

    private final WindowContext context;
    private final Map<Integer, Consumer<byte[]>> tablesByEdge = new HashMap<>();
    private final Map<Integer, Consumer<byte[]>> nodesByEdge = new HashMap<>();
    private final SortedMap<Long, List<Delivery>> waiting = new TreeMap<>();
    private long waitingBytes;

    LateGraph(WindowContext context) {
        this.context = context;
    }

    /** Has an edge's late rows go straight to a table. */
    void connectTable(int edge, Consumer<byte[]> table) {
        tablesByEdge.merge(edge, table, Consumer::andThen);
    }

    void connect(int edge, InputNode node) {
        nodesByEdge.merge(edge, node::accept, Consumer::andThen);
    }

    void accept(int edge, LateFrame late) {
        tablesByEdge.getOrDefault(edge, _ -> {}).accept(late.rows());
        if (!nodesByEdge.containsKey(edge)) return;
        waiting.computeIfAbsent(late.window(), _ -> new ArrayList<>()).add(new Delivery(edge, late.rows()));
        waitingBytes += late.rows().length;
    }

    /** Once the other nodes have finished. Gives what reaches the output, if the stage passes late rows on. */
    List<byte[]> finish(@Nullable FrameOutput output) {
        var frames = new ArrayList<byte[]>();
        Runnable collect = () -> {
            if (output != null && output.take().getFirst() instanceof byte[] rows && FrameReader.hasRows(rows))
                frames.add(new LateFrame(context.window, rows).encode());
        };
        long present = context.window;
        waiting.forEach((window, deliveries) -> {
            context.window = window;
            for (Delivery delivery : deliveries)
                Objects.requireNonNull(nodesByEdge.get(delivery.edge())).accept(delivery.rows());
            endGroups();
            collect.run();
        });
        context.window = present;
        waiting.clear();
        waitingBytes = 0;
        for (OperatorNode node : nodes) {
            node.finish();
            node.finished = true;
        }
        collect.run();
        for (OperatorNode node : nodes) {
            node.advance();
            node.finished = false;
        }
        return frames;
    }

    long workingBytes() {
        long bytes = waitingBytes;
        for (OperatorNode node : nodes) bytes += node.workingBytes();
        return bytes;
    }

    /** A join that has them on its right waits for all windows, so that its table passes only once. */
    private void endGroups() {
        for (OperatorNode node : nodes)
            if (node instanceof GroupNode || node instanceof TopNode || node instanceof CarryNode) {
                node.finish();
                node.advance();
            }
    }
}
