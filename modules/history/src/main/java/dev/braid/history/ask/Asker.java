package dev.braid.history.ask;

import dev.braid.history.job.Job;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Who asks a question.
 *
 * @param tenant sees only its own rows, of the queries and tables that say whose each row is. Null for one who sees all.
 */
public record Asker(@Nullable String tenant) {
    public static final Asker STAFF = new Asker(null);

    boolean isTenant() {
        return tenant != null;
    }

    boolean sees(@Nullable String tenantColumn) {
        return tenant == null || tenantColumn != null;
    }

    /** Of a relation that it sees. */
    Job.@Nullable Owner asOwner(@Nullable String tenantColumn) {
        return tenant == null ? null : new Job.Owner(Objects.requireNonNull(tenantColumn), tenant);
    }
}
