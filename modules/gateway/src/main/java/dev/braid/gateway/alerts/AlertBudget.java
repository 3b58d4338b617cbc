package dev.braid.gateway.alerts;

import dev.braid.platform.Heap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;

/**
 * Bounds the alerts that fire at one Alertmanager: each query's by number, and all by their bytes. Nobody gets more
 * than is left for the others, so the largest queries and tenants are stopped first.
 */
final class AlertBudget {
    /** For one tenant, or for a query that has none. A window has no more rows. */
    private static final int MOST_FIRING = 10_000;

    private static final int MOST_FOR_A_QUERY = 60_000;

    /** The objects around an alert's row. */
    private static final int ENTRY_BYTES = 200;

    private record Use(int alerts, long bytes) {
        static final Use NONE = new Use(0, 0);
    }

    private final Heap.Room room;
    private final IntSupplier alertmanagers;
    private long usedBytes;

    /** @param room which so many Alertmanagers share equally */
    AlertBudget(Heap.Room room, IntSupplier alertmanagers) {
        this.room = room;
        this.alertmanagers = alertmanagers;
    }

    /** What one query's tenants hold. */
    final class Account {
        private final Map<String, Use> byTenant = new HashMap<>();
        private int alerts;

        boolean hasRoom(String tenant, AlertRow row) {
            Use use = byTenant.getOrDefault(tenant, Use.NONE);
            return use.alerts() < Math.min(MOST_FIRING, MOST_FOR_A_QUERY - alerts)
                    && use.bytes() + cost(tenant, row) <= room.limitBytes() / alertmanagers.getAsInt() - usedBytes;
        }

        void take(String tenant, AlertRow row) {
            add(tenant, 1, cost(tenant, row));
        }

        void release(String tenant, AlertRow row) {
            add(tenant, -1, -cost(tenant, row));
        }

        private void add(String tenant, int count, long bytes) {
            Use use = byTenant.getOrDefault(tenant, Use.NONE);
            if (use.alerts() + count == 0) byTenant.remove(tenant);
            else byTenant.put(tenant, new Use(use.alerts() + count, use.bytes() + bytes));
            alerts += count;
            usedBytes += bytes;
            room.add(bytes);
        }
    }

    private static long cost(String tenant, AlertRow row) {
        return ENTRY_BYTES + 2L * tenant.length() + row.json().length;
    }
}
