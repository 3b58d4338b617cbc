package dev.braid.operators.node;

import dev.braid.operators.plan.SortKey;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.FairShare;
import dev.braid.operators.vector.Limits;
import dev.braid.operators.vector.Order;
import dev.braid.operators.vector.RowStore;
import dev.braid.operators.vector.Selector;
import dev.braid.operators.vector.Sorter;
import dev.braid.operators.vector.Vector;
import dev.braid.wire.Digest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Sorts a result, and limits each tenant's rows as a {@link ResultLimitNode} does all. If together they still wouldn't fit in a frame,
 * the largest tenants give way. Each keeps its first row. A producer does the same, so that its frame fits.
 */
public final class TenantLimitNode extends OperatorNode implements ResultLimit {
    /** In a producer's counts, stands for the size to which it cut the largest tenants. */
    private static final long SHARE_KEY = 0;

    private static final class Tenant {
        long moreRows;
        long weight;
        long wantedBytes;
        long passedBytes;
    }

    private final int tenantColumn;
    private final int shownColumns;
    private final List<SortKey> order;
    private final RowStore rows;
    private final Selector selector = new Selector();
    private final Map<String, Tenant> tenants = new HashMap<>();
    private final List<Tenant> inOrder = new ArrayList<>();
    private final Map<Long, Long> cutByProducers = new HashMap<>();
    private final boolean inFinalStage;

    /** A tenant that got more than a producer gave it could have a gap in its rows. */
    private long producersShare = Long.MAX_VALUE;

    private long share;

    /** See {@link dev.braid.operators.plan.Program#shownColumns}. */
    public TenantLimitNode(Shape shape, List<SortKey> order, int shownColumns, int tenantColumn, boolean inFinalStage) {
        this.inFinalStage = inFinalStage;
        this.tenantColumn = tenantColumn;
        this.shownColumns = shownColumns == 0 ? shape.types().size() : shownColumns;
        this.order = Order.total(order, shape.types().size());
        rows = new RowStore(shape.types());
    }

    /** Counts rows of the result, whether or not they come this far. */
    public void count(Chunk chunk) {
        for (int row = 0; row < chunk.size(); row++) tenantOf(chunk, row).moreRows++;
    }

    @Override
    public void leaveOut(List<Long> moreRows) {
        for (int i = 0; i + 1 < moreRows.size(); i += 2)
            if (moreRows.get(i) == SHARE_KEY) producersShare = Math.min(producersShare, moreRows.get(i + 1));
            else cutByProducers.merge(moreRows.get(i), moreRows.get(i + 1), Long::sum);
    }

    /** The final stage lists the tenants in the order of their first rows. A producer's frame may be merged with others, so it puts a key before each count. */
    @Override
    public List<Long> moreRows() {
        if (inOrder.stream().allMatch(tenant -> tenant.moreRows == 0)) return List.of();
        if (inFinalStage) return inOrder.stream().map(tenant -> tenant.moreRows).toList();
        var counts = new TreeMap<>(Map.of(SHARE_KEY, share));
        tenants.forEach((name, tenant) -> {
            if (tenant.moreRows > 0) counts.put(keyOf(name), tenant.moreRows);
        });
        return counts.entrySet().stream()
                .flatMap(count -> Stream.of(count.getKey(), count.getValue()))
                .toList();
    }

    private static long keyOf(String tenant) {
        return (Digest.of(tenant).low() >>> 1) | 1;
    }

    @Override
    public void absorb(OperatorNode same) {
        ((TenantLimitNode) same)
                .tenants.forEach(
                        (name, other) -> tenants.computeIfAbsent(name, _ -> new Tenant()).moreRows += other.moreRows);
    }

    @Override
    public void push(Chunk chunk) {
        rows.append(chunk);
    }

    @Override
    public long workingBytes() {
        return rows.bytes();
    }

    @Override
    public void finish() {
        if (!cutByProducers.isEmpty())
            tenants.forEach((name, tenant) -> tenant.moreRows += cutByProducers.getOrDefault(keyOf(name), 0L));
        Chunk all = rows.rows();
        int[] sorted = Sorter.sort(all, order, all.size());
        int wanted = keepWithinOwnLimits(all, sorted);
        selector.send(all, sorted, keepWithinShares(all, sorted, wanted), this::emit);
    }

    @Override
    public void advance() {
        rows.clear();
        tenants.clear();
        inOrder.clear();
        cutByProducers.clear();
        producersShare = Long.MAX_VALUE;
    }

    private int keepWithinOwnLimits(Chunk all, int[] sorted) {
        Chunk shown = all.range(0, shownColumns);
        int kept = 0;
        for (int next = 0; next < all.size(); next++) {
            int row = sorted[next];
            Tenant tenant = tenantOf(all, row);
            if (tenant.weight == 0) inOrder.add(tenant);
            if (tenant.weight > Limits.RESULT_BYTES) continue;
            tenant.weight += shown.weight(row, row + 1);
            tenant.wantedBytes += ResultLimitNode.bytes(all, row);
            sorted[kept++] = row;
        }
        return kept;
    }

    private int keepWithinShares(Chunk all, int[] sorted, int count) {
        share = Math.min(
                producersShare,
                FairShare.of(Limits.SORTED_RESULT_BYTES, inOrder.stream().mapToLong(tenant -> tenant.wantedBytes)));
        int kept = 0;
        for (int next = 0; next < count; next++) {
            int row = sorted[next];
            Tenant tenant = tenantOf(all, row);
            if (tenant.passedBytes > share) continue;
            tenant.passedBytes += ResultLimitNode.bytes(all, row);
            tenant.moreRows--;
            sorted[kept++] = row;
        }
        return kept;
    }

    private Tenant tenantOf(Chunk chunk, int row) {
        Vector names = chunk.column(tenantColumn);
        int place = names.isConstant() ? 0 : row;
        return tenants.computeIfAbsent(names.isNull(place) ? "" : names.texts()[place], _ -> new Tenant());
    }
}
