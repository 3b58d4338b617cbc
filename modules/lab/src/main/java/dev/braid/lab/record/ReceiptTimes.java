package dev.braid.lab.record;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** How long receipts took, in microseconds, for each five seconds of a scenario. */
public final class ReceiptTimes {
    private static final int SECONDS = 5;

    private final SortedMap<Long, Histogram> byFirstSecond = new TreeMap<>();

    public void add(long second, long micros) {
        at(second).recordValue(micros);
    }

    public void addAll(ReceiptTimes other) {
        other.byFirstSecond.forEach((second, micros) -> at(second).add(micros));
    }

    public void addEncoded(SortedMap<Long, byte[]> encoded) throws IOException {
        try {
            for (var entry : encoded.entrySet())
                at(entry.getKey()).add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(entry.getValue()), 0));
        } catch (DataFormatException e) {
            throw new IOException("a load record is damaged", e);
        }
    }

    public SortedMap<Long, byte[]> encode() {
        var encoded = new TreeMap<Long, byte[]>();
        byFirstSecond.forEach((second, micros) -> {
            ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
            int length = micros.encodeIntoCompressedByteBuffer(buffer);
            encoded.put(second, Arrays.copyOf(buffer.array(), length));
        });
        return encoded;
    }

    /** Over every five seconds that overlap the span. */
    public Histogram between(long fromSecond, long untilSecond) {
        var all = new Histogram(2);
        byFirstSecond.subMap(firstOf(fromSecond), untilSecond).values().forEach(all::add);
        return all;
    }

    private Histogram at(long second) {
        return byFirstSecond.computeIfAbsent(firstOf(second), _ -> new Histogram(2));
    }

    private static long firstOf(long second) {
        return second - Math.floorMod(second, SECONDS);
    }
}
