package dev.braid.world;

/** What the platform's own work takes of a machine's CPU, at each end. */
public record CpuCosts(long datagramNanos, long recordNanos, double byteNanos) {
    public static final CpuCosts FREE = new CpuCosts(0, 0, 0);

    /** As measured on small cloud machines, with the kernel's share and the encryption. */
    public static final CpuCosts MEASURED = new CpuCosts(20_000, 30_000, 8);

    long datagramNanos(int bytes) {
        return datagramNanos + (long) (byteNanos * bytes);
    }

    long recordNanos(int bytes) {
        return recordNanos + (long) (byteNanos * bytes);
    }
}
