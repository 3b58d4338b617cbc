package dev.braid.operators.table;

import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.FrameWriter;
import dev.braid.operators.node.Shape;
import dev.braid.operators.node.Slicer;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.SliceKey;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Selector;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Reads a table with a primary key that may not fit in memory, one range of its keys at a time. */
final class KeyedTableScan {
    private static final int NUMBER = 0, LIVE = TableDefinition.LIVE - TableDefinition.NUMBER;

    /** The heap that rows take in a {@link LatestNode} and in a selection from it, for their weight. */
    private static final int BYTES_PER_WEIGHT = 12;

    private final Shape shape;
    private final SliceKey key;
    private final Supplier<LatestNode> emptyTable;
    private final Selector selector = new Selector();

    KeyedTableScan(Shape shape, SliceKey key, Supplier<LatestNode> emptyTable) {
        this.shape = shape;
        this.key = key;
        this.emptyTable = emptyTable;
    }

    /** See {@link dev.braid.operators.Compactor#scan}. */
    void run(List<byte[]> frames, long window, long roomBytes, Consumer<byte[]> live, Consumer<Chunk> deleted) {
        var reader = shape.newReader();
        long weight = frames.stream().mapToLong(reader::weigh).sum();
        long oldestKept = TableDefinition.firstNumber(window - TableDefinition.MOST_DELAY_WINDOWS);
        for (KeyRange range : KeyRange.ALL.split((int) (1 + BYTES_PER_WEIGHT * weight / roomBytes))) {
            LatestNode rows = emptyTable.get();
            for (byte[] frame : frames) reader.read(frame, Slicer.keeping(key, range, rows::store));
            var writer = new FrameWriter(Coding.QUICK);
            rows.sendAll(chunk -> {
                long[] numbers = chunk.column(NUMBER).values(),
                        isLive = chunk.column(LIVE).values();
                int[] shown = IntStream.range(0, chunk.size())
                        .filter(row -> isLive[row] != 0)
                        .toArray();
                int[] hidden = IntStream.range(0, chunk.size())
                        .filter(row -> isLive[row] == 0 && numbers[row] >= oldestKept)
                        .toArray();
                selector.send(chunk, shown, shown.length, writer);
                selector.send(chunk, hidden, hidden.length, deleted::accept);
            });
            live.accept(writer.take());
        }
    }
}
