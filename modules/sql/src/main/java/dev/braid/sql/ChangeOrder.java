package dev.braid.sql;

import dev.braid.frame.Rows;
import dev.braid.frame.SameRows;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Numbers a request's changes by when it arrived, so that one which was held up can't undo what its client did next. They still follow
 * every saved change to their keys, or else are {@linkplain #isOvertaken overtaken}, so a wrong clock can only get them refused.
 */
final class ChangeOrder {
    /** Changes that arrived within this time of each other take the order in which they are made. */
    private static final long CONCURRENT_MILLIS = 750;

    private final List<Integer> keyColumns;
    private final long laterFromNumber;
    private final Set<Digest> laterKeys = new HashSet<>();
    private long number;

    ChangeOrder(TableDefinition table, long arrivedMillis) {
        keyColumns = table.key().stream()
                .map(column -> TableDefinition.FIRST_COLUMN + column)
                .toList();
        number = numberAt(arrivedMillis);
        laterFromNumber = numberAt(arrivedMillis + CONCURRENT_MILLIS);
    }

    private static long numberAt(long millis) {
        long window = Windows.of(millis), perMilli = TableDefinition.firstNumber(1) / Windows.LENGTH_MILLIS;
        return TableDefinition.firstNumber(window) + (millis - Windows.startMillis(window)) * perMilli;
    }

    /** It must be given all saved changes from the window of the arrival on. */
    void follow(Rows saved) {
        for (int row = 0; row < saved.size(); row++) {
            long other = saved.longs(TableDefinition.NUMBER).get(row);
            if (other >= laterFromNumber) laterKeys.add(SameRows.digestOf(saved, row, keyColumns));
            else number = Math.max(number, other + 1);
        }
    }

    long number() {
        return number;
    }

    /** Whether a later request has changed the key of one of these changes, or inserted the row that it deletes. */
    boolean isOvertaken(Rows changes, int firstRow) {
        for (int row = firstRow; row < changes.size() && !laterKeys.isEmpty(); row++) {
            if (changes.longs(TableDefinition.NUMBER).get(row) > number) return true;
            if (laterKeys.contains(SameRows.digestOf(changes, row, keyColumns))) return true;
        }
        return false;
    }
}
