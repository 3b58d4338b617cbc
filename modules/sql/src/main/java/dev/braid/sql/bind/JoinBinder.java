package dev.braid.sql.bind;

import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Match;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.Operator.JoinKind;
import dev.braid.sql.algebra.Costs;
import dev.braid.sql.algebra.Delay;
import dev.braid.sql.algebra.Exprs;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.algebra.Rel;
import dev.braid.sql.algebra.RelLineage;
import dev.braid.sql.script.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlNode;

/** One join in a {@code FROM} clause. */
final class JoinBinder {
    static final String LONGEST_MATCH = "LONGEST_MATCH";

    private final Namespace names;
    private final SqlJoin join;
    private final Scope left;
    private final Scope right;
    private final Position at;

    JoinBinder(Namespace names, SqlJoin join, Scope left, Scope right) {
        this.names = names;
        this.join = join;
        at = SqlNodes.at(join.getRight());
        boolean mirrored = join.getJoinType() == JoinType.RIGHT;
        this.left = mirrored ? right : left;
        this.right = mirrored ? left : right;
    }

    Scope bind() {
        JoinKind kind = switch (join.getJoinType()) {
            case INNER, COMMA, CROSS -> JoinKind.INNER;
            case LEFT, RIGHT -> JoinKind.LEFT;
            case FULL -> JoinKind.FULL;
            default -> throw at.refuse("this kind of join is not supported");
        };
        if (join.isNatural()) throw at.refuse("NATURAL JOIN is not supported; name the columns with USING or ON");
        Scope both = Scope.pair(left, right, at);
        var exprs = ExprBinder.plain(names, both);
        if (AsOfBinder.conditionOf(join) instanceof SqlNode condition) {
            both.become(new AsOfBinder(
                            left.rel(), right.rel(), Lists.map(SqlNodes.conjuncts(condition), exprs::condition), at)
                    .bind(kind));
            Costs.checkSize(both.rel());
            return both;
        }
        var conditions = new ArrayList<Expr>();
        Match.Containment longest = null;
        if (join.getConditionType() == JoinConditionType.USING)
            for (SqlNode column : SqlNodes.parts(join.getCondition()))
                conditions.add(using((SqlIdentifier) column, kind, both));
        else
            for (SqlNode part : SqlNodes.conjuncts(join.getCondition()))
                if (longest == null
                        && part instanceof SqlCall call
                        && SqlNodes.name(call).equals(LONGEST_MATCH)) longest = longestMatch(call, kind, exprs);
                else conditions.add(exprs.condition(part));
        var match = new Match(List.of(), longest, Exprs.and(conditions));
        both.become(new Rel.Join(kind, left.rel(), alignedRight(conditions, kind, both.rel()), match, List.of(), at));
        Costs.checkSize(both.rel());
        return both;
    }

    private Expr using(SqlIdentifier column, JoinKind kind, Scope both) {
        Expr a = shared(left, column);
        Expr b = Exprs.shift(shared(right, column), left.rel().width());
        if (kind == JoinKind.FULL) throw SqlNodes.refuse(column, "a FULL JOIN needs ON, not USING");
        // Calcite takes the shared column from the first two tables that have it, and here both may be padding.
        if (join.getJoinType() == JoinType.RIGHT && named(both, column).size() > 2)
            throw SqlNodes.refuse(column, "beside another USING (" + column + "), a RIGHT JOIN needs ON");
        both.merge(b);
        both.equate(Expr.call(Op.COALESCE, a.type(), a, b), a);
        both.equate(Expr.call(Op.COALESCE, a.type(), b, a), a);
        return ExprBinder.compare(Op.EQUAL, List.of(a, b), column);
    }

    /** After an earlier USING, this is the one that is never padded with nulls. */
    private static Expr shared(Scope side, SqlIdentifier column) {
        if (side.candidates(column.getSimple()).size() > 1)
            throw SqlNodes.refuse(
                    column,
                    "several tables on one side have a column " + column
                            + "; write ON, or put parentheses around the join");
        return side.resolve(column);
    }

    private static List<Scope.Name> named(Scope side, SqlIdentifier column) {
        return Lists.filter(side.names(), name -> name.column().equalsIgnoreCase(column.getSimple()));
    }

    private Match.Containment longestMatch(SqlCall call, JoinKind kind, ExprBinder exprs) {
        List<Expr> args = Lists.map(SqlNodes.parts(call), arg -> Typing.net(exprs.bind(arg), arg));
        int width = left.rel().width();
        if (kind != JoinKind.FULL
                && args.size() == 2
                && args.get(0) instanceof Expr.Ref prefix
                && args.get(1) instanceof Expr.Ref address
                && prefix.column() >= width
                && address.column() < width)
            return new Match.Containment(address.column(), prefix.column() - width, true);
        throw SqlNodes.refuse(
                call,
                "write LONGEST_MATCH(a prefix column of the joined table, an address column), in a JOIN or LEFT JOIN");
    }

    /** With {@code now.window_start = before.window_end}, each second joins the right side's rows of a second ago. */
    private Rel alignedRight(List<Expr> conditions, JoinKind kind, Rel both) {
        int width = left.rel().width();
        for (Expr condition : conditions) {
            if (!Exprs.is(condition, Op.EQUAL) || kind == JoinKind.FULL) continue;
            List<Expr> sides = Exprs.args(condition);
            if (!Exprs.readsOnly(sides.getFirst(), column -> column < width)) sides = sides.reversed();
            if (Exprs.isConstant(sides.getLast())
                    || !Exprs.readsOnly(sides.getFirst(), column -> column < width)
                    || !Exprs.readsOnly(sides.getLast(), column -> column >= width)) continue;
            OptionalLong now = RelLineage.offsetMillis(both, sides.getFirst());
            OptionalLong then = RelLineage.offsetMillis(both, sides.getLast());
            if (now.isEmpty() || then.isEmpty() || then.getAsLong() <= now.getAsLong()) continue;
            return Delay.of(right.rel(), WindowBinder.seconds(then.getAsLong() - now.getAsLong(), right.rel(), at), at);
        }
        return right.rel();
    }
}
