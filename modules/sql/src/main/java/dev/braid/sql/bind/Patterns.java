package dev.braid.sql.bind;

import dev.braid.operators.expr.Regexes;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;

/** Refuses the constants with which a regular expression would give null for every row. */
final class Patterns {
    private static final Set<Op> OPS = Set.of(Op.REGEXP_MATCHES, Op.REGEXP_EXTRACT, Op.REGEXP_REPLACE);

    private Patterns() {}

    static void check(Op op, List<Expr> args, SqlCall call) {
        if (!OPS.contains(op)) return;
        if (args.size() == 4 && !args.getLast().equals(Literals.text("g")))
            throw SqlNodes.refuse(
                    call.operand(3), "the only option is 'g'; to ignore case, begin the pattern with (?i)");
        if (!(args.get(1) instanceof Expr.Literal(String pattern, var _)) || pattern == null) return;
        int groups;
        try {
            groups = Regexes.groupsOf(pattern);
        } catch (IllegalArgumentException e) {
            throw SqlNodes.refuse(call.operand(1), "this pattern can't be used: " + e.getMessage());
        }
        if (args.size() < 3 || !(args.get(2) instanceof Expr.Literal(String third, var _)) || third == null) return;
        if (op == Op.REGEXP_EXTRACT && (third.startsWith("-") || Long.parseLong(third) > groups))
            throw SqlNodes.refuse(call.operand(2), "the pattern has no group " + third);
    }
}
