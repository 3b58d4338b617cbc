package dev.braid.history.job;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * What one question may take.
 *
 * @param patience how long it waits for a window that has ended. A source that dies can hold one for 10 s.
 * @param engines how many questions run at once
 */
public record Caps(long memoryBytes, int threads, Duration time, Duration patience, int engines) {
    /** With this, all engines at their limits take about a third of the memory. */
    private static final long BYTES_FOR_EACH_ENGINE = 7L << 30;

    public Caps(long memoryBytes, int threads, Duration time, Duration patience) {
        this(memoryBytes, threads, time, patience, 2);
    }

    public static Caps forThisMachine() {
        long memory =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        int cores = Runtime.getRuntime().availableProcessors();
        return new Caps(
                Math.clamp(memory / 16, 256L << 20, 2L << 30),
                Math.clamp(cores / 2, 2, 8),
                Duration.ofSeconds(60),
                Duration.ofSeconds(15),
                Math.clamp(Math.min(cores / 2, memory / BYTES_FOR_EACH_ENGINE), 2, 8));
    }
}
