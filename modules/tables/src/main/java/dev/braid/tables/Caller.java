package dev.braid.tables;

import dev.braid.platform.Loop;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Who sent a request, as far as its handler must know.
 *
 * @param label names the token in the log of changes
 * @param tenant null unless it may reach only one tenant's rows
 */
public record Caller(
        String label, boolean isAdmin, @Nullable Tenant tenant, Predicate<String> knowsStream) {
    /** A node needs no token. */
    public static final Caller NODE = new Caller("a node", true, null);

    public Caller(String label, boolean isAdmin, @Nullable Tenant tenant) {
        this(label, isAdmin, tenant, _ -> true);
    }

    /**
     * One customer.
     *
     * @param mostRows its quota in each table
     * @param charge takes the nanoseconds of work that are done for it, on any thread
     */
    public record Tenant(String name, int mostRows, LongConsumer charge) {}

    /** Whether it may know of a query or table that has this tenant column. */
    public boolean sees(@Nullable String tenantColumn) {
        return tenant == null || tenantColumn != null;
    }

    /** Does some work on the calling thread, at a tenant's expense. */
    public <T> T payFor(Loop loop, Supplier<T> work) {
        if (tenant == null) return work.get();
        long before = loop.threadCpuNanos();
        try {
            return work.get();
        } finally {
            tenant.charge().accept(loop.threadCpuNanos() - before);
        }
    }
}
