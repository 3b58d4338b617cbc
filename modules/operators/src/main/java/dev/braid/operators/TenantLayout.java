package dev.braid.operators;

import dev.braid.frame.JsonRows;
import dev.braid.frame.Rows;
import dev.braid.frame.TextColumn;
import dev.braid.operators.vector.FairShare;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where each tenant's rows lie in a result's JSON, and how many of them were cut off. So a tenant's part is copied without being
 * parsed, while the whole keeps the query's order. Any thread may use it. See journal/tenants.md.
 */
public final class TenantLayout {
    /** The most that one row adds to a layout, besides its tenant's name. */
    private static final int ENTRY_BYTES = 16;

    /** @param runs where each stretch of its rows starts, and its length */
    private record Part(long moreRows, byte[] runs) {}

    private static final class Draft {
        final WireWriter runs = new WireWriter();
        long moreRows;
        long wantedBytes;
        long seenBytes;
    }

    private final byte[] bytes;
    private volatile @Nullable Map<String, Part> parts;

    /** From its {@link #bytes()}, which are read only once a tenant asks. */
    public TenantLayout(byte[] bytes) {
        this.bytes = bytes;
    }

    /**
     * Renders a result. If it and its layout would pass {@code mostBytes}, the largest tenants give way.
     *
     * @param moreRows how many rows each tenant has already lost, in the order of their first rows; empty if none has
     */
    static Result render(Rows rows, int tenantColumn, List<Long> moreRows, int mostBytes) {
        TextColumn tenants = rows.texts(tenantColumn);
        int[] widths = JsonRows.widths(rows, Long.MAX_VALUE);
        IntUnaryOperator cost =
                row -> widths[row] + ENTRY_BYTES + 3 * tenants.get(row).length();
        var drafts = new LinkedHashMap<String, Draft>();
        var owners = new Draft[rows.size()];
        for (int row = 0; row < owners.length; row++) {
            owners[row] = drafts.computeIfAbsent(tenants.get(row), _ -> new Draft());
            owners[row].wantedBytes += cost.applyAsInt(row);
        }
        Iterator<Draft> inOrder = drafts.values().iterator();
        for (long lost : moreRows) inOrder.next().moreRows = lost;

        long share = FairShare.of(mostBytes, drafts.values().stream().mapToLong(draft -> draft.wantedBytes));
        IntStream.Builder fitting = IntStream.builder();
        for (int row = 0; row < owners.length; row++) {
            owners[row].seenBytes += cost.applyAsInt(row);
            if (owners[row].seenBytes <= share) fitting.add(row);
            else owners[row].moreRows++;
        }
        int[] kept = fitting.build().toArray();
        noteRuns(kept, owners, widths);
        rows.keep(kept);

        var layout = new WireWriter();
        drafts.forEach(
                (tenant, draft) -> layout.text(tenant).varint(draft.moreRows).bytes(draft.runs.toBytes()));
        long allMoreRows =
                drafts.values().stream().mapToLong(draft -> draft.moreRows).sum();
        return new Result(JsonRows.array(rows), allMoreRows, new TenantLayout(layout.toBytes()));
    }

    /** A run leaves out the comma or bracket before its first row. */
    private static void noteRuns(int[] kept, Draft[] owners, int[] widths) {
        for (int next = 0, end = 0; next < kept.length; ) {
            Draft owner = owners[kept[next]];
            int start = end + 1;
            while (next < kept.length && owners[kept[next]].equals(owner)) end += widths[kept[next++]];
            owner.runs.varint(start).varint(end - start);
        }
    }

    public byte[] bytes() {
        return bytes;
    }

    /** One tenant's part of the JSON that this lays out. */
    public Result slice(byte[] rowsJson, String tenant) {
        if (!(parts().get(tenant) instanceof Part part)) return Result.EMPTY;
        WireWriter out = new WireWriter().u8('[');
        for (var runs = new WireReader(part.runs()); runs.remaining() > 0; ) {
            out.raw(rowsJson, runs.bounded(rowsJson.length), runs.bounded(rowsJson.length));
            if (runs.remaining() > 0) out.u8(',');
        }
        return new Result(out.u8(']').toBytes(), part.moreRows());
    }

    /** Those that have rows. Rows that are nobody's count under the empty name. */
    public Set<String> tenants() {
        return Collections.unmodifiableSet(parts().keySet());
    }

    /** The tenants that have lost rows, and how many. */
    public Map<String, Long> moreRows() {
        var lost = new TreeMap<String, Long>();
        parts().forEach((tenant, part) -> {
            if (part.moreRows() > 0) lost.put(tenant, part.moreRows());
        });
        return lost;
    }

    /** By where each stretch of one tenant's rows starts in the JSON, how many rows that tenant has lost. */
    public NavigableMap<Long, Long> moreRowsByOffset() {
        var lost = new TreeMap<Long, Long>();
        for (Part part : parts().values())
            for (var runs = new WireReader(part.runs()); runs.remaining() > 0; runs.varint())
                lost.put(runs.varint(), part.moreRows());
        return lost;
    }

    private Map<String, Part> parts() {
        Map<String, Part> known = parts;
        if (known != null) return known;
        known = new HashMap<>();
        for (var in = new WireReader(bytes); in.remaining() > 0; )
            known.put(in.text(), new Part(in.varint(), in.bytes()));
        parts = known;
        return known;
    }
}
