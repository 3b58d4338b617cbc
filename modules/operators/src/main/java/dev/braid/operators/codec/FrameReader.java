package dev.braid.operators.codec;

import dev.braid.frame.Net;
import dev.braid.frame.Type;
import dev.braid.operators.aggregate.Aggregation;
import dev.braid.operators.aggregate.Forecast;
import dev.braid.operators.vector.Boxes;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Limits;
import dev.braid.operators.vector.RowStore;
import dev.braid.operators.vector.Sink;
import dev.braid.operators.vector.Vector;
import dev.braid.wire.Formats;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decodes what {@link FrameWriter} wrote, a chunk at a time. Other bytes throw {@link MalformedException}. */
public final class FrameReader {
    private static final Coding[] CODINGS = Coding.values();

    /** Stands in for a frame that has been read, so that it isn't kept. */
    private static final WireReader CLOSED = new WireReader(new byte[0]);

    private final @Nullable Aggregation aggregation;
    private final @Nullable LaneCoder[] coders = new LaneCoder[CODINGS.length];
    private final Cursor own;
    private @Nullable Residuals residuals;

    /**
     * @param blank columns of the frames' kinds, which become the reader's own
     * @param aggregation whose states the last of them are, if they are groups
     */
    public FrameReader(Vector[] blank, @Nullable Aggregation aggregation) {
        this.aggregation = aggregation;
        own = new Cursor(blank);
    }

    public void read(byte[] frame, Sink sink) {
        for (Cursor cursor = open(frame); cursor.hasNext(); ) sink.push(cursor.next());
    }

    /** For a reader that may stop early, or pass over blocks. One frame at a time. */
    public Cursor open(byte[] frame) {
        own.open(frame);
        return own;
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

    /** A place in a frame. A block is good until the next is read. */
    public final class Cursor {
        private final Vector[] columns;
        private final @Nullable Vector[] soleTexts;
        private final @Nullable Cursor[] entryCursors;
        private WireReader in = CLOSED;
        private Coding coding = Coding.DENSE;

        private Cursor(Vector[] columns) {
            this.columns = columns;
            soleTexts = new Vector[columns.length];
            entryCursors = new Cursor[columns.length];
        }

        private void open(byte[] frame) {
            in = new WireReader(frame);
            int version = in.u8();
            if (version != Formats.ENCODING) throw new MalformedException("unknown frame format " + version);
            coding = in.oneOf(CODINGS);
            readMoreRows(in);
        }

        public boolean hasNext() {
            if (in.remaining() == 0) in = CLOSED;
            return in.remaining() > 0;
        }

        public Chunk next() {
            return next(_ -> true);
        }

        /** The next block, or no rows if the test refuses a block of groups by its keys. That spares decoding most of it. */
        public Chunk next(Predicate<Chunk> isWanted) {
            int keys = columns.length - (aggregation == null ? 0 : aggregation.width());
            if (coding != Coding.GROUPS) {
                Chunk block = readBlock(columns.length);
                return isWanted.test(block.range(0, keys)) ? block : Chunk.EMPTY;
            }
            if (aggregation == null) throw new MalformedException("a frame of groups is in the place of rows");
            Chunk block = readBlock(keys);
            int length = in.i32();
            if (!isWanted.test(block)) {
                in.skip(length);
                return Chunk.EMPTY;
            }
            int start = in.position();
            Vector[] states = readStates(keys, block.size(), aggregation);
            if (in.position() - start != length) throw new MalformedException("a block's states have another length");
            return block.with(states);
        }

        private Chunk readBlock(int width) {
            int count = in.bounded(Chunk.ROWS);
            if (count == 0) throw new MalformedException("a block has no rows");
            var block = new Vector[width];
            for (int c = 0; c < width; c++) block[c] = read(c, count, null);
            return new Chunk(block, count);
        }

        private Vector[] readStates(int keys, int count, Aggregation of) {
            Vector[] block = Arrays.copyOfRange(columns, keys, columns.length);
            if (count < Residuals.LEAST_ROWS) {
                for (int c = 0; c < block.length; c++) block[c] = read(keys + c, count, null);
                return block;
            }
            if (residuals == null) residuals = new Residuals(new Forecast(of), coder());
            var states = new Chunk(block, count);
            boolean isForetold = residuals.readRows(states, in);
            for (int c : residuals.forecast.order())
                if (isForetold && residuals.forecast.dependsOnRows(c)) {
                    readMarks(block[c].reset(count), count);
                    residuals.read(c, states, in);
                    check(block[c], count);
                } else if (!isForetold || c != residuals.forecast.rowsColumn())
                    block[c] = read(keys + c, count, residuals.rows());
            return block;
        }

        private Vector read(int c, int count, long @Nullable [] groupRows) {
            Vector column = columns[c].reset(count);
            if (column.isTally()) return readTally(c, count, groupRows);
            readMarks(column, count);
            for (int lane = 0; lane < column.laneCount(); lane++) coder().read(in, count, column.lane(lane));
            check(column, count);
            return column.isText() ? readTexts(c, count) : column;
        }

        private void readMarks(Vector column, int count) {
            int marks = in.u8();
            if (marks > FrameWriter.WITH_NULLS + (column.type().equals(Type.TIMESTAMP) ? FrameWriter.WITH_ORDER : 0))
                throw new MalformedException("a frame has a column with unknown lanes");
            if ((marks & FrameWriter.WITH_NULLS) != 0) {
                coder().read(in, count, column.writableNulls());
                checkBelow(column.nulls(), count, 2);
            }
            if ((marks & FrameWriter.WITH_ORDER) != 0)
                for (int lane = 0; lane < Vector.ORDER_LANES; lane++)
                    coder().read(in, count, column.writableOrder(lane));
        }

        private Vector readTexts(int c, int count) {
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
            if (texts.length > 1) coder().read(in, count, numbers);
            checkBelow(numbers, count, texts.length);
            for (int i = 0; i < count; i++) column.texts()[i] = texts[(int) numbers[i]];
            return column;
        }

        private Vector readTally(int c, int count, long @Nullable [] groupRows) {
            Vector column = columns[c];
            long[] starts = column.lane(Vector.START);
            long[] ends = column.lane(Vector.END);
            coder().read(in, count, ends);
            checkBelow(ends, count, Integer.MAX_VALUE);
            long total = 0;
            for (int i = 0; i < count; i++) {
                starts[i] = total;
                ends[i] = total += ends[i];
            }
            Chunk entries = readEntries(c, total);
            if (groupRows != null && total == count) {
                long[] weights = entries.column(1).values();
                for (int i = 0; i < count; i++) weights[i] += groupRows[i];
            }
            column.setEntries(entries);
            return column;
        }

        private Chunk readEntries(int c, long total) {
            List<Type> types = List.of(columns[c].type(), Type.BIGINT);
            Cursor cursor = entryCursors[c];
            if (cursor == null) entryCursors[c] = cursor = new Cursor(Chunk.blankColumns(types));
            cursor.coding = coding;
            var entries = new RowStore(types);
            while (entries.size() < total) {
                cursor.in = in;
                Chunk block = cursor.readBlock(types.size());
                cursor.in = CLOSED;
                if (block.size() == total && entries.size() == 0) return block;
                entries.append(block);
                Limits.checkTable(entries.weight(), "an aggregate's distinct values");
            }
            return entries.rows();
        }

        private LaneCoder coder() {
            LaneCoder coder = coders[coding.ordinal()];
            if (coder == null) coders[coding.ordinal()] = coder = coding.newCoder();
            return coder;
        }
    }

    private static void check(Vector column, int count) {
        switch (column.type().kind()) {
            case BOOLEAN -> checkBelow(column.values(), count, 2);
            case INET, CIDR -> checkBelow(column.lane(Vector.SHAPE), count, 2 * Net.V6);
            case DOUBLE -> {
                for (int i = 0; i < count; i++) Boxes.setDouble(column, i, Double.longBitsToDouble(column.values()[i]));
            }
            case BIGINT, DECIMAL, TIMESTAMP, VARCHAR -> {}
        }
    }

    private static void checkBelow(long[] values, int count, int limit) {
        long outside = 0;
        for (int i = 0; i < count; i++) outside |= values[i] | (limit - 1 - values[i]);
        if (outside < 0) throw new MalformedException("a frame has a value that its column can't hold");
    }
}
