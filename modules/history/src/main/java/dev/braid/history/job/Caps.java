package dev.braid.history.job;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * What one question may take.
 *
 * @param patience how long it waits for a window that has ended. A source that dies can hold one for 10 s.
 */
public record Caps(long memoryBytes, int threads, Duration time, Duration patience) {
    public static Caps forThisMachine() {
        long memory =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        int cores = Runtime.getRuntime().availableProcessors();
        return new Caps(
                Math.clamp(memory / 16, 256L << 20, 2L << 30),
                Math.clamp(cores / 2, 2, 8),
                Duration.ofSeconds(60),
                Duration.ofSeconds(15));
    }
}
