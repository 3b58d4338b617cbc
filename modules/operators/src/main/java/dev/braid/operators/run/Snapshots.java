package dev.braid.operators.run;

import dev.braid.operators.FrozenState;
import dev.braid.operators.node.OperatorNode;
import dev.braid.operators.node.StateReader;
import dev.braid.operators.node.StateWriter;
import dev.braid.operators.node.WindowContext;
import dev.braid.operators.plan.SliceKey;
import dev.braid.operators.table.LatestNode;
import dev.braid.wire.Formats;
import dev.braid.wire.MalformedException;
import dev.braid.wire.Rope;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads a pipeline's state. A snapshot is a format, a window, and each node's part in turn. A checkpoint has the
 * tables' parts last, as changes, so that several checkpoints in a row can be read as one.
 */
final class Snapshots {
    private static final int SNAPSHOT = Formats.ENCODING;
    private static final int CHECKPOINT = 0x80 | Formats.ENCODING;

    private final WindowContext context;
    private final IntConsumer loaded;
    private final List<OperatorNode> nodes;
    private final Map<OperatorNode, SliceKey> sliceKeys;

    Snapshots(
            WindowContext context,
            List<OperatorNode> nodes,
            Map<OperatorNode, SliceKey> sliceKeys,
            IntConsumer loaded) {
        this.loaded = loaded;
        this.context = context;
        this.nodes = nodes;
        this.sliceKeys = sliceKeys;
    }

    FrozenState freeze() {
        return freeze(nodes);
    }

    FrozenState checkpoint(boolean mayBeIncrement) {
        List<Consumer<StateWriter>> changes = tables().stream()
                .map(table -> table.freezeChanges(!mayBeIncrement))
                .toList();
        return new Checkpoint(freeze(others()), changes, mayBeIncrement);
    }

    /** Only for a new pipeline. Takes snapshots of other keys each, or one run of checkpoints. */
    void load(List<byte[]> snapshots) {
        byte[] first = snapshots.getFirst();
        if (new WireReader(first).u8() != CHECKPOINT) {
            load(nodes, snapshots);
            return;
        }
        byte[] newest = first;
        for (var in = new WireReader(first); in.remaining() > 0; ) {
            expect(CHECKPOINT, in);
            newest = in.bytes();
            for (LatestNode table : tables()) table.loadChanges(new StateReader(List.of(in), null, loaded));
        }
        load(others(), List.of(newest));
    }

    private FrozenState freeze(List<OperatorNode> chosen) {
        long window = context.window;
        List<Consumer<StateWriter>> states =
                chosen.stream().map(OperatorNode::freeze).toList();
        List<@Nullable SliceKey> keys = chosen.stream().map(sliceKeys::get).toList();
        return (slice, slices, pause, out) -> {
            out.add(new WireWriter().u8(SNAPSHOT).signedVarint(window).toBytes());
            for (int i = 0; i < states.size(); i++)
                states.get(i).accept(new StateWriter(out, keys.get(i), slice, slices, pause));
        };
    }

    private void load(List<OperatorNode> chosen, List<byte[]> snapshots) {
        List<WireReader> readers = snapshots.stream().map(WireReader::new).toList();
        var windows = new TreeSet<Long>();
        for (WireReader in : readers) {
            expect(SNAPSHOT, in);
            windows.add(in.signedVarint());
        }
        if (windows.size() != 1) throw new MalformedException("the snapshots are of the windows " + windows);
        context.window = windows.first();
        for (OperatorNode node : chosen) node.load(new StateReader(readers, sliceKeys.get(node), loaded));
        for (WireReader in : readers)
            if (in.remaining() > 0) throw new MalformedException("the snapshot is of another stage");
    }

    private static void expect(int format, WireReader in) {
        int found = in.u8();
        if (found != format) throw new MalformedException("unknown snapshot format " + found);
    }

    private List<LatestNode> tables() {
        return nodes.stream()
                .filter(LatestNode.class::isInstance)
                .map(LatestNode.class::cast)
                .toList();
    }

    private List<OperatorNode> others() {
        return nodes.stream().filter(node -> !(node instanceof LatestNode)).toList();
    }

    private record Checkpoint(FrozenState others, List<Consumer<StateWriter>> changes, boolean isIncrement)
            implements FrozenState {
        @Override
        public void write(int slice, int slices, Runnable pause, Rope out) {
            if (slices != 1) throw new IllegalArgumentException("a checkpoint is not divided");
            var rest = new Rope();
            others.write(0, 1, pause, rest);
            out.add(new WireWriter().u8(CHECKPOINT).toBytes()).addWithLength(rest);
            for (Consumer<StateWriter> table : changes) table.accept(new StateWriter(out, null, 0, 1, pause));
        }
    }
}
