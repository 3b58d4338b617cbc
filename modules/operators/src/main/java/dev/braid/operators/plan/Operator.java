package dev.braid.operators.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Makes one relation, a bag of rows, in each window. Inputs are the indexes of earlier operators in the program.
 *
 * <p>Aggregation is in steps, so that it can be spread over stages. {@link Aggregate} gives a <i>partial</i> relation:
 * the keys, then one opaque state column for each call. A partial relation can be a stage's output, and the input of
 * {@link Merge}, {@link Slide}, {@link Finish}, {@link Union}, and of a {@link Filter} on its keys.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Operator {
    /** In a site stage, the stream's rows in the window: the schema's columns, then source, site and region. */
    record Scan(Schema schema) implements Operator {}

    /** The rows of all frames on one of the stage's edges, with the columns of the producer's last operator. */
    record Input(int edge) implements Operator {}

    /** The same rows in every window. */
    record Values(List<Type> types, List<List<Expr.Literal>> rows) implements Operator {}

    record Filter(int input, Expr condition) implements Operator {}

    record Project(int input, List<Expr> columns) implements Operator {}

    /** Each row once for each part of a text column, followed by that part and its position from 1. An empty or null text has none. */
    record Unnest(int input, int column, String separator) implements Operator {}

    /** A partial row for each key that occurs. With no calls, this is DISTINCT. */
    record Aggregate(int input, List<Expr> keys, List<AggregateCall> calls) implements Operator {}

    /** Combines the partial rows that agree on some of their key columns. Gives those, then every state. */
    record Merge(int input, List<Integer> keys) implements Operator {}

    /**
     * Merges a partial relation by all its keys over the windows from W - {@code oldest} to W - {@code newest}. The
     * input need not be merged first. A join whose right side is the {@link Finish} of this, on all its keys, looks into
     * the state and copies nothing; with {@code newest} above 0, all upkeep waits until the frame has left.
     *
     * <p>Of a relation that isn't partial, it gives all the rows of those windows.
     */
    record Slide(int input, int oldest, int newest) implements Operator {}

    /** As a {@link Slide} of a partial relation, for a long time. It is a table: a runner is seeded with its panes, and replays nothing. */
    record Panes(int input, Rollup rollup) implements Operator {}

    /** Turns each state into its call's value. With no keys and no row, gives the one row of an empty aggregate. */
    record Finish(int input) implements Operator {}

    /**
     * The right side is the one that is indexed. Gives the left's columns, then, unless SEMI or ANTI, the right's.
     *
     * @param keepsAllUpTo if above 0, this is a semi-join of a partial relation on all its keys, which only saves bytes.
     *     In a window with no more groups than this it gives them all, and does without the right side.
     */
    record Join(
            JoinKind kind,
            int left,
            int right,
            Match match,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) int keepsAllUpTo)
            implements Operator {
        public Join(JoinKind kind, int left, int right, Match match) {
            this(kind, left, right, match, 0);
        }
    }

    /** Each left row once, then the finished calls over its matches. Calls see the left's columns, then the right's. */
    record JoinAggregate(int left, int right, Match match, List<AggregateCall> calls) implements Operator {}

    /**
     * For each key, the first row by {@code order} of all the windows up to this one, unless that
     * row makes {@code deleted} true. Its history is unbounded. A join looks into the state, or into an index of it.
     *
     * @param lateLookUps whether late rows reach it through conditions on subqueries over tables, and through full joins
     */
    record Latest(
            int input,
            List<Integer> keys,
            List<SortKey> order,
            @Nullable Expr deleted,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean lateLookUps)
            implements Operator {
        public Latest(int input, List<Integer> keys, List<SortKey> order, @Nullable Expr deleted) {
            this(input, keys, order, deleted, false);
        }

        /** How it chooses among its input's rows, as part of a table's id. */
        String choice() {
            return keys + " " + order + (lateLookUps ? " late look-ups" : "");
        }
    }

    /**
     * The rows of each group that rank above {@code offset} and up to {@code offset + limit}. Unless the ranking lets
     * rows tie, ties go by all columns in turn, ascending with nulls last.
     */
    record TopN(int input, List<Integer> groups, List<SortKey> order, long offset, long limit, Ranking ranking)
            implements Operator {}

    /** Relates each row to those before it in its group. Ties in the order go by all columns in turn. */
    record Sequence(int input, List<Integer> groups, List<SortKey> order, Succession succession) implements Operator {}

    /** All rows of inputs with the same types. Partial inputs must come from equal lists of calls. */
    record Union(List<Integer> inputs) implements Operator {}

    /**
     * One query's share of a partial relation that holds the aggregates of several. Gives the keys and the states of
     * {@code calls}.
     *
     * @param sources for each call, the position among the input's calls of one that has the same state
     * @param presence the position of a count that is above zero just for the keys that this query has, or -1 for all
     */
    record Narrow(int input, List<AggregateCall> calls, List<Integer> sources, int presence) implements Operator {}

    /** The last operator of a stage that several queries share. Its frame is a list of frames, called sections. */
    record Bundle(List<Output> sections) implements Operator {}

    /**
     * What goes into a frame.
     *
     * @param sliceKeys as in {@link Program}
     * @param resultOrder if these are a result's rows, its order, by which they are cut short; otherwise null
     * @param shownColumns for a result's rows, as in {@link Program}
     * @param tenantColumn for a result's rows, if its limits apply to each tenant
     */
    record Output(
            int input,
            List<Integer> sliceKeys,
            @Nullable List<SortKey> resultOrder,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) int shownColumns,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Integer tenantColumn) {}

    /** As {@link Input}, for one section of a producer's bundles. */
    record Section(int edge, int index) implements Operator {}

    /** How many earlier windows of its input it reads. A table's age doesn't count. */
    default int historyWindows() {
        return switch (this) {
            case Slide slide -> slide.oldest();
            case Sequence sequence -> sequence.succession().historyWindows();
            default -> 0;
        };
    }

    /** Whether its state is kept outside its runners. */
    default boolean keepsTable() {
        return this instanceof Latest || this instanceof Panes;
    }

    /** The indexes of its inputs. */
    default List<Integer> reads() {
        var inputs = new ArrayList<Integer>();
        withInputs(input -> {
            inputs.add(input);
            return input;
        });
        return inputs;
    }

    /** The same operator over other inputs. */
    default Operator withInputs(IntUnaryOperator change) {
        return switch (this) {
            case Scan _, Input _, Section _, Values _ -> this;
            case Filter(int input, var condition) -> new Filter(change.applyAsInt(input), condition);
            case Project(int input, var columns) -> new Project(change.applyAsInt(input), columns);
            case Unnest(int input, int column, var separator) ->
                new Unnest(change.applyAsInt(input), column, separator);
            case Aggregate(int input, var keys, var calls) -> new Aggregate(change.applyAsInt(input), keys, calls);
            case Merge(int input, var keys) -> new Merge(change.applyAsInt(input), keys);
            case Slide(int input, int oldest, int newest) -> new Slide(change.applyAsInt(input), oldest, newest);
            case Panes(int input, var rollup) -> new Panes(change.applyAsInt(input), rollup);
            case Finish(int input) -> new Finish(change.applyAsInt(input));
            case Join(var kind, int left, int right, var match, int keepsAllUpTo) ->
                new Join(kind, change.applyAsInt(left), change.applyAsInt(right), match, keepsAllUpTo);
            case JoinAggregate(int left, int right, var match, var calls) ->
                new JoinAggregate(change.applyAsInt(left), change.applyAsInt(right), match, calls);
            case Latest(int input, var keys, var order, var deleted, boolean lateLookUps) ->
                new Latest(change.applyAsInt(input), keys, order, deleted, lateLookUps);
            case TopN(int input, var groups, var order, long offset, long limit, var ranking) ->
                new TopN(change.applyAsInt(input), groups, order, offset, limit, ranking);
            case Sequence(int input, var groups, var order, var succession) ->
                new Sequence(change.applyAsInt(input), groups, order, succession);
            case Union(var inputs) ->
                new Union(inputs.stream().map(change::applyAsInt).toList());
            case Narrow(int input, var calls, var sources, int presence) ->
                new Narrow(change.applyAsInt(input), calls, sources, presence);
            case Bundle(var sections) ->
                new Bundle(sections.stream()
                        .map(it -> new Output(
                                change.applyAsInt(it.input()),
                                it.sliceKeys(),
                                it.resultOrder(),
                                it.shownColumns(),
                                it.tenantColumn()))
                        .toList());
        };
    }

    enum JoinKind {
        INNER,
        LEFT,
        FULL,
        SEMI,
        ANTI
    }

    /** All but NONE add the rank as a last BIGINT column. */
    enum Ranking {
        NONE,
        ROW_NUMBER,
        RANK,
        DENSE_RANK
    }
}
