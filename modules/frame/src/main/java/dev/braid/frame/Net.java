package dev.braid.frame;

/**
 * An IP prefix, or an address as a prefix of full length. The bits start at the top of {@code high}, for IPv4 too, and
 * those past the length are zero. The shape is the length, plus {@link #V6} for IPv6.
 */
public record Net(long high, long low, int shape) implements Comparable<Net> {
    public static final int V6 = 256;

    private static final int MAPPING_BITS = 96;

    public boolean isV6() {
        return shape >= V6;
    }

    public int length() {
        return shape & (V6 - 1);
    }

    /**
     * The IPv4 address or prefix that this stands for, if it lies in {@code ::ffff:0:0/96} (RFC 4291, 2.5.5.2). Batches keep the
     * form that was sent, which is part of their identity, and whatever compares or computes with a value takes this one.
     */
    public Net unmapped() {
        return isMapped(high, low) ? new Net(low << 32, 0, length() - MAPPING_BITS) : this;
    }

    /** No other value has these bits, since those past a prefix's length are zero. */
    static boolean isMapped(long high, long low) {
        return (high | ((low >>> 32) ^ 0xffff)) == 0;
    }

    /** The enclosing prefix with at most this many bits. */
    public Net truncate(int bits) {
        int length = Math.min(bits, length());
        return new Net(high & mask(length), low & mask(length - 64), (shape & V6) + length);
    }

    /** Whether the other is this prefix or lies inside it. */
    public boolean contains(Net other) {
        return other.truncate(length()).equals(this);
    }

    /** The top bits of a word; none for a count below 1, and all from 64. */
    public static long mask(int bits) {
        return bits <= 0 ? 0 : bits >= 64 ? -1L : -1L << (64 - bits);
    }

    /** IPv4 first, then by address, then shorter first. */
    @Override
    public int compareTo(Net other) {
        if (isV6() != other.isV6()) return isV6() ? 1 : -1;
        if (high != other.high) return Long.compareUnsigned(high, other.high);
        return low != other.low ? Long.compareUnsigned(low, other.low) : Integer.compare(shape, other.shape);
    }
}
