package dev.braid.frame;

import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import dev.braid.wire.Words;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The columns of a batch, after its {@link ExtraFields} and its {@link InputOrder} if it has those. Each is its null rows, then its values. */
final class BatchColumns {
    private static final int V4_ADDRESS = 32;
    /** An IPv6 shape less its tag. */
    private static final int V6_TAG_OFFSET = Net.V6 - V4_ADDRESS - 1;

    /** These stand where the first column would begin with a 0. */
    private static final int EXTRAS_TAG = 2, ORDER_TAG = 3;

    private BatchColumns() {}

    static void writeExtras(ExtraFields extras, WireWriter out) {
        if (extras.equals(ExtraFields.FORGOTTEN)) out.u8(EXTRAS_TAG).varint(0);
        else if (!extras.isEmpty()) out.u8(EXTRAS_TAG).bytes(extras.toBytes());
    }

    static boolean hasExtras(WireReader in) {
        return in.remaining() > 0 && in.array()[in.position()] == EXTRAS_TAG;
    }

    /** Returns the extra fields that it has passed, if any. */
    static @Nullable WireReader skipExtras(WireReader in) {
        if (!hasExtras(in)) return null;
        in.u8();
        int length = in.bounded(in.remaining());
        return new WireReader(in.array(), in.skip(length), length);
    }

    static void writeOrder(InputOrder order, int count, WireWriter out) {
        if (order.isEmpty()) return;
        var values = new long[count];
        Arrays.setAll(values, order::ownMillis);
        writeLongs(values, count, out.u8(ORDER_TAG));
        Arrays.setAll(values, order::place);
        writeLongs(values, count, out);
    }

    /** Moves on from the extra fields to the first column. The order that it passes goes into {@code order}, unless that is null. */
    private static void readOrder(WireReader in, int count, @Nullable InputOrder order, int first) {
        if (in.remaining() == 0 || in.array()[in.position()] != ORDER_TAG) return;
        in.u8();
        if (order == null) {
            skipLongs(in, count);
            skipLongs(in, count);
        } else order.read(in, first, count);
    }

    private static void skipToColumns(WireReader in, int count) {
        skipExtras(in);
        readOrder(in, count, null, 0);
    }

    /** Added columns at the end are left out while they are empty, so a batch that is sent again keeps its digest. */
    static void write(Rows rows, int @Nullable [] chosen, boolean mayLeaveOut, WireWriter out, Runnable mayDrain) {
        int count = rows.schema().size();
        while (mayLeaveOut && rows.schema().field(count - 1).added() && isAllNull(column(rows, count - 1, chosen)))
            count--;
        for (int c = 0; c < count; c++) {
            Column column = column(rows, c, chosen);
            writeNulls(column, out);
            switch (column) {
                case LongColumn longs -> writeLongs(longs.values(), longs.size(), out);
                case TextColumn texts -> {
                    for (int row = 0; row < texts.size(); row++) {
                        out.text(texts.get(row));
                        mayDrain.run();
                    }
                }
                case NetColumn nets -> writeNets(nets, out);
            }
            mayDrain.run();
        }
    }

    private static Column column(Rows rows, int index, int @Nullable [] chosen) {
        return chosen == null
                ? rows.column(index)
                : rows.column(index).select(rows.schema().field(index).type(), chosen);
    }

    static boolean isAllNull(Column column) {
        for (int row = 0; row < column.size(); row++) if (!column.isNull(row)) return false;
        return true;
    }

    /** Columns that the batch lacks come from its extra fields, and any beyond the schema stay unread. Returns how many it lacked. */
    static int read(WireReader in, int count, Rows rows, BitSet skipped) {
        WireReader extraBytes = skipExtras(in);
        readOrder(in, count, skipped.get(rows.schema().size()) ? null : rows.order(), rows.size());
        ExtraFields extras = null;
        int lacked = 0;
        for (int c = 0; c < rows.schema().size(); c++) {
            Column column = rows.column(c);
            boolean isLacked = in.remaining() == 0;
            if (isLacked) lacked++;
            if (skipped.get(c)) {
                if (c == 0) column.extend(count);
                if (!isLacked) skip(in, column, count);
                continue;
            }
            if (isLacked) {
                if (extras == null && extraBytes != null) extras = ExtraFields.read(extraBytes, count);
                if (extras != null) extras.appendTo(column, rows.schema().field(c), count);
                else for (int row = 0; row < count; row++) column.addNull();
                continue;
            }
            int first = column.extend(count);
            int nullBytes = in.bool() ? (count + 7) / 8 : 0;
            int nullsAt = in.skip(nullBytes);
            if (column instanceof LongColumn longs) readLongs(in, longs.values(), first, count);
            else if (column instanceof NetColumn nets) readNets(in, nets, first, count);
            else ((TextColumn) column).read(in, first, count);
            if (nullBytes > 0) readNulls(in.array(), nullsAt, column, first, count);
        }
        return lacked;
    }

    static boolean endsWithin(WireReader in, int count, Schema schema) {
        skipToColumns(in, count);
        for (int c = 0; c < schema.size() && in.remaining() > 0; c++)
            skip(in, Column.of(schema.field(c).type()), count);
        return in.remaining() == 0;
    }

    /** Passes over the first column, which has no nulls, and writes it with one value throughout. */
    static void replaceTimes(WireReader in, int count, long millis, WireWriter out) {
        int start = in.position();
        skipToColumns(in, count);
        out.raw(in.array(), start, in.position() - start);
        in.bool();
        skipLongs(in, count);
        out.bool(false).signedVarint(millis).u8(1).raw(new byte[count]);
    }

    private static void skip(WireReader in, Column column, int count) {
        in.skip(in.bool() ? (count + 7) / 8 : 0);
        if (column instanceof LongColumn) skipLongs(in, count);
        else if (column instanceof NetColumn) {
            int at = in.position();
            for (int row = 0; row < count; row++) at += 5 + (12 & v6Mask(in.array()[at] & 0xff));
            in.skip(at - in.position());
        } else for (int row = 0; row < count; row++) in.skip(in.bounded(in.remaining()));
    }

    private static void skipLongs(WireReader in, int count) {
        in.varint();
        in.skip(count * in.u8());
    }

    private static void readNulls(byte[] bytes, int at, Column column, int first, int count) {
        for (int from = 0; from < count; from += Byte.SIZE)
            for (int bits = bytes[at++] & 0xff; bits != 0; bits &= bits - 1) {
                int row = from + Integer.numberOfTrailingZeros(bits);
                if (row >= count) throw new MalformedException("a null lies past the last row");
                column.setNull(first + row);
            }
    }

    private static void writeNulls(Column column, WireWriter out) {
        var bitmap = new byte[column.mayHaveNulls() ? (column.size() + 7) / 8 : 0];
        boolean any = false;
        for (int row = 0; row < column.size() && bitmap.length > 0; row++)
            if (column.isNull(row)) {
                bitmap[row >> 3] |= (byte) (1 << (row & 7));
                any = true;
            }
        out.bool(any);
        if (any) out.raw(bitmap);
    }

    /** The least value, a width in bytes, and each value's distance from the least: a loop with no branch. */
    private static void writeLongs(long[] values, int count, WireWriter out) {
        long least = count == 0 ? 0 : values[0];
        long most = least;
        for (int row = 1; row < count; row++) {
            least = Math.min(least, values[row]);
            most = Math.max(most, values[row]);
        }
        int width = Math.max(1, (71 - Long.numberOfLeadingZeros(most - least)) / 8);
        out.signedVarint(least).u8(width).packed(values, count, least, width);
    }

    static void readLongs(WireReader in, long[] values, int first, int count) {
        long least = in.signedVarint();
        int width = in.u8();
        if (width < 1 || width > 8) throw new MalformedException("a column has values of " + width + " bytes");
        in.packed(values, first, count, least, width);
    }

    /** A tag, then 4 bytes or 16. The families come mixed, so these loops don't branch on them. */
    private static void writeNets(NetColumn nets, WireWriter out) {
        for (int row = 0; row < nets.size(); row++) {
            int shape = nets.shapes()[row];
            int v6 = (Net.V6 - 1 - shape) >> 31;
            out.u8(shape - (v6 & V6_TAG_OFFSET));
            out.pair(nets.highs()[row] >>> (32 & ~v6), nets.lows()[row], 4 + (12 & v6));
        }
    }

    private static void readNets(WireReader in, NetColumn nets, int first, int count) {
        byte[] bytes = in.array();
        long[] highs = nets.highs();
        long[] lows = nets.lows();
        short[] shapes = nets.shapes();
        int at = in.position();
        int row = first;
        // Until the first IPv6, no read has to wait for the tag before it.
        for (; row < first + count; row++, at += 5) {
            long word = Words.at(bytes, at);
            if ((word & 0xff) > V4_ADDRESS) break;
            shapes[row] = (short) (word & 0xff);
            highs[row] = word >>> 8 << 32;
            lows[row] = 0;
        }
        for (; row < first + count && at < bytes.length; row++) {
            int tag = bytes[at] & 0xff;
            int v6 = v6Mask(tag);
            shapes[row] = (short) (tag + (v6 & V6_TAG_OFFSET));
            highs[row] = Words.at(bytes, at + 1) << (32 & ~v6);
            lows[row] = Words.at(bytes, at + 9) & v6;
            at += 5 + (12 & v6);
        }
        in.skip(row < first + count ? Integer.MAX_VALUE : at - in.position());
    }

    private static int v6Mask(int tag) {
        return (V4_ADDRESS - tag) >> 31;
    }
}
