package dev.braid.operators;

import dev.braid.frame.Batch;
import dev.braid.frame.Net;
import dev.braid.frame.Rows;
import dev.braid.frame.Type;
import dev.braid.operators.expr.Evaluator;
import dev.braid.operators.expr.ExprAnalysis;
import dev.braid.operators.plan.AggregateCall;
import dev.braid.operators.plan.AggregateCall.Kind;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Match;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.Program;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Rollup;
import dev.braid.operators.plan.SortKey;
import dev.braid.operators.plan.Stage;
import dev.braid.operators.vector.Boxes;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Vector;
import dev.braid.wire.Windows;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Runs a plan the obvious way: boxed rows, nested loops, and all input kept. A partial row is its keys and then a list
 * of the rows that went into it. Only scalar functions are the engine's own, and {@link ScalarTest} checks those.
 */
final class Reference {
    private static final MathContext PRECISE = new MathContext(80);

    private final QueryPlan plan;
    private final List<Program> programs = new ArrayList<>();
    private final List<Map<String, List<Batch>>> input;
    private final Map<List<Object>, List<List<Object>>> known = new HashMap<>();
    private final Map<Expr, Evaluator> evaluators = new HashMap<>();
    private int window;

    private record Gathered(List<List<Object>> rows) {}

    /** @param input for each window from 0, each site's batches */
    Reference(QueryPlan plan, List<Map<String, List<Batch>>> input) {
        this.plan = plan;
        this.input = input;
        for (Stage stage : plan.stages()) programs.add(Program.decode(stage.program()));
    }

    List<List<Object>> result(int at) {
        var rows = new ArrayList<>(output(programs.size() - 1, "", at));
        rows.sort(total(programs.getLast().order()));
        return rows;
    }

    private List<List<Object>> output(int stage, String site, int at) {
        return rows(stage, site, programs.get(stage).operators().size() - 1, at);
    }

    private List<List<Object>> rows(int stage, String site, int operator, int at) {
        if (at < 0) return List.of();
        List<Object> key = List.of(stage, site, operator, at);
        if (!known.containsKey(key)) known.put(key, compute(stage, site, operator, at));
        window = at;
        return known.get(key);
    }

    private List<List<Object>> compute(int stage, String site, int index, int at) {
        IntFunction<List<List<Object>>> now = operator -> rows(stage, site, operator, at);
        var out = new ArrayList<List<Object>>();
        switch (programs.get(stage).operators().get(index)) {
            case Operator.Narrow _, Operator.Bundle _, Operator.Section _ ->
                throw new IllegalArgumentException("only shared plans have this");
            case Operator.Unnest _ -> throw new IllegalArgumentException("DuckDB is the reference for arrays");
            case Operator.Scan scan -> {
                for (Batch batch : input.get(at).get(site)) {
                    var decoded = new Rows(scan.schema());
                    batch.appendTo(decoded);
                    for (List<Object> row : TestRows.boxed(decoded))
                        if (Windows.of((Long) row.getFirst()) == at)
                            out.add(concat(row, List.of(batch.source(), site, TestRows.regionOf(site))));
                }
            }
            case Operator.Input in -> {
                Stage.Edge edge = plan.stages().get(stage).inputs().get(in.edge());
                boolean sites = plan.stages().get(edge.from()).scope() == Stage.Scope.SITE;
                for (String producer : sites ? TestRows.SITES : List.of(""))
                    out.addAll(output(edge.from(), producer, at - edge.lagWindows()));
            }
            case Operator.Values values -> values.rows().forEach(row -> out.add(values(row, List.of())));
            case Operator.Filter filter -> {
                for (List<Object> row : now.apply(filter.input())) if (holds(filter.condition(), row)) out.add(row);
            }
            case Operator.Project project ->
                now.apply(project.input()).forEach(row -> out.add(values(project.columns(), row)));
            case Operator.Aggregate aggregate -> {
                for (List<Object> row : now.apply(aggregate.input()))
                    out.add(concat(values(aggregate.keys(), row), List.of(new Gathered(List.of(row)))));
                return merge(out, null);
            }
            case Operator.Merge merge -> out.addAll(merge(now.apply(merge.input()), merge.keys()));
            case Operator.Sequence _ -> throw new IllegalArgumentException("DuckDB is the reference for sequences");
            case Operator.Slide slide -> {
                for (int w = at - slide.oldest(); w <= at - slide.newest(); w++)
                    out.addAll(rows(stage, site, slide.input(), w));
                if (!out.isEmpty() && out.getFirst().getLast() instanceof Gathered) return merge(out, null);
            }
            case Operator.Panes(int input, Rollup(int oldest, int newest, int pane, int slide, int offset)) -> {
                long origin = -offset;
                long start = Math.floorDiv(origin + at - oldest, pane) * pane;
                long end =
                        newest <= 1 ? origin + at + 1 - newest : Math.floorDiv(origin + at + 1 - newest, pane) * pane;
                if ((origin + at - oldest) % slide == 0)
                    for (long w = start; w < end; w++) out.addAll(rows(stage, site, input, (int) (w - origin)));
                if (!out.isEmpty()) return merge(out, null);
            }
            case Operator.Finish finish -> {
                List<AggregateCall> calls = callsOf(stage, finish.input());
                for (List<Object> row : now.apply(finish.input()))
                    out.add(concat(row.subList(0, row.size() - 1), finish(calls, ((Gathered) row.getLast()).rows())));
                if (out.isEmpty() && width(stage, finish.input()) == 0) out.add(finish(calls, List.of()));
            }
            case Operator.Join join ->
                join(
                        join,
                        now.apply(join.left()),
                        now.apply(join.right()),
                        width(stage, join.left()),
                        width(stage, join.right()),
                        out);
            case Operator.JoinAggregate join -> {
                for (List<Object> left : now.apply(join.left())) {
                    var pairs = new ArrayList<List<Object>>();
                    for (List<Object> right : matches(join.match(), left, now.apply(join.right())))
                        pairs.add(concat(left, right));
                    out.add(concat(left, finish(join.calls(), pairs)));
                }
            }
            case Operator.Latest latest -> {
                var seen = new HashSet<List<Object>>();
                var changes = new ArrayList<List<Object>>();
                for (int w = at; w >= 0; w--) changes.addAll(rows(stage, site, latest.input(), w));
                for (List<Object> row :
                        changes.stream().sorted(total(latest.order())).toList())
                    if (seen.add(pick(row, latest.keys()))
                            && (latest.deleted() == null || !holds(latest.deleted(), row))) out.add(row);
            }
            case Operator.TopN top -> top(top, now.apply(top.input()), out);
            case Operator.Union union -> union.inputs().forEach(operator -> out.addAll(now.apply(operator)));
        }
        return out;
    }

    private List<AggregateCall> callsOf(int stage, int index) {
        return switch (programs.get(stage).operators().get(index)) {
            case Operator.Aggregate aggregate -> aggregate.calls();
            case Operator.Merge merge -> callsOf(stage, merge.input());
            case Operator.Slide slide -> callsOf(stage, slide.input());
            case Operator.Panes panes -> callsOf(stage, panes.input());
            case Operator.Filter filter -> callsOf(stage, filter.input());
            case Operator.Union union -> callsOf(stage, union.inputs().getFirst());
            case Operator.Input in -> {
                int from = plan.stages().get(stage).inputs().get(in.edge()).from();
                yield callsOf(from, programs.get(from).operators().size() - 1);
            }
            default -> throw new IllegalArgumentException("not partial");
        };
    }

    private int width(int stage, int index) {
        return switch (programs.get(stage).operators().get(index)) {
            case Operator.Narrow _, Operator.Bundle _, Operator.Section _ ->
                throw new IllegalArgumentException("only shared plans have this");
            case Operator.Unnest _ -> throw new IllegalArgumentException("DuckDB is the reference for arrays");
            case Operator.Scan scan -> scan.schema().size() + 3;
            case Operator.Input in -> {
                int from = plan.stages().get(stage).inputs().get(in.edge()).from();
                yield width(from, programs.get(from).operators().size() - 1);
            }
            case Operator.Values values -> values.types().size();
            case Operator.Filter filter -> width(stage, filter.input());
            case Operator.Project project -> project.columns().size();
            case Operator.Aggregate aggregate -> aggregate.keys().size();
            case Operator.Merge merge -> merge.keys().size();
            case Operator.Sequence _ -> throw new IllegalArgumentException("DuckDB is the reference for sequences");
            case Operator.Slide slide -> width(stage, slide.input());
            case Operator.Finish finish ->
                width(stage, finish.input()) + callsOf(stage, finish.input()).size();
            case Operator.Join join -> width(stage, join.left()) + (leftOnly(join) ? 0 : width(stage, join.right()));
            case Operator.JoinAggregate join ->
                width(stage, join.left()) + join.calls().size();
            case Operator.Panes panes -> width(stage, panes.input());
            case Operator.Latest latest -> width(stage, latest.input());
            case Operator.TopN top -> width(stage, top.input()) + (top.ranking() == Operator.Ranking.NONE ? 0 : 1);
            case Operator.Union union -> width(stage, union.inputs().getFirst());
        };
    }

    private static boolean leftOnly(Operator.Join join) {
        return join.kind() == Operator.JoinKind.SEMI || join.kind() == Operator.JoinKind.ANTI;
    }

    private static List<List<Object>> merge(List<List<Object>> partial, List<Integer> keys) {
        var groups = new HashMap<List<Object>, List<List<Object>>>();
        for (List<Object> row : partial)
            groups.computeIfAbsent(
                            keys == null ? row.subList(0, row.size() - 1) : pick(row, keys), _ -> new ArrayList<>())
                    .addAll(((Gathered) row.getLast()).rows());
        var out = new ArrayList<List<Object>>();
        groups.forEach((key, rows) -> out.add(concat(key, List.of(new Gathered(rows)))));
        return out;
    }

    private void join(
            Operator.Join join,
            List<List<Object>> lefts,
            List<List<Object>> rights,
            int leftWidth,
            int rightWidth,
            List<List<Object>> out) {
        var used = new HashSet<List<Object>>();
        for (List<Object> left : lefts) {
            List<List<Object>> found = matches(join.match(), left, rights);
            used.addAll(found);
            if (!leftOnly(join)) found.forEach(right -> out.add(concat(left, right)));
            else if (found.isEmpty() == (join.kind() == Operator.JoinKind.ANTI)) out.add(left);
            if (found.isEmpty() && !leftOnly(join) && join.kind() != Operator.JoinKind.INNER)
                out.add(concat(left, Collections.nCopies(rightWidth, null)));
        }
        if (join.kind() == Operator.JoinKind.FULL)
            for (List<Object> right : rights)
                if (!used.contains(right)) out.add(concat(Collections.nCopies(leftWidth, null), right));
    }

    private List<List<Object>> matches(Match match, List<Object> left, List<List<Object>> rights) {
        var found = new ArrayList<>(rights);
        for (Match.Key key : match.keys())
            found.removeIf(right -> !Objects.equals(left.get(key.left()), right.get(key.right()))
                    || (left.get(key.left()) == null && !key.nullsEqual()));
        Match.Containment within = match.containment();
        if (within != null)
            found.removeIf(right -> !(right.get(within.right()) instanceof Net outer
                    && left.get(within.left()) instanceof Net inner
                    && outer.contains(inner)));
        if (match.condition() != null) found.removeIf(right -> !holds(match.condition(), concat(left, right)));
        if (within != null && within.longestOnly()) {
            int longest = found.stream()
                    .mapToInt(right -> ((Net) right.get(within.right())).length())
                    .max()
                    .orElse(0);
            found.removeIf(right -> ((Net) right.get(within.right())).length() < longest);
        }
        return found;
    }

    private static void top(Operator.TopN top, List<List<Object>> rows, List<List<Object>> out) {
        for (List<List<Object>> group : rows.stream()
                .collect(Collectors.groupingBy(row -> pick(row, top.groups())))
                .values()) {
            group.sort(total(top.order()));
            long rank = 0;
            for (int i = 0; i < group.size(); i++) {
                boolean tied = i > 0 && by(top.order()).compare(group.get(i - 1), group.get(i)) == 0;
                rank = switch (top.ranking()) {
                    case NONE, ROW_NUMBER -> i + 1;
                    case RANK -> tied ? rank : i + 1;
                    case DENSE_RANK -> tied ? rank : rank + 1;
                };
                if (rank > top.offset() && rank - top.offset() <= top.limit())
                    out.add(
                            top.ranking() == Operator.Ranking.NONE
                                    ? group.get(i)
                                    : concat(group.get(i), List.of(rank)));
            }
        }
    }

    private List<Object> finish(List<AggregateCall> calls, List<List<Object>> rows) {
        var results = new ArrayList<Object>();
        for (AggregateCall call : calls) {
            var args = new ArrayList<List<Object>>();
            for (List<Object> row : rows)
                if (call.filter() == null || holds(call.filter(), row)) args.add(values(call.args(), row));
            args.removeIf(values -> values.contains(null));
            results.add(finish(call, args.stream().sorted(total(List.of())).toList()));
        }
        return results;
    }

    private static Object finish(AggregateCall call, List<List<Object>> sorted) {
        List<List<Object>> args = call.distinct() ? sorted.stream().distinct().toList() : sorted;
        var count = BigDecimal.valueOf(args.size());
        if (call.kind() == Kind.COUNT) return (long) args.size();
        if (args.isEmpty()) return null;
        Supplier<BigDecimal> sum = () -> args.stream().map(Reference::exact).reduce(BigDecimal.ZERO, BigDecimal::add);
        return switch (call.kind()) {
            case COUNT, MIN -> args.getFirst().getFirst();
            case MAX -> args.getLast().getFirst();
            case ARG_MIN, ARG_MAX ->
                Collections.min(args, total(List.of(new SortKey(1, call.kind() == Kind.ARG_MAX, false))))
                        .getFirst();
            case SUM -> as(sum.get(), call.type());
            case AVG -> as(sum.get().divide(count, new MathContext(1500)), call.type());
            case VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP -> {
                boolean sample = call.kind() == Kind.VAR_SAMP || call.kind() == Kind.STDDEV_SAMP;
                if (sample && args.size() == 1) yield null;
                BigDecimal total = sum.get();
                BigDecimal spread = BigDecimal.ZERO;
                for (List<Object> value : args)
                    spread = spread.add(
                            exact(value).multiply(count).subtract(total).pow(2));
                BigDecimal divisor = count.pow(2).multiply(sample ? count.subtract(BigDecimal.ONE) : count);
                BigDecimal variance = spread.divide(divisor, new MathContext(1500));
                yield as(
                        call.kind() == Kind.VAR_POP || call.kind() == Kind.VAR_SAMP ? variance : variance.sqrt(PRECISE),
                        call.type());
            }
            case PERCENTILE_DISC -> {
                int rank = new BigDecimal(call.fraction())
                        .multiply(count)
                        .setScale(0, RoundingMode.CEILING)
                        .intValue();
                yield args.get(Math.max(1, rank) - 1).getFirst();
            }
            case PERCENTILE_CONT -> {
                BigDecimal at = new BigDecimal(call.fraction()).multiply(count.subtract(BigDecimal.ONE));
                BigDecimal below = exact(args.get(at.intValue()));
                BigDecimal above = exact(args.get(Math.min(args.size() - 1, at.intValue() + 1)));
                yield as(below.add(above.subtract(below).multiply(at.remainder(BigDecimal.ONE))), call.type());
            }
        };
    }

    private static BigDecimal exact(List<Object> args) {
        return args.getFirst() instanceof Double number
                ? new BigDecimal(number)
                : new BigDecimal(args.getFirst().toString());
    }

    private static Object as(BigDecimal value, Type type) {
        if (type.equals(Type.DOUBLE)) return Double.isFinite(value.doubleValue()) ? value.doubleValue() + 0.0 : null;
        BigDecimal rounded =
                value.setScale(type.scale(), type.equals(Type.BIGINT) ? RoundingMode.DOWN : RoundingMode.HALF_UP);
        if (rounded.unscaledValue().bitLength() > 63) return null;
        return type.equals(Type.BIGINT) ? (Object) rounded.longValue() : rounded;
    }

    private boolean holds(Expr condition, List<Object> row) {
        return Boolean.TRUE.equals(value(condition, row));
    }

    private List<Object> values(List<? extends Expr> exprs, List<Object> row) {
        var values = new ArrayList<Object>();
        for (Expr expr : exprs) values.add(value(expr, row));
        return values;
    }

    private Object value(Expr expr, List<Object> row) {
        return switch (expr) {
            case Expr.Ref ref -> row.get(ref.column());
            case Expr.Literal literal -> ExprAnalysis.valueOf(literal);
            case Expr.UserCall _ -> throw new UnsupportedOperationException();
            case Expr.Call call -> {
                var refs = new ArrayList<Expr>();
                var columns = new Vector[call.args().size()];
                for (Expr arg : call.args()) {
                    columns[refs.size()] = Vector.of(arg.type()).reserve(1);
                    Boxes.set(columns[refs.size()], 0, value(arg, row));
                    refs.add(new Expr.Ref(refs.size(), arg.type()));
                }
                Evaluator evaluator = evaluators.computeIfAbsent(
                        new Expr.Call(call.op(), refs, call.type()), it -> new Evaluator(List.of(it), () -> window));
                yield Boxes.get(evaluator.evaluate(new Chunk(columns, 1)).column(0), 0);
            }
        };
    }

    private static Comparator<List<Object>> total(List<SortKey> keys) {
        return by(keys).thenComparing((a, b) -> {
            int order = 0;
            for (int c = 0; order == 0 && c < a.size(); c++) order = compare(new SortKey(c, false, false), a, b);
            return order;
        });
    }

    private static Comparator<List<Object>> by(List<SortKey> keys) {
        return (a, b) -> keys.stream()
                .mapToInt(key -> compare(key, a, b))
                .filter(order -> order != 0)
                .findFirst()
                .orElse(0);
    }

    @SuppressWarnings("unchecked")
    private static int compare(SortKey key, List<Object> left, List<Object> right) {
        Object a = left.get(key.column());
        Object b = right.get(key.column());
        if (a == null || b == null) return Boolean.compare(a == null, b == null) * (key.nullsFirst() ? -1 : 1);
        int order = a instanceof String text
                ? Arrays.compareUnsigned(
                        text.getBytes(StandardCharsets.UTF_8), ((String) b).getBytes(StandardCharsets.UTF_8))
                : ((Comparable<Object>) a).compareTo(b);
        return key.descending() ? -order : order;
    }

    private static List<Object> pick(List<Object> row, List<Integer> columns) {
        return columns.stream().map(row::get).toList();
    }

    private static List<Object> concat(List<Object> left, List<Object> right) {
        var row = new ArrayList<>(left);
        row.addAll(right);
        return row;
    }
}
