package dev.braid.operators.join;

import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.FrameReader;
import dev.braid.operators.codec.FrameWriter;
import dev.braid.operators.node.InputNode;
import dev.braid.operators.node.OperatorNode;
import dev.braid.operators.node.Shape;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.KeyTable;
import dev.braid.operators.vector.Selector;
import java.util.ArrayList;
import java.util.List;

/** A semi-join of groups on all their keys, before they are merged. They stay encoded, and only blocks with a wanted key are read. */
public final class GroupFetchNode extends OperatorNode implements InputNode.FrameSink {
    private final IndexNode wanted;
    private final int keepsAllUpTo;
    private final FrameReader reader;
    private final FrameWriter pushed = new FrameWriter(Coding.QUICK);
    private final List<byte[]> frames = new ArrayList<>();
    private final Selector selector = new Selector();
    private final int[] ids = new int[Chunk.ROWS];

    /** The window's keys, until they are too many to keep all. */
    private final KeyTable counted;

    private int found;

    /** @param keepsAllUpTo as in {@link dev.braid.operators.plan.Operator.Join} */
    public GroupFetchNode(Shape shape, IndexNode wanted, int keepsAllUpTo) {
        this.wanted = wanted;
        this.keepsAllUpTo = keepsAllUpTo;
        reader = shape.newReader();
        counted = new KeyTable(shape.types());
    }

    @Override
    public void push(Chunk chunk) {
        pushed.push(chunk);
        accept(pushed.take());
    }

    @Override
    public void accept(byte[] frame) {
        frames.add(frame);
        for (FrameReader.Cursor cursor = reader.open(frame); keepsAll() && cursor.hasNext(); )
            cursor.next(keys -> {
                counted.insert(keys, ids);
                return false;
            });
    }

    @Override
    public boolean needsOptionalSources() {
        return keepsAllUpTo > 0 && !keepsAll();
    }

    @Override
    public void finish() {
        for (byte[] frame : frames)
            for (FrameReader.Cursor cursor = reader.open(frame); cursor.hasNext(); )
                if (keepsAll()) emit(cursor.next());
                else {
                    Chunk block = cursor.next(this::listWanted);
                    if (block.size() > 0) emit(selector.select(block, ids, found));
                }
    }

    @Override
    public void advance() {
        frames.clear();
        counted.clear();
    }

    @Override
    public long workingBytes() {
        long bytes = counted.bytes();
        for (byte[] frame : frames) bytes += frame.length;
        return bytes;
    }

    private boolean keepsAll() {
        return keepsAllUpTo > 0 && counted.size() <= keepsAllUpTo;
    }

    private boolean listWanted(Chunk keys) {
        wanted.keys().find(keys, ids);
        int count = 0;
        for (int i = 0; i < keys.size(); i++) if (ids[i] >= 0) ids[count++] = i;
        found = count;
        return count > 0;
    }
}
