package dev.braid.sql.algebra;

import dev.braid.frame.Type;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.Operator.JoinKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** What holds in every row of a relation for its texts, such as sites and regions: which are equal, and what they pass. */
record TextFacts(List<Group> groups) {
    /** Columns with one value. The conditions call it column 0. */
    record Group(Set<Integer> columns, Set<Expr> conditions) {}

    private static final TextFacts NONE = new TextFacts(List.of());

    /** Of a relation as it was written. */
    static TextFacts of(Rel rel, IdentityHashMap<Rel, TextFacts> known) {
        TextFacts facts = known.get(rel);
        if (facts != null) return facts;
        facts = switch (rel) {
            case Rel.Scan _, Rel.Values _, Rel.Union _ -> NONE;
            case Rel.Span _, Rel.Latest _, Rel.TopN _ -> of(rel.inputs().getFirst(), known);
            case Rel.Calc calc -> of(calc.input(), known).and(calc.filters()).projected(calc.columns());
            case Rel.Aggregate aggregate -> of(aggregate.input(), known).projected(aggregate.keys());
            case Rel.Join join when join.kind() == JoinKind.FULL -> NONE;
            case Rel.Join join when join.kind() == JoinKind.INNER ->
                ofSides(join, known).and(Exprs.conjuncts(join.match().condition()));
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
                group -> new Group(
                        Set.copyOf(Lists.map(List.copyOf(group.columns), column -> column + width)), group.conditions));
        return new TextFacts(Lists.concat(of(join.left(), known).groups, right));
    }

    /** Of the rows that also pass these. */
    TextFacts and(List<Expr> conditions) {
        var all = new ArrayList<>(groups);
        for (Expr condition : Exprs.conjuncts(conditions)) {
            List<Integer> used = Exprs.used(List.of(condition));
            if (!readsOnlyTexts(condition) || !Exprs.isTimeless(condition)) continue;
            if (used.size() == 1) merge(all, used, Set.of(onColumn(condition, 0)));
            else if (Exprs.is(condition, Op.EQUAL)
                    && Exprs.args(condition).stream().allMatch(Expr.Ref.class::isInstance)) merge(all, used, Set.of());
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
        var kept = new ArrayList<Group>();
        for (Group group : groups) {
            Budget.spend(1 + columns.size() / 8);
            List<Integer> copies = Lists.filter(
                    Lists.upTo(columns.size()),
                    column -> columns.get(column) instanceof Expr.Ref ref && group.columns.contains(ref.column()));
            if (!copies.isEmpty()) kept.add(new Group(Set.copyOf(copies), group.conditions));
        }
        return new TextFacts(kept);
    }

    private static void merge(List<Group> groups, List<Integer> columns, Set<Expr> conditions) {
        var merged = new Group(new HashSet<>(columns), new HashSet<>(conditions));
        for (var each = groups.iterator(); each.hasNext(); ) {
            Group group = each.next();
            if (columns.stream().noneMatch(group.columns::contains)) continue;
            Budget.spend(group.columns.size() + group.conditions.size());
            merged.columns.addAll(group.columns);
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
