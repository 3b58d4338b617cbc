package dev.braid.operators.plan;

import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Predicate;

/** Turns SQL into plans. It is slow, and may be called from any thread. */
public interface Planner {
    /** One statement's outcome. Each carries its own text, which later scripts get as {@code earlier}. */
    sealed interface Declaration {
        String name();

        String sql();
    }

    /** A stream. */
    record DeclaredStream(String name, String sql, StreamDefinition stream) implements Declaration {}

    /** A view, table or function: something that only later SQL uses. Without {@code replace}, one that exists stays as it is. */
    record DeclaredName(String name, String sql, boolean replace) implements Declaration {}

    /** A table with a primary key. */
    record DeclaredTable(String name, String sql, TableDefinition table) implements Declaration {}

    /** An {@code INSERT} or a {@code DELETE}, with its table's name. It declares nothing, and later scripts don't get its text. */
    record DeclaredChange(String name, String sql, TableDefinition table, TableChange change) implements Declaration {}

    /** A {@code DROP} of a name that exists, as it was declared. */
    record Dropped(String name, String sql) implements Declaration {}

    /**
     * A query. If {@code replace}, it may take the place of one with its name.
     *
     * @param reads the queries that its text reads, as it saw them
     */
    record DeclaredQuery(String name, String sql, QueryPlan plan, boolean replace, SortedMap<String, Results> reads)
            implements Declaration {
        public DeclaredQuery(String name, String sql, QueryPlan plan, boolean replace) {
            this(name, sql, plan, replace, Collections.emptySortedMap());
        }

        public DeclaredQuery reading(SortedMap<String, Results> queries) {
            return new DeclaredQuery(name, sql, plan, replace, queries);
        }
    }

    /** What a text can know of a query that it reads. */
    record Results(Schema columns, long latenessWindows) {
        public static Results of(QueryPlan plan) {
            return new Results(plan.output(), plan.latenessWindows());
        }
    }

    /** A planner whose texts may also read these queries, by their names. */
    default Planner reading(Map<String, Results> queries) {
        return this;
    }

    /**
     * Plans a script, or throws {@link SqlException}.
     *
     * @param earlier the text of the streams, views, tables and functions that exist, oldest first
     */
    List<Declaration> plan(List<String> earlier, String script);

    /**
     * The same for queries that will start at about this time. It also refuses conditions on fixed times that they can't read.
     *
     * @param exists whether a query has this text and plan already, so that nothing starts
     */
    default List<Declaration> planStartingAt(
            List<String> earlier, String script, long startMillis, Predicate<DeclaredQuery> exists) {
        return plan(earlier, script);
    }

    /** The same for a text that an earlier release ran. It is spared new checks of its spelling, and refused if its meaning has changed. */
    default List<Declaration> planStored(List<String> earlier, String script) {
        return plan(earlier, script);
    }

    /** Whether a query that plans on both means on these results what it does on the planner's, apart from how a LATEST breaks ties. */
    default boolean meansTheSame(List<String> earlier, String query, Map<String, Results> others) {
        return false;
    }

    /** Plans a script's changes to tables, each on what the statements before it have declared. */
    default List<DeclaredChange> planChanges(List<String> earlier, String script) {
        throw new UnsupportedOperationException();
    }

    /** One for each statement. It is much quicker than planning, and throws only for text that has no tokens. */
    List<Outline> outline(String script);
}
