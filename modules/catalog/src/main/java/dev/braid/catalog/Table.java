package dev.braid.catalog;

import dev.braid.operators.plan.StageTable;
import dev.braid.operators.plan.TableDefinition;
import org.jspecify.annotations.Nullable;

/**
 * The newest row of each key among the changes since a window, or the panes of a long window since then. It belongs to no query: every version that has an equal one reads
 * the same rows, over the sites that it counts, and the table lasts for as long as one of them keeps it.
 *
 * @param id names the definition: the rows, the key and the order.
 * @param firstWindow the first whose changes it holds
 * @param inputFromWindow the changes were computed with earlier input counting as empty
 * @param shareName under which each trio compacts its own log into its share of the table. Null if a row can depend on several
 *     trios, so that each reader keeps a {@link Baseline}.
 * @param hasFinalSums for a table with no shares, false if a release before 0.6 began it. A late row then replaces its second's sums, as it did in the windows that were given.
 */
public record Table(
        String id,
        long firstWindow,
        long inputFromWindow,
        @Nullable String shareName,
        boolean hasFinalSums) {
    private static final String STAND_IN = "stand-in for ";

    public Table(String id, long firstWindow, long inputFromWindow, @Nullable String shareName) {
        this(id, firstWindow, inputFromWindow, shareName, shareName == null);
    }

    /** Up to 0.6, an empty one took the place of a table for windows that could not have its past. */
    public boolean isStandIn() {
        return id.startsWith(STAND_IN);
    }

    public static Table ofShares(String id, long firstWindow) {
        return new Table(id, firstWindow, firstWindow, id);
    }

    /** Whether it has a primary key, and so one share, at the table trio. */
    public boolean isKeyed() {
        return TableDefinition.tableOf(id) != null;
    }

    public boolean hasShares() {
        return shareName != null;
    }

    /** Tells its shares from those of any other table. */
    public String shareKey() {
        return shareName + "-" + firstWindow;
    }

    public boolean isOfPanes() {
        return StageTable.namesPanes(isStandIn() ? id.substring(STAND_IN.length()) : id);
    }

    /** A LATEST takes each window's changes in the next. */
    public long firstSeenIn() {
        return isOfPanes() ? firstWindow : firstWindow + 1;
    }
}
