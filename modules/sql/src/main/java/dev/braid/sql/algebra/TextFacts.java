package dev.braid.sql.algebra;

import static java.util.stream.Collectors.toSet;

import dev.braid.frame.Type;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.Operator.JoinKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** What holds in every row of a relation for its texts, such as sites and regions: which are equal, and what they pass. */
record TextFacts(List<Group> groups) {
    /** Columns with one value, and others that have it unless they are null. The conditions call it column 0. */
    record Group(Set<Integer> columns, Set<Integer> unlessNull, Set<Expr> conditions) {
        Group moved(UnaryOperator<Set<Integer>> move) {
            return new Group(move.apply(columns), move.apply(unlessNull), conditions);
        }
    }

    private static final TextFacts NONE = new TextFacts(List.of());

    /** Of a relation as it was written. */
    static TextFacts of(Rel rel, IdentityHashMap<Rel, TextFacts> known) {
        TextFacts facts = known.get(rel);
        if (facts != null) return facts;
        facts = switch (rel) {
            case Rel.Scan _, Rel.Values _, Rel.Union _ -> NONE;
            case Rel.Span _, Rel.Latest _, Rel.TopN _, Rel.Sequence _, Rel.Unnest _ ->
                of(rel.inputs().getFirst(), known);
            case Rel.Calc calc -> of(calc.input(), known).and(calc.filters()).projected(calc.columns());
            case Rel.Aggregate aggregate -> of(aggregate.input(), known).projected(aggregate.keys());
            case Rel.Join join when join.kind() == JoinKind.FULL -> NONE;
            case Rel.Join join when join.kind() == JoinKind.INNER -> ofMatches(join, known);
            case Rel.Join join when join.givesRightColumns() -> ofLeftJoin(join, known);
            case Rel.Join join -> of(join.left(), known);
        };
        known.put(rel, facts);
        return facts;
    }

    /** Of any pair of a left row and a right one. */
    static TextFacts ofSides(Rel.Join join, IdentityHashMap<Rel, TextFacts> known) {
        int width = join.left().width();
        List<Group> right = Lists.map(
                of(join.right(), known).groups,
                group -> group.moved(columns ->
                        columns.stream().map(column -> column + width).collect(toSet())));
        return new TextFacts(Lists.concat(of(join.left(), known).groups, right));
    }

    private static TextFacts ofMatches(Rel.Join join, IdentityHashMap<Rel, TextFacts> known) {
        return ofSides(join, known).and(Exprs.conjuncts(join.match().condition()));
    }

    /** A right column that isn't null comes from a match. */
    private static TextFacts ofLeftJoin(Rel.Join join, IdentityHashMap<Rel, TextFacts> known) {
        int width = join.left().width();
        var all = new ArrayList<>(of(join.left(), known).groups);
        for (Group matched : ofMatches(join, known).groups) {
            Set<Integer> right =
                    matched.columns.stream().filter(column -> column >= width).collect(toSet());
            for (int column : matched.columns)
                if (column < width) merge(all, new Group(Set.of(column), right, Set.of()), false);
        }
        return new TextFacts(all);
    }

    /** Of the rows that also pass these. */
    TextFacts and(List<Expr> conditions) {
        var all = new ArrayList<>(groups);
        for (Expr condition : Exprs.conjuncts(conditions)) {
            List<Integer> used = Exprs.used(List.of(condition));
            if (!readsOnlyTexts(condition) || !Exprs.isTimeless(condition)) continue;
            if (used.size() == 1)
                merge(all, new Group(Set.copyOf(used), Set.of(), Set.of(onColumn(condition, 0))), false);
            else if (Exprs.is(condition, Op.EQUAL)
                    && Exprs.args(condition).stream().allMatch(Expr.Ref.class::isInstance))
                merge(all, new Group(Set.copyOf(used), Set.of(), Set.of()), true);
        }
        return new TextFacts(all);
    }

    /** Each on one column, in one order however they were found. */
    List<Expr> conditions() {
        var all = new ArrayList<Expr>();
        for (Group group : groups)
            for (int column : group.columns)
                for (Expr condition : group.conditions) all.add(onColumn(condition, column));
        return Exprs.canonical(all);
    }

    private TextFacts projected(List<Expr> columns) {
        Budget.spend(groups.size() * (1L + columns.size() / 8));
        UnaryOperator<Set<Integer>> copies = sources -> Set.copyOf(Lists.filter(
                Lists.upTo(columns.size()),
                column -> columns.get(column) instanceof Expr.Ref ref && sources.contains(ref.column())));
        return new TextFacts(Lists.filter(
                Lists.map(groups, group -> group.moved(copies)),
                group -> !group.columns.isEmpty() || !group.unlessNull.isEmpty()));
    }

    /** Makes one group of the new one and all that share a column with it. */
    private static void merge(List<Group> groups, Group added, boolean isNotNull) {
        var merged = new Group(
                new HashSet<>(added.columns), new HashSet<>(added.unlessNull), new HashSet<>(added.conditions));
        for (var each = groups.iterator(); each.hasNext(); ) {
            Group group = each.next();
            if (Collections.disjoint(group.columns, added.columns)
                    && (!isNotNull || Collections.disjoint(group.unlessNull, added.columns))) continue;
            Budget.spend((long) group.columns.size() + group.unlessNull.size() + group.conditions.size());
            merged.columns.addAll(group.columns);
            merged.unlessNull.addAll(group.unlessNull);
            merged.conditions.addAll(group.conditions);
            each.remove();
        }
        groups.add(merged);
    }

    private static boolean readsOnlyTexts(Expr expr) {
        return expr instanceof Expr.Ref ref
                ? ref.type().equals(Type.VARCHAR)
                : Exprs.args(expr).stream().allMatch(TextFacts::readsOnlyTexts);
    }

    private static Expr onColumn(Expr condition, int column) {
        return Exprs.mapRefs(condition, ref -> new Expr.Ref(column, ref.type()));
    }
}
