package dev.braid.operators.codec;

import dev.braid.frame.Type;
import dev.braid.operators.aggregate.Aggregation;
import dev.braid.operators.aggregate.Forecast;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Dictionary;
import dev.braid.operators.vector.Selector;
import dev.braid.operators.vector.Sink;
import dev.braid.operators.vector.Vector;
import dev.braid.wire.Formats;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireWriter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes rows: a version, a coding, then blocks, each a row count and its columns. The same chunks give the same bytes,
 * so a frame is canonical if its rows come sorted and in full chunks.
 */
public final class FrameWriter implements Sink {
    static final int HEADER_BYTES = 2;

    /** The bits of a column's first byte, which say what lanes come before its values. */
    static final int WITH_NULLS = 1, WITH_ORDER = 2;

    private final Coding coding;
    private final LaneCoder coder;
    private final @Nullable Aggregation aggregation;
    private final long[] scratch = new long[Chunk.ROWS];
    private final Vector unforeseenWeights = Vector.of(Type.BIGINT);
    private @Nullable Residuals residuals;
    private WireWriter out;

    public FrameWriter(Coding coding) {
        this(coding, null);
    }

    /** @param aggregation that of the rows' states, which only {@link Coding#GROUPS} needs */
    public FrameWriter(Coding coding, @Nullable Aggregation aggregation) {
        this.coding = coding;
        if (coding == Coding.GROUPS && aggregation == null)
            throw new MalformedException("only groups have this coding");
        this.aggregation = coding == Coding.GROUPS ? aggregation : null;
        coder = coding.newCoder();
        out = start(0);
    }

    @Override
    public void push(Chunk chunk) {
        if (aggregation == null) {
            writeBlock(chunk);
            return;
        }
        int keys = chunk.width() - aggregation.width();
        writeBlock(chunk.range(0, keys));
        // With the length of the states, a reader can pass over them.
        int start = out.i32(0).size();
        writeStates(chunk.range(keys, chunk.width()), aggregation);
        ByteBuffer.wrap(out.array()).order(ByteOrder.LITTLE_ENDIAN).putInt(start - Integer.BYTES, out.size() - start);
    }

    private void writeBlock(Chunk chunk) {
        out.varint(chunk.size());
        for (Vector column : chunk.columns()) write(column, chunk.size(), null);
    }

    private void writeStates(Chunk states, Aggregation of) {
        int count = states.size();
        if (count < Residuals.LEAST_ROWS) {
            for (Vector column : states.columns()) write(column, count, null);
            return;
        }
        if (residuals == null) residuals = new Residuals(new Forecast(of), coder);
        boolean isForetold = residuals.writeRows(states, out);
        for (int c : residuals.forecast.order())
            if (isForetold && residuals.forecast.dependsOnRows(c)) {
                writeMarks(states.column(c), count);
                residuals.write(c, states, out);
            } else if (!isForetold || c != residuals.forecast.rowsColumn())
                write(states.column(c), count, residuals.rows());
    }

    private void write(Vector column, int count, long @Nullable [] rows) {
        if (column.isTally()) writeTally(column, count, rows);
        else writePlain(column, count);
    }

    /** The rows so far. What follows goes into a new frame. */
    public byte[] take() {
        byte[] frame = out.toBytes();
        out = out.array().length > 4 * frame.length + 1024 ? start(frame.length) : begin(out.clear());
        return frame;
    }

    /** What has been written of the frame since the last call, for one that is too large to be held in one array. */
    public byte[] takePiece() {
        byte[] piece = out.toBytes();
        out.clear();
        return piece;
    }

    /** The same frame, saying that it leaves out some rows of a result. Each number follows an empty block, before the real ones. */
    public static byte[] withMoreRows(byte[] frame, List<Long> counts) {
        if (counts.isEmpty()) return frame;
        WireWriter out = new WireWriter(frame.length + 16).raw(frame, 0, HEADER_BYTES);
        for (long rows : counts) out.u8(0).varint(rows);
        return out.raw(frame, HEADER_BYTES, frame.length - HEADER_BYTES).toBytes();
    }

    public long bytes() {
        return out.array().length;
    }

    private WireWriter start(int expectedBytes) {
        return begin(new WireWriter(expectedBytes + 64));
    }

    private WireWriter begin(WireWriter empty) {
        return empty.u8(Formats.ENCODING).u8(coding.ordinal());
    }

    private void writePlain(Vector column, int count) {
        writeMarks(column, count);
        for (int lane = 0; lane < column.laneCount(); lane++) coder.write(column.lane(lane), count, out);
        if (!column.isText()) return;
        var dictionary = new Dictionary();
        long[] numbers = dictionary.number(column, count, true, scratch);
        out.varint(dictionary.size());
        for (int id = 0; id < dictionary.size(); id++) out.text(dictionary.text(id));
        if (dictionary.size() > 1) coder.write(numbers, count, out);
    }

    private void writeMarks(Vector column, int count) {
        long[] nulls = column.nulls();
        boolean anyNull = Vector.anyBits(nulls, count) != 0;
        boolean anyOrder = Vector.anyBits(column.order(Vector.PLACE), count) != 0;
        out.u8((anyNull ? WITH_NULLS : 0) | (anyOrder ? WITH_ORDER : 0));
        if (anyNull) coder.write(nulls, count, out);
        if (anyOrder) for (int lane = 0; lane < Vector.ORDER_LANES; lane++) coder.write(column.order(lane), count, out);
    }

    /** Each row's number of entries, then all the entries in full blocks. If there are as many as groups, each likely weighs its group's rows. */
    private void writeTally(Vector column, int count, long @Nullable [] groupRows) {
        long[] starts = column.lane(Vector.START);
        long[] ends = column.lane(Vector.END);
        for (int i = 0; i < count; i++) scratch[i] = ends[i] - starts[i];
        long[] expected = column.entryCount(count) == count ? groupRows : null;
        coder.write(scratch, count, out);
        Chunk entries = column.entries();
        boolean isOneBlock = entries.size() <= Chunk.ROWS
                && starts[0] == 0
                && ends[count - 1] == entries.size()
                && Arrays.equals(starts, 1, count, ends, 0, count - 1);
        if (isOneBlock) {
            if (entries.size() > 0) writeEntries(entries, expected);
            return;
        }
        var selector = new Selector();
        var rows = new int[Chunk.ROWS];
        int held = 0;
        for (int i = 0; i < count; i++)
            for (int entry = (int) starts[i]; entry < ends[i]; entry++) {
                rows[held++] = entry;
                if (held < Chunk.ROWS) continue;
                writeEntries(selector.select(entries, rows, held), expected);
                held = 0;
            }
        if (held > 0) writeEntries(selector.select(entries, rows, held), expected);
    }

    private void writeEntries(Chunk entries, long @Nullable [] expected) {
        if (expected == null) {
            writeBlock(entries);
            return;
        }
        long[] weights = entries.column(1).values();
        long[] differences = unforeseenWeights.reset(entries.size()).values();
        for (int i = 0; i < entries.size(); i++) differences[i] = weights[i] - expected[i];
        writeBlock(entries.range(0, 1).with(unforeseenWeights));
    }
}
