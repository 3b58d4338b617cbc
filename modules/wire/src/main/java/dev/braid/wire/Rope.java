package dev.braid.wire;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/** Bytes in pieces, which grow without being copied. */
public final class Rope {
    private final TreeMap<Integer, byte[]> pieces = new TreeMap<>();
    private final LongConsumer meter;
    private int size;

    public Rope() {
        this(_ -> {});
    }

    /** The meter hears the length of each piece, and may refuse it by throwing. */
    public Rope(LongConsumer meter) {
        this.meter = meter;
    }

    /** The piece must not change afterwards. */
    public Rope add(byte[] piece) {
        meter.accept(piece.length);
        if (piece.length > 0) pieces.put(size, piece);
        size = Math.addExact(size, piece.length);
        return this;
    }

    /** Adds what {@link WireWriter#bytes} would. */
    public void addWithLength(Rope other) {
        add(new WireWriter().varint(other.size).toBytes());
        other.pieces.values().forEach(this::add);
    }

    public int size() {
        return size;
    }

    public byte[] read(int offset, int length) {
        var bytes = new byte[length];
        for (int done = 0; done < length; ) {
            Map.Entry<Integer, byte[]> piece = Objects.requireNonNull(pieces.floorEntry(offset + done));
            int start = offset + done - piece.getKey();
            int count = Math.min(
                    length - done, piece.getValue().length - Objects.checkIndex(start, piece.getValue().length));
            System.arraycopy(piece.getValue(), start, bytes, done, count);
            done += count;
        }
        return bytes;
    }

    public byte[] toBytes() {
        return read(0, size);
    }
}
