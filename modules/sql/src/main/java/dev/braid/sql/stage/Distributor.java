package dev.braid.sql.stage;

import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Match;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.Operator.JoinKind;
import dev.braid.operators.plan.Operator.Ranking;
import dev.braid.operators.plan.SortKey;
import dev.braid.operators.plan.Stage.Scope;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.sql.algebra.Exprs;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.algebra.Rel;
import dev.braid.sql.algebra.RelLineage;
import dev.braid.sql.script.RankingMode;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Runs each part of a query as near to the data as it can, and shrinks rows before they travel. */
final class Distributor {
    /** So many groups take some 50 kB, which is worth sending to save a round trip. See journal/rank-first.md. */
    private static final int FEW_GROUPS = 12_000;

    /** Whether the result is wanted in every region, so that sites send to them all and no region stands between. */
    private final boolean broadcast;

    private final RankingMode rankingMode;

    /** The steps that have only a ranking's winners, and so few rows that the final stage can take them. */
    private final Set<PlanStep> ofWinners = new HashSet<>();

    private Distributor(boolean broadcast, RankingMode rankingMode) {
        this.rankingMode = rankingMode;
        this.broadcast = broadcast;
    }

    /** The last step of the final stage. */
    static PlanStep distribute(Rel rel, RankingMode rankingMode) {
        var distributor = new Distributor(false, rankingMode);
        PlanStep result = distributor.place(rel).movedTo(Scope.GLOBAL);
        return distributor.isCostly(result) ? inOwnStage(result) : result;
    }

    private PlanStep place(Rel rel) {
        return switch (rel) {
            case Rel.Scan scan -> calc(Rel.Calc.of(scan));
            case Rel.Values values ->
                new PlanStep(
                        new Operator.Values(values.types(), values.rows()),
                        List.of(),
                        Scope.GLOBAL,
                        values.width(),
                        Map.of(),
                        null);
            case Rel.Calc calc -> calc(calc);
            case Rel.Unnest(Rel input, int column, String separator) ->
                place(input).then(new Operator.Unnest(0, column, separator), rel.width());
            case Rel.Span span -> span(place(span.input()), span.oldest(), span.newest());
            case Rel.Aggregate aggregate -> aggregate(aggregate);
            case Rel.Join join -> join(join);
            case Rel.Latest latest -> latest(latest);
            case Rel.TopN top -> topN(top);
            case Rel.Sequence sequence -> sequence(sequence);
            case Rel.Union union -> union(Lists.map(union.inputs(), this::place));
        };
    }

    private static PlanStep scan(Rel.Scan scan, List<Expr> filters) {
        return new PlanStep(
                new Operator.Scan(scan.schema()),
                List.of(),
                Scope.SITE,
                scan.width(),
                Map.of(scan.siteColumn(), PlanStep.Origin.SITE, scan.regionColumn(), PlanStep.Origin.REGION),
                new PlanStep.Source(scan.stream(), Reaches.of(scan, filters)));
    }

    private PlanStep calc(Rel.Calc calc) {
        if (!(calc.input() instanceof Rel.Scan scan)) return compute(place(calc.input()), calc);
        PlanStep rows = compute(scan(scan, calc.filters()), calc);
        // Results are in one place already, so no region has a part of them.
        return scan.readsResults() ? rows.movedTo(Scope.GLOBAL) : rows;
    }

    private static PlanStep compute(PlanStep input, Rel.Calc calc) {
        PlanStep step = input;
        Expr condition = Exprs.and(calc.filters());
        if (condition != null) step = step.then(new Operator.Filter(0, condition));
        return calc.columns().equals(calc.input().columnRefs()) ? step : project(step, calc.columns());
    }

    private static PlanStep project(PlanStep step, List<Expr> columns) {
        return step.then(new Operator.Project(0, columns), columns);
    }

    /** The first scope above a site, which keeps no history and sees only one stream. */
    private Scope aboveSites() {
        return broadcast ? Scope.GLOBAL : Scope.REGION;
    }

    private PlanStep span(PlanStep input, int oldest, int newest) {
        return input.movedTo(aboveSites()).then(new Operator.Slide(0, oldest, newest));
    }

    private PlanStep aggregate(Rel.Aggregate aggregate) {
        var partial = new Operator.Aggregate(0, aggregate.keys(), aggregate.calls());
        List<Integer> keys = Lists.upTo(aggregate.keys().size());
        var merge = new Operator.Merge(0, keys);
        PlanStep step = aggregate.input() instanceof Rel.Union union
                ? union(Lists.map(union.inputs(), input -> place(input).then(partial, aggregate.keys())))
                        .then(merge)
                : place(aggregate.input()).then(partial, aggregate.keys());
        if (step.scope() == Scope.SITE) step = step.movedTo(aboveSites()).then(merge);
        if (step.scope() != step.meetingPlace(keys))
            step = step.movedTo(Scope.GLOBAL).then(merge);
        // A sequence works on every row, so an aggregate by other keys must not keep its stage in one piece.
        if (step.scope() == Scope.GLOBAL
                && !broadcast
                && hasSequence(step)
                && Slicing.of(step.then(new Operator.Finish(0))).isEmpty())
            step = inOwnStage(step).then(merge);
        if (aggregate.isLong()) step = step.then(new Operator.Panes(0, aggregate.bounds()));
        else if (aggregate.oldest() > 0) step = span(step, aggregate.oldest(), aggregate.newest());
        return step.then(new Operator.Finish(0), aggregate.width());
    }

    private PlanStep latest(Rel.Latest latest) {
        PlanStep input = place(latest.input());
        Scope scope = broadcast ? Scope.GLOBAL : input.meetingPlace(latest.keys());
        PlanStep gathered = input.isUnionOfSites() ? gathered(input, scope) : input.movedTo(scope);
        List<SortKey> newestFirst = List.of(new SortKey(latest.timeColumn(), true, false));
        return span(gathered, 1, 1)
                .then(new Operator.Latest(0, latest.keys(), newestFirst, latest.deleted(), latest.lateLookUps()));
    }

    /** Its sites send straight to this scope, so that their trios can keep a table of it, and late rows reach that. */
    private static PlanStep gathered(PlanStep union, Scope scope) {
        List<PlanStep> branches = Lists.map(
                union.inputs(), branch -> branch.isEdge() ? branch.input().movedTo(scope) : gathered(branch, scope));
        return new PlanStep(
                union.operator(),
                branches,
                scope,
                union.width(),
                scope == Scope.GLOBAL ? Map.of() : union.origins(),
                null);
    }

    private PlanStep sequence(Rel.Sequence sequence) {
        PlanStep input = place(sequence.input());
        Scope scope = broadcast ? Scope.GLOBAL : input.meetingPlace(sequence.groups());
        return (input.isUnionOfSites() ? gathered(input, scope) : input.movedTo(scope))
                .then(
                        new Operator.Sequence(0, sequence.groups(), sequence.order(), sequence.succession()),
                        sequence.width());
    }

    private PlanStep topN(Rel.TopN top) {
        RankFirst rankFirst = rankingMode != RankingMode.OFF ? RankFirst.of(top) : null;
        PlanStep winningRows = rankFirst == null ? null : winningRows(rankFirst, Rel.Calc.of(top.input()));
        PlanStep step = winningRows != null ? winningRows : place(top.input());
        Scope target = step.meetingPlace(top.groups());
        boolean limited = top.limit() < Rel.TopN.NO_LIMIT;
        if (limited && step.scope() == Scope.SITE) step = candidates(step, top).movedTo(aboveSites());
        if (limited && step.scope().compareTo(target) < 0) step = candidates(step, top);
        else if (limited && top.groups().isEmpty() && !broadcast && isCostly(step))
            step = inOwnStage(candidates(step, top));
        var ranked = new Operator.TopN(0, top.groups(), top.order(), top.offset(), top.limit(), top.ranking());
        return step.movedTo(target).then(ranked, top.width());
    }

    /** Each region sends its share of the winning groups alone. Null if the groups don't span regions. */
    private @Nullable PlanStep winningRows(RankFirst rankFirst, Rel.Calc calc) {
        Rel.Aggregate aggregate = rankFirst.aggregate();
        List<Integer> keys = Lists.upTo(aggregate.keys().size());
        var merge = new Operator.Merge(0, keys);
        PlanStep partial = place(aggregate.input())
                .then(new Operator.Aggregate(0, aggregate.keys(), aggregate.calls()), aggregate.keys());
        if (partial.scope() != Scope.SITE || partial.meetingPlace(keys) != Scope.GLOBAL) return null;
        Rel.TopN best = rankFirst.winners();
        PlanStep winners = inOwnStage(candidates(place(best.input()), best));
        boolean adapts = rankingMode == RankingMode.AUTO && rankFirst.toleratesExtraGroups();
        var sameKeys = new Match(Lists.map(keys, key -> new Match.Key(key, key, true)), null, null);
        var semiJoin = new Operator.Join(JoinKind.SEMI, 0, 0, sameKeys, adapts ? FEW_GROUPS : 0);
        PlanStep regional = partial.movedTo(Scope.REGION).then(merge);
        PlanStep shares = new PlanStep(semiJoin, List.of(regional, winners), Scope.REGION, keys.size(), Map.of(), null);
        PlanStep merged = shares.movedTo(Scope.GLOBAL).then(merge);
        if (!adapts) ofWinners.add(merged);
        return compute(merged.then(new Operator.Finish(0), aggregate.width()), calc);
    }

    /** The rows that could be among the best: none ranks better in the whole than in its part. */
    private static PlanStep candidates(PlanStep step, Rel.TopN top) {
        Ranking ranking = top.ranking() == Ranking.ROW_NUMBER ? Ranking.NONE : top.ranking();
        var best = new Operator.TopN(0, top.groups(), top.order(), 0, top.offset() + top.limit(), ranking);
        return ranking == Ranking.NONE
                ? step.then(best)
                : project(step.then(best, top.width()), top.input().columnRefs());
    }

    private PlanStep union(List<PlanStep> inputs) {
        Scope scope = inputs.stream().anyMatch(input -> input.scope() == Scope.GLOBAL) ? Scope.GLOBAL : aboveSites();
        List<PlanStep> moved = Lists.map(inputs, input -> input.movedTo(scope));
        var origins = new TreeMap<>(moved.getFirst().origins());
        for (PlanStep input : moved)
            origins.entrySet().retainAll(input.origins().entrySet());
        return new PlanStep(
                new Operator.Union(List.of()), moved, scope, moved.getFirst().width(), origins, null);
    }

    private PlanStep join(Rel.Join join) {
        PlanStep left = place(join.left());
        PlanStep right = place(join.right());
        boolean full = join.kind() == JoinKind.FULL;
        if (!full && right.isConstant()) return joined(join, left, right);
        for (Match.Key key : join.match().keys())
            if (left.origins().get(key.left()) instanceof PlanStep.Origin origin
                    && origin == right.origins().get(key.right()))
                return joined(join, left.movedTo(Scope.REGION), right.movedTo(Scope.REGION));
        // With no statistics: a side that is looked up by address, is the past of another stream, or is made of keyed
        // tables, is the small one.
        boolean otherStreams = Collections.disjoint(RelLineage.streams(join.left()), RelLineage.streams(join.right()));
        boolean keyedTables =
                RelLineage.streams(join.right()).stream().allMatch(stream -> TableDefinition.tableOf(stream) != null);
        boolean small =
                join.match().keys().isEmpty() || ((otherStreams || keyedTables) && RelLineage.isLagged(join.right()));
        if (full || !small || left.scope() == Scope.GLOBAL)
            return joined(join, left.movedTo(Scope.GLOBAL), right.movedTo(Scope.GLOBAL));
        PlanStep everywhere =
                otherStreams && !broadcast ? new Distributor(true, RankingMode.OFF).place(join.right()) : right;
        return joined(join, left.movedTo(aboveSites()), everywhere.movedTo(Scope.GLOBAL));
    }

    private static PlanStep joined(Rel.Join join, PlanStep left, PlanStep right) {
        var origins = new TreeMap<Integer, PlanStep.Origin>();
        if (join.kind() != JoinKind.FULL) origins.putAll(left.origins());
        if (join.kind() == JoinKind.INNER)
            right.origins().forEach((column, origin) -> origins.put(left.width() + column, origin));
        Operator operator = join.calls().isEmpty()
                ? new Operator.Join(join.kind(), 0, 0, join.match())
                : new Operator.JoinAggregate(0, 0, join.match(), join.calls());
        return new PlanStep(operator, List.of(left, right), left.scope(), join.width(), origins, null);
    }

    /** Whether a global step is too much for the final stage, which has many replicas and can't be sliced. */
    private boolean isCostly(PlanStep step) {
        if (step.scope() != Scope.GLOBAL || step.isEdge() || step.isConstant() || ofWinners.contains(step))
            return false;
        return step.operator() instanceof Operator.Slide
                || step.operator() instanceof Operator.Panes
                || step.operator() instanceof Operator.Sequence
                || step.operator() instanceof Operator.Join
                || step.operator() instanceof Operator.JoinAggregate
                || (step.operator() instanceof Operator.Aggregate && step.width() > 0)
                || (step.operator() instanceof Operator.Merge && step.width() > 0)
                || (step.operator() instanceof Operator.TopN top
                        && !top.groups().isEmpty())
                || step.inputs().stream().anyMatch(this::isCostly);
    }

    private static boolean hasSequence(PlanStep step) {
        return (step.operator() instanceof Operator.Sequence && !step.isConstant())
                || (!step.isEdge() && step.inputs().stream().anyMatch(Distributor::hasSequence));
    }

    private static PlanStep inOwnStage(PlanStep step) {
        return new PlanStep(new Operator.Input(0), List.of(step), Scope.GLOBAL, step.width(), Map.of(), null);
    }
}
