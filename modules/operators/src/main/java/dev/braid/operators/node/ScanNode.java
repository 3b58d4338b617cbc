package dev.braid.operators.node;

import dev.braid.frame.Batch;
import dev.braid.frame.Column;
import dev.braid.frame.InputOrder;
import dev.braid.frame.LongColumn;
import dev.braid.frame.NetColumn;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.TextColumn;
import dev.braid.frame.Type;
import dev.braid.operators.vector.Boxes;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Selector;
import dev.braid.operators.vector.Vector;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Decodes batches, and emits their rows that fall in the window. Small batches share a chunk. */
public final class ScanNode extends OperatorNode {
    private static final int READ_AHEAD = 32;
    private static final int CACHE_LINE_BYTES = 64;
    private static final int TOUCHED_BYTES = 512;
    private static final int LONG_ROW_BYTES = 256;
    private static final int MOST_KEPT_BYTES = 256 << 10;

    private static final boolean[] NO_NULLS = new boolean[Chunk.ROWS];

    private final WindowContext context;
    private final Schema schema;
    private final Vector[] columns;
    private final Selector selector = new Selector();
    private final int[] inside = new int[Chunk.ROWS];
    private final BitSet unread = new BitSet();
    private final BitSet unreadButTime;
    private Rows decoded;
    private long longRowBytes;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads.
    private int touched;

    /** The source of each decoded row, if that column is read. */
    private String[] rowSources = {};

    public ScanNode(WindowContext context, Schema schema, List<Type> types, BitSet needed) {
        this.context = context;
        this.schema = schema;
        decoded = new Rows(schema);
        columns = new Vector[types.size()];
        for (int c = 0; c <= schema.size(); c++)
            columns[c] = needed.get(c) ? Vector.of(types.get(c)) : Vector.constant(types.get(c), null);
        columns[schema.size() + 1] = Vector.constant(Type.VARCHAR, context.site);
        columns[schema.size() + 2] = Vector.constant(Type.VARCHAR, context.region);
        unread.set(0, schema.size());
        unread.andNot(needed);
        unread.set(schema.size(), !context.feedsLatest || !needed.get(0));
        unreadButTime = (BitSet) unread.clone();
        unreadButTime.clear(0);
    }

    /** The scratch columns of its consumers refer to the texts of their last chunk, which no meter counts. They are then to be made anew. */
    public boolean hasSeenLongTexts() {
        return longRowBytes > MOST_KEPT_BYTES;
    }

    @Override
    public void advance() {
        longRowBytes = 0;
    }

    @Override
    public void absorb(OperatorNode same) {
        longRowBytes += ((ScanNode) same).longRowBytes;
    }

    @Override
    public void finish() {
        var within = new ArrayList<Batch>(context.batches.size());
        var straddling = new ArrayList<Batch>();
        long start = Windows.startMillis(context.window);
        long end = Windows.endMillis(context.window);
        for (Batch batch : context.batches) {
            (batch.from() >= start && batch.until() <= end ? within : straddling).add(batch);
            longRowBytes += Math.max(0, batch.size() - (long) LONG_ROW_BYTES * batch.rowCount());
        }
        scan(within, false);
        scan(straddling, true);
    }

    /** Only batches that reach outside the window need their rows' times looked at. */
    private void scan(List<Batch> batches, boolean checkTimes) {
        for (int b = 0; b < batches.size(); b++) {
            if (b % READ_AHEAD == 0) touch(batches.subList(b, Math.min(batches.size(), b + READ_AHEAD)));
            Batch batch = batches.get(b);
            if (batch.isOnDisk()) scanFromDisk(batch, checkTimes);
            else decode(batch, checkTimes);
        }
        flush(checkTimes);
    }

    /** A window's large batches are in memory one at a time, and only if the node's budget for queries has room. */
    private void scanFromDisk(Batch batch, boolean checkTimes) {
        long bytes = batch.decodedBytes(schema, unread);
        context.holdInput(bytes);
        for (Batch part : batch.parts()) decode(part, checkTimes);
        flush(checkTimes);
        context.holdInput(-bytes);
    }

    private void decode(Batch batch, boolean checkTimes) {
        if (decoded.size() + batch.rowCount() > Chunk.ROWS) flush(checkTimes);
        int first = decoded.size();
        batch.appendTo(decoded, checkTimes ? unreadButTime : unread);
        if (columns[schema.size()].isConstant()) return;
        if (rowSources.length < decoded.size())
            rowSources = Arrays.copyOf(rowSources, Math.max(Chunk.ROWS, decoded.size()));
        Arrays.fill(rowSources, first, decoded.size(), batch.source());
    }

    /** Decoding would wait for memory once in each cache line of each small batch. Here those waits overlap. */
    private void touch(List<Batch> batches) {
        int sum = 0;
        for (Batch batch : batches) {
            byte[] bytes = batch.bytesInMemory();
            for (int at = 0; at < Math.min(bytes.length, TOUCHED_BYTES); at += CACHE_LINE_BYTES) sum += bytes[at];
        }
        touched = sum;
    }

    private void flush(boolean checkTimes) {
        int size = decoded.size();
        for (int from = 0; from < size; from += Chunk.ROWS)
            emitRange(from, Math.min(Chunk.ROWS, size - from), checkTimes);
        decoded.truncate(0);
        if (size > 16 * Chunk.ROWS) {
            decoded = new Rows(schema);
            rowSources = new String[0];
        }
    }

    private void emitRange(int from, int count, boolean checkTimes) {
        int kept = checkTimes ? rowsInWindow(decoded.longs(0).values(), from, count) : count;
        if (kept == 0) return;
        for (int c = 0; c < schema.size(); c++)
            if (!columns[c].isConstant()) copy(decoded.column(c), from, count, columns[c].reset(count));
        if (!unread.get(schema.size())) copyOrder(decoded.order(), from, count);
        Vector source = columns[schema.size()];
        if (!source.isConstant())
            System.arraycopy(rowSources, from, source.reset(count).texts(), 0, count);
        var chunk = new Chunk(columns, count);
        emit(kept == count ? chunk : selector.select(chunk, inside, kept));
    }

    private void copyOrder(InputOrder order, int from, int count) {
        for (int i = 0; i < count; i++) {
            if (order.place(from + i) == InputOrder.NONE) continue;
            columns[0].writableOrder(Vector.OWN_TIME)[i] = order.ownMillis(from + i);
            columns[0].writableOrder(Vector.PLACE)[i] = order.place(from + i);
        }
    }

    /** Lists them in {@link #inside}. */
    private int rowsInWindow(long[] times, int from, int count) {
        long first = Windows.startMillis(context.window);
        long last = Windows.endMillis(context.window) - 1;
        int kept = 0;
        for (int i = 0; i < count; i++) {
            inside[kept] = i;
            kept += (int) (~((times[from + i] - first) | (last - times[from + i])) >>> 63);
        }
        return kept;
    }

    private static void copy(Column column, int from, int count, Vector vector) {
        switch (column) {
            case TextColumn texts -> System.arraycopy(texts.values(), from, vector.texts(), 0, count);
            case NetColumn nets -> {
                nets.unmap(from, count);
                System.arraycopy(nets.highs(), from, vector.lane(Vector.HIGH), 0, count);
                System.arraycopy(nets.lows(), from, vector.lane(Vector.LOW), 0, count);
                widen(nets.shapes(), from, count, vector.lane(Vector.SHAPE));
            }
            case LongColumn longs -> {
                if (vector.type().kind() != Type.Kind.DOUBLE)
                    System.arraycopy(longs.values(), from, vector.values(), 0, count);
                else
                    for (int i = 0; i < count; i++)
                        Boxes.setDouble(vector, i, Double.longBitsToDouble(longs.get(from + i)));
            }
        }
        if (column.mayHaveNulls()) mark(column.nulls(), from, count, vector.writableNulls());
    }

    private static void widen(short[] shapes, int from, int count, long[] lane) {
        for (int i = 0; i < count; i++) lane[i] = shapes[from + i];
    }

    private static void mark(boolean[] nulls, int from, int count, long[] lane) {
        for (int i = 0; i < count; i++) {
            int gap = nulls[from + i] ? 0 : Arrays.mismatch(nulls, from + i, from + count, NO_NULLS, i, count);
            if (gap < 0) return;
            i += gap;
            lane[i] = 1;
        }
    }
}
