package dev.braid.sql.stage;

import dev.braid.frame.Type;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.Stage.Reach;
import dev.braid.sql.algebra.Exprs;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.algebra.Rel;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Works out which regions and sites a stage can need. */
final class Reaches {
    private Reaches() {}

    static Reach of(Rel.Scan scan, List<Expr> filters) {
        Expr all = new Expr.Call(Op.AND, filters, Type.BOOLEAN);
        return new Reach(
                passing(scan.regionColumn(), all),
                passing(scan.siteColumn(), all),
                failing(scan.regionColumn(), all),
                failing(scan.siteColumn(), all));
    }

    /** Covers both, and perhaps more. */
    static Reach union(Reach a, Reach b) {
        return new Reach(
                union(a.regions(), b.regions()),
                union(a.sites(), b.sites()),
                Lists.filter(a.exceptRegions(), b.exceptRegions()::contains),
                Lists.filter(a.exceptSites(), b.exceptSites()::contains));
    }

    /** Values of the column for which the condition can't hold, sorted. */
    private static List<String> failing(int column, Expr condition) {
        List<Expr> args = Exprs.args(condition);
        var names = new TreeSet<String>();
        if (Exprs.is(condition, Op.AND)) {
            for (Expr arg : args) names.addAll(failing(column, arg));
        } else if (Exprs.is(condition, Op.OR) && !args.isEmpty()) {
            names.addAll(failing(column, args.getFirst()));
            for (Expr arg : args) names.retainAll(failing(column, arg));
        } else if (Exprs.is(condition, Op.NOT_EQUAL)) {
            names.addAll(holding(column, new Expr.Call(Op.EQUAL, args, Type.BOOLEAN)));
        } else if (Exprs.is(condition, Op.NOT)) {
            names.addAll(holding(column, args.getFirst()));
        }
        return List.copyOf(names);
    }

    /** Values of the column for which the condition holds in every row. */
    private static List<String> holding(int column, Expr condition) {
        if (Exprs.is(condition, Op.OR))
            return Exprs.args(condition).stream()
                    .flatMap(arg -> holding(column, arg).stream())
                    .toList();
        return Exprs.is(condition, Op.AND)
                ? List.of()
                : Objects.requireNonNullElse(passing(column, condition), List.of());
    }

    /** The only values of the column for which the condition can hold, or null if there is no such list. */
    private static @Nullable List<String> passing(int column, Expr condition) {
        List<Expr> args = Exprs.args(condition);
        if (Exprs.is(condition, Op.AND)) {
            List<String> common = null;
            for (Expr arg : args)
                if (passing(column, arg) instanceof List<String> names)
                    common = common == null ? names : Lists.filter(common, names::contains);
            return common;
        }
        if (Exprs.is(condition, Op.OR)) {
            List<String> any = List.of();
            for (Expr arg : args) any = union(any, passing(column, arg));
            return any;
        }
        var ref = new Expr.Ref(column, Type.VARCHAR);
        boolean compares = Exprs.is(condition, Op.EQUAL)
                ? args.contains(ref)
                : Exprs.is(condition, Op.IN) && args.getFirst().equals(ref);
        List<Expr> constants = Lists.filter(args, arg -> arg instanceof Expr.Literal);
        if (!compares || constants.size() != args.size() - 1) return null;
        var names = new TreeSet<String>();
        for (Expr constant : constants) if (((Expr.Literal) constant).text() instanceof String name) names.add(name);
        return List.copyOf(names);
    }

    private static @Nullable List<String> union(@Nullable List<String> a, @Nullable List<String> b) {
        return a == null || b == null ? null : List.copyOf(new TreeSet<>(Lists.concat(a, b)));
    }
}
