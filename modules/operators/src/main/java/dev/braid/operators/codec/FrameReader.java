package dev.braid.operators.codec;

import dev.braid.frame.Net;
import dev.braid.frame.Type;
import dev.braid.operators.plan.Program;
import dev.braid.operators.vector.Boxes;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Limits;
import dev.braid.operators.vector.RowStore;
import dev.braid.operators.vector.Sink;
import dev.braid.operators.vector.Vector;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes what {@link FrameWriter} wrote, a chunk at a time. Other bytes throw {@link MalformedException}. */
public final class FrameReader {
    private static final Coding[] CODINGS = Coding.values();

    private final Vector[] columns;
    private final @Nullable Vector[] soleTexts;
    private final @Nullable FrameReader[] entryReaders;
    private final @Nullable LaneCoder[] coders = new LaneCoder[CODINGS.length];

    /** @param columns blank columns of the frames' kinds, which become the reader's own */
    public FrameReader(Vector[] columns) {
        this.columns = columns;
        soleTexts = new Vector[columns.length];
        entryReaders = new FrameReader[columns.length];
    }

    public void read(byte[] frame, Sink sink) {
        var in = new WireReader(frame);
        int version = in.u8();
        if (version != Program.ENCODING_VERSION) throw new MalformedException("unknown frame format " + version);
        Coding coding = in.oneOf(CODINGS);
        LaneCoder coder = coders[coding.ordinal()];
        if (coder == null) coders[coding.ordinal()] = coder = coding.newCoder();
        readMoreRows(in);
        while (in.remaining() > 0) {
            coder.startBlock();
            sink.push(readBlock(in, coder));
        }
    }

    /** See {@link Vector#weight}. */
    public long weigh(byte[] frame) {
        long[] weight = {0};
        read(frame, chunk -> weight[0] += chunk.weight(0, chunk.size()));
        return weight[0];
    }

    public static boolean hasRows(byte[] frame) {
        return frame.length > FrameWriter.HEADER_BYTES;
    }

    public static Coding coding(byte[] frame) {
        var in = new WireReader(frame);
        in.skip(1);
        return in.oneOf(CODINGS);
    }

    /** See {@link FrameWriter#withMoreRows}. */
    public static List<Long> moreRows(byte[] frame) {
        var in = new WireReader(frame);
        in.skip(FrameWriter.HEADER_BYTES);
        return readMoreRows(in);
    }

    private static List<Long> readMoreRows(WireReader in) {
        var counts = new ArrayList<Long>();
        while (in.remaining() > 0 && in.array()[in.position()] == 0) {
            in.skip(1);
            counts.add(in.varint());
        }
        return counts;
    }

    private Chunk readBlock(WireReader in, LaneCoder coder) {
        int count = in.bounded(Chunk.ROWS);
        if (count == 0) throw new MalformedException("a block has no rows");
        var block = new Vector[columns.length];
        for (int c = 0; c < block.length; c++) {
            columns[c].reset(count);
            block[c] = columns[c].isTally() ? readTally(c, in, coder, count) : readPlain(c, in, coder, count);
        }
        return new Chunk(block, count);
    }

    private Vector readPlain(int c, WireReader in, LaneCoder coder, int count) {
        Vector column = columns[c];
        if (in.bool()) {
            coder.read(in, count, column.writableNulls());
            checkBelow(column.nulls(), count, 2);
        }
        for (int lane = 0; lane < column.laneCount(); lane++) coder.read(in, count, column.lane(lane));
        switch (column.type().kind()) {
            case BOOLEAN -> checkBelow(column.values(), count, 2);
            case INET, CIDR -> checkBelow(column.lane(Vector.SHAPE), count, 2 * Net.V6);
            case DOUBLE -> {
                for (int i = 0; i < count; i++) Boxes.setDouble(column, i, Double.longBitsToDouble(column.values()[i]));
            }
            case VARCHAR -> {
                return readTexts(c, in, coder, count);
            }
            case BIGINT, DECIMAL, TIMESTAMP -> {}
        }
        return column;
    }

    private Vector readTexts(int c, WireReader in, LaneCoder coder, int count) {
        Vector column = columns[c];
        var texts = new String[in.bounded(count)];
        for (int id = 0; id < texts.length; id++) texts[id] = in.text();
        if (texts.length == 1 && !column.hasNulls()) {
            Vector known = soleTexts[c];
            if (known == null || !known.texts()[0].equals(texts[0]))
                soleTexts[c] = known = Vector.constant(Type.VARCHAR, texts[0]);
            return known;
        }
        var numbers = new long[count];
        if (texts.length > 1) coder.read(in, count, numbers);
        checkBelow(numbers, count, texts.length);
        for (int i = 0; i < count; i++) column.texts()[i] = texts[(int) numbers[i]];
        return column;
    }

    private Vector readTally(int c, WireReader in, LaneCoder coder, int count) {
        Vector column = columns[c];
        long[] ends = column.lane(Vector.END);
        coder.read(in, count, ends);
        checkBelow(ends, count, Integer.MAX_VALUE);
        long total = 0;
        for (int i = 0; i < count; i++) {
            column.lane(Vector.START)[i] = total;
            ends[i] = total += ends[i];
        }
        List<Type> types = List.of(column.type(), Type.BIGINT);
        FrameReader reader = entryReaders[c];
        if (reader == null) entryReaders[c] = reader = new FrameReader(Chunk.blankColumns(types));
        var entries = new RowStore(types);
        while (entries.size() < total) {
            Chunk block = reader.readBlock(in, coder);
            if (block.size() == total && entries.size() == 0) {
                column.setEntries(block);
                return column;
            }
            entries.append(block);
            Limits.checkTable(entries.weight(), "an aggregate's distinct values");
        }
        column.setEntries(entries.rows());
        return column;
    }

    private static void checkBelow(long[] values, int count, int limit) {
        long outside = 0;
        for (int i = 0; i < count; i++) outside |= values[i] | (limit - 1 - values[i]);
        if (outside < 0) throw new MalformedException("a frame has a value that its column can't hold");
    }
}
