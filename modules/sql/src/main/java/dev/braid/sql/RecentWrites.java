package dev.braid.sql;

import dev.braid.frame.Rows;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.wire.Windows;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** What a tenant has inserted lately, or is about to, through any node. See journal/rules-as-rows.md. */
final class RecentWrites {
    /** A tenant that inserts more claims the keys first, which takes another two round trips. */
    static final Amount UNCLAIMED = Amount.roomFor(10);

    private static final class Write {
        Amount claimed = Amount.NONE;
        Amount inserted = Amount.NONE;
        boolean hasEnded;

        /** Only an admin inserts much without a claim, and no quota counts that. */
        Amount byTenant() {
            return inserted.fitsIn(claimed.plus(UNCLAIMED)) ? inserted.atLeast(claimed) : Amount.NONE;
        }
    }

    private final TableDefinition table;
    private final long ownWriter;
    private final long sinceMillis;
    private final Map<String, Map<Long, Write>> byTenantAndWriter = new HashMap<>();

    RecentWrites(TableDefinition table, long arrivedMillis, long ownWriter) {
        this.table = table;
        this.ownWriter = ownWriter;
        sinceMillis = arrivedMillis - TenantView.RECENT_WINDOWS * Windows.LENGTH_MILLIS;
    }

    void follow(long writer, Rows saved) {
        if (table.tenantColumn() == null || writer == ownWriter) return;
        int tenantColumn =
                TableDefinition.FIRST_COLUMN + table.plan().tenantIndex().orElseThrow();
        for (int row = 0; row < saved.size(); row++) {
            if (saved.longs(0).get(row) < sinceMillis) continue;
            Write write = byTenantAndWriter
                    .computeIfAbsent(saved.texts(tenantColumn).get(row), _ -> new HashMap<>())
                    .computeIfAbsent(writer, _ -> new Write());
            if (KeyClaims.isTenantsClaim(saved, row)) write.claimed = write.claimed.plus(Amount.of(saved, row));
            else if (KeyClaims.isRelease(saved, row)) write.hasEnded = true;
            else if (saved.longs(TableDefinition.LIVE).get(row) != 0)
                write.inserted = write.inserted.plus(Amount.of(saved, row));
        }
    }

    /** With the claims that came to nothing, since each leaves a key in the table for a while. */
    Amount written(String tenant) {
        return writesOf(tenant).map(Write::byTenant).reduce(Amount.NONE, Amount::plus);
    }

    Amount underWay(String tenant) {
        return writesOf(tenant)
                .filter(write -> !write.hasEnded)
                .map(write -> write.claimed)
                .reduce(Amount.NONE, Amount::plus);
    }

    private Stream<Write> writesOf(String tenant) {
        return byTenantAndWriter.getOrDefault(tenant, Map.of()).values().stream();
    }
}
