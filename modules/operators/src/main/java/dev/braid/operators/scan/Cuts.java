package dev.braid.operators.scan;

import dev.braid.frame.Type;
import dev.braid.operators.expr.ExprAnalysis;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.operators.vector.Order;
import dev.braid.operators.vector.Vector;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The numbers on which some conditions depend, each with the values above which one of them may change. Rows whose numbers
 * are all in the same {@link Ranges} meet the same conditions. A test of any other kind is itself such a number, 0 or 1.
 */
final class Cuts {
    final Map<Expr, SortedSet<Long>> byNumber = new LinkedHashMap<>();

    static Cuts of(Expr condition) {
        var cuts = new Cuts();
        cuts.add(condition);
        return cuts;
    }

    void addAll(Cuts more) {
        more.byNumber.forEach((number, values) -> at(number).addAll(values));
    }

    /** How many combinations of ranges there would be with these too. */
    double combinationsWith(Cuts more) {
        double product = 1;
        for (var own : byNumber.entrySet())
            if (!more.byNumber.containsKey(own.getKey()))
                product *= Ranges.count(own.getValue().size());
        for (var other : more.byNumber.entrySet()) {
            Set<Long> own = byNumber.getOrDefault(other.getKey(), new TreeSet<>());
            int added = (int)
                    other.getValue().stream().filter(cut -> !own.contains(cut)).count();
            product *= Ranges.count(own.size() + added);
        }
        return product;
    }

    private void add(Expr condition) {
        if (ExprAnalysis.isConstant(condition)) return;
        if (!(condition instanceof Expr.Call call) || !addParts(call.op(), call.args()))
            at(condition).add(0L);
    }

    private boolean addParts(Op op, List<Expr> args) {
        switch (op) {
            case AND, OR, NOT, IS_TRUE -> args.forEach(this::add);
            case IS_NULL -> {
                if (Vector.laneCount(args.getFirst().type()) != 1) return false;
                at(args.getFirst());
            }
            case EQUAL, NOT_EQUAL, NOT_DISTINCT, IN -> {
                if (op != Op.IN && addComparison(args.get(1), args.get(0), true, true)) return true;
                return args.stream().skip(1).allMatch(other -> addComparison(args.getFirst(), other, true, true));
            }
            case LESS, GREATER_OR_EQUAL, GREATER, LESS_OR_EQUAL -> {
                boolean below = op == Op.LESS || op == Op.GREATER_OR_EQUAL;
                return addComparison(args.get(0), args.get(1), below, !below)
                        || addComparison(args.get(1), args.get(0), !below, below);
            }
            default -> {
                return false;
            }
        }
        return true;
    }

    /** Cuts just below a constant, or just above it. False unless the two are compared in the number's own type. */
    private boolean addComparison(Expr number, Expr constant, boolean below, boolean above) {
        Type type = number.type(), other = constant.type();
        boolean isExact = other.kind() == Type.Kind.BIGINT || other.kind() == Type.Kind.DECIMAL;
        boolean widens = isExact
                && (type.kind() == Type.Kind.DOUBLE
                        || (type.kind() == Type.Kind.DECIMAL && type.scale() >= other.scale()));
        if (Vector.laneCount(type) != 1 || !(widens || type.equals(other)) || !ExprAnalysis.isConstant(constant))
            return false;
        Vector bound = ExprAnalysis.constant(Expr.call(Op.CAST, type, constant));
        if (bound.isNull(0)) return false;
        long value = type.kind() == Type.Kind.DOUBLE ? Order.sortable(bound.values()[0]) : bound.values()[0];
        if (below) at(number).add(value - 1);
        if (above) at(number).add(value);
        return true;
    }

    private SortedSet<Long> at(Expr number) {
        return byNumber.computeIfAbsent(number, _ -> new TreeSet<>());
    }
}
