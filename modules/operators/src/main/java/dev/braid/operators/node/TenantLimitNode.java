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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sorts a result, and limits each tenant's rows as a {@link ResultLimitNode} does all. If together they still wouldn't fit in a frame,
 * the largest tenants give way. Each keeps its first row, and {@link #moreRows} lists them in the order of those.
 */
public final class TenantLimitNode extends OperatorNode implements ResultLimit {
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

    /** See {@link dev.braid.operators.plan.Program#shownColumns}. */
    public TenantLimitNode(Shape shape, List<SortKey> order, int shownColumns, int tenantColumn) {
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
    public void count(long cutOff) {
        if (cutOff > 0) throw new IllegalStateException("a producer cut off rows without saying whose they are");
    }

    @Override
    public List<Long> moreRows() {
        if (inOrder.stream().allMatch(tenant -> tenant.moreRows == 0)) return List.of();
        return inOrder.stream().map(tenant -> tenant.moreRows).toList();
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
        long share = FairShare.of(Limits.SORTED_RESULT_BYTES, inOrder.stream().mapToLong(tenant -> tenant.wantedBytes));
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
