package dev.braid.operators.plan;

import dev.braid.frame.Field;
import dev.braid.frame.Type;
import dev.braid.wire.Digest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an operator's rows are, in terms of the names of its streams' columns and with the stages left out. So a table keeps its
 * id when a stream gains a column, or the plan is cut elsewhere.
 *
 * @param lag by how many windows an edge has delayed the rows, which counts as part of the next slide
 * @param ranked set if nothing has happened to the rows since a ranking
 */
public record Provenance(
        Detail detail,
        List<String> steps,
        List<String> columns,
        int lag,
        @Nullable Ranked ranked) {
    /** A formula repeats those of the columns below it, so written out it can triple with each grouping. */
    private static final int LONGEST_TEXT = 256;

    /** Stands between a column's sources in an outline. */
    static final String OR = "\0";

    public enum Detail {
        /** Equal texts mean equal rows. A long part is replaced by its digest. */
        EXACT,
        /** The same with no digests, as 0.4 named its files. */
        WRITTEN_OUT,
        /** As 0.3 named its files. It doesn't say from which side or step a column comes, so different rows can share it. */
        AMBIGUOUS,
        /** Each column as the streams' columns that it is computed from, which no filter, formula or choice of the planner changes. */
        OUTLINE
    }

    public record Ranked(Operator.TopN top, Provenance input) {
        /** Whether it left out only rows that the next ranking would. The planner adds such steps wherever rows travel. */
        boolean pickedCandidatesFor(Operator.TopN next) {
            boolean tiesAlike = top.ranking() == next.ranking()
                    || (top.ranking() == Operator.Ranking.NONE && next.ranking() == Operator.Ranking.ROW_NUMBER);
            return tiesAlike
                    && top.groups().equals(next.groups())
                    && top.order().equals(next.order())
                    && top.offset() == 0
                    && top.limit() == next.offset() + next.limit();
        }
    }

    private Provenance(Detail detail, List<String> steps, List<String> columns, int lag) {
        this(detail, steps, columns, lag, null);
    }

    public static Provenance ofOutput(QueryPlan plan, int stage, Detail detail) {
        return ofEach(plan, stage, detail).getLast();
    }

    static List<Provenance> ofEach(QueryPlan plan, int stage, Detail detail) {
        return ofEach(plan, stage, detail, new HashMap<>());
    }

    private static List<Provenance> ofEach(QueryPlan plan, int stage, Detail detail, Map<Integer, Provenance> outputs) {
        var all = new ArrayList<Provenance>();
        List<Operator> operators =
                Program.decode(plan.stages().get(stage).program()).operators();
        for (Operator operator : operators)
            all.add(
                    switch (operator) {
                        case Operator.Scan scan -> {
                            var names = new ArrayList<>(scan.schema().fields().stream()
                                    .map(Field::name)
                                    .toList());
                            names.addAll(List.of("source", "site", "region"));
                            String stream = plan.stages().get(stage).stream();
                            if (detail == Detail.OUTLINE) names.replaceAll(name -> stream + "." + name);
                            yield new Provenance(detail, List.of(), names, 0);
                        }
                        case Operator.Input(int edge) ->
                            ofEdge(plan, plan.stages().get(stage).inputs().get(edge), detail, outputs);
                        case Operator.Values values ->
                            new Provenance(
                                    detail,
                                    List.of(abridged(detail, values.rows().toString())),
                                    numbered("value", values.types().size()),
                                    0);
                        case Operator.Filter filter -> {
                            Provenance input = all.get(filter.input()).settled();
                            yield input.then(input.text(filter.condition()));
                        }
                        case Operator.Project project ->
                            all.get(project.input()).settled().projected(project.columns());
                        case Operator.Unnest unnest ->
                            all.get(unnest.input()).settled().unnested(unnest);
                        case Operator.Aggregate aggregate -> {
                            Provenance input = all.get(aggregate.input()).settled();
                            List<String> keys = input.texts(aggregate.keys());
                            yield input.then("group " + keys).with(concat(keys, input.madeHere(aggregate.calls())));
                        }
                        // The planner merges by all keys, wherever rows meet.
                        case Operator.Merge merge -> all.get(merge.input());
                        case Operator.Finish finish -> all.get(finish.input());
                        case Operator.Slide slide -> all.get(slide.input()).slid(slide.oldest(), slide.newest());
                        case Operator.Panes panes ->
                            all.get(panes.input()).settled().rolledUp(panes.rollup());
                        // Only a ranking's plan joins unfinished sums: to send just its winners' on.
                        case Operator.Join join
                        when join.kind() == Operator.JoinKind.SEMI
                                && operators.get(join.left()) instanceof Operator.Merge -> all.get(join.left());
                        case Operator.Join join -> {
                            Provenance left = all.get(join.left());
                            Provenance pairs = left.beside(all.get(join.right()));
                            boolean leftOnly =
                                    join.kind() == Operator.JoinKind.SEMI || join.kind() == Operator.JoinKind.ANTI;
                            yield pairs.then(join.kind() + " " + pairs.text(join.match(), left.columns.size()))
                                    .with(leftOnly ? pairs.columns.subList(0, left.columns.size()) : pairs.columns);
                        }
                        case Operator.JoinAggregate join -> {
                            Provenance left = all.get(join.left());
                            Provenance pairs = left.beside(all.get(join.right()));
                            yield pairs.then(pairs.text(join.match(), left.columns.size()))
                                    .with(concat(
                                            pairs.columns.subList(0, left.columns.size()),
                                            pairs.madeHere(join.calls())));
                        }
                        case Operator.Latest latest -> {
                            Provenance input = all.get(latest.input()).settled();
                            String step = "latest " + latest.choice() + " " + input.text(latest.deleted())
                                    + (detail == Detail.EXACT ? input.columns : "");
                            yield input.then(step);
                        }
                        case Operator.TopN top -> all.get(top.input()).settled().rankedBy(top);
                        case Operator.Sequence sequence ->
                            all.get(sequence.input()).settled().sequenced(sequence);
                        case Operator.Union(List<Integer> inputs) -> {
                            Provenance each = inputs.stream()
                                    .map(all::get)
                                    .reduce(Provenance::beside)
                                    .orElseThrow();
                            int width = all.get(inputs.getFirst()).columns.size();
                            yield each.then("union " + each.columns)
                                    .with(
                                            detail == Detail.OUTLINE
                                                    ? alternatives(each.columns, width)
                                                    : numbered("union", width));
                        }
                        case Operator.Narrow narrow -> {
                            Provenance input = all.get(narrow.input());
                            yield input.then("narrow " + narrow.sources() + " " + input.columns)
                                    .with(List.of());
                        }
                        case Operator.Section _, Operator.Bundle _ ->
                            throw new IllegalArgumentException("a shared stage has no tables");
                    });
        return all;
    }

    private static Provenance ofEdge(QueryPlan plan, Stage.Edge edge, Detail detail, Map<Integer, Provenance> outputs) {
        Provenance rows = outputs.get(edge.from());
        if (rows == null) {
            rows = ofEach(plan, edge.from(), detail, outputs).getLast();
            outputs.put(edge.from(), rows);
        }
        return rows.sent(plan.stages().get(edge.from()).stream(), edge.lagWindows());
    }

    private Provenance sent(@Nullable String stream, int delay) {
        Provenance rows = stream == null ? this : then("of " + stream);
        Ranked stillRanked = ranked == null || delay > 0
                ? null
                : new Ranked(ranked.top(), ranked.input().sent(stream, 0));
        return new Provenance(detail, rows.steps, rows.columns, rows.lag + delay, stillRanked);
    }

    private Provenance projected(List<Expr> exprs) {
        boolean dropsTheRank = ranked != null
                && exprs.size() == ranked.input().columns.size()
                && IntStream.range(0, exprs.size())
                        .allMatch(i -> exprs.get(i) instanceof Expr.Ref ref && ref.column() == i);
        return new Provenance(detail, steps, texts(exprs), 0, dropsTheRank ? ranked : null);
    }

    private Provenance slid(int oldest, int newest) {
        String step = "slide " + (oldest + lag) + " " + (newest + lag);
        return new Provenance(detail, concat(steps, List.of(step)), marked("past", columns), 0);
    }

    private Provenance rolledUp(Rollup rollup) {
        return then("panes "
                        + List.of(
                                rollup.oldest(),
                                rollup.newest(),
                                rollup.paneWindows(),
                                rollup.slideWindows(),
                                rollup.offset()))
                .with(marked("past", columns));
    }

    /** The step names its order by position, and ties go by all columns, so it depends on what those are. */
    private Provenance rankedBy(Operator.TopN top) {
        if (ranked != null
                && ranked.pickedCandidatesFor(top)
                && columns.size() == ranked.input().columns.size())
            return ranked.input().rankedBy(top);
        String step = top.withInputs(_ -> 0).toString();
        if (detail == Detail.AMBIGUOUS) return then(step);
        List<String> rank = top.ranking() == Operator.Ranking.NONE ? List.of() : List.of("rank");
        return new Provenance(
                detail,
                then(step + columns).steps,
                concat(columns, marked("step" + steps.size(), rank)),
                0,
                new Ranked(top, this));
    }

    private Provenance unnested(Operator.Unnest unnest) {
        String parts = "parts of " + column(unnest.column()) + " by "
                + text(new Expr.Literal(unnest.separator(), Type.VARCHAR));
        return then(parts).with(concat(columns, marked("step" + steps.size(), List.of(parts, "places of " + parts))));
    }

    private Provenance sequenced(Operator.Sequence sequence) {
        int added = sequence.succession()
                .added(Collections.nCopies(columns.size(), Type.BIGINT))
                .size();
        return then(sequence.withInputs(_ -> 0).toString() + columns)
                .with(concat(columns, marked("step" + steps.size(), numbered("sequence", added))));
    }

    private List<String> madeHere(List<AggregateCall> calls) {
        return marked("step" + steps.size(), calls.stream().map(this::text).toList());
    }

    /** Tells them from columns with the same formula that come from elsewhere. */
    private List<String> marked(String source, List<String> names) {
        return detail == Detail.EXACT || detail == Detail.WRITTEN_OUT
                ? names.stream()
                        .map(name -> abridged(detail, source + "(" + name + ")"))
                        .toList()
                : names;
    }

    Provenance settled() {
        return lag == 0 ? this : slid(0, 0);
    }

    private Provenance beside(Provenance other) {
        return new Provenance(
                detail,
                List.of(
                        abridged(detail, settled().steps.toString()),
                        abridged(detail, other.settled().steps.toString())),
                concat(marked("left", settled().columns), marked("right", other.settled().columns)),
                0);
    }

    private Provenance then(String step) {
        return new Provenance(detail, concat(settled().steps, List.of(abridged(detail, step))), settled().columns, 0);
    }

    private Provenance with(List<String> changed) {
        return new Provenance(detail, settled().steps, changed, 0);
    }

    String text(@Nullable Expr expr) {
        if (expr == null) return "";
        if (detail == Detail.OUTLINE) return sources(List.of(expr));
        String formula = switch (expr) {
            case Expr.Ref ref -> column(ref.column());
            case Expr.Literal literal ->
                literal.text() == null ? "NULL" : literal.text().length() + "'" + literal.text();
            case Expr.Call call -> call.op().toString() + texts(call.args());
            case Expr.UserCall call -> call.className() + "." + call.method() + texts(call.args());
        };
        return abridged(detail, formula + ":" + expr.type().kind() + expr.type().scale());
    }

    private static String abridged(Detail detail, String text) {
        boolean namedFiles = detail == Detail.WRITTEN_OUT || detail == Detail.AMBIGUOUS;
        return namedFiles || text.length() <= LONGEST_TEXT ? text : "#" + Digest.of(text);
    }

    private String sources(List<Expr> exprs) {
        var names = new TreeSet<String>();
        for (Expr expr : exprs)
            for (Expr term : expr.terms())
                if (term instanceof Expr.Ref ref)
                    Collections.addAll(names, column(ref.column()).split(OR, -1));
        return String.join(OR, names);
    }

    private String text(AggregateCall call) {
        if (detail == Detail.OUTLINE) return sources(call.args());
        return call.kind() + " " + call.distinct() + " " + call.fraction() + " " + texts(call.args()) + " "
                + text(call.filter());
    }

    private String text(Match match, int leftWidth) {
        var terms = new ArrayList<String>();
        for (Match.Key key : match.keys())
            terms.add(column(key.left()) + " = " + column(leftWidth + key.right()) + " " + key.nullsEqual());
        if (match.containment() instanceof Match.Containment(int left, int right, boolean longestOnly))
            terms.add(column(left) + " in " + column(leftWidth + right) + " " + longestOnly);
        return terms + " " + text(match.condition());
    }

    private String column(int index) {
        return index < columns.size() ? columns.get(index) : "#" + index;
    }

    private List<String> texts(List<Expr> exprs) {
        return exprs.stream().map(this::text).toList();
    }

    private static List<String> concat(List<String> first, List<String> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    /** Each column of a union, as those of its branches. */
    private static List<String> alternatives(List<String> ofAllBranches, int width) {
        return IntStream.range(0, width)
                .mapToObj(column -> IntStream.iterate(column, i -> i < ofAllBranches.size(), i -> i + width)
                        .mapToObj(ofAllBranches::get)
                        .flatMap(formulas -> Stream.of(formulas.split(OR, -1)))
                        .distinct()
                        .collect(Collectors.joining(OR)))
                .toList();
    }

    private static List<String> numbered(String kind, int count) {
        return IntStream.range(0, count).mapToObj(number -> kind + number).toList();
    }

    @Override
    public String toString() {
        return settled().steps + " " + settled().columns;
    }
}
