package dev.braid.gateway.http;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.braid.platform.HeapUse;
import java.lang.management.ManagementFactory;

/**
 * What clients may take of a node.
 *
 * @param strangerSeconds how long a connection may idle before it has shown a token
 * @param bodySeconds how long a body may take, beyond the time that it earns by arriving
 * @param stalledSeconds how long a client may leave its replies unread
 */
public record HttpLimits(
        int connections, long bodyBytes, int strangerSeconds, int idleSeconds, int bodySeconds, int stalledSeconds) {
    /** 32 kbit/s. Over a slower link, a large batch can never be saved. */
    private static final int SLOWEST_BYTES_PER_SECOND = 4 << 10;

    /** Half of the descriptors, up to so many, are for the data files. Each query and each replica keeps one open. */
    private static final int MOST_RESERVED_DESCRIPTORS = 16_384;

    /** How many clients past the limit get a 429 at a time, before further ones are just closed. */
    static final int MOST_TURNED_AWAY = 256;

    /** An evicted connection keeps its descriptor until its loop gets round to closing it. */
    static final int MOST_EXCESS = 2 * MOST_TURNED_AWAY;

    /** What a connection holds between requests. */
    static final long CONNECTION_BYTES = 4 << 10;

    /** Limits that fit this process's heap and descriptors. */
    public static HttpLimits forThisProcess() {
        long descriptors = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : Long.MAX_VALUE;
        return of(Runtime.getRuntime().maxMemory(), descriptors);
    }

    static HttpLimits of(long heapBytes, long descriptors) {
        long forClients = descriptors - Math.min(descriptors / 2, MOST_RESERVED_DESCRIPTORS);
        long spareDescriptors = Math.max(forClients / 2, forClients - MOST_EXCESS);
        int connections = Math.clamp(
                Math.min(HeapUse.CONNECTIONS.mostBytes(heapBytes) / CONNECTION_BYTES, spareDescriptors), 1, 1 << 20);
        return new HttpLimits(connections, HeapUse.BODIES.mostBytes(heapBytes), 30, 300, 10, 60);
    }

    int secondsForBody(int receivedBytes) {
        return bodySeconds + receivedBytes / SLOWEST_BYTES_PER_SECOND;
    }
}
