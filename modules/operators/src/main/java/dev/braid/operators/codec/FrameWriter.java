package dev.braid.operators.codec;

import dev.braid.operators.plan.Program;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Dictionary;
import dev.braid.operators.vector.Selector;
import dev.braid.operators.vector.Sink;
import dev.braid.operators.vector.Vector;
import dev.braid.wire.WireWriter;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes rows: a version, a coding, then blocks, each a row count and its columns. The same chunks give the same bytes,
 * so a frame is canonical if its rows come sorted and in full chunks.
 */
public final class FrameWriter implements Sink {
    static final int HEADER_BYTES = 2;

    private final Coding coding;
    private final LaneCoder coder;
    private final long[] scratch = new long[Chunk.ROWS];
    private WireWriter out;

    public FrameWriter(Coding coding) {
        this.coding = coding;
        coder = coding.newCoder();
        out = start(0);
    }

    @Override
    public void push(Chunk chunk) {
        coder.startBlock();
        writeBlock(chunk);
    }

    private void writeBlock(Chunk chunk) {
        out.varint(chunk.size());
        for (Vector column : chunk.columns()) {
            if (column.isTally()) writeTally(column, chunk.size());
            else writePlain(column, chunk.size());
        }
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

    public boolean isEmpty() {
        return out.size() == HEADER_BYTES;
    }

    public long bytes() {
        return out.array().length;
    }

    private WireWriter start(int expectedBytes) {
        return begin(new WireWriter(expectedBytes + 64));
    }

    private WireWriter begin(WireWriter empty) {
        return empty.u8(Program.ENCODING_VERSION).u8(coding.ordinal());
    }

    private void writePlain(Vector column, int count) {
        boolean anyNull = hasAnyNull(column, count);
        out.bool(anyNull);
        if (anyNull) coder.write(column.nulls(), count, out);
        for (int lane = 0; lane < column.laneCount(); lane++) coder.write(column.lane(lane), count, out);
        if (!column.isText()) return;
        var dictionary = new Dictionary();
        long[] numbers = dictionary.number(column, count, true, scratch);
        out.varint(dictionary.size());
        for (int id = 0; id < dictionary.size(); id++) out.text(dictionary.text(id));
        if (dictionary.size() > 1) coder.write(numbers, count, out);
    }

    private static boolean hasAnyNull(Vector column, int count) {
        if (!column.hasNulls()) return false;
        long[] nulls = column.nulls();
        long any = 0;
        for (int i = 0; i < count; i++) any |= nulls[i];
        return any != 0;
    }

    /** Each row's number of entries, then all the entries in full blocks. */
    private void writeTally(Vector column, int count) {
        long[] starts = column.lane(Vector.START);
        long[] ends = column.lane(Vector.END);
        for (int i = 0; i < count; i++) scratch[i] = ends[i] - starts[i];
        coder.write(scratch, count, out);
        Chunk entries = column.entries();
        boolean isOneBlock = entries.size() <= Chunk.ROWS
                && starts[0] == 0
                && ends[count - 1] == entries.size()
                && Arrays.equals(starts, 1, count, ends, 0, count - 1);
        if (isOneBlock) {
            if (entries.size() > 0) writeBlock(entries);
            return;
        }
        var selector = new Selector();
        var rows = new int[Chunk.ROWS];
        int held = 0;
        for (int i = 0; i < count; i++)
            for (int entry = (int) starts[i]; entry < ends[i]; entry++) {
                rows[held++] = entry;
                if (held < Chunk.ROWS) continue;
                writeBlock(selector.select(entries, rows, held));
                held = 0;
            }
        if (held > 0) writeBlock(selector.select(entries, rows, held));
    }
}
