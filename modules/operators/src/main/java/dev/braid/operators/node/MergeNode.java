package dev.braid.operators.node;

import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.FrameReader;
import dev.braid.operators.codec.FrameWriter;
import dev.braid.operators.plan.SortKey;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.ChunkBuffer;
import dev.braid.operators.vector.Limits;
import dev.braid.operators.vector.Order;
import dev.braid.operators.vector.Sink;
import dev.braid.operators.vector.Vector;
import dev.braid.wire.MalformedException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Merges frames of groups, each in the order of its keys. It reads them side by side, and merges one short stretch of keys at
 * a time, so its table stays in the processor's cache however many groups there are.
 */
public final class MergeNode extends OperatorNode implements InputNode.FrameSink {
    /** A frame that is being read. */
    private final class Run {
        final FrameReader.Cursor cursor = reader.newCursor();
        final ChunkBuffer lastKey = new ChunkBuffer(Chunk.blankColumns(shape.types()));
        Chunk block = Chunk.EMPTY;
        int next;

        void open(byte[] frame) {
            cursor.open(frame);
            lastKey.clear();
            block = Chunk.EMPTY;
            next = 0;
        }

        /** Whether it has more rows, the first of which is then in its block. */
        boolean fill() {
            if (next < block.size()) return true;
            if (!cursor.hasNext()) return false;
            block = cursor.next();
            next = 0;
            if (!Order.ascends(block.range(0, keyCount))
                    || (lastKey.size() > 0 && Order.compareRows(byKeys, lastKey.rows(), 0, block, 0) >= 0))
                throw new MalformedException("a frame's groups are out of order");
            lastKey.clear().append(block, block.size() - 1, 1);
            return true;
        }

        /** Merges its rows up to and with a key. */
        void mergeThrough(Chunk key) {
            for (boolean more = true; more && fill(); ) {
                int end = endOf(key);
                more = end == block.size();
                if (end - next == block.size()) merge(block);
                else if (end > next)
                    merge(piece.clear().append(block, next, end - next).rows());
                next = end;
            }
        }

        private int endOf(Chunk key) {
            int from = next;
            for (int to = block.size(), probe = to - 1; from < to; probe = (from + to) >>> 1) {
                if (Order.compareRows(byKeys, block, probe, key, 0) > 0) to = probe;
                else from = probe + 1;
            }
            return from;
        }
    }

    private static final String LIMITED = "one window's groups";

    private final Shape shape;
    private final int keyCount;
    private final List<SortKey> byKeys;
    private final FrameReader reader;
    private final int[] ids = new int[Chunk.ROWS];
    private final List<byte[]> frames = new ArrayList<>();
    private final List<Run> runs = new ArrayList<>();
    private final ChunkBuffer piece;
    private Groups groups;
    private long peakWeight;
    private long emittedWeight;
    private boolean sorted;

    public MergeNode(Shape shape) {
        this.shape = shape;
        keyCount = shape.types().size();
        byKeys = Order.total(List.of(), keyCount);
        reader = shape.newReader();
        groups = new Groups(shape);
        piece = new ChunkBuffer(shape.blankColumns());
    }

    /** Makes it emit in the order of its keys. */
    public MergeNode sorted() {
        sorted = true;
        return this;
    }

    /** One with few groups is merged at once, since those may each have a large tally. */
    @Override
    public void accept(byte[] frame) {
        if (FrameReader.coding(frame) == Coding.QUICK) reader.read(frame, this::mergeUnsorted);
        else if (FrameReader.isSmall(frame)) reader.read(frame, this::merge);
        else frames.add(frame);
    }

    @Override
    public void finish() {
        if (!frames.isEmpty() && groups.keys.size() > 0) {
            var early = new FrameWriter(Coding.QUICK);
            flush(true, early);
            frames.add(early.take());
        }
        frames.sort(Comparator.comparingInt(frame -> -frame.length));
        while (runs.size() < frames.size()) runs.add(new Run());
        runs.subList(frames.size(), runs.size()).clear();
        for (int i = 0; i < runs.size(); i++) runs.get(i).open(frames.get(i));
        for (int i = 0; i < runs.size(); i++) follow(runs.get(i), runs.subList(i + 1, runs.size()));
        if (groups.keys.size() > 0) flush(sorted, this::pass);
        frames.clear();
    }

    @Override
    public void advance() {
        emittedWeight = 0;
    }

    @Override
    public long workingBytes() {
        long bytes = groups.bytes() + piece.bytes();
        for (byte[] frame : frames) bytes += frame.length;
        for (Run run : runs) bytes += run.block.bytes();
        return bytes;
    }

    /** Each of the leader's blocks is a stretch. */
    private void follow(Run leader, List<Run> others) {
        while (leader.fill()) {
            Chunk key = leader.lastKey.rows();
            for (Run other : others) other.mergeThrough(key);
            int count = leader.block.size() - leader.next;
            Chunk rest = leader.next == 0
                    ? leader.block
                    : piece.clear().append(leader.block, leader.next, count).rows();
            leader.next += count;
            if (groups.keys.size() == 0) pass(rest);
            else {
                merge(rest);
                flush(sorted, this::pass);
            }
        }
    }

    private void mergeUnsorted(Chunk partial) {
        merge(partial);
        Limits.checkTable(groups.weight(), LIMITED);
    }

    private void merge(Chunk partial) {
        groups.locate(partial.range(0, keyCount), ids);
        groups.states.merge(ids, partial, keyCount);
        emitted.accept(partial.size());
    }

    /** It keeps the table's memory, unless a burst has passed. */
    private void flush(boolean inOrder, Sink sink) {
        if (inOrder) groups.send(groups.sorted(), groups.keys.size(), sink);
        else groups.sendAll(sink);
        long weight = groups.weight();
        peakWeight = Math.max(peakWeight, weight);
        if (peakWeight > 8 * weight + (1 << 20)) {
            groups = new Groups(shape);
            peakWeight = 0;
        } else groups.clear();
    }

    /** Weighs what leaves, since what it holds at once depends on how its producers are sliced. */
    private void pass(Chunk merged) {
        for (Vector column : merged.columns()) {
            emittedWeight +=
                    (long) Long.BYTES * merged.size() * (column.isTally() ? 1 : Math.max(1, column.laneCount()));
            if (column.isTally()) emittedWeight += 3L * Long.BYTES * column.entryCount(merged.size());
        }
        Limits.checkTable(emittedWeight, LIMITED);
        emit(merged);
    }
}
