package dev.braid.world;

/** What a datagram and a connection's record take of the CPU at each end, and an HTTP request at its server. */
public record CpuCosts(long datagramNanos, long recordNanos, long requestNanos, double byteNanos) {
    public static final CpuCosts FREE = new CpuCosts(0, 0, 0, 0);

    /** As measured on small cloud machines, with the kernel's share and the encryption. */
    public static final CpuCosts MEASURED = new CpuCosts(20_000, 30_000, 100_000, 8);

    /** A slower machine saturates with fewer events, which makes a simulation of overload short. */
    public CpuCosts times(int factor) {
        return new CpuCosts(factor * datagramNanos, factor * recordNanos, factor * requestNanos, factor * byteNanos);
    }

    long datagramNanos(int bytes) {
        return datagramNanos + (long) (byteNanos * bytes);
    }

    long recordNanos(int bytes) {
        return recordNanos + (long) (byteNanos * bytes);
    }
}
