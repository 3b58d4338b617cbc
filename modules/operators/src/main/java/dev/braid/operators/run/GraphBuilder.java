package dev.braid.operators.run;

import dev.braid.frame.Type;
import dev.braid.operators.aggregate.Aggregation;
import dev.braid.operators.aggregate.Finisher;
import dev.braid.operators.aggregate.States;
import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.FrameWriter;
import dev.braid.operators.expr.Evaluator;
import dev.braid.operators.expr.ExprAnalysis;
import dev.braid.operators.history.CarryNode;
import dev.braid.operators.history.LagNode;
import dev.braid.operators.history.PanesNode;
import dev.braid.operators.history.RecentRowsNode;
import dev.braid.operators.history.SessionNode;
import dev.braid.operators.history.SlideNode;
import dev.braid.operators.join.DeduplicatingLookup;
import dev.braid.operators.join.GroupFetchNode;
import dev.braid.operators.join.IndexNode;
import dev.braid.operators.join.JoinAggregateNode;
import dev.braid.operators.join.JoinNode;
import dev.braid.operators.join.Lookup;
import dev.braid.operators.join.Matcher;
import dev.braid.operators.join.SteppedLookup;
import dev.braid.operators.node.GroupNode;
import dev.braid.operators.node.InputNode;
import dev.braid.operators.node.MergeNode;
import dev.braid.operators.node.OperatorNode;
import dev.braid.operators.node.ResultLimitNode;
import dev.braid.operators.node.RowStep;
import dev.braid.operators.node.ScanNode;
import dev.braid.operators.node.Seeded;
import dev.braid.operators.node.Shape;
import dev.braid.operators.node.StepNode;
import dev.braid.operators.node.TenantLimitNode;
import dev.braid.operators.node.TopNode;
import dev.braid.operators.node.UnnestNode;
import dev.braid.operators.node.ValuesNode;
import dev.braid.operators.node.WindowContext;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.LatePaths;
import dev.braid.operators.plan.Match;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.Partitioning;
import dev.braid.operators.plan.SliceKey;
import dev.braid.operators.plan.SortKey;
import dev.braid.operators.plan.Succession;
import dev.braid.operators.scan.ScannedGroups;
import dev.braid.operators.table.DerivedTable;
import dev.braid.operators.table.LatestNode;
import dev.braid.operators.table.TableNode;
import dev.braid.operators.vector.Chunk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Makes the nodes that a program's output needs, and wires them up. */
final class GraphBuilder {
    /** Producers first, and a join's right side before its left, so that left rows seldom wait. */
    final List<OperatorNode> nodes;

    /** By edge. */
    final Map<Integer, List<InputNode>> inputs = new HashMap<>();

    /** By the index of their operators. */
    final Map<Integer, Seeded> tables = new HashMap<>();

    final LateGraph late;

    /** The columns by which the rows of an operator's node are divided among slices, if they are. */
    final Map<OperatorNode, SliceKey> sliceKeys = new HashMap<>();

    /** By operator. */
    final @Nullable OperatorNode[] built;

    private final List<Operator> operators;
    private final List<Partitioning> partitionings;
    private final List<Shape> shapes;
    private final NeededColumns neededColumns;
    private final WindowContext context;

    private final Map<Integer, DerivedTable> derived = new HashMap<>();

    /** False while it makes the operators inside a derived table. */
    private final boolean derivesTables;

    private final LatePaths.InStage latePaths;

    /** While it makes those a second time for the late rows, the builder of the tables that they look into. */
    private final @Nullable GraphBuilder ofTables;

    private @Nullable GraphBuilder ofLateRows;

    private record Having(RowStep.Having step, OperatorNode node) {}

    /** By the merge, and the condition on its results. */
    private final Map<List<Object>, Having> havings = new HashMap<>();

    /** A lookup, and for each of its keys the column that holds it. */
    private record Keyed(Lookup lookup, int[] keyColumns) {}

    GraphBuilder(
            List<Operator> operators,
            List<Shape> shapes,
            List<Partitioning> partitionings,
            LatePaths.InStage latePaths,
            WindowContext context) {
        this.latePaths = latePaths;
        late = new LateGraph(context);
        nodes = new ArrayList<>();
        ofTables = null;
        this.partitionings = partitionings;
        this.operators = operators;
        this.shapes = shapes;
        this.context = context;
        neededColumns = new NeededColumns(operators, shapes);
        built = new OperatorNode[operators.size()];
        derivesTables = true;
    }

    /** For the operators of a derived table, whose first node stands for its source. */
    private GraphBuilder(GraphBuilder outer, int source) {
        this(outer, new ArrayList<>(), null);
        built[source] = add(new OperatorNode() {});
    }

    private GraphBuilder(GraphBuilder outer, List<OperatorNode> nodes, @Nullable GraphBuilder ofTables) {
        this.nodes = nodes;
        this.ofTables = ofTables;
        latePaths = outer.latePaths;
        late = outer.late;
        partitionings = outer.partitionings;
        operators = outer.operators;
        shapes = outer.shapes;
        context = outer.context;
        neededColumns = outer.neededColumns;
        built = new OperatorNode[operators.size()];
        derivesTables = false;
    }

    /** Writes an operator's rows: in the given order, and otherwise as they come if not canonical. */
    FrameOutput output(int index, List<SortKey> order, boolean canonical, Coding coding) {
        Shape shape = shapes.get(index);
        OperatorNode rows;
        if (!canonical) rows = node(index);
        else if (shape.aggregation() != null && order.isEmpty()) rows = sortedByKeys(index);
        else rows = add(TopNode.sorting(shape, order), node(index));
        return new FrameOutput(rows, shape, null, coding);
    }

    /** Writes as many of an operator's rows as a result may have. Only the final stage leaves them in the result's order. */
    FrameOutput result(int index, List<SortKey> order, int shownColumns, boolean inFinalStage) {
        Shape shape = shapes.get(index);
        if (shape.aggregation() != null && !inFinalStage) return output(index, List.of(), true, Coding.DENSE);
        OperatorNode rows = shape.aggregation() != null && order.isEmpty() ? merged(index) : node(index);
        var limit = new ResultLimitNode(shownColumns);
        rows.feed(chunk -> limit.count(chunk.size()));
        add(limit, add(TopNode.ofResult(shape, List.of(), order, shownColumns), rows));
        return new FrameOutput(
                inFinalStage ? limit : add(TopNode.sorting(shape, List.of()), limit), shape, limit, Coding.DENSE);
    }

    /** The same for a query whose limits apply to each tenant. */
    FrameOutput tenantsResult(
            int index, List<SortKey> order, int shownColumns, int tenantColumn, boolean inFinalStage) {
        Shape shape = shapes.get(index);
        if (shape.aggregation() != null && !inFinalStage) return output(index, List.of(), true, Coding.DENSE);
        OperatorNode rows = shape.aggregation() != null && order.isEmpty() ? merged(index) : node(index);
        var limit = new TenantLimitNode(shape, order, shownColumns, tenantColumn, inFinalStage);
        rows.feed(limit::count);
        add(limit, add(TopNode.ofResult(shape, List.of(tenantColumn), order, shownColumns), rows));
        return new FrameOutput(
                inFinalStage ? limit : add(TopNode.sorting(shape, List.of()), limit), shape, limit, Coding.DENSE);
    }

    /** Writes what an operator makes of late rows, if it passes them on. */
    @Nullable
    FrameOutput lateOutput(int index, Coding coding) {
        return passesLateRows(index) ? ofLateRows().output(index, List.of(), true, coding) : null;
    }

    private boolean passesLateRows(int index) {
        return latePaths.carries(index) && !(operators.get(index) instanceof Operator.Latest);
    }

    private GraphBuilder ofLateRows() {
        if (ofLateRows == null) ofLateRows = new GraphBuilder(this, late.nodes, this);
        return ofLateRows;
    }

    Map<Integer, InputPast> pasts() {
        return InputPast.of(operators, this);
    }

    boolean canRewind() {
        return late.nodes.isEmpty()
                && operators.stream().noneMatch(it -> it.keepsTable() || it instanceof Operator.Sequence)
                && operators.stream().allMatch(it -> it.historyWindows() == 0 || it instanceof Operator.Slide);
    }

    Set<Integer> optionalEdges() {
        return OptionalEdges.of(operators);
    }

    private OperatorNode node(int index) {
        if (ofTables != null && !passesLateRows(index)) return ofTables.node(index);
        OperatorNode node = built[index];
        if (node == null) built[index] = node = build(index);
        if (partitionings.get(index) instanceof Partitioning.ByKeys(SliceKey key)) sliceKeys.put(node, key);
        return node;
    }

    private OperatorNode build(int index) {
        if (Derivation.endsGrouping(operators.get(index)) && derived(index) instanceof DerivedTable table) return table;
        Shape shape = shapes.get(index);
        return switch (operators.get(index)) {
            case Operator.Scan scan ->
                add(new ScanNode(context, scan.schema(), shape.types(), neededColumns.of(index)));
            case Operator.Input input -> input(input.edge(), InputNode.WHOLE, shape);
            case Operator.Section section -> input(section.edge(), section.index(), shape);
            case Operator.Narrow narrow -> narrowed(index, narrow);
            case Operator.Bundle _ -> throw new IllegalArgumentException("no operator can read a bundle");
            case Operator.Values values -> add(new ValuesNode(values));
            case Operator.Filter filter when having(filter) instanceof OperatorNode node -> node;
            case Operator.Filter filter -> add(new StepNode(step(index), Chunk.EMPTY), node(filter.input()));
            case Operator.Project project -> add(new StepNode(step(index), Chunk.EMPTY), node(project.input()));
            case Operator.Unnest unnest -> add(new UnnestNode(unnest, neededColumns.of(index)), node(unnest.input()));
            case Operator.Finish finish ->
                add(new StepNode(step(index), emptyAggregate(shapes.get(finish.input()))), node(finish.input()));
            case Operator.Aggregate aggregate ->
                add(GroupNode.aggregating(shape, aggregate.keys(), context), node(aggregate.input()));
            case Operator.Merge merge when mergesFrames(index) -> add(new MergeNode(shape), node(merge.input()));
            case Operator.Merge merge ->
                add(
                        GroupNode.merging(
                                shape,
                                Shape.array(merge.keys()),
                                types(merge.input()).size()),
                        node(merge.input()));
            case Operator.Slide slide -> {
                if (shape.aggregation() == null)
                    yield add(new RecentRowsNode(shape, slide.oldest(), slide.newest()), node(slide.input()));
                OperatorNode input = isMerged(slide.input()) ? node(slide.input()) : merged(slide.input());
                yield add(new SlideNode(shape, slide.oldest(), slide.newest(), input), input);
            }
            case Operator.Panes panes -> {
                GroupNode input = merged(panes.input());
                var table = new PanesNode(shape, panes.rollup(), input, context);
                tables.put(index, table);
                yield add(table, input);
            }
            case Operator.Join join
            when ofTables != null && join.kind() == Operator.JoinKind.FULL -> unpaired(index, join);
            case Operator.Join join -> join(join, neededColumns.of(index));
            case Operator.JoinAggregate join -> joinAggregate(join);
            case Operator.Latest latest -> {
                var table = new LatestNode(shape, latest, context);
                tables.put(index, table);
                OperatorNode changes = node(latest.input());
                if (latePaths.carries(index)) connectLateRows(table, latest.input(), false);
                if (latePaths.takesFragments(index)) table.keepResults(latePaths.finalColumns(index));
                yield add(table, changes);
            }
            case Operator.TopN top -> add(new TopNode(shapes.get(top.input()), top), node(top.input()));
            case Operator.Sequence(int input, var _, var _, Succession.Lag lag)
            when ofTables != null -> add(new StepNode(withNoRowBefore(types(input), lag), Chunk.EMPTY), node(input));
            case Operator.Sequence sequence ->
                add(
                        switch (sequence.succession()) {
                            case Succession.Lag lag -> new LagNode(types(sequence.input()), sequence, lag, context);
                            case Succession.Carry carry -> new CarryNode(types(sequence.input()), sequence, carry);
                            case Succession.Sessions sessions ->
                                new SessionNode(types(sequence.input()), sequence, sessions, context);
                        },
                        node(sequence.input()));
            case Operator.Union union ->
                add(
                        new OperatorNode() {},
                        union.inputs().stream()
                                .filter(input -> ofTables == null || passesLateRows(input))
                                .map(this::node)
                                .toArray(OperatorNode[]::new));
        };
    }

    /** The late rows of both sides of a full join, each with nulls for the other. */
    private OperatorNode unpaired(int index, Operator.Join join) {
        var sides = new ArrayList<OperatorNode>();
        if (passesLateRows(join.left())) sides.add(padded(join.left(), 0, types(index)));
        if (passesLateRows(join.right()))
            sides.add(padded(join.right(), types(join.left()).size(), types(index)));
        return add(new OperatorNode() {}, sides.toArray(OperatorNode[]::new));
    }

    private OperatorNode padded(int input, int firstColumn, List<Type> all) {
        var columns = new ArrayList<Expr>();
        for (Type type : all) {
            int own = columns.size() - firstColumn;
            columns.add(own >= 0 && own < types(input).size() ? new Expr.Ref(own, type) : new Expr.Literal(null, type));
        }
        return add(new StepNode(new RowStep.Project(new Evaluator(columns, context)), Chunk.EMPTY), node(input));
    }

    private RowStep withNoRowBefore(List<Type> types, Succession.Lag lag) {
        var columns = new ArrayList<Expr>();
        for (Type type : types) columns.add(new Expr.Ref(columns.size(), type));
        columns.add(new Expr.Literal(null, types.get(lag.column())));
        columns.add(new Expr.Literal("false", Type.BOOLEAN));
        return new RowStep.Project(new Evaluator(columns, context));
    }

    private @Nullable TableNode table(int index) {
        return operators.get(index) instanceof Operator.Latest ? (TableNode) node(index) : derived(index);
    }

    /** An operator's rows as a table that is kept up to date, or null if they don't follow from a table alone. */
    private @Nullable DerivedTable derived(int index) {
        if (!derivesTables || derived.containsKey(index)) return derived.get(index);
        Derivation how = Derivation.of(index, neededColumns.of(index), operators, shapes);
        if (how == null) return null;
        var inner = new GraphBuilder(this, how.source());
        inner.node(index);
        var table = new DerivedTable(
                types(index),
                (TableNode) node(how.source()),
                Shape.array(how.inputColumns()),
                Shape.array(how.outputColumns()),
                inner.nodes,
                context);
        nodes.add(table);
        derived.put(index, table);
        return table;
    }

    private InputNode input(int edge, int section, Shape shape) {
        InputNode node = add(new InputNode(shape, section));
        if (ofTables == null)
            inputs.computeIfAbsent(edge, _ -> new ArrayList<>()).add(node);
        else late.connect(edge, node);
        return node;
    }

    private OperatorNode narrowed(int index, Operator.Narrow narrow) {
        OperatorNode node = node(narrow.input());
        for (RowStep step : narrowing(index, narrow)) node = add(new StepNode(step, Chunk.EMPTY), node);
        return node;
    }

    /** Filters merged frames before it finishes them, and once for all queries with that condition. Null if it can't. */
    private @Nullable OperatorNode having(Operator.Filter filter) {
        if (!(operators.get(filter.input()) instanceof Operator.Finish(int own))
                || types(own).isEmpty()) return null;
        Operator.Narrow narrow = operators.get(own) instanceof Operator.Narrow it && it.presence() < 0 ? it : null;
        int source = narrow == null ? own : narrow.input();
        if (!mergesFrames(source)) return null;
        int keys = types(own).size();
        var pick = new RowStep.Pick(
                narrow == null
                        ? Chunk.everyRow(keys + shapes.get(own).partial().width())
                        : narrowedColumns(own, narrow));
        Expr common = filter.condition()
                .withColumns(ref -> narrow == null || ref.column() < keys
                        ? ref
                        : new Expr.Ref(keys + narrow.sources().get(ref.column() - keys), ref.type()));
        Having having = havings.get(List.of(source, common));
        if (having == null) {
            var tested = new BitSet();
            ExprAnalysis.markColumns(filter.condition(), tested);
            RowStep results = finishing(own, tested);
            Evaluator condition = Evaluator.ofCondition(filter.condition(), context);
            var step = new RowStep.Having(groups -> condition.test(results.apply(pick.apply(groups))));
            having = new Having(step, add(new StepNode(step, Chunk.EMPTY), node(source)));
            havings.put(List.of(source, common), having);
        }
        having.step().keep(pick.columns());
        return add(
                new StepNode(step(filter.input()), Chunk.EMPTY), add(new StepNode(pick, Chunk.EMPTY), having.node()));
    }

    private RowStep finishing(int partial, BitSet needed) {
        int keys = types(partial).size();
        return new RowStep.Finish(keys, new Finisher(shapes.get(partial).partial(), call -> needed.get(keys + call)));
    }

    private int[] narrowedColumns(int index, Operator.Narrow narrow) {
        int keys = types(index).size();
        int[] states =
                shapes.get(index).partial().columnsIn(shapes.get(narrow.input()).partial(), narrow.sources());
        int[] columns = Chunk.everyRow(keys + states.length);
        for (int c = 0; c < states.length; c++) columns[keys + c] = keys + states[c];
        return columns;
    }

    private List<RowStep> narrowing(int index, Operator.Narrow narrow) {
        Aggregation shared = shapes.get(narrow.input()).partial();
        int keys = types(index).size();
        int[] columns = narrowedColumns(index, narrow);
        if (narrow.presence() < 0) return List.of(new RowStep.Pick(columns));
        var needed = new BitSet();
        for (int column : columns) needed.set(column);
        Expr count = new Expr.Ref(keys + shared.countColumn(narrow.presence()), Type.BIGINT);
        var present = new Evaluator(List.of(Expr.call(Op.GREATER, Type.BOOLEAN, count, Expr.of(0))), context);
        return List.of(new RowStep.Filter(present, needed), new RowStep.Pick(columns));
    }

    /** Leaving out columns keeps the order and the chunks, so it needs no second table. */
    private OperatorNode sortedByKeys(int index) {
        if (built[index] instanceof ScannedGroups groups) return groups;
        if (operators.get(index) instanceof Operator.Narrow narrow && narrow.presence() < 0)
            return add(new StepNode(narrowing(index, narrow).getFirst(), Chunk.EMPTY), sortedByKeys(narrow.input()));
        return merged(index).sorted();
    }

    /** Whether a partial relation has each key once already. */
    private boolean isMerged(int index) {
        return switch (operators.get(index)) {
            case Operator.Aggregate _, Operator.Merge _ -> true;
            case Operator.Narrow narrow -> isMerged(narrow.input());
            case Operator.Filter filter -> isMerged(filter.input());
            default -> false;
        };
    }

    /** A partial relation with each key once. */
    private GroupNode merged(int index) {
        OperatorNode source = node(index);
        return source instanceof GroupNode groups ? groups : add(GroupNode.merging(shapes.get(index)), source);
    }

    /** Whether it merges an edge's frames by all their keys. */
    private boolean mergesFrames(int index) {
        return ofTables == null
                && operators.get(index) instanceof Operator.Merge(int input, List<Integer> keys)
                && (operators.get(input) instanceof Operator.Input || operators.get(input) instanceof Operator.Section)
                && Arrays.equals(Shape.array(keys), Chunk.everyRow(types(input).size()));
    }

    private static Chunk emptyAggregate(Shape partial) {
        if (!partial.types().isEmpty()) return Chunk.EMPTY;
        var states = new States(partial.partial());
        states.extendTo(1);
        return new Chunk(states.fetch(new int[1], 1), 1);
    }

    private RowStep step(int index) {
        BitSet needed = neededColumns.of(index);
        return switch (operators.get(index)) {
            case Operator.Filter filter ->
                new RowStep.Filter(Evaluator.ofCondition(filter.condition(), context), needed);
            case Operator.Project project -> {
                var columns = new ArrayList<>(project.columns());
                for (int c = 0; c < columns.size(); c++)
                    if (!needed.get(c))
                        columns.set(c, new Expr.Literal(null, columns.get(c).type()));
                yield new RowStep.Project(new Evaluator(columns, context));
            }
            case Operator.Finish finish -> finishing(finish.input(), needed);
            default -> throw new IllegalArgumentException("operator " + index + " keeps rows");
        };
    }

    private OperatorNode join(Operator.Join join, BitSet needed) {
        int[] keys = Matcher.columns(join.match(), false);
        if (ofTables == null && (join.keepsAllUpTo() > 0 || picksGroupsByKey(join))) {
            Shape shape = shapes.get(join.left());
            OperatorNode groups = node(
                    mergesFrames(join.left())
                            ? operators.get(join.left()).reads().getFirst()
                            : join.left());
            IndexNode wanted = index(join.right(), keys);
            OperatorNode fetch = add(new GroupFetchNode(shape, wanted, join.keepsAllUpTo()), groups);
            fetch.sources = new OperatorNode[] {groups, wanted};
            return add(GroupNode.merging(shape), fetch);
        }
        IndexNode whole = join.kind() == Operator.JoinKind.FULL ? index(join.right(), keys) : null;
        Keyed right = whole == null ? partners(join.left(), join.right(), keys) : new Keyed(whole, keys);
        Matcher matcher = matcher(
                join.match(),
                right,
                NeededColumns.ofPairs(
                        join.match(),
                        shapes.get(join.left()).aggregation() == null ? needed : new BitSet(),
                        List.of()));
        return add(
                new JoinNode(join.kind(), shapes.get(join.left()), types(join.right()), matcher, needed, whole),
                node(join.left()));
    }

    private boolean picksGroupsByKey(Operator.Join join) {
        Match match = join.match();
        return join.kind() == Operator.JoinKind.SEMI
                && operators.get(join.left()) instanceof Operator.Merge
                && match.condition() == null
                && match.containment() == null
                && match.keys().stream().allMatch(Match.Key::nullsEqual)
                && Arrays.equals(
                        Matcher.columns(match, true),
                        Chunk.everyRow(types(join.left()).size()));
    }

    private OperatorNode joinAggregate(Operator.JoinAggregate join) {
        Keyed right = partners(join.left(), join.right(), Matcher.columns(join.match(), false));
        Matcher matcher = matcher(join.match(), right, NeededColumns.ofPairs(join.match(), new BitSet(), join.calls()));
        return add(
                new JoinAggregateNode(shapes.get(join.left()), matcher, new Aggregation(join.calls()), context),
                node(join.left()));
    }

    private Matcher matcher(Match match, Keyed right, BitSet needed) {
        int[] wanted = Matcher.columns(match, false);
        var keyOrder = new int[wanted.length];
        for (int k = 0; k < keyOrder.length; k++)
            keyOrder[k] = Arrays.equals(wanted, right.keyColumns()) ? k : indexOf(wanted, right.keyColumns()[k]);
        return new Matcher(match, right.lookup(), keyOrder, needed, context);
    }

    /** A late row pairs with tables, and with no other stream's rows. */
    private Keyed partners(int left, int right, int[] keys) {
        if (ofTables == null || latePaths.isTable(left) || latePaths.isTable(right)) return lookup(right, keys);
        var none = new IndexNode(types(right), keys);
        none.finished = true;
        return new Keyed(none, keys);
    }

    private Keyed lookup(int index, int[] keys) {
        if (ofTables != null && !passesLateRows(index)) return ofTables.lookup(index, keys);
        Keyed state = keys.length == 0 ? null : inPlace(index, keys);
        if (state == null && table(index) instanceof TableNode table) state = indexed(table, keys);
        if (state == null) return new Keyed(index(index, keys), keys);
        return new Keyed(new DeduplicatingLookup(state.lookup()), state.keyColumns());
    }

    private IndexNode index(int index, int[] keys) {
        return add(new IndexNode(types(index), keys), node(index));
    }

    /** A way to find an operator's rows by these columns without going through them all in each window, or null. */
    private @Nullable Keyed inPlace(int index, int[] keys) {
        return switch (operators.get(index)) {
            case Operator.Values values -> {
                var fixed = new IndexNode(values.types(), keys);
                new ValuesNode(values).sendTo(fixed);
                fixed.finished = true;
                yield new Keyed(fixed, keys);
            }
            case Operator.Slide _, Operator.Panes _
            when shapes.get(index).aggregation() != null ->
                ownKeys(index, Chunk.everyRow(types(index).size()), keys);
            case Operator.Latest latest -> ownKeys(index, Shape.array(latest.keys()), keys);
            case Operator.Filter filter -> stepped(index, inPlace(filter.input(), keys));
            case Operator.Finish finish ->
                areSame(Chunk.everyRow(types(finish.input()).size()), keys)
                                && derived(index) instanceof DerivedTable table
                        ? indexed(table, keys)
                        : stepped(index, inPlace(finish.input(), keys));
            case Operator.Project project -> projected(index, project, keys);
            case Operator.Narrow narrow -> {
                Keyed source = inPlace(narrow.input(), keys);
                for (RowStep step : narrowing(index, narrow))
                    if (source != null)
                        source = new Keyed(new SteppedLookup(source.lookup(), step), source.keyColumns());
                yield source;
            }
            default -> null;
        };
    }

    /** Distinct keys go in the order of their columns, so that joins and derived tables come to share indexes. */
    private static Keyed indexed(TableNode table, int[] keys) {
        int[] sorted = Arrays.stream(keys).distinct().sorted().toArray();
        int[] columns = sorted.length == keys.length ? sorted : keys;
        return new Keyed(table.lookUpBy(columns), columns);
    }

    private @Nullable Keyed ownKeys(int index, int[] own, int[] keys) {
        return areSame(own, keys) ? new Keyed((Lookup) node(index), own) : null;
    }

    /** Whether they are the same columns, in any order. */
    private static boolean areSame(int[] own, int[] keys) {
        if (own.length != keys.length) return false;
        for (int k = 0; k < keys.length; k++) if (indexOf(own, keys[k]) < 0 || indexOf(keys, own[k]) < 0) return false;
        return true;
    }

    private @Nullable Keyed projected(int index, Operator.Project project, int[] keys) {
        var below = new int[keys.length];
        for (int k = 0; k < keys.length; k++) {
            if (!(project.columns().get(keys[k]) instanceof Expr.Ref ref)
                    || indexOf(Arrays.copyOf(below, k), ref.column()) >= 0) return null;
            below[k] = ref.column();
        }
        Keyed source = stepped(index, inPlace(project.input(), below));
        if (source == null) return null;
        var above = new int[keys.length];
        for (int k = 0; k < keys.length; k++) above[k] = keys[indexOf(below, source.keyColumns()[k])];
        return new Keyed(source.lookup(), above);
    }

    private @Nullable Keyed stepped(int index, @Nullable Keyed source) {
        return source == null ? null : new Keyed(new SteppedLookup(source.lookup(), step(index)), source.keyColumns());
    }

    private static int indexOf(int[] numbers, int number) {
        for (int i = 0; i < numbers.length; i++) if (numbers[i] == number) return i;
        return -1;
    }

    private List<Type> types(int index) {
        return shapes.get(index).types();
    }

    <N extends OperatorNode> N add(N node, OperatorNode... sources) {
        for (OperatorNode source : sources) source.feed(node);
        node.sources = sources;
        nodes.add(node);
        return node;
    }

    /** A slide of one window stands between if the edge has no lag. */
    private void connectLateRows(LatestNode table, int changes, boolean fromNextWindow) {
        switch (operators.get(changes)) {
            case Operator.Input(int edge) -> late.connectTable(edge, rows -> table.acceptLate(rows, fromNextWindow));
            case Operator.Slide slide when !fromNextWindow -> connectLateRows(table, slide.input(), true);
            case Operator.Union union -> {
                for (int input : union.inputs()) connectLateRows(table, input, fromNextWindow);
            }
            default -> {
                if (!passesLateRows(changes)) return;
                var writer = new FrameWriter(Coding.QUICK);
                ofLateRows().node(changes).feed(chunk -> {
                    writer.push(chunk);
                    table.acceptLate(writer.take(), true);
                });
            }
        }
    }
}
