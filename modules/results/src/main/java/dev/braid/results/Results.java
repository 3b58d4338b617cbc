package dev.braid.results;

import dev.braid.catalog.ResultGap;
import dev.braid.platform.Warning;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The finished windows that this node can give to consoles. */
public interface Results {
    /**
     * Where this node stands with one version of a query.
     *
     * @param nextWindow it has handed out no window from this one on
     * @param safeBeforeWindow the version's results below it are synced on this node
     * @param held whether it knows that the version is ending, and so will pass neither its hold nor {@code nextWindow}
     * @param failure why the query must stop, if it must
     * @param gap windows that no console node has had, and that the catalog has yet to note for the version's readers
     */
    record Standing(
            long query,
            long nextWindow,
            long safeBeforeWindow,
            boolean held,
            @Nullable String failure,
            @Nullable ResultGap gap) {
        public Standing(long query, long nextWindow, long safeBeforeWindow, boolean held, @Nullable String failure) {
            this(query, nextWindow, safeBeforeWindow, held, failure, null);
        }
    }

    /** Null if there is no such query, or this node's site has no consoles. */
    @Nullable
    ResultSeries feed(String query);

    /** Whether it can answer for every query that it started with. A later version comes to all nodes at once. */
    boolean ready();

    /** Whether it has had the chance to learn which of a query's windows is the newest. */
    default boolean ready(String query) {
        return ready();
    }

    /** Every query's results below this window are synced on this node. It is 0 at a site with no consoles. */
    long safeBeforeWindow();

    /** One for each version in the catalog, and none at a site with no consoles. */
    default List<Standing> standings() {
        return List.of();
    }

    /**
     * Keeps the windows of queries with a retention from expiring until history has them. Given the id of a query's newest version,
     * {@code savedBefore} tells the first window that history still needs.
     */
    default void retain(LongUnaryOperator savedBefore) {}

    /** Whether this node has windows of a version that its history has yet to save. */
    default boolean awaitsHistory(long version) {
        return false;
    }

    /** Those of the past week, newest first. */
    default List<LateSpell> lateSpells() {
        return List.of();
    }

    List<Warning> warnings();
}
