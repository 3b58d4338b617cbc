package dev.braid.node.shell;

import com.sun.management.GarbageCollectorMXBean;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import javax.management.ListenerNotFoundException;
import javax.management.NotificationEmitter;
import javax.management.NotificationListener;

/**
 * Buffers only estimate what they hold. A full collection measures it. If that leaves the heap two thirds full, what it finds beyond
 * the estimates is taken from everyone's room for a while.
 */
public final class UncountedHeap implements AutoCloseable {
    private static final Set<String> FULL_COLLECTORS = Set.of("G1 Old Generation", "MarkSweepCompact");
    private static final int HALF_LIFE_SECONDS = 20;

    private final Heap heap;
    private final Heap.Room room;
    private final List<GarbageCollectorMXBean> collectors =
            ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
                    .filter(collector -> FULL_COLLECTORS.contains(collector.getName()))
                    .toList();
    private final NotificationListener listener =
            (_, collector) -> measured(liveBytes((GarbageCollectorMXBean) collector));

    public UncountedHeap(Heap heap) {
        this.heap = heap;
        room = heap.room(HeapUse.UNCOUNTED);
        for (var collector : collectors)
            ((NotificationEmitter) collector).addNotificationListener(listener, null, collector);
    }

    /** Call it once a second. */
    public synchronized void fade() {
        room.set((long) ((double) room.heldBytes() * Math.pow(0.5, 1.0 / HALF_LIFE_SECONDS)));
    }

    /** What has been uncounted once soon will be again, so a lower figure doesn't count. */
    synchronized void measured(long liveBytes) {
        if (liveBytes > heap.bytes() / 3 * 2) room.set(Math.max(room.heldBytes(), liveBytes - heap.countedBytes()));
    }

    @Override
    public void close() {
        try {
            for (var collector : collectors) ((NotificationEmitter) collector).removeNotificationListener(listener);
        } catch (ListenerNotFoundException _) {
            // It was closed before.
        }
    }

    private static long liveBytes(GarbageCollectorMXBean collector) {
        Map<String, MemoryUsage> after = collector.getLastGcInfo().getMemoryUsageAfterGc();
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP)
                .map(MemoryPoolMXBean::getName)
                .mapToLong(pool -> Objects.requireNonNull(after.get(pool)).getUsed())
                .sum();
    }
}
