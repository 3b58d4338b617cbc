package dev.braid.sql;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.frame.TextColumn;
import dev.braid.operators.plan.TableDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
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

    /** @param omitted the tenants whose parts found no room */
    public record Parts(Map<String, Part> byTenant, Set<String> omitted) {
        public static final Parts NONE = new Parts(Map.of(), Set.of());
    }

    /** From the parts of the table as it was at a window. Past {@code roomBytes} it omits tenants, and the wanted ones last. The first of those is never omitted. */
    public static Parts ofRows(
            TableDefinition table, long window, List<byte[]> parts, List<String> wanted, long roomBytes) {
        var encoder = new TableEdit(table, window, roomBytes);
        var reader = new TableReader(table, window, roomBytes);
        var frames = new HashMap<String, List<byte[]>>();
        var omitted = new HashSet<String>();
        Map<String, Amount> deleted = reader.forEachRange(parts, range -> {
            byTenant(range, table.plan().tenantIndex().orElseThrow(), tenant -> !omitted.contains(tenant))
                    .forEach((tenant, rows) -> frames.computeIfAbsent(tenant, _ -> new ArrayList<>())
                            .add(encoder.frameOf(rows)));
            long bytes =
                    frames.values().stream().mapToLong(TenantParts::bytesOf).sum();
            if (bytes <= roomBytes) return;
            var byNeed = new LinkedHashSet<>(wanted);
            byNeed.addAll(frames.keySet());
            while (bytes > roomBytes && byNeed.size() > 1) {
                String tenant = byNeed.removeLast();
                if (!(frames.remove(tenant) instanceof List<byte[]> own)) continue;
                omitted.add(tenant);
                bytes -= bytesOf(own);
            }
            reader.checkRoom(bytes);
        });
        var byTenant = new HashMap<String, Part>();
        deleted.forEach((tenant, keys) -> byTenant.put(tenant, new Part(List.of(), keys)));
        frames.forEach((tenant, own) -> byTenant.put(tenant, new Part(own, deleted.getOrDefault(tenant, Amount.NONE))));
        return new Parts(byTenant, omitted);
    }

    private static long bytesOf(List<byte[]> frames) {
        return frames.stream().mapToLong(frame -> frame.length).sum();
    }

    /** Some tenants' shares of saved batches. */
    public static Map<String, List<Batch>> ofChanges(TableDefinition table, List<Batch> saved, Set<String> tenants) {
        int tenantColumn =
                TableDefinition.FIRST_COLUMN + table.plan().tenantIndex().orElseThrow();
        var shares = new HashMap<String, List<Batch>>();
        for (Batch batch : saved) {
            ChangeBatch read = ChangeBatch.read(table, batch);
            Rows changes = read.rows();
            Map<String, Rows> byTenant = byTenant(changes, tenantColumn, tenants::contains);
            IntStream.range(0, changes.size())
                    .filter(row -> !read.isTenants() && ChangeBatch.isTrace(changes, row))
                    .max()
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
