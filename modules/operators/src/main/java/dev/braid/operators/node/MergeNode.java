package dev.braid.operators.node;

import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.FrameReader;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.ChunkBuffer;
import dev.braid.operators.vector.Limits;
import dev.braid.operators.vector.Order;
import dev.braid.operators.vector.Sink;
import dev.braid.wire.MalformedException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges an edge's frames by all their keys. A frame that comes alone is merged and sorted already, and needs no table. */
public final class MergeNode extends GroupNode implements InputNode.FrameSink {
    private final FrameReader reader;
    private final int keyCount;
    private final ChunkBuffer lastKey;
    private byte @Nullable [] alone;
    private long aloneBytes;
    private int frames;

    /** Holding the first of several would only leave more to do after the last. */
    private boolean expectsOne = true;

    public MergeNode(Shape shape) {
        super(shape, null, Chunk.everyRow(shape.types().size()), shape.types().size());
        reader = shape.newReader();
        keyCount = shape.types().size();
        lastKey = new ChunkBuffer(Chunk.blankColumns(shape.types()));
    }

    @Override
    public void accept(byte[] frame) {
        if (!FrameReader.hasRows(frame)) reader.read(frame, _ -> {});
        else if (frames++ == 0 && expectsOne && FrameReader.coding(frame) != Coding.QUICK) alone = frame;
        else {
            if (frames > 1 && alone != null) merge(alone);
            alone = null;
            merge(frame);
        }
    }

    @Override
    public void finish() {
        if (frames == 0) alone = null;
        if (!(alone instanceof byte[] frame)) {
            super.finish();
            return;
        }
        refresh();
        aloneBytes = 0;
        lastKey.clear();
        reader.read(frame, this::pass);
        // Another replica may have these groups in several frames, and must stop exactly if this one does.
        if (Limits.isFarBelowTable(aloneBytes)) Limits.checkTable(aloneBytes, LIMITED);
        else merge(frame);
    }

    @Override
    public void sendAgain(Sink sink) {
        if (alone == null) super.sendAgain(sink);
        else reader.read(alone, sink);
    }

    @Override
    public void advance() {
        super.advance();
        expectsOne = frames <= 1;
        frames = 0;
    }

    @Override
    public long workingBytes() {
        return super.workingBytes() + (alone == null ? 0 : alone.length);
    }

    private void merge(byte[] frame) {
        reader.read(frame, chunk -> {
            push(chunk);
            emitted.accept(chunk.size());
        });
    }

    private void pass(Chunk groups) {
        boolean follows = lastKey.size() == 0
                || Order.compareRows(Order.total(List.of(), keyCount), lastKey.rows(), 0, groups, 0) < 0;
        if (!follows || !Order.ascends(groups.range(0, keyCount)))
            throw new MalformedException("a frame's groups are out of order");
        lastKey.clear().append(groups, groups.size() - 1, 1);
        aloneBytes += groups.bytes();
        emit(groups);
    }
}
