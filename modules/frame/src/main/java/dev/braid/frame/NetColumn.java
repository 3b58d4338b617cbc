package dev.braid.frame;

import java.util.Arrays;

/** Addresses and prefixes, as the three parts of a {@link Net}. */
public final class NetColumn extends Column {
    private long[] highs = new long[0];
    private long[] lows = new long[0];
    private short[] shapes = new short[0];

    public long[] highs() {
        return highs;
    }

    public long[] lows() {
        return lows;
    }

    public short[] shapes() {
        return shapes;
    }

    public Net get(int row) {
        return new Net(highs[row], lows[row], shapes[row]);
    }

    public void add(Net net) {
        add(net.high(), net.low(), net.shape());
    }

    public void add(long high, long low, int shape) {
        set(extend(1), high, low, shape);
    }

    public void set(int row, long high, long low, int shape) {
        highs[row] = high;
        lows[row] = low;
        shapes[row] = (short) shape;
    }

    /** Gives these rows their {@link Net#unmapped} form. */
    public void unmap(int from, int count) {
        for (int row = from; row < from + count; row++)
            if (Net.isMapped(highs[row], lows[row])) {
                Net net = get(row).unmapped();
                set(row, net.high(), net.low(), net.shape());
            }
    }

    @Override
    void resize(int capacity) {
        highs = Arrays.copyOf(highs, capacity);
        lows = Arrays.copyOf(lows, capacity);
        shapes = Arrays.copyOf(shapes, capacity);
    }

    @Override
    void zero(int row) {
        set(row, 0, 0, 0);
    }

    @Override
    void copy(Column source, int from, int to) {
        var nets = (NetColumn) source;
        set(to, nets.highs[from], nets.lows[from], nets.shapes[from]);
    }
}
