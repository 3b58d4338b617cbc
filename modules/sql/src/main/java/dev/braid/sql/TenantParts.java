package dev.braid.sql;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.frame.TextColumn;
import dev.braid.operators.QueryLimitException;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Cuts a table whose key has its tenant column into one small table for each tenant, which a {@link TableEdit} takes like a whole one. */
public final class TenantParts {
    private TenantParts() {}

    /** One tenant's rows, and the deleted keys that the table keeps for it. */
    public record Part(List<byte[]> frames, Amount deletedKeys) {
        public static final Part EMPTY = new Part(List.of(), Amount.NONE);
    }

    /** From the parts of the table as it was at a window. Throws {@link QueryLimitException} if the result takes over {@code roomBytes}. */
    public static Map<String, Part> ofRows(TableDefinition table, long window, List<byte[]> parts, long roomBytes) {
        var encoder = new TableEdit(table, window, Windows.startMillis(window), 0, roomBytes);
        var reader = new TableReader(table, window, roomBytes);
        var frames = new HashMap<String, List<byte[]>>();
        Map<String, Amount> deleted = reader.scan(parts, range -> {
            byTenant(
                            reader.select(table.plan(), List.of(range)),
                            table.plan().tenantIndex().orElseThrow(),
                            _ -> true)
                    .forEach((tenant, rows) -> frames.computeIfAbsent(tenant, _ -> new ArrayList<>())
                            .add(encoder.frameOf(rows)));
            reader.checkRoom(frames.values().stream()
                    .flatMap(List::stream)
                    .mapToLong(frame -> frame.length)
                    .sum());
        });
        var byTenant = new HashMap<String, Part>();
        deleted.forEach((tenant, keys) -> byTenant.put(tenant, new Part(List.of(), keys)));
        frames.forEach((tenant, own) -> byTenant.put(tenant, new Part(own, deleted.getOrDefault(tenant, Amount.NONE))));
        return byTenant;
    }

    /** Some tenants' shares of saved batches. */
    public static Map<String, List<Batch>> ofChanges(TableDefinition table, List<Batch> saved, Set<String> tenants) {
        int tenantColumn =
                TableDefinition.FIRST_COLUMN + table.plan().tenantIndex().orElseThrow();
        var shares = new HashMap<String, List<Batch>>();
        for (Batch batch : saved) {
            var changes = new Rows(table.changes());
            batch.appendTo(changes);
            Map<String, Rows> byTenant = byTenant(changes, tenantColumn, tenants::contains);
            IntStream.range(0, changes.size())
                    .filter(row -> ChangeOrder.concernsAllTenants(changes, row))
                    .findFirst()
                    .ifPresent(trace ->
                            tenants.forEach(tenant -> byTenant.computeIfAbsent(tenant, _ -> new Rows(table.changes()))
                                    .addFrom(changes, trace)));
            byTenant.forEach((tenant, own) -> shares.computeIfAbsent(tenant, _ -> new ArrayList<>())
                    .add(Batch.of(batch.source(), batch.from(), batch.until(), true, own)
                            .asOneOff(Objects.requireNonNull(batch.oneOff()))));
        }
        return shares;
    }

    private static Map<String, Rows> byTenant(Rows rows, int tenantColumn, Predicate<String> wanted) {
        var byTenant = new HashMap<String, Rows>();
        TextColumn tenants = rows.texts(tenantColumn);
        for (int row = 0; row < rows.size(); row++)
            if (wanted.test(tenants.get(row)))
                byTenant.computeIfAbsent(tenants.get(row), _ -> new Rows(rows.schema()))
                        .addFrom(rows, row);
        return byTenant;
    }
}
