package dev.braid.operators.share;

import dev.braid.frame.Type;
import dev.braid.operators.aggregate.Aggregation;
import dev.braid.operators.plan.AggregateCall;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.Program;
import dev.braid.operators.plan.QueryOptions;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import dev.braid.operators.scan.Use;
import dev.braid.wire.Formats;
import dev.braid.wire.Windows;
import java.nio.BufferOverflowException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Fuses the plans of a {@linkplain Candidate#family family}, stage by stage. Equal operators run once, and aggregates by
 * the same keys are one relation from the sites to wherever a query needs its own share.
 *
 * <p>In a stage that the final stage reads, section N of the frame has the very bytes that query N's own stage would
 * send. Each query keeps its own final stage, so the fused plan's is empty and never runs.
 */
public final class SharedPlan {
    /** What stands for one of a query's operators: an operator of the fused stage, or a share of one. */
    private record Value(int index, @Nullable Share share) {
        Value at(int other) {
            return new Value(other, share);
        }
    }

    /** A query's use of a shared relation, which has the states of the {@code carried} calls. */
    private record Share(Grouping grouping, Use use, List<AggregateCall> carried) {}

    /**
     * Queries with different filters share a table only if its keys are few. With many, a selective query would pay for
     * all the others' keys in each of its columns. See journal/shared-stages.md.
     */
    private record GroupingKey(int stage, List<Expr> keys, Set<Expr> conditions) {}

    /** A place where a shared relation is sent on or kept, so that each of its columns has a cost. */
    private record Place(Grouping grouping, int stage, Object what) {}

    private final List<Candidate> members;
    private final List<Stage> stages;
    private final long inputFromWindow;

    /** By site stage, the members' scan with the most added columns, which all their aggregates read. */
    private final Map<Integer, Operator.Scan> scans = new HashMap<>();

    private final Map<GroupingKey, Grouping> groupings = new HashMap<>();

    /** By stage, for the conditions that even its different groupings have in common. */
    private final Map<Integer, Grouping> everyUse = new HashMap<>();

    private final Map<Place, Set<Use>> users = new HashMap<>();
    private final List<Map<Operator, Integer>> programs = new ArrayList<>();
    private final List<List<Operator.Output>> sections = new ArrayList<>();

    private SharedPlan(List<Candidate> members) {
        this.members = members;
        stages = members.getFirst().plan().stages();
        inputFromWindow =
                members.stream().mapToLong(Candidate::inputFromWindow).min().orElseThrow();
    }

    /** The plan must read input from the earliest window that any of the queries does. Null if its programs would have more bytes. */
    public static @Nullable QueryPlan of(List<Candidate> members, long mostBytes) {
        String family = members.getFirst().family();
        if (family == null || !members.stream().allMatch(member -> family.equals(member.family())))
            throw new IllegalArgumentException("these queries are not of one family");
        var fused = new SharedPlan(members);
        fused.findScans();
        fused.findGroupings();
        // The first pass finds who uses each frame and sliding window, and the second lets them share it.
        fused.write();
        fused.write();
        try {
            return fused.toPlan(mostBytes);
        } catch (BufferOverflowException _) {
            return null;
        }
    }

    /** The work that one of a family's queries adds to that of the others. */
    public record Addition(int keyTables, int stateColumns, int slidingWindows) {}

    /** Null if they are too large to share. */
    public static @Nullable Addition addedBy(int member, List<Candidate> members, long mostBytes) {
        var others = new ArrayList<>(members);
        others.remove(member);
        Addition with = size(members, mostBytes);
        Addition without = others.isEmpty() ? new Addition(0, 0, 0) : size(others, mostBytes);
        if (with == null || without == null) return null;
        return new Addition(
                with.keyTables() - without.keyTables(),
                with.stateColumns() - without.stateColumns(),
                with.slidingWindows() - without.slidingWindows());
    }

    private static @Nullable Addition size(List<Candidate> members, long mostBytes) {
        if (!(of(members, mostBytes) instanceof QueryPlan fused)) return null;
        int tables = 0;
        int columns = 0;
        int windows = 0;
        for (Stage stage : fused.stages())
            for (Operator operator : Program.decode(stage.program()).operators()) {
                if (operator instanceof Operator.Slide) windows++;
                if (!(operator instanceof Operator.Aggregate aggregate)) continue;
                tables++;
                columns += new Aggregation(aggregate.calls()).blankStateColumns().length;
            }
        return new Addition(tables, columns, windows);
    }

    private void findScans() {
        for (Candidate member : members)
            for (int stage = 0; stage < stages.size(); stage++)
                for (Operator operator : member.operators(stage))
                    if (operator instanceof Operator.Scan scan)
                        scans.merge(
                                stage,
                                scan,
                                (a, b) -> a.schema().size() < b.schema().size() ? b : a);
    }

    private Operator.Scan scan(int stage) {
        return Objects.requireNonNull(scans.get(stage));
    }

    private @Nullable Use use(Candidate member, int stage, Operator operator) {
        return scans.containsKey(stage)
                ? Use.of(operator, member.operators(stage), scan(stage).schema().size())
                : null;
    }

    private GroupingKey groupingKey(int stage, Use use) {
        boolean few = use.hasFewKeys(scan(stage).schema().size());
        return new GroupingKey(stage, use.keys(), few ? Set.of() : Set.copyOf(use.conditions()));
    }

    private void findGroupings() {
        for (Candidate member : members)
            for (int stage = 0; stage < stages.size(); stage++)
                for (Operator operator : member.operators(stage))
                    if (use(member, stage, operator) instanceof Use use) {
                        groupings
                                .computeIfAbsent(groupingKey(stage, use), _ -> new Grouping())
                                .add(use);
                        everyUse.computeIfAbsent(stage, _ -> new Grouping()).add(use);
                    }
    }

    private void write() {
        programs.clear();
        sections.clear();
        List<Writer> writers = members.stream().map(Writer::new).toList();
        for (int stage = 0; stage < stages.size() - 1; stage++) {
            programs.add(new LinkedHashMap<>());
            sections.add(new ArrayList<>());
            for (Writer writer : writers) writer.writeStage();
            if (reads(stages.subList(stages.size() - 1, stages.size()), stage))
                writers.forEach(Writer::sendToFinalStage);
            if (reads(stages.subList(0, stages.size() - 1), stage)) writers.forEach(Writer::sendOn);
        }
    }

    private static boolean reads(List<Stage> consumers, int stage) {
        return consumers.stream()
                .flatMap(consumer -> consumer.inputs().stream())
                .anyMatch(edge -> edge.from() == stage);
    }

    private QueryPlan toPlan(long mostBytes) {
        var room = new AtomicLong(mostBytes);
        IntConsumer spend = bytes -> {
            if (room.addAndGet(-bytes) < 0) throw new BufferOverflowException();
        };
        var fused = new ArrayList<Stage>();
        for (Stage stage : stages) {
            int index = fused.size();
            var operators = new ArrayList<Operator>();
            if (index < programs.size()) {
                operators.addAll(programs.get(index).keySet());
                operators.add(new Operator.Bundle(sections.get(index)));
            } else operators.add(new Operator.Values(List.of(), List.of()));
            int history = members.stream()
                    .mapToInt(member -> member.plan().stages().get(index).historyWindows())
                    .max()
                    .orElseThrow();
            fused.add(new Stage(
                    stage.scope(),
                    stage.stream(),
                    stage.reach(),
                    stage.inputs(),
                    history,
                    stage.splittable(),
                    new Program(operators, List.of(), List.of()).encode(spend)));
        }
        QueryPlan any = members.getFirst().plan();
        var options = new QueryOptions(QueryOptions.RegionalFeeds.OFF, 0, any.latenessWindows());
        return new QueryPlan(Formats.ENCODING, any.output(), List.copyOf(fused), options);
    }

    /** Adds one query's operators to the fused stages, a stage at a time. */
    private final class Writer {
        private final Candidate member;

        /** By stage, the section in which this query's rows go on to later shared stages. */
        private final Map<Integer, Value> sent = new HashMap<>();

        private final Map<Integer, Value> values = new HashMap<>();
        private int stage = -1;

        Writer(Candidate member) {
            this.member = member;
        }

        void writeStage() {
            stage++;
            values.clear();
            value(member.output(stage).input());
        }

        void sendToFinalStage() {
            Operator.Output output = member.output(stage);
            sections.get(stage)
                    .add(new Operator.Output(
                            own(output.input()),
                            List.of(),
                            output.resultOrder(),
                            output.shownColumns(),
                            output.tenantColumn()));
        }

        void sendOn() {
            Operator.Output output = member.output(stage);
            Value rows = trimmed(output.input(), output.sliceKeys());
            var section = new Operator.Output(rows.index(), output.sliceKeys(), null, 0, null);
            List<Operator.Output> all = sections.get(stage);
            if (!all.contains(section)) all.add(section);
            sent.put(stage, rows.at(all.indexOf(section)));
        }

        private Value value(int index) {
            Value known = values.get(index);
            if (known == null) {
                known = fuse(member.operators(stage).get(index));
                values.put(index, known);
            }
            return known;
        }

        private Value fuse(Operator operator) {
            if (use(member, stage, operator) instanceof Use use) return aggregate(use);
            if (operator instanceof Operator.Input(int edgeIndex)) {
                Stage.Edge edge = stages.get(stage).inputs().get(edgeIndex);
                Value section = Objects.requireNonNull(sent.get(edge.from()));
                int rows = add(new Operator.Section(edgeIndex, section.index()));
                return section.at(edge.lagWindows() == 0 ? rows : masked(rows, edge.lagWindows()));
            }
            if (operator instanceof Operator.Merge(int input, List<Integer> keys)) {
                Value rows = value(input);
                return rows.at(add(new Operator.Merge(rows.index(), keys)));
            }
            if (operator instanceof Operator.Narrow narrow
                    && narrow.presence() < 0
                    && value(narrow.input()).share() instanceof Share share) {
                Use fewer = share.use().withCalls(narrow.sources());
                return new Value(value(narrow.input()).index(), new Share(share.grouping(), fewer, share.carried()));
            }
            if (operator instanceof Operator.Slide slide) return slide(slide);
            return new Value(add(operator.withInputs(this::own)), null);
        }

        private Value aggregate(Use use) {
            Grouping grouping = Objects.requireNonNull(groupings.get(groupingKey(stage, use)));
            int rows = add(scan(stage));
            List<Expr> first = Objects.requireNonNull(everyUse.get(stage)).common();
            List<Expr> rest = grouping.common().stream()
                    .filter(condition -> !first.contains(condition))
                    .toList();
            for (List<Expr> conditions : List.of(first, rest))
                if (Grouping.and(conditions) instanceof Expr condition)
                    rows = add(new Operator.Filter(rows, condition));
            List<AggregateCall> calls = grouping.calls();
            return new Value(add(new Operator.Aggregate(rows, use.keys(), calls)), new Share(grouping, use, calls));
        }

        private Value slide(Operator.Slide slide) {
            Value rows = trimmed(slide.input(), List.of(slide.oldest(), slide.newest(), member.inputFromWindow()));
            return rows.at(add(new Operator.Slide(masked(rows.index(), 0), slide.oldest(), slide.newest())));
        }

        /** The relation with the states of just those queries that do the same thing with it here. */
        private Value trimmed(int index, Object what) {
            Value rows = value(index);
            Share share = rows.share();
            if (share == null) return rows;
            Set<Use> uses = users.computeIfAbsent(new Place(share.grouping(), stage, what), _ -> new HashSet<>());
            uses.add(share.use());
            List<AggregateCall> needed = uses.stream()
                    .flatMap(use -> share.grouping().neededBy(use).stream())
                    .toList();
            List<AggregateCall> kept =
                    share.carried().stream().filter(needed::contains).toList();
            return new Value(
                    narrow(rows.index(), share, kept, kept, null), new Share(share.grouping(), share.use(), kept));
        }

        /** The query's own relation. */
        private int own(int index) {
            Value rows = value(index);
            Share share = rows.share();
            if (share == null) return rows.index();
            List<AggregateCall> calls = share.use().ownCalls();
            List<AggregateCall> shared = share.grouping().neededBy(share.use()).subList(0, calls.size());
            return narrow(rows.index(), share, calls, shared, share.grouping().presence(share.use()));
        }

        private int narrow(
                int rows,
                Share share,
                List<AggregateCall> calls,
                List<AggregateCall> shared,
                @Nullable AggregateCall presence) {
            if (presence == null && calls.equals(shared) && calls.equals(share.carried())) return rows;
            List<Integer> sources =
                    shared.stream().map(share.carried()::indexOf).toList();
            return add(new Operator.Narrow(
                    rows,
                    calls,
                    sources,
                    presence == null ? -1 : share.carried().indexOf(presence)));
        }

        /** Keeps what came before a query's first window out of its past, though older queries read it. */
        private int masked(int rows, int lagWindows) {
            if (member.inputFromWindow() == inputFromWindow) return rows;
            Expr first = new Expr.Literal(
                    Long.toString(Windows.startMillis(member.inputFromWindow() + lagWindows)), Type.TIMESTAMP);
            Expr now = Expr.call(Op.WINDOW_START, Type.TIMESTAMP);
            return add(new Operator.Filter(rows, Expr.call(Op.GREATER_OR_EQUAL, Type.BOOLEAN, now, first)));
        }

        private int add(Operator operator) {
            Map<Operator, Integer> program = programs.get(stage);
            return program.computeIfAbsent(operator, _ -> program.size());
        }
    }
}
