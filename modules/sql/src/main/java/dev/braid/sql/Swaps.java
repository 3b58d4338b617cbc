package dev.braid.sql;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.frame.SameRows;
import dev.braid.operators.plan.TableChange;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.sql.algebra.Lists;
import dev.braid.wire.Digest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Decides the changes that hold only if a row is as their sender read it. Two of them exclude each other by {@linkplain KeyClaims claims}. An
 * ordinary change claims nothing, so a swap takes an early number, and comes before those that race with it. See journal/swaps.md.
 */
public final class Swaps {
    /** A swap is saved within so many windows of its arrival, so that a rival's reading reaches back to its claim. */
    public static final int MOST_WINDOWS = TenantView.RECENT_WINDOWS - 2;

    /** Longer than any request lasts, and well within {@link TableDefinition#MOST_DELAY_WINDOWS}. */
    private static final long EARLY_MILLIS = 120_000;

    /** It must beat the key's last deletion, which it sees only among the {@linkplain TenantView#RECENT_WINDOWS recent} changes. */
    private static final long EARLY_WITHOUT_A_ROW_MILLIS = 5000;

    /** An insertion that came this long before such a swap can't count on the higher number, so one of the two is refused. */
    private static final long FAR_APART_MILLIS = EARLY_WITHOUT_A_ROW_MILLIS - 1000;

    /** The sender should read the row again. */
    public static final class ConflictException extends RuntimeException {
        private static final long serialVersionUID = 1;

        ConflictException(String message) {
            super(message);
        }
    }

    /** A change's {@link TableDefinition#ORDER}. */
    record Order(long number, long writer, long step) {
        static final Comparator<Order> LOSER_FIRST = Comparator.comparingLong(Order::number)
                .thenComparing(Order::writer, Comparator.reverseOrder())
                .thenComparing(Order::step, Comparator.reverseOrder());

        static Order at(Rows rows, int row, int column) {
            return new Order(
                    rows.longs(column).get(row),
                    rows.longs(column + 1).get(row),
                    rows.longs(column + 2).get(row));
        }

        /** No other writer's change can come between the two. */
        Order next() {
            return new Order(number, writer, step - 1);
        }
    }

    private final TableDefinition table;
    private final long arrivedMillis;
    private final List<Integer> keyColumns;
    private final List<Batch> saved = new ArrayList<>();
    private final List<Intent> underWay = new ArrayList<>();
    private final Map<Long, Set<Digest>> claimsByWriter = new HashMap<>();

    Swaps(TableDefinition table, long arrivedMillis) {
        this.table = table;
        this.arrivedMillis = arrivedMillis;
        keyColumns = Lists.map(table.key(), column -> TableDefinition.FIRST_COLUMN + column);
    }

    void follow(Batch batch, Rows changes) {
        saved.add(batch);
        for (int row = 0; row < changes.size(); row++)
            if (KeyClaims.isSwapsClaim(changes, row))
                claimsByWriter
                        .computeIfAbsent(changes.longs(KeyClaims.WRITER).get(row), _ -> new HashSet<>())
                        .add(SameRows.digestOf(changes, row, keyColumns));
    }

    void follow(Intent intent) {
        underWay.add(intent);
    }

    /** The keys that its writer is swapping, if it came so much later that it may be numbered above this edit. */
    Set<Digest> keysTakenBy(Intent other) {
        return other.earliestMillis() - arrivedMillis < FAR_APART_MILLIS
                ? Set.of()
                : claimsByWriter.getOrDefault(other.writer(), Set.of());
    }

    /** @param rows all that the sender may see */
    void check(TableChange.Swap swap, Rows rows) {
        if (!valuesWithKeyOf(swap, rows).equals(valuesWithKeyOf(swap, swap.before())))
            throw new ConflictException("the row is no longer as it was read");
        for (Intent other : underWay) {
            if (other.tenant() != null
                    && !other.concerns(swap.either()
                            .texts(table.plan().tenantIndex().orElseThrow())
                            .get(0))) continue;
            if (other.deletes()) throw new ConflictException("a DELETE that may take the row is under way");
            if (swap.before().size() == 0 && arrivedMillis - other.earliestMillis() >= FAR_APART_MILLIS)
                throw new ConflictException("an earlier INSERT that may have the key is under way");
        }
    }

    /** Just after the last change to its key that it has seen, unless that is long ago. */
    Order orderOf(TableChange.Swap swap, Rows seen, Rows unsaved, long writer) {
        long earlyMillis = swap.before().size() == 0 ? EARLY_WITHOUT_A_ROW_MILLIS : EARLY_MILLIS;
        var orders = new ArrayList<>(
                List.of(new Order(ChangeOrder.numberAt(arrivedMillis - earlyMillis), writer, -unsaved.size())));
        withKeyOf(swap, seen, table.key())
                .forEach(row ->
                        orders.add(Order.at(seen, row, table.columns().size()).next()));
        addSuccessors(swap, unsaved, orders);
        for (Batch batch : saved) {
            var changes = new Rows(table.changes());
            batch.appendTo(changes);
            addSuccessors(swap, changes, orders);
        }
        return Collections.max(orders, Order.LOSER_FIRST);
    }

    private void addSuccessors(TableChange.Swap swap, Rows changes, List<Order> orders) {
        withKeyOf(swap, changes, keyColumns)
                .forEach(row -> orders.add(
                        Order.at(changes, row, TableDefinition.NUMBER).next()));
    }

    private List<Digest> valuesWithKeyOf(TableChange.Swap swap, Rows rows) {
        List<Integer> all = Lists.upTo(table.columns().size());
        return withKeyOf(swap, rows, table.key())
                .mapToObj(row -> SameRows.digestOf(rows, row, all))
                .toList();
    }

    private IntStream withKeyOf(TableChange.Swap swap, Rows rows, List<Integer> columns) {
        Digest key = SameRows.digestOf(swap.either(), 0, table.key());
        return IntStream.range(0, rows.size())
                .filter(row -> SameRows.digestOf(rows, row, columns).equals(key));
    }
}
