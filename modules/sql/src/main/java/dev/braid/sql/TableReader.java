package dev.braid.sql;

import dev.braid.frame.Rows;
import dev.braid.operators.Compactor;
import dev.braid.operators.Engine;
import dev.braid.operators.QueryLimitException;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.Program;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.TableBranch;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Limits;
import dev.braid.operators.vector.Vector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Reads the frames of a table with a primary key within some room. Deleted keys take none of it, and nor do the rows that a plain condition rejects. */
final class TableReader {
    /** For a row's place in a batch, besides its texts. */
    private static final int BYTES_PER_VALUE = 24;

    private final TableDefinition table;
    private final long window;
    private final long roomBytes;
    private boolean lackedRoom;

    TableReader(TableDefinition table, long window, long roomBytes) {
        this.table = table;
        this.window = window;
        this.roomBytes = roomBytes;
    }

    Rows select(QueryPlan selection, List<byte[]> frames) {
        lackedRoom = false;
        try {
            return run(selection, frames);
        } catch (QueryLimitException e) {
            if (!lackedRoom) throw e;
        }
        if (!selection.equals(table.plan()) && isPlainFilter(selection)) return filterByRange(selection, frames);
        var live = new ArrayList<byte[]>();
        scan(frames, range -> {
            live.add(range);
            checkRoom(live.stream().mapToLong(frame -> frame.length).sum());
        });
        return run(selection, live);
    }

    /** Passes on the rows of each range of keys, as a frame, and gives the deleted keys that the table keeps for each tenant. */
    Map<String, Amount> scan(List<byte[]> frames, Consumer<byte[]> live) {
        var deleted = new HashMap<String, Amount>();
        return Limits.lifted(() -> {
            compactorOf(table).scan(frames, window, roomBytes, live, keys -> count(keys, deleted));
            return deleted;
        });
    }

    /** Passes on the rows of each range of keys, as the table's plan gives them. Otherwise as {@link #scan}. */
    Map<String, Amount> forEachRange(List<byte[]> frames, Consumer<Rows> each) {
        return scan(frames, range -> each.accept(runOnRange(table.plan(), range)));
    }

    static Compactor compactorOf(TableDefinition table) {
        return Engine.compileUnreplicated(table.plan())
                .compactor(TableBranch.of(table.plan()).getFirst());
    }

    void checkRoom(long bytes) {
        if (bytes <= roomBytes) return;
        lackedRoom = true;
        throw new QueryLimitException("reading it takes over " + (roomBytes >> 20)
                + " MiB, which is all that this node's heap can spare; ask a node with a larger one");
    }

    Rows filterByRange(QueryPlan selection, List<byte[]> frames) {
        var selected = new Rows(selection.output());
        scan(frames, range -> {
            Rows some = runOnRange(selection, range);
            for (int row = 0; row < some.size(); row++) selected.addFrom(some, row);
            checkRoom(2 * Amount.of(selected).characters()
                    + (long) BYTES_PER_VALUE
                            * selected.size()
                            * selected.schema().size());
        });
        return selected;
    }

    /** A scan has sized the range for the room. The meter's estimate is another, and may be a little higher. */
    private Rows runOnRange(QueryPlan selection, byte[] range) {
        return run(selection, List.of(range), _ -> {});
    }

    private Rows run(QueryPlan selection, List<byte[]> frames) {
        return run(selection, frames, this::checkRoom);
    }

    private Rows run(QueryPlan selection, List<byte[]> frames, LongConsumer meter) {
        var run = new ReferenceRun(selection, List.of(), window);
        run.meter(meter);
        // Only the room bounds it, or a table that has outgrown its queries' limits could never shrink.
        return Limits.lifted(() -> {
            run.fillTable(table.name(), frames);
            return run.next(List.of());
        });
    }

    /** Whether it judges each row by itself. */
    static boolean isPlainFilter(QueryPlan selection) {
        return selection.stages().stream()
                .flatMap(stage -> Program.decode(stage.program()).operators().stream())
                .allMatch(operator -> operator instanceof Operator.Scan
                        || operator instanceof Operator.Input
                        || operator instanceof Operator.Slide
                        || operator instanceof Operator.Latest
                        || operator instanceof Operator.Filter
                        || operator instanceof Operator.Project);
    }

    private void count(Chunk keys, Map<String, Amount> byTenant) {
        if (table.tenantColumn() == null) return;
        Vector tenants = keys.column(TableDefinition.FIRST_COLUMN
                - TableDefinition.NUMBER
                + table.plan().tenantIndex().orElseThrow());
        for (int row = 0; row < keys.size(); row++) {
            long characters = 0;
            for (Vector column : keys.columns())
                if (column.isText()) characters += textOf(column, row).length();
            byTenant.merge(textOf(tenants, row), new Amount(1, characters), Amount::plus);
        }
    }

    private static String textOf(Vector column, int row) {
        return column.texts()[column.isConstant() ? 0 : row];
    }
}
