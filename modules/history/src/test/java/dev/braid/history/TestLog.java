package dev.braid.history;

import dev.braid.frame.Batch;
import dev.braid.frame.LateRows;
import dev.braid.frame.Net;
import dev.braid.frame.NetText;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.ingest.Absences;
import dev.braid.ingest.SealedLog;
import dev.braid.ingest.SealedLog.SealedWindow;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/** A trio's log with rows of every type. Some batches span two windows, and some rows come 100 s late. */
final class TestLog implements SealedLog {
    static final Schema SCHEMA = Schema.parse(
            "ts TIMESTAMP NOT NULL, target INET, n BIGINT, d DOUBLE, price DECIMAL(18, 2), late BOOLEAN, note VARCHAR, net CIDR");

    static final long LATENESS = 100;

    private final TestCluster cluster;
    private final String trio;
    volatile LongUnaryOperator neededFrom = wish -> wish;

    TestLog(TestCluster cluster, String trio) {
        this.cluster = cluster;
        this.trio = trio;
    }

    /** The rows that arrive at a trio in a window, each as a line of CSV. */
    static List<String> expected(String trio, long window) {
        var lines = new ArrayList<String>();
        BiConsumer<Rows, Long> add = (rows, own) -> {
            for (int row = 0; row < rows.size(); row++)
                if (rows.longs(0).get(row) / 1000 == own)
                    lines.add(csvOf(rows, row) + (own == window ? "p" + window / 2 % 3 : "slow") + "," + trio
                            + ",region-" + trio + "," + (own != window));
        };
        add.accept(rowsOf(trio, window / 2 * 2), window);
        if (window % 10 == 0) add.accept(rowsOf(trio + "slow", window - LATENESS), window - LATENESS);
        return lines;
    }

    @Override
    public long sealedBefore() {
        return cluster.next + 1;
    }

    @Override
    public long oldestKept() {
        return cluster.readableFrom;
    }

    @Override
    public void retain(LongUnaryOperator given) {
        neededFrom = given;
    }

    @Override
    public void readWithArrivals(long window, String stream, Consumer<SealedWindow> reply, Runnable gone) {
        if (window < oldestKept()) {
            gone.run();
            return;
        }
        if (cluster.batches != null) {
            reply.accept(new SealedWindow(window, List.of(cluster.batches.apply(window)), List.of(), 0));
            return;
        }
        var late = new LateRows(batchOf("slow", trio + "slow", window - LATENESS), List.of(window - LATENESS));
        reply.accept(new SealedWindow(
                window,
                List.of(batchOf("p" + window / 2 % 3, trio, window / 2 * 2)),
                window % 10 == 0 ? List.of(late) : List.of(),
                window % 10 == 0 ? 1 : 0,
                window % 10 == 0
                        ? new Absences(List.of(slowIn(window)), List.of(slowIn(window - LATENESS)))
                        : Absences.NONE));
    }

    @Override
    public void watch(Runnable listener) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void read(long window, String stream, Consumer<SealedWindow> reply, Runnable gone) {
        throw new UnsupportedOperationException();
    }

    @Override
    public SealedLog delayedBy(long windows) {
        throw new UnsupportedOperationException();
    }

    private static Absences.Stretch slowIn(long window) {
        return new Absences.Stretch("slow", window * 1000, window * 1000 + 1000);
    }

    private static Batch batchOf(String source, String seed, long window) {
        return Batch.of(source, window * 1000, (window + 2) * 1000, false, rowsOf(seed, window));
    }

    private static Rows rowsOf(String seed, long window) {
        var random = new SplittableRandom(window * 31 + seed.hashCode());
        var rows = new Rows(SCHEMA);
        // One batch is larger than a row group.
        int count = seed.equals("a") && window == TestCluster.START + 500 ? 280_000 : random.nextInt(40);
        for (int row = 0; row < count; row++) {
            rows.longs(0).add(window * 1000 + random.nextInt(2000));
            rows.nets(1)
                    .add(
                            random.nextBoolean()
                                    ? new Net((long) random.nextInt(3000) << 35, 0, 32)
                                    : new Net(
                                            0x2001_0db8L << 32 | (long) random.nextInt(4) << 16,
                                            random.nextInt(9),
                                            Net.V6 + 128));
            rows.longs(2).add(random.nextInt(50) == 0 ? random.nextLong() : random.nextInt(1000));
            rows.longs(3).add(Double.doubleToLongBits(random.nextInt(64) / 8.0));
            rows.longs(4).add(random.nextLong(-999_999_999_999_999_999L, 999_999_999_999_999_999L));
            rows.longs(5).add(random.nextInt(2));
            rows.texts(6).add("é😀" + random.nextInt(300));
            rows.nets(7).add(rows.nets(1).get(row).truncate(random.nextInt(129)));
            if (random.nextInt(3) == 0)
                rows.column(random.nextInt(1, SCHEMA.size())).setNull(row);
        }
        return rows;
    }

    static String csvOf(Rows rows, int row) {
        List<Object> values = List.of(
                Instant.ofEpochMilli(rows.longs(0).get(row)),
                NetText.formatAddress(rows.nets(1).get(row)),
                rows.longs(2).get(row),
                Double.longBitsToDouble(rows.longs(3).get(row)),
                BigDecimal.valueOf(rows.longs(4).get(row), 2),
                rows.longs(5).get(row) == 1,
                rows.texts(6).get(row),
                NetText.formatPrefix(rows.nets(7).get(row)));
        var line = new StringBuilder();
        for (int c = 0; c < values.size(); c++)
            line.append(rows.column(c).isNull(row) ? "" : values.get(c)).append(',');
        return line.toString();
    }
}
