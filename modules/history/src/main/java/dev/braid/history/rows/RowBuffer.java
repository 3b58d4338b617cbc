package dev.braid.history.rows;

import dev.braid.frame.Batch;
import dev.braid.frame.Column;
import dev.braid.frame.InputOrder;
import dev.braid.frame.LateRows;
import dev.braid.frame.LongColumn;
import dev.braid.frame.NetColumn;
import dev.braid.frame.OtherFields;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.TextColumn;
import dev.braid.frame.Type;
import dev.braid.history.parquet.ParquetWriter;
import dev.braid.history.store.RawColumns;
import dev.braid.wire.Windows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decoded rows that wait to become a row group. */
final class RowBuffer {
    /** For wide rows and long texts. */
    private static final long MOST_VALUES = 1 << 20, MOST_BATCH_BYTES = 4 << 20;

    /** Engines hold a time as microseconds in 64 bits. */
    private static final long FARTHEST_MILLIS = 9_000_000_000_000_000L;

    private final Rows stored;
    private final Rows own;
    private final Rows unsifted;
    private final TextColumn sources;
    private final TextColumn otherFields;
    private final LongColumn arrivals;
    private final List<NetColumn> addresses = new ArrayList<>();
    private final AddressOrder order = new AddressOrder();
    private long batchBytes;

    RowBuffer(Schema stream) {
        stored = new Rows(RawColumns.of(stream));
        own = new Rows(
                stream,
                IntStream.range(0, stream.size()).mapToObj(stored::column).toArray(Column[]::new));
        unsifted = new Rows(stream);
        sources = stored.texts(stream.size());
        otherFields = stored.texts(stream.size() + 1);
        arrivals = stored.longs(stream.size() + 2);
        for (int c = 0; c < stream.size(); c++) if (own.column(c) instanceof NetColumn nets) addresses.add(nets);
    }

    boolean hasRoomFor(Batch batch) {
        long rows = stored.size() + (long) batch.rowCount();
        return rows <= AddressOrder.MOST_ROWS
                && rows * stored.schema().size() <= MOST_VALUES
                && batchBytes <= MOST_BATCH_BYTES;
    }

    /** Adds the rows that one source's batch has in a window, and returns about how many of its bytes those are. */
    long add(Batch batch, long window) {
        int first = stored.size();
        TextColumn others = OtherFields.of(batch, own.schema());
        boolean isWithin = Windows.of(batch.from()) == window && Windows.of(batch.until() - 1) == window;
        if (isWithin && others == null) batch.appendTo(own);
        else sift(batch, others, each -> each == window);
        long bytes = complete(batch, first);
        if (stored.size() == first) return 0;
        Arrays.fill(arrivals.nulls(), first, stored.size(), true);
        arrivals.setNull(first);
        return bytes;
    }

    long add(LateRows late, long arrival) {
        int first = stored.size();
        sift(
                late.batch(),
                OtherFields.of(late.batch(), own.schema()),
                each -> Collections.binarySearch(late.windows(), each) >= 0);
        long bytes = complete(late.batch(), first);
        Arrays.fill(arrivals.values(), first, stored.size(), Windows.startMillis(arrival));
        return bytes;
    }

    /** The rows stay. Only one large batch makes several groups. */
    void writeTo(ParquetWriter file) throws IOException {
        for (int from = 0; from < stored.size(); from += AddressOrder.MOST_ROWS) {
            int count = Math.min(AddressOrder.MOST_ROWS, stored.size() - from);
            file.write(stored, order.of(addresses.isEmpty() ? null : addresses.getFirst(), from, count), count);
        }
    }

    /** Whether a large batch has made its arrays larger than they need stay. */
    boolean isSwollen() {
        return Math.max(stored.size(), unsifted.column(0).nulls().length) > AddressOrder.MOST_ROWS;
    }

    void clear() {
        stored.truncate(0);
        own.truncate(0);
        batchBytes = 0;
    }

    private void sift(Batch batch, @Nullable TextColumn others, LongPredicate wantedWindow) {
        batch.appendTo(unsifted);
        for (int row = 0; row < unsifted.size(); row++) {
            if (!wantedWindow.test(Windows.of(unsifted.longs(0).get(row)))) continue;
            own.addFrom(unsifted, row);
            if (others != null) otherFields.addFrom(others, row);
        }
        unsifted.truncate(0);
    }

    private long complete(Batch batch, int first) {
        int count = own.size() - first;
        for (NetColumn nets : addresses) nets.unmap(first, count);
        sources.extend(count);
        otherFields.addNulls(own.size() - otherFields.size());
        for (int c = 1; c < own.schema().size(); c++)
            if (own.schema().field(c).type().equals(Type.TIMESTAMP)) setFarTimesAside(c, first);
        setOrderAside(first);
        arrivals.extend(count);
        Arrays.fill(sources.values(), first, first + count, batch.source());
        long bytes = (long) batch.size() * count / Math.max(1, batch.rowCount());
        batchBytes += bytes;
        return bytes;
    }

    private void setOrderAside(int first) {
        for (int row = first; row < own.size(); row++) {
            if (own.order().place(row) == InputOrder.NONE) continue;
            otherFields.values()[row] =
                    OtherFields.withOrder(otherFields.isNull(row) ? null : otherFields.get(row), own, row);
            otherFields.nulls()[row] = false;
        }
    }

    /** One such time would fail every read of its row group. Questions get null for it, and replays find it among the other fields. */
    private void setFarTimesAside(int column, int first) {
        LongColumn times = own.longs(column);
        for (int row = first; row < times.size(); row++) {
            if (times.isNull(row) || (times.get(row) >= -FARTHEST_MILLIS && times.get(row) <= FARTHEST_MILLIS))
                continue;
            otherFields.values()[row] = OtherFields.with(
                    otherFields.isNull(row) ? null : otherFields.get(row),
                    own.schema().field(column).name(),
                    times.get(row));
            otherFields.nulls()[row] = false;
            times.setNull(row);
        }
    }
}
